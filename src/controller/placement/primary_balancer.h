#pragma once

#include <absl/functional/function_ref.h>

#include "controller/placement/balancing_rules.h"

namespace cleat {

// Moves busy primaries by measured load, and idle ones by their counts on each node: in total, and
// for each volume. Not thread-safe.
class PrimaryBalancer {
 public:
  explicit PrimaryBalancer(LeaderContext& context) : context_(context) {}

  // Returns whether another round should follow soon.
  bool BalanceCounts();
  // Call these two once in each balance interval.
  void SpreadVolumes();
  void BalanceLoad();

 private:
  // What the moves of one round add to the reported loads.
  using LoadChanges = absl::btree_map<NodeId, int64_t>;
  using MoveFilter = absl::FunctionRef<bool(const ChunkState&, const NodeState& target)>;

  struct LoadMove {
    ChunkState* chunk = nullptr;
    uint8_t successor_index = 0;
    int64_t load = 0;
  };

  void MoveIdlePrimaries(const std::vector<NodeState*>& sources, MoveFilter is_useful);
  void MoveIdlePrimary(ChunkState& chunk, MoveFilter is_useful);
  std::optional<LoadMove> FindLoadMove(const NodeState& source, const LoadChanges& changes) const;
  // Whether a peer is expected to take back the primaries that it has lost to `node`.
  bool AwaitsPeer(const NodeState& node) const;
  // Rises from 0 to 1 after a node has been slow.
  double GetRecoveryFraction(const NodeState& node) const;
  bool AcceptsIdlePrimary(const NodeState& node, const VolumeState& volume) const;

  LeaderContext& context_;
  ChunkCursors cursors_;
  std::vector<ChunkId> moving_chunks_;  // The idle primaries whose handovers are unfinished.
  // The consecutive rounds in which a node had a LoadMove. Never iterated.
  absl::flat_hash_map<NodeId, int> overloaded_round_counts_;
};

}  // namespace cleat
