#pragma once

#include <functional>
#include <string>
#include <vector>

#include "cli/bench/backend.h"
#include "cli/bench/child_process.h"
#include "cli/bench/load_generator.h"
#include "cli/bench/measurement.h"
#include "cli/bench/workload.h"

namespace cleat::bench {

struct BenchmarkOptions {
  // In descending order of load, if the workload has volume skew.
  std::vector<std::string> volume_names;
  Workload workload;
  GeneratorOptions generator;
  bool overwrite = false;
  // Returns the present ID and writer epoch of the named volume. Called in the worker processes.
  std::function<Result<OpenCondition>(const std::string&)> fetch_open_condition = [](const auto&) {
    return OpenCondition();
  };
  uint64_t start_unix_seconds = 0;  // The warm-up begins no earlier.
  // Receives "inspect", "prepare", "warm-up", "measure" and "read-back" as each phase begins.
  std::function<void(std::string_view)> report_phase = [](std::string_view) {};
};

// A volume has one writer, so there is at most one process per volume.
size_t GetWorkerCount(const BenchmarkOptions& options);

// Volumes with known contents, on which loads run one after another in forked worker processes.
// A method fails if its phase could not start. Later failures are in the measurement, whose counts
// of reads, mismatches and errors cover all phases so far; see GetVerdict.
class Benchmark {
 public:
  // `options.workload` decides the layout and the handles. The caller must be single-threaded.
  static Result<Benchmark> Prepare(const BenchmarkOptions& options,
                                   const BackendFactory& create_backend);

  // The requests and readers of `workload` must fit the prepared volumes.
  Result<Measurement> RunLoad(const Workload& workload, const GeneratorOptions& generator);
  // Verifies the working set. The result includes the last load's. Call it last.
  Result<Measurement> ReadBack();

 private:
  Benchmark(std::vector<std::unique_ptr<ChildProcess>> workers,
            std::function<void(std::string_view)> report_phase)
      : workers_(std::move(workers)), report_phase_(std::move(report_phase)) {}

  std::vector<std::unique_ptr<ChildProcess>> workers_;
  std::function<void(std::string_view)> report_phase_;
};

// A Benchmark with the one load of `options`.
Result<Measurement> RunBenchmark(const BenchmarkOptions& options,
                                 const BackendFactory& create_backend);

// Fails if any read returned wrong data or any request failed.
Status GetVerdict(const Measurement& measurement);

}  // namespace cleat::bench
