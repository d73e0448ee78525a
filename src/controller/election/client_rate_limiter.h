#pragma once

#include <absl/container/flat_hash_map.h>

#include <tuple>

#include "base/units.h"
#include "io/peer_identity.h"

namespace cleat {

// Bounds the rate and the bytes of the messages that each writer's or reader's credential sends to
// this controller, over all of its connections. That bounds its share of the thread and the queues.
// Each method that handles send by themselves has its own bucket, so that polls starve no report.
class ClientRateLimiter {
 public:
  // Accounts for a message and returns true, if it may be parsed.
  bool TryAdmit(const PeerIdentity& peer, uint16_t method_id, size_t message_bytes, Instant now);

 private:
  // By volume, credential ID and bucket index: when that token bucket is full again.
  absl::flat_hash_map<std::tuple<VolumeId, uint64_t, size_t>, Instant> full_times_;
  size_t collection_threshold_ = 0;
};

}  // namespace cleat
