#include "controller/restore/forced_recovery.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/tuning.h"
#include "controller/placement/chunk_rules.h"
#include "controller/placement/chunk_transitions.h"
#include "controller/restore/replica_survey.h"
#include "controller/restore/restored_replicas.h"
#include "controller/snapshots/snapshot_records.h"
#include "controller/volumes/volume_service.h"
#include "controller/volumes/witness_service.h"
#include "rpc/cluster_summary.pb.h"

namespace cleat {
namespace {

constexpr Duration kSummarySaveTimeout = 5s;
constexpr std::string_view kDamagedStoreAdvice =
    "A node with a damaged store counts once its data directory is saved and emptied";

// A stopped node may be about to start on the disk that has the replica.
bool IsMemberLostForGood(const ChunkState& chunk, uint8_t index) {
  const NodeState& node = *chunk.nodes[index];
  return IsDeclaredLost(node) || node.has_damaged_store ||
         (node.is_up && !node.is_being_replaced && !IsReplicaIntact(chunk, index));
}

// Returns the index of the chunk's only member that is not lost for good.
std::optional<uint8_t> FindSoleSurvivor(const ChunkState& chunk) {
  if (!chunk.IsStored() || chunk.record.is_unverified) return std::nullopt;
  std::optional<uint8_t> survivor;
  for (uint8_t index = 0; index < kReplicaCount; ++index) {
    if (IsMemberLostForGood(chunk, index)) continue;
    if (survivor) return std::nullopt;
    survivor = index;
  }
  if (survivor && !IsReplicaIntact(chunk, *survivor)) return std::nullopt;
  // A new replica of an unfinished forced recovery has no data.
  if (survivor && chunk.record.IsForcedRecovery() && *survivor != chunk.record.GetSurvivorIndex()) {
    return std::nullopt;
  }
  return survivor;
}

// F1 then leaves the chunk without a primary.
bool HasLostSurvivor(const ChunkState& chunk) {
  return !chunk.record.is_unverified && chunk.record.IsForcedRecovery() &&
         IsMemberLostForGood(chunk, chunk.record.GetSurvivorIndex());
}

// Once a new member has started, the chunk may have served, and the two new members are a quorum.
bool HasQuorumWithoutSurvivor(const ChunkState& chunk, const ReplicaSurvey& survey) {
  if (!HasLostSurvivor(chunk)) return false;
  Epoch started_epoch = 0;
  for (uint8_t index = 0; index < kReplicaCount; ++index) {
    if (index == chunk.record.GetSurvivorIndex()) continue;
    const std::optional<Epoch> epoch = survey.FindStartedEpoch(chunk, index);
    if (!epoch || !IsReplicaOnline(chunk, index)) return false;
    started_epoch = std::max(started_epoch, *epoch);
  }
  return started_epoch != 0;
}

// Whether all members are lost, and the node of one runs, as on a disk that counts as rolled back.
bool MayHaveOnlyRolledBackReplicas(const ChunkState& chunk) {
  if (!chunk.IsStored() || chunk.record.is_unverified) return false;
  bool has_running_node = false;
  for (uint8_t index = 0; index < kReplicaCount; ++index) {
    if (!IsMemberLostForGood(chunk, index)) return false;
    has_running_node |= chunk.nodes[index]->HasRunningShards();
  }
  return has_running_node;
}

// Returns the index of a lost member without which the other two do not merge.
std::optional<uint8_t> FindMemberToAbandon(const ChunkState& chunk) {
  const std::optional<uint8_t> index = FindLostRequiredMember(chunk);
  return index ? index : FindLostRecordHolder(chunk);
}

bool IsRecoverable(RestoreVerifier& verifier, const ChunkState& chunk) {
  return FindSoleSurvivor(chunk) || HasLostSurvivor(chunk) || FindMemberToAbandon(chunk) ||
         MayHaveOnlyRolledBackReplicas(chunk) || verifier.LacksReplicas(chunk);
}

// Returns the members that the chunk would get, and changes nothing.
Result<Copyset> CheckRecovery(LeaderContext& context, const ChunkState& chunk,
                              const RecoverySource& source) {
  if (source.node == nullptr) {
    if (const std::optional<Copyset> copyset = SelectCopyset(context.state, chunk)) return *copyset;
    return Status(StatusCode::kConflict, "chunk {} needs nodes on three racks; add them first. {}",
                  chunk.record.chunk.index, kDamagedStoreAdvice);
  }
  NodeState& node = *source.node;
  if (!node.HasRunningShards()) {
    return Status(StatusCode::kConflict, "start node {}, which has the last replica of chunk {}",
                  node.record.name(), chunk.record.chunk.index);
  }
  if (chunk.has_pending_write ||
      (GetGrantStatus(chunk) == GrantStatus::kHeld && chunk.GetPrimary() != &node)) {
    return Status(StatusCode::kUnavailable, "waiting for the epoch of chunk {} to end",
                  chunk.record.chunk.index);
  }
  if (const std::optional<Copyset> copyset = SelectNewCopyset(context.state, chunk, node)) {
    return *copyset;
  }
  return Status(StatusCode::kConflict,
                "chunk {} needs two nodes on racks other than {}; add them first. {}",
                chunk.record.chunk.index, node.record.rack(), kDamagedStoreAdvice);
}

struct Recovery {
  ChunkState* chunk = nullptr;
  RecoverySource source;
  std::optional<Copyset> copyset;  // Absent if the chunk keeps its members.
  std::optional<uint8_t> abandoned_index;
};

void RecoverChunk(LeaderContext& context, const Recovery& recovery) {
  ChunkState& chunk = *recovery.chunk;
  if (recovery.abandoned_index) return AbandonMember(context, chunk, *recovery.abandoned_index);
  if (!recovery.copyset) return EndForcedRecovery(context, chunk);
  // A new selection counts the replicas that the earlier recoveries have placed.
  const Result<Copyset> balanced = CheckRecovery(context, chunk, recovery.source);
  const Copyset& copyset = balanced.ok() ? *balanced : *recovery.copyset;
  if (recovery.source.node == nullptr) {
    spdlog::warn("creating chunk {} again, as no running node has data of it", chunk.record.chunk);
    return CreateChunk(context, chunk, copyset);
  }
  spdlog::warn("forcing the recovery of chunk {} from node {}: acknowledged writes may be lost",
               chunk.record.chunk, recovery.source.node->record.name());
  ReplaceLostMembers(context, chunk, recovery.source.replica_id, copyset);
}

// F4. The verification of a restored chunk fences the writer too.
void FenceOtherChunks(LeaderContext& context, VolumeState& volume,
                      const absl::btree_map<uint64_t, Recovery>& recoveries) {
  for (ChunkState& chunk : volume.chunks) {
    if (chunk.IsStored() && !chunk.record.is_unverified &&
        !recoveries.contains(chunk.record.chunk.index)) {
      FenceWriters(context, chunk);
    }
  }
}

// X9. `record` lacks the lost snapshots, so no chunk's change may commit without it.
void StoreRecoveredVolume(LeaderContext& context, proto::VolumeRecord record,
                          const absl::btree_map<uint64_t, Recovery>& recoveries) {
  record.set_writer_epoch(record.writer_epoch() + 1);  // F4, for the chunks that a resize adds.
  IdSet indexes;
  for (const auto& [index, recovery] : recoveries) {
    ClearFinalAcknowledgments(record, index);
    indexes.AddRange(index, index + 1);
  }
  proto::RecoveredChunks& recovered = *record.add_recovered_chunks();
  recovered.set_min_version(context.transactions.GetVersion() + 1);
  *recovered.mutable_indexes() = indexes.Encode();
  std::ignore = context.writer.WriteVolume(std::move(record), /*is_barrier=*/true);
}

void SetRefusal(const NodeState& blocking_node, std::string_view obstacle,
                proto::ForcedRecoveryPlan::Chunk& entry) {
  entry.set_blocking_node(blocking_node.record.name());
  entry.set_refusal(fmt::format(
      "node {0} may have writes to chunk {1} that {2} lacks, and cannot be the source "
      "({3}); save its copy with `cleat inspect --export` while it is stopped, and then pass "
      "--discard-replicas-on {0} to give them up",
      entry.blocking_node(), entry.index(),
      entry.source().empty() ? "an empty chunk" : "node " + entry.source(), obstacle));
}

using NodesByChunk = absl::btree_map<ChunkId, const NodeState*>;

// Returns a node for each restored chunk that may have a later history than that of its members.
NodesByChunk FindRetainingNodes(ClusterState& state,
                                const absl::btree_set<std::string>& discarded_nodes) {
  NodesByChunk nodes;
  for (const NodeState* node : state.GetNodes()) {
    if (discarded_nodes.contains(node->record.name())) continue;
    for (const ChunkId id : ListRetainedReplicas(state, *node)) nodes.emplace(id, node);
  }
  return nodes;
}

proto::ForcedRecoveryPlan::Chunk PlanMergeWithout(const ChunkState& chunk, uint8_t lost_index,
                                                  const NodesByChunk& retaining_nodes) {
  proto::ForcedRecoveryPlan::Chunk entry;
  entry.set_index(chunk.record.chunk.index);
  entry.set_source(chunk.nodes[(lost_index + 1) % kReplicaCount]->record.name());
  entry.set_second_source(chunk.nodes[(lost_index + 2) % kReplicaCount]->record.name());
  if (const auto node = retaining_nodes.find(chunk.record.chunk); node != retaining_nodes.end()) {
    SetRefusal(*node->second, "it started too late for the restore", entry);
  }
  return entry;
}

// X9. A volume never shrinks, so the earlier snapshots end before `chunk` too. Zero if none does.
SnapshotId FindLastSnapshotWithoutChunk(const proto::VolumeRecord& volume,
                                        const ChunkState& chunk) {
  SnapshotId id = 0;
  for (const proto::Snapshot& snapshot : volume.snapshots()) {
    if (IsPending(snapshot) || snapshot.size_bytes() > chunk.record.chunk.index * kChunkBytes)
      break;
    id = snapshot.snapshot_id();
  }
  return id;
}

bool IsRestored(const ClusterState& state, const VolumeState& volume) {
  return volume.GetId().value < state.cluster.record.restore_version();
}

// Restored metadata may lack snapshots.
bool MayHaveSnapshots(const ClusterState& state, const VolumeState& volume) {
  return volume.record.snapshot_id() != 0 || IsRestored(state, volume);
}

// Returns the IDs of the ordinary snapshots that `reported` or a controller's summary has.
absl::btree_set<SnapshotId> ListReportedSnapshots(const ClusterState& state, VolumeId volume_id,
                                                  const SnapshotTable& reported) {
  absl::btree_set<SnapshotId> ids;
  for (const auto& [id, description] : reported.GetDescriptions()) {
    if (description.is_import_guard == 0) ids.insert(id);
  }
  for (const auto& [id, identity] : state.GetReportedSnapshotIdentities(volume_id)) {
    if (id > reported.GetLatestId() || reported.HasLiveSnapshot(id, id)) ids.insert(id);
  }
  return ids;
}

// X9. Lists the snapshots after `intact_id` in `plan`. Returns the volume's record without them.
// `reported` has the snapshots that restored metadata lacks.
proto::VolumeRecord PlanSnapshotLoss(const ClusterState& state, const VolumeState& volume,
                                     SnapshotId intact_id, const SnapshotTable& reported,
                                     proto::ForcedRecoveryPlan& plan) {
  if (!MayHaveSnapshots(state, volume)) return volume.record;
  proto::VolumeRecord record = volume.record;
  // The IDs that restored metadata lacks are below its restore version, and later ones are not.
  IdSet lost_ids;
  lost_ids.AddRange(
      intact_id + 1,
      std::max(record.snapshot_id() + 1,
               IsRestored(state, volume) ? state.cluster.record.restore_version() : 0));
  const bool has_new_lost_ids = AddLostSnapshots(record, lost_ids);
  if (!RemoveSnapshotsAfter(record, intact_id) && !has_new_lost_ids) return record;
  for (const proto::Snapshot& snapshot : volume.record.snapshots()) {
    if (FindSnapshot(record, snapshot.name()) != nullptr) continue;
    plan.add_lost_snapshots(snapshot.name());
    plan.add_lost_snapshot_ids(snapshot.snapshot_id());
  }
  for (const SnapshotId id : ListReportedSnapshots(state, volume.GetId(), reported)) {
    if (!lost_ids.Contains(id) || id <= record.snapshot_id() ||
        IsSnapshotDeleted(volume.record, id)) {
      continue;
    }
    plan.add_lost_snapshots(MakeRecoveredSnapshotName(id));
    plan.add_lost_snapshot_ids(id);
  }
  return record;
}

Status CheckSnapshotLossIsAccepted(const proto::ForceRecoveryRequest& request,
                                   const proto::ForcedRecoveryPlan& plan) {
  for (int index = 0; index < plan.lost_snapshot_ids_size(); ++index) {
    if (std::ranges::count(request.accepted_snapshot_ids(), plan.lost_snapshot_ids(index)) > 0)
      continue;
    return {StatusCode::kConflict,
            "the recovery would delete snapshot {}@{}, whose loss the request does not accept; "
            "list the recovery again, with the command of the controller's release",
            request.name(), plan.lost_snapshots(index)};
  }
  return {};
}

// What must be durable before the chunks are changed.
struct Prerequisites {
  IdSet lost_snapshot_ids;
  absl::btree_set<NodeId> saved_sources;    // They have saved those.
  absl::btree_set<NodeId> unsaved_sources;  // The running sources that have not.
  bool has_changed_chunks = false;
};

// X9. A restore that finds the fork on a source then finds the lost snapshots too.
absl::btree_set<NodeId> ListUnsavedSources(const absl::btree_map<uint64_t, Recovery>& recoveries,
                                           const absl::btree_set<NodeId>& saved_sources) {
  absl::btree_set<NodeId> ids;
  const auto add_source = [&](const NodeState* node) {
    if (node != nullptr && node->HasRunningShards() && !saved_sources.contains(node->id)) {
      ids.insert(node->id);
    }
  };
  for (const auto& [index, recovery] : recoveries) {
    add_source(recovery.source.node);
    for (size_t step = 1; recovery.abandoned_index && step < kReplicaCount; ++step) {
      add_source(recovery.chunk->nodes[(*recovery.abandoned_index + step) % kReplicaCount]);
    }
  }
  return ids;
}

Task<Status> SaveSummaryOnNodes(LeaderContext& context, SummaryPublisher& summaries,
                                absl::btree_set<NodeId> ids) {
  context.state.NoteSummaryChange(SummaryChange::kUrgent);
  const uint64_t sequence = summaries.Publish(context.Now());
  for (const NodeId id : ids) context.state.RequestHeartbeat(*context.state.FindNode(id));
  const Instant deadline = context.Now() + kSummarySaveTimeout;
  for (const NodeId id : ids) {
    while (!summaries.HasSaved(*context.state.FindNode(id), sequence)) {
      if (context.Now() >= deadline) {
        co_return Status(StatusCode::kUnavailable,
                         "node {} must save which snapshots are lost, and has not; see `cleat "
                         "status`",
                         context.state.FindNode(id)->record.name());
      }
      co_await Sleep(context.runtime.clock, kConditionPollInterval);
    }
  }
  co_return Status();
}

// X9. Only the two sources of a merge can tell which snapshots are intact.
Status CheckMergeSourcesAreRunning(const ChunkState& chunk, uint8_t lost_index) {
  for (uint8_t index = 0; index < kReplicaCount; ++index) {
    if (index == lost_index || chunk.nodes[index]->HasRunningShards()) continue;
    return {StatusCode::kConflict, "start node {}, which has one of the last replicas of chunk {}",
            chunk.nodes[index]->record.name(), chunk.record.chunk.index};
  }
  return {};
}

// With no `chunk_indexes`, only lists the chunks. If it sets `required.unsaved_sources`, it has
// changed nothing: those must save the summary first.
Result<proto::ForcedRecoveryPlan> RecoverChunks(LeaderContext& context, RestoreVerifier& verifier,
                                                VolumeState& volume,
                                                const proto::ForceRecoveryRequest& request,
                                                RecoveryScope scope, const ReplicaSurvey& survey,
                                                Prerequisites& required) {
  const absl::btree_set<uint64_t> accepted(request.chunk_indexes().begin(),
                                           request.chunk_indexes().end());
  const absl::btree_set<std::string> discarded_nodes(request.discarded_nodes().begin(),
                                                     request.discarded_nodes().end());
  const NodesByChunk retaining_nodes = FindRetainingNodes(context.state, discarded_nodes);
  proto::ForcedRecoveryPlan plan;
  plan.set_volume_id(volume.record.volume_id());
  absl::btree_map<uint64_t, Recovery> recoveries;
  SnapshotId intact_snapshot_id = kMaxSnapshotId;
  const auto limit_snapshots = [&](const ChunkState& chunk,
                                   std::span<const ReplicaId> sources) -> Status {
    if ((!accepted.empty() && !accepted.contains(chunk.record.chunk.index)) ||
        !MayHaveSnapshots(context.state, volume) ||
        CLEAT_MUTATION("forced_recovery_keeps_snapshots")) {
      return {};
    }
    CLEAT_ASSIGN_OR_RETURN(const SnapshotId id, survey.FindIntactSnapshotId(chunk, sources));
    intact_snapshot_id = std::min(intact_snapshot_id,
                                  std::max(id, FindLastSnapshotWithoutChunk(volume.record, chunk)));
    return {};
  };
  for (ChunkState& chunk : volume.chunks) {
    if (!IsRecoverable(verifier, chunk)) continue;
    if (const auto lost = FindMemberToAbandon(chunk); lost && !FindSoleSurvivor(chunk)) {
      if (const Status status = CheckMergeSourcesAreRunning(chunk, *lost);
          !status.ok() && MayHaveSnapshots(context.state, volume)) {
        if (accepted.contains(chunk.record.chunk.index)) return status;
        plan.add_deferrals(std::string(status.message()));
        continue;
      }
      const auto& entry = *plan.add_chunks() = PlanMergeWithout(chunk, *lost, retaining_nodes);
      CLEAT_RETURN_IF_ERROR(limit_snapshots(
          chunk, std::array{chunk.record.replicas[(*lost + 1) % kReplicaCount].id,
                            chunk.record.replicas[(*lost + 2) % kReplicaCount].id}));
      if (!accepted.contains(entry.index())) continue;
      if (!entry.refusal().empty()) return Status(StatusCode::kConflict, "{}", entry.refusal());
      recoveries[entry.index()] = {.chunk = &chunk, .abandoned_index = lost};
      continue;
    }
    if (scope == RecoveryScope::kMergesOnly) {
      if (!accepted.contains(chunk.record.chunk.index)) continue;
      return Status(StatusCode::kConflict,
                    "nothing was changed: chunk {} no longer has two replicas to merge",
                    chunk.record.chunk.index);
    }
    CLEAT_ASSIGN_OR_RETURN(const RecoverySource source,
                           survey.SelectSource(chunk, FindSoleSurvivor(chunk), discarded_nodes));
    if (source.node == nullptr && !chunk.record.is_unverified) continue;
    proto::ForcedRecoveryPlan::Chunk& entry = *plan.add_chunks();
    entry.set_index(chunk.record.chunk.index);
    if (source.node != nullptr) entry.set_source(source.node->record.name());
    if (HasQuorumWithoutSurvivor(chunk, survey)) {
      if (accepted.contains(entry.index())) recoveries[entry.index()] = {.chunk = &chunk};
      continue;
    }
    // CheckRecovery refuses a source that is not running.
    if (source.node == nullptr || source.node->HasRunningShards()) {
      CLEAT_RETURN_IF_ERROR(
          limit_snapshots(chunk, {&source.replica_id, source.node == nullptr ? 0U : 1U}));
    }
    entry.set_may_tear_writes(source.has_unfinished_copy);
    entry.set_is_source_empty(source.is_empty);
    if (source.blocking_node != nullptr) {
      SetRefusal(*source.blocking_node, source.obstacle, entry);
    } else if (source.has_unfinished_copy && !request.accepts_torn_writes()) {
      entry.set_refusal(fmt::format(
          "node {0} was copying blocks of chunk {1}, so it may have only a part of some writes; "
          "bring back a lost disk, or pass --discard-replicas-on {0} if another node has an older "
          "complete replica, or else --accept-torn-writes",
          entry.source(), entry.index()));
    }
    if (!accepted.contains(entry.index())) continue;
    if (!entry.refusal().empty()) return Status(StatusCode::kConflict, "{}", entry.refusal());
    CLEAT_ASSIGN_OR_RETURN(const Copyset copyset, CheckRecovery(context, chunk, source));
    recoveries.emplace(entry.index(), Recovery{&chunk, source, copyset});
  }
  if (plan.chunks().empty() && !plan.deferrals().empty()) {
    return Status(StatusCode::kConflict, "{}", plan.deferrals(0));
  }
  auto record =
      PlanSnapshotLoss(context.state, volume, intact_snapshot_id, survey.GetSnapshots(), plan);
  if (recoveries.empty()) return plan;
  CLEAT_RETURN_IF_ERROR(CheckSnapshotLossIsAccepted(request, plan));
  if (volume.pending_chunk_write_count > 0) {
    return Status(StatusCode::kUnavailable, "a chunk of volume {} is being changed",
                  request.name());
  }
  const IdSet lost_ids(record.lost_snapshot_ids());
  if (std::exchange(required.lost_snapshot_ids, lost_ids) != lost_ids)
    required.saved_sources.clear();
  if (lost_ids != IdSet()) {
    required.unsaved_sources = ListUnsavedSources(recoveries, required.saved_sources);
    if (!required.unsaved_sources.empty()) return plan;
  }
  required.has_changed_chunks = true;
  // Nothing fails from here on, so a refusal has changed no chunk and deleted no snapshot.
  StoreRecoveredVolume(context, std::move(record), recoveries);
  FenceOtherChunks(context, volume, recoveries);
  for (const auto& [index, recovery] : recoveries) RecoverChunk(context, recovery);
  return plan;
}

// Returns an announcement without snapshots, which describes the records that `request` would
// store.
SnapshotLossAnnouncement PrepareAnnouncement(const VolumeState& volume,
                                             const proto::ForceRecoveryRequest& request) {
  SnapshotLossAnnouncement announcement{.initial_writer_epoch = volume.record.writer_epoch() + 1};
  for (const uint64_t index : request.chunk_indexes()) {
    if (index >= volume.chunks.size()) continue;
    announcement.chunk_count = std::max(announcement.chunk_count, index + 1);
    // It may be created again, with the present epoch.
    if (volume.chunks[index].record.is_unverified) {
      announcement.initial_writer_epoch = volume.record.writer_epoch();
    }
  }
  return announcement;
}

// The ID is stored, so that the summaries of every later leader show the announcement's end.
Task<Status> AssignAnnouncementId(LeaderContext& context, SnapshotLossAnnouncement& announcement) {
  const Semaphore::Permit lock = co_await context.state.cluster.write_lock.Acquire();
  CLEAT_CO_RETURN_IF_ERROR(context.CheckCanChangeMetadata());
  announcement.id = context.transactions.GetVersion() + 1;
  proto::ClusterRecord cluster = context.state.cluster.record;
  cluster.set_last_announcement_id(announcement.id);
  co_await context.writer.WriteCluster(std::move(cluster));
  co_return Status();
}

// The administrator keeps the deletions apart (kGetDeletionSummary).
std::string EncodeRecoverySummary(ClusterState& state) {
  proto::ClusterSummary summary;
  CLEAT_CHECK(summary.ParseFromString(EncodeSummary(state)));
  summary.set_next_volume_id(1);
  auto& volumes = *summary.mutable_volumes();
  // The command ends before any writer opens the volume.
  for (proto::VolumeSize& volume : volumes) {
    const ChunkState* chunk = state.FindChunk({{volume.volume_id()}, 0});
    if (chunk == nullptr || !chunk->IsStored()) continue;
    volume.set_recovery_writer_epoch(
        std::max(volume.recovery_writer_epoch(), chunk->record.initial_writer_epoch));
  }
  const auto removed = std::ranges::remove_if(volumes, std::not_fn(ShowsForcedRecovery));
  volumes.erase(removed.begin(), removed.end());
  return summary.SerializeAsString();
}

}  // namespace

Task<Result<proto::ForcedRecoveryPlan>> ForceRecovery(LeaderContext& context,
                                                      RestoreVerifier& verifier,
                                                      SummaryPublisher& summaries,
                                                      proto::ForceRecoveryRequest request,
                                                      RecoveryScope scope) {
  // A new leader has not heard yet which of the removed nodes still run.
  if (context.Now() < context.inherited_lease_expiry) {
    co_await Sleep(context.runtime.clock, context.inherited_lease_expiry - context.Now());
  }
  CLEAT_CO_ASSIGN_OR_RETURN(VolumeState * volume, FindWritableVolume(context, request.name()));
  std::vector<const ChunkState*> chunks;
  for (const ChunkState& chunk : volume->chunks) {
    if (IsRecoverable(verifier, chunk)) chunks.push_back(&chunk);
  }
  // Every snapshot includes the first chunk, which reports those that restored metadata lacks.
  if (!chunks.empty() && chunks.front() != &volume->chunks.front() &&
      IsRestored(context.state, *volume)) {
    chunks.push_back(&volume->chunks.front());
  }
  ReplicaSurvey survey(context);
  co_await survey.QueryNodes(std::move(chunks));
  CLEAT_CO_ASSIGN_OR_RETURN(volume, FindWritableVolume(context, request.name()));
  const VolumeId id = volume->GetId();
  if (!request.chunk_indexes().empty() && request.volume_id() != id.value) {
    co_return Status(StatusCode::kConflict, "volume {} has ID {}, not {}", request.name(), id,
                     request.volume_id());
  }
  Prerequisites required;
  auto plan = RecoverChunks(context, verifier, *volume, request, scope, survey, required);
  auto& announcements = context.state.announced_snapshot_losses;
  const auto announcement =
      announcements.emplace(announcements.end(), id, PrepareAnnouncement(*volume, request));
  const absl::Cleanup withdraw_announcement = [&] {
    if (announcement->second.snapshot_ids != IdSet())
      context.state.NoteSummaryChange(SummaryChange::kUrgent);
    announcements.erase(announcement);
  };
  while (!required.unsaved_sources.empty()) {
    if (announcement->second.id == 0)
      CLEAT_CO_RETURN_IF_ERROR(co_await AssignAnnouncementId(context, announcement->second));
    announcement->second.snapshot_ids = required.lost_snapshot_ids;
    CLEAT_CO_RETURN_IF_ERROR(
        co_await SaveSummaryOnNodes(context, summaries, required.unsaved_sources));
    required.saved_sources.merge(std::exchange(required.unsaved_sources, {}));
    CLEAT_CO_ASSIGN_OR_RETURN(volume, FindWritableVolume(context, request.name()));
    if (volume->GetId() != id) co_return Status(StatusCode::kNotFound, "the volume was deleted");
    plan = RecoverChunks(context, verifier, *volume, request, scope, survey, required);
    if (plan.ok() && !required.has_changed_chunks && required.unsaved_sources.empty()) {
      plan = Status(StatusCode::kConflict, "no chunk was changed: they need no recovery any more");
    }
  }
  for (; volume != nullptr && volume->pending_chunk_write_count > 0;
       volume = context.state.FindVolume(id)) {
    co_await context.transactions.WaitForCommit();
  }
  if (plan.ok()) plan->set_cluster_summary(EncodeRecoverySummary(context.state));
  co_return plan;
}

}  // namespace cleat
