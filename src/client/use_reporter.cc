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

}  // namespace

Task<> UseReporter::ReportUntilClosed(Source& source) {
  WitnessRequests& witness_requests = source.GetWitnessRequests();
  size_t controller_index = route_source_.GetLeaderIndex();
  const absl::Cleanup report_close = [&] {
    ReportClose(controller_index, source.BuildCloseReport());
  };
  Task<> new_request = witness_requests.WaitForNewRequest();
  for (Duration delay = kUseReportInterval;;) {
    co_await WaitWithTimeout(runtime_.clock, new_request, delay);
    const auto response = co_await SendReport(controller_index, source.BuildReport());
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
    delay = should_retry || witness_requests.HasRequests() ? kMaxRetryDelay : kUseReportInterval;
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

// The leader may have changed since the last report. A writer's close also waits out an election.
Task<Status> UseReporter::SendClose(size_t controller_index, proto::ReportUseRequest request) {
  const size_t controller_count = route_source_.GetControllerCount();
  const Instant deadline = runtime_.clock.Now() + kElectionTimeout;
  for (;; co_await Sleep(runtime_.clock, kMaxRetryDelay)) {
    Status status;
    bool has_found_standby = false;
    for (size_t distance = 0; distance < controller_count; ++distance) {
      status =
          (co_await SendReport((controller_index + distance) % controller_count, request)).status();
      if (!ControllerClient::IsRetryable(status)) co_return status;
      has_found_standby |= status.code() == StatusCode::kNotLeader;
    }
    if (!request.has_fenced() || !has_found_standby || runtime_.clock.Now() >= deadline) {
      if (request.writer_epoch() != 0) RepeatClose(std::move(request));
      co_return status;
    }
    election_deadline_ = std::max(election_deadline_, deadline);
  }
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
