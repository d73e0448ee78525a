#pragma once

#include <deque>

#include "controller/metadata/cluster_state.h"

namespace cleat {

// Asks only a few nodes at a time for their complete reports. After a failover every node owes one,
// and all of them at once would keep the leader from renewing leases and its own session for
// seconds (journal/controller-scale.md). Not thread-safe.
class ReportScheduler {
 public:
  explicit ReportScheduler(ClusterState& state) : state_(state) {}

  // Call after each heartbeat of `node`. Returns whether to ask it for a complete report now.
  // Otherwise, if it owes one, it is asked for another heartbeat when its turn comes.
  bool Update(NodeState& node, Instant now);

 private:
  struct Admission {
    NodeState* node = nullptr;
    Instant deadline;
  };

  ClusterState& state_;
  std::deque<NodeState*> waiting_;
  std::vector<Admission> admitted_;
};

}  // namespace cleat
