#pragma once

#include <absl/container/btree_map.h>

#include "controller/leader_context.h"
#include "controller/restore/reported_history.h"
#include "controller/restore/restored_volumes.h"

namespace cleat {

// Brings restored metadata up to date from the chunkservers.
//
// A restored chunk is assigned to no node, so each node reports its replica as unassigned, with the
// last record that it had. A learner is promoted only after the members that stay have saved its
// name, and it votes only after it has saved its promotion. A forced recovery leaves two members
// unaware, though, so a later record may be anywhere: the latest one is final only once every node
// has reported or is removed. A disk that has replaced another since that record cannot report what
// the other held.
//
// A chunk with fewer than two replicas is verified only if the other members have never created
// theirs. Otherwise its data may be on nodes that the operator has not listed, or have been deleted
// or lost, and it waits for those nodes or for a forced recovery. Not thread-safe.
class RestoreVerifier {
 public:
  RestoreVerifier(LeaderContext& context, ReportedHistory& history)
      : context_(context), history_(history) {}

  // `bytes` is a proto::ClusterSummary that a node or this controller has kept, and may be empty.
  // `disk_version` is the node's DiskIdentity::replacement_version.
  void AddSummary(std::string_view bytes, uint64_t disk_version = 0);
  // Whether a reported node or volume that the backup lacks has no record yet.
  bool IsAddingRecords() const {
    return volumes_.IsBusy() || !context_.state.unlisted_node_names.empty();
  }
  // Stores what the summaries add to the metadata. Call periodically.
  void Tick();
  // Adds `replica` to the node's session, and its last record to the evidence.
  void AddUnassignedReplica(NodeState& node, const proto::IrregularReplica& replica);
  // Adds the records of a node with a damaged store to the evidence. Fails if that store may have a
  // replica that the metadata does not account for; the message completes "keeping it until".
  Status CheckCanEraseStore(NodeState& node, std::string_view chunk_records);
  bool PrepareNewChunks(const VolumeState& volume) { return volumes_.PrepareNewChunks(volume); }
  // Stores the chunk's verified record, or returns false if it must wait.
  bool VerifyChunk(ChunkState& chunk);
  // Fails while a restored volume may have chunks that were added after the backup and that no
  // node has reported yet. New chunks would replace them.
  Status CheckCanAddChunks(const VolumeState& volume);
  // Fails with kUnavailable while a restored volume may have been larger than its record says.
  Status CheckSizeIsKnown(const VolumeState& volume);
  // Whether the chunk is unverified although every node has reported, as it has too few replicas.
  bool LacksReplicas(const ChunkState& chunk);
  // Whether a client or a summary has a forced recovery of the chunk, or of its volume, that no
  // known record shows. The chunk then counts as lacking replicas.
  bool LacksReportedRecovery(ChunkId id) const;
  // Returns the last chunk that waited for that reason, or null once it is verified or deleted.
  const ChunkState* GetChunkLackingReplicas() const {
    return FindUnverified(chunk_lacking_replicas_);
  }
  // The node that the last waiting chunk needed, for the status report. May be null.
  const NodeState* GetAwaitedNode() const { return awaited_node_; }
  void SetAwaitedNode(const NodeState& node) {
    awaited_node_ = &node;
    nodes_on_other_disks_.clear();
  }
  // The nodes whose earlier disks that chunk needs instead. Empty once it is verified.
  std::span<const NodeState* const> GetNodesOnOtherDisks() const;

 private:
  enum class ReplicaReport : uint8_t { kAwaited, kAbsent, kNeverCreated, kHeld };
  enum class Verdict : uint8_t { kAwaitsNodes, kLacksReplicas, kFinal };

  // Adds the summaries that were saved under the restore with `restore_version`.
  void ConfirmRestore(uint64_t restore_version);
  void AddAnnouncement(VolumeId id, SnapshotLossAnnouncement announcement);
  // Confirms the announcements whose recovery `record` may follow. An empty one, of a replica whose
  // node has lost the record, may follow any.
  void ConfirmAnnouncements(ChunkId chunk, const ChunkRecord& record);
  // `record` is empty if the node has none.
  void AddEvidence(ChunkId chunk, const ChunkRecord& record);
  const ChunkState* FindUnverified(ChunkId id) const;
  // Returns a record without members if neither the backup nor a node has one.
  ChunkRecord GetLatestRecord(const ChunkState& chunk) const;
  Verdict CheckRecord(const ChunkRecord& record);
  bool HaveAllNodesReported(const ChunkRecord& record);
  void UpdatePendingNodes();
  bool MayOtherDisksHaveLaterRecord(const ChunkRecord& record);
  // A replica on a node that is declared lost, or has a damaged store, is kAbsent.
  ReplicaReport CheckReport(ChunkId chunk, const ReplicaRecord& replica);
  bool HasRejoinedSinceBackup(const NodeState& node) const;
  void AddPlaceholderNode(NodeId id);
  Task<> WritePlaceholderNode(NodeId id, std::string name);

  LeaderContext& context_;
  ReportedHistory& history_;
  absl::btree_map<ChunkId, ChunkRecord> latest_records_;
  RestoredVolumes volumes_{context_};
  absl::btree_set<uint64_t> summary_digests_;                     // Of those that have been added.
  absl::btree_set<NodeId> named_nodes_;                           // In any reported record.
  absl::btree_set<std::pair<NodeId, uint64_t>> undone_removals_;  // With their tokens.
  absl::btree_set<uint64_t> confirmed_restore_versions_;          // They were no rehearsals.
  absl::btree_map<std::string, uint64_t> unconfirmed_summaries_;  // With their disks' versions.
  // Those of the first `examined_node_count_` nodes that may still report further replicas, so that
  // the verification of a chunk does not scan all nodes.
  std::vector<NodeId> pending_nodes_;
  size_t examined_node_count_ = 0;
  const NodeState* awaited_node_ = nullptr;
  std::vector<const NodeState*> nodes_on_other_disks_;
  ChunkId chunk_awaiting_disks_;
  ChunkId chunk_lacking_replicas_;
  absl::btree_map<NodeId, Task<>> placeholder_writes_;
};

}  // namespace cleat
