#include <absl/strings/str_join.h>

#include "base/parse.h"
#include "cli/admin_session.h"
#include "cli/recovery_summary.h"
#include "cli/report.h"
#include "cli/volume_force_recover.h"
#include "cli/volume_verify.h"
#include "client/snapshot_requests.h"
#include "rpc/admin_methods.h"
#include "rpc/volume_limits.h"

namespace cleat {
namespace {

// A volume of 40 TiB takes dozens of etcd transactions.
constexpr Duration kChangeTimeout = 60s;
constexpr Duration kChangeAttemptTimeout = 5s;

struct VolumeOptions {
  std::string name;
  std::string source;  // VOLUME@SNAPSHOT
  uint64_t size_bytes = 0;
  bool force = false;
  VolumeLimits limits;
  VerifyOptions verify;
};

template <typename Request, typename Response>
Result<Response> ChangeVolume(const GlobalOptions& global, Method<Request, Response> method,
                              const Request& request) {
  CLEAT_ASSIGN_OR_RETURN(const auto session, AdminSession::Open(global.config));
  // Fails sooner than kChangeTimeout if the cluster is down.
  CLEAT_RETURN_IF_ERROR(session->Call(kGetClusterStatus, {}));
  return session->Call(method, request, kChangeTimeout, kChangeAttemptTimeout);
}

std::string FormatIopsLimit(const proto::VolumeSummary& volume) {
  return volume.iops_limit() == 0 ? "none" : fmt::to_string(volume.iops_limit());
}

std::string FormatBandwidthLimit(const proto::VolumeSummary& volume) {
  return volume.bandwidth_limit() == 0 ? "none" : FormatSize(volume.bandwidth_limit()) + "/s";
}

std::string DescribeLimits(const proto::VolumeSummary& volume) {
  return fmt::format("IOPS limit {}, bandwidth limit {}", FormatIopsLimit(volume),
                     FormatBandwidthLimit(volume));
}

void PrintSize(const GlobalOptions& global, const proto::VolumeSummary& volume) {
  PrintReport(global, ConvertToJson(volume),
              {{fmt::format("Volume {} has {} in {} chunks", volume.name(),
                            FormatSize(volume.size_bytes()), volume.chunk_count())}});
}

Status CreateVolume(const GlobalOptions& global, const VolumeOptions& options) {
  proto::CreateVolumeRequest request;
  request.set_name(options.name);
  request.set_size_bytes(options.size_bytes);
  request.set_request_token(GenerateRequestToken());
  EncodeLimits(options.limits, request);
  CLEAT_ASSIGN_OR_RETURN(const auto volume, ChangeVolume(global, kCreateVolume, request));
  PrintSize(global, volume);
  return {};
}

Status RunVolumeClone(const GlobalOptions& global, const VolumeOptions& options) {
  const size_t separator = options.source.find('@');
  if (separator == std::string::npos) {
    return {StatusCode::kInvalidArgument, "the source must be VOLUME@SNAPSHOT, not \"{}\"",
            options.source};
  }
  CLEAT_ASSIGN_OR_RETURN(const auto session, AdminSession::Open(global.config));
  // Fails sooner than kChangeTimeout if the cluster is down.
  CLEAT_RETURN_IF_ERROR(session->Call(kGetClusterStatus, {}));
  const auto clone = [&](AdminSession::Context& context) {
    return CloneVolume(context.controllers, options.source.substr(0, separator),
                       options.source.substr(separator + 1), options.name, options.limits,
                       GenerateRequestToken(), kChangeTimeout);
  };
  CLEAT_ASSIGN_OR_RETURN(const proto::VolumeSummary volume, session->Run(clone));
  PrintSize(global, volume);
  return {};
}

Status ResizeVolume(const GlobalOptions& global, const VolumeOptions& options) {
  proto::ResizeVolumeRequest request;
  request.set_name(options.name);
  request.set_size_bytes(options.size_bytes);
  CLEAT_ASSIGN_OR_RETURN(const auto volume, ChangeVolume(global, kResizeVolume, request));
  PrintSize(global, volume);
  return {};
}

Status LimitVolume(const GlobalOptions& global, const proto::LimitVolumeRequest& request) {
  if (!request.has_iops_limit() && !request.has_bandwidth_limit()) {
    return {StatusCode::kInvalidArgument, "pass --iops, --bandwidth or both"};
  }
  CLEAT_ASSIGN_OR_RETURN(const auto volume, ChangeVolume(global, kLimitVolume, request));
  PrintReport(global, ConvertToJson(volume),
              {{fmt::format("Volume {}: {}", volume.name(), DescribeLimits(volume))}});
  return {};
}

Status DeleteVolume(const GlobalOptions& global, const VolumeOptions& options) {
  proto::GetVolumeRequest query;
  query.set_name(options.name);
  const Result<proto::VolumeInfo> info = CallController(global, kGetVolume, query);
  // An earlier command may have been killed between the deletion and its record.
  if (info.status().code() == StatusCode::kNotFound) SaveDeletionSummary(global);
  CLEAT_RETURN_IF_ERROR(info.status());
  proto::DeleteVolumeRequest request;
  request.set_volume_id(info->volume().volume_id());
  request.set_force(options.force);
  request.set_name(options.name);
  request.set_request_token(GenerateRequestToken());
  CLEAT_RETURN_IF_ERROR(ChangeVolume(global, kDeleteVolume, request));
  SaveDeletionSummary(global);
  PrintReport(global, {{"name", options.name}, {"deleted", true}},
              {{fmt::format("Volume {} was deleted", options.name)}});
  return {};
}

Status ListVolumes(const GlobalOptions& global) {
  CLEAT_ASSIGN_OR_RETURN(const proto::VolumeList list, CallController(global, kListVolumes, {}));
  ReportRows rows = {{"NAME", "SIZE", "CHUNKS", "WRITER EPOCH", "IOPS LIMIT", "BANDWIDTH LIMIT"}};
  for (const proto::VolumeSummary& volume : list.volumes()) {
    rows.push_back({volume.name(), FormatSize(volume.size_bytes()),
                    fmt::to_string(volume.chunk_count()), fmt::to_string(volume.writer_epoch()),
                    FormatIopsLimit(volume), FormatBandwidthLimit(volume)});
  }
  for (const std::string& name : list.pending_names()) {
    rows.push_back({fmt::format("Volume {} is being cloned, which may still fail", name)});
  }
  PrintReport(global, ConvertToJson(list), rows);
  return {};
}

Status ShowVolume(const GlobalOptions& global, const VolumeOptions& options) {
  proto::GetVolumeRequest request;
  request.set_name(options.name);
  CLEAT_ASSIGN_OR_RETURN(const proto::VolumeInfo info, CallController(global, kGetVolume, request));
  const proto::VolumeSummary& volume = info.volume();
  uint64_t allocated_bytes = 0;
  for (const proto::ChunkInfo& chunk : info.chunks()) allocated_bytes += chunk.allocated_bytes();
  ReportJson report = ConvertToJson(volume);
  report["allocated_bytes"] = allocated_bytes;
  report["may_lack_allocated_bytes"] = info.may_lack_allocated_bytes();
  report["users"] = std::vector(info.users().begin(), info.users().end());
  report["may_lack_users"] = info.may_lack_users();
  ReportRows rows = {
      {fmt::format("Volume {} (ID {}): {}, writer epoch {}, {}", volume.name(), volume.volume_id(),
                   FormatSize(volume.size_bytes()), volume.writer_epoch(), DescribeLimits(volume))},
      {"Space used: " + FormatApproximateSize(allocated_bytes) + ", before replication"}};
  if (info.may_lack_allocated_bytes()) {
    rows.push_back({"That omits chunks which are not serving and have not reported their size"});
  }
  for (const std::string& user : info.users()) rows.push_back({"Open by " + user});
  if (info.users().empty()) rows.push_back({"No process has reported it open"});
  if (info.may_lack_users()) rows.push_back({"The leader is new, and may not know every handle"});
  rows.push_back({"CHUNK", "EPOCH", "HEALTHY", "ALLOCATED", "PRIMARY", "REPLICAS"});
  for (const proto::ChunkInfo& chunk : info.chunks()) {
    ReportJson& entry = report["chunks"].emplace_back(ConvertToJson(chunk));
    if (chunk.primary().empty()) entry["primary"] = nullptr;
    rows.push_back({fmt::to_string(chunk.index()), fmt::to_string(chunk.epoch()),
                    chunk.healthy() ? "yes" : "no", FormatApproximateSize(chunk.allocated_bytes()),
                    chunk.primary().empty() ? "-" : chunk.primary(),
                    absl::StrJoin(chunk.replicas(), " ")});
  }
  PrintReport(global, report, rows);
  return {};
}

Status CompareReplicas(const GlobalOptions& global, const VolumeOptions& options) {
  CLEAT_ASSIGN_OR_RETURN(const auto session, AdminSession::Open(global.config));
  CLEAT_ASSIGN_OR_RETURN(const VerifyReport result, session->Run([&](auto& context) {
    return VerifyVolume(context, options.name, options.verify);
  }));
  ReportJson report = {{"name", options.name},
                       {"identical", result.failures.empty()},
                       {"chunk_count", result.chunk_count},
                       {"identical_chunk_count", result.identical_chunk_count},
                       {"failures", ReportJson::array()}};
  ReportRows rows = {{fmt::format("Volume {}: {} of {} chunks have three identical replicas",
                                  options.name, result.identical_chunk_count, result.chunk_count)}};
  for (const auto& [index, status] : result.failures) {
    report["failures"].push_back({{"index", index},
                                  {"code", GetStatusCodeName(status.code())},
                                  {"message", status.message()}});
    rows.push_back({fmt::format("chunk {}: {}", index, status)});
  }
  PrintReport(global, report, rows);
  if (result.failures.empty()) return {};
  const auto& [index, status] = *result.failures.begin();
  return status.WithContext(
      fmt::format("volume {} failed verification at chunk {}", options.name, index));
}

// Returns the options --iops and --bandwidth.
std::pair<Option, Option> AddLimitOptions(const Command& command, VolumeLimits& limits) {
  return {command.AddOption("--iops", limits.iops,
                            "Most reads, writes and discards per second; 0 is unlimited"),
          command.AddSizeOption("--bandwidth", limits.bytes_per_second,
                                "Most bytes read and written per second; 0 is unlimited")};
}

void DefineLimit(const Command& volume, VolumeOptions& options) {
  const Command command =
      volume.AddSubcommand("limit", "Change a volume's IOPS or bandwidth limit");
  command.AddOption("NAME", options.name, "Volume name").Require();
  const auto [iops, bandwidth] = AddLimitOptions(command, options.limits);
  command.SetAction([&options, iops, bandwidth](const GlobalOptions& global) {
    proto::LimitVolumeRequest request;
    request.set_name(options.name);
    if (iops.IsPresent()) request.set_iops_limit(options.limits.iops);
    if (bandwidth.IsPresent()) request.set_bandwidth_limit(options.limits.bytes_per_second);
    return LimitVolume(global, request);
  });
}

void DefineVolume(Command cleat) {
  const Command volume = cleat.AddSubcommand("volume", "Manage volumes");
  auto& options = volume.MakeOptions<VolumeOptions>();
  const auto add_command = [&](const char* name, const char* description, auto action) {
    const Command command = volume.AddSubcommand(name, description, options, action);
    command.AddOption("NAME", options.name, "Volume name").Require();
    return command;
  };
  const Command create = add_command("create", "Create a volume", CreateVolume);
  create.AddSizeOption("--size", options.size_bytes, "From 10GiB to 40TiB").Require();
  AddLimitOptions(create, options.limits);
  const Command clone = volume.AddSubcommand(
      "clone", "Create a volume from a snapshot, without copying it", options, RunVolumeClone);
  clone.AddOption("SOURCE", options.source, "VOLUME@SNAPSHOT").Require();
  clone.AddOption("NAME", options.name, "Name of the new volume").Require();
  AddLimitOptions(clone, options.limits);
  volume.AddSubcommand("list", "List the volumes").SetAction(ListVolumes);
  add_command("info", "Show a volume and the placement of its chunks", ShowVolume);
  add_command("resize", "Grow a volume", ResizeVolume)
      .AddSizeOption("--size", options.size_bytes, "At least the current size")
      .Require();
  DefineLimit(volume, options);
  add_command("delete", "Delete a volume and its data", DeleteVolume)
      .AddOption("--force", options.force, "Also if the volume is in use");
  DefineForceRecover(volume);
  const Command verify = add_command(
      "verify", "Succeed only if every chunk's three replicas are identical", CompareReplicas);
  verify.AddOption("--timeout", options.verify.timeout,
                   "How long to retry a chunk that has an absent or lagging replica");
  verify.AddOption("--parallel", options.verify.parallel_chunk_count, "Chunks verified at a time");
}

const CommandRegistration kVolumeRegistration(DefineVolume);

}  // namespace
}  // namespace cleat
