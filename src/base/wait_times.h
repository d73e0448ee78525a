#pragma once

// Where the requests of a volume spend their time. docs/operations/monitoring.md has the causes.

#include <algorithm>
#include <array>

#include "base/units.h"

namespace cleat {

// A round trip includes every PrimaryWait. Sent as indexes, so add new causes at the end.
enum class ClientWait : uint8_t { kQueue, kVolumeLimit, kRetry, kRoundTrip, kCount };
enum class PrimaryWait : uint8_t { kFailover, kOverlap, kLogSpace, kDisk, kReplication, kCount };

// Sums over requests, which may wrap around.
template <typename Cause>
struct WaitTimes {
  void Add(Cause cause, Duration time) {
    total_us[static_cast<size_t>(cause)] += std::max(time, 0ns) / 1us;
  }
  WaitTimes& operator+=(const WaitTimes& other) {
    request_count += other.request_count;
    for (size_t index = 0; index < total_us.size(); ++index)
      total_us[index] += other.total_us[index];
    return *this;
  }

  uint64_t request_count = 0;
  std::array<uint64_t, static_cast<size_t>(Cause::kCount)> total_us{};
};

struct VolumeWaits {
  VolumeWaits& operator+=(const VolumeWaits& other) {
    client += other.client;
    primary += other.primary;
    return *this;
  }

  WaitTimes<ClientWait> client;  // Clients report them to the primary of chunk 0.
  WaitTimes<PrimaryWait> primary;
};

}  // namespace cleat
