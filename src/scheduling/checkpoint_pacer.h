#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <utility>

#include "base/tuning.h"

namespace cleat {

// A token bucket whose rate is the moving average of the credit that it gets. So checkpoints
// advance evenly, even if records arrive in bursts. It does no I/O and reads no clock.
class CheckpointPacer {
 public:
  static constexpr Duration kSmoothingTime = 50ms;

  void AddCredit(double cost, Instant now) {
    Refill(now);
    pending_cost_ += cost;
  }
  // Returns the time until the next operation may start, or nothing if that needs more credit.
  std::optional<Duration> GetDelay(Instant now) {
    Refill(now);
    if (available_cost_ >= 0) return 0s;
    if (pending_cost_ <= -available_cost_) return std::nullopt;
    return std::chrono::ceil<Duration>(kSmoothingTime * (-available_cost_ / pending_cost_));
  }
  void Charge(uint64_t cost) { available_cost_ -= static_cast<double>(cost); }

 private:
  void Refill(Instant now) {
    const std::chrono::duration<double> elapsed = now - std::exchange(refill_time_, now);
    const double released_cost = pending_cost_ * std::min(elapsed / kSmoothingTime, 1.0);
    pending_cost_ -= released_cost;
    // A busy thread runs checkpoints only every few milliseconds.
    available_cost_ = std::min(available_cost_ + released_cost, pending_cost_ / 8);
  }

  double pending_cost_ = 0;
  double available_cost_ = 0;  // Negative until the last operation is paid for.
  Instant refill_time_;
};

}  // namespace cleat
