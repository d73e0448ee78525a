#pragma once

#include "controller/metadata/cluster_state.h"

namespace cleat {

// Adds to `response` what takes `node` from `applied_version` to its current assignment, and the
// replicas that it should delete.
void BuildAssignment(ClusterState& state, NodeState& node, uint64_t applied_version,
                     proto::HeartbeatResponse& response);

}  // namespace cleat
