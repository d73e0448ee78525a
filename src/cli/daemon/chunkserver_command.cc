#include <spdlog/spdlog.h>

#include <random>

#include "base/files.h"
#include "chunkserver/node/exit_report.h"
#include "cli/command.h"
#include "cli/daemon/disk_supervisor.h"
#include "cli/daemon/exit_watcher.h"
#include "cli/log_sink.h"
#include "io/run_task.h"

namespace cleat {
namespace {

// Runs in the watcher's process.
void SendExitReport(const ChunkserverConfig& config) {
  ExitedProcess process{.exit_token = config.options.exit_token,
                        .controller_addresses = config.options.controller_addresses};
  for (const DiskConfig& disk : config.disks) process.node_names.push_back(disk.node_name);
  IoOptions options = config.io;
  options.polling = false;
  options.network_thread_count = 0;
  const Result<std::unique_ptr<IoThread>> thread = IoThread::Start("exit-report", options);
  if (!thread.ok()) return spdlog::warn("cannot report the exit: {}", thread.status());
  RunTaskAndWait(**thread, [&] { return ReportExit((*thread)->GetRuntime(), process); });
}

void ReloadInjectedLatencies(const std::filesystem::path& config_path, const IoOptions& initial) {
  const Result<ChunkserverConfig> config = LoadChunkserverConfig(config_path);
  if (!config.ok())
    return spdlog::warn("cannot reload the injected latencies: {}", config.status());
  initial.latency_changes->disk = config->io.disk_latency - initial.disk_latency;
  initial.latency_changes->network = config->io.network_latency - initial.network_latency;
}

Status RunChunkserver(const GlobalOptions& global) {
  DaemonProcess process;
  CLEAT_ASSIGN_OR_RETURN(ChunkserverConfig config, LoadChunkserverConfig(global.config));
  CLEAT_RETURN_IF_ERROR(CheckOwnCredential(config.io, Role::kChunkserver, config.options.name));
  // Connections, and images that are in use beyond the cache, need the other descriptors.
  config.options.store.max_open_image_count =
      std::clamp<size_t>(GetMaxDescriptorCount() / 8 / config.disks.size(), 1, kMaxOpenImageFiles);
  std::random_device device;
  config.options.shard.get_wall_time = [] { return std::chrono::system_clock::now(); };
  config.options.exit_token = std::uniform_int_distribution<uint64_t>(1)(device);
  CLEAT_ASSIGN_OR_RETURN(const auto exit_watcher,
                         ExitWatcher::Start([&config] { SendExitReport(config); }));
  StartLogThread();  // The watcher must be forked from a single thread.
  MetricsEndpoint metrics({"chunkserver", config.options.name, config.io.tls});
  DiskSupervisor disks(config, process, [&metrics] { metrics.CloseServer(); });
  CLEAT_RETURN_IF_ERROR(disks.WaitForFirstListener());
  Status status =
      metrics.Start(config.metrics, [&] { return DescribeChunkserver(disks.CollectMetrics()); });
  if (status.ok()) {
    status = process.WaitForTermination([&] { ReloadInjectedLatencies(global.config, config.io); });
  }
  metrics.StopCollecting();
  return status;
}

void DefineChunkserver(Command cleat) {
  cleat.AddSubcommand("chunkserver", "Run a chunkserver in the foreground")
      .SetAction(RunChunkserver);
}

const CommandRegistration kChunkserverRegistration(DefineChunkserver);

}  // namespace
}  // namespace cleat
