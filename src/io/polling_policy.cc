#include "io/polling_policy.h"

#include <algorithm>

namespace cleat {
namespace {

// Frequent events are load even if they carry no payload, as with read confirmations.
constexpr Duration kLoadedIdleTime = 1ms;
constexpr Duration kLoadedSpinTime = 3ms;
constexpr int kIdleSampleWeight = 16;
// With rarer events, a wake-up is probably for a heartbeat, and does not take the turn.
constexpr Duration kTurnIdleTime = 2ms;
// A loop that works for this part of an interval spins regardless of its group.
constexpr int kBusyPercentage = 33;
constexpr Duration kLoadInterval = 20ms;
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
  if (const Duration elapsed = now - load_interval_start_; elapsed >= kLoadInterval) {
    is_busy_ = elapsed - load_interval_idle_time_ >= elapsed / 100 * kBusyPercentage;
    load_interval_start_ = now;
    load_interval_idle_time_ = {};
  }
  spin_deadline_ = data_deadline_;
  if (mean_idle_time_ <= kLoadedIdleTime) {
    spin_deadline_ = std::max(spin_deadline_, now + std::min(kLoadedSpinTime, poll_time_));
  }
  if (now < spin_deadline_) TakeTurn(now);
}

void PollingPolicy::TakeTurn(Instant now) {
  if (!group_ || is_busy_ || IsSuspended(now) || HasTurn()) return;
  group_->spinning_member_.store(this, std::memory_order_relaxed);
}

bool PollingPolicy::HasTurn() const {
  return !group_ || group_->spinning_member_.load(std::memory_order_relaxed) == this;
}

void PollingPolicy::FinishWait(Instant now) {
  const Duration idle_time = now - wait_start_;
  load_interval_idle_time_ += idle_time;
  mean_idle_time_ += (std::min(idle_time, kMaxIdleSample) - mean_idle_time_) / kIdleSampleWeight;
  // The turn includes the work, so that no other member spins meanwhile.
  if (mean_idle_time_ <= kTurnIdleTime) TakeTurn(now);
}

bool PollingPolicy::ShouldSpin(Instant now, Instant next_timer) const {
  if (IsSuspended(now)) return false;
  if (next_timer <= wait_start_ + kNearTimerDelay) return true;
  return now < spin_deadline_ && (is_busy_ || HasTurn());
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
