#include "metrics/metric_set.h"

#include <prometheus/text_serializer.h>

#include <limits>
#include <span>

namespace cleat {
namespace {

// Each is an upper bound of BucketCounts, so the exported counts are exact. They are closest
// around the latencies of a healthy cluster.
constexpr auto kLatencyBoundsUs = std::to_array<uint64_t>(
    {16,   32,   64,   96,   128,    192,    256,     384,       512,       768,       1024,
     1536, 2048, 4096, 8192, 16'384, 65'536, 262'144, 1'048'576, 4'194'304, 16'777'216});
constexpr auto kDepthBounds = std::to_array<uint64_t>({1, 2, 4, 8, 16, 32, 64, 256, 1024, 4096});

prometheus::ClientMetric::Histogram ConvertHistogram(const BucketCounts& source,
                                                     std::span<const uint64_t> bounds,
                                                     double divisor) {
  prometheus::ClientMetric::Histogram histogram{source.GetTotalCount(),
                                                static_cast<double>(source.sum) / divisor};
  uint64_t cumulative_count = 0;
  size_t index = 0;
  for (const uint64_t bound : bounds) {
    while (BucketCounts::GetUpperBound(index) <= bound) cumulative_count += source.counts[index++];
    histogram.bucket.push_back({cumulative_count, static_cast<double>(bound) / divisor});
  }
  histogram.bucket.push_back({histogram.sample_count, std::numeric_limits<double>::infinity()});
  return histogram;
}

}  // namespace

void MetricSet::AddCounter(std::string_view name, std::string_view help, uint64_t value,
                           Labels labels) {
  AddSample(name, help, prometheus::MetricType::Counter, std::move(labels)).counter.value =
      static_cast<double>(value);
}

void MetricSet::AddSecondsCounter(std::string_view name, std::string_view help, uint64_t value_us,
                                  Labels labels) {
  AddSample(name, help, prometheus::MetricType::Counter, std::move(labels)).counter.value =
      std::chrono::duration<double, std::micro>(value_us) / 1s;
}

void MetricSet::AddLatencies(std::string_view name, std::string_view help,
                             const BucketCounts& latencies, Labels labels) {
  AddSample(name, help, prometheus::MetricType::Histogram, std::move(labels)).histogram =
      ConvertHistogram(latencies, kLatencyBoundsUs, 1s / 1us);
}

void MetricSet::AddDepths(std::string_view name, std::string_view help,
                          const BucketCounts& depths) {
  AddSample(name, help, prometheus::MetricType::Histogram, {}).histogram =
      ConvertHistogram(depths, kDepthBounds, 1);
}

std::string MetricSet::FormatText() const {
  return prometheus::TextSerializer().Serialize(families_);
}

prometheus::ClientMetric& MetricSet::AddSample(std::string_view name, std::string_view help,
                                               prometheus::MetricType type, Labels labels) {
  const std::string full_name = std::string("cleat_").append(name);
  auto family = std::ranges::find(families_, full_name, &prometheus::MetricFamily::name);
  if (family == families_.end()) {
    family = families_.insert(family, {full_name, std::string(help), type});
  }
  return family->metric.emplace_back(prometheus::ClientMetric{std::move(labels)});
}

}  // namespace cleat
