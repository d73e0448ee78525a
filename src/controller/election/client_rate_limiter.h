#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/units.h"
#include "io/peer_identity.h"

namespace cleat {

// Bounds the rate and the bytes of the messages that each writer's or reader's credential sends to
// this controller, over all of its connections. That bounds its share of the thread and the queues.
class ClientRateLimiter {
 public:
  // Accounts for a message and returns true, if it may be parsed.
  bool TryAdmit(const PeerIdentity& peer, size_t message_bytes, Instant now);

 private:
  // By volume and credential ID: when its token bucket is full again.
  absl::flat_hash_map<std::pair<VolumeId, uint64_t>, Instant> full_times_;
  size_t collection_threshold_ = 0;
};

}  // namespace cleat
