#include "chunkserver/node/peer_table.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/test_hooks.h"
#include "base/tuning.h"
#include "rpc/heartbeat_methods.h"
#include "rpc/node_name.h"

namespace cleat {
namespace {

// A tick that is later than this shows that the thread did not run.
constexpr Duration kMaxTickLateness = kPingInterval / 2;
constexpr Duration kMinPauseDuration = kPingInterval + kMaxTickLateness;

}  // namespace

PeerTable::PeerTable(NodeContext& context, Callback<> request_heartbeat, PingObserver on_ping)
    : context_(context),
      request_heartbeat_(std::move(request_heartbeat)),
      on_ping_(std::move(on_ping)),
      no_support_(std::make_shared<SupportExpiry>(Instant::min())),
      timer_(context.runtime.clock) {
  context.rpc.Listen(Notification<Ping>{kPingMethodId, kChunkservers},
                     [this](const std::shared_ptr<Channel>& channel, const Packet<Ping>& ping) {
                       on_ping_(channel);
                       HandlePing(channel->GetPeer(), ping);
                     });
  context.rpc.Serve(kGetPeerPositions, [this](const Packet<proto::PeerPositionsRequest>& request,
                                              const Responder& responder) {
    responder.SendResponse(Packet<proto::PeerPositions>{GetPositions(request.body)});
  });
}

bool PeerTable::Update(const proto::PeerInfo& info) {
  const NodeId id{info.node_id()};
  if (id == context_.id) return false;
  auto entry = peers_.find(id);
  const bool is_new = entry == peers_.end();
  if (is_new) {
    // Two nodes learn of their first common chunk at different times, and must then connect.
    const Duration first_ping_timeout =
        context_.applied_version == 0 ? kSupportDuration : kNewPeerTimeout;
    entry =
        peers_
            .emplace(id, Peer{.support = {context_.Now(), context_.identity.boot_count(),
                                          first_ping_timeout},
                              .support_expiry = std::make_shared<SupportExpiry>(Instant::min())})
            .first;
  }
  Peer& peer = entry->second;
  if (!is_new && peer.info.boot_count() == info.boot_count()) return false;
  peer.info = info;
  peer.channel = context_.runtime.network.Connect(
      {info.address(), 0, context_.identity.cluster_id()}, Role::kChunkserver);
  SendPing(peer);  // So that its handshake precedes those of the shards.
  if (!timer_.IsPending()) {
    next_ping_at_ = ComputeNextPingTime();
    ScheduleTick();
  }
  return !is_new;
}

void PeerTable::AddReferences(NodeId node, int count) {
  if (node != context_.id) peers_.at(node).reference_count += count;
}

void PeerTable::RemoveUnreferenced() {
  std::erase_if(peers_, [](const auto& entry) { return entry.second.reference_count == 0; });
}

Member PeerTable::MakeMember(ChunkId chunk, const ReplicaRecord& replica) const {
  if (replica.node == context_.id) {
    return {replica.id,
            replica.node,
            {context_.options.advertised_address, GetShardThreadIndex(0),
             context_.identity.cluster_id()},
            context_.identity.boot_count(),
            no_support_};
  }
  const Peer& peer = peers_.at(replica.node);
  // A peer of release 0.1.0 may have several shards.
  const uint32_t shard_index = GetShardIndex(chunk, std::max(peer.info.shard_count(), 1U));
  return {replica.id,
          replica.node,
          {peer.info.address(), GetShardThreadIndex(shard_index), context_.identity.cluster_id()},
          peer.info.boot_count(),
          peer.support_expiry};
}

std::vector<Member> PeerTable::ListMembers() const {
  std::vector<Member> members;
  members.reserve(peers_.size());
  for (const auto& [id, peer] : peers_) members.push_back(MakeMember({}, {.node = id}));
  return members;
}

void PeerTable::AddWithdrawals(proto::HeartbeatRequest& request) {
  for (auto& [id, peer] : peers_) {
    if (const std::optional<ReleaseRequest> pending = peer.support.GetRequestToRelay()) {
      proto::ReleaseRequest& relayed = *request.add_relayed_requests();
      relayed.set_node_id(id.value);
      relayed.set_boot_count(pending->boot_count);
      relayed.set_heartbeat_sequence(pending->heartbeat_sequence);
    }
    if (!peer.support.IsWithdrawn()) continue;
    peer.support.RecordHeartbeat(request.sequence());
    proto::Withdrawal& withdrawal = *request.add_withdrawals();
    withdrawal.set_node_id(id.value);
    withdrawal.set_is_reachable(peer.support.IsReachable());
  }
}

void PeerTable::AlignPings(const ClockRateMonitor::Sample& sample) {
  const Duration round_trip = sample.received_at - sample.sent_at;
  offset_uncertainty_ += kUncertaintyPerSample;
  if (round_trip > offset_uncertainty_) return;
  offset_uncertainty_ = round_trip;
  controller_clock_offset_ = sample.controller_time - (sample.sent_at + round_trip / 2);
}

Instant PeerTable::ComputeNextPingTime() const {
  const Instant now = context_.Now();
  const Duration interval = IsLogActive() ? kFastPingInterval : kPingInterval;
  const Duration phase = (now.time_since_epoch() + controller_clock_offset_) % interval;
  return now + interval - (phase + interval) % interval;
}

// The shard publishes its position once in each kPingInterval.
bool PeerTable::IsLogActive() const {
  return context_.Now() < log_advanced_at_ + 5 * kPingInterval / 2;
}

void PeerTable::ApplyReleases(const proto::HeartbeatResponse& response) {
  for (const proto::WithdrawalRelease& release : response.releases()) {
    const auto entry = peers_.find({release.node_id()});
    if (entry == peers_.end()) continue;
    entry->second.support.Release(release.version());
    SendPing(entry->second);
  }
  for (const proto::ReleaseRequest& granted : response.granted_requests()) {
    const auto entry = peers_.find({granted.node_id()});
    if (entry == peers_.end()) continue;
    entry->second.support.RelayRelease({{granted.boot_count(), granted.heartbeat_sequence()},
                                        response.term(),
                                        response.assignment_version()});
  }
}

bool PeerTable::IsAwaitingRelease() const {
  return std::ranges::any_of(peers_, [](const auto& entry) {
    const PeerSupport& support = entry.second.support;
    return (support.IsWithdrawn() && support.IsReachable()) || support.GetRequestToRelay();
  });
}

void PeerTable::PingUnsupportivePeers() {
  const Instant threshold = context_.Now() + kPingInterval;
  for (auto& [id, peer] : peers_) {
    if (peer.support.IsReachable() && peer.support.GetSupportExpiry() < threshold) SendPing(peer);
  }
}

void PeerTable::SendPaddedPings() {
  for (auto& [id, peer] : peers_) {
    if (peer.support.IsReachable()) SendPing(peer, kProbePaddingBytes);
  }
}

void PeerTable::Tick() {
  const Instant now = context_.Now();
  const Duration lateness = now - tick_due_at_;
  if (lateness > kMinPauseDuration) context_.last_paused_at = now;
  const uint64_t position = context_.shard.GetPosition();
  if (std::exchange(log_position_, position) != position) log_advanced_at_ = now;
  const bool is_ping_due = now >= next_ping_at_;
  if (is_ping_due) next_ping_at_ = ComputeNextPingTime();
  bool has_withdrawn = false;
  for (auto& [id, peer] : peers_) {
    if (lateness > kMaxTickLateness) {
      CLEAT_COVER("own_stall_discounted");
      peer.support.SkipStall(lateness, now);
    }
    if (peer.support.DetectExpiry(now)) {
      CLEAT_COVER("support_withdrawn");
      spdlog::warn("withdrawing support from the node at {}", peer.info.address());
      has_withdrawn = true;
    }
    if (is_ping_due) SendPing(peer);
  }
  if (has_withdrawn || IsAwaitingRelease()) request_heartbeat_();
  if (!peers_.empty()) ScheduleTick();
}

void PeerTable::ScheduleTick() {
  tick_due_at_ = next_ping_at_;
  for (const auto& [id, peer] : peers_) {
    if (peer.support.IsReachable()) {
      tick_due_at_ = std::min(tick_due_at_, peer.support.GetWithdrawalDeadline());
    }
  }
  timer_.Start(std::max<Duration>(tick_due_at_ - context_.Now(), kMinPingTickDelay),
               [this] { Tick(); });
}

void PeerTable::SendPing(Peer& peer, size_t padding_bytes) {
  const std::vector<uint64_t> positions = context_.GetPositions();
  SendNotification(
      *peer.channel, Notification<Ping>{kPingMethodId, kChunkservers},
      {.body = {context_.id,
                {context_.identity.disk_id()},
                peer.support.MakePing(context_.Now(), context_.applied_version, IsLogActive())},
       .payload = Buffer::CopyFrom(std::string(padding_bytes, '\0')),
       .trailer = Buffer::CopyFrom(ViewArrayBytes<uint64_t>(positions))});
}

void PeerTable::HandlePing(const PeerIdentity& sender, const Packet<Ping>& ping) {
  const auto entry = peers_.find(ping.body.sender);
  if (entry == peers_.end() || ping.trailer.size() > kMaxShardCount * sizeof(uint64_t) ||
      !CanActAsNode(sender, ping.body.sender)) {
    return;
  }
  Peer& peer = entry->second;
  // The controller has judged the earlier positions when it admitted a later process.
  const uint64_t boot_count = ping.body.support.boot_count;
  if (std::exchange(peer.seen_disk, ping.body.disk) != ping.body.disk ||
      boot_count > peer.seen_boot_count) {
    peer.seen_positions.clear();
    peer.seen_boot_count = boot_count;
  }
  if (boot_count == peer.seen_boot_count) {
    std::string_view trailer = ping.trailer.view();
    peer.seen_positions.resize(trailer.size() / sizeof(uint64_t));
    for (uint64_t& seen : peer.seen_positions)
      seen = std::max(seen, *ConsumeStruct<uint64_t>(trailer));
  }

  peer.support.AcceptRelease(ping.body.support.release, context_.term);
  const bool was_reachable = peer.support.IsReachable();
  const bool needs_ping = peer.support.HandlePing(ping.body.support, context_.Now());
  *peer.support_expiry = peer.support.GetSupportExpiry();
  if (needs_ping) SendPing(peer);
  // The echo is shorter, so that it is not echoed.
  if (ping.payload.size() == kProbePaddingBytes) SendPing(peer, kProbePaddingBytes - 1);
  if (!was_reachable && peer.support.IsReachable()) request_heartbeat_();
}

proto::PeerPositions PeerTable::GetPositions(const proto::PeerPositionsRequest& request) const {
  proto::PeerPositions response;
  response.set_process_token(context_.process_token);
  if (const auto entry = peers_.find({request.node_id()});
      entry != peers_.end() && entry->second.seen_disk.value == request.disk_id()) {
    const std::vector<uint64_t>& positions = entry->second.seen_positions;
    response.mutable_positions()->Add(positions.begin(), positions.end());
    response.set_boot_count(entry->second.seen_boot_count);
  }
  return response;
}

}  // namespace cleat
