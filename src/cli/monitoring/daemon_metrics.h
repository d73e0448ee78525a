#pragma once

// The names and meanings of the daemons' metrics. docs/reference/metrics.md lists them.

#include "chunkserver/node/chunkserver.h"
#include "controller/controller.h"
#include "metrics/metrics_server.h"

namespace cleat {

struct DiskMetrics {
  std::string node_name;
  std::string directory;
  Result<ChunkserverMetrics> metrics;  // kTimeout if a thread of the disk is stuck.
};

// The number of samples has a constant bound for each disk. Fails if every disk is stuck.
Result<ProcessSnapshot> DescribeChunkserver(const std::vector<DiskMetrics>& disks);
// The leader has a constant number of samples for each chunkserver, and none for a volume.
ProcessSnapshot DescribeController(const ControllerMetrics& metrics);

}  // namespace cleat
