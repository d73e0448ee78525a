#pragma once

// A controller that is not the leader answers kNotLeader. An unknown name is kNotFound.

#include "rpc/admin.pb.h"
#include "rpc/cluster_summary.pb.h"
#include "rpc/wire.h"

namespace cleat {

// These two answer once every chunk is placed and granted. With fewer than three usable racks they
// fail with kConflict.
inline constexpr Method<proto::CreateVolumeRequest, proto::VolumeSummary> kCreateVolume{
    80, kAdministrators};
inline constexpr Method<proto::ResizeVolumeRequest, proto::VolumeSummary> kResizeVolume{
    81, kAdministrators};
inline constexpr Method<proto::DeleteVolumeRequest, Empty> kDeleteVolume{82, kAdministrators};
inline constexpr Method<Empty, proto::VolumeList> kListVolumes{83, kAdministrators};
inline constexpr Method<proto::LimitVolumeRequest, proto::VolumeSummary> kLimitVolume{
    85, kAdministrators};
inline constexpr Method<proto::ForceRecoveryRequest, proto::ForcedRecoveryPlan> kForceRecovery{
    86, kAdministrators};
// As kForceRecovery, but only for chunks that keep two replicas: it lists no other chunk, and fails
// with kConflict if `chunk_indexes` has one. It is a method and not a field of the request, because
// an older controller would ignore a field.
inline constexpr Method<proto::ForceRecoveryRequest, proto::ForcedRecoveryPlan> kForceMerge{
    87, kAdministrators};
// A per-volume credential may ask about its own volume.
inline constexpr Method<proto::GetVolumeRequest, proto::VolumeInfo> kGetVolume{84, kReaders};

inline constexpr Method<Empty, proto::ClusterStatus> kGetClusterStatus{90, kAdministrators};
// Every controller answers this one.
inline constexpr Method<Empty, proto::ControllerState> kGetControllerState{121, kAdministrators};
inline constexpr Method<Empty, proto::NodeList> kListNodes{91, kAdministrators};
// Moves every replica off the node. Fails with kConflict if the other nodes span too few racks.
inline constexpr Method<proto::DrainNodeRequest, proto::NodeProgress> kDrainNode{92,
                                                                                 kAdministrators};
// Drains the node, or rebuilds its replicas at once if it is down, and then forgets it.
inline constexpr Method<proto::RemoveNodeRequest, proto::NodeProgress> kRemoveNode{93,
                                                                                   kAdministrators};
// Lets the node's next registration be from any directory. Fails with kConflict if the node runs on
// a working disk.
inline constexpr Method<proto::ReplaceDiskRequest, Empty> kReplaceDisk{94, kAdministrators};

inline constexpr Method<proto::RevokeCredentialRequest, Empty> kRevokeCredential{100,
                                                                                 kAdministrators};
inline constexpr Method<Empty, proto::RevokedCredentials> kListRevokedCredentials{101,
                                                                                  kAdministrators};

inline constexpr Method<proto::BackupRequest, proto::BackupPage> kBackUpMetadata{110,
                                                                                 kAdministrators};
inline constexpr Method<proto::RestoreRequest, Empty> kRestoreMetadata{111, kAdministrators};
// These two are for RestoreRequest.recovery_summaries. The first has only the deleted volumes.
inline constexpr Method<Empty, proto::ClusterSummary> kGetDeletionSummary{112, kAdministrators};
// Every controller answers this one, with the summaries of its discarded and its present metadata.
inline constexpr Method<Empty, proto::SummaryList> kListKeptSummaries{113, kAdministrators};

}  // namespace cleat
