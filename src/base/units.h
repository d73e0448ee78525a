#pragma once

#include <chrono>
#include <cstdint>

namespace cleat {

inline constexpr uint64_t kKiB = 1024;
inline constexpr uint64_t kMiB = 1024 * kKiB;
inline constexpr uint64_t kGiB = 1024 * kMiB;
inline constexpr uint64_t kTiB = 1024 * kGiB;

using Duration = std::chrono::nanoseconds;

// A reading of one machine's monotonic clock. Readings of different machines are not comparable.
struct MonotonicEpoch {};
using Instant = std::chrono::time_point<MonotonicEpoch, Duration>;

using namespace std::chrono_literals;

// Ten years, which can be added to any Instant without overflow.
inline constexpr Duration kNoTimeout = 10 * 365 * 24h;

constexpr uint64_t AlignDown(uint64_t value, uint64_t alignment) {
  return value - value % alignment;
}
constexpr uint64_t AlignUp(uint64_t value, uint64_t alignment) {
  return AlignDown(value + alignment - 1, alignment);
}

}  // namespace cleat
