#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <deque>
#include <list>
#include <map>
#include <string>
#include <vector>

#include "base/synchronization.h"
#include "controller/metadata/chunk_state.h"
#include "controller/metadata/id_set.h"
#include "rpc/cluster_summary.pb.h"

namespace cleat {

// A stored value of which the cluster has one.
template <typename Record>
struct SingletonState {
  Record record;
  Revision revision = 0;
  Semaphore write_lock{1};
};

enum class SummaryChange : uint8_t { kNone, kRoutine, kUrgent };

using SnapshotIdentities = absl::btree_map<SnapshotId, uint64_t>;

// See proto::AnnouncedSnapshotLoss.
struct SnapshotLossAnnouncement {
  IdSet snapshot_ids;
  uint64_t chunk_count = 0;
  WriterEpoch initial_writer_epoch = 0;
  uint64_t id = 0;
  bool is_confirmed = false;
};

using RecoveredChunksByVersion = absl::btree_map<uint64_t, IdSet>;  // See proto::RecoveredChunks.

// The leader's memory: the committed metadata, indexes over it, and what the nodes have reported.
// Changes queue the affected chunks for review, so nothing scans all chunks. Not thread-safe.
class ClusterState {
 public:
  SingletonState<proto::ClusterRecord> cluster;
  SingletonState<proto::RevocationRecord> revocations;
  std::string recovery_summaries;   // A proto::SummaryList. See proto::RestoreRequest.
  bool is_owned_by_leader = false;  // False for a standby's copy, and for a backup.

  // From the summaries that nodes have reported. The first two include the metadata's own.
  absl::btree_set<uint64_t> restore_versions;
  uint64_t forced_recovery_version = 0;
  absl::btree_set<std::string> unlisted_node_names;  // Each until it has a record.
  absl::btree_map<VolumeId, uint64_t> reported_sizes;
  absl::btree_map<VolumeId, uint64_t> reported_stored_sizes;  // Without sizes only announced.
  absl::btree_map<VolumeId, IdSet> reported_lost_snapshot_ids;
  IdSet reported_deletions;
  absl::btree_map<VolumeId, WriterEpoch> reported_recovery_epochs;  // Also from readers.
  absl::btree_map<VolumeId, RecoveredChunksByVersion> reported_recovered_chunks;
  // Of the snapshots from before the restore that a controller's summary has.
  absl::btree_map<VolumeId, SnapshotIdentities> reported_snapshot_identities;
  // One entry for each forced recovery in progress, which its sources must save (X9).
  std::list<std::pair<VolumeId, SnapshotLossAnnouncement>> announced_snapshot_losses;
  // Those from before the restore that are neither adopted nor known to have ended.
  absl::btree_map<VolumeId, std::vector<SnapshotLossAnnouncement>> reported_announcements;
  IdSet reported_ended_announcement_ids;
  bool has_refused_foreign_node = false;
  absl::btree_map<NodeId, proto::NodeBoot> reported_boots;  // The latest from before the restore.
  SummaryChange summary_change = SummaryChange::kUrgent;    // Since it was last published.
  absl::btree_set<VolumeId> snapshot_changes;               // For SnapshotService::ResumeMarkers.
  absl::btree_set<VolumeId> unfinished_clones;              // For CloneService::ResumeCreations.

  NodeState* FindNode(NodeId id) const;
  VolumeState* FindVolume(VolumeId id) const;
  VolumeState* FindVolumeByName(std::string_view name);
  ChunkState* FindChunk(ChunkId id);
  const std::vector<NodeState*>& GetNodes() const { return node_list_; }
  const std::map<std::string, VolumeState*, std::less<>>& GetVolumesByName() const {
    return volumes_by_name_;
  }
  int64_t GetActiveNodeCount() const { return active_node_count_; }
  size_t GetRackCount() const { return rack_indexes_.size(); }
  bool HasUnverifiedChunks() const;
  // Whether the volume existed and was deleted, as opposed to being unknown after a restore.
  bool IsVolumeDeleted(VolumeId id) const;
  bool IsVolumeUnknown(VolumeId id) const;
  // Whether the volume was deleted, and exists again only because a backup or a node had it.
  bool IsRevived(const VolumeState& volume) const {
    return reported_deletions.Contains(volume.GetId().value) && !volume.HasVerifiedChunk();
  }
  // Returns the size that a restored volume had before the restore, or zero if it is unknown or the
  // volume has had chunks created since.
  uint64_t GetReportedSize(VolumeId id);
  // F4. Notes that a forced recovery before the restore had fenced the volume's writers below
  // `epoch`. Ignores that once a chunk of the volume is verified.
  void AddReportedRecoveryEpoch(VolumeId id, WriterEpoch epoch);
  // Returns the initial writer epoch that some chunk of the volume must have, or zero.
  WriterEpoch GetRecoveryEpoch(VolumeId id) const;
  // Returns the volume's stored and reported forced recoveries.
  RecoveredChunksByVersion ListRecoveredChunks(VolumeId id) const;
  SnapshotIdentities GetReportedSnapshotIdentities(VolumeId id) const {
    const auto entry = reported_snapshot_identities.find(id);
    return entry == reported_snapshot_identities.end() ? SnapshotIdentities() : entry->second;
  }
  void NoteSummaryChange(SummaryChange change) {
    summary_change = std::max(summary_change, change);
  }
  // See NodeRecord::reconciled_restore_version. True if there was no restore.
  bool IsReconciled(const NodeState& node) const {
    return node.record.reconciled_restore_version() == cluster.record.restore_version();
  }

