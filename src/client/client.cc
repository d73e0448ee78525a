#include "client/client.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <algorithm>

#include "base/test_hooks.h"
#include "client/cluster_connections.h"
#include "client/remote_snapshot.h"
#include "rpc/controller_client.h"

namespace cleat {

Client::Client(Runtime& runtime, const std::vector<std::string>& controller_addresses,
               std::string description, uint64_t cluster_id)
    : description_(std::move(description)),
      connections_(
          std::make_unique<ClusterConnections>(runtime, controller_addresses, cluster_id)) {}

Client::~Client() = default;

Task<Result<std::unique_ptr<Volume>>> Client::OpenVolume(std::string name, AccessMode mode,
                                                         Duration timeout,
                                                         OpenCondition condition) {
  // Protocol Buffers cannot carry a string that is not UTF-8. The controller checks the rest.
  if (!std::ranges::all_of(name, absl::ascii_isascii)) {
    co_return Status(StatusCode::kInvalidArgument, "volume name \"{}\" is not ASCII",
                     absl::CHexEscape(name));
  }
  const Clock& clock = connections_->GetClock();
  const Instant deadline = clock.Now() + timeout;
  for (Duration remaining = timeout;; remaining = std::max(deadline - clock.Now(), Duration())) {
    Result<std::unique_ptr<Volume>> volume =
        co_await OpenVolumeOnce(name, mode, remaining, condition);
    if (volume.status().code() != StatusCode::kAlreadyExists) co_return volume;
    CLEAT_COVER("open_took_another_writer_epoch");
  }
}

Task<Result<std::unique_ptr<Volume>>> Client::OpenVolumeOnce(std::string name, AccessMode mode,
                                                             Duration timeout,
                                                             OpenCondition& condition) {
  const Clock& clock = connections_->GetClock();
  const Instant deadline = clock.Now() + timeout;
  const uint64_t handle_id = connections_->GenerateId() | 1;
  proto::OpenVolumeRequest request;
  request.set_name(std::move(name));
  request.set_as_writer(mode != AccessMode::kReader);
  request.set_is_importer(mode == AccessMode::kImporter);
  request.set_obeys_size_check(true);
  request.set_volume_id(condition.volume_id.value);
  request.set_guard_identity(condition.guard_identity);
  if (condition.writer_epoch) request.set_expected_writer_epoch(*condition.writer_epoch);
  proto::ReportUseRequest use;
  use.mutable_user()->set_handle_id(handle_id);
  use.mutable_user()->set_supports_snapshots(true);
  use.mutable_user()->set_description(
      fmt::format("a {} in {}", request.as_writer() ? "writer" : "reader", description_));
  *request.mutable_user() = use.user();
  const auto response = co_await connections_->GetRouteSource().OpenVolume(request, timeout);
  // The leader may have listed this writer, although its answer has not arrived.
  if (request.as_writer() && ControllerClient::IsRetryable(response.status())) {
    use.set_volume_name(request.name());
    connections_->GetUseReporter().RepeatClose(use);
  }
  CLEAT_CO_RETURN_IF_ERROR(response.status());
  const proto::VolumeRoutes& routes = *response;
  if (condition.writer_epoch) {
    condition.volume_id = {routes.volume_id()};
    condition.writer_epoch = routes.writer_epoch();
  }
  use.set_volume_id(routes.volume_id());
  use.set_cluster_id(routes.cluster_id());
  if (request.as_writer()) use.set_writer_epoch(routes.writer_epoch());
  use.set_recovery_writer_epoch(routes.recovery_writer_epoch());
  if (routes.has_snapshot()) {
    co_return std::make_unique<RemoteSnapshot>(*connections_, routes, std::move(use));
  }
  auto volume = std::make_unique<RemoteVolume>(*connections_, routes, std::move(use));
  if (mode == AccessMode::kReader) co_return std::move(volume);
  CLEAT_CO_RETURN_IF_ERROR(co_await volume->FenceEarlierWriters(
      handle_id, std::max(deadline - clock.Now(), Duration())));
  // The size check is the last step: until then, an interrupted open makes no merge wait (M5).
  const Duration remaining = std::max(deadline - clock.Now(), Duration());
  const bool has_predecessor = routes.writer_epoch() > 1;
  if (has_predecessor) co_await Sleep(connections_->GetClock(), kCacheLeaseDuration);
  if (routes.needs_size_check()) {
    request.set_checked_writer_epoch(routes.writer_epoch());
    request.set_as_writer(false);
    request.set_is_size_check(true);
    CLEAT_CO_ASSIGN_OR_RETURN(
        const proto::VolumeRoutes current,
        co_await connections_->GetRouteSource().OpenVolume(request, remaining));
    if (current.volume_id() != routes.volume_id() || current.size_bytes() != routes.size_bytes()) {
      co_return Status(StatusCode::kAlreadyExists, "the volume has changed during the open");
    }
  }
  volume->MarkOpenSucceeded();
  co_return std::move(volume);
}

ControllerClient& Client::GetControllers() {
  return connections_->GetRouteSource().GetControllerClient();
}

uint64_t Client::GetClusterId() { return connections_->GetRouteSource().GetClusterId(); }

Task<> Client::WaitForCloseReports() {
  return connections_->GetUseReporter().WaitForCloseReports();
}

Task<Status> Client::CheckCredential(VolumeId volume, uint64_t credential_id, Duration timeout) {
  proto::GetRoutesRequest request;
  request.set_volume_id(volume.value);
  request.add_chunk_indexes(0);
  request.set_client_credential_id(credential_id);
  co_return (co_await connections_->GetRouteSource().GetRoutes(std::move(request), timeout))
      .status();
}

}  // namespace cleat
