#include "client/use_reporter.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/tuning.h"
#include "rpc/controller_client.h"
#include "rpc/routing_methods.h"

namespace cleat {
namespace {

// Longer than the session of a leader that has died.
constexpr Duration kElectionTimeout = 6s;

void AddExpirations(Network& network, proto::VolumeUser& user) {
  const std::optional<OwnCredential> own = network.PollOwnCredential();
  if (!own) return;
  user.set_credential_expiration_seconds(own->expiration.certificate_time.time_since_epoch() / 1s);
  user.set_authority_expiration_seconds(own->expiration.authority_time.time_since_epoch() / 1s);
}

}  // namespace

Task<> UseReporter::ReportUntilClosed(Source& source) {
  const Duration interval = source.IsWitness() ? kWriterReportInterval : kUseReportInterval;
  WitnessRequests& witness_requests = source.GetWitnessRequests();
  size_t controller_index = route_source_.GetLeaderIndex();
  const absl::Cleanup report_close = [&] {
    ReportClose(controller_index, source.BuildCloseReport());
  };
  Task<> new_request = witness_requests.WaitForNewRequest();
  for (Duration delay = interval;;) {
    co_await WaitWithTimeout(runtime_.clock, new_request, delay);
    proto::ReportUseRequest report = source.BuildReport();
    AddExpirations(runtime_.network, *report.mutable_user());
    const auto response = co_await SendReport(controller_index, std::move(report));
    if (response.ok()) {
      for (const proto::ChunkEpoch& request : response->witness_requests()) {
        witness_requests.AddRequest(request.index(), request.epoch());
      }
    }
    if (new_request.IsDone()) new_request = witness_requests.WaitForNewRequest();
    const bool should_retry = ControllerClient::IsRetryable(response.status());
    if (should_retry)
      controller_index = (controller_index + 1) % route_source_.GetControllerCount();
    // Every idle client retries during an election, so each calls one controller at a time, slowly.
    delay = should_retry || witness_requests.HasRequests() ? kMaxRetryDelay : interval;
  }
}

Task<> UseReporter::WaitForCloseReports() {
  const Instant deadline = runtime_.clock.Now() + kUnusableServerTimeout;
  while (std::ranges::any_of(close_reports_, &Task<Status>::IsRunning) &&
         runtime_.clock.Now() < std::max(deadline, election_deadline_)) {
    co_await Sleep(runtime_.clock, kConditionPollInterval);
  }
}

Task<Result<proto::ReportUseResponse>> UseReporter::SendReport(size_t controller_index,
                                                               proto::ReportUseRequest request) {
  const auto response = co_await rpc_.Call(route_source_.GetChannel(controller_index), kReportUse,
                                           {std::move(request)}, kUnusableServerTimeout);
  route_source_.GetRelaySelector().HandleCallStatus(response.status());
  if (!response.ok()) co_return response.status();
  co_return response->body;
}

struct UseReporter::CloseCall {
  proto::ReportUseRequest request;
  std::vector<std::optional<Status>> results;  // The latest of each controller.
  Condition changed{};
};

Task<> UseReporter::SendCloseRepeatedly(CloseCall& call, size_t controller_index, Duration delay) {
  if (delay > Duration()) co_await Sleep(runtime_.clock, delay);
  for (;; co_await Sleep(runtime_.clock, kMaxRetryDelay)) {
    call.results[controller_index] = (co_await SendReport(controller_index, call.request)).status();
    call.changed.NotifyAll();
  }
}

// The leader may have changed or stopped answering since the last report, so all controllers are
// called in parallel. A writer's close also waits out an election.
Task<Status> UseReporter::SendClose(size_t controller_index, proto::ReportUseRequest request) {
  const Instant deadline = runtime_.clock.Now() + kElectionTimeout;
  if (request.has_fenced()) election_deadline_ = deadline;
  CloseCall call{std::move(request),
                 std::vector<std::optional<Status>>(route_source_.GetControllerCount())};
  TaskGroup senders;
  for (size_t index = 0; index < call.results.size(); ++index) {
    senders.Add(SendCloseRepeatedly(call, index,
                                    index == controller_index ? Duration() : kPromptReplyTime));
  }
  for (;; co_await call.changed.Wait()) {
    bool may_succeed = false;
    for (const std::optional<Status>& result : call.results) {
      if (result && !ControllerClient::IsRetryable(*result)) co_return *result;
      may_succeed |=
          !result || (call.request.has_fenced() && (result->code() == StatusCode::kNotLeader ||
                                                    result->code() == StatusCode::kTimeout));
    }
    if (!may_succeed || runtime_.clock.Now() >= deadline) break;
  }
  if (call.request.writer_epoch() != 0) RepeatClose(call.request);
  co_return Status(StatusCode::kUnavailable, "no controller has accepted the close");
}

void UseReporter::RepeatClose(proto::ReportUseRequest request) {
  request.set_is_closed(true);
  repeated_closes_.Add(SendUntilAnswered(std::move(request)));
}

Task<> UseReporter::SendUntilAnswered(proto::ReportUseRequest request) {
  const Semaphore::Permit lock = co_await repetition_lock_.Acquire();
  for (size_t index = route_source_.GetLeaderIndex();; ++index) {
    co_await Sleep(runtime_.clock, kMaxRetryDelay);
    const auto response = co_await SendReport(index % route_source_.GetControllerCount(), request);
    if (!ControllerClient::IsRetryable(response.status())) co_return;
  }
}

// If this report is lost, a reader's entry expires, and a writer's stays until another has closed.
void UseReporter::ReportClose(size_t controller_index, proto::ReportUseRequest request) {
  close_reports_.remove_if([](const Task<Status>& report) { return report.IsDone(); });
  close_reports_.push_back(SendClose(controller_index, std::move(request)));
}

}  // namespace cleat
