#include "cli/bench/measurement.h"

#include <nlohmann/json.hpp>

template <>
struct nlohmann::adl_serializer<cleat::bench::Histogram> {
  static void to_json(json& buckets, const cleat::bench::Histogram& histogram) {
    buckets = histogram.ToJson();
  }
  static void from_json(const json& buckets, cleat::bench::Histogram& histogram) {
    histogram = cleat::bench::Histogram::FromJson(buckets);
  }
};

namespace cleat::bench {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RequestStatistics, latency, service_time, completed_count,
                                   completed_bytes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Measurement, requests, small_write_timeline, generator_lateness,
                                   unsubmitted_count, verified_read_count, read_back_bytes,
                                   mismatch_count, first_mismatch, error_count, first_error)

void RequestStatistics::Merge(const RequestStatistics& other) {
  latency.Merge(other.latency);
  service_time.Merge(other.service_time);
  completed_count += other.completed_count;
  completed_bytes += other.completed_bytes;
}

void Measurement::Merge(const Measurement& other) {
  for (const auto& [key, statistics] : other.requests) requests[key].Merge(statistics);
  for (const auto& [index, latency] : other.small_write_timeline) {
    small_write_timeline[index].Merge(latency);
  }
  generator_lateness.Merge(other.generator_lateness);
  unsubmitted_count += other.unsubmitted_count;
  verified_read_count += other.verified_read_count;
  read_back_bytes += other.read_back_bytes;
  mismatch_count += other.mismatch_count;
  error_count += other.error_count;
  if (first_mismatch.empty()) first_mismatch = other.first_mismatch;
  if (first_error.empty()) first_error = other.first_error;
}

nlohmann::json Measurement::ToJson() const { return *this; }

Measurement Measurement::FromJson(const nlohmann::json& json) { return json.get<Measurement>(); }

}  // namespace cleat::bench
