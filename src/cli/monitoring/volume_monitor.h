#pragma once

#include "cli/command.h"
#include "cli/monitoring/metrics_endpoint.h"
#include "client/volume.h"

namespace cleat {

// The HTTP endpoints of `cleat nbd` and `cleat mount`: the volume's requests, as its client sees
// them. For the main thread.
class VolumeMonitor {
 public:
  // Only the I/O thread uses them.
  struct Counters {
    BucketCounts write_latency;
    BucketCounts discard_latency;
    BucketCounts read_latency;
    uint64_t failed_request_count = 0;
    uint64_t pending_request_count = 0;
    Status readiness{StatusCode::kUnavailable, "the volume is not open"};
  };

  class Probe;

  // Adds --metrics-listen.
  static void AddOption(const Command& command, std::string& address);

  // `thread` is the volume's, and must outlive the monitor.
  VolumeMonitor(IoThread& thread, MetricsEndpoint::Identity identity)
      : thread_(thread), endpoint_(std::move(identity)) {}

  // Does nothing if `address` is empty.
  Status Start(const std::string& address);
  // Returns `volume` itself unless the monitor has started. The result must not outlive it.
  std::unique_ptr<Volume> Attach(std::unique_ptr<Volume> volume);

 private:
  Task<ProcessSnapshot> ProbeAndTakeSnapshot();
  ProcessSnapshot TakeSnapshot() const;

  IoThread& thread_;
  bool is_started_ = false;
  Counters counters_;
  std::vector<std::weak_ptr<Probe>> probes_;  // Only the I/O thread uses them.
  MetricsEndpoint endpoint_;
};

}  // namespace cleat
