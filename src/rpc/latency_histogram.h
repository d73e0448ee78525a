#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>

#include "base/units.h"
#include "rpc/latency_report.pb.h"

namespace cleat {

// Counts latencies in one bucket for each power of two. It is small enough for a heartbeat to carry
// one for each peer. The counts are fractional, so that old samples can decay.
class LatencyHistogram {
 public:
  using EncodedCounts = google::protobuf::RepeatedField<uint32_t>;
  static constexpr size_t kBucketCount = 16;

  // The first bucket also takes the lower latencies, and the last one has no upper bound.
  static constexpr Duration GetLowerBound(size_t index) { return 32us * (int64_t{1} << index); }
  static constexpr size_t GetBucketIndex(Duration latency) {
    const auto multiple = static_cast<uint64_t>(std::max<int64_t>(latency / GetLowerBound(0), 1));
    return std::min<size_t>(std::bit_width(multiple), kBucketCount) - 1;
  }
  static void RecordSample(EncodedCounts& counts, Duration latency, uint32_t weight = 1) {
    const auto index = static_cast<int>(GetBucketIndex(latency));
    if (index >= counts.size()) counts.Resize(index + 1, 0);
    counts[index] += weight;
  }

  void AddCounts(const EncodedCounts& counts) {
    for (int index = 0; index < std::min<int>(counts.size(), kBucketCount); ++index) {
      counts_[index] += static_cast<float>(counts[index]);
    }
  }
  void AddCounts(const LatencyHistogram& other, float weight = 1) {
    for (size_t index = 0; index < kBucketCount; ++index) {
      counts_[index] += weight * other.counts_[index];
    }
  }

  // Counts the samples in bucket `first_index` and above.
  float CountSamples(size_t first_index = 0) const {
    return std::accumulate(counts_.begin() + first_index, counts_.end(), 0.0F);
  }
  bool IsEmpty() const { return CountSamples() == 0; }
  // These two return zero for an empty histogram.
  float GetShare(size_t first_index) const {
    return IsEmpty() ? 0 : CountSamples(first_index) / CountSamples();
  }
  float EstimateMeanUs() const {
    float sum_us = 0;
    for (size_t index = 0; index < kBucketCount; ++index) {
      sum_us += counts_[index] * static_cast<float>(GetLowerBound(index) / 1us);
    }
    return IsEmpty() ? 0 : sum_us / CountSamples();
  }

 private:
  std::array<float, kBucketCount> counts_{};
};

}  // namespace cleat
