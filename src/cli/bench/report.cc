#include "cli/bench/report.h"

#include <nlohmann/json.hpp>

#include "base/parse.h"

namespace cleat::bench {
namespace {

using Json = nlohmann::ordered_json;
using Filter = std::function<bool(const Stream& stream, bool is_small)>;

constexpr int kReportVersion = 1;

double ToSeconds(Duration value) { return std::chrono::duration<double>(value).count(); }
double ToMicroseconds(Duration value) { return static_cast<double>(value.count()) / 1000; }

Json SummarizeHistogram(const Histogram& histogram) {
  return {{"p50", ToMicroseconds(histogram.GetPercentile(50))},
          {"p99", ToMicroseconds(histogram.GetPercentile(99))},
          {"p99.9", ToMicroseconds(histogram.GetPercentile(99.9))},
          {"max", ToMicroseconds(histogram.max())}};
}

class ClassSummarizer {
 public:
  ClassSummarizer(const BenchmarkOptions& options, const Measurement& measurement,
                  bool include_histograms)
      : options_(&options), measurement_(&measurement), include_histograms_(include_histograms) {}

  // Sets `classes[name]` to the summary of the requests that `filter` selects, if there are any.
  void AddClass(Json& classes, const std::string& name, const Filter& filter) const {
    RequestStatistics total;
    std::map<size_t, Histogram> latency_by_volume;
    for (const auto& [key, statistics] : measurement_->requests) {
      const auto [volume_index, stream_index, is_small] = key;
      if (!filter(options_->workload.streams[stream_index], is_small)) continue;
      total.Merge(statistics);
      latency_by_volume[volume_index].Merge(statistics.latency);
    }
    if (latency_by_volume.empty()) return;

    const double seconds = ToSeconds(options_->workload.duration);
    Json& summary = classes[name];
    summary = {{"count", total.latency.count()},
               {"requests_per_second", static_cast<double>(total.completed_count) / seconds},
               {"bytes_per_second", static_cast<double>(total.completed_bytes) / seconds},
               {"latency_us", SummarizeHistogram(total.latency)},
               {"service_time_us", SummarizeHistogram(total.service_time)},
               {"worst_volume", SummarizeWorstVolume(latency_by_volume)}};
    if (include_histograms_) summary["latency_histogram_ns"] = total.latency.ToJson();
  }

 private:
  Json SummarizeWorstVolume(const std::map<size_t, Histogram>& latency_by_volume) const {
    const auto& [index, latency] = *std::ranges::max_element(
        latency_by_volume, {}, [](const auto& entry) { return entry.second.GetPercentile(99); });
    return {{"name", options_->volume_names[index]},
            {"count", latency.count()},
            {"latency_us", SummarizeHistogram(latency)}};
  }

  const BenchmarkOptions* options_;
  const Measurement* measurement_;
  bool include_histograms_;
};

std::string FormatPercentiles(const Json& summary) {
  std::string text;
  for (const Json& microseconds : summary) {
    text += fmt::format(" {:9.3f}", microseconds.get<double>() / 1000);
  }
  return text;
}

std::string FormatClassRows(const Json& classes, std::string_view prefix, bool show_worst_volume) {
  std::string text;
  for (const auto& [name, summary] : classes.items()) {
    text += fmt::format("{:<20} {:10.0f} {:8.1f}{}", std::string(prefix) + name,
                        summary.at("requests_per_second").get<double>(),
                        summary.at("bytes_per_second").get<double>() / kMiB,
                        FormatPercentiles(summary.at("latency_us")));
    if (show_worst_volume) {
      const Json& worst = summary.at("worst_volume");
      text += fmt::format("  {:.3f} ({})", worst.at("latency_us").at("p99").get<double>() / 1000,
                          worst.at("name").get<std::string>());
    }
    text += '\n';
  }
  return text;
}

}  // namespace

Json MakeReport(const BenchmarkOptions& options, const Measurement& measurement,
                bool include_histograms) {
  const ClassSummarizer summarizer(options, measurement, include_histograms);
  Json streams = Json::object();
  for (const Stream& selected : options.workload.streams) {
    summarizer.AddClass(streams, selected.name,
                        [&selected](const Stream& stream, bool) { return &stream == &selected; });
  }
  Json totals = Json::object();
  summarizer.AddClass(totals, "small_writes", [](const Stream& stream, bool is_small) {
    return stream.operation == Operation::kWrite && is_small;
  });
  summarizer.AddClass(totals, "writes", [](const Stream& stream, bool) {
    return stream.operation == Operation::kWrite;
  });
  summarizer.AddClass(totals, "reads", [](const Stream& stream, bool) {
    return stream.operation == Operation::kRead;
  });
  const double stall_us = totals.value(Json::json_pointer("/writes/service_time_us/max"), 0.0);
  Json report = {{"version", kReportVersion},
                 {"ok", GetVerdict(measurement).ok()},
                 {"volume_count", options.volume_names.size()},
                 {"process_count", GetWorkerCount(options)},
                 {"rate", options.workload.rate},
                 {"duration_s", ToSeconds(options.workload.duration)},
                 {"working_set_bytes", options.workload.working_set_bytes},
                 {"seed", options.generator.seed},
                 {"streams", streams},
                 {"totals", totals},
                 {"longest_write_stall_ms", stall_us / 1000},
                 {"generator_lateness_us", SummarizeHistogram(measurement.generator_lateness)},
                 {"unsubmitted_count", measurement.unsubmitted_count},
                 {"error_count", measurement.error_count},
                 {"verified_read_count", measurement.verified_read_count},
                 {"read_back_bytes", measurement.read_back_bytes},
                 {"mismatch_count", measurement.mismatch_count}};
  if (!include_histograms) return report;
  for (const auto& [index, latency] : measurement.small_write_timeline) {
    report["small_write_timeline"].push_back(
        {{"start_s", ToSeconds(index * options.generator.timeline_interval)},
         {"latency_histogram_ns", latency.ToJson()}});
  }
  return report;
}

std::string FormatReport(const Json& report) {
  const auto get_count = [&report](const char* key) { return report.at(key).get<uint64_t>(); };
  const bool show_worst_volume = get_count("volume_count") > 1;
  std::string text = fmt::format("{:<20} {:>10} {:>8} {:>9} {:>9} {:>9} {:>9}{}\n", "CLASS",
                                 "REQUESTS/S", "MiB/S", "P50 ms", "P99 ms", "P99.9 ms", "MAX ms",
                                 show_worst_volume ? "  WORST VOLUME P99" : "");
  text += FormatClassRows(report.at("streams"), "", show_worst_volume);
  text += FormatClassRows(report.at("totals"), "all ", show_worst_volume);
  if (report.at("rate") > 0) {
    text += fmt::format("{:<40}{}\n", "generator lateness",
                        FormatPercentiles(report.at("generator_lateness_us")));
  }
  text += fmt::format("\nLongest write stall: {:.3f} ms\n",
                      report.at("longest_write_stall_ms").get<double>());
  if (get_count("unsubmitted_count") > 0) {
    text += fmt::format("Overload: {} requests were never submitted; latencies are lower bounds\n",
                        get_count("unsubmitted_count"));
  }
  return text + fmt::format(
                    "Verified {} reads, including a read-back of {}: {} mismatches, {} "
                    "failed requests\n",
                    get_count("verified_read_count"),
                    FormatApproximateSize(get_count("read_back_bytes")),
                    get_count("mismatch_count"), get_count("error_count"));
}

}  // namespace cleat::bench
