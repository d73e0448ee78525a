#include <ctime>
#include <future>

#include "io/run_task.h"
#include "roofline.h"

namespace cleat {
namespace {

constexpr Duration kWarmupTime = 200ms;
constexpr size_t kMaxOutstandingOperations = 4096;

Duration GetProcessCpuTime() {
  timespec time = {};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

class LoadGenerator {
 public:
  LoadGenerator(const RooflineOptions& options, WorkloadLoop& loop)
      : options_(options), runtime_(loop.thread->GetRuntime()), workload_(*loop.workload) {}

  Task<Result<Measurement>> Run(Duration duration) {
    end_time_ = runtime_.clock.Now() + duration;
    std::vector<Task<>> tasks;
    tasks.reserve(options_.bulk_depth + options_.depth);
    while (tasks.size() < options_.bulk_depth) tasks.push_back(RunClosedLoop(/*is_bulk=*/true));
    if (options_.rate_per_second > 0) {
      tasks.push_back(RunOpenLoop());
    } else {
      while (tasks.size() < options_.bulk_depth + options_.depth) {
        tasks.push_back(RunClosedLoop(/*is_bulk=*/false));
      }
    }
    for (const Task<>& task : tasks) co_await task;
    CLEAT_CO_RETURN_IF_ERROR(status_);
    co_return std::move(measurement_);
  }

 private:
  Task<> RunOperation(Instant due_time, bool is_bulk) {
    if (Status status = co_await workload_.StartOperation(is_bulk); !status.ok()) {
      status_ = std::move(status);
    } else if (is_bulk) {
      measurement_.bulk_bytes += kBulkPayloadBytes;
    } else {
      measurement_.latencies.push_back(runtime_.clock.Now() - due_time);
    }
  }

  Task<> RunClosedLoop(bool is_bulk) {
    while (status_.ok() && runtime_.clock.Now() < end_time_) {
      co_await RunOperation(runtime_.clock.Now(), is_bulk);
    }
  }

  // Latency counts from the time at which an operation was due.
  Task<> RunOpenLoop() {
    std::exponential_distribution<double> interval_ns(options_.rate_per_second / 1e9);
    std::vector<Task<>> operations(kMaxOutstandingOperations);
    Instant due_time = runtime_.clock.Now();
    for (size_t index = 0; status_.ok() && due_time < end_time_; ++index) {
      const Duration delay = due_time - runtime_.clock.Now();
      if (delay > 0ns) co_await Sleep(runtime_.clock, delay);
      Task<>& slot = operations[index % operations.size()];
      if (slot.IsRunning()) co_await slot;
      slot = RunOperation(due_time, /*is_bulk=*/false);
      due_time += Duration(static_cast<int64_t>(interval_ns(runtime_.random)));
    }
    for (const Task<>& operation : operations) {
      if (operation.IsRunning()) co_await operation;
    }
  }

  const RooflineOptions& options_;
  Runtime& runtime_;
  Workload& workload_;
  Instant end_time_;
  Status status_;
  Measurement measurement_;
};

Result<Measurement> RunLoops(const RooflineOptions& options, std::span<WorkloadLoop> loops,
                             Duration duration) {
  const Duration start_cpu_time = GetProcessCpuTime();
  std::vector<std::future<Result<Measurement>>> results;
  for (WorkloadLoop& loop : loops) {
    results.push_back(std::async(std::launch::async, [&] {
      LoadGenerator generator(options, loop);
      return RunTaskAndWait(*loop.thread, [&] { return generator.Run(duration); });
    }));
  }
  Measurement total;
  for (auto& result : results) {
    CLEAT_ASSIGN_OR_RETURN(const Measurement part, result.get());
    total.latencies.insert(total.latencies.end(), part.latencies.begin(), part.latencies.end());
    total.bulk_bytes += part.bulk_bytes;
  }
  total.cpu_time = GetProcessCpuTime() - start_cpu_time;
  return total;
}

Result<Measurement> RunCalls(const std::function<Status()>& operation, Duration duration) {
  using SteadyClock = std::chrono::steady_clock;
  const Duration start_cpu_time = GetProcessCpuTime();
  Measurement measurement;
  for (auto start = SteadyClock::now(), end = start + duration; start < end;
       start = SteadyClock::now()) {
    CLEAT_RETURN_IF_ERROR(operation());
    measurement.latencies.push_back(SteadyClock::now() - start);
  }
  measurement.cpu_time = GetProcessCpuTime() - start_cpu_time;
  return measurement;
}

}  // namespace

Result<Measurement> MeasureLoops(const RooflineOptions& options, std::span<WorkloadLoop> loops) {
  CLEAT_RETURN_IF_ERROR(RunLoops(options, loops, kWarmupTime));
  return RunLoops(options, loops, options.duration);
}

Result<Measurement> MeasureCalls(const RooflineOptions& options,
                                 const std::function<Status()>& operation) {
  CLEAT_RETURN_IF_ERROR(RunCalls(operation, kWarmupTime));
  return RunCalls(operation, options.duration);
}

}  // namespace cleat
