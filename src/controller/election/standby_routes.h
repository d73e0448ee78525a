#pragma once

#include <optional>

#include "controller/metadata/metadata_cache.h"
#include "io/peer_identity.h"
#include "rpc/routing.pb.h"

namespace cleat {

// Returns the primaries and relays of the request's `known_epochs` from a standby's `cache`; while
// no controller leads, only those of later epochs. Returns nothing if there is none, or if `peer`
// may not use the volume.
std::optional<proto::VolumeRoutes> FindCachedRoutes(const MetadataCache& cache,
                                                    const proto::GetRoutesRequest& request,
                                                    const PeerIdentity& peer);

}  // namespace cleat
