#pragma once

#include <chrono>
#include <condition_variable>
#include <deque>
#include <future>
#include <mutex>
#include <optional>
#include <thread>

#include "cli/daemon/daemon_process.h"
#include "cli/daemon/disk_threads.h"
#include "cli/monitoring/daemon_metrics.h"

namespace cleat {

// Runs the node of each disk from a thread of its own, and restarts one that cannot run. Once no
// disk can, it reports a fatal error. No method waits for a hung disk for good. Thread-safe.
class DiskSupervisor {
 public:
  // `config` and `process` outlive it. `release_ports` runs before it ends the process, whose
  // descriptors stay open for as long as one of its threads is blocked on a disk.
  DiskSupervisor(const ChunkserverConfig& config, DaemonProcess& process, Callback<> release_ports);
  // Stops the nodes, after a handover of their primaries. If a disk hangs, ends the process with
  // exit status 1.
  ~DiskSupervisor();

  // Waits briefly until a disk has its lock and its port. Fails if no disk can run.
  Status WaitForFirstListener();
  std::vector<DiskMetrics> CollectMetrics();

 private:
  using SteadyClock = std::chrono::steady_clock;

  struct DiskState {
    const DiskConfig& config;
    SteadyClock::time_point start_time = SteadyClock::now();
    Status error;                       // Of the last attempt. Kept until a later one is ready.
    bool has_descriptor_table = false;  // Its own, or for good that of the process.
    bool is_finished = false;
    std::thread thread;

    // These describe the current attempt.
    const DiskThreads* threads = nullptr;
    Chunkserver* chunkserver = nullptr;
    bool is_ready = false;
    bool is_refused = false;  // See ChunkserverEvents::on_directory_refused.
    Status fatal_error;
    std::shared_future<ChunkserverMetrics> metrics;
    std::optional<std::promise<ChunkserverMetrics>> metrics_request;
    Task<> metrics_task;  // Control thread only.
  };

  void SeparateDescriptorTable(DiskState& disk);
  void SuperviseDisk(DiskState& disk);
  // Returns once the supervisor stops or a refused directory is replaced, or with the reason why
  // the node cannot run.
  Status RunNode(DiskState& disk);
  Status WaitForStop(DiskState& disk);
  void ExtendStopDeadline();
  // Requires `mutex_`. Only from the disk's thread: Executor::Post writes to a descriptor.
  static void ForwardMetricsRequest(DiskState& disk);
  OtherDisks DescribeOtherDisks(const DiskState& disk, uint64_t device_id);
  // Requires `mutex_`. Success unless every disk has an error.
  Status GetCombinedError() const;

  template <typename Function>
  void UpdateState(Function update) {
    const std::scoped_lock lock(mutex_);
    update();
    changed_.notify_all();
  }

  const ChunkserverConfig& config_;
  DaemonProcess& process_;
  Callback<> release_ports_;
  std::mutex mutex_;  // Guards the rest. Never held during a disk operation.
  std::condition_variable changed_;
  std::deque<DiskState> disks_;
  std::chrono::steady_clock::time_point stop_deadline_;
  bool is_stopping_ = false;
  bool has_reported_ready_ = false;
};

}  // namespace cleat
