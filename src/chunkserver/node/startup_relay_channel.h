#pragma once

#include <deque>

#include "chunkserver/node/node_context.h"
#include "rpc/startup_relay.h"

namespace cleat {

// A node's path to the controller leader through the peers that ping it. Not thread-safe.
class StartupRelayChannel final : public Channel,
                                  public std::enable_shared_from_this<StartupRelayChannel> {
 public:
  explicit StartupRelayChannel(NodeContext& context) : context_(context) {}

  void AddPeer(const std::shared_ptr<Channel>& peer);
  // After a successful call, returns the peer that relayed it.
  const std::shared_ptr<Channel>& GetLastRelay() const { return last_relay_; }

  // Cancels the previous request.
  bool Send(Message message) override;
  uint64_t GetQueuedBytes() const override { return 0; }
  TransferCounters SampleTransfer() override { return {}; }
  const PeerIdentity& GetPeer() const override { return leader_; }
  void Disconnect() override { call_ = {}; }

 private:
  Task<> CallThroughPeers(Buffer header);

  NodeContext& context_;
  const PeerIdentity leader_{.role = Role::kController};
  std::deque<std::shared_ptr<Channel>> peers_;  // The first is tried next.
  std::shared_ptr<Channel> last_relay_;
  Task<> call_;
};

// Answers kRelaySealedMessage for a peer. `own_relay` is null if this node reaches a controller.
Task<> RelayToLeader(NodeContext& context, proto::SealedMessage request, Responder responder,
                     std::shared_ptr<Channel> own_relay);

}  // namespace cleat
