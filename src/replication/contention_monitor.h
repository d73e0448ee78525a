#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>

#include "base/ids.h"
#include "base/units.h"

namespace cleat {

// Why a shard asks a volume's primaries to send less.
enum class Contention : uint8_t {
  kNone,
  kDelay,     // The volume delays others.
  kLogSpace,  // The log is nearly full.
};

// The work of one request, in bytes of payload that take about as long.
constexpr uint64_t GetRequestCost(uint64_t payload_bytes) { return payload_bytes + 16 * kKiB; }

// Decides which volumes delay the others on one shard, as a primary or as a follower. It does no
// I/O and reads no clock. The measurements behind it are in journal/volume-isolation.md.
class ContentionMonitor {
 public:
  // `has_backlog` is as the request's primary sees the volume.
  void RecordRequest(VolumeId volume, uint64_t payload_bytes, bool has_backlog, Instant now);
  // `latency` is the time until a record was durable in the local log.
  void RecordAppend(uint64_t payload_bytes, Duration latency, Instant now);
  // Whether `volume` recently caused more than an ordinary load.
  bool IsHeavy(VolumeId volume) const;
  // Whether small appends are being delayed, and `volume` is among the busiest, and much busier
  // than some volume without a backlog.
  bool IsDelayingOthers(VolumeId volume) const;

 private:
  struct Usage {
    uint64_t cost = 0;
    bool has_backlog = false;
  };

  uint64_t GetPreviousCost(VolumeId volume) const;
  void FindDominantCost();

  // Of the current period and of the previous one. Their order affects nothing.
  absl::flat_hash_map<VolumeId, Usage> usages_;
  absl::flat_hash_map<VolumeId, Usage> previous_usages_;
  uint64_t dominant_cost_ = UINT64_MAX;
  Instant cost_period_end_ = Instant::min();

  // The lowest latency of the current period and of the previous one.
  std::array<Duration, 2> min_latencies_{Duration::max(), Duration::max()};
  Instant latency_period_end_ = Instant::min();
  double delayed_fraction_ = 0;
};

}  // namespace cleat
