#include "client/congestion_window.h"

#include <algorithm>

#include "base/product_limits.h"
#include "base/test_hooks.h"

namespace cleat {
namespace {

// Well below the round trip of 250 ms at which pings no longer keep a lease supported.
constexpr Duration kTargetQueueDelay = 50ms;
constexpr Duration kLatencyPeriod = 10s;
// Near the target, the window grows by this fraction in each round trip. Otherwise it doubles.
constexpr uint64_t kSlowGrowthDivisor = 8;
constexpr size_t kMaxLightWaitingCount = 8;
constexpr uint64_t kLightWindowBytes = 64 * kKiB;

}  // namespace

// A bulk request has its own window, in which it counts an eighth of its size.
uint64_t CongestionWindow::GetCharge(uint64_t payload_bytes) {
  return payload_bytes > kMaxSmallPayloadBytes ? payload_bytes / 8
                                               : std::max(payload_bytes, 4 * kKiB);
}

bool CongestionWindow::HasRoom(uint64_t payload_bytes, size_t waiting_count) const {
  const uint64_t min_bytes = waiting_count <= kMaxLightWaitingCount ? kLightWindowBytes : 0;
  return in_flight_bytes_ == 0 ||
         in_flight_bytes_ + GetCharge(payload_bytes) <= std::max(window_bytes_, min_bytes);
}

void CongestionWindow::RecordAnswer(uint64_t payload_bytes, Instant send_time, Instant now) {
  last_latency_ = now - send_time;
  const Duration latency = std::max(last_latency_ - GetTransferAllowance(payload_bytes), 0ns);
  if (now >= period_end_) {
    period_end_ = now + kLatencyPeriod;
    min_latencies_ = {latency, min_latencies_[0]};
  }
  min_latencies_[0] = std::min(min_latencies_[0], latency);
  const Duration queue_delay = latency - std::ranges::min(min_latencies_);
  if (queue_delay > kTargetQueueDelay) {
    if (send_time < reduction_time_) return;  // It was sent under the larger window.
    CLEAT_COVER("client_window_reduced");
    reduction_time_ = now;
    window_bytes_ = std::min(window_bytes_, in_flight_bytes_);
    window_bytes_ -= window_bytes_ / (queue_delay > 2 * kTargetQueueDelay ? 2 : 4);
  } else if (2 * in_flight_bytes_ > window_bytes_) {
    const uint64_t divisor = 2 * queue_delay > kTargetQueueDelay ? kSlowGrowthDivisor : 1;
    window_bytes_ += GetCharge(payload_bytes) / divisor;
  }
}

}  // namespace cleat
