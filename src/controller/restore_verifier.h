#pragma once

#include <absl/container/btree_map.h>

#include "controller/leader_context.h"

namespace cleat {

// Brings restored metadata up to date from the chunkservers.
//
// A restored chunk is assigned to no node, so each node reports its replica as unassigned, with the
// last record that it had. A membership serves only after one of the previous members has stored
// it, so the latest record is final once all three of its members, and its learner, have reported.
// Not thread-safe.
class RestoreVerifier {
 public:
  explicit RestoreVerifier(LeaderContext& context) : context_(context) {}

  // `record` is untrusted, and may be empty.
  void AddEvidence(ChunkId chunk, std::string_view record);
  // Stores the chunk's verified record, or returns false if it must wait.
  bool VerifyChunk(ChunkState& chunk);
  // The node that the last waiting chunk needed, for the status report. May be null.
  const NodeState* GetAwaitedNode() const { return awaited_node_; }
  void SetAwaitedNode(const NodeState& node) { awaited_node_ = &node; }

 private:
  enum class ReplicaReport : uint8_t { kAwaited, kAbsent, kHeld };

  bool AreMembersAccountedFor(const ChunkRecord& record);
  // A replica on a node that is declared lost is kAbsent.
  ReplicaReport CheckReport(ChunkId chunk, const ReplicaRecord& replica);
  void AddPlaceholderNode(NodeId id);
  // Adds the volumes and chunks that were created after the backup.
  Task<> RecoverVolumes();
  Task<> RecoverVolume(VolumeId id, uint64_t chunk_count);

  LeaderContext& context_;
  absl::btree_map<ChunkId, ChunkRecord> latest_records_;
  absl::btree_map<VolumeId, uint64_t> required_chunk_counts_;
  const NodeState* awaited_node_ = nullptr;
  Task<> recovery_;
};

}  // namespace cleat
