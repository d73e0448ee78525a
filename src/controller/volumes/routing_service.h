#pragma once

// The leader's handlers for the requests of a client's handle. See rpc/routing.proto.

#include "controller/leader_context.h"
#include "controller/restore/restore_verifier.h"
#include "rpc/routing.pb.h"

namespace cleat {

// The primary that a client should try, or null.
const NodeState* GetRoutablePrimary(const ChunkState& chunk);

Task<Result<proto::VolumeRoutes>> OpenVolume(LeaderContext& context, RestoreVerifier& verifier,
                                             proto::OpenVolumeRequest request, PeerIdentity peer);
// Sets `request.volume_id` if the request names its volume.
Status ReportUse(LeaderContext& context, proto::ReportUseRequest& request,
                 const PeerIdentity& peer);
// Follows the ReportUse of a credential that may write.
Task<Result<proto::ReportUseResponse>> StoreUse(LeaderContext& context,
                                                proto::ReportUseRequest request, PeerIdentity peer);
Result<proto::VolumeRoutes> GetRoutes(LeaderContext& context, RestoreVerifier& verifier,
                                      const proto::GetRoutesRequest& request,
                                      const PeerIdentity& peer);

}  // namespace cleat
