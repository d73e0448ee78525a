#pragma once

#include <absl/container/flat_hash_map.h>

#include "controller/leader_context.h"

namespace cleat {

// Moves replicas from fuller disks to emptier ones, idle primaries by count, and busy primaries by
// measured load. Each move strictly reduces the imbalance that it is made for, and leaves the other
// measures to their own rules, so moves do not oscillate. Not thread-safe.
class Balancer {
 public:
  explicit Balancer(LeaderContext& context);

 private:
  struct NodeHistory {
    ChunkId cursor;             // The last chunk that was examined.
    int overloaded_rounds = 0;  // Consecutive rounds in which a load move was possible.
  };

  Task<> Run();
  // These two return whether they started a move.
  bool BalanceReplicas();
  bool BalancePrimaryCounts();
  bool MoveReplica(ChunkState& chunk, NodeState& source);
  bool MoveIdlePrimary(ChunkState& chunk, NodeState& source);
  void BalancePrimaryLoad();
  // Returns a busy chunk of `source` and the member that should take it over.
  std::optional<std::pair<ChunkState*, uint8_t>> FindLoadMove(const NodeState& source) const;

  bool IsStable(const NodeState& node) const;
  bool IsMovable(const ChunkState& chunk) const;
  ChunkState& AdvanceCursor(NodeState& node);

  LeaderContext& context_;
  absl::flat_hash_map<NodeId, NodeHistory> histories_;  // Never iterated.
  Task<> runner_;
};

}  // namespace cleat
