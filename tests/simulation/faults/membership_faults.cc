#include <spdlog/spdlog.h>

#include "chunkserver/node/record_archive.h"
#include "chunkserver/peer_messages.h"
#include "simulation/faults/faults.h"

namespace cleat {
namespace {

constexpr size_t kMaxChunkserverCount = 7;
constexpr Duration kOperationTimeout = 1h;

Task<> DrainFor(FaultContext& context, std::string name, Duration duration) {
  spdlog::info("fault: draining {}", name);
  Administrator& administrator = context.cluster.GetAdministrator();
  if (!(co_await administrator.SetDraining(name, true)).ok()) co_return;
  co_await context.simulation.Sleep(duration);
  std::ignore = co_await administrator.SetDraining(name, false);
}

// Completes when a chunk's learner is in that phase or a later one. Returns the chunk's record.
Task<ChunkRecord> WaitForLearnerPhase(FaultContext& context, LearnerPhase phase) {
  while (true) {
    const ChunkRecord record = co_await context.cluster.WaitForChunkRecord();
    if (record.learner_phase >= phase) co_return record;
  }
}

Node& FindPrimaryNode(FaultContext& context, const ChunkRecord& record) {
  return *context.cluster.FindNode(record.replicas.at(record.primary_index).node);
}

Task<> HoldRecordSaves(FaultContext& context, Node& node, Duration duration) {
  spdlog::info("fault: holding the saves of chunk records on {}", node.GetName());
  SimulatedDrive& drive = node.machine.GetDrive();
  drive.SetFilter([](const DiskOperation& operation) {
    return operation.file_name.starts_with(kRecordArchiveFileName);
  });
  co_await context.simulation.Sleep(duration);
  drive.SetFilter(nullptr);
  drive.ReleaseHeldOperations();
}

Task<> RestoreUntilDone(FaultContext& context, proto::BackupPage backup) {
  spdlog::info("fault: restoring the metadata from a backup");
  Administrator& administrator = context.cluster.GetAdministrator();
  const Status status = co_await administrator.RestoreMetadata(
      std::move(backup), context.random.DrawBits() | 1, kOperationTimeout);
  if (!status.ok()) context.cluster.GetVerdict().ReportViolation("restore: {}", status);
  context.restore_end_time = context.simulation.GetTime();
}

}  // namespace

Task<> DrainNode(FaultContext& context) {
  context.workload.StartBurst();
  return DrainFor(context, context.DrawChunkserver().GetName(), 2 * context.DrawDuration());
}

Task<> InterruptPromotion(FaultContext& context) {
  Random& random = context.random;
  context.StartFault(DrainFor(context, context.DrawChunkserver().GetName(), 2s));
  ChunkRecord record = co_await WaitForLearnerPhase(context, LearnerPhase::kReady);
  const Duration duration = random.DrawLogUniformDuration({30ms, 600ms});
  context.StartFault(WithholdRecords(context, FindPrimaryNode(context, record), duration));
  context.workload.StartBurst();
  if (record.learner_phase == LearnerPhase::kReady) {
    record = co_await WaitForLearnerPhase(context, LearnerPhase::kPromoting);
  }
  Node& primary = FindPrimaryNode(context, record);
  if (random.DrawBool(0.3)) {
    Node& learner = *context.cluster.FindNode(record.replicas[kLearnerIndex].node);
    context.StartFault(HoldRecordSaves(context, learner, context.DrawDuration()));
  }
  if (random.DrawBool(0.7)) {
    // The controller cannot learn that the new members have started.
    co_await context.WaitForMessage(kSeal.id, 1);
    context.StartFault(
        IsolateNode(context, primary, context.cluster.ListNodes(NodeKind::kController), duration));
  }
  co_await context.simulation.Sleep(random.DrawDuration({0ms, duration}));
  co_await DisableNode(context, random.DrawBool(0.7) ? primary : context.DrawServer(),
                       context.DrawDuration());
}

// The node joins again when its process starts.
Task<> RemoveNode(FaultContext& context) {
  Node& node = context.DrawChunkserver();
  spdlog::info("fault: removing {}", node.GetName());
  context.has_removed_node = true;
  std::ignore = co_await context.cluster.GetAdministrator().RemoveNode(node.GetName());
  co_await DisableNode(context, node, context.DrawDuration());
}

Task<> AddChunkserver(FaultContext& context) {
  co_await context.WaitForLoad();
  if (context.cluster.ListNodes(NodeKind::kChunkserver).size() == kMaxChunkserverCount) co_return;
  context.cluster.AddChunkserver(
      context.random.DrawInteger(0, context.cluster.GetOptions().rack_count));
}

// Its replicas share logs, heartbeats and transactions with the checked volume.
Task<> CreateAndDeleteVolume(FaultContext& context) {
  Administrator& administrator = context.cluster.GetAdministrator();
  proto::DeleteVolumeRequest request;
  request.set_request_token(context.random.DrawBits() | 1);
  request.set_name(fmt::format("temporary-{:x}", request.request_token()));
  spdlog::info("fault: creating and deleting {}", request.name());
  if (!(co_await administrator.CreateVolume(request.name(), kChunkBytes)).ok()) co_return;
  co_await context.simulation.Sleep(context.DrawDuration());
  std::ignore = co_await administrator.Call(kDeleteVolume, request);
}

// The last limits stay in force after the faults have ended.
Task<> ChangeVolumeLimits(FaultContext& context) {
  proto::LimitVolumeRequest request;
  request.set_name(context.volume.name);
  request.set_iops_limit(context.random.DrawChoice<uint64_t>({0, 300, 3000}));
  request.set_bandwidth_limit(context.random.DrawChoice<uint64_t>({0, 4 * kMiB}));
  spdlog::info("fault: limiting the volume to {} IOPS and {} bytes/s", request.iops_limit(),
               request.bandwidth_limit());
  std::ignore = co_await context.cluster.GetAdministrator().Call(kLimitVolume, request);
  context.workload.StartBurst();
}

Task<> RestoreStaleMetadata(FaultContext& context) {
  const bool follows_restore = context.restore.IsDone();
  auto backup = co_await context.cluster.GetAdministrator().Call(kBackUpMetadata, {});
  if (!backup.ok()) co_return;
  CLEAT_CHECK(!backup->has_next());
  context.StartFault(DrainNode(context));
  co_await context.simulation.Sleep(2 * context.DrawDuration());
  if (follows_restore && !std::exchange(context.has_second_restore, true)) {
    CLEAT_COVER("second_restore");
    context.restore = {};
  }
  StartRestore(context, *backup);
}

Task<> RestoreDuringCreation(FaultContext& context) {
  Administrator& administrator = context.cluster.GetAdministrator();
  auto backup = co_await administrator.Call(kBackUpMetadata, {});
  ChunkRecord record;
  while (record.chunk.index == 0) record = co_await context.cluster.WaitForChunkRecord();
  for (const ReplicaRecord& member : std::span(record.replicas).first(kReplicaCount)) {
    if (!context.random.DrawBool(0.75)) continue;
    context.StartFault(
        DisableNode(context, *context.cluster.FindNode(member.node), 2 * context.DrawDuration()));
  }
  if (context.random.DrawBool()) backup = co_await administrator.Call(kBackUpMetadata, {});
  if (backup.ok()) StartRestore(context, *backup);
}

void StartRestore(FaultContext& context, const proto::BackupPage& backup) {
  if (context.restore.IsRunning() || context.restore.IsDone()) return;
  // If the restore interrupts the creation of a chunk, that chunk gets the raised writer epoch.
  const bool may_grow = context.volume.acknowledged_size_bytes != UINT64_MAX;
  if (may_grow) ++context.volume.writer_count;
  context.restore = RestoreUntilDone(context, backup);
}

}  // namespace cleat
