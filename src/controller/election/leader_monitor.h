#pragma once

#include <absl/container/btree_map.h>

#include "base/ids.h"
#include "controller/metadata/metadata_cache.h"
#include "rpc/metadata.pb.h"

namespace cleat {

// A standby's evidence that the holder of the leader key does not work, although its session lives:
// it is cut off from the nodes, never finishes loading, or keeps crashing. The evidence comes from
// running nodes, so a cluster whose nodes are all down keeps its leader. Not thread-safe.
class LeaderMonitor {
 public:
  LeaderMonitor(Clock& clock, const MetadataCache& cache) : clock_(clock), cache_(cache) {}

  // A node turns to a standby only after the leader has failed to answer it. A zero `cluster_id`
  // stands for the registration of a new disk, which counts while the cluster has no node.
  void RecordRefusedHeartbeat(NodeId node, uint64_t cluster_id);
  // Call after each read of the leader key. `holder` is empty if the key is absent.
  void RecordHolder(const proto::LeaderRecord& holder, uint64_t restore_version);
  // Fails, with the reason, if this standby should take the key from its holder.
  Status CheckHolder(const proto::ClusterRecord& cluster) const;
  // The LeaderRecord::preemption_count of the holder's successor.
  uint32_t GetNextPreemptionCount() const;

 private:
  struct Refusals {
    uint64_t cluster_id = 0;
    uint64_t boot_count = 0;  // In the node's record.
    Instant first_at;
    Instant last_at = Instant::min();
  };

  size_t CountUnservedNodes(const proto::ClusterRecord& cluster) const;

  Clock& clock_;
  const MetadataCache& cache_;
  proto::LeaderRecord holder_;
  Instant holder_read_at_ = Instant::min();
  uint64_t restore_version_ = 0;
  // Since when one controller has held the key, without a restore or an outage of etcd.
  Instant tenure_started_at_;
  Instant holder_restarted_at_ = Instant::min();
  bool is_holder_crashing_ = false;
  absl::btree_map<NodeId, Refusals> refusals_;  // The latest unbroken series of each node.
};

}  // namespace cleat
