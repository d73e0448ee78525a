#pragma once

#include "controller/leader_context.h"

namespace cleat {

// Whether a new leader may still lack the first report of a running node. Until that arrives, the
// node counts as down, and its statistics and the sizes of its chunks are zero.
bool IsDiscoveringNodes(const LeaderContext& context);
// Fails with kUnavailable while IsDiscoveringNodes is true.
Status CheckNodesAreDiscovered(const LeaderContext& context);
// Whether `node` counts as down, but may run and still be searching for this new leader. Beside
// controllers that do not answer, that can outlast IsDiscoveringNodes.
bool MayBeSearchingForLeader(const LeaderContext& context, const NodeState& node);
// For placements. Completes once IsDiscoveringNodes is false, and no node MayBeSearchingForLeader.
Task<> WaitForNodeDiscovery(const LeaderContext& context);

}  // namespace cleat
