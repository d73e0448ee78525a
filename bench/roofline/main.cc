#include <algorithm>
#include <cmath>
#include <cstdlib>
#include <nlohmann/json.hpp>

#include "base/parse.h"
#include "common/program.h"
#include "roofline.h"

namespace cleat {
namespace {

using Json = nlohmann::ordered_json;

struct Benchmark {
  std::string name;
  bool polling;
  std::function<Result<Measurement>(const RooflineOptions&)> measure;
};

std::vector<Benchmark> ListBenchmarks() {
  const auto plaintext = [](const RooflineOptions& options) {
    return MeasureRoundTrip(options, false);
  };
  const auto tls = [](const RooflineOptions& options) { return MeasureRoundTrip(options, true); };
  return {{"round_trip_blocking", false, MeasureBlockingRoundTrip},
          {"round_trip_plaintext_sleeping", false, plaintext},
          {"round_trip_plaintext_polling", true, plaintext},
          {"round_trip_tls_sleeping", false, tls},
          {"round_trip_tls_polling", true, tls},
          {"handshake", false, MeasureHandshake},
          {"durable_write_blocking", false, MeasureBlockingWrite},
          {"durable_write_sleeping", false, MeasureDurableWrite},
          {"durable_write_polling", true, MeasureDurableWrite}};
}

double ToMicroseconds(Duration duration) { return static_cast<double>(duration / 100ns) / 10; }

Json Summarize(Measurement measurement, Duration duration) {
  std::vector<Duration>& latencies = measurement.latencies;
  std::ranges::sort(latencies);
  const int64_t count = std::ssize(latencies);
  if (count == 0) return {{"operations_per_second", 0}};
  const double seconds = std::chrono::duration<double>(duration).count();
  return {{"p50_us", ToMicroseconds(latencies[count / 2])},
          {"p99_us", ToMicroseconds(latencies[count * 99 / 100])},
          {"p999_us", ToMicroseconds(latencies[count * 999 / 1000])},
          {"operations_per_second", std::llround(static_cast<double>(count) / seconds)},
          {"cpu_us_per_operation", ToMicroseconds(measurement.cpu_time / count)},
          {"bulk_mib_per_second",
           std::llround(static_cast<double>(measurement.bulk_bytes) / kMiB / seconds)}};
}

Result<Json> RunBenchmarks(RooflineOptions options, const std::string& filter) {
  Json report;
  for (const Benchmark& benchmark : ListBenchmarks()) {
    if (benchmark.name.find(filter) == std::string::npos) continue;
    options.io.polling = benchmark.polling;
    CLEAT_ASSIGN_OR_RETURN(Measurement measurement, benchmark.measure(options));
    report[benchmark.name] = Summarize(std::move(measurement), options.duration);
  }
  if (!report.is_null()) return report;
  return Status(StatusCode::kInvalidArgument, "no benchmark name contains \"{}\"", filter);
}

Result<Json> RunInTemporaryDirectory(RooflineOptions options, const std::string& filter) {
  if (options.payload_bytes == 0 || options.payload_bytes > kMaxRequestBytes) {
    return Status(StatusCode::kInvalidArgument, "--size is {} bytes; expected 1 to {}",
                  options.payload_bytes, kMaxRequestBytes);
  }
  std::string directory = options.directory / "cleat-roofline-XXXXXX";
  if (mkdtemp(directory.data()) == nullptr) return Status::FromErrno(errno, "create " + directory);
  options.directory = directory;
  Result<Json> report = RunBenchmarks(std::move(options), filter);
  std::filesystem::remove_all(directory);
  return report;
}

template <typename T>
void AddParsedOption(CLI::App& app, const std::string& name, T& value,
                     Result<T> (*parse)(std::string_view), const std::string& description) {
  const auto assign = [name, &value, parse](const std::string& text) {
    const Result<T> parsed = parse(text);
    if (!parsed.ok()) throw CLI::ValidationError(name, std::string(parsed.status().message()));
    value = *parsed;
  };
  app.add_option_function<std::string>(name, assign, description);
}

}  // namespace

Status RunProgram(CLI::App& app, int argc, char** argv) {
  RooflineOptions options = {.directory = "/dev/shm"};
  std::string filter;
  app.description(
      "Measures loopback round trips and durable writes, and prints JSON. The *_blocking "
      "benchmarks use plain system calls at depth 1, and only --directory, --size and --duration.");
  app.add_option("--directory", options.directory, "File system to write to (default /dev/shm)");
  app.add_option("--filter", filter, "Run only the benchmarks whose names contain this text");
  AddParsedOption(app, "--size", options.payload_bytes, ParseSize, "Payload size (default 16KiB)");
  AddParsedOption(app, "--duration", options.duration, ParseDuration, "Of each benchmark (1s)");
  AddParsedOption(app, "--disk-latency", options.io.disk_latency, ParseDuration, "To inject");
  AddParsedOption(app, "--network-latency", options.io.network_latency, ParseDuration, "To inject");
  app.add_option("--depth", options.depth, "Closed-loop depth")->check(CLI::Range(1, 4096));
  app.add_option("--rate", options.rate_per_second, "Open-loop operations per second per loop")
      ->check(CLI::Range(1.0, 1e7));
  app.add_option("--loops", options.loop_count, "Independent clients")->check(CLI::Range(1, 256));
  app.add_option("--bulk-depth", options.bulk_depth, "Concurrent 512 KiB operations per loop")
      ->check(CLI::Range(0, 64));
  app.add_flag("--group-commit", options.group_commit, "Combine durable writes, as a log does");
  app.parse(argc, argv);

  CLEAT_ASSIGN_OR_RETURN(const Json report, RunInTemporaryDirectory(options, filter));
  fmt::print("{}\n", report.dump(2));
  return {};
}

}  // namespace cleat
