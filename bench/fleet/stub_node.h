#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "rpc/chunk_record.h"
#include "rpc/heartbeat.pb.h"
#include "rpc/rpc.h"

namespace cleat {

// A chunkserver that only speaks to the controller. It stores nothing, and reports every grant as
// serving, with every replica in sync, in its next heartbeat. Not thread-safe.
class StubNode {
 public:
  StubNode(Runtime& runtime, Rpc& rpc, const std::vector<std::string>& controller_addresses,
           std::string name, std::string rack);

  NodeId GetId() const { return id_; }
  const std::string& GetRack() const { return rack_; }
  const std::vector<std::shared_ptr<Channel>>& GetChannels() const { return channels_; }
  // The longest time between two renewals since the last call.
  Duration TakeLongestRenewalGap() { return std::exchange(longest_renewal_gap_, {}); }
  bool IsLeaseExpired() const { return !renewed_at_ || runtime_.clock.Now() > *renewed_at_ + 10s; }

  void RequestHeartbeat();
  void WithdrawFrom(NodeId peer);
  // Falls silent without closing its connections, as after a power loss.
  void Stop() { runner_ = {}; }

 private:
  Task<> Run();
  Task<Status> Register();
  Task<Status> SendHeartbeat();
  void ApplyResponse(const proto::HeartbeatResponse& response);

  Runtime& runtime_;
  Rpc& rpc_;
  const std::string name_;
  const std::string rack_;
  const NodeId id_;
  std::vector<std::shared_ptr<Channel>> channels_;
  size_t leader_index_ = 0;
  proto::HeartbeatRequest request_;  // The next heartbeat.
  absl::btree_map<ChunkId, proto::PrimaryReport> primaries_;
  absl::btree_set<NodeId> peers_;
  std::optional<Instant> renewed_at_;
  Duration longest_renewal_gap_{};
  Promise<> heartbeat_requested_;
  Task<> runner_;
};

}  // namespace cleat
