#include "controller/election/leader_monitor.h"

#include <algorithm>

#include "base/tuning.h"
#include "controller/metadata/metadata_keys.h"

namespace cleat {
namespace {

// A node that no leader answers returns to each standby within this time.
constexpr Duration kMaxRefusalInterval = 4 * kHeartbeatTimeout;
// It spans more than one timeout, and leaves time for an election before a default lease expires.
constexpr Duration kMinUnservedDuration = 2s;
// The time that a new leader has to load the metadata and to answer the nodes. It doubles with each
// preemption, so a term that is only slow to begin is not interrupted without end.
constexpr Duration kTermStartTimeout = 4s;
constexpr uint32_t kMaxPreemptionCount = 5;
// A tenure of this length resets the count.
constexpr Duration kStableTenure = 5min;
// A longer gap between reads of the key is an outage of etcd, which is not the leader's fault.
constexpr Duration kMaxReadInterval = 3s;
constexpr Duration kCrashLoopInterval = 1min;
constexpr size_t kMaxNewNodeCount = 4096;

static_assert(kTermStartTimeout * (1U << kMaxPreemptionCount) < kStableTenure);

// The node has then found the leader, and sends a standby nothing that would reset its refusals.
bool HasRegisteredSince(const MetadataCache& cache, NodeId node, uint64_t boot_count) {
  const StoredValue* stored = cache.FindValue(MakeNodeKey(node));
  proto::NodeRecord record;
  return stored != nullptr && record.ParseFromString(stored->value) &&
         record.boot_count() != boot_count;
}

}  // namespace

void LeaderMonitor::RecordRefusedHeartbeat(NodeId node, uint64_t cluster_id) {
  const StoredValue* stored = cache_.FindValue(MakeNodeKey(node));
  proto::NodeRecord record;
  const bool is_counted =
      cluster_id == 0 ? cache_.ListValues(kNodeKeyPrefix).empty() &&
                            (refusals_.size() < kMaxNewNodeCount || refusals_.contains(node))
                      : stored != nullptr && record.ParseFromString(stored->value);
  if (!is_counted) return;
  const Instant now = clock_.Now();
  Refusals& refusals = refusals_[node];
  refusals.cluster_id = cluster_id;
  // Each start searches for the leader, and a registration shows that it was found.
  if (std::exchange(refusals.boot_count, record.boot_count()) != record.boot_count())
    refusals.first_at = now;
  if (now > std::exchange(refusals.last_at, now) + kMaxRefusalInterval) refusals.first_at = now;
}

void LeaderMonitor::RecordHolder(const proto::LeaderRecord& holder, uint64_t restore_version) {
  const Instant now = clock_.Now();
  if (now > std::exchange(holder_read_at_, now) + kMaxReadInterval ||
      holder.name() != holder_.name() || restore_version != restore_version_) {
    tenure_started_at_ = now;
    holder_restarted_at_ = Instant::min();
    is_holder_crashing_ = false;
  } else if (holder.process_token() != holder_.process_token()) {
    is_holder_crashing_ = now < std::exchange(holder_restarted_at_, now) + kCrashLoopInterval;
  }
  holder_ = holder;
  restore_version_ = restore_version;
}

Status LeaderMonitor::CheckHolder(const proto::ClusterRecord& cluster) const {
  if (is_holder_crashing_) {
    return {StatusCode::kUnavailable, "it has restarted twice within {}s", kCrashLoopInterval / 1s};
  }
  // Without current metadata, no leader serves the nodes.
  const size_t unserved_count = cluster.needs_restore() ? 0 : CountUnservedNodes(cluster);
  if (unserved_count == 0) return {};
  size_t node_count = 0;
  for (const auto& [key, stored] : cache_.ListValues(kNodeKeyPrefix)) {
    proto::NodeRecord node;
    if (node.ParseFromString(stored.value) && node.state() != proto::NodeRecord::REMOVED) {
      ++node_count;
    }
  }
  if (2 * unserved_count <= node_count &&
      (!cluster.has_minority_node_count() || unserved_count <= cluster.minority_node_count())) {
    return {};
  }
  return {StatusCode::kUnavailable, "{} of {} nodes get no answer from it", unserved_count,
          node_count};
}

uint32_t LeaderMonitor::GetNextPreemptionCount() const {
  return clock_.Now() - tenure_started_at_ >= kStableTenure ? 1 : holder_.preemption_count() + 1;
}

size_t LeaderMonitor::CountUnservedNodes(const proto::ClusterRecord& cluster) const {
  // The holder has then begun its term, and has stored that it hears no node.
  const bool is_isolated = holder_.preemption_count() == 0 && cluster.has_minority_node_count() &&
                           cluster.minority_node_count() == 0 &&
                           clock_.Now() >= tenure_started_at_ + kTermStartTimeout;
  const Instant term_start_deadline =
      is_isolated ? tenure_started_at_
                  : tenure_started_at_ +
                        kTermStartTimeout *
                            (1U << std::min(holder_.preemption_count(), kMaxPreemptionCount));
  const Instant earliest = std::max(term_start_deadline, clock_.Now() - kMaxRefusalInterval);
  return std::ranges::count_if(refusals_, [&](const auto& entry) {
    const Refusals& refusals = entry.second;
    return (refusals.cluster_id == cluster.cluster_id() || refusals.cluster_id == 0) &&
           refusals.last_at >= earliest &&
           refusals.last_at - refusals.first_at >= kMinUnservedDuration &&
           !HasRegisteredSince(cache_, entry.first, refusals.boot_count);
  });
}

}  // namespace cleat
