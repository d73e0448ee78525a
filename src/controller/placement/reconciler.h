#pragma once

#include <deque>

#include "controller/leader_context.h"
#include "controller/placement/lag_monitor.h"
#include "controller/restore/restore_verifier.h"

namespace cleat {

// Reviews the chunks that the ClusterState has queued, and takes the next step for each: creation,
// a new epoch, a handover, or a step of a repair. Not thread-safe.
class Reconciler {
 public:
  Reconciler(LeaderContext& context, RestoreVerifier& verifier);

  // Queues the deferred chunks that are due. Call it periodically.
  void ResumeDeferredChunks();
  // Completes once the reviews that are queued have been done, so that health counts are current.
  Task<> WaitForReviews();

 private:
  Task<> Run();
  bool CanCreateChunks() const;
  void ReviewSlice();
  void Review(ChunkState& chunk);
  void PlaceChunk(ChunkState& chunk);
  void AdvanceGrant(ChunkState& chunk);
  std::optional<uint8_t> FindBetterConnectedMember(ChunkState& chunk);
  void EvacuatePrimary(ChunkState& chunk, uint8_t successor_index);
  Task<> ResumeEvacuations();
  void AdvanceLearner(ChunkState& chunk);
  // Does nothing while the learner advances, or no other node can take its place.
  void ReplaceStalledLearner(ChunkState& chunk);
  void ScheduleRepairs();
  void ScheduleRepairsFrom(NodeState& source, RepairUrgency urgency);
  // For a chunk that is blocked by something whose change does not queue it.
  void Defer(ChunkState& chunk);
  void SendHeartbeatRequests();

  LeaderContext& context_;
  ClusterState& state_;
  RestoreVerifier& verifier_;
  LagMonitor lag_monitor_;
  std::deque<std::pair<Instant, ChunkId>> deferred_;
  bool has_queued_repairs_ = false;
  Timer repair_timer_;
  Condition reviews_done_;
  size_t evacuation_count_ = 0;  // Since ResumeEvacuations last saw a commit.
  absl::btree_set<ChunkId> waiting_evacuations_;
  Task<> evacuation_resumer_;
  Task<> runner_;
};

}  // namespace cleat
