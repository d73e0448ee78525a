#include "metrics/bucket_counts.h"

#include <numeric>

namespace cleat {

BucketCounts& BucketCounts::operator+=(const BucketCounts& other) {
  for (size_t index = 0; index < kBucketCount; ++index) counts[index] += other.counts[index];
  sum += other.sum;
  return *this;
}

uint64_t BucketCounts::GetTotalCount() const { return std::reduce(counts.begin(), counts.end()); }

double BucketCounts::EstimateQuantile(double quantile) const {
  double rank = quantile * static_cast<double>(GetTotalCount());
  double lower_bound = 0;
  for (size_t index = 0; index < kBucketCount; ++index) {
    const auto count = static_cast<double>(counts[index]);
    const auto upper_bound = static_cast<double>(GetUpperBound(index));
    if (count > 0 && rank <= count) return lower_bound + (upper_bound - lower_bound) * rank / count;
    rank -= count;
    lower_bound = upper_bound;
  }
  return 0;
}

}  // namespace cleat
