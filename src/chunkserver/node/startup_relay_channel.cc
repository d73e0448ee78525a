#include "chunkserver/node/startup_relay_channel.h"

#include <algorithm>

#include "base/test_hooks.h"
#include "rpc/node_name.h"

namespace cleat {
namespace {

constexpr size_t kMaxPeerCount = 64;

}  // namespace

void StartupRelayChannel::AddPeer(const std::shared_ptr<Channel>& peer) {
  if (std::ranges::count(peers_, peer) > 0) return;
  if (peers_.size() == kMaxPeerCount) peers_.pop_back();
  peers_.push_back(peer);
}

bool StartupRelayChannel::Send(Message message) {
  const std::string& key = context_.identity.relay_key();
  if (key.size() != kRelayKeyBytes || context_.identity.cluster_id() == 0) return false;
  call_ = CallThroughPeers(std::move(message.header));
  return true;
}

Task<> StartupRelayChannel::CallThroughPeers(Buffer header) {
  co_await context_.runtime.executor.Yield();  // Send must not call the receiver.
  const std::string key = context_.identity.relay_key();
  proto::SealedMessage request;
  request.set_node_id(context_.id.value);
  request.set_sealed_header(SealHeader(key, header.view(), context_.runtime.random));
  // The peers reconnect when they learn of the registration.
  const bool expects_reconnections =
      context_.applied_version == 0 && context_.rpc.GetClusterId() != 0;
  const Instant deadline = context_.Now() + (expects_reconnections ? kStallTimeout : Duration());
  for (size_t count = 0; count < peers_.size() || (!peers_.empty() && context_.Now() < deadline);
       ++count) {
    if (count >= peers_.size()) {
      co_await Sleep(context_.runtime.clock, kSharedRetryDelay / std::ssize(peers_));
    }
    // Before the call, which its caller's timeout may cancel.
    const std::shared_ptr<Channel> peer = peers_.front();
    std::ranges::rotate(peers_, peers_.begin() + 1);
    const auto response =
        co_await context_.rpc.Call(peer, kRelaySealedMessage, {request}, kQueuedCallTimeout);
    if (!response.ok()) continue;
    if (auto unsealed = UnsealHeader(key, response->body.sealed_header(), MessageKind::kResponse)) {
      CLEAT_COVER("startup_relayed_by_peer");
      std::erase(peers_, peer);
      peers_.push_front(peer);
      last_relay_ = peer;
      co_return context_.rpc.HandleMessage(shared_from_this(), {.header = *std::move(unsealed)});
    }
  }
  context_.rpc.HandleDisconnect(*this, {StatusCode::kUnavailable, "no peer can relay the request"});
}

Task<> RelayToLeader(NodeContext& context, proto::SealedMessage request, Responder responder,
                     std::shared_ptr<Channel> own_relay) {
  if (!request.is_forwarded()) {
    if (!CanActAsNode(responder.GetPeer(), {request.node_id()})) {
      co_return responder.SendStatus({StatusCode::kInvalidArgument, "node_id is not the sender's"});
    }
    request.set_credential_id(responder.GetPeer().credential_id);
  } else if (own_relay) {
    co_return responder.SendStatus({StatusCode::kUnavailable, "a path has at most two peers"});
  }
  request.set_is_forwarded(true);
  co_await RespondWhenDone(
      std::move(responder),
      context.rpc.Call(own_relay ? own_relay : context.controllers.GetLeaderChannel(),
                       kRelaySealedMessage, {std::move(request)}, kQueuedCallTimeout));
}

}  // namespace cleat
