#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cstdint>
#include <list>

#include "base/ids.h"
#include "base/tuning.h"
#include "io/clock.h"

namespace cleat {

// A chunk that has lacked log space for this long gets it before those that asked later.
inline constexpr Duration kCapacityClaimDelay = 500ms;
// It holds back others only while it asks at least this often.
inline constexpr Duration kCapacityClaimLifetime = 10 * kRequestTickInterval;

// The chunks whose records lack log space, in order of their first refusal. Without that order,
// small records would take each byte that is freed, and a large one would wait for ever.
class CapacityClaims {
 public:
  // Returns the space that a record of `chunk` and `charge` must leave free: that of the
  // largest among the first claims before its own.
  uint64_t GetClaimedBytes(ChunkId chunk, uint64_t charge, Instant now) {
    uint64_t claimed_bytes = 0;
    auto claim = claims_.begin();
    for (size_t count = 0; count < kItemsPerSlice && claim != claims_.end(); ++count) {
      if (now - claim->first_time < kCapacityClaimDelay) break;
      if (claim->chunk == chunk && charge >= claim->charge) break;
      if (now - claim->last_time < kCapacityClaimLifetime) {
        claimed_bytes = std::max(claimed_bytes, claim->charge);
      }
      // It keeps its position across a client's retry.
      const bool is_abandoned = now - claim->last_time >= kStallTimeout;
      if (is_abandoned) index_.erase(claim->chunk);
      claim = is_abandoned ? claims_.erase(claim) : std::next(claim);
    }
    return claimed_bytes;
  }

  void RecordRefusal(ChunkId chunk, uint64_t charge, Instant now) {
    const auto [entry, is_new] = index_.try_emplace(chunk);
    if (is_new) entry->second = claims_.insert(claims_.end(), {chunk, charge, now, now});
    Claim& claim = *entry->second;
    if (charge < claim.charge && now - claim.last_time < kStallTimeout) return;
    claim.charge = charge;
    claim.last_time = now;
  }

  void RecordAdmission(ChunkId chunk, uint64_t charge) {
    const auto entry = index_.find(chunk);
    if (entry == index_.end() || charge < entry->second->charge) return;
    claims_.erase(entry->second);
    index_.erase(entry);
  }

 private:
  struct Claim {
    ChunkId chunk;
    uint64_t charge = 0;  // Of its largest refused record.
    Instant first_time;
    Instant last_time;
  };

  std::list<Claim> claims_;
  absl::flat_hash_map<ChunkId, std::list<Claim>::iterator> index_;
};

}  // namespace cleat
