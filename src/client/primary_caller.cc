#include "client/primary_caller.h"

#include <algorithm>

#include "base/test_hooks.h"
#include "base/tuning.h"
#include "client/retry_delay.h"
#include "rpc/volume_limits.h"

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

void PrimaryCall::CancelCall() {
  throttle_entry_.reset();
  if (caller_ != nullptr) caller_->Unregister(*this);
}

void PrimaryCall::ResendCall() { caller_->ResendWithoutWindow(*this); }

void PrimaryCall::HandleResult(Result<Message> result) {
  caller_->HandleResponse(*this,
                          result.ok() ? AcceptResponse(*std::move(result)) : result.status());
}

void PrimaryCaller::StartCall(PrimaryCall& call, RequestShape shape, WaitTimes<ClientWait>* waits) {
  CLEAT_CHECK(call.caller_ == nullptr);
  const Instant now = clock_.Now();
  call.caller_ = this;
  call.index_ = next_call_index_++;
  call.shape_ = shape;
  call.priority_ = priority_.AddRequest(shape);
  call.is_in_burst_ = bursts_.AddRequest(shape, now) && call.priority_.is_foreground;
  const bool is_control_request = shape.payload_bytes == 0 && !call.IsDiscard();
  call.lane_ =
      SelectLane(shape.payload_bytes,
                 (call.priority_.is_foreground && !call.is_in_burst_) || is_control_request);
  // A discard is never held back, because the writes before it may need the space that it frees.
  call.has_window_ = call.lane_ != Lane::kForeground && shape.payload_bytes != 0;
  call.waits_ = waits;
  call.start_time_ = now;
  call.first_attempt_time_ = server_ ? std::nullopt : std::optional(now);
  if (calls_.empty()) {
    oldest_call_since_ = std::max(oldest_call_since_, progress_time_) + (now - idle_since_);
  }
  calls_.emplace_hint(calls_.end(), call.index_, &call);
  if (!unanswered_since_) unanswered_since_ = now;
  if (server_) {
    SendOrWait(call, now);
  } else if (calls_.size() == 1) {
    listener_.HandleStall();
  }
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
  over_limit_index_.reset();
  flows_ = {};
  for (const auto& [index, call] : calls_) {
    call->send_time_.reset();
    EndAttempt(*call);
  }
  if (!server_) return;
  for (const auto& [index, call] : calls_) {
    CLEAT_COVER("client_resent_after_route_change");
    SendOrWait(*call, clock_.Now());
  }
}

void PrimaryCaller::RestartServerTimeout() {
  oldest_call_since_ = idle_since_ = clock_.Now();
  ignores_progress_ = false;
  failed_attempt_count_ = 0;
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
    next_probe_time_ = now + GetRetryDelay(now - *unanswered_since_) +
                       GetTransferAllowance(refused_calls_.begin()->second->shape_.payload_bytes);
    ResendRefused(refused_calls_.begin());
    if (++probe_count_ % 2 == 0) ResendRefusedInRotation();
  }
  MonitorOverdueCalls(now);
  if (HasCalls()) RecordProgress(*calls_.begin()->second, now);
  for (Flow& flow : flows_) SendWaiting(flow, now);  // Cancelled calls have made room.
}

void PrimaryCaller::FailCalls(const Status& status) {
  while (!calls_.empty()) {
    PrimaryCall& call = *calls_.begin()->second;
    Unregister(call);
    call.HandleAnswer(status);
  }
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
  const RequestShape shape = calls_.begin()->second->shape_;
  Instant since = std::max(oldest_call_since_, progress_time_);
  if (shape.IsBulk()) {
    since =
        std::clamp(server_contact_time_, since, since + kBulkStallTimeout - kUnusableServerTimeout);
  }
  return now - since - GetTransferAllowance(shape.payload_bytes);
}

bool PrimaryCaller::IsPathCongested(Instant now) const {
  if (!primary_ || server_ != primary_) return false;
  return std::ranges::any_of(std::array{Lane::kBacklog, Lane::kBulk}, [&](Lane lane) {
    const CallMonitor& monitor = primary_->GetMonitor(lane, /*is_read=*/false);
    const Instant time = monitor.IsLossy() ? monitor.GetChannel()->GetPeerDelayTime()
                                           : monitor.GetSendProgressTime();
    return time > now - kPathCongestionLifetime;
  });
}

std::string PrimaryCaller::DescribeState() const {
  if (!primary_) return "no primary is known";
  std::string address = primary_->GetEndpoint().address;
  if (server_ != primary_) address += fmt::format(" (through {})", server_->GetEndpoint().address);
  if (transient_error_.ok()) return fmt::format("the primary is {}", address);
  return fmt::format("primary {}: {}", address, transient_error_);
}

PrimaryCaller::Flow& PrimaryCaller::GetFlow(const PrimaryCall& call) {
  return flows_[call.shape_.GetFlowIndex()];
}

