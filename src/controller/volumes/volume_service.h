#pragma once

// The leader's handlers for requests about volumes. The methods are described in rpc/.

#include "controller/leader_context.h"
#include "controller/restore/restore_verifier.h"
#include "controller/restore/summary_publisher.h"
#include "rpc/admin.pb.h"
#include "rpc/routing.pb.h"

namespace cleat {

proto::VolumeRecord MakeVolumeRecord(VolumeId id, const proto::CreateVolumeRequest& request);
Result<VolumeState*> FindPermittedVolume(ClusterState& state, std::string_view name,
                                         const PeerIdentity& peer);
// Fails with kUnavailable during another change. Several requests may resume after one commit, so
// only one of them gets the volume.
Result<VolumeState*> FindWritableVolume(LeaderContext& context, std::string_view name);

Task<Result<proto::VolumeSummary>> CreateVolume(LeaderContext& context,
                                                proto::CreateVolumeRequest request);
Task<Result<proto::VolumeSummary>> ResizeVolume(LeaderContext& context, RestoreVerifier& verifier,
                                                SummaryPublisher& summaries,
                                                proto::ResizeVolumeRequest request);
Task<Result<proto::VolumeSummary>> LimitVolume(LeaderContext& context,
                                               proto::LimitVolumeRequest request);
Task<Result<Empty>> DeleteVolume(LeaderContext& context, proto::DeleteVolumeRequest request);
proto::VolumeList ListVolumes(const ClusterState& state);
Result<proto::VolumeInfo> DescribeVolume(ClusterState& state, std::string_view name,
                                         const PeerIdentity& peer);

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
