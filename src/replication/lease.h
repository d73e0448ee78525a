#pragma once

// The time arithmetic of a lease (L2). No I/O and no clock calls.

#include <algorithm>
#include <optional>

#include "base/tuning.h"
#include "base/units.h"

namespace cleat {

// A chunkserver's clock rate may differ from the controller's by 5%.
constexpr Duration GetDriftMargin(Duration interval) { return interval / 20; }

// On the holder's clock. `sent_at` is when it sent the heartbeat that was answered.
constexpr Instant ComputeHolderExpiry(Instant sent_at, Duration lease_duration) {
  return sent_at + lease_duration - GetDriftMargin(lease_duration);
}

// On the controller's clock.
constexpr Instant ComputeGrantorExpiry(Instant replied_at, Duration lease_duration) {
  return replied_at + lease_duration + GetDriftMargin(lease_duration);
}

constexpr Duration GetHeartbeatInterval(Duration lease_duration) {
  return std::clamp<Duration>(lease_duration / 10, kMinHeartbeatInterval, kMaxHeartbeatInterval);
}

// Compares the holder's clock rate with the controller's. It reports only what message delays and
// pauses cannot explain, so it has no false positives.
class ClockRateMonitor {
 public:
  // The controller read `controller_time` between the holder's `sent_at` and `received_at`.
  struct Sample {
    Instant sent_at;
    Instant received_at;
    Instant controller_time;
  };

  void AddSample(const Sample& sample);
  bool IsRateWrong() const { return is_rate_wrong_; }

 private:
  static constexpr Duration kMinWindow = 2 * kMaxHeartbeatInterval;

  std::optional<Sample> reference_;
  bool is_rate_wrong_ = false;
};

}  // namespace cleat