void PrimaryCaller::SendOrWait(PrimaryCall& call, Instant now) {
  if (!call.has_window_) {
    // The last requests of a burst would measure their wait behind the first ones.
    if (call.lane_ == Lane::kForeground && 2 * calls_.size() * kPageCost <= kPriorityBudgetCost)
      call.send_time_ = now;
    return StartAttempt(call, now);
  }
  Flow& flow = GetFlow(call);
  if (flow.waiting_calls.empty() && flow.window.HasRoom()) return SendInWindow(call, now);
  CLEAT_COVER("client_request_waited_for_window");
  flow.waiting_calls.emplace_hint(flow.waiting_calls.end(), call.index_, &call);
}

void PrimaryCaller::SendWaiting(Flow& flow, Instant now) {
  while (!flow.waiting_calls.empty() && flow.window.HasRoom()) {
    PrimaryCall& call = *flow.waiting_calls.begin()->second;
    flow.waiting_calls.erase(flow.waiting_calls.begin());
    SendInWindow(call, now);
  }
}

void PrimaryCaller::SendInWindow(PrimaryCall& call, Instant now) {
  GetFlow(call).window.AddRequest(GetCost(call.shape_.payload_bytes));
  call.send_time_ = now;
  Send(call, now);
}

void PrimaryCaller::Send(PrimaryCall& call, Instant now) {
  if (!call.has_window_) return StartAttempt(call, now);
  call.window_wait_ = SendWhenPermitted(call, server_->AcquireWindow(call.shape_));
}

Task<> PrimaryCaller::SendWhenPermitted(PrimaryCall& call, Task<Semaphore::Permit> permit) {
  call.window_permit_ = co_await permit;
  StartAttempt(call, clock_.Now());
}

void PrimaryCaller::StartAttempt(PrimaryCall& call, Instant now) {
  if (!call.first_attempt_time_) {
    call.first_attempt_time_ = now;
    if (call.send_time_) call.send_time_ = now;
  }
  call.attempt_time_ = now;
  ++call.unanswered_attempt_count_;
  const Status status = call.SendAttempt(rpc_, GetMonitor(call).GetChannel());
  if (status.ok()) return;
  // Not EndAttempt, since `window_wait_` may be the caller.
  call.window_permit_ = {};
  call.attempt_time_.reset();
  HandleRefusal(call, status);
}

void PrimaryCaller::EndAttempt(PrimaryCall& call) {
  call.Cancel();
  call.window_wait_ = {};
  call.window_permit_ = {};
  call.attempt_time_ = call.held_time_ = std::nullopt;
}

void PrimaryCaller::HandleResponse(PrimaryCall& call, const Result<Duration>& disk_latency) {
  const Status& status = disk_latency.status();
  if (!IsDefinitive(status.code())) {
    EndAttempt(call);
    return HandleRefusal(call, status);
  }
  if (status.code() != StatusCode::kFenced) --call.unanswered_attempt_count_;
  const Instant now = clock_.Now();
  if (call.send_time_ && disk_latency.ok())
    RecordLatency(call, now - *call.send_time_, *disk_latency);
  if (call.is_in_burst_) bursts_.RecordLatency(now - call.start_time_, now);
  if (call.waits_ != nullptr) {
    call.waits_->Add(ClientWait::kQueue, *call.first_attempt_time_ - call.start_time_);
    call.waits_->Add(ClientWait::kRetry, *call.attempt_time_ - *call.first_attempt_time_);
    call.waits_->Add(ClientWait::kRoundTrip, now - *call.attempt_time_);
    ++call.waits_->request_count;
  }
  if (call.index_ == calls_.begin()->first) {
    RestartServerTimeout();
    write_timeout_factor_ = 1;
  }
  Unregister(call);
  transient_error_ = {};
  unanswered_since_ = calls_.empty() ? std::nullopt : std::optional(now);
  if (status.code() == StatusCode::kFenced) listener_.HandleFenced(status);
  ResendOldestRefused();
  ResendRefusedInRotation();
  if (call.has_window_) SendWaiting(GetFlow(call), now);
  call.HandleAnswer(status);
}

void PrimaryCaller::HandleRefusal(PrimaryCall& call, const Status& status) {
  if (call.index_ == calls_.begin()->first) RecordFailure(status);
  refused_calls_.emplace(call.index_, &call);
  if (IsOverLimitError(status)) {
    if (!HasCallOverLimit()) over_limit_index_ = call.index_;
  } else if (over_limit_index_ == call.index_) {
    over_limit_index_.reset();
  }
  if (std::exchange(transient_error_, status).ok()) listener_.HandleStall();
}

