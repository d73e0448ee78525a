#include "cli/daemon/disk_supervisor.h"

#include <fmt/ranges.h>
#include <sched.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/parse.h"
#include "cli/log_sink.h"
#include "io/run_task.h"
#include "rpc/startup_relay.h"

namespace cleat {
namespace {

constexpr Duration kHandoverTimeout = 8s;
// With the other two, it stays below TimeoutStopSec of the systemd unit.
constexpr Duration kCatchUpTimeout = 10min;
constexpr Duration kDiskStopTimeout = kHandoverTimeout + 12s;
// A disk that starts for longer is reported, and no longer delays the readiness of the process.
constexpr Duration kDiskStartTimeout = 10s;
constexpr Duration kMinDiskRestartDelay = 1s;
constexpr Duration kMaxDiskRestartDelay = 30s;
constexpr Duration kMountPollInterval = 100ms;

Task<> PublishMetrics(Chunkserver& chunkserver, std::promise<ChunkserverMetrics> promise) {
  promise.set_value(co_await chunkserver.CollectMetrics());
}

Result<ChunkserverMetrics> WaitForMetrics(const std::shared_future<ChunkserverMetrics>& future,
                                          std::chrono::steady_clock::time_point deadline) {
  if (future.wait_until(deadline) != std::future_status::ready) return MakeCollectionTimeoutError();
  try {
    return future.get();
  } catch (const std::future_error&) {
    return Status(StatusCode::kUnavailable, "stopping");
  }
}

}  // namespace

DiskSupervisor::DiskSupervisor(const ChunkserverConfig& config, DaemonProcess& process,
                               Callback<> release_ports)
    : config_(config), process_(process), release_ports_(std::move(release_ports)) {
  for (const DiskConfig& disk : config.disks) disks_.push_back({.config = disk});
  for (DiskState& disk : disks_) disk.thread = std::thread([this, &disk] { SuperviseDisk(disk); });
  // No disk's table may inherit what the caller opens next.
  std::unique_lock lock(mutex_);
  changed_.wait(lock,
                [&] { return std::ranges::all_of(disks_, &DiskState::has_descriptor_table); });
}

DiskSupervisor::~DiskSupervisor() {
  ExtendStopDeadline();
  UpdateState([&] { is_stopping_ = true; });
  for (DiskState& disk : disks_) {
    std::unique_lock lock(mutex_);
    while (!disk.is_finished && SteadyClock::now() < stop_deadline_) {
      changed_.wait_until(lock, SteadyClock::time_point(stop_deadline_));
    }
    if (!disk.is_finished) {
      spdlog::error("the disk of node {} ({}) did not stop within {}", disk.config.node_name,
                    disk.config.directory.string(), FormatDuration(kDiskStopTimeout));
      lock.unlock();
      release_ports_();
      DrainLog();
      std::_Exit(EXIT_FAILURE);
    }
    lock.unlock();
    disk.thread.join();
  }
}

void DiskSupervisor::ExtendStopDeadline() {
  UpdateState([&] { stop_deadline_ = SteadyClock::now() + kDiskStopTimeout; });
}

Status DiskSupervisor::WaitForFirstListener() {
  std::unique_lock lock(mutex_);
  changed_.wait_for(lock, kDiskStartTimeout, [&] {
    return std::ranges::any_of(disks_, &DiskState::threads) || !GetCombinedError().ok();
  });
  return GetCombinedError();
}

std::vector<DiskMetrics> DiskSupervisor::CollectMetrics() {
  std::vector<DiskMetrics> results;
  std::vector<std::shared_future<ChunkserverMetrics>> futures;
  std::unique_lock lock(mutex_);
  for (DiskState& disk : disks_) {
    results.push_back(
        {disk.config.node_name, disk.config.directory.string(), ChunkserverMetrics()});
    if (!disk.error.ok()) results.back().metrics = disk.error;
    const bool is_running = disk.chunkserver != nullptr && disk.error.ok();
    // A thread that is stuck gets no second request.
    const bool is_pending =
        disk.metrics.valid() && disk.metrics.wait_for(0s) != std::future_status::ready;
    if (is_running && !is_pending) {
      disk.metrics = disk.metrics_request.emplace().get_future();
      changed_.notify_all();
    }
    futures.push_back(is_running ? disk.metrics : std::shared_future<ChunkserverMetrics>());
  }
  lock.unlock();
  const auto deadline = SteadyClock::now() + kCollectionTimeout;
  for (size_t index = 0; index < results.size(); ++index) {
    if (futures[index].valid()) results[index].metrics = WaitForMetrics(futures[index], deadline);
  }
  return results;
}

void DiskSupervisor::ForwardMetricsRequest(DiskState& disk) {
  if (!disk.metrics_request) return;
  disk.threads->GetControlThread().GetRuntime().executor.Post(
      [&disk, chunkserver = disk.chunkserver,
       promise = *std::exchange(disk.metrics_request, {})]() mutable {
        disk.metrics_task = PublishMetrics(*chunkserver, std::move(promise));
      });
}

// A thread that is blocked on a hung disk outlives SIGKILL, and keeps its descriptor table. That
// must not hold the locks and ports of other disks. The node's threads inherit the new table.
void DiskSupervisor::SeparateDescriptorTable(DiskState& disk) {
#if !__has_feature(thread_sanitizer)  // It takes equal descriptor numbers for one file.
  if (disks_.size() > 1 && unshare(CLONE_FILES) != 0) {
    spdlog::warn("if the disk of node {} hangs, the others cannot restart after SIGKILL: {}",
                 disk.config.node_name, Status::FromErrno(errno, "unshare(CLONE_FILES)"));
  }
#endif
  UpdateState([&] { disk.has_descriptor_table = true; });
}

void DiskSupervisor::SuperviseDisk(DiskState& disk) {
  SeparateDescriptorTable(disk);
  std::unique_lock lock(mutex_);
  for (Duration delay = kMinDiskRestartDelay; !is_stopping_;
       delay = std::min(2 * delay, kMaxDiskRestartDelay)) {
    lock.unlock();
    const Status status = RunNode(disk);
    lock.lock();
    if (std::exchange(disk.is_ready, false)) delay = kMinDiskRestartDelay;
    disk.fatal_error = {};
    disk.is_refused = false;
    if (status.ok()) continue;
    disk.error = status;
    changed_.notify_all();
    if (const Status error = GetCombinedError(); !error.ok()) {
      process_.ReportFatalError(error);
      break;
    }
    spdlog::error("the disk of node {} ({}) is out of service, and is tried again in {}: {}",
                  disk.config.node_name, disk.config.directory.string(), FormatDuration(delay),
                  status);
    changed_.wait_for(lock, delay, [&] { return is_stopping_; });
  }
  disk.is_finished = true;
  changed_.notify_all();
}

Status DiskSupervisor::RunNode(DiskState& disk) {
  CLEAT_ASSIGN_OR_RETURN(const auto threads, DiskThreads::Start(config_, disk.config));
  spdlog::info("node {} is listening on {}, with the data directory {}", disk.config.node_name,
               disk.config.listen_address, disk.config.directory.string());
  ChunkserverOptions options = config_.options;
  options.name = disk.config.node_name;
  options.advertised_address = disk.config.advertised_address;
  std::random_device device;
  std::generate_n(std::back_inserter(options.new_relay_key), kRelayKeyBytes,
                  [&device] { return static_cast<char>(device()); });
  options.describe_other_disks = [this, &disk, device_id = threads->GetDeviceId()] {
    return DescribeOtherDisks(disk, device_id);
  };
  ChunkserverEvents events;
  events.on_ready = [this, &disk] {
    UpdateState([&] {
      disk.is_ready = true;
      disk.error = {};
    });
  };
  events.on_fatal_error = [this, &disk](const Status& error) {
    UpdateState([&] { disk.fatal_error = error; });
  };
  events.on_directory_refused = [this, &disk](const Status& refusal) {
    UpdateState([&] {
      if (!std::exchange(disk.is_refused, true) && !has_reported_ready_)
        process_.ReportWaiting(refusal.message());
      disk.error = {};
    });
  };
  IoThread& control = threads->GetControlThread();
  CLEAT_ASSIGN_OR_RETURN(auto chunkserver, CallAndWait(control, [&] {
                           return threads->CreateChunkserver(std::move(options), std::move(events));
                         }));
  UpdateState([&] {
    disk.threads = threads.get();
    disk.chunkserver = chunkserver.get();
  });
  const Status status = WaitForStop(disk);
  if (status.ok()) {
    RunTaskAndWait(control, [&] {
      return chunkserver->PrepareStop(kCatchUpTimeout, [this] { ExtendStopDeadline(); });
    });
  }
  UpdateState([&] {
    disk.threads = nullptr;
    disk.chunkserver = nullptr;
    disk.metrics = {};
    disk.metrics_request.reset();
  });
  RunTaskAndWait(control, [&] {
    disk.metrics_task = {};
    return chunkserver->Stop(status.ok() ? kHandoverTimeout : Duration());
  });
  control.RunAndWait([&] { chunkserver.reset(); });
  return status;
}

Status DiskSupervisor::WaitForStop(DiskState& disk) {
  const auto must_stop = [&] {
    ForwardMetricsRequest(disk);  // Each of the waits below serves them.
    return is_stopping_ || !disk.fatal_error.ok();
  };
  const auto is_settled = [](const DiskState& other) {
    return other.is_ready || other.is_refused || !other.error.ok();
  };
  std::unique_lock lock(mutex_);
  const auto is_start_finished = [&] { return must_stop() || disk.is_ready; };
  changed_.wait(lock, [&] { return is_start_finished() || disk.is_refused; });
  while (!changed_.wait_for(lock, kMountPollInterval, is_start_finished)) {
    lock.unlock();
    if (disk.threads->IsDirectoryReplaced()) {
      spdlog::info("the data directory {} was replaced: starting node {} again",
                   disk.config.directory.string(), disk.config.node_name);
      return {};
    }
    lock.lock();
  }
  changed_.wait_for(lock, kDiskStartTimeout,
                    [&] { return must_stop() || std::ranges::all_of(disks_, is_settled); });
  if (!must_stop() && !std::exchange(has_reported_ready_, true)) process_.ReportReady();
  changed_.wait(lock, must_stop);
  return disk.fatal_error;
}

OtherDisks DiskSupervisor::DescribeOtherDisks(const DiskState& disk, uint64_t device_id) {
  const std::scoped_lock lock(mutex_);
  OtherDisks others;
  for (const DiskState& other : disks_) {
    if (&other == &disk) continue;
    if (other.threads != nullptr && other.threads->GetDeviceId() == device_id) {
      ++others.same_file_system_count;
    }
    const Duration age = SteadyClock::now() - other.start_time;
    if (other.is_ready || other.is_refused || (other.error.ok() && age < kDiskStartTimeout))
      continue;
    const std::string cause = other.error.ok() ? fmt::format("has been starting for {}s", age / 1s)
                                               : fmt::format("cannot be used ({})", other.error);
    others.faults.emplace_back(other.config.node_name,
                               fmt::format("{} {}", other.config.directory.string(), cause));
  }
  return others;
}

Status DiskSupervisor::GetCombinedError() const {
  if (disks_.size() == 1) return disks_.front().error;
  std::vector<std::string> causes;
  for (const DiskState& disk : disks_) {
    if (disk.error.ok()) return {};
    causes.push_back(fmt::format("node {}: {}", disk.config.node_name, disk.error));
  }
  return {disks_.front().error.code(), "no disk can be used: {}", fmt::join(causes, "; ")};
}

}  // namespace cleat
