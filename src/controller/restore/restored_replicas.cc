#include "controller/restore/restored_replicas.h"

#include <algorithm>
#include <span>

#include "controller/placement/chunk_rules.h"

namespace cleat {
namespace {

// Bounds a node's record. Only the present leader knows of further ones.
constexpr size_t kMaxStoredSupersededCount = 8192;

bool NamesReplica(const ChunkRecord& record, ReplicaId replica) {
  return std::ranges::count(record.replicas, replica, &ReplicaRecord::id) > 0;
}

// Whether `member` was added before the first restore that followed `version`. Versions order
// memberships only if no restore lies between them, as a restore can fork the history.
bool PrecedesNextRestore(const ClusterState& state, const ReplicaRecord& member, uint64_t version) {
  const auto next_restore_version = state.restore_versions.upper_bound(version);
  return next_restore_version == state.restore_versions.end() ||
         member.added_version < *next_restore_version;
}

// Whether `member` shows that its chunk has had the members of `record`.
bool IsSuccessorMember(const ClusterState& state, const ReplicaRecord& member,
                       const ChunkRecord& record) {
  if (NamesReplica(record, member.id)) {
    return std::ranges::all_of(
        std::span(record.replicas).first(kReplicaCount),
        [&](const ReplicaRecord& other) { return other.added_version <= member.added_version; });
  }
  return member.added_version > record.version &&
         PrecedesNextRestore(state, member, record.version);
}

}  // namespace

bool HasReportedReplicas(const ClusterState& state, const NodeState& node) {
  const NodeSession& session = node.session;
  return session.has_complete_report && !session.stats.has_stopped_shards() &&
         session.reported_version >= state.cluster.record.restore_version();
}

const NodeState* FindUnreportedNode(const ClusterState& state) {
  const auto unreported = std::ranges::find_if(state.GetNodes(), [&](const NodeState* node) {
    return !state.IsReconciled(*node) && !HasReportedReplicas(state, *node) &&
           !IsDeclaredLost(*node) && !node->has_damaged_store;
  });
  return unreported == state.GetNodes().end() ? nullptr : *unreported;
}

bool IsFirstReportStored(const ClusterState& state, const NodeState& node) {
  return node.record.reported_restore_version() == state.cluster.record.restore_version();
}

bool MayHoldUnverifiedReplicas(ClusterState& state, const NodeState& node) {
  if (state.cluster.record.restore_version() == 0) return false;
  if (!HasReportedReplicas(state, node)) return !state.IsReconciled(node);
  return node.session.is_replica_list_truncated ||
         std::ranges::any_of(node.session.unassigned_replicas, [&](const auto& entry) {
           const ChunkState* chunk = state.FindChunk(entry.first);
           return chunk == nullptr ? !state.IsVolumeDeleted(entry.first.volume)
                                   : chunk->record.is_unverified != 0;
         });
}

bool IsOtherDiskReported(const ClusterState& state, const NodeState& node) {
  const auto boot = state.reported_boots.find(node.id);
  return boot != state.reported_boots.end() && boot->second.disk_id() != node.record.disk_id();
}

bool HasChangedDiskSince(const ClusterState& state, const NodeState& node, uint64_t version) {
  const uint64_t first_version = node.session.stats.disk_replacement_version();
  const bool has_earlier_disk_returned = node.record.backup_disk_id() != 0 &&
                                         node.record.backup_disk_id() != node.record.disk_id() &&
                                         first_version < state.cluster.record.backup_version();
  return first_version >= version || has_earlier_disk_returned;
}

bool IsRolledBackAcrossRestore(const ClusterState& state, const NodeState& node) {
  const auto reported = state.reported_boots.find(node.id);
  const proto::DiskRecord& own = node.record.boot_before_restore();
  if (reported == state.reported_boots.end() || own.disk_id() != reported->second.disk_id() ||
      node.record.registered_restore_version() != state.cluster.record.restore_version()) {
    return false;
  }
  const proto::NodeBoot& boot = reported->second;
  return (own.boot_count() < boot.boot_count() && own.boot_token() != boot.boot_token()) ||
         (own.boot_count() == boot.boot_count() && !boot.positions().empty() &&
          !std::ranges::equal(own.positions(), boot.positions(), std::greater_equal()));
}

bool IsReplicaExplained(const ClusterState& state, const ChunkRecord& record, ReplicaId replica,
                        const ChunkRecord& last_record) {
  if (NamesReplica(record, replica)) return true;
  const auto shows_history = [&](const ReplicaRecord& member) {
    // X13. Such a replica has only a clone's base, or writes of a chunk's first members. Every
    // member from before the restore that followed the volume's creation descends from those, and
    // the volume's ID identifies that restore. A forced recovery's source may have been selected
    // later.
    if (last_record.version == 0 && last_record.epoch == kCloneEpoch) {
      return member.added_version != ReplicaRecord::kRecoverySourceVersion &&
             PrecedesNextRestore(state, member, record.chunk.volume.value);
    }
    return NamesReplica(last_record, replica) && IsSuccessorMember(state, member, last_record);
  };
  return std::ranges::any_of(
      std::span(record.replicas).first(kReplicaCount),
      [&](const ReplicaRecord& member) { return member.id && shows_history(member); });
}

void KeepReplicasExplained(const ClusterState& state, const ChunkRecord& old_record,
                           const ChunkRecord& new_record) {
  for (NodeState* node : state.GetNodes()) {
    const auto last_record = node->session.records_before_restore.find(old_record.chunk);
    if (last_record == node->session.records_before_restore.end()) continue;
    const ReplicaId replica = node->session.unassigned_replicas.at(old_record.chunk);
    if (IsReplicaExplained(state, old_record, replica, last_record->second) &&
        !IsReplicaExplained(state, new_record, replica, last_record->second)) {
      node->superseded_replicas.insert(replica);
    }
  }
}

size_t CountSupersededReplicasToStore(const ClusterState& state, const NodeState& node) {
  if (state.IsReconciled(node)) return 0;
  return std::min(node.superseded_replicas.size(), kMaxStoredSupersededCount);
}

bool SupersedeExplainedReplicas(const ClusterState& state, const ChunkState& chunk) {
  const ChunkId id = chunk.record.chunk;
  if (id.volume.value >= state.cluster.record.restore_version()) return true;
  bool are_stored = true;
  const auto supersede_replica = [&](NodeState& node, ReplicaId replica) {
    node.superseded_replicas.insert(replica);
    are_stored &= std::cmp_greater_equal(node.record.superseded_replica_ids_size(),
                                         CountSupersededReplicasToStore(state, node));
  };
  for (uint8_t index = 0; index < kReplicaCount; ++index) {
    // A required member has sealed an epoch since the restore.
    if (chunk.record.IsRequiredMember(index)) continue;
    supersede_replica(*chunk.nodes[index], chunk.record.replicas[index].id);
  }
  for (NodeState* node : state.GetNodes()) {
    const auto last_record = node->session.records_before_restore.find(id);
    if (last_record == node->session.records_before_restore.end()) continue;
    const ReplicaId replica = node->session.unassigned_replicas.at(id);
    if (IsReplicaExplained(state, chunk.record, replica, last_record->second)) {
      supersede_replica(*node, replica);
    }
  }
  return are_stored;
}

bool RetainsReplica(const ClusterState& state, const NodeState& node, const ChunkState& chunk) {
  const ChunkId id = chunk.record.chunk;
  const auto last_record = node.session.records_before_restore.find(id);
  if (last_record == node.session.records_before_restore.end() || chunk.record.is_unverified ||
      state.IsReconciled(node)) {
    return false;
  }
  const ReplicaId replica = node.session.unassigned_replicas.at(id);
  return !node.superseded_replicas.contains(replica) &&
         !IsReplicaExplained(state, chunk.record, replica, last_record->second);
}

std::vector<ChunkId> ListRetainedReplicas(ClusterState& state, const NodeState& node) {
  std::vector<ChunkId> chunks;
  for (const auto& [id, last_record] : node.session.records_before_restore) {
    const ChunkState* chunk = state.FindChunk(id);
    if (chunk != nullptr && RetainsReplica(state, node, *chunk)) chunks.push_back(id);
  }
  return chunks;
}

bool CanPlaceReplica(const ClusterState& state, const NodeState& node, const ChunkState& chunk) {
  const ChunkId id = chunk.record.chunk;
  if (!IsFirstReportStored(state, node)) return false;
  if (id.volume.value >= state.cluster.record.restore_version()) return true;
  const bool is_listed = HasReportedReplicas(state, node) && node.session.CoversChunk(id);
  return (is_listed || state.IsReconciled(node)) && !RetainsReplica(state, node, chunk);
}

}  // namespace cleat
