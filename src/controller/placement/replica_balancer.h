#pragma once

#include "controller/placement/balancing_rules.h"

namespace cleat {

// Moves replicas off nodes that stay slow, and from fuller disks to emptier ones. Not thread-safe.
class ReplicaBalancer {
 public:
  explicit ReplicaBalancer(LeaderContext& context) : context_(context) {}

  // Returns whether another round should follow soon.
  bool MoveReplicas();

 private:
  std::vector<NodeState*> ListSlowSources() const;
  std::vector<NodeState*> ListFullSources() const;
  // Returns whether it has started a move.
  bool MoveReplica(ChunkState& chunk, NodeState& source);

  LeaderContext& context_;
  ChunkCursors cursors_;
};

}  // namespace cleat
