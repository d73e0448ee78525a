#include "replication/peer_support.h"

#include <algorithm>

#include "base/test_hooks.h"
#include "replication/lease.h"

namespace cleat {

PeerSupport::PeerSupport(Instant now, uint64_t own_boot_count, Duration first_ping_timeout)
    : own_boot_count_(own_boot_count), reachable_until_(now + first_ping_timeout) {}

SupportPing PeerSupport::MakePing(Instant now, uint64_t applied_version) {
  SupportPing ping{
      .boot_count = own_boot_count_,
      .sent_at_ns = now.time_since_epoch().count(),
      .applied_version = applied_version,
      .receives_pings = last_received_at_ && now < *last_received_at_ + kSupportDuration,
      .release_request = own_request_,
      .release = relayed_release_,
  };
  has_sent_support_ = IsSupporting();
  if (has_sent_support_) {
    ping.supported_boot_count = renewing_ping_->boot_count;
    ping.supported_sent_at_ns = renewing_ping_->sent_at_ns;
  }
  return ping;
}

bool PeerSupport::HandlePing(const SupportPing& ping, Instant now) {
  const bool follows_gap = !last_received_at_ || now - *last_received_at_ > 2 * kPingInterval;
  last_received_at_ = now;
  peer_request_ = ping.release_request;
  const Instant supported_at{Duration(ping.supported_sent_at_ns)};
  if (ping.supported_boot_count == own_boot_count_ && supported_at <= now) {
    // Each of the two clocks may be off by the margin, in opposite directions.
    support_expiry_ = std::max(
        support_expiry_, supported_at + kSupportDuration - 2 * GetDriftMargin(kSupportDuration));
  }
  const bool is_new_process = renewing_ping_ && renewing_ping_->boot_count != ping.boot_count;
  if (ping.receives_pings == 0) return follows_gap;
  reachable_until_ = now + kSupportDuration;
  is_reachable_ = true;
  renewing_ping_ = ping;
  return follows_gap || (IsSupporting() && (!has_sent_support_ || is_new_process));
}

bool PeerSupport::DetectExpiry(Instant now) {
  if (!is_reachable_ || now < reachable_until_) return false;
  is_reachable_ = false;
  is_withdrawn_ = true;
  own_request_ = {};
  return true;
}

void PeerSupport::SkipStall(Duration stall, Instant now) {
  reachable_until_ =
      std::max(reachable_until_, std::min(reachable_until_ + stall, now + kSupportDuration));
  if (last_received_at_) last_received_at_ = std::min(*last_received_at_ + stall, now);
}

void PeerSupport::Release(uint64_t required_version) {
  // The peer became unreachable after the request: the next heartbeat reports the withdrawal again.
  if (!is_reachable_) return;
  is_withdrawn_ = false;
  own_request_ = {};
  required_version_ = std::max(required_version_, required_version);
}

void PeerSupport::RecordHeartbeat(uint64_t sequence) {
  if (is_reachable_ && own_request_.heartbeat_sequence == 0)
    own_request_ = {own_boot_count_, sequence};
}

void PeerSupport::AcceptRelease(const RelayedRelease& release, uint64_t term) {
  if (own_request_.heartbeat_sequence == 0 || release.request != own_request_) return;
  if (release.term < term) {
    own_request_ = {};  // The next heartbeat makes a new request, which the peer relays again.
    return;
  }
  CLEAT_COVER("release_relayed");
  Release(release.required_version);
}

std::optional<ReleaseRequest> PeerSupport::GetRequestToRelay() const {
  if (!is_reachable_ || peer_request_.heartbeat_sequence == 0 ||
      peer_request_ == relayed_release_.request) {
    return std::nullopt;
  }
  return peer_request_;
}

bool PeerSupport::IsSupporting() const {
  if (!renewing_ping_) return false;
  if (CLEAT_MUTATION("support_after_withdrawal")) return true;
  return !is_withdrawn_ && renewing_ping_->applied_version >= required_version_;
}

}  // namespace cleat
