#pragma once

#include "controller/metadata/cluster_state.h"

namespace cleat {

// Sets the health that the status reports. That is the result of ComputeHealth, except that a
// planned handover does not lower it while it takes its usual course. Returns whether this
// exception applies, in which case the chunk needs another review even if nothing changes.
bool UpdateReportedHealth(ClusterState& state, ChunkState& chunk, Instant now);

}  // namespace cleat
