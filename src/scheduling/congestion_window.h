#pragma once

#include <cstdint>

#include "scheduling/cost_model.h"

namespace cleat {

// Bounds the cost of the requests of one flow that are in flight, so that a backlog waits at its
// source. It holds their latency near a target that the caller supplies, and keeps no estimate of
// its own that a change of conditions could outdate. It does no I/O and reads no clock.
class CongestionWindow {
 public:
  // One request always fits, so the flow makes progress at any latency.
  bool HasRoom() const { return in_flight_cost_ < window_cost_; }
  bool IsBelowInitialCost() const { return window_cost_ < kInitialWindowCost; }
  void AddRequest(uint64_t cost) { in_flight_cost_ += cost; }
  void RemoveRequest(uint64_t cost) { in_flight_cost_ -= cost; }
  // Call before RemoveRequest. In each round trip the window changes by the factor
  // `target_latency` / `latency`, between a half and two, and grows by one page. That page makes
  // flows that share a bottleneck converge on equal rates.
  void RecordAnswer(uint64_t cost, Duration latency, Duration target_latency);

 private:
  uint64_t window_cost_ = kInitialWindowCost;
  uint64_t in_flight_cost_ = 0;
};

// The time that `payload_bytes` take on a slow path. Targets and timeouts are that much longer.
constexpr Duration GetTransferAllowance(uint64_t payload_bytes) {
  return Duration(payload_bytes * (1s / 1ns) / kMinTransferRate);
}

}  // namespace cleat
