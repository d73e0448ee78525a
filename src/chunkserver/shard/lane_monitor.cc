#include "chunkserver/shard/lane_monitor.h"

#include <algorithm>

#include "base/synchronization.h"
#include "base/tuning.h"
#include "chunkserver/peer_messages.h"

namespace cleat {

void LaneMonitor::RequestBarrier(Instant now) {
  if (now < next_send_time_) return;
  next_send_time_ = now + std::clamp(GetDelay(now) / 2, kMinBarrierInterval, kMaxProbeInterval);
  if (GetDelay(now) > kCongestedLaneDelay) SampleQueue(now);
  unanswered_send_times_.push_back(now);
  barriers_.Add(ExchangeBarrier(now));
}

void LaneMonitor::SampleQueue(Instant now) {
  if (now < next_sample_time_) return;
  next_sample_time_ = now + kPromptReplyTime;
  const TransferCounters sample = channel_->SampleTransfer();
  acknowledged_bytes_ =
      std::min(acknowledged_bytes_, sample.acknowledged_bytes);  // A reconnection.
  if (!sample.HasSentSince(acknowledged_bytes_)) return;
  acknowledged_bytes_ = sample.acknowledged_bytes;
  ++queue_step_count_;
}

Duration LaneMonitor::GetDelay(Instant now) const {
  return unanswered_send_times_.empty() ? 0ns : now - unanswered_send_times_.front();
}

Duration LaneMonitor::GetRoundTrip(Instant now) const {
  return IsDrainedThrough(now - kStateRefreshInterval) ? round_trip_ : 0ns;
}

Task<> LaneMonitor::ExchangeBarrier(Instant send_time) {
  auto call = rpc_.Call(channel_, kBarrier, {}, kNoTimeout);
  for (uint64_t step_count = queue_step_count_;
       !co_await WaitWithTimeout(clock_, call, kQueuedCallTimeout);) {
    if (std::exchange(step_count, queue_step_count_) == queue_step_count_) break;
  }
  // After a failure the earlier messages count as lost too.
  const bool is_answered = call.IsDone() && call.TakeResult().ok();
  if (is_answered) round_trip_ = clock_.Now() - send_time;
  drained_time_ = std::max(drained_time_, send_time);
  while (!unanswered_send_times_.empty() && unanswered_send_times_.front() <= send_time) {
    unanswered_send_times_.pop_front();
  }
}

bool MonitoredLanes::IsRetransmitting() const {
  return std::ranges::any_of(
      std::array{Lane::kBacklog, Lane::kBulk, Lane::kRepair},
      [this](Lane lane) { return GetChannel(lane)->SampleTransfer().is_retransmitting; });
}

struct MonitoredLanes::ReachabilityCheck {
  Task<> CallUntilAnswered(Rpc& rpc, Clock& clock, std::shared_ptr<Channel> channel) {
    for (Duration timeout = kPromptReplyTime;; co_await Sleep(clock, kRecoveryRetryDelay)) {
      const Status status = (co_await rpc.Call(channel, kGetLeaseStatus, {}, timeout)).status();
      if (status.ok()) break;
      if (status.code() == StatusCode::kTimeout)
        timeout = std::min(2 * timeout, kUnusableServerTimeout);
    }
    answered.NotifyAll();
  }

  Condition answered;
  Task<> calls;
};

Task<> MonitoredLanes::WaitUntilReachable(Rpc& rpc, Clock& clock) {
  std::shared_ptr<ReachabilityCheck> check = reachability_check_.lock();
  if (!check || !check->calls.IsRunning()) {
    reachability_check_ = check = std::make_shared<ReachabilityCheck>();
    check->calls = check->CallUntilAnswered(rpc, clock, GetChannel(Lane::kForeground));
  }
  if (check->calls.IsRunning()) co_await check->answered.Wait();
}

std::shared_ptr<MonitoredLanes> LanePool::GetLanes(const Endpoint& endpoint) {
  std::weak_ptr<MonitoredLanes>& entry = entries_[endpoint];
  std::shared_ptr<MonitoredLanes> lanes = entry.lock();
  if (!lanes) {
    entry = lanes = std::make_shared<MonitoredLanes>(rpc_, runtime_, endpoint);
    std::erase_if(entries_, [](const auto& other) { return other.second.expired(); });
  }
  return lanes;
}

}  // namespace cleat
