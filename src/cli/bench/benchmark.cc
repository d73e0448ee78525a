#include "cli/bench/benchmark.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>
#include <thread>

#include "cli/bench/worker.h"

template <>
struct nlohmann::adl_serializer<cleat::Duration> {
  static void to_json(json& count_ns, cleat::Duration duration) { count_ns = duration.count(); }
  static void from_json(const json& count_ns, cleat::Duration& duration) {
    duration = cleat::Duration(count_ns.get<int64_t>());
  }
};

namespace cleat::bench {

// The fields that a worker needs for a load, once its volumes are prepared.
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SizeRange, min_bytes, max_bytes, weight)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Stream, name, operation, read_only_handles, pattern, region,
                                   sizes, alignment_bytes, arrival, share, depth, batch_size,
                                   start_delay, burst_factor, burst_duration, group_commit_bytes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Workload, streams, rate, duration, warmup, reader_count,
                                   volume_skew, chunk_skew, block_skew)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(GeneratorOptions, seed, spin_time, backlog_timeout,
                                   timeline_interval)

namespace {

using Json = nlohmann::json;
using WorkerProcesses = std::vector<std::unique_ptr<ChildProcess>>;

// Time for every worker to receive the start time and to build its schedule.
constexpr Duration kStartDelay = 100ms;

// After each phase a worker sends an object, which has the key "error" if the phase failed. The
// parent starts the next phase once every worker has succeeded.
Result<Json> AwaitNextPhase(const Channel& channel, const Json& result) {
  CLEAT_RETURN_IF_ERROR(channel.Send(result));
  return channel.Receive();
}

// `options` is the object that `worker` refers to. A null request selects the read-back, whose
// result is returned.
Result<Json> RunWorkerPhases(Worker& worker, BenchmarkOptions& options, const Channel& channel) {
  CLEAT_RETURN_IF_ERROR(worker.InspectVolumes());
  CLEAT_RETURN_IF_ERROR(AwaitNextPhase(channel, Json::object()));
  CLEAT_RETURN_IF_ERROR(worker.PrepareVolumes());
  CLEAT_ASSIGN_OR_RETURN(Json request, AwaitNextPhase(channel, Json::object()));
  while (!request.is_null()) {
    request.at("workload").get_to(options.workload);
    request.at("generator").get_to(options.generator);
    CLEAT_RETURN_IF_ERROR(worker.CheckWorkloadFits());
    const Measurement& measurement = worker.RunLoad(TimePoint(request.at("start").get<Duration>()));
    CLEAT_ASSIGN_OR_RETURN(request, AwaitNextPhase(channel, measurement.ToJson()));
  }
  return worker.ReadBackVolumes().ToJson();
}

Result<WorkerProcesses> StartWorkers(const BenchmarkOptions& options,
                                     const BackendFactory& create_backend) {
  const size_t count = GetWorkerCount(options);
  WorkerProcesses workers;
  for (size_t index = 0; index < count; ++index) {
    const auto run_phases = [&](const Channel& channel) -> Result<Json> {
      CLEAT_ASSIGN_OR_RETURN(std::unique_ptr<Backend> backend, create_backend());
      BenchmarkOptions current_options = options;
      Worker worker(current_options, index, count, std::move(backend));
      return RunWorkerPhases(worker, current_options, channel);
    };
    // The parent kills a worker after its last message, so the volumes are closed before that.
    const auto run_worker = [&](const Channel& channel) {
      const Result<Json> result = run_phases(channel);
      std::ignore =
          channel.Send(result.ok() ? *result : Json{{"error", result.status().message()}});
    };
    CLEAT_ASSIGN_OR_RETURN(auto worker, ChildProcess::Start(run_worker));
    workers.push_back(std::move(worker));
  }
  return workers;
}

Status AddWorkerContext(const ChildProcess& worker, const Status& status) {
  return status.WithContext(fmt::format("worker process {}", worker.pid()));
}

Result<Json> ReceivePhaseResult(const ChildProcess& worker) {
  Result<Json> result = worker.channel().Receive();
  if (!result.ok()) return AddWorkerContext(worker, result.status());
  if (!result->contains("error")) return result;
  return Status(StatusCode::kIoError, "{}", result->at("error").get<std::string>());
}

Status FinishPhase(const WorkerProcesses& workers) {
  for (const auto& worker : workers) CLEAT_RETURN_IF_ERROR(ReceivePhaseResult(*worker));
  return {};
}

Result<Measurement> ReceiveMeasurement(const WorkerProcesses& workers) {
  Measurement measurement;
  for (const auto& worker : workers) {
    CLEAT_ASSIGN_OR_RETURN(const Json result, ReceivePhaseResult(*worker));
    measurement.Merge(Measurement::FromJson(result));
  }
  return measurement;
}

Status StartPhase(const WorkerProcesses& workers, const Json& argument = nullptr) {
  for (const auto& worker : workers) {
    CLEAT_RETURN_IF_ERROR(AddWorkerContext(*worker, worker->channel().Send(argument)));
  }
  return {};
}

Status ValidateVolumeNames(const std::vector<std::string>& names) {
  if (names.empty()) return Status(StatusCode::kInvalidArgument, "a volume NAME is required");
  std::set<std::string_view> seen;
  for (const std::string& name : names) {
    if (!seen.insert(name).second) {
      return Status(StatusCode::kInvalidArgument, "volume '{}' is listed twice", name);
    }
  }
  return {};
}

}  // namespace

