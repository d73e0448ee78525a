#pragma once

// Requests of rpc/snapshot_methods.h, by name. Each is repeated until `timeout` elapses.

#include <string>

#include "rpc/controller_client.h"
#include "rpc/snapshot_methods.h"

namespace cleat {

// `identity` and `creation_time_seconds` are as in proto::Snapshot.
Task<Result<proto::Snapshot>> CreateSnapshot(ControllerClient& controllers, std::string volume_name,
                                             std::string name, uint64_t identity,
                                             int64_t creation_time_seconds, Duration timeout);
Task<Result<proto::SnapshotList>> ListSnapshots(ControllerClient& controllers,
                                                std::string volume_name, Duration timeout);
// Fails with kNotFound if the snapshot does not exist.
Task<Status> DeleteSnapshot(ControllerClient& controllers, std::string volume_name,
                            std::string name, Duration timeout);

}  // namespace cleat
