#pragma once

#include <algorithm>
#include <cstdint>

#include "base/tuning.h"

namespace cleat {

// The cost of the background operations that a thread may have in flight whatever their latency,
// because it often waits for a CPU. The disk idles during such a wait, which also counts in every
// latency, so the other limits would take it for a queue in the disk (journal/fleet-cpu.md). It
// does no I/O and reads no clock.
class PreemptionAllowance {
 public:
  void RecordDelay(Duration delay) {
    mean_delay_ += (std::min(delay, kSampleCount * kUsualDelay / 2) - mean_delay_) / kSampleCount;
  }

  uint64_t GetCost() const {
    return std::min(std::max(mean_delay_ - kUsualDelay, 0ns) / 1us * kCostPerMicrosecond, kMaxCost);
  }

 private:
  static constexpr Duration kUsualDelay = 300us;  // Above the wake-up of an idle virtual CPU.
  static constexpr int kSampleCount = 32;
  static constexpr uint64_t kCostPerMicrosecond = 4 * kKiB;
  static constexpr uint64_t kMaxCost = 128 * kPageCost;

  Duration mean_delay_{};
};

}  // namespace cleat