size_t GetWorkerCount(const BenchmarkOptions& options) {
  return std::min<size_t>(options.workload.process_count, options.volume_names.size());
}

Result<Benchmark> Benchmark::Prepare(const BenchmarkOptions& options,
                                     const BackendFactory& create_backend) {
  CLEAT_RETURN_IF_ERROR(ValidateVolumeNames(options.volume_names));
  CLEAT_RETURN_IF_ERROR(ValidateWorkload(options.workload));
  options.report_phase("inspect");
  CLEAT_ASSIGN_OR_RETURN(WorkerProcesses workers, StartWorkers(options, create_backend));
  CLEAT_RETURN_IF_ERROR(FinishPhase(workers));

  options.report_phase("prepare");
  CLEAT_RETURN_IF_ERROR(StartPhase(workers));
  CLEAT_RETURN_IF_ERROR(FinishPhase(workers));
  std::this_thread::sleep_until(
      std::chrono::system_clock::from_time_t(static_cast<time_t>(options.start_unix_seconds)));
  return Benchmark(std::move(workers), options.report_phase);
}

Result<Measurement> Benchmark::RunLoad(const Workload& workload,
                                       const GeneratorOptions& generator) {
  CLEAT_RETURN_IF_ERROR(ValidateWorkload(workload));
  report_phase_("warm-up");
  const TimePoint start = BenchClock::now() + kStartDelay;
  CLEAT_RETURN_IF_ERROR(StartPhase(workers_, {{"workload", workload},
                                              {"generator", generator},
                                              {"start", Duration(start.time_since_epoch())}}));
  std::this_thread::sleep_until(start + workload.warmup);
  report_phase_("measure");
  return ReceiveMeasurement(workers_);
}

Result<Measurement> Benchmark::ReadBack() {
  report_phase_("read-back");
  CLEAT_RETURN_IF_ERROR(StartPhase(workers_));
  return ReceiveMeasurement(workers_);
}

Result<Measurement> RunBenchmark(const BenchmarkOptions& options,
                                 const BackendFactory& create_backend) {
  CLEAT_ASSIGN_OR_RETURN(Benchmark benchmark, Benchmark::Prepare(options, create_backend));
  CLEAT_RETURN_IF_ERROR(benchmark.RunLoad(options.workload, options.generator));
  return benchmark.ReadBack();
}

Status GetVerdict(const Measurement& measurement) {
  if (measurement.mismatch_count > 0) {
    return Status(StatusCode::kCorruptData, "{} reads returned wrong data; the first: {}",
                  measurement.mismatch_count, measurement.first_mismatch);
  }
  if (measurement.error_count > 0) {
    return Status(StatusCode::kIoError, "the run ended after {} failed requests; the first: {}",
                  measurement.error_count, measurement.first_error);
  }
  return {};
}

}  // namespace cleat::bench
