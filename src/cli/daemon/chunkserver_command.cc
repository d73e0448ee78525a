#include <linux/magic.h>
#include <spdlog/spdlog.h>
#include <sys/vfs.h>

#include "base/files.h"
#include "cli/allocator.h"
#include "cli/daemon/daemon_config.h"
#include "cli/daemon/daemon_process.h"
#include "cli/file_lock.h"
#include "cli/monitoring/daemon_metrics.h"
#include "io/run_task.h"
#include "rpc/heartbeat_methods.h"

namespace cleat {
namespace {

// A predecessor that was just killed holds the lock until its I/O has ended.
constexpr Duration kLockTimeout = 5s;
constexpr Duration kHandoverTimeout = 8s;

// The control thread, then the shards' threads, each with its handle on the data directory.
class ChunkserverThreads {
 public:
  // `lock_fd` holds the lock on the data directory.
  explicit ChunkserverThreads(int lock_fd) : lock_fd_(lock_fd) {}
  ~ChunkserverThreads() {
    for (size_t index = 0; index < disks_.size(); ++index) {
      threads_[index]->RunAndWait([&] { disks_[index].reset(); });
    }
  }

  Status Start(const ChunkserverConfig& config) {
    IoOptions control_options = config.io;
    control_options.polling = false;
    control_options.network_thread_count = 0;
    CLEAT_RETURN_IF_ERROR(AddThread("control", control_options, config.data_directory));
    return AddThread("shard", config.io, config.data_directory);
  }

  IoThread& GetControlThread() const { return *threads_.front(); }

  Result<std::unique_ptr<Listener>> Listen(const std::string& address) const {
    // Routes may still have the shard count that the directory was formatted with.
    std::vector<IoThread*> threads(GetShardThreadIndex(kMaxShardCount), threads_.back().get());
    threads.front() = &GetControlThread();
    return Listener::Start(address, threads);
  }

  // Control thread only.
  Result<std::unique_ptr<Chunkserver>> CreateChunkserver(const ChunkserverOptions& options,
                                                         ChunkserverEvents events) const {
    std::vector<ChunkserverThread> shards;
    for (size_t index = 1; index < threads_.size(); ++index) {
      shards.push_back({&threads_[index]->GetRuntime(), disks_[index].get()});
    }
    return Chunkserver::Create({&GetControlThread().GetRuntime(), disks_.front().get()}, shards,
                               options, std::move(events));
  }

 private:
  Status AddThread(const std::string& name, const IoOptions& options,
                   const std::filesystem::path& directory) {
    CLEAT_ASSIGN_OR_RETURN(auto started, IoThread::Start(name, options));
    IoThread& thread = *threads_.emplace_back(std::move(started));
    // Otherwise a write of a killed process could overwrite a record of its successor.
    CLEAT_RETURN_IF_ERROR(CallAndWait(thread, [&] { return thread.RetainFile(lock_fd_); }));
    CLEAT_ASSIGN_OR_RETURN(auto disk,
                           CallAndWait(thread, [&] { return thread.OpenDisk(directory); }));
    disks_.push_back(std::move(disk));
    return {};
  }

  const int lock_fd_;
  std::vector<std::unique_ptr<IoThread>> threads_;
  std::vector<std::unique_ptr<Disk>> disks_;
};

Task<ProcessSnapshot> TakeSnapshot(Chunkserver& chunkserver) {
  co_return DescribeChunkserver(co_await chunkserver.CollectMetrics());
}

Status CheckPersistentStorage(const std::filesystem::path& directory) {
  struct statfs file_system = {};
  if (statfs(directory.c_str(), &file_system) != 0) {
    return Status::FromErrno(errno, "statfs " + directory.string());
  }
  if (file_system.f_type != TMPFS_MAGIC && file_system.f_type != RAMFS_MAGIC) return {};
  return {StatusCode::kInvalidArgument,
          "data_directory {} is on {}, so a reboot would lose acknowledged writes; use a disk, or "
          "set allow_volatile_storage = true for disposable data",
          directory.string(), file_system.f_type == TMPFS_MAGIC ? "tmpfs" : "ramfs"};
}

Status RunChunkserver(const GlobalOptions& global) {
  UseHugePagesForHeap();
  DaemonProcess process;
  CLEAT_ASSIGN_OR_RETURN(const ChunkserverConfig config, LoadChunkserverConfig(global.config));
  CLEAT_RETURN_IF_ERROR(CheckOwnCredential(config.io, Role::kChunkserver, config.options.name));
  CLEAT_RETURN_IF_ERROR(CreatePrivateDirectory(config.data_directory));
  if (!config.allow_volatile_storage) {
    CLEAT_RETURN_IF_ERROR(CheckPersistentStorage(config.data_directory));
  }
  const Result<UniqueFd> lock = LockFile(config.data_directory / "lock", kLockTimeout);
  CLEAT_RETURN_IF_ERROR(lock.status().WithContext("data_directory"));

  ChunkserverThreads threads(lock->get());
  CLEAT_RETURN_IF_ERROR(threads.Start(config));
  CLEAT_ASSIGN_OR_RETURN(const auto listener, threads.Listen(config.listen_address));
  spdlog::info("chunkserver {} is listening on {}", config.options.name, config.listen_address);

  IoThread& control = threads.GetControlThread();
  CLEAT_ASSIGN_OR_RETURN(auto chunkserver, CallAndWait(control, [&] {
                           return threads.CreateChunkserver(
                               config.options, {.on_ready = [&process] { process.ReportReady(); },
                                                .on_fatal_error =
                                                    [&process](const Status& error) {
                                                      process.ReportFatalError(error);
                                                    }});
                         }));
  MetricsEndpoint metrics({"chunkserver", config.options.name, config.io.tls});
  Status status =
      metrics.Start(config.metrics, control, [&] { return TakeSnapshot(*chunkserver); });
  if (status.ok()) status = process.WaitForTermination();
  metrics.StopCollecting();
  const Duration handover_timeout = status.ok() ? kHandoverTimeout : Duration();
  RunTaskAndWait(control, [&] { return chunkserver->Stop(handover_timeout); });
  control.RunAndWait([&] { chunkserver.reset(); });
  return status;
}

void DefineChunkserver(Command cleat) {
  cleat.AddSubcommand("chunkserver", "Run a chunkserver in the foreground")
      .SetAction(RunChunkserver);
}

const CommandRegistration kChunkserverRegistration(DefineChunkserver);

}  // namespace
}  // namespace cleat
