#include "client/snapshot_requests.h"

#include "rpc/chunk_record.h"

namespace cleat {

// Names are validated here too, because Protocol Buffers cannot carry a string that is not UTF-8.
Task<Result<proto::Snapshot>> CreateSnapshot(ControllerClient& controllers, std::string volume_name,
                                             std::string name, uint64_t identity,
                                             int64_t creation_time_seconds, Duration timeout) {
  CLEAT_CO_RETURN_IF_ERROR(ValidateName("volume", volume_name));
  CLEAT_CO_RETURN_IF_ERROR(ValidateName("snapshot", name));
  proto::CreateSnapshotRequest request;
  request.set_volume_name(std::move(volume_name));
  request.set_name(std::move(name));
  request.set_identity(identity);
  request.set_creation_time_seconds(static_cast<uint32_t>(creation_time_seconds));
  co_return co_await controllers.Call(kCreateSnapshot, std::move(request), timeout);
}

Task<Result<proto::SnapshotList>> ListSnapshots(ControllerClient& controllers,
                                                std::string volume_name, Duration timeout) {
  CLEAT_CO_RETURN_IF_ERROR(ValidateName("volume", volume_name));
  proto::ListSnapshotsRequest request;
  request.set_volume_name(std::move(volume_name));
  co_return co_await controllers.Call(kListSnapshots, std::move(request), timeout);
}

Task<Status> DeleteSnapshot(ControllerClient& controllers, std::string volume_name,
                            std::string name, Duration timeout) {
  CLEAT_CO_RETURN_IF_ERROR(ValidateName("snapshot", name));
  CLEAT_CO_ASSIGN_OR_RETURN(const proto::SnapshotList list,
                            co_await ListSnapshots(controllers, volume_name, timeout / 2));
  const auto snapshot = std::ranges::find(list.snapshots(), name, &proto::Snapshot::name);
  if (snapshot == list.snapshots().end()) {
    co_return Status(StatusCode::kNotFound, "snapshot {}@{} does not exist", volume_name, name);
  }
  if (name.starts_with(kImportSnapshotName)) {
    co_return Status(StatusCode::kConflict,
                     "snapshot {}@{} guards a partly imported volume; repeat `cleat snapshot "
                     "import`, or delete the volume",
                     volume_name, name);
  }
  proto::DeleteSnapshotRequest request;
  request.set_volume_id(list.volume_id());
  request.set_snapshot_id(snapshot->snapshot_id());
  co_return (co_await controllers.Call(kDeleteSnapshot, std::move(request), timeout / 2)).status();
}

Task<Result<proto::VolumeSummary>> CloneVolume(ControllerClient& controllers,
                                               std::string volume_name, std::string snapshot_name,
                                               std::string clone_name, VolumeLimits limits,
                                               uint64_t request_token, Duration timeout) {
  CLEAT_CO_RETURN_IF_ERROR(ValidateName("volume", volume_name));
  CLEAT_CO_RETURN_IF_ERROR(ValidateName("snapshot", snapshot_name));
  CLEAT_CO_RETURN_IF_ERROR(ValidateName("volume", clone_name));
  proto::CloneVolumeRequest request;
  request.set_volume_name(std::move(volume_name));
  request.set_snapshot_name(std::move(snapshot_name));
  request.set_clone_name(std::move(clone_name));
  request.set_request_token(request_token);
  EncodeLimits(limits, request);
  co_return co_await controllers.Call(kCloneVolume, std::move(request), timeout);
}

}  // namespace cleat
