#pragma once

// Mutual support between two machines (L4). No I/O and no clock calls.

#include <cstdint>
#include <optional>

#include "base/tuning.h"
#include "base/units.h"

namespace cleat {

inline constexpr Duration kSupportDuration = 500ms;
static_assert(4 * kPingInterval < kSupportDuration && kSupportDuration < kStallTimeout);
// Two machines that both log writes ping more often, and may then use a shorter support.
inline constexpr Duration kFastPingInterval = kPingInterval / 4;
inline constexpr Duration kShortSupportDuration = 8 * kFastPingInterval;

// A supporter that cannot reach the controller asks for its release through the holder.
struct ReleaseRequest {
  uint64_t boot_count = 0;  // The supporter's.
  // Its first heartbeat that reported the holder as reachable again. Zero if there is no request.
  uint64_t heartbeat_sequence = 0;

  bool operator==(const ReleaseRequest&) const = default;
};

struct RelayedRelease {
  ReleaseRequest request;
  uint64_t term = 0;  // The term of the leader that gave it.
  uint64_t required_version = 0;
};

struct SupportPing {
  uint64_t boot_count = 0;
  int64_t sent_at_ns = 0;
  uint64_t applied_version = 0;     // The assignment version that all of the sender's shards have.
  uint64_t receives_pings : 1 = 0;  // Without it, a one-way partition would never end support.
  // These two are set only with `receives_pings`, of which release 0.2.0 takes them for a part.
  uint64_t is_fast : 1 = 0;    // The sender pings every kFastPingInterval.
  uint64_t is_short : 62 = 0;  // The sender counts on an echo for only kShortSupportDuration.
  // The receiver's ping that the sender supports, or zeros.
  uint64_t supported_boot_count = 0;
  int64_t supported_sent_at_ns = 0;
  ReleaseRequest release_request;
  RelayedRelease release;
};

// One process's state towards one peer, in both roles: supporter and holder.
//
// It starts withdrawn, because an earlier process may have withdrawn, and reachable, because an
// earlier process may have given support that has not yet expired.
class PeerSupport {
 public:
  // `first_ping_timeout` is at least kSupportDuration.
  PeerSupport(Instant now, uint64_t own_boot_count, Duration first_ping_timeout = kSupportDuration);

  SupportPing MakePing(Instant now, uint64_t applied_version, bool is_fast = false);
  // Returns whether the peer is waiting for a ping, which should then be sent at once.
  bool HandlePing(const SupportPing& ping, Instant now);
  // Until when the peer supports this process's leases.
  Instant GetSupportExpiry() const { return support_expiry_; }

  // Withdraws if the support for the peer has expired. Returns true once for each expiry.
  bool DetectExpiry(Instant now);
  // When DetectExpiry must next be called. Only if IsReachable().
  Instant GetWithdrawalDeadline() const { return reachable_until_; }
  // Discounts a time in which this process did not run, and so could not receive pings.
  void SkipStall(Duration stall, Instant now);
  // The controller no longer relies on the withdrawal, but the peer must have `required_version`.
  void Release(uint64_t required_version);
  // Call for each heartbeat that reports this withdrawal.
  void RecordHeartbeat(uint64_t sequence);
  // Takes a release from the peer's ping. `term` is the highest that this process has seen.
  void AcceptRelease(const RelayedRelease& release, uint64_t term);

  // The peer's request, if this process has yet to get the controller's answer to it.
  std::optional<ReleaseRequest> GetRequestToRelay() const;
  void RelayRelease(const RelayedRelease& release) { relayed_release_ = release; }

  bool IsWithdrawn() const { return is_withdrawn_; }
  // If false, no support that this machine gave to the peer is still valid.
  bool IsReachable() const { return is_reachable_; }

 private:
  bool IsSupporting() const;
  // Call before `echoed_at_` takes the value of a ping that arrives `now`.
  void DetectJitter(Instant now);

  uint64_t own_boot_count_;
  Instant support_expiry_ = Instant::min();
  std::optional<Instant> last_received_at_;
  std::optional<SupportPing> renewing_ping_;  // The last one that extended `reachable_until_`.
  Instant reachable_until_;
  Instant echoed_at_ = Instant::min();  // The send time of the latest ping that was echoed.
  Instant fast_since_;                  // Both sides have pinged fast since, without an outage.
  Instant jitter_expiry_ = Instant::min();
  uint64_t required_version_ = 0;
  ReleaseRequest own_request_;
  ReleaseRequest peer_request_;
  RelayedRelease relayed_release_;
  bool is_reachable_ = true;
  bool is_withdrawn_ = true;
  bool has_sent_support_ = false;
};

}  // namespace cleat
