#include "controller/election/leader_relay.h"

#include <algorithm>
#include <array>

#include "base/test_hooks.h"
#include "base/tuning.h"
#include "rpc/admin_methods.h"
#include "rpc/heartbeat_methods.h"
#include "rpc/revocation_exchange.h"

namespace cleat {
namespace {

constexpr Notification<proto::RelayedMessage> kRelayToLeader{77, kControllers};
constexpr Notification<proto::RelayedMessage> kRelayFromLeader{78, kControllers};

constexpr Duration kProbeInterval = 250ms;
// A request to a leader that has failed is refused, so that its sender need not wait for a timeout.
constexpr Duration kAnswerLifetime = 3 * kProbeInterval;

// Each controller answers these for itself.
constexpr std::array<uint16_t, 4> kLocalMethodIds = {kGetLeaderAccess.id, kGetRevocations.id,
                                                     kGetControllerState.id, kListKeptSummaries.id};

Packet<proto::RelayedMessage> MakePacket(uint64_t connection_id, Buffer header) {
  Packet<proto::RelayedMessage> packet{.payload = std::move(header)};
  packet.body.set_connection_id(connection_id);
  return packet;
}

Packet<proto::RelayedMessage> MakeClosingPacket(uint64_t connection_id) {
  Packet<proto::RelayedMessage> packet = MakePacket(connection_id, {});
  packet.body.set_is_closed(true);
  return packet;
}

}  // namespace

class LeaderRelay::RelayedChannel final : public Channel {
 public:
  RelayedChannel(std::shared_ptr<Channel> link, const proto::RelayedMessage& message)
      : link_(std::move(link)),
        connection_id_(message.connection_id()),
        peer_{.role = static_cast<Role>(message.role()),
              .volume = {message.volume_id()},
              .name = message.name(),
              .credential_id = message.credential_id(),
              .cluster_id = message.cluster_id()} {}

  bool Send(Message message) override {
    return SendNotification(*link_, kRelayFromLeader,
                            MakePacket(connection_id_, std::move(message.header)));
  }
  uint64_t GetQueuedBytes() const override { return link_->GetQueuedBytes(); }
  TransferCounters SampleTransfer() override { return {}; }
  const PeerIdentity& GetPeer() const override { return peer_; }
  void Disconnect() override {
    SendNotification(*link_, kRelayFromLeader, MakeClosingPacket(connection_id_));
  }

  bool UsesLink(const Channel& link) const { return link_.get() == &link; }

