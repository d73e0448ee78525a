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
// Enough for the polls of all handles of a volume during a failover.
constexpr Duration kClientBurstDuration = 4s;

// All other methods share the last bucket.
size_t GetBucketIndex(uint16_t method_id) {
  constexpr std::array kMethodIds = {kOpenVolume.id, kGetRoutes.id, kReportUse.id,
                                     kPublishReaderState.id, kListReaderStates.id};
  return std::ranges::find(kMethodIds, method_id) - kMethodIds.begin();
}

}  // namespace

bool ClientRateLimiter::TryAdmit(const PeerIdentity& peer, uint16_t method_id, size_t message_bytes,
                                 Instant now) {
  if (peer.role != Role::kWriter && peer.role != Role::kReader) return true;
  if (full_times_.size() >= collection_threshold_) {
    absl::erase_if(full_times_, [now](const auto& entry) { return entry.second <= now; });
    collection_threshold_ = 2 * full_times_.size() + 2;
  }
  Instant& full_time =
      full_times_.try_emplace({peer.volume, peer.credential_id, GetBucketIndex(method_id)}, now)
          .first->second;
  if (full_time > now + kClientBurstDuration) return false;
  full_time =
      std::max(full_time, now) + kMessageCost + kCostPerByte * static_cast<int64_t>(message_bytes);
  return true;
}

}  // namespace cleat
