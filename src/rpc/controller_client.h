#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/tuning.h"
#include "rpc/change_requests.h"
#include "rpc/relay_selector.h"
#include "rpc/rpc.h"

namespace cleat {

// Finds the leader among the controllers and calls it. Not thread-safe.
class ControllerClient {
 public:
  using ControllerCheck = Callback<Task<Status>(size_t index, Duration timeout)>;

  ControllerClient(Runtime& runtime, Rpc& rpc, std::vector<std::string> addresses);

  // Calls the presumed leader once. After a failure that another controller might not have, the
  // next call goes to the next controller.
  template <typename Request, typename Response>
  Task<Result<Response>> CallOnce(Method<Request, Response> method,
                                  std::type_identity_t<Request> request, Duration timeout) {
    if (uses_fallback_) {
      auto response = co_await rpc_.Call(fallback_, method, {request}, timeout);
      if (response.ok()) co_return std::move(response->body);
      if (!IsRetryable(response.status())) co_return response.status();
      uses_fallback_ = false;
    }
    const size_t index = leader_index_;
    if (check_) {
      const Status status = co_await check_(index, timeout);
      if (!status.ok()) co_return HandleFailure(index, status);
    }
    auto response = co_await rpc_.Call(channels_[index], method, {std::move(request)}, timeout);
    if (!response.ok()) co_return HandleFailure(index, response.status());
    co_return std::move(response->body);
  }

  // Repeats CallOnce until a leader answers, `total_timeout` elapses (kTimeout), or every
  // controller's handshake is rejected (kPermissionDenied). A ChangeRequest has one result, and
  // kTimeout means that it is unknown. Any other request may be executed more than once.
  template <typename Request, typename Response>
  Task<Result<Response>> Call(Method<Request, Response> method,
                              std::type_identity_t<Request> request, Duration total_timeout,
                              Duration attempt_timeout = kUnusableServerTimeout) {
    const Instant deadline = runtime_.clock.Now() + total_timeout;
    std::vector<Status> failures;  // The latest of each controller.
    ChangeState change;
    for (size_t attempt = 1;; ++attempt) {
      const size_t index = leader_index_;
      Result<Response> response =
          co_await SendAttempt(method, request, change, deadline, attempt_timeout);
      if (!IsRetryable(GetStatus(response))) co_return response;
      failures.resize(channels_.size());
      // The deadline cuts the last attempt short, and that timeout explains nothing.
      if (failures[index].ok() || runtime_.clock.Now() < deadline)
        failures[index] = response.status();
      CLEAT_CO_RETURN_IF_ERROR(change.ExplainFailure(CheckNotAllRejected(failures)));
      if (attempt % channels_.size() == 0) co_await Sleep(runtime_.clock, kControllerRoundDelay);
      if (runtime_.clock.Now() >= deadline) {
        co_return change.ExplainFailure(MakeTimeoutError(total_timeout, failures));
      }
    }
  }

  // A controller is passed over while `check` returns a retryable error for its index.
  void SetControllerCheck(ControllerCheck check) { check_ = std::move(check); }

  // `channel` also leads to the leader, and is tried after each round of failures. Null removes it.
  void SetFallback(std::shared_ptr<Channel> channel) {
    fallback_ = std::move(channel);
    uses_fallback_ = false;
  }

  // These two describe the controller that the next call goes to.
  const std::shared_ptr<Channel>& GetLeaderChannel() const { return channels_[leader_index_]; }
  const std::string& GetLeaderAddress() const { return addresses_[leader_index_]; }
  Clock& GetClock() const { return runtime_.clock; }
  size_t GetControllerCount() const { return channels_.size(); }
  const std::vector<std::shared_ptr<Channel>>& GetChannels() const { return channels_; }

  static bool IsRetryable(const Status& status);
  static bool IsUnknownMethod(const Status& status);
  // Returns `status` with the controller's address.
  static Status AddAddress(const std::string& address, const Status& status);
  // In both, `failures` has the latest of each controller. That all are kPeerRejected suggests a
  // wrong configuration, and gives kPermissionDenied.
  static Status CheckNotAllRejected(const std::vector<Status>& failures);
  static Status MakeTimeoutError(Duration timeout, const std::vector<Status>& failures);

 private:
  // What the attempts of one ChangeRequest share.
  struct ChangeState {
    // For an error that is not the leader's answer to the request.
    Status ExplainFailure(const Status& status) const;

    uint64_t command_token = 0;
    bool is_sent = false;
  };

  template <typename Request, typename Response>
  Task<Result<Response>> SendAttempt(Method<Request, Response> method, Request& request,
                                     ChangeState& change, Instant deadline, Duration max_timeout) {
    const auto get_timeout = [&] {
      return std::clamp<Duration>(deadline - runtime_.clock.Now(), Duration(), max_timeout);
    };
    if constexpr (ChangeRequest<Request>) {
      if (IsChange(request)) {
        proto::BeginChangeRequest query;
        if constexpr (requires { request.volume_id(); }) {
          if (request.volume_id() == 0) query.set_volume_name(std::string(GetVolumeName(request)));
        }
        const Result<proto::BeginChangeResponse> begun =
            co_await CallOnce(kBeginChange, std::move(query), get_timeout());
        if (IsRetryable(begun.status())) co_return begun.status();
        request.clear_ticket();
        if (begun.ok()) {
          if (change.command_token == 0) change.command_token = runtime_.random() | 1;
          *request.mutable_ticket() = begun->ticket();
          request.mutable_ticket()->set_command_token(change.command_token);
          request.mutable_ticket()->set_timeout_ns(get_timeout() / 1ns);
          if constexpr (requires { request.volume_id(); }) {
            if (request.volume_id() == 0) request.set_volume_id(begun->volume_id());
          }
        } else if (!IsUnknownMethod(begun.status())) {  // Release 0.3.0 has no tickets.
          co_return change.ExplainFailure(begun.status());
        }
        change.is_sent = true;
      }
    }
    co_return co_await CallOnce(method, request, get_timeout());
  }

  Status HandleFailure(size_t index, const Status& status);

  Runtime& runtime_;
  Rpc& rpc_;
  std::vector<std::string> addresses_;
  std::vector<std::shared_ptr<Channel>> channels_;
  size_t leader_index_ = 0;
  std::shared_ptr<Channel> fallback_;
  bool uses_fallback_ = false;
  ControllerCheck check_;
  RelaySelector relay_selector_{runtime_.clock, rpc_, channels_};
};

}  // namespace cleat
