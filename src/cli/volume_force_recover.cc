#include "cli/volume_force_recover.h"

#include <fmt/ranges.h>

#include "cli/admin_session.h"
#include "cli/recovery_summary.h"
#include "cli/report.h"
#include "controller/metadata/id_set.h"
#include "rpc/admin_methods.h"

namespace cleat {
namespace {

// Longer than the leases that may have to expire first.
constexpr Duration kRecoveryTimeout = 60s;

struct ForceRecoverOptions {
  std::string name;
  bool accepts_data_loss = false;
  bool accepts_torn_writes = false;
  bool merges_only = false;
  std::vector<std::string> discarded_nodes;
};

std::string DescribeSources(const proto::ForcedRecoveryPlan::Chunk& chunk) {
  if (chunk.source().empty()) return "none: the chunk becomes empty";
  if (chunk.is_source_empty())
    return chunk.source() + ", which has no data: the chunk becomes empty";
  if (chunk.may_tear_writes()) return chunk.source() + ", which may have torn writes";
  if (chunk.second_source().empty()) return chunk.source();
  return fmt::format("{} and {}", chunk.source(), chunk.second_source());
}

void PrintPlan(const GlobalOptions& global, const proto::ForcedRecoveryPlan& plan, bool is_forced) {
  ReportRows rows = {{"CHUNK", "FIRST BYTE", "SOURCE"}};
  for (const proto::ForcedRecoveryPlan::Chunk& chunk : plan.chunks()) {
    rows.push_back({fmt::to_string(chunk.index()), fmt::to_string(chunk.index() * kChunkBytes),
                    DescribeSources(chunk)});
  }
  for (const std::string& name : plan.lost_snapshots()) {
    rows.push_back(
        {fmt::format("The recovery deletes snapshot {}: a source may lack its writes", name)});
  }
  for (const std::string& deferral : plan.deferrals()) {
    rows.push_back({fmt::format("Another chunk needs a later recovery: {}", deferral)});
  }
  if (is_forced) rows.push_back({"These chunks are being rebuilt from their most recent replicas"});
  ReportJson report = ConvertToJson(plan);
  report.erase("cluster_summary");
  report["forced"] = is_forced;
  PrintReport(global, report, rows);
}

// Whether an attempt whose response was lost has recovered the chunk.
bool IsRecoveredSince(uint64_t chunk_index, const RecoveryList& planned,
                      const RecoveryList& executed) {
  using Recovery = proto::RecoveredChunks;
  return std::ranges::any_of(executed, [&](const Recovery& recovery) {
    return std::ranges::count(planned, recovery.min_version(), &Recovery::min_version) == 0 &&
           IdSet(recovery.indexes()).Contains(chunk_index);
  });
}

// The controller selects the chunks and their sources again when it recovers them. Removes those
// that it has skipped from `plan`, and returns their indexes.
std::vector<uint64_t> UpdatePlan(const proto::ForcedRecoveryPlan& executed,
                                 proto::ForcedRecoveryPlan& plan) {
  using Chunk = proto::ForcedRecoveryPlan::Chunk;
  const RecoveryList planned_recoveries = ListRecoveries(plan);
  const RecoveryList executed_recoveries = ListRecoveries(executed);
  std::vector<uint64_t> skipped_indexes;
  for (const Chunk& chunk : std::exchange(*plan.mutable_chunks(), {})) {
    const auto entry = std::ranges::find(executed.chunks(), chunk.index(), &Chunk::index);
    if (entry != executed.chunks().end()) {
      *plan.add_chunks() = *entry;
    } else if (IsRecoveredSince(chunk.index(), planned_recoveries, executed_recoveries)) {
      *plan.add_chunks() = chunk;
    } else {
      skipped_indexes.push_back(chunk.index());
    }
  }
  // A skipped chunk may have been the reason for a snapshot's deletion.
  if (!skipped_indexes.empty() && !executed.chunks().empty()) {
    *plan.mutable_lost_snapshots() = executed.lost_snapshots();
    *plan.mutable_lost_snapshot_ids() = executed.lost_snapshot_ids();
  }
  return skipped_indexes;
}

Status ForceRecover(const GlobalOptions& global, const ForceRecoverOptions& options) {
  CLEAT_ASSIGN_OR_RETURN(const auto session, AdminSession::Open(global.config));
  proto::ForceRecoveryRequest request;
  request.set_name(options.name);
  request.set_accepts_torn_writes(options.accepts_torn_writes);
  for (const std::string& node : options.discarded_nodes) request.add_discarded_nodes(node);
  const auto method = options.merges_only ? kForceMerge : kForceRecovery;
  CLEAT_ASSIGN_OR_RETURN(auto plan, session->Call(method, request, kRecoveryTimeout));
  // An earlier command may have been killed between the recovery and its record.
  SaveEarlierRecovery(global, plan);
  if (plan.chunks().empty() && options.merges_only) {
    return {StatusCode::kConflict,
            "no chunk of volume {0} waits for a merge of two remaining replicas; `cleat volume "
            "force-recover {0}` lists those with fewer",
            options.name};
  }
  if (plan.chunks().empty()) {
    return {StatusCode::kConflict,
            "no chunk of volume {} has exactly one replica left; a replica on a stopped node "
            "counts as lost only after `cleat node remove`",
            options.name};
  }
  for (const auto& chunk : plan.chunks()) {
    if (chunk.refusal().empty()) continue;
    PrintPlan(global, plan, /*is_forced=*/false);
    return {StatusCode::kConflict, "nothing was changed: {}", chunk.refusal()};
  }
  if (!options.accepts_data_loss) {
    PrintPlan(global, plan, /*is_forced=*/false);
    return {StatusCode::kInvalidArgument,
            "nothing was changed: the last replicas may lack acknowledged writes, and the recovery "
            "cannot be undone; if a lost disk still exists, start its node on it instead, and "
            "otherwise pass --accept-data-loss to proceed"};
  }
  request.set_volume_id(plan.volume_id());
  for (const auto& chunk : plan.chunks()) request.add_chunk_indexes(chunk.index());
  *request.mutable_accepted_snapshot_ids() = plan.lost_snapshot_ids();
  // This one names the new members' nodes, in case the response is lost.
  SaveRecoverySummary(global, plan.cluster_summary());
  CLEAT_ASSIGN_OR_RETURN(const auto executed, session->Call(method, request, kRecoveryTimeout));
  SaveRecoverySummary(global, executed.cluster_summary());
  const std::vector<uint64_t> skipped_indexes = UpdatePlan(executed, plan);
  if (!plan.chunks().empty()) PrintPlan(global, plan, /*is_forced=*/true);
  if (skipped_indexes.empty()) return {};
  if (executed.cluster_summary().empty()) {  // A controller of release 0.3.0 sends none.
    return {StatusCode::kConflict,
            "the outcome is unknown for these chunks: {}; see `cleat status`",
            fmt::join(skipped_indexes, ", ")};
  }
  return {StatusCode::kConflict,
          "these chunks were not recovered, because a member's state has changed: {}; see `cleat "
          "status`, and repeat the command if they still need it",
          fmt::join(skipped_indexes, ", ")};
}

}  // namespace

void DefineForceRecover(const Command& volume) {
  auto& options = volume.MakeOptions<ForceRecoverOptions>();
  const Command command = volume.AddSubcommand(
      "force-recover", "Rebuild the chunks that have lost two replicas, from the most recent copy",
      options, ForceRecover);
  command.AddOption("NAME", options.name, "Volume name").Require();
  command.AddOption("--accept-data-loss", options.accepts_data_loss,
                    "Proceed although acknowledged writes may be lost; otherwise only list");
  command.AddOption("--accept-torn-writes", options.accepts_torn_writes,
                    "Proceed although a source was copying blocks, and may have part of a write");
  command.AddOption("--merge-only", options.merges_only,
                    "Recover only the chunks that keep two replicas");
  command.AddOption("--discard-replicas-on", options.discarded_nodes,
                    "Proceed although this node may have writes that the source lacks");
}

}  // namespace cleat
