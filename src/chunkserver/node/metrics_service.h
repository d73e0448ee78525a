#pragma once

#include "chunkserver/node/node_context.h"
#include "rpc/load.pb.h"

namespace cleat {

// Gathers the shard's metrics for the HTTP endpoints, and serves kGetNodeLoad. Control thread only.
class MetricsService {
 public:
  explicit MetricsService(NodeContext& context);

  Task<ChunkserverMetrics> Collect();
  void NoteDiskFailure() { has_failed_disk_ = true; }
  void SetDiskHang(bool is_hung) { has_hung_disk_ = is_hung; }
  // Refuses further requests, so that none is on the shard's thread once the shard has stopped.
  void Stop() { is_stopped_ = true; }

 private:
  Task<> ServeLoad(Responder responder);

  NodeContext& context_;
  bool has_failed_disk_ = false;
  bool has_hung_disk_ = false;
  bool is_stopped_ = false;
  size_t pending_request_count_ = 0;
  TaskGroup requests_;
};

}  // namespace cleat
