#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <tuple>

#include "cli/bench/histogram.h"

namespace cleat::bench {

inline constexpr uint64_t kMaxSmallRequestBytes = 16 * kKiB;

struct RequestStatistics {
  // From the due time, of each request that was due in the measured interval.
  Histogram latency;
  // From submission, of each request that completed after the warm-up.
  Histogram service_time;
  // Covers the requests that completed in the measured interval.
  uint64_t completed_count = 0;
  uint64_t completed_bytes = 0;

  void Merge(const RequestStatistics& other);
};

// The results of one worker process, or of several.
struct Measurement {
  // Volume index, stream index, and whether the request has at most kMaxSmallRequestBytes.
  using Key = std::tuple<size_t, size_t, bool>;

  std::map<Key, RequestStatistics> requests;
  // The latency of small writes, by the index of the interval in which they were due.
  std::map<int64_t, Histogram> small_write_timeline;
  // From when an open-loop request was due and within the depth limits, until its submission.
  Histogram generator_lateness;
  // Requests that an overloaded run never submitted. `latency` has a lower bound for each.
  uint64_t unsubmitted_count = 0;

  uint64_t verified_read_count = 0;
  uint64_t read_back_bytes = 0;
  uint64_t mismatch_count = 0;
  std::string first_mismatch;
  uint64_t error_count = 0;  // Failed requests.
  std::string first_error;

  void Merge(const Measurement& other);
  nlohmann::json ToJson() const;
  static Measurement FromJson(const nlohmann::json& json);
};

}  // namespace cleat::bench
