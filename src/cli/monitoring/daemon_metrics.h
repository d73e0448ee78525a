#pragma once

// The names and meanings of the daemons' metrics. docs/monitoring.md lists them.

#include "chunkserver/node/chunkserver.h"
#include "controller/controller.h"
#include "metrics/metrics_server.h"

namespace cleat {

// The number of samples has a constant bound.
ProcessSnapshot DescribeChunkserver(const ChunkserverMetrics& metrics);
// The leader has a constant number of samples for each chunkserver, and none for a volume.
ProcessSnapshot DescribeController(const ControllerMetrics& metrics);

}  // namespace cleat
