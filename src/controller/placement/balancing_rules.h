#pragma once

// What the balancers of replicas and of primaries share.

#include <absl/container/flat_hash_map.h>

#include "controller/leader_context.h"

namespace cleat {

// Whether the node has no fault, and has been up for one balance interval.
bool IsNodeStable(const LeaderContext& context, const NodeState& node);
// Whether the chunk is settled, and its members reach each other and their clients.
bool IsChunkUndisturbed(const LeaderContext& context, const ChunkState& chunk);
// Whether it is also healthy.
bool IsChunkMovable(const LeaderContext& context, const ChunkState& chunk);

// A position in each node's chunks. Both methods require a node with chunks.
class ChunkCursors {
 public:
  ChunkState& GetNextChunk(const NodeState& node);
  // Takes time in proportion to `offset` modulo the number of chunks.
  void SetOffset(const NodeState& node, uint64_t offset);

 private:
  absl::flat_hash_map<NodeId, ChunkId> last_chunks_;  // Never iterated.
};

}  // namespace cleat
