#include "controller/election/leader_advertisement.h"

#include <algorithm>

#include "base/tuning.h"
#include "controller/election/leader_relay.h"
#include "controller/nodes/startup_relay_service.h"
#include "rpc/heartbeat_methods.h"

namespace cleat {
namespace {

constexpr Duration kUpdateInterval = 500ms;
// Every node that reaches a new leader has sent it a heartbeat by then.
constexpr Duration kNodeCountDelay = 2 * kHeartbeatTimeout;

// A controller may listen on a wildcard, so only the nodes know an address that reaches it.
std::string SelectLeaderAddress(const ClusterState& state) {
  absl::btree_map<std::string_view, size_t> counts;
  for (const NodeState* node : state.GetNodes()) {
    if (node->is_up && !LeaderRelay::IsRelayed(*node->session.channel) &&
        !IsSealedChannel(*node->session.channel)) {
      ++counts[node->session.stats.controller_address()];
    }
  }
  absl::erase_if(counts, [](const auto& entry) {
    return entry.first.empty() || entry.first.size() > kMaxAddressBytes;
  });
  std::string_view selected = state.cluster.record.leader_address();
  counts.try_emplace(selected);
  for (const auto& [address, count] : counts) {
    if (count > counts.at(selected)) selected = address;
  }
  return std::string(selected);
}

std::optional<uint32_t> CountServedMinority(const LeaderContext& context) {
  uint32_t node_count = 0;
  uint32_t up_count = 0;
  for (const NodeState* node : context.state.GetNodes()) {
    if (node->IsRemoved()) continue;
    ++node_count;
    up_count += node->is_up ? 1 : 0;
  }
  const bool is_minority = up_count < node_count && 2 * up_count <= node_count &&
                           context.Now() >= context.elected_at + kNodeCountDelay;
  return is_minority ? std::optional(up_count) : std::nullopt;
}

}  // namespace

Task<> AdvertiseLeader(LeaderContext& context) {
  SingletonState<proto::ClusterRecord>& stored = context.state.cluster;
  for (;;) {
    co_await Sleep(context.runtime.clock, kUpdateInterval);
    const Semaphore::Permit lock = co_await stored.write_lock.Acquire();
    if (!context.CanChangeMetadata()) continue;
    proto::ClusterRecord cluster = stored.record;
    cluster.set_leader_address(SelectLeaderAddress(context.state));
    cluster.clear_minority_node_count();
    if (const auto count = CountServedMinority(context)) cluster.set_minority_node_count(*count);
    if (cluster.SerializeAsString() == stored.record.SerializeAsString()) continue;
    co_await context.writer.WriteCluster(std::move(cluster));
  }
}

}  // namespace cleat
