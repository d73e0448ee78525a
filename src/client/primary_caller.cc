#include "client/primary_caller.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/test_hooks.h"
#include "base/tuning.h"
#include "client/retry_delay.h"

namespace cleat {
namespace {

// A held write may wait for the transfer of this many others of its size.
constexpr int kMaxQueuedWriteCount = 32;

bool IsDefinitive(StatusCode code) {
  switch (code) {
    case StatusCode::kOk:
    case StatusCode::kInvalidArgument:
    case StatusCode::kOutOfRange:
    case StatusCode::kTooLarge:
    case StatusCode::kFenced:
    case StatusCode::kAlreadyExists:
    case StatusCode::kNoSpace:
    case StatusCode::kPermissionDenied:
    case StatusCode::kCorruptData:
    case StatusCode::kUnsupportedVersion:
      return true;
    default:
      return false;
  }
}

Duration GetTargetLatency(RequestShape shape, Duration path_latency, Duration disk_latency) {
  if (CLEAT_MUTATION("schedule_without_window")) return 1h;
  if (CLEAT_MUTATION("schedule_ignores_network_latency")) path_latency = {};
  if (CLEAT_MUTATION("schedule_ignores_disk_latency")) disk_latency = {};
  // A record can wait for one write of the log before its own begins.
  const Duration disk_target = kTargetQueueDelay + 2 * disk_latency;
  // A short path has no effect, since flows get equal shares only if their targets are equal.
  const Duration path_target = path_latency + std::min(path_latency, kTargetQueueDelay);
  return std::max(disk_target, path_target) + GetTransferAllowance(shape.payload_bytes);
}

}  // namespace

struct PrimaryCaller::PendingCall {
  uint64_t index = 0;
  RequestShape shape;
  RequestSender send;
  PriorityBudget::Ticket priority;
  WaitTimes<ClientWait>* waits = nullptr;
  Instant start_time;
  std::optional<Instant> first_attempt_time;  // It is `start_time` if there was no server then.
  // A request without a payload is never held back.
  Lane lane = SelectLane(shape.payload_bytes, priority.is_foreground || shape.payload_bytes == 0);
  Promise<Status> result;
  // The window is shared with other chunks, so it is held only while the request may be in transit.
  Semaphore::Permit window_permit;
  // Set while it counts in its CongestionWindow, or on the foreground lane measures the path.
  std::optional<Instant> send_time;
  std::optional<Instant> attempt_time;  // Set while a copy is unanswered.
  std::optional<Instant> held_time;     // When the server first confirmed that it has that copy.
  Task<> attempt;
};

Task<Status> PrimaryCaller::Call(RequestShape shape, RequestSender send,
                                 WaitTimes<ClientWait>* waits) {
  const Instant now = clock_.Now();
  PendingCall call{next_call_index_++,          shape, std::move(send),
                   priority_.AddRequest(shape), waits, now};
  if (!server_) call.first_attempt_time = now;
  if (calls_.empty()) {
    oldest_call_since_ = std::max(oldest_call_since_, progress_time_) + (now - idle_since_);
  }
  calls_.emplace_hint(calls_.end(), call.index, &call);
  const absl::Cleanup unregister = [this, &call] { Unregister(call); };
  if (!unanswered_since_) unanswered_since_ = now;
  if (server_) {
    SendOrWait(call);
  } else if (calls_.size() == 1) {
    listener_.HandleStall();
  }
  co_return co_await call.result.GetTask();
}

void PrimaryCaller::UpdateRoute(Epoch epoch, std::shared_ptr<ShardConnection> primary) {
  // An expired lease may resume in the same epoch (L3), so the known primary is kept.
  if (epoch < epoch_ || (epoch == epoch_ && (!primary || primary == primary_))) return;
  epoch_ = epoch;
  if (primary_) previous_primary_address_ = primary_->GetEndpoint().address;
  primary_ = std::move(primary);
  next_relay_index_ = 0;
  SetServer(primary_);
}

void PrimaryCaller::SwitchServer(std::vector<std::shared_ptr<ShardConnection>> relays) {
  if (!IsServerUnusable(clock_.Now())) return;
  CLEAT_COVER("client_switched_server");
  // The previous primary comes last: it may have been replaced because this client cannot reach it.
  if (!relays.empty() && relays.front()->GetEndpoint().address == previous_primary_address_)
    std::swap(relays.front(), relays.back());
  // After a relay has expired, the same one is tried first.
  if (server_ != primary_) ++next_relay_index_;
  if (next_relay_index_ < relays.size()) {
    relay_expiry_ = clock_.Now() + kRelayDuration;
    SetServer(relays[next_relay_index_]);
  } else {
    next_relay_index_ = 0;
    SetServer(primary_);
  }
}

void PrimaryCaller::SetServer(std::shared_ptr<ShardConnection> server) {
  server_ = std::move(server);
  RestartServerTimeout();
  refused_calls_.clear();
  flows_ = {};
  for (const auto& [index, call] : calls_) {
    call->send_time.reset();
    call->attempt = {};
    call->window_permit = {};
    call->attempt_time = call->held_time = std::nullopt;
  }
  if (!server_) return;
  for (const auto& [index, call] : calls_) {
    CLEAT_COVER("client_resent_after_route_change");
    SendOrWait(*call);
  }
}

void PrimaryCaller::RestartServerTimeout() {
  oldest_call_since_ = idle_since_ = clock_.Now();
  ignores_progress_ = false;
}

void PrimaryCaller::ExtendServerTimeout(Duration pause) {
  if (!HasCalls()) return;
  oldest_call_since_ = std::min(std::max(oldest_call_since_, progress_time_) + pause, clock_.Now());
  ignores_progress_ = false;  // The pause may have ended the connection.
}

void PrimaryCaller::Tick(Instant now) {
  // The relay first completes a call that is advancing.
  if (server_ != primary_ && now >= relay_expiry_ &&
      (oldest_call_since_ >= relay_expiry_ || IsServerUnusable(now))) {
    SetServer(primary_);
  }
  if (!refused_calls_.empty() && now >= next_probe_time_) {
    next_probe_time_ =
        now + GetRetryDelay(now - *unanswered_since_) +
        GetTransferAllowance(calls_.at(*refused_calls_.begin())->shape.payload_bytes);
    ResendRefused(refused_calls_.begin());
    if (++probe_count_ % 2 == 0) ResendRefusedInRotation();
  }
  MonitorOverdueCalls(now);
  for (Flow& flow : flows_) SendWaiting(flow);  // Cancelled calls have made room.
}

void PrimaryCaller::FailCalls(const Status& status) {
  for (const auto& [index, call] : calls_) call->result.Set(status);
  calls_.clear();
  for (Flow& flow : flows_) flow.waiting_calls.clear();
  refused_calls_.clear();
}

std::optional<Duration> PrimaryCaller::GetStall(Instant now) const {
  if (calls_.empty()) return std::nullopt;
  const Duration stall = now - *unanswered_since_;
  if (!primary_ || !transient_error_.ok() || stall >= kLateReplyTime) return stall;
  const Duration delay = GetOldestCallDelay(now);
  return delay >= kUnusableServerTimeout / 2 ? std::optional(delay) : std::nullopt;
}

Duration PrimaryCaller::GetOldestCallDelay(Instant now) const {
  if (calls_.empty() || !server_) return {};
  const RequestShape shape = calls_.begin()->second->shape;
  Instant since = std::max(oldest_call_since_, progress_time_);
  if (shape.IsBulk()) {
    since =
        std::clamp(server_contact_time_, since, since + kBulkStallTimeout - kUnusableServerTimeout);
  }
  return now - since - GetTransferAllowance(shape.payload_bytes);
}

std::string PrimaryCaller::DescribeState() const {
  if (!primary_) return "no primary is known";
  std::string address = primary_->GetEndpoint().address;
  if (server_ != primary_) address += fmt::format(" (through {})", server_->GetEndpoint().address);
  if (transient_error_.ok()) return fmt::format("the primary is {}", address);
  return fmt::format("primary {}: {}", address, transient_error_);
}

PrimaryCaller::Flow& PrimaryCaller::GetFlow(const PendingCall& call) {
  return flows_[call.shape.GetFlowIndex()];
}

void PrimaryCaller::SendOrWait(PendingCall& call) {
  if (call.lane == Lane::kForeground) {
    // The last requests of a burst would measure their wait behind the first ones.
    if (2 * calls_.size() * kPageCost <= kPriorityBudgetCost) call.send_time = clock_.Now();
    return Send(call);
  }
  Flow& flow = GetFlow(call);
  if (flow.waiting_calls.empty() && flow.window.HasRoom()) return SendInWindow(call);
  CLEAT_COVER("client_request_waited_for_window");
  flow.waiting_calls.insert(flow.waiting_calls.end(), call.index);
}

void PrimaryCaller::SendWaiting(Flow& flow) {
  while (!flow.waiting_calls.empty() && flow.window.HasRoom()) {
    PendingCall& call = *calls_.at(*flow.waiting_calls.begin());
    flow.waiting_calls.erase(flow.waiting_calls.begin());
    SendInWindow(call);
  }
}

void PrimaryCaller::SendInWindow(PendingCall& call) {
  GetFlow(call).window.AddRequest(GetCost(call.shape.payload_bytes));
  call.send_time = clock_.Now();
  Send(call);
}

void PrimaryCaller::Send(PendingCall& call) { call.attempt = RunAttempt(call); }

Task<> PrimaryCaller::RunAttempt(PendingCall& call) {
  if (call.lane != Lane::kForeground)
    call.window_permit = co_await server_->AcquireWindow(call.shape);
  const Instant now = clock_.Now();
  if (!call.first_attempt_time) {
    call.first_attempt_time = now;
    if (call.send_time) call.send_time = now;
  }
  call.attempt_time = now;
  const Result<Duration> disk_latency = co_await call.send(GetMonitor(call).GetChannel());
  call.window_permit = {};
  call.attempt_time = call.held_time = std::nullopt;
  if (!call.result.IsSet()) HandleResponse(call, disk_latency, now);
}

void PrimaryCaller::HandleResponse(PendingCall& call, const Result<Duration>& disk_latency,
                                   Instant attempt_time) {
  const Status& status = disk_latency.status();
  if (!IsDefinitive(status.code())) {
    if (call.index == calls_.begin()->first) RecordFailure(status);
    refused_calls_.insert(call.index);
    if (std::exchange(transient_error_, status).ok()) listener_.HandleStall();
    return;
  }
  const Instant now = clock_.Now();
  Flow& flow = GetFlow(call);
  if (call.send_time && disk_latency.ok() && call.lane == Lane::kForeground) {
    path_latency_ = std::min(now - *call.send_time, kMaxPathLatency);
  } else if (call.send_time && disk_latency.ok()) {
    const Duration latency = now - *call.send_time;
    path_latency_ = std::min(path_latency_, latency);
    const Duration target_latency = GetTargetLatency(call.shape, path_latency_, *disk_latency);
    flow.window.RecordAnswer(GetCost(call.shape.payload_bytes), latency, target_latency);
    if (latency > target_latency && flow.window.IsBelowInitialCost() && !path_probe_.IsRunning()) {
      path_probe_ = MeasurePath();
    }
  }
  if (call.waits != nullptr) {
    const Instant first_attempt_time = call.first_attempt_time.value_or(attempt_time);
    call.waits->Add(ClientWait::kQueue, first_attempt_time - call.start_time);
    call.waits->Add(ClientWait::kRetry, attempt_time - first_attempt_time);
    call.waits->Add(ClientWait::kRoundTrip, now - attempt_time);
    ++call.waits->request_count;
  }
  if (call.index == calls_.begin()->first) {
    RestartServerTimeout();
    write_timeout_factor_ = 1;
  }
  Unregister(call);
  call.result.Set(status);
  transient_error_ = {};
  unanswered_since_ = calls_.empty() ? std::nullopt : std::optional(now);
  if (status.code() == StatusCode::kFenced) listener_.HandleFenced(status);
  if (!refused_calls_.empty()) ResendRefused(refused_calls_.begin());
  ResendRefusedInRotation();
  SendWaiting(flow);
}

Task<> PrimaryCaller::MeasurePath() {
  const std::shared_ptr<ShardConnection> server = server_;
  const Instant start_time = clock_.Now();
  CallMonitor& foreground = server->GetMonitor(Lane::kForeground, /*is_read=*/false);
  if (co_await foreground.PingServer() && server == server_) {
    // A request also needs a round trip between the chunkservers.
    path_latency_ = std::min(2 * (clock_.Now() - start_time), kMaxPathLatency);
  }
  co_await Sleep(clock_, kCallProbeInterval);
}

void PrimaryCaller::ResendRefused(absl::btree_set<uint64_t>::iterator refused) {
  PendingCall& call = *calls_.at(*refused);
  refused_calls_.erase(refused);
  Send(call);
}

void PrimaryCaller::ResendRefusedInRotation() {
  if (refused_calls_.empty()) return;
  auto refused = refused_calls_.upper_bound(rotation_index_);
  if (refused == refused_calls_.end()) refused = refused_calls_.begin();
  rotation_index_ = *refused;
  ResendRefused(refused);
}

CallMonitor& PrimaryCaller::GetMonitor(const PendingCall& call) const {
  return server_->GetMonitor(call.lane, call.shape.is_read);
}

void PrimaryCaller::MonitorOverdueCalls(Instant now) {
  for (const auto& [index, call] : calls_) {
    if (!call->attempt_time || now - *call->attempt_time < kResendDelay) continue;
    CallMonitor& monitor = GetMonitor(*call);
    monitor.Poll(now);
    if (call->held_time || !monitor.IsHeld(*call->attempt_time)) continue;
    call->held_time = now;
    call->window_permit = {};
  }
  if (HasCalls()) RecordProgress(*calls_.begin()->second, now);
}

// The window and the connection are FIFO queues, so a call advances with those before it.
void PrimaryCaller::RecordProgress(const PendingCall& oldest, Instant now) {
  if (ignores_progress_ || !oldest.attempt.IsRunning()) return;
  progress_time_ = std::max(progress_time_, GetMonitor(oldest).GetProgressTime());
  if (oldest.shape.IsBulk() && now - std::max(oldest_call_since_, progress_time_) >= kResendDelay) {
    CallMonitor& foreground = server_->GetMonitor(Lane::kForeground, oldest.shape.is_read);
    foreground.Poll(now);
    server_contact_time_ = foreground.GetProgressTime();
  }
  if (oldest.shape.is_read) return;
  // A primary detects a stalled read, but not one stalled record among others that commit, nor a
  // lossy link on which a write barely advances.
  const Instant since = oldest.held_time.value_or(GetMonitor(oldest).GetSendProgressTime());
  const Duration timeout = oldest.held_time ? kHeldWriteTimeout : kSlowTransferTimeout;
  if (now - std::max(since, oldest_call_since_) >=
      write_timeout_factor_ * timeout +
          kMaxQueuedWriteCount * GetTransferAllowance(oldest.shape.payload_bytes)) {
    write_timeout_factor_ *= 2;
    server_contact_time_ = Instant::min();
    RecordFailure(Status(StatusCode::kTimeout));
  }
}

void PrimaryCaller::RecordFailure(const Status& status) {
  if (status.code() == StatusCode::kOverloaded) return RestartServerTimeout();
  progress_time_ = Instant::min();
  ignores_progress_ = IsServerUnusable(clock_.Now());
}

void PrimaryCaller::Unregister(PendingCall& call) {
  Flow& flow = GetFlow(call);
  if (std::exchange(call.send_time, std::nullopt) && call.lane != Lane::kForeground) {
    flow.window.RemoveRequest(GetCost(call.shape.payload_bytes));
  }
  call.priority = {};
  flow.waiting_calls.erase(call.index);
  if (calls_.erase(call.index) > 0 && calls_.empty()) idle_since_ = clock_.Now();
  refused_calls_.erase(call.index);
}

}  // namespace cleat
