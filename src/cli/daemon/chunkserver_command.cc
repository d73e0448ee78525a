#include "cli/command.h"
#include "cli/daemon/disk_supervisor.h"

namespace cleat {
namespace {

Status RunChunkserver(const GlobalOptions& global) {
  DaemonProcess process;
  CLEAT_ASSIGN_OR_RETURN(const ChunkserverConfig config, LoadChunkserverConfig(global.config));
  CLEAT_RETURN_IF_ERROR(CheckOwnCredential(config.io, Role::kChunkserver, config.options.name));
  MetricsEndpoint metrics({"chunkserver", config.options.name, config.io.tls});
  DiskSupervisor disks(config, process);
  CLEAT_RETURN_IF_ERROR(disks.WaitForFirstListener());
  Status status =
      metrics.Start(config.metrics, [&] { return DescribeChunkserver(disks.CollectMetrics()); });
  if (status.ok()) status = process.WaitForTermination();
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
