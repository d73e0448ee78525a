#pragma once

#include <cstdint>
#include <initializer_list>
#include <string_view>

#include "base/status.h"
#include "io/peer_identity.h"

namespace cleat {

// The roles that may send a message. It always includes Role::kUnrestricted.
class RoleSet {
 public:
  constexpr RoleSet(std::initializer_list<Role> roles) {
    for (const Role role : roles) bits_ |= GetBit(role);
  }
  constexpr bool Contains(Role role) const { return (bits_ & GetBit(role)) != 0; }

 private:
  static constexpr uint32_t GetBit(Role role) { return 1U << static_cast<uint32_t>(role); }

  uint32_t bits_ = GetBit(Role::kUnrestricted);
};

inline constexpr RoleSet kAdministrators = {Role::kAdministrator};
inline constexpr RoleSet kChunkservers = {Role::kChunkserver};
inline constexpr RoleSet kControllers = {Role::kController};
inline constexpr RoleSet kWriters = {Role::kAdministrator, Role::kWriter};
inline constexpr RoleSet kReaders = {Role::kAdministrator, Role::kWriter, Role::kReader};

// Zero matches every cluster. The error is transient: the sender may find its own cluster at
// another address, or after a metadata restore.
inline Status CheckSameCluster(uint64_t expected_id, uint64_t own_id) {
  if (expected_id == 0 || own_id == 0 || expected_id == own_id) return {};
  return {StatusCode::kUnavailable, "the server belongs to cluster {:016x}, not to cluster {:016x}",
          own_id, expected_id};
}

// Fails if `peer` has a per-volume credential for another volume.
inline Status CheckVolumeAccess(const PeerIdentity& peer, VolumeId volume) {
  if ((peer.role == Role::kWriter || peer.role == Role::kReader) && peer.volume != volume) {
    return {StatusCode::kPermissionDenied, "the credential is for another volume (ID {})",
            peer.volume};
  }
  return {};
}

}  // namespace cleat