void PrimaryCaller::RecordLatency(const PrimaryCall& call, Duration latency,
                                  Duration disk_latency) {
  if (call.lane_ == Lane::kForeground) {
    path_latency_ = std::min(latency, kMaxPathLatency);
    return;
  }
  path_latency_ = std::min(path_latency_, latency);
  const Duration target_latency = GetTargetLatency(call.shape_, path_latency_, disk_latency);
  CongestionWindow& window = GetFlow(call).window;
  window.RecordAnswer(GetCost(call.shape_.payload_bytes), latency, target_latency);
  if (latency > target_latency && window.IsBelowInitialCost() && !path_probe_.IsRunning()) {
    path_probe_ = MeasurePath();
  }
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

void PrimaryCaller::ResendWithoutWindow(PrimaryCall& call) {
  if (!server_ || call.attempt_time_) return;
  const Instant now = clock_.Now();
  refused_calls_.erase(call.index_);
  call.window_wait_ = {};
  if (call.has_window_ && !call.send_time_) {
    GetFlow(call).waiting_calls.erase(call.index_);
    GetFlow(call).window.AddRequest(GetCost(call.shape_.payload_bytes));
    call.send_time_ = now;
  }
  StartAttempt(call, now);
}

void PrimaryCaller::ResendRefused(CallMap::iterator refused) {
  PrimaryCall& call = *refused->second;
  refused_calls_.erase(refused);
  Send(call, clock_.Now());
}

void PrimaryCaller::ResendOldestRefused() {
  if (!refused_calls_.empty()) ResendRefused(refused_calls_.begin());
}

void PrimaryCaller::ResendRefusedInRotation() {
  if (refused_calls_.empty()) return;
  auto refused = refused_calls_.upper_bound(rotation_index_);
  if (refused == refused_calls_.end()) refused = refused_calls_.begin();
  rotation_index_ = refused->first;
  ResendRefused(refused);
}

CallMonitor& PrimaryCaller::GetMonitor(const PrimaryCall& call) const {
  return server_->GetMonitor(call.lane_, call.shape_.is_read);
}

void PrimaryCaller::MonitorOverdueCalls(Instant now) {
  if (now - min_attempt_time_ < kResendDelay) return;
  min_attempt_time_ = now;
  for (const auto& [index, call] : calls_) {
    if (!call->attempt_time_) continue;
    min_attempt_time_ = std::min(min_attempt_time_, *call->attempt_time_);
    if (now - *call->attempt_time_ < kResendDelay) continue;
    CallMonitor& monitor = GetMonitor(*call);
    monitor.Poll(now);
    if (call->held_time_ || !monitor.IsHeld(*call->attempt_time_)) continue;
    call->held_time_ = now;
    call->window_permit_ = {};
  }
}

// The window and the connection are FIFO queues, so a call advances with those before it.
void PrimaryCaller::RecordProgress(const PrimaryCall& oldest, Instant now) {
  if (ignores_progress_ || !(oldest.IsPending() || oldest.window_wait_.IsRunning())) return;
  progress_time_ = std::max(progress_time_, GetMonitor(oldest).GetProgressTime());
  if (oldest.shape_.IsBulk() &&
      now - std::max(oldest_call_since_, progress_time_) >= kResendDelay) {
    CallMonitor& foreground = server_->GetMonitor(Lane::kForeground, oldest.shape_.is_read);
    foreground.Poll(now);
    server_contact_time_ = foreground.GetProgressTime();
  }
  if (oldest.shape_.is_read) return;
  // A primary detects a stalled read, but not one stalled record among others that commit, nor a
  // lossy link on which a write barely advances.
  const Instant since = oldest.held_time_.value_or(GetMonitor(oldest).GetSendProgressTime());
  const Duration timeout = oldest.held_time_ ? kHeldWriteTimeout : kSlowTransferTimeout;
  const bool is_lossy = !oldest.held_time_ && GetMonitor(oldest).IsLossy();
  const Duration allowance =
      is_lossy ? 0ns : kMaxQueuedWriteCount * GetTransferAllowance(oldest.shape_.payload_bytes);
  if (now - std::max(since, oldest_call_since_) >= write_timeout_factor_ * timeout + allowance) {
    write_timeout_factor_ *= 2;
    server_contact_time_ = Instant::min();
    DiscardProgress();
  }
}

void PrimaryCaller::RecordFailure(const Status& status) {
  if (status.code() == StatusCode::kOverloaded) return RestartServerTimeout();
  // A server evicts a slow sender, and the path may have lost its notification of the overload.
  if (!IsPathCongested(clock_.Now()) || ++failed_attempt_count_ >= kMaxFailedAttempts) {
    DiscardProgress();
  }
}

void PrimaryCaller::DiscardProgress() {
  progress_time_ = Instant::min();
  ignores_progress_ = IsServerUnusable(clock_.Now());
}

void PrimaryCaller::Unregister(PrimaryCall& call) {
  EndAttempt(call);
  if (call.has_window_) {
    Flow& flow = GetFlow(call);
    if (call.send_time_) {
      flow.window.RemoveRequest(GetCost(call.shape_.payload_bytes));
    } else {
      flow.waiting_calls.erase(call.index_);
    }
  }
  call.caller_ = nullptr;
  call.send_time_.reset();
  call.priority_ = {};
  calls_.erase(call.index_);
  if (calls_.empty()) idle_since_ = clock_.Now();
  refused_calls_.erase(call.index_);
}

}  // namespace cleat
