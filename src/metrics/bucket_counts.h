#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>

#include "base/units.h"

namespace cleat {

// Counts values in four buckets for each power of two. Recording is two plain additions. Not
// thread-safe: each thread has its own, and copies are merged.
class BucketCounts {
 public:
  // The last bucket takes every value above 7 * 2^23, which is 58 s in microseconds.
  static constexpr size_t kBucketCount = 100;

  // Inclusive.
  static constexpr uint64_t GetUpperBound(size_t index) {
    return index < 4 ? index + 1 : (5 + index % 4) << (index / 4 - 1);
  }

  void Record(uint64_t value) {
    ++counts[GetBucketIndex(value)];
    sum += value;
  }
  // Records microseconds.
  void Record(Duration latency) { Record(static_cast<uint64_t>(std::max(latency, {}) / 1us)); }

  BucketCounts& operator+=(const BucketCounts& other);
  uint64_t GetTotalCount() const;
  // Interpolates within a bucket. Returns zero if there are no values.
  double EstimateQuantile(double quantile) const;

  std::array<uint64_t, kBucketCount> counts{};
  uint64_t sum = 0;

 private:
  static size_t GetBucketIndex(uint64_t value) {
    const uint64_t below = value - (value != 0 ? 1 : 0);
    const size_t shift = std::bit_width(below | 4) - 3;
    return std::min(4 * shift + (below >> shift), kBucketCount - 1);
  }
};

}  // namespace cleat
