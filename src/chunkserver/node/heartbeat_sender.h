#pragma once

#include "chunkserver/node/startup_relay_channel.h"

namespace cleat {

// Carries a running node's heartbeats to the leader: through a peer for as long as that works and
// no controller answers the node itself. Each path is probed beside the calls on the other, so a
// search never delays a heartbeat. Not thread-safe.
class HeartbeatSender {
 public:
  explicit HeartbeatSender(NodeContext& context) : context_(context) {}

  // At most one call may be running.
  Task<Result<proto::HeartbeatResponse>> SendHeartbeat(proto::HeartbeatRequest request,
                                                       Duration timeout);
  // Call with the channel of each ping.
  void AddPeer(const std::shared_ptr<Channel>& peer);
  bool IsRelayed() const { return direct_probe_.IsRunning(); }
  // Returns null unless IsRelayed.
  std::shared_ptr<Channel> GetRelayPeer() const {
    return IsRelayed() ? relay_->GetLastRelay() : nullptr;
  }

 private:
  bool MayFindLeader() const;
  proto::HeartbeatRequest BuildProbe() const;
  Task<> WaitForRelayPath();
  Task<> WaitForDirectPath();
  void CloseRelay();

  NodeContext& context_;
  std::shared_ptr<StartupRelayChannel> relay_;  // Null while the direct path works.
  bool reaches_standby_ = false;                // One has answered since the direct path failed.
  size_t direct_attempt_count_ = 0;             // Since `relay_probe_` succeeded.
  Task<> relay_probe_;
  Task<> direct_probe_;
};

}  // namespace cleat
