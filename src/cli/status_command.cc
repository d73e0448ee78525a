#include "base/parse.h"
#include "cli/admin_session.h"
#include "cli/report.h"
#include "rpc/admin_methods.h"
#include "rpc/expiration_report.h"

namespace cleat {
namespace {

constexpr Duration kProbeTimeout = 1s;

struct ControllerProbe {
  std::string address;
  Result<Packet<proto::ControllerState>> response;
};

ReportRows DescribeStatus(const proto::ClusterStatus& status, const std::string& cluster_id) {
  ReportRows rows = {
      {"Health:", status.healthy() ? "healthy" : "UNHEALTHY"},
      {"Cluster ID:", cluster_id},
      {"Controller leader:", status.controller_leader()},
      {"Chunkservers:", fmt::format("{} of {} up, in {} usable racks", status.live_node_count(),
                                    status.node_count(), status.live_rack_count())},
      {"Space:", fmt::format("{} of {} available", FormatApproximateSize(status.available_bytes()),
                             FormatApproximateSize(status.total_bytes()))},
      {"Volumes:", fmt::to_string(status.volume_count())},
      {"Chunks:",
       fmt::format("{} ({} unavailable, {} degraded, {} damaged, {} moving)", status.chunk_count(),
                   status.unavailable_chunk_count(), status.degraded_chunk_count(),
                   status.damaged_chunk_count(), status.moving_chunk_count())}};
  for (const std::string& reason : status.reasons()) rows.push_back({"Problem:", reason});
  for (const std::string& warning : status.warnings()) rows.push_back({"Warning:", warning});
  for (const std::string& text : status.operations()) rows.push_back({"In progress:", text});
  return rows;
}

Task<std::vector<ControllerProbe>> ProbeControllers(AdminSession::Context& context) {
  std::vector<Task<Result<Packet<proto::ControllerState>>>> calls;
  calls.reserve(context.controller_addresses.size());
  for (const std::string& address : context.controller_addresses) {
    calls.push_back(context.rpc.Call(context.runtime.network.Connect({address}, Role::kController),
                                     kGetControllerState, {}, kProbeTimeout));
  }
  std::vector<ControllerProbe> probes;
  probes.reserve(calls.size());
  for (size_t index = 0; index < calls.size(); ++index) {
    probes.push_back({context.controller_addresses[index], co_await calls[index]});
  }
  co_return probes;
}

// Returns what is wrong with the controllers and etcd, and what to do.
std::vector<std::string> DescribeControlPlane(const std::vector<ControllerProbe>& probes) {
  std::vector<std::string> messages;
  const proto::ControllerState* reporter = nullptr;  // The leader, or else the first that answered.
  for (const auto& [address, response] : probes) {
    if (!response.ok()) {
      std::string_view cause = response.status().message();
      if (cause.starts_with(address + ": ")) cause.remove_prefix(address.size() + 2);
      const bool is_rejected = response.status().code() == StatusCode::kPeerRejected;
      messages.push_back(fmt::format(
          "controller {} does not answer ({}); {}", address, cause,
          is_rejected ? "check both sides' credentials" : "start it, or check the network"));
      continue;
    }
    const proto::ControllerState& state = response->body;
    if (!state.election_error().empty()) {
      messages.push_back(
          fmt::format("controller {} cannot lead: {}", state.name(), state.election_error()));
    }
    if (reporter == nullptr || state.is_leader()) reporter = &state;
  }
  if (reporter == nullptr) return messages;
  // A standby parses the metadata only when it is elected.
  for (const auto& [address, response] : probes) {
    if (response.ok() && reporter->is_leader() && response->body.election_error().empty() &&
        response->body.metadata_format_version() < reporter->metadata_format_version()) {
      messages.push_back(
          fmt::format("controller {} cannot lead: the metadata has format version {}; upgrade it",
                      response->body.name(), reporter->metadata_format_version()));
    }
  }
  for (const std::string& problem : reporter->metadata_problems()) {
    messages.push_back(problem + "; see `journalctl -u etcd` there");
  }
  if (!reporter->metadata_problems().empty()) return messages;
  // A standby that lacks a member could not lead during the restart of another.
  for (const auto& [address, response] : probes) {
    if (!response.ok() || !response->body.election_error().empty()) continue;
    for (const std::string& problem : response->body.metadata_problems()) {
      messages.push_back(
          fmt::format("for controller {}, {}; check its etcd settings and the network",
                      response->body.name(), problem));
    }
  }
  return messages;
}

struct ControlPlaneReport {
  std::vector<std::string> messages;
  size_t fault_count = 0;  // The first messages. The others are of expiring certificates.
};

// Adds the expirations of the certificates of the controllers, etcd and this command.
ControlPlaneReport InspectControlPlane(AdminSession& session) {
  const std::vector<ControllerProbe> probes = session.Run(ProbeControllers);
  CertificateList certificates;
  for (const auto& [address, response] : probes) {
    if (response.ok())
      std::ranges::copy(response->body.certificates(), std::back_inserter(certificates));
  }
  const std::optional<OwnCredential> own = session.Run([](AdminSession::Context& context) {
    return MakeCompletedTask(context.runtime.network.PollOwnCredential());
  });
  if (own) AddCredential(certificates, "this administrator", own->expiration);
  std::vector<std::string> messages = DescribeControlPlane(probes);
  const ClusterSelector selector = session.CopyClusterSelector();
  for (size_t index = 0; index < probes.size(); ++index) {
    const Status status = selector.CheckController(index);
    if (!status.ok())
      messages.push_back(fmt::format("controller {}: {}", probes[index].address, status));
  }
  const size_t fault_count = messages.size();
  std::ranges::move(DescribeExpirations(certificates), std::back_inserter(messages));
  return {std::move(messages), fault_count};
}

void PrintOutage(const GlobalOptions& global, std::vector<std::string> reasons) {
  reasons.insert(reasons.begin(),
                 "no controller leads; reads and writes wait once the leases have expired");
  ReportRows rows = {{"Health:", "UNHEALTHY"}};
  for (const std::string& reason : reasons) rows.push_back({"Problem:", reason});
  PrintReport(global, {{"healthy", false}, {"controller_leader", nullptr}, {"reasons", reasons}},
              rows);
}

Status ShowStatus(const GlobalOptions& global, bool check, Duration timeout) {
  CLEAT_ASSIGN_OR_RETURN(const auto session, AdminSession::Open(global.config));
  session->AllowOtherCluster();
  // The probes come first, so that the cluster's status is as recent as possible when printed.
  const ControlPlaneReport control_plane = InspectControlPlane(*session);
  const Result<proto::ClusterStatus> response = session->Call(kGetClusterStatus, {}, timeout);
  if (response.status().code() == StatusCode::kTimeout) {
    PrintOutage(global, InspectControlPlane(*session).messages);
  }
  CLEAT_ASSIGN_OR_RETURN(proto::ClusterStatus status, response);
  for (const std::string& warning : control_plane.messages) status.add_warnings(warning);
  const ClusterSelector selector = session->CopyClusterSelector();
  const std::string cluster_id = FormatHexadecimalId(selector.GetAcceptedClusterId());
  if (const Status mismatch = selector.CheckCluster(selector.GetAcceptedClusterId());
      !mismatch.ok()) {
    status.set_healthy(false);
    status.add_reasons(fmt::format("controller {}: {}", status.controller_leader(), mismatch));
  }
  ReportJson report = ConvertToJson(status);
  report["cluster_id"] = cluster_id;
  PrintReport(global, report, DescribeStatus(status, cluster_id));
  if (check && !status.healthy()) return {StatusCode::kUnavailable, "the cluster is unhealthy"};
  if (check && control_plane.fault_count > 0) {
    return {StatusCode::kUnavailable, "stop no controller or etcd member yet: {}",
            control_plane.messages.front()};
  }
  return {};
}

void DefineStatus(Command cleat) {
  struct Options {
    bool check = false;
    Duration timeout = 10s;
  };
  const Command command = cleat.AddSubcommand("status", "Show the cluster's health and problems");
  auto& options = command.MakeOptions<Options>();
  command.AddOption("--check", options.check,
                    "Exit with status 1 if the cluster is unhealthy, or a controller or etcd "
                    "member is out of service");
  command.AddTimeoutOption("--timeout", options.timeout,
                           "How long to wait for a controller leader");
  command.SetAction([&options](const GlobalOptions& global) {
    return ShowStatus(global, options.check, options.timeout);
  });
}

const CommandRegistration kStatusRegistration(DefineStatus);

}  // namespace
}  // namespace cleat
