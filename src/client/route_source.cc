#include "client/route_source.h"

#include <algorithm>

#include "base/synchronization.h"
#include "base/tuning.h"
#include "client/retry_delay.h"
#include "rpc/controller_client.h"
#include "rpc/routing_methods.h"

namespace cleat {
namespace {

constexpr Duration kFirstRoutesTimeout = 2 * kLateReplyTime;

}  // namespace

struct RouteSource::LeaderCall {
  CallKind kind = CallKind::kOpen;
  Sender send;
  std::vector<Status> failures;  // The latest of each controller.
  Condition fan_out;
  Promise<Result<proto::VolumeRoutes>> result;

  void Finish(Result<proto::VolumeRoutes> routes) const {
    if (!result.IsSet()) result.Set(std::move(routes));
  }
};

RouteSource::RouteSource(Runtime& runtime, Rpc& rpc, const std::vector<std::string>& addresses,
                         uint64_t cluster_id)
    : runtime_(runtime),
      clock_(runtime.clock),
      rpc_(rpc),
      addresses_(addresses),
      configured_cluster_id_(cluster_id) {
  CLEAT_CHECK(!addresses.empty());
  for (const std::string& address : addresses) {
    channels_.push_back(runtime.network.Connect({address}, Role::kController));
  }
}

Task<Result<proto::VolumeRoutes>> RouteSource::OpenVolume(proto::OpenVolumeRequest request,
                                                          Duration timeout) {
  if (!revocations_) revocations_.emplace(clock_, rpc_, channels_, configured_cluster_id_);
  const auto send = [this, &request](const auto& channel, Duration attempt_timeout) {
    // The controller at an address may have changed since it was last polled.
    request.set_cluster_id(revocations_->GetClusterSelector().GetSelectedClusterId());
    return rpc_.Call(channel, kOpenVolume, {request}, attempt_timeout);
  };
  CLEAT_CO_ASSIGN_OR_RETURN(proto::VolumeRoutes routes,
                            co_await CallLeader(CallKind::kOpen, send, timeout));
  ClusterSelector& selector = revocations_->GetClusterSelector();
  selector.PinCluster(routes.cluster_id());
  CLEAT_CO_RETURN_IF_ERROR(CheckSameCluster(selector.GetPinnedClusterId(), routes.cluster_id()));
  co_return routes;
}

ControllerClient& RouteSource::GetControllerClient() {
  if (!revocations_) revocations_.emplace(clock_, rpc_, channels_, configured_cluster_id_);
  if (!controller_client_) {
    controller_client_.emplace(runtime_, rpc_, addresses_)
        .SetControllerCheck([this](size_t index, Duration timeout) {
          return revocations_->CheckController(index, timeout);
        });
  }
  return *controller_client_;
}

Task<Result<proto::VolumeRoutes>> RouteSource::GetRoutes(proto::GetRoutesRequest request,
                                                         Duration timeout) {
  return CallLeader(
      CallKind::kRefresh,
      [this, request = std::move(request), start_time = clock_.Now()](const auto& channel,
                                                                      Duration attempt_timeout) {
        Packet<proto::GetRoutesRequest> packet{request};
        if (clock_.Now() < start_time + kUnusableServerTimeout) packet.body.clear_known_epochs();
        return rpc_.Call(channel, kGetRoutes, std::move(packet), attempt_timeout);
      },
      timeout);
}

Task<Result<proto::VolumeRoutes>> RouteSource::CallLeader(CallKind kind, Sender send,
                                                          Duration timeout) {
  LeaderCall call{kind, std::move(send), std::vector<Status>(channels_.size())};
  Timer deadline_timer(clock_);
  deadline_timer.Start(timeout, [&call, timeout] {
    call.Finish(ControllerClient::MakeTimeoutError(timeout, call.failures));
  });
  if (kind == CallKind::kOpen) co_await revocations_->WaitForFirstLists(timeout / 2);
  Timer fan_out_timer(clock_);
  fan_out_timer.Start(kPromptReplyTime, [&call] { call.fan_out.NotifyAll(); });
  // The presumed leader starts last, so that the others are waiting if it fails inline.
  std::vector<Task<>> callers;
  for (size_t distance = 1; distance <= channels_.size(); ++distance) {
    const size_t index = (leader_index_ + distance) % channels_.size();
    callers.push_back(CallRepeatedly(call, index));
  }
  co_return co_await call.result.GetTask();
}

Task<Result<Packet<proto::VolumeRoutes>>> RouteSource::CallController(LeaderCall& call,
                                                                      size_t controller_index,
                                                                      Duration timeout) {
  // A refresh names its cluster, and the first open cannot.
  if (call.kind == CallKind::kOpen) {
    CLEAT_CO_RETURN_IF_ERROR(co_await revocations_->CheckController(controller_index, timeout));
  }
  co_return co_await call.send(channels_[controller_index], timeout);
}

Task<> RouteSource::CallRepeatedly(LeaderCall& call, size_t controller_index) {
  // An open waits for a transaction, so it starts with the longest timeout.
  Duration attempt_timeout =
      call.kind == CallKind::kOpen ? kMaxRouteCallTimeout : kFirstRoutesTimeout;
  const Instant start_time = clock_.Now();
  if (controller_index != leader_index_) co_await call.fan_out.Wait();
  while (!call.result.IsSet()) {
    auto response = co_await CallController(call, controller_index, attempt_timeout);
    if (response.ok()) {
      leader_index_ = controller_index;
      call.Finish(std::move(response->body));
    } else if (!ControllerClient::IsRetryable(response.status())) {
      call.Finish(response.status());
    } else {
      relay_selector_.HandleCallStatus(response.status());
      call.failures[controller_index] =
          ControllerClient::AddAddress(addresses_[controller_index], response.status());
      // The configuration of an open volume has worked, so a refresh waits for a renewal.
      if (const Status status = ControllerClient::CheckNotAllRejected(call.failures);
          !status.ok() && call.kind == CallKind::kOpen) {
        call.Finish(status);
      }
      call.fan_out.NotifyAll();
      if (response.status().code() == StatusCode::kTimeout) {
        attempt_timeout = std::min(2 * attempt_timeout, kMaxRouteCallTimeout);
      }
      // A controller that is down cannot lead soon, and every stalled client is connecting to it.
      const Duration elapsed = clock_.Now() - start_time;
      co_await Sleep(clock_,
                     response.status().code() == StatusCode::kNotLeader
                         ? GetRetryDelay(elapsed)
                         : std::clamp<Duration>(elapsed / 8, kMinRetryDelay, kMaxRetryDelay));
    }
  }
}

}  // namespace cleat
