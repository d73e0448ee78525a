#pragma once

#include <cstdint>
#include <string>

#include "base/ids.h"

namespace cleat {

enum class Role : uint8_t {
  kUnrestricted,  // Plaintext mode, which has no authentication.
  kAdministrator,
  kController,
  kChunkserver,
  kWriter,
  kReader,
};

// What the other end of a channel proved in its TLS handshake.
struct PeerIdentity {
  Role role = Role::kReader;
  VolumeId volume;             // For kWriter and kReader.
  std::string name;            // For kChunkserver: the node name. Otherwise a label.
  uint64_t credential_id = 0;  // What a revocation names.
  uint64_t cluster_id = 0;     // The credential's, or else that of an inbound peer's Endpoint.
  uint64_t directory_id = 0;   // Of the CredentialDirectory that has issued it. Zero if unknown.
};

}  // namespace cleat
