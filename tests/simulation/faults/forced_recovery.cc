// The loss of two replicas, and the operator who forces their chunks' recovery.

#include <spdlog/spdlog.h>

#include <array>
#include <regex>
#include <set>

#include "base/test_hooks.h"
#include "chunkserver/peer_messages.h"
#include "rpc/admin_methods.h"
#include "simulation/faults/faults.h"

namespace cleat {
namespace {

constexpr Duration kOperatorInterval = 300ms;
// Exceeds a failover, and the catch-up of the few records that a healthy replica may lack.
constexpr Duration kCatchUpTime = 3s;
constexpr Duration kSequelTimeout = 1h;

struct LostNode {
  Node* node = nullptr;
  std::optional<DriveSnapshot> earlier_boot;  // What a rollback leaves on its drive.
};

using LostNodes = std::array<LostNode, 2>;

Task<> RunBursts(FaultContext& context, uint64_t burst_count) {
  for (; burst_count > 0; --burst_count) {
    context.workload.StartBurst();
    co_await context.simulation.Sleep(50ms);
  }
}

Task<> GiveUpNode(FaultContext& context, LostNode lost) {
  Node& node = *lost.node;
  if (lost.earlier_boot) {
    spdlog::info("fault: rolling back the drive of {}", node.GetName());
    context.cluster.GetReplicaMonitor().ObserveRollback(ComputeNodeId(node.GetName()));
    node.ReplaceDisk(*lost.earlier_boot);
  } else if (context.random.DrawBool(0.3)) {
    // It returns with its old replicas, before or after the recovery.
    spdlog::info("fault: removing {}", node.GetName());
    context.has_removed_node = true;
    std::ignore = co_await context.cluster.GetAdministrator().RemoveNode(node.GetName());
  } else {
    spdlog::info("fault: wiping the drive of {}", node.GetName());
    node.ReplaceDisk();
  }
  co_await context.simulation.Sleep(2 * context.DrawDuration());
  context.RestartNode(node);
}

void DestroyNodes(FaultContext& context, const LostNodes& nodes) {
  context.volume.history.RecordLossOfTwoNodes();
  context.damaged_node = nodes[1].node;
  context.rolled_back_node = nodes[0].earlier_boot ? nodes[0].node : nullptr;
  ++context.damage_count;
  for (const LostNode& lost : nodes) KillNode(context, *lost.node);
  for (const LostNode& lost : nodes) context.StartFault(GiveUpNode(context, lost));
}

// The snapshot is ahead of a survivor that lags.
Task<> PrepareRollbackOf(FaultContext& context, LostNode& lost) {
  if (!lost.node->IsRunning() || !lost.node->is_ready) co_return;
  lost.earlier_boot = lost.node->machine.GetDrive().TakeSnapshot();
  co_await Reboot(context, *lost.node);
}

// Completes when the survivor has been absent, has gaps in its log, or is copying blocks.
Task<> MakeSurvivorLag(FaultContext& context, Node& survivor, LostNodes& lost_nodes) {
  Random& random = context.random;
  context.volume.may_lose_writes = true;
  if (random.DrawBool(0.3)) {
    const Duration duration = random.DrawDuration({100ms, 1s});
    context.StartFault(context.ApplyMessageRule({kFetch.id, &survivor}, duration + 1ms));
    context.StartFault(context.ApplyMessageRule(
        {kAppend.id, &survivor, random.DrawChoice({0.1, 0.5, 1.0})}, duration + 1ms));
    const Task<> bursts = RunBursts(context, UINT64_MAX);
    co_return co_await context.simulation.Sleep(duration);
  }
  KillNode(context, survivor);
  if (random.DrawBool(0.3)) context.workload.StartWriter();
  if (random.DrawBool(0.2)) context.StartFault(DrainNode(context));
  co_await RunBursts(context, random.DrawInteger(4, 60));
  for (LostNode& lost : lost_nodes) {
    if (random.DrawBool(0.4)) co_await PrepareRollbackOf(context, lost);
  }
  co_await RunBursts(context, random.DrawInteger(0, 20));
  context.RestartNode(survivor);
  if (random.DrawBool(0.3)) co_return;
  const Task<> bursts = RunBursts(context, UINT64_MAX);
  const Task<FaultContext::Ends> copy = context.WaitForMessage(kBeginCopy.id, 1);
  const Duration deadline = context.simulation.GetTime() + 1s;
  while (!copy.IsDone() && context.simulation.GetTime() < deadline) {
    co_await context.simulation.Sleep(100us);
  }
  if (!copy.IsDone()) co_return;
  // The source advances meanwhile, so the copied blocks are newer than the survivor's log.
  const Duration duration = random.DrawDuration({50ms, 1s});
  context.StartFault(context.ApplyMessageRule({kFetch.id, &survivor}, duration + 50ms));
  co_await context.ApplyMessageRule({kReadImage.id, &survivor, 1, FilterAction::kHold}, duration);
  co_await context.simulation.Sleep(random.DrawLogUniformDuration({100us, 40ms}));
}

// Returns the nodes. The cluster must be healthy.
Task<LostNodes> LoseTwoMembers(FaultContext& context, bool survivor_lags) {
  const auto volume = co_await context.cluster.GetAdministrator().GetVolume(context.volume.name);
  CLEAT_CHECK(volume.ok());
  const auto& members = volume->chunks(0).replicas();
  const int index = static_cast<int>(context.random.DrawIndex(kReplicaCount));
  const auto get_member = [&](int offset) {
    return context.cluster.FindNode(members[(index + offset) % members.size()]);
  };
  LostNodes nodes = {{{get_member(0)}, {get_member(1)}}};
  co_await context.WaitForLoad();
  if (survivor_lags) {
    co_await MakeSurvivorLag(context, *get_member(2), nodes);
  } else {
    KillNode(context, *nodes[0].node);
    // From then on, the other two members of its chunks both have each committed record.
    co_await context.simulation.Sleep(kCatchUpTime);
    co_await context.WaitForLoad();
  }
  DestroyNodes(context, nodes);
  co_return nodes;
}

Task<> WaitForForcedRecord(FaultContext& context) {
  while (!(co_await context.cluster.WaitForChunkRecord()).IsForcedRecovery()) continue;
}

// The two machines usually hold the new members.
Task<> LoseSameNodesAgain(FaultContext& context, LostNodes nodes) {
  co_await WaitForForcedRecord(context);
  co_await context.simulation.Sleep(context.random.DrawLogUniformDuration({100us, 2s}));
  for (const LostNode& lost : nodes) {
    // It has returned with the most recent replica, which is now the only one.
    if (context.recovery_sources.contains(lost.node->GetName())) co_return;
  }
  context.volume.may_lose_writes = true;
  DestroyNodes(context, {{{nodes[0].node}, {nodes[1].node}}});
}

Task<> LoseOtherNodes(FaultContext& context, LostNodes nodes) {
  co_await WaitForForcedRecord(context);
  for (const LostNode& lost : nodes) co_await WaitUntilReady(context, *lost.node);
  std::ignore = co_await context.cluster.GetAdministrator().WaitUntilHealthy(kSequelTimeout);
  co_await LoseTwoMembers(context, /*survivor_lags=*/true);
}

// The new members may not have created their replicas yet.
Task<> RestoreOldMembers(FaultContext& context, proto::BackupPage backup) {
  co_await WaitForForcedRecord(context);
  co_await context.simulation.Sleep(context.random.DrawLogUniformDuration({100us, 2s}));
  StartRestore(context, backup);
}

// The old members then agree with `backup` again, and the new ones are stopped.
Task<> RollBackSurvivorAndRestore(FaultContext& context, proto::BackupPage backup,
                                  LostNodes removed_nodes, LostNode survivor) {
  ChunkRecord record;
  while (!record.IsForcedRecovery() || record.chunk.index != 0)
    record = co_await context.cluster.WaitForChunkRecord();
  std::ignore = co_await context.cluster.GetAdministrator().WaitUntilHealthy(kSequelTimeout);
  co_await RunBursts(context, 4);
  CLEAT_COVER("forced_recovery_hidden_by_rollback");
  for (const ReplicaRecord& member : std::span(record.replicas).first(kReplicaCount)) {
    KillNode(context, *context.cluster.FindNode(member.node));
  }
  KillNode(context, *survivor.node);
  StartRestore(context, backup);
  context.cluster.GetReplicaMonitor().ObserveRollback(ComputeNodeId(survivor.node->GetName()));
  survivor.node->ReplaceDisk(*survivor.earlier_boot);
  co_await context.restore;
  context.RestartNode(*survivor.node);
  for (const LostNode& lost : removed_nodes) context.RestartNode(*lost.node);
}

// Two members are removed with their disks intact, and new nodes replace them.
Task<> HideForcedRecovery(FaultContext& context, proto::BackupPage backup) {
  Cluster& cluster = context.cluster;
  const auto volume = co_await cluster.GetAdministrator().GetVolume(context.volume.name);
  CLEAT_CHECK(volume.ok());
  const auto& members = volume->chunks(0).replicas();
  LostNode survivor = {cluster.FindNode(members[0])};
  const LostNodes nodes = {{{cluster.FindNode(members[1])}, {cluster.FindNode(members[2])}}};
  KillNode(context, *survivor.node);
  survivor.earlier_boot = survivor.node->machine.GetDrive().TakeSnapshot();
  context.RestartNode(*survivor.node);
  for (const size_t offset : {0, 1})
    cluster.AddChunkserver(cluster.GetOptions().rack_count + offset);
  co_await context.simulation.Sleep(kCatchUpTime);
  context.volume.history.RecordLossOfTwoNodes();
  context.volume.may_lose_writes = context.has_removed_node = true;
  context.damaged_node = survivor.node;
  ++context.damage_count;
  for (const LostNode& lost : nodes) KillNode(context, *lost.node);
  for (const LostNode& lost : nodes)
    std::ignore = co_await cluster.GetAdministrator().RemoveNode(lost.node->GetName());
  context.StartFault(
      RollBackSurvivorAndRestore(context, std::move(backup), nodes, std::move(survivor)));
}

void AcceptSnapshotLoss(FaultContext& context, const proto::ForcedRecoveryPlan& plan,
                        proto::ForceRecoveryRequest& request) {
  const auto& ids = *request.mutable_accepted_snapshot_ids() = plan.lost_snapshot_ids();
  if (request.name() == context.volume.name) {
    context.volume.accepted_snapshot_losses.insert(ids.begin(), ids.end());
  }
}

// Whether the running writer is the witness of a chunk that a forced merge would include. After a
// restore, it is none until it has written to that chunk in a later epoch (K651).
Task<bool> IsWriterAWitness(FaultContext& context) {
  if (context.workload.FindWriter() == nullptr || context.workload.HasLostLastWriter())
    co_return false;
  if (!context.restore.IsDone()) co_return true;
  proto::ForceRecoveryRequest request;
  request.set_name(context.volume.name);
  const auto plan = co_await context.cluster.GetAdministrator().Call(kForceMerge, request);
  if (!plan.ok()) co_return true;  // The caller asks again.
  const RecordedClient* writer = context.workload.FindWriter();
  if (writer == nullptr) co_return false;
  for (const auto& chunk : plan->chunks()) {
    const Duration time =
        std::max(context.restore_end_time,
                 context.cluster.GetVerificationTime({context.volume.id, chunk.index()}));
    if (!writer->HasWrittenSince(chunk.index(), time)) continue;
    CLEAT_COVER("writer_required_as_witness_after_restore");
    co_return true;
  }
  co_return false;
}

}  // namespace

Task<> LoseTwoNodes(FaultContext& context) {
  const auto backup = co_await context.cluster.GetAdministrator().Call(kBackUpMetadata, {});
  CLEAT_CHECK(backup.ok());
  if (context.random.DrawBool(0.15)) co_return co_await HideForcedRecovery(context, *backup);
  const LostNodes nodes = co_await LoseTwoMembers(context, context.random.DrawBool(0.8));
  const uint64_t sequel = context.random.DrawIndex(4);
  if (sequel == 0) context.StartFault(LoseSameNodesAgain(context, nodes));
  if (sequel == 1) context.StartFault(LoseOtherNodes(context, nodes));
  if (sequel == 2) context.StartFault(RestoreOldMembers(context, *backup));
}

Task<Status> AbandonLostMembers(FaultContext& context, std::string volume_name) {
  Administrator& administrator = context.cluster.GetAdministrator();
  proto::ForceRecoveryRequest request;
  request.set_name(volume_name);
  CLEAT_CO_ASSIGN_OR_RETURN(const auto plan, co_await administrator.Call(kForceMerge, request));
  request.set_volume_id(plan.volume_id());
  AcceptSnapshotLoss(context, plan, request);
  for (const auto& chunk : plan.chunks()) {
    request.add_chunk_indexes(chunk.index());
    // The checks accept no loss for this.
    if (!chunk.blocking_node().empty()) request.add_discarded_nodes(chunk.blocking_node());
  }
  if (volume_name == context.volume.name) ++context.volume.writer_count;  // It fences like one.
  co_return (co_await administrator.Call(kForceMerge, request)).status();
}

Task<> AbandonLostWitnesses(FaultContext& context) {
  const std::regex advice(
      "may have lost acknowledged writes[^`]*`cleat volume force-recover (\\S+)");
  while (true) {
    co_await context.simulation.Sleep(5s);
    const auto status = co_await context.cluster.GetAdministrator().Call(kGetClusterStatus, {});
    const std::string text = status.ok() ? status->DebugString() : "";
    if (std::smatch match; std::regex_search(text, match, advice)) {
      // A chunk with a witness must serve without a command.
      if (match[1] == context.volume.name) {
        if (co_await IsWriterAWitness(context)) continue;
      }
      CLEAT_COVER("operator_abandoned_witness");
      std::ignore = co_await AbandonLostMembers(context, match[1]);
    }
  }
}

Task<> ForceRecoveries(FaultContext& context) {
  Administrator& administrator = context.cluster.GetAdministrator();
  std::set<std::string> discarded_nodes;  // Those that refusals have named since the last success.
  while (true) {
    co_await context.simulation.Sleep(kOperatorInterval);
    proto::ForceRecoveryRequest request;
    request.set_name(context.volume.name);
    for (const std::string& name : discarded_nodes) request.add_discarded_nodes(name);
    const auto plan = co_await administrator.Call(kForceRecovery, request);
    if (!plan.ok() || plan->chunks().empty()) continue;
    request.set_volume_id(plan->volume_id());
    for (const auto& chunk : plan->chunks()) {
      if (!chunk.second_source().empty()) continue;  // See AbandonLostMembers.
      request.add_chunk_indexes(chunk.index());
      context.recovery_sources.insert(chunk.source());
      if (chunk.may_tear_writes()) request.set_accepts_torn_writes(true);
      if (!chunk.blocking_node().empty()) discarded_nodes.insert(chunk.blocking_node());
    }
    if (request.chunk_indexes().empty()) continue;
    AcceptSnapshotLoss(context, *plan, request);
    const Status status = (co_await administrator.Call(kForceRecovery, request)).status();
    spdlog::info("forcing the recovery of {} chunks: {}", plan->chunks_size(), status);
    if (!status.ok()) continue;
    CLEAT_COVER("operator_forced_recovery");
    if (!discarded_nodes.empty()) CLEAT_COVER("operator_discarded_replicas");
    context.discarded_nodes.insert(discarded_nodes.begin(), discarded_nodes.end());
    discarded_nodes.clear();
    // The fenced writer has time to try.
    co_await context.simulation.Sleep(context.random.DrawLogUniformDuration({1ms, 1s}));
    if (!context.workload.IsStopped()) context.workload.StartWriter();
  }
}

}  // namespace cleat
