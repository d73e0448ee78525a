#include "client/route_source.h"

#include <algorithm>

#include "base/synchronization.h"
#include "client/retry_delay.h"
#include "rpc/controller_client.h"
#include "rpc/routing_methods.h"

namespace cleat {
namespace {

constexpr Duration kFanOutDelay = 50ms;
constexpr Duration kFirstRoutesTimeout = 200ms;
constexpr Duration kMaxAttemptTimeout = 3s;

}  // namespace

struct RouteSource::LeaderCall {
  Sender send;
  Condition fan_out;
  Status last_error{StatusCode::kTimeout, "no response"};
  Promise<Result<proto::VolumeRoutes>> result;

  void Finish(Result<proto::VolumeRoutes> routes) const {
    if (!result.IsSet()) result.Set(std::move(routes));
  }
};

RouteSource::RouteSource(Runtime& runtime, Rpc& rpc, const std::vector<std::string>& addresses)
    : clock_(runtime.clock), rpc_(rpc) {
  CLEAT_CHECK(!addresses.empty());
  for (const std::string& address : addresses) {
    controllers_.push_back({address, runtime.network.Connect({address}, Role::kController)});
  }
}

// Each execution increments the writer epoch, so the first attempt has the longest timeout.
Task<Result<proto::VolumeRoutes>> RouteSource::OpenVolume(proto::OpenVolumeRequest request,
                                                          Duration timeout) {
  return CallLeader(
      [this, request = std::move(request)](const auto& channel, Duration attempt_timeout) {
        return rpc_.Call(channel, kOpenVolume, {request}, attempt_timeout);
      },
      kMaxAttemptTimeout, timeout);
}

Task<Result<proto::VolumeRoutes>> RouteSource::GetRoutes(proto::GetRoutesRequest request,
                                                         Duration timeout) {
  return CallLeader(
      [this, request = std::move(request)](const auto& channel, Duration attempt_timeout) {
        return rpc_.Call(channel, kGetRoutes, {request}, attempt_timeout);
      },
      kFirstRoutesTimeout, timeout);
}

Task<Result<proto::VolumeRoutes>> RouteSource::CallLeader(Sender send,
                                                          Duration first_attempt_timeout,
                                                          Duration timeout) {
  LeaderCall call{.send = std::move(send)};
  Timer fan_out_timer(clock_);
  fan_out_timer.Start(kFanOutDelay, [&call] { call.fan_out.NotifyAll(); });
  Timer deadline_timer(clock_);
  deadline_timer.Start(timeout, [&call, timeout] {
    call.Finish(Status(StatusCode::kTimeout, "no controller leader answered within {} ms; {}",
                       timeout / 1ms, call.last_error));
  });
  // The presumed leader starts last, so that the others are waiting if it fails inline.
  std::vector<Task<>> callers;
  for (size_t distance = 1; distance <= controllers_.size(); ++distance) {
    const size_t index = (leader_index_ + distance) % controllers_.size();
    callers.push_back(CallRepeatedly(call, index, first_attempt_timeout));
  }
  co_return co_await call.result.GetTask();
}

Task<> RouteSource::CallRepeatedly(LeaderCall& call, size_t controller_index,
                                   Duration attempt_timeout) {
  const Controller& controller = controllers_[controller_index];
  const Instant start_time = clock_.Now();
  if (controller_index != leader_index_) co_await call.fan_out.Wait();
  while (!call.result.IsSet()) {
    auto response = co_await call.send(controller.channel, attempt_timeout);
    if (response.ok()) {
      leader_index_ = controller_index;
      call.Finish(std::move(response->body));
    } else if (!ControllerClient::IsRetryable(response.status())) {
      call.Finish(response.status());
    } else {
      call.last_error = response.status().WithContext("controller " + controller.address);
      call.fan_out.NotifyAll();
      if (response.status().code() == StatusCode::kTimeout) {
        attempt_timeout = std::min(2 * attempt_timeout, kMaxAttemptTimeout);
      }
      // A controller that is down cannot lead soon, and every stalled client is connecting to it.
      const Duration elapsed = clock_.Now() - start_time;
      co_await Sleep(clock_, response.status().code() == StatusCode::kNotLeader
                                 ? GetRetryDelay(elapsed)
                                 : std::clamp<Duration>(elapsed / 8, 2ms, 1s));
    }
  }
}

}  // namespace cleat