  // ---- Committed records

  NodeState& ApplyNode(proto::NodeRecord record, Revision revision);
  VolumeState& ApplyVolume(proto::VolumeRecord record, Revision revision);
  // The record's volume and nodes must exist.
  void ApplyChunk(const ChunkRecord& record, Revision revision);
  void EraseVolume(VolumeId id, uint64_t version);
  // Makes every node learn of `version`.
  void AdvanceAllAssignments(uint64_t version);

  // ---- Derived state

  // Accounts for `record`, which may be pending, in the nodes' PlannedUsage.
  void UpdatePlan(ChunkState& chunk, const ChunkRecord& record);
  void SetAllocatedBytes(ChunkState& chunk, uint64_t allocated_bytes);
  // Call when the result of GetCopyCost may have changed.
  void UpdateCopyCost(ChunkState& chunk);
  void SetHealth(ChunkState& chunk, ChunkHealth health);

  // ---- Work queues. Each holds a chunk or node at most once.

  void QueueForReview(ChunkState& chunk);
  void QueueForReview(NodeState& node);  // Stands for all of its chunks.
  void RequestHeartbeat(NodeState& node);
  // These return null if the queue is empty.
  NodeState* PopNodeForReview();
  ChunkState* PopChunkForReview() { return PopChunk(chunk_reviews_); }
  ChunkState* PopChunkForCreation() { return PopChunk(chunk_creations_); }
  std::vector<NodeState*> TakeHeartbeatRequests() { return std::exchange(heartbeat_requests_, {}); }
  bool HasReviews() const { return !node_reviews_.empty() || !chunk_reviews_.empty(); }
  bool HasCreations() const { return !chunk_creations_.empty(); }
  Task<> WaitForWork() { return work_added_.Wait(); }

 private:
  ChunkState* PopChunk(std::deque<ChunkId>& queue);
  // These add the chunk if `sign` is 1, and remove it if `sign` is -1.
  void IndexChunk(ChunkState& chunk, int64_t sign);
  void AccountMembers(const ChunkState& chunk, int64_t sign);
  void SetPlan(ChunkState& chunk, const ChunkPlan& plan);
  void AdvanceAssignment(NodeState& node, uint64_t version);
  void LogAssignmentChange(const ChunkState& chunk, uint64_t version);

  absl::flat_hash_map<NodeId, std::unique_ptr<NodeState>> nodes_;  // Never iterated.
  std::vector<NodeState*> node_list_;
  int64_t active_node_count_ = 0;
  std::map<std::string, uint32_t> rack_indexes_;
  absl::flat_hash_map<VolumeId, std::unique_ptr<VolumeState>> volumes_;  // Never iterated.
  std::map<std::string, VolumeState*, std::less<>> volumes_by_name_;

  // Most chunks are on the same nodes as another, and then change only a count here. Never
  // iterated.
  absl::flat_hash_map<std::array<NodeState*, kReplicaSlotCount>, int64_t> node_set_chunk_counts_;
  absl::node_hash_map<std::array<NodeState*, kReplicaCount>, int64_t> copyset_chunk_counts_;

  std::deque<NodeState*> node_reviews_;
  std::deque<ChunkId> chunk_reviews_;
  std::deque<ChunkId> chunk_creations_;
  std::vector<NodeState*> heartbeat_requests_;
  Condition work_added_;
};

// A copy of a nearly empty replica takes a fraction of a node's copy slot.
inline constexpr int64_t kCopySlotCost = 64;
inline int64_t GetCopyCost(const ChunkState& chunk) {
  if (chunk.lag && chunk.lag->learner.is_stalled && chunk.record.HasLearner()) return 0;
  return chunk.allocated_bytes < 4 * kMiB ? 1 : kCopySlotCost;
}

}  // namespace cleat
