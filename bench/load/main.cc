// The load generator of bench/run.py: `cleat bench` for several loads on the same volumes, which
// are prefilled once and read back once.
//
// It prints "ready" once the volumes are prepared. Each line of stdin then describes a load, as
// {"workload": FILE_OR_PRESET, "rate": N, "warmup_s": N, "duration_s": N}, and is answered with one
// line in the format of `cleat bench --json`. A rate of 0 keeps the workload's. The further key
// "timeline" has a pair for each 250 ms: its start in seconds, and the p99 of the small writes that
// were due in it, in milliseconds.

#include <cleat/cleat.h>

#include <iostream>
#include <nlohmann/json.hpp>
#include <random>

#include "cli/bench/benchmark.h"
#include "cli/bench/layout.h"
#include "cli/bench/report.h"
#include "common/program.h"
#include "load/front_end.h"

namespace cleat::bench {
namespace {

constexpr Duration kRequestTimeout = 60s;
// Short, because sweeps overload the cluster on purpose.
constexpr Duration kBacklogTimeout = 500ms;
constexpr Duration kTimelineInterval = 250ms;

struct Arguments {
  std::string config_path;
  std::vector<std::string> volume_names;
  std::string workload_name;
  uint64_t working_set_mib = 0;
  bool skip_prefill = false;
  bool disable_polling = false;
  bool skip_verification = false;
  std::string nbd_socket_path;
  bool shares_connection = false;
  std::string file_directory;
  std::string file_socket_path;
  uint64_t file_count = 1;
};

Result<Workload> LoadWorkload(const std::string& file_or_preset) {
  CLEAT_ASSIGN_OR_RETURN(const std::string text, LoadWorkloadText(file_or_preset));
  return ParseWorkload(text, file_or_preset);
}

Duration GetSeconds(const nlohmann::json& request, const char* key) {
  return std::chrono::round<Duration>(std::chrono::duration<double>(request.at(key).get<double>()));
}

Result<std::unique_ptr<Backend>> CreateBackend(const Arguments& arguments,
                                               const Workload& workload) {
  if (!arguments.config_path.empty()) {
    return CreateCleatBackend(arguments.config_path, kRequestTimeout);
  }
  const auto open_front_end = [&](FrontEnd::CompletionHandler complete) {
    if (!arguments.file_socket_path.empty()) {
      return AttachToFileDaemon(arguments.file_socket_path, arguments.file_count,
                                std::move(complete));
    }
    return arguments.nbd_socket_path.empty()
               ? OpenFiles(arguments.file_directory, arguments.file_count, std::move(complete))
               : ConnectToNbd(arguments.nbd_socket_path, arguments.shares_connection, complete);
  };
  return CreateFrontEndBackend(open_front_end, GetLogRange(workload).end());
}

Status RunRequestedLoad(Benchmark& benchmark, BenchmarkOptions options,
                        const nlohmann::json& request, bool skip_verification) {
  Workload& workload = options.workload;
  const uint64_t working_set_bytes = workload.working_set_bytes;
  CLEAT_ASSIGN_OR_RETURN(workload, LoadWorkload(request.at("workload")));
  if (request.at("rate") != 0) workload.rate = request.at("rate");
  workload.working_set_bytes = working_set_bytes;
  workload.warmup = GetSeconds(request, "warmup_s");
  workload.duration = GetSeconds(request, "duration_s");
  options.generator = {.seed = std::random_device()(),
                       .backlog_timeout = kBacklogTimeout,
                       .timeline_interval = kTimelineInterval};
  CLEAT_ASSIGN_OR_RETURN(Measurement measurement, benchmark.RunLoad(workload, options.generator));
  if (skip_verification) measurement.mismatch_count = 0;
  CLEAT_RETURN_IF_ERROR(GetVerdict(measurement));
  nlohmann::ordered_json report = MakeReport(options, measurement, /*include_histograms=*/false);
  report["timeline"] = nlohmann::ordered_json::array();
  for (const auto& [index, latency] : measurement.small_write_timeline) {
    report["timeline"].push_back(
        {index * kTimelineInterval / 1.0s, latency.GetPercentile(99) / 1.0ms});
  }
  std::cout << report << '\n' << std::flush;
  return {};
}

Status RunLoads(const Arguments& arguments) {
  if (arguments.disable_polling) cleat_set_spin_limit(0);
  BenchmarkOptions options{.volume_names = arguments.volume_names, .overwrite = true};
  CLEAT_ASSIGN_OR_RETURN(options.workload, LoadWorkload(arguments.workload_name));
  options.workload.working_set_bytes = arguments.working_set_mib * kMiB;
  options.workload.prefill = !arguments.skip_prefill;
  options.report_phase = [](std::string_view phase) { fmt::print(stderr, "phase: {}\n", phase); };
  CLEAT_ASSIGN_OR_RETURN(Benchmark benchmark, Benchmark::Prepare(options, [&] {
                           return CreateBackend(arguments, options.workload);
                         }));
  std::cout << "ready\n" << std::flush;
  for (std::string line; std::getline(std::cin, line);) {
    CLEAT_RETURN_IF_ERROR(RunRequestedLoad(benchmark, options, nlohmann::json::parse(line),
                                           arguments.skip_verification));
  }
  if (arguments.skip_verification) return {};
  CLEAT_ASSIGN_OR_RETURN(const Measurement measurement, benchmark.ReadBack());
  return GetVerdict(measurement);
}

}  // namespace
}  // namespace cleat::bench

cleat::Status cleat::RunProgram(CLI::App& app, int argc, char** argv) {
  bench::Arguments arguments;
  app.description("Runs the loads that stdin describes. Overwrites the volumes without a check");
  app.add_option("NAME", arguments.volume_names, "Volumes")->required();
  CLI::App& interface = *app.add_option_group("Interface")->require_option(1);
  interface.add_option("--config", arguments.config_path, "Client configuration, for the C API");
  interface.add_option("--nbd-socket", arguments.nbd_socket_path, "Of the one volume's NBD server");
  interface.add_option("--directory", arguments.file_directory, "Holds the one volume as files");
  interface.add_option("--file-socket", arguments.file_socket_path,
                       "Of the one volume's `cleat files`");
  app.add_flag("--one-connection", arguments.shares_connection, "For all requests to NBD");
  app.add_option("--file-count", arguments.file_count, "Of the data files");
  app.add_flag("--no-verify", arguments.skip_verification, "For a peer with weaker guarantees");
  app.add_option("--workload", arguments.workload_name, "Decides the layout")->required();
  app.add_option("--working-set-mib", arguments.working_set_mib, "Of all volumes")->required();
  app.add_flag("--no-prefill", arguments.skip_prefill, "Discard the working set instead");
  app.add_flag("--no-polling", arguments.disable_polling, "Sleep while waiting for completions");
  app.parse(argc, argv);
  return bench::RunLoads(arguments);
}
