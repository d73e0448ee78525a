#pragma once

#include "chunkserver/node/peer_table.h"
#include "rpc/heartbeat_methods.h"

namespace cleat {

// Calls other nodes for the controller leader, and answers their calls. Not thread-safe.
class PeerProbeService {
 public:
  // `fence_lease` keeps the leaders before the given term from extending this node's lease, and
  // returns its expiry.
  PeerProbeService(NodeContext& context, PeerTable& peers,
                   Callback<Instant(uint64_t term)> fence_lease);

 private:
  Task<Result<Packet<proto::PeerProbeResponse>>> ProbePeer(proto::PeerProbeRequest request);
  void AnswerProbe(const proto::PeerProbeRequest& request, const Responder& responder);

  NodeContext& context_;
  PeerTable& peers_;
  Callback<Instant(uint64_t)> fence_lease_;
  TaskGroup probes_;
};

}  // namespace cleat
