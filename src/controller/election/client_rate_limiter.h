#pragma once

#include <absl/container/flat_hash_map.h>

#include <tuple>

#include "base/status.h"
#include "base/units.h"
#include "io/peer_identity.h"

namespace cleat {

// Bounds the rate and the bytes of the messages that each writer's or reader's credential sends to
// this controller, or gets from it, over all of its connections. That bounds its share of the
// thread, the queues and the link.
// Each method that handles send by themselves has its own bucket, so that polls starve no report.
class ClientRateLimiter {
 public:
  // Fails with kUnavailable if the bucket of `peer` for `method_id` is empty.
  Status CheckBucket(const PeerIdentity& peer, uint16_t method_id, Instant now) const;
  void ChargeRequest(const PeerIdentity& peer, uint16_t method_id, size_t message_bytes,
                     Instant now);
  void ChargeResponse(const PeerIdentity& peer, uint16_t method_id, size_t message_bytes,
                      Instant now);

 private:
  void AddCost(const PeerIdentity& peer, uint16_t method_id, Duration cost, Instant now);

  // By volume, credential ID and bucket index: when that token bucket is full again.
  absl::flat_hash_map<std::tuple<VolumeId, uint64_t, size_t>, Instant> full_times_;
  size_t collection_threshold_ = 0;
};

}  // namespace cleat
