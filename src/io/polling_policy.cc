#include "io/polling_policy.h"

#include <algorithm>
#include <utility>

namespace cleat {
namespace {

// Frequent events are load even if they carry no payload, as with read confirmations.
constexpr Duration kLoadedIdleTime = 1ms;
constexpr Duration kLoadedSpinTime = 3ms;
constexpr int kIdleSampleWeight = 16;
// With rarer events, a wake-up is probably for a heartbeat, and does not take the turn.
constexpr Duration kTurnIdleTime = 2ms;
// From this many data transfers a second, all members of a group spin. A chunkserver has about
// 4,700 at the load that it is sized for: 2,000 replica writes and 1,300 reads.
constexpr int64_t kBusyTransferRate = 7000;
constexpr Duration kRateInterval = 200ms;  // Longer than a burst of page writes.
// Sleeping would miss a timer this near by a large fraction of its delay.
constexpr Duration kNearTimerDelay = 150us;

// Polling is suspended once other threads have taken kMaxLostTime more than 1 / kLostTimeDivisor of
// the time in which it was allowed.
constexpr Duration kMaxLostTime = 6ms;
constexpr int kLostTimeDivisor = 16;
constexpr Duration kMinSuspension = 8ms;
constexpr Duration kMaxSuspension = 2s;

}  // namespace

void PollingPolicy::StartWait(Instant now) {
  wait_start_ = now;
  if (group_) UpdateTransferRate(now);
  spin_deadline_ = data_deadline_;
  if (mean_idle_time_ <= kLoadedIdleTime) {
    const Duration spin_time =
        is_group_busy_ ? kLoadedSpinTime : std::min(kLoadedSpinTime, poll_time_);
    spin_deadline_ = std::max(spin_deadline_, now + spin_time);
  }
  if (now < spin_deadline_) TakeTurn(now);
}

void PollingPolicy::UpdateTransferRate(Instant now) {
  const Duration elapsed = now - rate_interval_start_;
  if (elapsed < kRateInterval) return;
  rate_interval_start_ = now;
  const int64_t rate = std::exchange(transfer_count_, 0) * 1s / elapsed;
  const int64_t change = rate - std::exchange(transfer_rate_, rate);
  is_group_busy_ = (group_->transfer_rate_ += change) >= kBusyTransferRate;
}

void PollingPolicy::TakeTurn(Instant now) {
  if (!group_ || is_group_busy_ || IsSuspended(now) || HasTurn()) return;
  group_->spinning_member_.store(this, std::memory_order_relaxed);
}

bool PollingPolicy::HasTurn() const {
  return !group_ || group_->spinning_member_.load(std::memory_order_relaxed) == this;
}

void PollingPolicy::FinishWait(Instant now) {
  const Duration idle_time = now - wait_start_;
  mean_idle_time_ += (std::min(idle_time, kMaxIdleSample) - mean_idle_time_) / kIdleSampleWeight;
  // The turn includes the work, so that no other member spins meanwhile.
  if (mean_idle_time_ <= kTurnIdleTime) TakeTurn(now);
}

bool PollingPolicy::ShouldSpin(Instant now, Instant next_timer) const {
  if (IsSuspended(now)) return false;
  if (next_timer <= wait_start_ + kNearTimerDelay) return true;
  return now < spin_deadline_ && (is_group_busy_ || HasTurn());
}

void PollingPolicy::RecordPreemption(Instant now, Duration lost_time) {
  lost_time_ -= std::max(now - lost_time_updated_at_, 0ns) / kLostTimeDivisor;
  if (lost_time_ <= 0ns) suspension_ = {};
  lost_time_ = std::clamp(lost_time_, 0ns, kMaxLostTime) + std::min(lost_time, kMaxLostTime - 1ns);
  lost_time_updated_at_ = now;
  if (lost_time_ < kMaxLostTime) return;
  suspension_ = std::clamp(4 * suspension_, kMinSuspension, kMaxSuspension);
  suspended_until_ = lost_time_updated_at_ = now + suspension_;
}

}  // namespace cleat
