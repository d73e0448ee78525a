#pragma once

#include <vector>

#include "controller/leader_context.h"

namespace cleat {

// Raises each of `positions` to the corresponding value of `seen_positions`.
void RaisePositions(std::vector<uint64_t>& positions,
                    const google::protobuf::RepeatedField<uint64_t>& seen_positions);

// Returns the highest log positions that the node's live peers saw in pings from `disk`, or an
// empty vector. A peer remembers only the disk that it last heard from.
Task<std::vector<uint64_t>> QueryPeerPositions(LeaderContext& context, const NodeState& node,
                                               DiskId disk);

// Raises `node.positions` to those that its live peers last saw in its pings (M3).
Task<> CollectPeerPositions(LeaderContext& context, NodeState& node);

// Returns whether the process that last registered as `node` still answers.
Task<bool> IsProcessAnswering(LeaderContext& context, NodeState& node);

}  // namespace cleat
