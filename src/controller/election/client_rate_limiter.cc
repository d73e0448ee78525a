#include "controller/election/client_rate_limiter.h"

#include <algorithm>
#include <array>

#include "rpc/reader_state_methods.h"
#include "rpc/routing_methods.h"

namespace cleat {
namespace {

// The routes of the largest volume, and the parsing of empty submessages, take a part of these.
constexpr Duration kMessageCost = 4ms;
constexpr Duration kCostPerByte = 500ns;
// 20 MB a second, which is four of the largest lists of reader states.
constexpr Duration kCostPerResponseByte = 50ns;
// Enough for the polls of all handles of a volume during a failover.
constexpr Duration kClientBurstDuration = 4s;

bool IsLimited(const PeerIdentity& peer) {
  return peer.role == Role::kWriter || peer.role == Role::kReader;
}

// All other methods share the last bucket.
size_t GetBucketIndex(uint16_t method_id) {
  constexpr std::array kMethodIds = {kOpenVolume.id, kGetRoutes.id, kReportUse.id,
                                     kPublishReaderState.id, kListReaderStates.id};
  return std::ranges::find(kMethodIds, method_id) - kMethodIds.begin();
}

}  // namespace

Status ClientRateLimiter::CheckBucket(const PeerIdentity& peer, uint16_t method_id,
                                      Instant now) const {
  if (!IsLimited(peer)) return {};
  const auto entry = full_times_.find({peer.volume, peer.credential_id, GetBucketIndex(method_id)});
  if (entry == full_times_.end() || entry->second <= now + kClientBurstDuration) return {};
  return {StatusCode::kUnavailable, "credential {:016x} sends too many requests",
          peer.credential_id};
}

void ClientRateLimiter::ChargeRequest(const PeerIdentity& peer, uint16_t method_id,
                                      size_t message_bytes, Instant now) {
  AddCost(peer, method_id, kMessageCost + kCostPerByte * static_cast<int64_t>(message_bytes), now);
}

void ClientRateLimiter::ChargeResponse(const PeerIdentity& peer, uint16_t method_id,
                                       size_t message_bytes, Instant now) {
  AddCost(peer, method_id, kCostPerResponseByte * static_cast<int64_t>(message_bytes), now);
}

void ClientRateLimiter::AddCost(const PeerIdentity& peer, uint16_t method_id, Duration cost,
                                Instant now) {
  if (!IsLimited(peer)) return;
  if (full_times_.size() >= collection_threshold_) {
    absl::erase_if(full_times_, [now](const auto& entry) { return entry.second <= now; });
    collection_threshold_ = 2 * full_times_.size() + 2;
  }
  Instant& full_time =
      full_times_.try_emplace({peer.volume, peer.credential_id, GetBucketIndex(method_id)}, now)
          .first->second;
  full_time = std::max(full_time, now) + cost;
}

}  // namespace cleat
