#pragma once

#include <functional>
#include <memory>

#include "controller/leader.h"
#include "rpc/routing.pb.h"

namespace cleat {

using NodeRequestObserver = std::function<void(NodeId node, uint64_t cluster_id)>;
// Returns the routes with which a standby answers, if any.
using StandbyRouteFinder = std::function<std::optional<proto::VolumeRoutes>(
    const proto::GetRoutesRequest&, const PeerIdentity&)>;

// Serves every controller method on `rpc`. Requests go to `leader`, or get kNotLeader while it is
// null or unconfirmed. `leader` must outlive `rpc`'s use. `on_node_request` sees each heartbeat,
// and each registration of a new disk, that is sent under its own node's credential.
void ServeControllerMethods(Clock& clock, Rpc& rpc, const std::unique_ptr<Leader>& leader,
                            NodeRequestObserver on_node_request,
                            StandbyRouteFinder find_standby_routes);

}  // namespace cleat
