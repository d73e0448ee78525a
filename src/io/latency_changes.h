#pragma once

#include <atomic>

#include "base/units.h"

namespace cleat {

// What has been added to the injected latencies of IoOptions since the threads started.
struct LatencyChanges {
  std::atomic<Duration> disk{};
  std::atomic<Duration> network{};
};

}  // namespace cleat
