#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <algorithm>
#include <vector>

#include "base/units.h"

namespace cleat {

// The metadata versions and the IDs of other clusters that nodes and summaries have reported to
// this leader. They show whether a restore is needed, and constrain its backup. Not thread-safe.
class ReportedHistory {
 public:
  void RecordVersion(uint64_t version) { highest_version_ = std::max(highest_version_, version); }
  uint64_t GetHighestVersion() const { return highest_version_; }

  // A node was refused because its disk belongs to `cluster_id`.
  void RecordForeignNode(uint64_t cluster_id, Instant now) { refusal_times_[cluster_id] = now; }
  // Returns the clusters of the nodes that were refused after `start_time`.
  std::vector<uint64_t> ListForeignClusterIds(Instant start_time) const {
    std::vector<uint64_t> ids;
    for (const auto& [id, refusal_time] : refusal_times_) {
      if (refusal_time > start_time) ids.push_back(id);
    }
    return ids;
  }

  // An earlier cluster is one that a controller has served, and has kept a summary of.
  void AddEarlierCluster(uint64_t cluster_id) { earlier_cluster_ids_.insert(cluster_id); }
  bool IsEarlierCluster(uint64_t cluster_id) const {
    return earlier_cluster_ids_.contains(cluster_id);
  }

 private:
  uint64_t highest_version_ = 0;
  absl::btree_map<uint64_t, Instant> refusal_times_;  // The last one for each cluster ID.
  absl::btree_set<uint64_t> earlier_cluster_ids_;
};

}  // namespace cleat
