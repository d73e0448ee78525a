#pragma once

#include "controller/leader_context.h"

namespace cleat {

// Whether a new leader may still lack the first report of a running node. Until that arrives, the
// node counts as down, and its statistics and the sizes of its chunks are zero.
bool IsDiscoveringNodes(const LeaderContext& context);
// Completes once IsDiscoveringNodes is false.
Task<> WaitForNodeDiscovery(const LeaderContext& context);

}  // namespace cleat
