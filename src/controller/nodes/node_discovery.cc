#include "controller/nodes/node_discovery.h"

#include <algorithm>

namespace cleat {
namespace {

// A new leader has a heartbeat of every running node by then.
constexpr Duration kFirstHeartbeatTimeout = 2500ms;
// In a large cluster, a node that is up then waits for its turn. See ReportScheduler.
constexpr Duration kFirstReportTimeout = 10s;
constexpr Duration kDiscoveryPollInterval = 20ms;

}  // namespace

bool IsDiscoveringNodes(const LeaderContext& context) {
  const Duration term_age = context.Now() - context.elected_at;
  if (term_age >= kFirstReportTimeout) return false;
  return std::ranges::any_of(context.state.GetNodes(), [&](const NodeState* node) {
    return !node->IsRemoved() && !node->session.has_complete_report &&
           (node->is_up || term_age < kFirstHeartbeatTimeout);
  });
}

Task<> WaitForNodeDiscovery(const LeaderContext& context) {
  while (IsDiscoveringNodes(context)) co_await Sleep(context.runtime.clock, kDiscoveryPollInterval);
}

}  // namespace cleat
