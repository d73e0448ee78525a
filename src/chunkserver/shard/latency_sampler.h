#pragma once

#include <absl/container/btree_map.h>

#include "chunkserver/shard/shard_context.h"
#include "rpc/latency_histogram.h"

namespace cleat {

// Samples the latencies that a commit would meet: the round trip to each peer's shard, the log's
// disk, and the scheduling of this thread. The samples are spread over time and not over requests,
// so they also cover a node without primaries (journal/slow-nodes.md). Not thread-safe.
class LatencySampler {
 public:
  explicit LatencySampler(ShardContext& context) : context_(context) {}

  // `peers` has one entry for each other node that shares a chunk with this one.
  void SetPeers(std::vector<Member> peers);
  // Returns the samples since the previous call.
  proto::LatencyReport TakeReport();

 private:
  struct Peer {
    Member member;
    std::shared_ptr<MonitoredLanes> lanes;
    // An earlier probe may have waited for the connection's handshake.
    Instant connected_at = Instant::max();
    LatencyHistogram::EncodedCounts counts;
    bool is_retransmitting = false;  // See MonitoredLanes.
    Instant next_loss_check_time = Instant::min();
  };

  Task<> SamplePeriodically();
  void ProbeNextPeer();
  Task<> ProbePeer(NodeId node, std::shared_ptr<Channel> channel);

  ShardContext& context_;
  absl::btree_map<NodeId, Peer> peers_;
  NodeId last_probed_node_;
  proto::LatencyReport report_;
  // The cumulative values at the previous report.
  uint64_t reported_work_cost_ = 0;
  uint64_t reported_disk_cost_ = 0;
  int64_t reported_bulk_bytes_ = 0;
  TaskGroup probes_;
  Task<> sampler_;
};

}  // namespace cleat
