#pragma once

#include <map>
#include <memory>
#include <string>

#include "controller/election/client_rate_limiter.h"
#include "rpc/relay_selector.h"

namespace cleat {

// Carries the connection of a peer that does not reach the leader through a standby, in both
// directions. The leader sees a channel with the peer's identity, and makes all of its usual
// checks. It takes the place of `rpc` as the network's receiver. Not thread-safe.
class LeaderRelay final : public MessageReceiver {
 public:
  // `get_led_cluster_id` returns zero unless this controller is a confirmed leader.
  LeaderRelay(Runtime& runtime, Rpc& rpc, Callback<uint64_t()> get_led_cluster_id);
  LeaderRelay(const LeaderRelay&) = delete;
  ~LeaderRelay() override;

  // Names the leader of this standby's cluster. With an empty `address`, nothing is relayed.
  void SetLeader(const std::string& address, uint64_t cluster_id);

  // Null unless this is a standby whose leader answers.
  std::shared_ptr<Channel> GetLeaderChannel() const { return CanRelay() ? leader_link_ : nullptr; }

  void HandleMessage(const std::shared_ptr<Channel>& channel, Message message) override;
  void HandleDisconnect(Channel& channel, const Status& reason) override;
  Status CheckServer(const PeerIdentity& server) const override { return rpc_.CheckServer(server); }

  static bool IsRelayed(const Channel& channel);

 private:
  class RelayedChannel;

  // ---- As a standby
  Task<> ProbeLeader(uint64_t cluster_id);
  bool CanRelay() const;
  bool ShouldRelay(const Channel& channel, const Message& message) const;
  void HandleMessageFromLeader(const Channel& link, Packet<proto::RelayedMessage> packet);

  // ---- As the leader
  void HandleMessageFromStandby(const std::shared_ptr<Channel>& link,
                                Packet<proto::RelayedMessage> packet);

  Runtime& runtime_;
  Rpc& rpc_;
  ClientRateLimiter client_rates_;
  Callback<uint64_t()> get_led_cluster_id_;

  Endpoint leader_endpoint_;
  std::shared_ptr<Channel> leader_link_;
  Instant leader_answered_at_ = Instant::min();
  // Each is the inverse of the other. They are never iterated.
  std::map<const Channel*, uint64_t> connection_ids_;
  std::map<uint64_t, std::shared_ptr<Channel>> connections_;

  // By connection ID. A channel exists while a request or a node's session holds it.
  std::map<uint64_t, std::weak_ptr<RelayedChannel>> relayed_channels_;
  size_t collection_threshold_ = 1;
  Task<> prober_;
};

}  // namespace cleat
