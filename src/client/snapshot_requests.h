#pragma once

// Requests of rpc/snapshot_methods.h, by name. Each is repeated until `timeout` elapses.

#include <string>

#include "rpc/controller_client.h"
#include "rpc/snapshot_methods.h"
#include "rpc/volume_limits.h"

namespace cleat {

// `identity` and `creation_time_seconds` are as in proto::Snapshot.
Task<Result<proto::Snapshot>> CreateSnapshot(ControllerClient& controllers, std::string volume_name,
                                             std::string name, uint64_t identity,
                                             int64_t creation_time_seconds, Duration timeout);
// Waits until each snapshot that is pending at the call is complete or cancelled.
Task<Result<proto::SnapshotList>> ListSnapshots(ControllerClient& controllers,
                                                std::string volume_name, Duration timeout);
// Fails with kUnavailable if `list` may be that of a restored backup.
Status CheckListIsComplete(const proto::SnapshotList& list, std::string_view volume_name);
// Fails with kNotFound if the snapshot does not exist.
Task<Status> DeleteSnapshot(ControllerClient& controllers, std::string volume_name,
                            std::string name, Duration timeout);
Task<Result<proto::VolumeSummary>> CloneVolume(ControllerClient& controllers,
                                               std::string volume_name, std::string snapshot_name,
                                               std::string clone_name, VolumeLimits limits,
                                               uint64_t request_token, Duration timeout);

}  // namespace cleat
