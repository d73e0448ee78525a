#include "rpc/cluster_selector.h"

#include <algorithm>

#include "base/parse.h"

namespace cleat {

void ClusterSelector::RecordServedCluster(size_t index, proto::ServedCluster cluster) {
  if (std::ranges::count(cluster.replaced_cluster_ids(), pinned_cluster_id_) > 0) {
    pinned_cluster_id_ = cluster.cluster_id();
  }
  clusters_[index] = std::move(cluster);
  if (pinned_cluster_id_ == 0 && HasHadVolumes(GetMajorityClusterId())) {
    pinned_cluster_id_ = GetMajorityClusterId();
  }
}

Status ClusterSelector::CheckCluster(uint64_t cluster_id) const {
  if (cluster_id == GetSelectedClusterId()) return {};
  if (pinned_cluster_id_ != 0) {
    return {StatusCode::kUnavailable,
            "it serves cluster {}, but this process uses cluster {}; check `cluster_id`, the "
            "controller's address, and its `etcd.addresses` and `etcd.prefix`; if etcd's data was "
            "lost, run `cleat metadata restore`",
            FormatHexadecimalId(cluster_id), FormatHexadecimalId(pinned_cluster_id_)};
  }
  for (const proto::ServedCluster& other : clusters_) {
    if (other.cluster_id() == 0 || other.cluster_id() == cluster_id) continue;
    return {StatusCode::kUnavailable,
            "it serves cluster {}, but another controller serves cluster {}; check its address, "
            "`etcd.addresses` and `etcd.prefix`",
            FormatHexadecimalId(cluster_id), FormatHexadecimalId(other.cluster_id())};
  }
  return {StatusCode::kUnavailable,
          "it serves cluster {0}, which only {1} of {2} controllers confirm; start the others, or "
          "if that is the right cluster, set `cluster_id = \"{0}\"` in a client's configuration",
          FormatHexadecimalId(cluster_id), CountControllers(cluster_id), clusters_.size()};
}

Status ClusterSelector::CheckController(size_t index) const {
  const uint64_t served_id = clusters_[index].cluster_id();
  return served_id == 0 || served_id == GetAcceptedClusterId() ? Status() : CheckCluster(served_id);
}

uint64_t ClusterSelector::GetAcceptedClusterId() const {
  const uint64_t served_id =
      std::ranges::max(clusters_, {}, &proto::ServedCluster::cluster_id).cluster_id();
  const bool is_only_cluster =
      CountControllers(served_id) + CountControllers(0) == clusters_.size();
  return allows_other_cluster_ && is_only_cluster ? served_id : GetSelectedClusterId();
}

uint64_t ClusterSelector::GetSelectedClusterId() const {
  if (pinned_cluster_id_ != 0) return pinned_cluster_id_;
  // A majority without volumes, beside a cluster with volumes, may have a wrong `etcd.prefix`.
  const uint64_t majority_id = GetMajorityClusterId();
  const bool is_ambiguous = !HasHadVolumes(majority_id) &&
                            std::ranges::any_of(clusters_, &proto::ServedCluster::has_had_volumes);
  return is_ambiguous ? 0 : majority_id;
}

uint64_t ClusterSelector::GetMajorityClusterId() const {
  for (const proto::ServedCluster& cluster : clusters_) {
    if (2 * CountControllers(cluster.cluster_id()) > clusters_.size()) return cluster.cluster_id();
  }
  return 0;
}

size_t ClusterSelector::CountControllers(uint64_t cluster_id) const {
  return std::ranges::count(clusters_, cluster_id, &proto::ServedCluster::cluster_id);
}

bool ClusterSelector::HasHadVolumes(uint64_t cluster_id) const {
  return std::ranges::any_of(clusters_, [cluster_id](const proto::ServedCluster& cluster) {
    return cluster.cluster_id() == cluster_id && cluster.has_had_volumes();
  });
}

}  // namespace cleat
