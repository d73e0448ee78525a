#include "client/snapshot_requests.h"

#include "rpc/chunk_record.h"

namespace cleat {
namespace {

constexpr Duration kPendingSnapshotPollInterval = 20ms;
// A new leader has heard from every chunk that serves by then.
constexpr Duration kSurveyTimeout = 5s;

// Waits for the snapshots that are pending at first: all, or only the one named `awaited_name`.
Task<Result<proto::SnapshotList>> FetchSettledList(ControllerClient& controllers,
                                                   std::string volume_name,
                                                   std::string awaited_name, Duration timeout) {
  CLEAT_CO_RETURN_IF_ERROR(ValidateName("volume", volume_name));
  Clock& clock = controllers.GetClock();
  const Instant deadline = clock.Now() + timeout;
  proto::ListSnapshotsRequest request;
  request.set_volume_name(volume_name);
  CLEAT_CO_ASSIGN_OR_RETURN(proto::SnapshotList list,
                            co_await controllers.Call(kListSnapshots, request, timeout));
  const auto first_pending = list.pending_snapshots();
  for (const proto::Snapshot& pending : first_pending) {
    if (!awaited_name.empty() && pending.name() != awaited_name) continue;
    while (!list.is_incomplete() && std::ranges::count(list.pending_snapshots(), pending.identity(),
                                                       &proto::Snapshot::identity) > 0) {
      co_await Sleep(clock, kPendingSnapshotPollInterval);
      auto response = co_await controllers.Call(kListSnapshots, request, deadline - clock.Now());
      if (clock.Now() >= deadline) {
        co_return Status(StatusCode::kTimeout,
                         "snapshot {}@{} is still being created; see `cleat status`", volume_name,
                         pending.name());
      }
      CLEAT_CO_ASSIGN_OR_RETURN(list, std::move(response));
    }
  }
  co_return list;
}

}  // namespace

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
  Clock& clock = controllers.GetClock();
  const Instant start_time = clock.Now();
  for (;;) {
    // The leader waits before it returns an incomplete list.
    auto list = co_await FetchSettledList(controllers, volume_name, /*awaited_name=*/"",
                                          timeout - (clock.Now() - start_time));
    if (!list.ok() || !list->is_incomplete() ||
        clock.Now() >= start_time + std::min(timeout / 2, kSurveyTimeout)) {
      co_return list;
    }
  }
}

Status CheckListIsComplete(const proto::SnapshotList& list, std::string_view volume_name) {
  if (!list.is_incomplete()) return {};
  return {StatusCode::kUnavailable,
          "not all chunks of restored volume {} have reported their snapshots; see `cleat status`",
          volume_name};
}

Task<Status> DeleteSnapshot(ControllerClient& controllers, std::string volume_name,
                            std::string name, Duration timeout) {
  CLEAT_CO_RETURN_IF_ERROR(ValidateName("snapshot", name));
  CLEAT_CO_ASSIGN_OR_RETURN(const proto::SnapshotList list,
                            co_await FetchSettledList(controllers, volume_name, name, timeout / 2));
  const auto snapshot = std::ranges::find(list.snapshots(), name, &proto::Snapshot::name);
  if (snapshot == list.snapshots().end()) {
    CLEAT_CO_RETURN_IF_ERROR(CheckListIsComplete(list, volume_name));
    co_return Status(StatusCode::kNotFound, "snapshot {}@{} does not exist", volume_name, name);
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
