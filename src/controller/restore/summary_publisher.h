#pragma once

#include <deque>
#include <string>

#include "controller/metadata/cluster_state.h"
#include "rpc/cluster_summary.pb.h"

namespace cleat {

// Returns the proto::ClusterSummary of `state`. It includes what nodes have reported and the
// metadata does not reflect yet, so it can replace their summaries.
std::string EncodeSummary(ClusterState& state, bool has_positions = true);

// Adds the latest snapshots of `volume` to its `entry` in a controller's summary, which has
// `volume_count` entries.
void AddLatestSnapshots(const proto::VolumeRecord& volume, size_t volume_count,
                        proto::VolumeSize& entry);

inline bool ShowsForcedRecovery(const proto::VolumeSize& volume) {
  return !volume.lost_snapshot_ids().empty() || volume.recovery_writer_epoch() != 0 ||
         !volume.recovered_chunks().empty();
}

// Returns `summary` with only the IDs of the deleted volumes, and what identifies its history.
proto::ClusterSummary ExtractDeletions(const proto::ClusterSummary& summary);

// Sends the summary to every node whenever it changes. Not thread-safe.
class SummaryPublisher {
 public:
  explicit SummaryPublisher(ClusterState& state) : state_(state) {}

  // Adds the summary if the node has reported another one.
  void AddToResponse(const NodeState& node, Instant now, proto::HeartbeatResponse& response);
  // Brings the summary up to date, and returns its sequence number.
  uint64_t Publish(Instant now);
  // Whether the running node has saved summary `sequence` or a later one. True for a node of a
  // release that saves none.
  bool HasSaved(const NodeState& node, uint64_t sequence) const;

 private:
  ClusterState& state_;
  std::string summary_;
  Instant published_at_ = Instant::min();
  uint64_t sequence_ = 0;
  std::deque<uint64_t> digests_;  // Of the recent summaries, the latest first.
};

}  // namespace cleat
