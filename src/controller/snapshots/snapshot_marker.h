#pragma once

#include <map>

#include "controller/leader_context.h"
#include "controller/restore/restore_verifier.h"
#include "replication/snapshot_table.h"
#include "rpc/snapshot.pb.h"

namespace cleat {

// Makes the chunks of one volume log the snapshots of its record (X2, X9), and stores the result
// (X7). A *round* gets one such table to every chunk. Not thread-safe.
class SnapshotMarker {
 public:
  // Starts the first round.
  SnapshotMarker(LeaderContext& context, RestoreVerifier& verifier, VolumeId volume_id);
  SnapshotMarker(const SnapshotMarker&) = delete;

  // Call after storing a record with `needs_snapshot_markers`.
  void HandleRecordChange();
  // Whether a round has finished, so that the record has every snapshot of the chunks.
  bool HasSurveyedChunks() const { return has_surveyed_chunks_; }
  // X11. Whether every chunk has logged the description of the snapshot `id`.
  bool IsDescribed(SnapshotId id) const { return id <= described_id_; }
  // Whether the snapshot with `identity` has just timed out. Its requester may not know yet.
  bool HasTimedOut(uint64_t identity) const;
  // Names a chunk that the latest round has waited for.
  std::string DescribeDelay() const;

 private:
  struct Round {
    SnapshotTable target;
    SnapshotTable reported;
    std::vector<Epoch> marked_epochs;  // By chunk index. Zero until the chunk has reported.
    std::map<NodeId, Task<>> calls;
    Instant start_time;
  };

  Task<> RunRounds();
  // Returns whether every chunk has reported.
  bool SendMarkers(const VolumeState& volume);
  Task<> CallNode(std::shared_ptr<Channel> channel, proto::MarkSnapshotsRequest request);

  LeaderContext& context_;
  RestoreVerifier& verifier_;
  const VolumeId volume_id_;
  bool has_surveyed_chunks_ = false;
  SnapshotId described_id_ = 0;
  uint64_t awaited_chunk_index_ = 0;
  uint64_t timed_out_identity_ = 0;
  Instant timed_out_at_;
  Condition changed_;
  Round round_;
  Task<> runner_;
};

}  // namespace cleat
