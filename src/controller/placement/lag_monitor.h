#pragma once

#include <absl/container/btree_set.h>

#include "controller/leader_context.h"

namespace cleat {

// Maintains ChunkState::lag: for how long a member has been out of sync, and a learner without
// progress. A node's heartbeats show neither. Not thread-safe.
class LagMonitor {
 public:
  explicit LagMonitor(LeaderContext& context) : context_(context) {}

  // Call in each review of `chunk`, and periodically while it has a learner or an overdue member.
  void UpdateLag(ChunkState& chunk);
  // Queues for review the chunks whose member has become overdue. Call it periodically.
  void QueueOverdueChunks();

 private:
  void UpdateMember(const ChunkState& chunk, ChunkLag& lag);
  void UpdateLearner(const ChunkState& chunk, ChunkLag::Learner& learner) const;

  LeaderContext& context_;
  absl::btree_set<std::pair<Instant, ChunkId>> deadlines_;
};

}  // namespace cleat
