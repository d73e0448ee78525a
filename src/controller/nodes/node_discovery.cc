#include "controller/nodes/node_discovery.h"

#include <algorithm>

namespace cleat {
namespace {

// A new leader has a heartbeat of every running node by then, if the other controllers answer.
constexpr Duration kFirstHeartbeatTimeout = 2500ms;
// In a large cluster, a node that is up then waits for its turn. See ReportScheduler.
constexpr Duration kFirstReportTimeout = 10s;
constexpr Duration kDiscoveryPollInterval = 20ms;

}  // namespace

bool IsDiscoveringNodes(const LeaderContext& context) {
  const Duration term_age = context.Now() - context.elected_at;
  if (term_age >= kFirstReportTimeout) return false;
  return std::ranges::any_of(context.state.GetNodes(), [&](const NodeState* node) {
    if (node->IsRemoved()) return false;
    if (node->is_up) return !node->session.has_complete_report;
    // A heartbeat that a peer relays has a report, and does not mark the node up.
    return term_age < kFirstHeartbeatTimeout &&
           !(node->session.has_complete_report && node->session.was_up);
  });
}

Status CheckNodesAreDiscovered(const LeaderContext& context) {
  if (!IsDiscoveringNodes(context)) return {};
  return {StatusCode::kUnavailable, "the new leader is waiting for the chunkservers' reports"};
}

bool MayBeSearchingForLeader(const LeaderContext& context, const NodeState& node) {
  // In the last two cases, a later process than the recorded one has reached this leader.
  if (context.Now() >= context.elected_at + kFirstReportTimeout || node.session.was_up ||
      node.IsRemoved() || node.has_damaged_store ||
      node.directory_refused_at >= context.elected_at) {
    return false;
  }
  bool has_running_peer = false;
  for (const auto& [id, set_count] : node.peers) {
    const NodeState& peer = *context.state.FindNode(id);
    if (peer.is_up && !peer.HasWithdrawnFrom(node)) return true;
    has_running_peer |= peer.is_up;
  }
  return !has_running_peer;
}

Task<> WaitForNodeDiscovery(const LeaderContext& context) {
  const auto is_searching = [&](const NodeState* node) {
    return !node->is_up && MayBeSearchingForLeader(context, *node);
  };
  while (IsDiscoveringNodes(context) ||
         std::ranges::any_of(context.state.GetNodes(), is_searching)) {
    co_await Sleep(context.runtime.clock, kDiscoveryPollInterval);
  }
}

}  // namespace cleat
