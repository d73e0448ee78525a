#pragma once

#include <cstdint>
#include <optional>

#include "scheduling/congestion_window.h"

namespace cleat {

// Bounds the background work in flight on a disk, so that its latency stays within a small multiple
// of the disk's idle latency. It does no I/O and reads no clock.
//
// The idle latency is measured once in each probe period: the window closes until a few operations
// have run with almost nothing else in flight. Periods are aligned on the clock, so that stores
// which share a disk drain it together, and none mistakes another's queue for a slow disk.
class DiskWindow {
 public:
  struct Operation {
    uint64_t cost = 0;
    Instant start_time;
    bool is_probe = false;
  };

  bool HasRoom(Instant now) const;
  uint64_t GetInFlightCost() const { return in_flight_cost_; }
  Operation AddOperation(uint64_t cost, Instant now);
  // Call before RemoveOperation, unless the operation needed no I/O. The target latency is twice
  // the idle latency, plus `extra_delay`.
  void RecordCompletion(const Operation& operation, Instant now, Duration extra_delay);
  void RemoveOperation(const Operation& operation);

 private:
  bool IsProbing(Instant now) const;

  CongestionWindow window_;
  uint64_t operation_count_ = 0;
  uint64_t in_flight_cost_ = 0;
  Duration idle_latency_{};
  uint64_t probe_count_ = 0;  // Completed in the current probe.
  Duration probe_latency_sum_{};
  std::optional<Instant> last_probe_time_;
};

}  // namespace cleat
