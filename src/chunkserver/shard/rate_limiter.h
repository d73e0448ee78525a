#pragma once

#include <algorithm>

#include "base/tuning.h"
#include "io/clock.h"

namespace cleat {

// Paces background work of several coroutines to one byte rate.
class RateLimiter {
 public:
  RateLimiter(Clock& clock, uint64_t bytes_per_second)
      : clock_(clock), bytes_per_second_(std::max<uint64_t>(bytes_per_second, 1)) {}

  // Accounts for `bytes` that were moved, and completes when the rate allows more.
  Task<> Consume(uint64_t bytes) {
    const Instant now = clock_.Now();
    const Duration cost(bytes * std::nano::den / bytes_per_second_);
    next_admission_time_ = std::max(next_admission_time_, now - kBackgroundBurstDuration) + cost;
    if (next_admission_time_ > now) co_await Sleep(clock_, next_admission_time_ - now);
  }

  // Whether a call of Consume would wait for longer than `duration`.
  bool IsDelayAbove(Duration duration) const {
    return next_admission_time_ > clock_.Now() + duration;
  }

 private:
  Clock& clock_;
  uint64_t bytes_per_second_;
  Instant next_admission_time_ = Instant::min();
};

}  // namespace cleat
