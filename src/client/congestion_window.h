#pragma once

#include <array>
#include <cstdint>

#include "base/units.h"

namespace cleat {

// Bounds the bytes of one class of requests that a handle has in flight to one chunk, so that the
// backlog of an overloaded cluster waits in its clients. In a network, an event loop or a disk, it
// would delay pings and recoveries too. The window shrinks when a request has queued for longer
// than a target. It does no I/O and reads no clock. See journal/overload.md.
class CongestionWindow {
 public:
  // One request always fits, so a chunk makes progress at any latency. A few do while
  // `waiting_count` is low, so that a light load keeps its rate behind the queues of others.
  bool HasRoom(uint64_t payload_bytes, size_t waiting_count) const;
  void AddRequest(uint64_t payload_bytes) { in_flight_bytes_ += GetCharge(payload_bytes); }
  void RemoveRequest(uint64_t payload_bytes) { in_flight_bytes_ -= GetCharge(payload_bytes); }
  // Call before RemoveRequest, for a request that was answered at `now`.
  void RecordAnswer(uint64_t payload_bytes, Instant send_time, Instant now);

  uint64_t GetInFlightBytes() const { return in_flight_bytes_; }
  // Of the last answer, or zero.
  Duration GetLastLatency() const { return last_latency_; }

 private:
  static constexpr uint64_t kInitialRequestCount = 64;

  static uint64_t GetCharge(uint64_t payload_bytes);

  uint64_t window_bytes_ = kInitialRequestCount * GetCharge(0);
  uint64_t in_flight_bytes_ = 0;
  Instant reduction_time_ = Instant::min();
  Duration last_latency_{};
  // The lowest latency of the current period and of the previous one.
  std::array<Duration, 2> min_latencies_{Duration::max(), Duration::max()};
  Instant period_end_ = Instant::min();
};

// The time that `payload_bytes` take at 64 MiB/s. Timeouts are that much longer.
constexpr Duration GetTransferAllowance(uint64_t payload_bytes) {
  return Duration(payload_bytes * (1s / 1ns) / (64 * kMiB));
}

}  // namespace cleat
