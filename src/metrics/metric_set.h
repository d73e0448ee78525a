#pragma once

#include <prometheus/metric_family.h>

#include <string>
#include <vector>

#include "metrics/bucket_counts.h"

namespace cleat {

// The samples of one scrape. Samples with the same name form a family, and differ in their labels.
class MetricSet {
 public:
  using Labels = std::vector<prometheus::ClientMetric::Label>;

  // `name` gets the prefix "cleat_". Label values may be any text.
  template <typename Number>
  void AddGauge(std::string_view name, std::string_view help, Number value, Labels labels = {}) {
    AddSample(name, help, prometheus::MetricType::Gauge, std::move(labels)).gauge.value =
        static_cast<double>(value);
  }
  void AddCounter(std::string_view name, std::string_view help, uint64_t value, Labels labels = {});
  // These two export microseconds as seconds.
  void AddSecondsCounter(std::string_view name, std::string_view help, uint64_t value_us,
                         Labels labels);
  void AddLatencies(std::string_view name, std::string_view help, const BucketCounts& latencies,
                    Labels labels = {});
  void AddDepths(std::string_view name, std::string_view help, const BucketCounts& depths);

  // In Prometheus's text format.
  std::string FormatText() const;

 private:
  prometheus::ClientMetric& AddSample(std::string_view name, std::string_view help,
                                      prometheus::MetricType type, Labels labels);

  std::vector<prometheus::MetricFamily> families_;
};

}  // namespace cleat
