#pragma once

// The names of the causes in base/wait_times.h, for the metrics and for `cleat top`.

#include <map>
#include <string>

#include "base/wait_times.h"

namespace cleat {

inline constexpr auto kClientWaitNames =
    std::to_array<const char*>({"client_queue", "volume_limit", "retry", "round_trip"});
inline constexpr auto kPrimaryWaitNames = std::to_array<const char*>(
    {"failover", "overlapping_write", "log_space", "disk", "replication"});
static_assert(kClientWaitNames.size() == static_cast<size_t>(ClientWait::kCount));
static_assert(kPrimaryWaitNames.size() == static_cast<size_t>(PrimaryWait::kCount));

// Returns the mean microseconds of a request for each cause. They add up to its latency:
// "network_or_thread" replaces "round_trip", and is the part of it that no primary has measured.
std::map<std::string, double> ComputeMeanWaits(const VolumeWaits& waits);

}  // namespace cleat
