#pragma once

#include <algorithm>
#include <utility>

#include "scheduling/cost_model.h"

namespace cleat {

// A whole PriorityBudget of pages that arrive at once would delay a commit on every thread that
// they pass. So while a volume has serial writes, only the first few writes of such a burst are
// foreground work (journal/client-request-path.md). It reads no clock. Not thread-safe.
class BurstDetector {
 public:
  // Returns whether the request should be backlog work, although its budget may have room.
  bool AddRequest(RequestShape shape, Instant now) {
    if (shape.is_read || shape.IsBulk() || shape.payload_bytes == 0) return false;
    if (shape.is_serial) {
      serial_write_time_ = now;
      return false;
    }
    const Duration interval = std::min(now - std::exchange(write_time_, now), kMaxInterval);
    mean_interval_ += (interval - mean_interval_) / kIntervalSampleCount;
    // A token bucket. Its rate follows the volume's, because a steady load is no burst.
    const Duration spacing = std::min(kMaxSpacing, mean_interval_ / kMinRateFactor);
    const Instant limit = now + (kMaxBurstCount - 1) * spacing;
    const bool is_in_burst = refill_time_ > limit;
    refill_time_ = std::clamp(refill_time_, now, limit) + spacing;
    return is_in_burst && serial_write_time_ > now - kIdlePeriod && now >= suspended_until_;
  }

  // For a request that only this class has made backlog work. It must not wait behind a flood.
  void RecordLatency(Duration latency, Instant now) {
    if (latency > kTargetQueueDelay / 4) suspended_until_ = now + kSuspensionDuration;
  }

 private:
  static constexpr int kMaxBurstCount = 4;
  static constexpr Duration kMaxSpacing = 100us;
  static constexpr int kMinRateFactor = 3;
  static constexpr Duration kMaxInterval = kIdlePeriod;
  static constexpr int kIntervalSampleCount = 512;
  static constexpr Duration kSuspensionDuration = 10s;

  Instant serial_write_time_ = Instant::min();
  Instant write_time_;
  Duration mean_interval_ = 1ms;
  Instant refill_time_ = Instant::min();  // When the bucket is full again.
  Instant suspended_until_ = Instant::min();
};

}  // namespace cleat
