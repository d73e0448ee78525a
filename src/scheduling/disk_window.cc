#include "scheduling/disk_window.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace cleat {

bool DiskWindow::HasRoom(Instant now) const {
  return operation_count_ < kMinDiskQueueDepth || (window_.HasRoom() && !IsProbing(now));
}

bool DiskWindow::IsProbing(Instant now) const {
  if (!last_probe_time_) return true;
  // A probe idles the disk for two round trips, so a slow disk is probed less often.
  const Duration period =
      kDiskProbePeriod * std::bit_ceil<uint64_t>(1 + 16 * idle_latency_ / kDiskProbePeriod);
  return now.time_since_epoch() / period != last_probe_time_->time_since_epoch() / period;
}

DiskWindow::Operation DiskWindow::AddOperation(uint64_t cost, Instant now) {
  window_.AddRequest(cost);
  in_flight_cost_ += cost;
  return {cost, now, /*is_probe=*/operation_count_++ < kMinDiskQueueDepth && IsProbing(now)};
}

void DiskWindow::RecordCompletion(const Operation& operation, Instant now, Duration extra_delay) {
  const Duration latency = now - operation.start_time;
  // The first round trip of a probe may still wait behind the operations of other stores.
  if (operation.is_probe && IsProbing(now) && ++probe_count_ > kMinDiskQueueDepth) {
    probe_latency_sum_ += latency;
    if (probe_count_ == 2 * kMinDiskQueueDepth) {
      idle_latency_ = std::exchange(probe_latency_sum_, {}) / kMinDiskQueueDepth;
      probe_count_ = 0;
      last_probe_time_ = now;
    }
  }
  // A much faster operation shows that the estimate is outdated, whatever else was in flight.
  if (4 * latency < idle_latency_) idle_latency_ = (idle_latency_ + latency) / 2;
  window_.RecordAnswer(operation.cost, latency, 2 * idle_latency_ + extra_delay);
}

void DiskWindow::RemoveOperation(const Operation& operation) {
  window_.RemoveRequest(operation.cost);
  in_flight_cost_ -= operation.cost;
  --operation_count_;
}

}  // namespace cleat
