#pragma once

#include <algorithm>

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
    paid_until_ = std::max(paid_until_, now - kBurst) + cost;
    if (paid_until_ > now) co_await Sleep(clock_, paid_until_ - now);
  }

 private:
  static constexpr Duration kBurst = 10ms;

  Clock& clock_;
  uint64_t bytes_per_second_;
  Instant paid_until_ = Instant::min();
};

}  // namespace cleat
