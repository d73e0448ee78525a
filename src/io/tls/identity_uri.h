#pragma once

// The encoding of a PeerIdentity as a certificate's URI subject alternative name:
// cleat:v1/ROLE/VOLUME_ID/NAME, with NAME percent-encoded. A second one, cleat-cluster:CLUSTER_ID,
// may restrict it to one cluster. A third, cleat-directory:DIRECTORY_ID, names the credential
// directory that has issued it. Release 0.3.0 ignores those two.

#include <string>
#include <string_view>

#include "base/status.h"
#include "io/peer_identity.h"

namespace cleat {

inline constexpr std::string_view kIdentityUriScheme = "cleat:";
inline constexpr std::string_view kClusterUriScheme = "cleat-cluster:";
inline constexpr std::string_view kDirectoryUriScheme = "cleat-directory:";

// Returns the lowercase name, such as "chunkserver".
std::string_view GetRoleName(Role role);

// Both fail unless a certificate may carry the identity: the role is not kUnrestricted, and the
// volume ID is nonzero exactly for kWriter and kReader. `credential_id` is not encoded.
Result<std::string> FormatIdentityUri(const PeerIdentity& identity);
Result<PeerIdentity> ParseIdentityUri(std::string_view uri);

std::string FormatIdUri(std::string_view scheme, uint64_t id);
// `uri` starts with `scheme`.
Result<uint64_t> ParseIdUri(std::string_view scheme, std::string_view uri);

}  // namespace cleat
