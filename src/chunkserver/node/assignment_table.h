#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "chunkserver/node/peer_table.h"
#include "chunkserver/node/record_archive.h"

namespace cleat {

// The node's assignment, from which it derives the shard's. Not thread-safe.
class AssignmentTable {
 public:
  AssignmentTable(NodeContext& context, PeerTable& peers, RecordArchive& archive)
      : context_(context), peers_(peers), archive_(archive) {}

  // Returns an update without a lease expiry. After an error the assignment is
  // unchanged, and the whole of it must be requested.
  Result<AssignmentUpdate> Apply(const proto::HeartbeatResponse& response);
  bool Contains(ChunkId chunk) const { return records_.contains(chunk); }
  size_t GetChunkCount() const { return records_.size(); }

 private:
  Status Validate(const proto::HeartbeatResponse& response,
                  const std::vector<ChunkRecord>& assigned) const;
  void Assign(const ChunkRecord& record);
  void UpdateVolume(ChunkId chunk, const proto::HeartbeatResponse& response);
  void Unassign(ChunkId chunk);
  void AddReferences(const ChunkRecord& record, int count);
  std::optional<uint8_t> FindOwnIndex(const ChunkRecord& record) const;
  bool HoldsGrant(const ChunkRecord& record) const;
  bool CanVote(const ChunkRecord& record) const;
  ChunkAssignment MakeAssignment(const ChunkRecord& record) const;
  Grant MakeGrant(const ChunkRecord& record) const;

  NodeContext& context_;
  PeerTable& peers_;
  RecordArchive& archive_;
  absl::btree_map<ChunkId, ChunkRecord> records_;
  absl::btree_map<ChunkId, VolumeLimits> limits_;  // Only for chunks of limited volumes.
  absl::btree_map<ChunkId, std::string> volume_names_;
  absl::btree_set<ChunkId> nonvoting_chunks_;
  uint64_t shard_revocation_digest_ = 0;  // Summarizes the list that the shard has been sent.
  bool tracks_predecessors_ = false;      // See HeartbeatResponse.
};

}  // namespace cleat
