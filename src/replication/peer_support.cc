#include "replication/peer_support.h"

#include <algorithm>

#include "base/test_hooks.h"
#include "replication/lease.h"

namespace cleat {
namespace {

// Fast pings are observed for this long before the support is shortened.
constexpr Duration kJitterSamplePeriod = 1s;
// The latest echo is normally at most two fast intervals and a round trip old.
constexpr Duration kMaxTimelyEchoAge = kShortSupportDuration / 2;
// The support stays long for this time after a later one.
constexpr Duration kJitterLifetime = 60s;

}  // namespace

PeerSupport::PeerSupport(Instant now, uint64_t own_boot_count, Duration first_ping_timeout)
    : own_boot_count_(own_boot_count),
      reachable_until_(now + first_ping_timeout),
      fast_since_(now) {}

SupportPing PeerSupport::MakePing(Instant now, uint64_t applied_version, bool is_fast) {
  const bool receives_pings = last_received_at_ && now < *last_received_at_ + kSupportDuration;
  if (!is_fast || !receives_pings) fast_since_ = now;
  const bool is_short = now >= std::max(fast_since_ + kJitterSamplePeriod, jitter_expiry_);
  // Rounded down, to an odd value for a short support. So the echo shows which one was asked for.
  const int64_t now_ns = now.time_since_epoch().count();
  SupportPing ping{
      .boot_count = own_boot_count_,
      .sent_at_ns = is_short ? (now_ns - 1) | 1 : now_ns & ~int64_t{1},
      .applied_version = applied_version,
      .receives_pings = receives_pings,
      .is_fast = is_fast && receives_pings,
      .is_short = is_short,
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
  if (ping.is_fast == 0) fast_since_ = now;
  DetectJitter(now);
  const Instant supported_at{Duration(ping.supported_sent_at_ns)};
  if (ping.supported_boot_count == own_boot_count_ && supported_at <= now) {
    const bool is_short = (ping.supported_sent_at_ns & 1) != 0;
    const Duration duration = is_short ? kShortSupportDuration : kSupportDuration;
    echoed_at_ = std::max(echoed_at_, supported_at);
    // Each of the two clocks may be off by the margin, in opposite directions.
    support_expiry_ =
        std::max(support_expiry_, supported_at + duration - 2 * GetDriftMargin(duration));
  }
  const bool is_new_process = renewing_ping_ && renewing_ping_->boot_count != ping.boot_count;
  if (ping.receives_pings == 0) return follows_gap;
  reachable_until_ = std::max(
      // The first ping ends the wait of `first_ping_timeout`.
      std::min(reachable_until_, now + kSupportDuration),
      now + (ping.is_short != 0 ? kShortSupportDuration : kSupportDuration));
  is_reachable_ = true;
  renewing_ping_ = ping;
  return follows_gap || (IsSupporting() && (!has_sent_support_ || is_new_process));
}

// Only a delay that the long support would outlast is a reason to prefer that one.
void PeerSupport::DetectJitter(Instant now) {
  if (echoed_at_ < now - kSupportDuration) {
    fast_since_ = now;
  } else if (echoed_at_ < now - kMaxTimelyEchoAge && echoed_at_ > fast_since_ + kPingInterval) {
    jitter_expiry_ = now + kJitterLifetime;
  }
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
