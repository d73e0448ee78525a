#include <thread>

#include "base/parse.h"
#include "cli/admin_session.h"
#include "cli/report.h"
#include "rpc/admin_methods.h"
#include "rpc/node_name.h"

namespace cleat {
namespace {

constexpr Duration kProgressInterval = 200ms;
// A drain outlasts controller failovers and short etcd outages.
constexpr Duration kProgressTimeout = 60s;
// A new leader waits for up to 10 s before it takes a node for stopped.
constexpr Duration kNodeChangeTimeout = AdminSession::kDefaultTimeout + 10s;
constexpr Duration kStatusInterval = 2s;

struct NodeOptions {
  std::string name;
  bool all_disks = false;
  bool no_wait = false;
  bool cancel = false;
};

Status ListNodes(const GlobalOptions& global) {
  CLEAT_ASSIGN_OR_RETURN(const proto::NodeList list, CallController(global, kListNodes, {}));
  ReportRows rows = {{"NAME", "RACK", "ADDRESS", "STATE", "DISK", "REPLICAS", "PRIMARIES",
                      "ALLOCATED", "AVAILABLE", "REQUESTS/S"}};
  for (const proto::NodeInfo& node : list.nodes()) {
    rows.push_back({node.name(), node.rack(), node.address(), node.state(), node.disk_state(),
                    fmt::to_string(node.replica_count()), fmt::to_string(node.primary_count()),
                    FormatApproximateSize(node.allocated_bytes()),
                    FormatApproximateSize(node.available_bytes()),
                    fmt::to_string(node.requests_per_second())});
  }
  PrintReport(global, ConvertToJson(list), rows);
  return {};
}

Result<std::vector<std::string>> SelectNodeNames(AdminSession& session,
                                                 const NodeOptions& options) {
  if (!options.all_disks) return std::vector{options.name};
  CLEAT_ASSIGN_OR_RETURN(const proto::NodeList list, session.Call(kListNodes, {}));
  std::vector<std::string> names;
  for (const proto::NodeInfo& node : list.nodes()) {
    if (GetChunkserverName(node.name()) == options.name) names.push_back(node.name());
  }
  if (!names.empty()) return names;
  return Status(StatusCode::kNotFound, "chunkserver {} does not exist", options.name);
}

// Returns a suffix for the progress line, which is empty if every chunk serves.
Result<std::string> DescribeUnavailableChunks(AdminSession& session) {
  CLEAT_ASSIGN_OR_RETURN(const auto status, session.Call(kGetClusterStatus, {}, kProgressTimeout));
  if (status.unavailable_chunk_count() == 0) return std::string();
  return fmt::format(
      "; {} chunks are unavailable, and their replicas cannot move; `cleat status` says whether "
      "they need a node or `cleat volume force-recover`",
      status.unavailable_chunk_count());
}

template <typename Request>
Status FollowProgress(const GlobalOptions& global, const NodeOptions& options,
                      Method<Request, proto::NodeProgress> method, Request request,
                      std::string_view final_state) {
  CLEAT_ASSIGN_OR_RETURN(const auto session, AdminSession::Open(global.config));
  CLEAT_ASSIGN_OR_RETURN(const auto names, SelectNodeNames(*session, options));
  request.mutable_group_names()->Assign(names.begin(), names.end());
  const auto call_for_all_nodes = [&](Duration timeout) -> Result<proto::NodeProgress> {
    proto::NodeProgress total;
    total.set_done(true);
    for (const std::string& name : names) {
      request.set_name(name);
      CLEAT_ASSIGN_OR_RETURN(const auto part, session->Call(method, request, timeout));
      total.set_done(total.done() && part.done());
      total.set_remaining_replica_count(total.remaining_replica_count() +
                                        part.remaining_replica_count());
      total.set_retained_replica_count(total.retained_replica_count() +
                                       part.retained_replica_count());
      total.set_remaining_bytes(total.remaining_bytes() + part.remaining_bytes());
    }
    return total;
  };
  CLEAT_ASSIGN_OR_RETURN(proto::NodeProgress progress, call_for_all_nodes(kNodeChangeTimeout));
  const auto describe_progress = [&] {
    if (progress.done() && progress.retained_replica_count() > 0) {
      return fmt::format(
          "{} {}, but keeps {} replicas from before the restore that may have writes which their "
          "chunks lack; save them with `cleat inspect --export`",
          options.name, final_state, progress.retained_replica_count());
    }
    if (progress.done() || options.cancel) return fmt::format("{} {}", options.name, final_state);
    return fmt::format("{}: {} replicas ({}) left to move", options.name,
                       progress.remaining_replica_count(),
                       FormatApproximateSize(progress.remaining_bytes()));
  };
  request.set_is_poll(true);
  ProgressPrinter printer;
  std::string obstacle;
  auto status_time = std::chrono::steady_clock::now();
  while (!progress.done() && !options.no_wait && !options.cancel) {
    if (std::chrono::steady_clock::now() >= status_time + kStatusInterval) {
      CLEAT_ASSIGN_OR_RETURN(obstacle, DescribeUnavailableChunks(*session));
      status_time = std::chrono::steady_clock::now();
    }
    printer.Update(describe_progress() + obstacle);
    std::this_thread::sleep_for(kProgressInterval);
    CLEAT_ASSIGN_OR_RETURN(progress, call_for_all_nodes(kProgressTimeout));
  }
  PrintReport(global, ConvertToJson(progress), {{describe_progress()}});
  return {};
}

Status ReplaceDisk(const GlobalOptions& global, const std::string& name) {
  proto::ReplaceDiskRequest request;
  request.set_name(name);
  request.set_request_token(GenerateRequestToken());
  CLEAT_ASSIGN_OR_RETURN(const auto session, AdminSession::Open(global.config));
  CLEAT_RETURN_IF_ERROR(session->Call(kReplaceDisk, request, kNodeChangeTimeout));
  PrintReport(
      global, {{"name", name}},
      {{fmt::format("{} may start on a new disk, and its replicas are then rebuilt", name)}});
  return {};
}

void DefineNode(Command cleat) {
  const Command node =
      cleat.AddSubcommand("node", "List, drain and remove chunkservers, and replace their disks");
  node.AddSubcommand("list", "List the nodes: one for each disk of a chunkserver")
      .SetAction(ListNodes);

  auto& options = node.MakeOptions<NodeOptions>();
  const Command drain = node.AddSubcommand("drain", "Move every replica off a chunkserver");
  const Command remove =
      node.AddSubcommand("remove", "Move or rebuild a chunkserver's replicas, then forget it");
  for (const Command& command : {drain, remove}) {
    command.AddOption("NODE", options.name, "Node name").Require();
    command.AddOption("--all-disks", options.all_disks,
                      "Include the nodes of its other disks: NODE/1, NODE/2 and so on");
    command.AddOption("--no-wait", options.no_wait, "Return once the operation has started");
  }
  drain.AddOption("--cancel", options.cancel, "Return the node to service");
  drain.SetAction([&options](const GlobalOptions& global) {
    proto::DrainNodeRequest request;
    request.set_cancel(options.cancel);
    return FollowProgress(global, options, kDrainNode, request,
                          options.cancel ? "is back in service" : "is drained");
  });
  remove.SetAction([&options](const GlobalOptions& global) {
    proto::RemoveNodeRequest request;
    request.set_request_token(GenerateRequestToken());
    return FollowProgress(global, options, kRemoveNode, request, "was removed");
  });

  const Command replace_disk = node.AddSubcommand(
      "replace-disk",
      "Admit an outdated, empty or foreign data directory in place of a node's disk");
  replace_disk.AddOption("NODE", options.name, "Node name").Require();
  replace_disk.SetAction(
      [&options](const GlobalOptions& global) { return ReplaceDisk(global, options.name); });
}

const CommandRegistration kNodeRegistration(DefineNode);

}  // namespace
}  // namespace cleat
