#pragma once

// The leader's handlers for an administrator's requests about volumes. See rpc/admin.proto.

#include "controller/leader_context.h"
#include "controller/restore/restore_verifier.h"
#include "controller/restore/summary_publisher.h"
#include "rpc/admin.pb.h"

namespace cleat {

proto::VolumeRecord MakeVolumeRecord(VolumeId id, const proto::CreateVolumeRequest& request);
// Returns the result of a creation that must add no volume: its name is taken, or an earlier
// attempt with its `token` has succeeded.
std::optional<Result<VolumeId>> FindEarlierCreation(ClusterState& state, std::string_view name,
                                                    uint64_t token);
// Drops the oldest beyond `max_count`. Ignores zero.
void AddRecentToken(google::protobuf::RepeatedField<uint64_t>& tokens, uint64_t token,
                    int max_count);
// Fails with kNotFound unless `expected_id` is zero or the ID of `volume`.
Status CheckVolumeId(const proto::VolumeRecord& volume, uint64_t expected_id);
Result<VolumeState*> FindPermittedVolume(ClusterState& state, std::string_view name,
                                         const PeerIdentity& peer);
// Fails with kUnavailable during another change. Several requests may resume after one commit, so
// only one of them gets the volume.
Result<VolumeState*> FindWritableVolume(LeaderContext& context, std::string_view name);
// Waits until the volume's record may be written, or the volume is gone.
Task<> WaitUntilWritable(LeaderContext& context, std::string name);

Task<Result<proto::VolumeSummary>> CreateVolume(LeaderContext& context,
                                                proto::CreateVolumeRequest request);
Task<Result<proto::VolumeSummary>> ResizeVolume(LeaderContext& context, RestoreVerifier& verifier,
                                                SummaryPublisher& summaries,
                                                proto::ResizeVolumeRequest request);
Task<Result<proto::VolumeSummary>> LimitVolume(LeaderContext& context,
                                               proto::LimitVolumeRequest request);
// Restored metadata lacks the writers that opened after its backup, but their fences remain.
Task<Status> CheckNoUnlistedWriter(LeaderContext& context, std::string name, std::string remedy);
Task<Result<Empty>> DeleteVolume(LeaderContext& context, proto::DeleteVolumeRequest request);
proto::VolumeList ListVolumes(const ClusterState& state);
Result<proto::VolumeInfo> DescribeVolume(ClusterState& state, std::string_view name,
                                         const PeerIdentity& peer);

}  // namespace cleat
