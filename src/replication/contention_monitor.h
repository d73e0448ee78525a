#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/ids.h"
#include "base/units.h"

namespace cleat {

// Why a shard asks the primaries of a flooding volume to send less.
enum class Contention : uint8_t {
  kNone,
  kNeighbor,      // Another volume, which has no backlog, is active.
  kBusyNeighbor,  // Such volumes send many requests.
  kLogSpace,      // The log is nearly full.
};

// The work of one request, in bytes of payload that take about as long.
constexpr uint64_t GetRequestCost(uint64_t payload_bytes) { return payload_bytes + 16 * kKiB; }

// Measures the load of the volumes without a backlog on one shard, as a primary or as a follower.
// It does no I/O and reads no clock. See journal/volume-isolation.md.
class ContentionMonitor {
 public:
  // For a request of a volume without a backlog.
  void RecordRequest(VolumeId volume, uint64_t payload_bytes, Instant now);
  // What a flood of `volume` must yield to. Never kLogSpace.
  Contention DetectNeighbors(VolumeId volume, Instant now);
  // The cost per second of the busiest such volume.
  uint64_t GetMaxNeighborRate() const;

 private:
  struct Usage {
    uint64_t request_count = 0;
    uint64_t cost = 0;
  };

  struct Period {
    uint64_t CountOtherRequests(VolumeId volume) const;

    absl::flat_hash_map<VolumeId, Usage> usages;  // Never iterated.
    uint64_t request_count = 0;
    uint64_t max_cost = 0;
  };

  void AdvancePeriod(Instant now);

  Period current_;
  Period previous_;
  Instant period_end_ = Instant::min();
};

}  // namespace cleat
