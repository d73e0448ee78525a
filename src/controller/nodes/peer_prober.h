#pragma once

#include <map>

#include "controller/leader_context.h"
#include "rpc/peer_probe.pb.h"

namespace cleat {

// Has nodes call each other, to learn what no heartbeat shows: whether a node that exchanges no
// pings can be reached, and when the lease of a node that this leader has never heard ends.
// Not thread-safe.
class PeerProber {
 public:
  explicit PeerProber(LeaderContext& context) : context_(context) {}

  // Call periodically.
  void StartProbes();

 private:
  Task<> ProbeReachability(NodeState& node);
  // Returns false if either node reports that it cannot call the other, and otherwise nothing
  // unless both answer.
  Task<std::optional<bool>> ProbePair(const NodeState& node, const NodeState& witness);
  Task<> ShortenInheritedLease(NodeState& node);
  // Returns nothing if `caller` does not answer.
  Task<std::optional<proto::PeerProbeResponse>> CallNode(const NodeState& caller,
                                                         const NodeState& target, uint64_t term);
  std::vector<const NodeState*> SelectWitnesses(const NodeState& node);

  LeaderContext& context_;
  std::map<NodeId, Task<>> probes_;
};

}  // namespace cleat
