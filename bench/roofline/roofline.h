#pragma once

// Microbenchmarks of the machine and of src/io, without replication or storage.

#include <filesystem>
#include <functional>
#include <memory>
#include <vector>

#include "io/io_thread.h"

namespace cleat {

struct RooflineOptions {
  std::filesystem::path directory;  // Exists, and is private to this run.
  uint64_t payload_bytes = 16 * kKiB;
  Duration duration = 1s;
  size_t depth = 1;
  double rate_per_second = 0;  // Poisson arrivals for each loop. Zero selects a closed loop.
  size_t loop_count = 1;       // Independent client and server pairs, or independent writers.
  size_t bulk_depth = 0;       // Concurrent 512 KiB operations beside the measured ones.
  bool group_commit = false;   // One write in flight, of all payloads that waited for it.
  IoOptions io = {.submits_directly = true};
};

struct Measurement {
  std::vector<Duration> latencies;
  uint64_t bulk_bytes = 0;
  Duration cpu_time{};  // Covers the whole process.
};

inline constexpr uint64_t kBulkPayloadBytes = 512 * kKiB;

// One client of an operation. Its methods, and its destructor, run on its thread.
class Workload {
 public:
  virtual ~Workload() = default;
  virtual Task<Status> StartOperation(bool is_bulk) = 0;
};

struct WorkloadLoop {
  std::unique_ptr<IoThread> thread;
  std::unique_ptr<Workload> workload;

  ~WorkloadLoop() {
    if (thread) thread->RunAndWait([this] { workload.reset(); });
  }
};

// Runs all loops at once, after a warm-up.
Result<Measurement> MeasureLoops(const RooflineOptions& options, std::span<WorkloadLoop> loops);
// Calls a blocking `operation` repeatedly on this thread, after a warm-up.
Result<Measurement> MeasureCalls(const RooflineOptions& options,
                                 const std::function<Status()>& operation);

// A request with the payload and a 64-byte response, on loopback.
Result<Measurement> MeasureBlockingRoundTrip(const RooflineOptions& options);
Result<Measurement> MeasureRoundTrip(const RooflineOptions& options, bool uses_tls);
// Starts a loop whose operation is a durable overwrite of the prewritten file `name`.
Status StartLogWriter(const RooflineOptions& options, const std::string& name, WorkloadLoop& loop);
// A new TLS connection and one round trip. All loops connect to one listener.
Result<Measurement> MeasureHandshake(const RooflineOptions& options);
// A durable overwrite of a prewritten file.
Result<Measurement> MeasureBlockingWrite(const RooflineOptions& options);
Result<Measurement> MeasureDurableWrite(const RooflineOptions& options);

}  // namespace cleat
