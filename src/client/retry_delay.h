#pragma once

#include <algorithm>

#include "base/tuning.h"
#include "base/units.h"

namespace cleat {

// Returns the interval between retries after `stall` without progress. It is at most 20 ms for the
// first 2 s, which covers a failover, and then grows so that a long outage causes little traffic.
constexpr Duration GetRetryDelay(Duration stall) {
  return std::max(std::clamp<Duration>(stall / 8, kMinRetryDelay, kTransientRetryDelay),
                  std::min<Duration>(stall / 100, kResendDelay));
}

}  // namespace cleat
