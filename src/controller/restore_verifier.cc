#include "controller/restore_verifier.h"

#include <spdlog/spdlog.h>

#include "base/test_hooks.h"
#include "controller/chunk_rules.h"
#include "controller/restored_replicas.h"

namespace cleat {
namespace {

void RemoveUnknownVolumeId(proto::ClusterRecord& cluster, VolumeId id) {
  google::protobuf::RepeatedPtrField<proto::IdRange> ranges;
  const auto add_range = [&](uint64_t begin, uint64_t end) {
    if (begin >= end) return;
    proto::IdRange& range = *ranges.Add();
    range.set_begin(begin);
    range.set_end(end);
  };
  for (const proto::IdRange& range : cluster.unknown_volume_ids()) {
    add_range(range.begin(), std::min(range.end(), id.value));
    add_range(std::max(range.begin(), id.value + 1), range.end());
  }
  cluster.mutable_unknown_volume_ids()->Swap(&ranges);
}

}  // namespace

void RestoreVerifier::AddUnassignedReplica(NodeState& node,
                                           const proto::IrregularReplica& replica) {
  const ChunkId id{{replica.volume_id()}, replica.chunk_index()};
  node.session.unassigned_replicas[id] = {replica.replica_id()};
  const uint64_t floor = context_.state.cluster.record.restore_floor();
  if (id.volume.value >= floor) return;
  const Result<std::vector<ChunkRecord>> decoded = DecodeChunkRecords(replica.last_record());
  const bool has_record = decoded.ok() && decoded->size() == 1 && decoded->front().chunk == id;
  const ChunkRecord record = has_record ? decoded->front() : ChunkRecord();
  AddEvidence(id, record);
  // A replica that was never sealed has no writes. Earlier releases do not report the seal.
  const bool is_from_before_restore =
      replica.has_sealed_epoch() ? replica.sealed_epoch() != 0 && replica.sealed_epoch() < floor
                                 : record.version < floor;
  if (is_from_before_restore) node.session.records_before_restore[id] = record;
}

Status RestoreVerifier::CheckCanEraseStore(const NodeState& node, std::string_view chunk_records) {
  ClusterState& state = context_.state;
  if (state.IsReconciled(node)) return {};
  CLEAT_ASSIGN_OR_RETURN(const std::vector<ChunkRecord> records, DecodeChunkRecords(chunk_records));
  Status status;
  for (const ChunkRecord& record : records) {
    const auto own = std::ranges::find(record.replicas, node.id, &ReplicaRecord::node);
    if (own == record.replicas.end() || record.version >= state.cluster.record.restore_floor() ||
        state.IsVolumeDeleted(record.chunk.volume)) {
      continue;
    }
    AddEvidence(record.chunk, record);
    const ChunkState* chunk = state.FindChunk(record.chunk);
    if (chunk == nullptr || chunk->record.is_unverified) {
      status = {StatusCode::kUnavailable, "restored chunk {} is verified", record.chunk};
    } else if (!IsReplicaExplained(state, *chunk, own->id, record)) {
      status = {StatusCode::kUnavailable,
                "it is emptied, as it may have writes that restored chunk {} lacks", record.chunk};
    }
  }
  CLEAT_RETURN_IF_ERROR(status);
  // The records may be lost, or lack the newest chunks, which only the other members then report.
  if (const NodeState* other = FindUnreportedNode(state)) {
    return {StatusCode::kUnavailable, "node {} has reported since the restore, or is removed",
            other->record.name()};
  }
  if (state.HasUnverifiedChunks() || recovery_.IsRunning() ||
      context_.Now() < context_.inherited_lease_expiry) {
    return {StatusCode::kUnavailable, "the restored chunks are verified"};
  }
  return {};
}

void RestoreVerifier::AddEvidence(ChunkId id, const ChunkRecord& record) {
  ClusterState& state = context_.state;
  if (state.IsVolumeDeleted(id.volume) || id.index >= kMaxVolumeBytes / kChunkBytes) return;
  ChunkState* chunk = state.FindChunk(id);
  // Even without a record: a node saves that of a new chunk only after a delay.
  if (chunk == nullptr) {
    uint64_t& chunk_count = required_chunk_counts_[id.volume];
    chunk_count = std::max(chunk_count, id.index + 1);
    if (!recovery_.IsRunning()) recovery_ = RecoverVolumes();
  }
  if (record.version == 0 || record.is_unverified) return;
  if (chunk != nullptr && (!chunk->record.is_unverified || chunk->has_pending_write)) return;
  ChunkRecord& latest = latest_records_[id];
  if (record.version > latest.version) latest = record;
  if (chunk != nullptr) state.QueueForReview(*chunk);
}

bool RestoreVerifier::VerifyChunk(ChunkState& chunk) {
  ChunkRecord record = GetLatestRecord(chunk);
  const Verdict verdict = CheckRecord(record);
  if (verdict == Verdict::kAwaitsNodes) return false;
  if (verdict == Verdict::kLacksReplicas) {
    chunk_lacking_replicas_ = record.chunk;
    std::ignore = MayOtherDisksHaveLaterRecord(record);  // The status report names those nodes too.
    return false;
  }
  if (!record.HasSameMembers(chunk.record)) CLEAT_COVER("restored_members_were_stale");
  // A shard creates a replica only for a version above its own, which may have risen since.
  for (ReplicaRecord& member : std::span(record.replicas).first(kReplicaCount)) {
    if (CheckReport(record.chunk, member) != ReplicaReport::kNeverCreated) continue;
    CLEAT_COVER("verification_added_empty_members");
    member = {.id = {context_.GenerateId()}, .node = member.node, .disk = member.disk};
  }
  latest_records_.erase(record.chunk);
  record.RemoveLearner();
  record.is_unverified = 0;
  record.required_member_mask &= ChunkRecord::kForcedRecoveryBit;
  if (!CLEAT_MUTATION("trust_quorum_after_restore")) {
    record.required_member_mask |= (1U << kReplicaCount) - 1;
  }
  record.primary_index = record.successor_index = kNoIndex;
  record.epoch = context_.state.cluster.record.restore_floor();
  // A writer that opened since the restore has not fenced a chunk that the backup lacked (W7).
  const WriterEpoch writer_epoch =
      context_.state.FindVolume(record.chunk.volume)->record.writer_epoch();
  if (writer_epoch > context_.state.cluster.record.restore_floor()) {
    record.initial_writer_epoch = std::max(record.initial_writer_epoch, writer_epoch);
  }
  context_.writer.WriteChunk(chunk, record);
  return true;
}

Status RestoreVerifier::CheckCanAddChunks(const VolumeState& volume) {
  const ClusterState& state = context_.state;
  if (volume.GetId().value >= state.cluster.record.restore_floor()) return {};
  if (state.HasUnverifiedChunks() || recovery_.IsRunning()) {
    return {StatusCode::kConflict, "restored chunks are still being verified"};
  }
  // A volume that has grown since the restore has passed this check before.
  if (volume.chunks.size() > volume.record.recovered_chunk_count()) return {};
  if (HaveAllNodesReported({volume.GetId(), volume.chunks.size()})) return {};
  return {StatusCode::kConflict,
          "volume {} was restored from a backup, and node {} may hold chunks that were added after "
          "it; start that node, or remove it if it is lost",
          volume.record.name(), awaited_node_->record.name()};
}

bool RestoreVerifier::LacksReplicas(const ChunkState& chunk) {
  return chunk.record.is_unverified &&
         CheckRecord(GetLatestRecord(chunk)) == Verdict::kLacksReplicas;
}

std::span<const NodeState* const> RestoreVerifier::GetNodesOnOtherDisks() const {
  if (FindUnverified(chunk_awaiting_disks_) == nullptr) return {};
  return nodes_on_other_disks_;
}

const ChunkState* RestoreVerifier::FindUnverified(ChunkId id) const {
  const ChunkState* chunk = context_.state.FindChunk(id);
  return chunk != nullptr && chunk->record.is_unverified ? chunk : nullptr;
}

ChunkRecord RestoreVerifier::GetLatestRecord(const ChunkState& chunk) const {
  ChunkRecord record = chunk.record;
  const auto latest = latest_records_.find(record.chunk);
  if (latest == latest_records_.end()) return record;
  if (latest->second.version > record.version &&
      !(chunk.IsStored() && CLEAT_MUTATION("trust_restored_members"))) {
    return latest->second;
  }
  // A backup's record has no learner.
  record.replicas[kLearnerIndex] = latest->second.replicas[kLearnerIndex];
  return record;
}

RestoreVerifier::Verdict RestoreVerifier::CheckRecord(const ChunkRecord& record) {
  size_t holder_count = 0;
  size_t uncreated_count = 0;
  bool is_member_awaited = false;
  for (const ReplicaRecord& member : std::span(record.replicas).first(kReplicaCount)) {
    const ReplicaReport report =
        member.node ? CheckReport(record.chunk, member) : ReplicaReport::kAbsent;
    holder_count += report == ReplicaReport::kHeld ? 1 : 0;
    uncreated_count += report == ReplicaReport::kNeverCreated ? 1 : 0;
    if (report != ReplicaReport::kAwaited) continue;
    is_member_awaited = true;
    // The status report should name a known node rather than a placeholder.
    if (awaited_node_ != nullptr && awaited_node_->record.boot_count() != 0) break;
  }
  if (is_member_awaited) return Verdict::kAwaitsNodes;
  const ReplicaRecord& learner = record.replicas[kLearnerIndex];
  const ReplicaReport learner_report =
      learner.node ? CheckReport(record.chunk, learner) : ReplicaReport::kHeld;
  if (learner_report == ReplicaReport::kAwaited) return Verdict::kAwaitsNodes;
  // Running nodes have reported by then. After a forced recovery, only they may know its members.
  if (context_.Now() < context_.inherited_lease_expiry) return Verdict::kAwaitsNodes;
  if (holder_count == kReplicaCount && learner_report == ReplicaReport::kHeld) {
    return Verdict::kFinal;
  }
  CLEAT_COVER("verification_awaited_all_nodes");
  if (!HaveAllNodesReported(record.chunk)) return Verdict::kAwaitsNodes;
  // A member that seems never to have created its replica may have been rolled back, so no other
  // may be absent.
  if (holder_count < kQuorumSize && holder_count + uncreated_count < kReplicaCount) {
    return Verdict::kLacksReplicas;
  }
  return MayOtherDisksHaveLaterRecord(record) ? Verdict::kAwaitsNodes : Verdict::kFinal;
}

// Two disks have saved each membership that has served. Removing a node excuses it, but a removed
// member or learner may have been one of the two.
bool RestoreVerifier::MayOtherDisksHaveLaterRecord(const ChunkRecord& record) {
  const uint64_t known_version =
      std::max(record.version, context_.state.cluster.record.backup_version());
  std::vector<const NodeState*> nodes;
  size_t excused_count = 0;
  for (const NodeState* node : context_.state.GetNodes()) {
    const auto replica = std::ranges::find(record.replicas, node->id, &ReplicaRecord::node);
    const bool is_named = replica != record.replicas.end();
    if (is_named && CheckReport(record.chunk, *replica) == ReplicaReport::kHeld) continue;
    if (node->IsBeingRemoved() || node->IsRemoved() || node->has_damaged_store) {
      excused_count += is_named ? 1 : 0;
    } else if (node->session.stats.disk_replacement_version() >= known_version ||
               (is_named && replica->disk != node->GetDisk())) {
      nodes.push_back(node);
    }
  }
  if (nodes.empty() || nodes.size() + excused_count < kQuorumSize) {
    // The chunk may stay unverified for another reason.
    if (chunk_awaiting_disks_ == record.chunk) nodes_on_other_disks_.clear();
    return false;
  }
  CLEAT_COVER("verification_awaited_other_disks");
  awaited_node_ = nullptr;
  nodes_on_other_disks_ = std::move(nodes);
  chunk_awaiting_disks_ = record.chunk;
  return true;
}

bool RestoreVerifier::HaveAllNodesReported(ChunkId chunk) {
  return std::ranges::none_of(context_.state.GetNodes(), [&](const NodeState* node) {
    return CheckReport(chunk, {.node = node->id}) == ReplicaReport::kAwaited;
  });
}

RestoreVerifier::ReplicaReport RestoreVerifier::CheckReport(ChunkId chunk,
                                                            const ReplicaRecord& replica) {
  const NodeState* node = context_.state.FindNode(replica.node);
  if (node == nullptr) {
    if (!context_.writer.HasPendingWrite(replica.node)) {
      placeholder_writes_[replica.node] = AddPlaceholderNode(replica.node);
    }
    return ReplicaReport::kAwaited;
  }
  const NodeSession& session = node->session;
  const auto listed = session.unassigned_replicas.find(chunk);
  const bool is_listed = listed != session.unassigned_replicas.end();
  const bool has_reported =
      HasReportedReplicas(context_.state, *node) && session.CoversChunk(chunk);
  // No lease of the lost node may remain.
  const bool is_waived = (IsDeclaredLost(*node) || node->has_damaged_store) &&
                         context_.Now() >= context_.inherited_lease_expiry;
  if (!has_reported && !is_waived) {
    SetAwaitedNode(*node);
    return ReplicaReport::kAwaited;
  }
  if (!has_reported) return ReplicaReport::kAbsent;
  if (is_listed && listed->second == replica.id) return ReplicaReport::kHeld;
  const bool is_uncreated = replica.disk == node->GetDisk() &&
                            session.stored_version_before_restore &&
                            *session.stored_version_before_restore < replica.added_version;
  return is_uncreated ? ReplicaReport::kNeverCreated : ReplicaReport::kAbsent;
}

// Gives a node that joined after the backup a name by which it can be listed and removed.
Task<> RestoreVerifier::AddPlaceholderNode(NodeId id) {
  proto::NodeRecord record;
  record.set_node_id(id.value);
  record.set_name(fmt::format("unknown-{:016x}", id.value));
  record.set_shard_count(1);
  co_await context_.writer.WriteNode(std::move(record));
  // As for the nodes that the backup has.
  context_.state.FindNode(id)->liveness_changed_at = context_.elected_at;
}

Task<> RestoreVerifier::RecoverVolumes() {
  while (!required_chunk_counts_.empty()) {
    co_await Sleep(context_.runtime.clock, 1ms);
    if (!context_.CanChangeMetadata()) {
      co_await Sleep(context_.runtime.clock, 100ms);
      continue;
    }
    const auto [id, chunk_count] = *required_chunk_counts_.begin();
    required_chunk_counts_.erase(id);
    co_await RecoverVolume(id, chunk_count);
  }
}

Task<> RestoreVerifier::RecoverVolume(VolumeId id, uint64_t chunk_count) {
  ClusterState& state = context_.state;
  const Semaphore::Permit lock = co_await state.cluster.write_lock.Acquire();
  VolumeState* volume = nullptr;
  while ((volume = state.FindVolume(id)) != nullptr && volume->has_pending_write) {
    co_await context_.transactions.WaitForCommit();
  }
  if (context_.is_frozen ||
      (volume == nullptr ? !state.IsVolumeUnknown(id) : volume->chunks.size() >= chunk_count)) {
    co_return;
  }
  CLEAT_COVER("volume_recovered_after_restore");
  proto::VolumeRecord record = volume == nullptr ? proto::VolumeRecord() : volume->record;
  record.set_size_bytes(chunk_count * kChunkBytes);
  record.set_recovered_chunk_count(chunk_count);
  if (volume != nullptr) co_return co_await context_.writer.WriteVolume(std::move(record));

  std::string name = fmt::format("recovered-{}", id);
  while (state.FindVolumeByName(name) != nullptr) name += '_';
  spdlog::warn("volume {} was created after the backup; it is now named {}", id, name);
  record.set_volume_id(id.value);
  record.set_name(name);
  record.set_writer_epoch(state.cluster.record.restore_floor());
  proto::ClusterRecord cluster = state.cluster.record;
  RemoveUnknownVolumeId(cluster, id);
  co_await context_.writer.CreateVolume(std::move(cluster), std::move(record));
}

}  // namespace cleat
