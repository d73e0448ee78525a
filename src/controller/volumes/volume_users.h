#pragma once

#include <absl/container/btree_map.h>

#include <string>
#include <vector>

#include "io/tls/certificate_expiration.h"
#include "rpc/routing_methods.h"

namespace cleat {

// Returns a printable description.
std::string DescribeUser(const proto::VolumeUser& user, const PeerIdentity& peer);

// The open handles that this leader has heard from. Not thread-safe.
class VolumeUsers {
 public:
  // A handle that has not reported for this long no longer counts.
  static constexpr Duration kExpiry = 3 * kUseReportInterval;
  // Every handle has found a new leader by then.
  static constexpr Duration kDiscoveryDelay = 2 * kUseReportInterval;

  void Record(VolumeId volume, const proto::VolumeUser& user, const PeerIdentity& peer,
              Instant now);
  void Remove(VolumeId volume, uint64_t handle_id) { users_.erase({volume.value, handle_id}); }
  size_t CountUsers(VolumeId volume, Instant now) const;
  // Returns a printable description of each user of `volume`, up to `max_count`.
  std::vector<std::string> List(VolumeId volume, Instant now, size_t max_count) const;
  // Returns a warning about the handles of release 0.2.0 that opened before the controllers were
  // upgraded, or an empty string.
  std::string DescribeUnsupportedUsers(Instant now) const;
  // Returns the expirations of the credentials that the users have reported.
  std::vector<std::pair<VolumeId, ChainExpiration>> ListExpirations(Instant now) const;

 private:
  struct User {
    std::string description;
    Instant reported_at;
    std::optional<ChainExpiration> expiration;
    bool is_supported = false;
  };

  absl::btree_map<std::pair<uint64_t, uint64_t>, User> users_;  // By volume ID and handle ID.
  Instant next_sweep_time_ = Instant::min();
};

}  // namespace cleat
