#include <nlohmann/json.hpp>
#include <random>

#include "cli/admin_session.h"
#include "cli/bench/benchmark.h"
#include "cli/bench/report.h"
#include "cli/command.h"
#include "client/allocated_blocks.h"
#include "client/api/c_api_support.h"
#include "client/client_thread.h"
#include "rpc/admin_methods.h"

namespace cleat::bench {
namespace {

struct BenchArguments {
  BenchmarkOptions benchmark;
  std::string workload_name = "database";
  // Each replaces a value of the workload if its option is present.
  std::vector<std::function<void(Workload&)>> overrides;
  Duration request_timeout = 60s;
  bool include_histograms = false;
  bool print_workload = false;
};

// A uint64_t field is a size.
template <typename T>
void AddOverride(Command command, BenchArguments& arguments, const std::string& name,
                 T Workload::* field, const std::string& description) {
  T& value = command.MakeOptions<T>();
  const Option option = [&] {
    if constexpr (std::is_same_v<T, uint64_t>) {
      return command.AddSizeOption(name, value, description);
    } else {
      return command.AddOption(name, value, description);
    }
  }();
  arguments.overrides.push_back([option, field, &value](Workload& workload) {
    if (option.IsPresent()) workload.*field = value;
  });
}

Result<OpenCondition> FetchOpenCondition(const GlobalOptions& global,
                                         const std::string& volume_name) {
  proto::GetVolumeRequest request;
  request.set_name(volume_name);
  CLEAT_ASSIGN_OR_RETURN(const proto::VolumeInfo info, CallController(global, kGetVolume, request));
  return OpenCondition{{info.volume().volume_id()}, info.volume().writer_epoch()};
}

Result<cleat_volume*> OpenWriterConditionally(cleat_client& client, const std::string& name,
                                              Duration timeout, OpenCondition& condition) {
  CLEAT_ASSIGN_OR_RETURN(auto volume, GetClientThread(client).OpenVolume(name, AccessMode::kWriter,
                                                                         timeout, condition));
  condition = {volume->GetId(), volume->GetWriterEpoch()};
  return MakeVolumeHandle(client, std::move(volume), timeout);
}

Result<bool> SearchAllocatedBlocks(cleat_client& client, const std::string& name,
                                   Duration timeout) {
  CLEAT_ASSIGN_OR_RETURN(auto volume,
                         GetClientThread(client).OpenVolume(name, AccessMode::kReader, timeout));
  IoThread& thread = GetClientThread(client).GetIoThread();
  Result<bool> result = RunTaskAndWait(
      thread, [&] { return HasAllocatedBlocks(thread.GetRuntime().clock, *volume); });
  thread.RunAndWait([&] { volume.reset(); });
  return result;
}

Status RunBench(const GlobalOptions& global, BenchArguments& arguments) {
  CLEAT_ASSIGN_OR_RETURN(const std::string text, LoadWorkloadText(arguments.workload_name));
  BenchmarkOptions& options = arguments.benchmark;
  CLEAT_ASSIGN_OR_RETURN(options.workload, ParseWorkload(text, arguments.workload_name));
  if (arguments.print_workload) {
    fmt::print("{}", text);
    return {};
  }
  for (const auto& apply_override : arguments.overrides) apply_override(options.workload);
  if (options.generator.seed == 0) options.generator.seed = std::random_device()();
  if (arguments.include_histograms) options.generator.timeline_interval = 1s;
  options.report_phase = [](std::string_view phase) { fmt::print(stderr, "phase: {}\n", phase); };
  options.fetch_open_condition = std::bind_front(FetchOpenCondition, global);

  CLEAT_ASSIGN_OR_RETURN(const Measurement measurement, RunBenchmark(options, [&] {
                           return CreateCleatBackend(
                               global.config, arguments.request_timeout,
                               {OpenWriterConditionally, SearchAllocatedBlocks});
                         }));
  const nlohmann::ordered_json report =
      MakeReport(options, measurement, arguments.include_histograms);
  fmt::print("{}", global.json ? report.dump() + "\n" : FormatReport(report));
  return GetVerdict(measurement);
}

void DefineBench(Command cleat) {
  const Command command = cleat.AddSubcommand(
      "bench", "Measure latency and throughput, and verify every read. Overwrites the volumes");
  auto& arguments = command.MakeOptions<BenchArguments>();
  BenchmarkOptions& options = arguments.benchmark;
  command.AddOption("NAME", options.volume_names, "Volumes: new, or used only by this command");
  command
      .AddOption("--workload", arguments.workload_name,
                 "TOML file, or preset: database, commit-log, flood, t1 to t12, t10-peak, t16, t21")
      .SetValueName("FILE_OR_PRESET");
  AddOverride(command, arguments, "--rate", &Workload::rate,
              "Open-loop requests per second over all volumes (the presets count writes)");
  AddOverride(command, arguments, "--duration", &Workload::duration, "Measured time");
  AddOverride(command, arguments, "--warmup", &Workload::warmup, "Load before the measured time");
  AddOverride(command, arguments, "--processes", &Workload::process_count,
              "Client processes, at most one per volume");
  AddOverride(command, arguments, "--working-set", &Workload::working_set_bytes,
              "Bytes in use over all volumes");
  bool& skip_prefill = command.MakeOptions<bool>();
  command.AddOption("--no-prefill", skip_prefill, "Discard the working set instead of writing it");
  arguments.overrides.emplace_back(
      [&skip_prefill](Workload& workload) { workload.prefill &= !skip_prefill; });
  command.AddOption("--overwrite", options.overwrite, "Run even if a volume holds other data");
  command.AddOption("--timeout", arguments.request_timeout, "Timeout of each request");
  command.AddOption("--spin", options.generator.spin_time,
                    "Time before a due request in which the generator polls without sleeping");
  command.AddOption("--seed", options.generator.seed,
                    "Seed for due times and offsets (default random)");
  command.AddOption("--start-time", options.start_unix_seconds,
                    "Unix time at which the warm-up begins, to align runs on several machines");
  command.AddOption("--histograms", arguments.include_histograms,
                    "Include mergeable histograms in the JSON report");
  command.AddOption("--print-workload", arguments.print_workload,
                    "Print the workload's TOML text and exit");
  command.SetAction(
      [&arguments](const GlobalOptions& global) { return RunBench(global, arguments); });
}

const CommandRegistration kRegistration(DefineBench);

}  // namespace
}  // namespace cleat::bench
