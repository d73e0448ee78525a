#pragma once

#include <optional>

#include "controller/metadata_cache.h"
#include "io/peer_identity.h"
#include "rpc/routing.pb.h"

namespace cleat {

// Returns the routes of those of the request's `known_epochs` that have a later primary in a
// standby's `cache`. Returns nothing if there is none, or if `peer` may not use the volume.
std::optional<proto::VolumeRoutes> FindLaterRoutes(const MetadataCache& cache,
                                                   const proto::GetRoutesRequest& request,
                                                   const PeerIdentity& peer);

}  // namespace cleat