 private:
  std::shared_ptr<Channel> link_;
  uint64_t connection_id_;
  PeerIdentity peer_;
};

LeaderRelay::LeaderRelay(Runtime& runtime, Rpc& rpc, Callback<uint64_t()> get_led_cluster_id)
    : runtime_(runtime), rpc_(rpc), get_led_cluster_id_(std::move(get_led_cluster_id)) {
  runtime.network.SetReceiver(this);
  rpc.Serve(kGetLeaderAccess, [this](const Packet<Empty>&, const Responder& responder) {
    Packet<proto::LeaderAccess> access;
    access.body.set_cluster_id(get_led_cluster_id_());
    access.body.set_is_leader(access.body.cluster_id() != 0);
    access.body.set_can_relay(CanRelay());
    responder.SendResponse(std::move(access));
  });
  rpc.Listen(kRelayToLeader, [this](const auto& link, auto packet) {
    HandleMessageFromStandby(link, std::move(packet));
  });
  rpc.Listen(kRelayFromLeader, [this](const auto& link, auto packet) {
    HandleMessageFromLeader(*link, std::move(packet));
  });
}

LeaderRelay::~LeaderRelay() { runtime_.network.SetReceiver(&rpc_); }

void LeaderRelay::SetLeader(const std::string& address, uint64_t cluster_id) {
  const Endpoint endpoint{.address = address, .cluster_id = cluster_id};
  if (std::exchange(leader_endpoint_, endpoint) == endpoint) return;
  prober_ = {};
  leader_answered_at_ = Instant::min();
  leader_link_ = address.empty() ? nullptr : runtime_.network.Connect(endpoint, Role::kController);
  if (leader_link_) prober_ = ProbeLeader(cluster_id);
}

void LeaderRelay::HandleMessage(const std::shared_ptr<Channel>& channel, Message message) {
  std::string_view header = message.header.view();
  const std::optional<Envelope> envelope = ConsumeStruct<Envelope>(header);
  const uint16_t method_id = envelope ? envelope->method_id : 0;
  const Instant now = runtime_.clock.Now();
  if (const Status status = client_rates_.CheckBucket(channel->GetPeer(), method_id, now);
      !status.ok()) {
    if (envelope && envelope->kind == MessageKind::kRequest)
      Responder(channel, *envelope).SendStatus(status);
    return;
  }
  client_rates_.ChargeRequest(channel->GetPeer(), method_id, message.header.size(), now);
  if (!ShouldRelay(*channel, message)) return rpc_.HandleMessage(channel, std::move(message));
  CLEAT_COVER("message_relayed_to_leader");
  const auto [entry, is_new] = connection_ids_.try_emplace(channel.get());
  if (is_new) {
    entry->second = runtime_.random();  // So that it is unique among all standbys.
    connections_.emplace(entry->second, channel);
  }
  Packet<proto::RelayedMessage> packet = MakePacket(entry->second, std::move(message.header));
  const PeerIdentity& peer = channel->GetPeer();
  packet.body.set_role(static_cast<uint32_t>(peer.role));
  packet.body.set_volume_id(peer.volume.value);
  packet.body.set_name(peer.name);
  packet.body.set_credential_id(peer.credential_id);
  packet.body.set_cluster_id(peer.cluster_id);
  SendNotification(*leader_link_, kRelayToLeader, std::move(packet));
}

void LeaderRelay::HandleDisconnect(Channel& channel, const Status& reason) {
  rpc_.HandleDisconnect(channel, reason);
  const auto entry = connection_ids_.extract(&channel);
  if (entry.empty()) return;
  if (CanRelay())
    SendNotification(*leader_link_, kRelayToLeader, MakeClosingPacket(entry.mapped()));
  connections_.erase(entry.mapped());
}

bool LeaderRelay::IsRelayed(const Channel& channel) {
  return dynamic_cast<const RelayedChannel*>(&channel) != nullptr;
}

Task<> LeaderRelay::ProbeLeader(uint64_t cluster_id) {
  for (;;) {
    const auto access = co_await rpc_.Call(leader_link_, kGetLeaderAccess, {}, kAnswerLifetime);
    const bool is_leader = access.ok() && access->body.cluster_id() == cluster_id;
    leader_answered_at_ = is_leader ? runtime_.clock.Now() : Instant::min();
    co_await Sleep(runtime_.clock, kProbeInterval);
  }
}

bool LeaderRelay::CanRelay() const {
  return runtime_.clock.Now() < leader_answered_at_ + kAnswerLifetime &&
         leader_link_->GetQueuedBytes() < kMaxMessageHeaderBytes;
}

bool LeaderRelay::ShouldRelay(const Channel& channel, const Message& message) const {
  if (!CanRelay() || rpc_.GetRevocations().Contains(channel.GetPeer().credential_id)) return false;
  std::string_view header = message.header.view();
  const std::optional<Envelope> envelope = ConsumeStruct<Envelope>(header);
  if (!envelope) return false;
  if (envelope->kind == MessageKind::kResponse) return connection_ids_.contains(&channel);
  // A controller's request is never relayed, so there are no loops.
  return envelope->allows_relay != 0 && channel.GetPeer().role != Role::kController &&
         std::ranges::count(kLocalMethodIds, envelope->method_id) == 0;
}

void LeaderRelay::HandleMessageFromLeader(const Channel& link,
                                          Packet<proto::RelayedMessage> packet) {
  const auto entry = connections_.find(packet.body.connection_id());
  if (&link != leader_link_.get() || entry == connections_.end()) return;
  const std::shared_ptr<Channel> channel = entry->second;
  if (!packet.body.is_closed()) {
    channel->Send({.header = std::move(packet.payload)});
    return;
  }
  connection_ids_.erase(channel.get());
  connections_.erase(entry);
  channel->Disconnect();
}

void LeaderRelay::HandleMessageFromStandby(const std::shared_ptr<Channel>& link,
                                           Packet<proto::RelayedMessage> packet) {
  if (IsRelayed(*link) || packet.body.role() > static_cast<uint32_t>(Role::kReader)) return;
  if (relayed_channels_.size() >= collection_threshold_) {
    std::erase_if(relayed_channels_, [](const auto& entry) { return entry.second.expired(); });
    collection_threshold_ = 2 * relayed_channels_.size() + 1;
  }
  std::weak_ptr<RelayedChannel>& entry = relayed_channels_[packet.body.connection_id()];
  std::shared_ptr<RelayedChannel> channel = entry.lock();
  if (!channel || !channel->UsesLink(*link)) {
    entry = channel = std::make_shared<RelayedChannel>(link, packet.body);
  }
  if (packet.body.is_closed()) {
    rpc_.HandleDisconnect(*channel, {StatusCode::kUnavailable, "the relayed connection has ended"});
  } else {
    rpc_.HandleMessage(channel, {.header = std::move(packet.payload)});
  }
}

}  // namespace cleat
