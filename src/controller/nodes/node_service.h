#pragma once

// The leader's handlers for administrative requests about nodes.

#include "controller/leader_context.h"
#include "rpc/admin.pb.h"

namespace cleat {

proto::NodeList ListNodes(ClusterState& state);
Task<Result<proto::NodeProgress>> DrainNode(LeaderContext& context,
                                            proto::DrainNodeRequest request);
Task<Result<proto::NodeProgress>> RemoveNode(LeaderContext& context,
                                             proto::RemoveNodeRequest request);
Task<Result<Empty>> ReplaceDisk(LeaderContext& context, proto::ReplaceDiskRequest request);

}  // namespace cleat
