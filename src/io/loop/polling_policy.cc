#include "io/loop/polling_policy.h"

#include <algorithm>

namespace cleat {
namespace {

// Frequent events are load even if they carry no payload, as with read confirmations.
// A loop is loaded while its mean wait is under three quarters of its poll time, and under this.
constexpr Duration kMaxLoadedIdleTime = 1500us;
// It then spins for this multiple of its poll time, up to kMaxLoadedSpinTime.
constexpr int kLoadedSpinFactor = 4;
constexpr Duration kMaxLoadedSpinTime = 8ms;
constexpr int kIdleSampleWeight = 32;
// Sleeping would miss a timer this near by a large fraction of its delay.
constexpr Duration kNearTimerDelay = 150us;

// Polling is suspended once other threads have taken kMaxLostTime more than 1 / kLostTimeDivisor of
// the time in which it was allowed.
constexpr Duration kMaxLostTime = 6ms;
constexpr int kLostTimeDivisor = 16;
constexpr Duration kMinSuspension = 8ms;
constexpr Duration kMaxSuspension = 2s;

}  // namespace

Instant PollingPolicy::GetSpinDeadline(Instant now, Instant next_timer) const {
  if (IsSuspended(now)) return now;
  Instant deadline = data_deadline_;
  if (next_timer <= now + kNearTimerDelay) deadline = std::max(deadline, next_timer);
  if (mean_idle_time_ <= std::min(kMaxLoadedIdleTime, poll_time_ / 4 * 3)) {
    deadline =
        std::max(deadline, now + std::min(kMaxLoadedSpinTime, kLoadedSpinFactor * poll_time_));
  }
  return std::max(deadline, now);
}

void PollingPolicy::RecordIdleTime(Duration idle_time) {
  mean_idle_time_ += (std::min(idle_time, kMaxIdleSample) - mean_idle_time_) / kIdleSampleWeight;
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
