#pragma once

#include <vector>

#include "base/status.h"
#include "rpc/revocation.pb.h"

namespace cleat {

// Decides which cluster a process uses, since a configured address may lead to another one: the
// pinned cluster, or without one, the cluster that a majority of the controllers serves.
class ClusterSelector {
 public:
  // `pinned_cluster_id` is zero if the configuration has none. The majority's cluster is then
  // pinned once it has had volumes.
  ClusterSelector(size_t controller_count, uint64_t pinned_cluster_id)
      : clusters_(controller_count), pinned_cluster_id_(pinned_cluster_id) {}

  // Also accepts a cluster that is the only one served. Controllers that have lost etcd's data
  // serve a new cluster, which a diagnosis and a restore must reach.
  void AllowOtherCluster() { allows_other_cluster_ = true; }

  // Has no effect if a cluster is pinned.
  void PinCluster(uint64_t cluster_id) {
    if (pinned_cluster_id_ == 0) pinned_cluster_id_ = cluster_id;
  }

  // `cluster` is empty if the controller did not answer.
  void RecordServedCluster(size_t index, proto::ServedCluster cluster);
  bool HasServedCluster(size_t index) const { return clusters_[index].cluster_id() != 0; }
  // Whether the controller serves a cluster with volumes, and no cluster is selected.
  bool ServesUnconfirmedVolumes(size_t index) const {
    return clusters_[index].has_had_volumes() && GetSelectedClusterId() == 0;
  }
  // Fails with kUnavailable unless `cluster_id` is the selected cluster.
  Status CheckCluster(uint64_t cluster_id) const;
  // Fails likewise if the controller serves another cluster than the accepted one.
  Status CheckController(size_t index) const;

  // Each returns zero if there is none.
  uint64_t GetSelectedClusterId() const;
  uint64_t GetAcceptedClusterId() const;  // Differs only after AllowOtherCluster.
  uint64_t GetMajorityClusterId() const;
  uint64_t GetPinnedClusterId() const { return pinned_cluster_id_; }

 private:
  size_t CountControllers(uint64_t cluster_id) const;
  bool HasHadVolumes(uint64_t cluster_id) const;

  std::vector<proto::ServedCluster> clusters_;  // By controller index.
  uint64_t pinned_cluster_id_;
  bool allows_other_cluster_ = false;
};

}  // namespace cleat
