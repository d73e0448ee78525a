// Parses arbitrary bytes as an identity URI. An accepted identity must survive a round trip.

#include "io/tls/identity_uri.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string text(reinterpret_cast<const char*>(data), size);
  for (const char* prefix : {"", "cleat:v1/writer/", "cleat:v1/chunkserver/0/"}) {
    const auto parsed = cleat::ParseIdentityUri(prefix + text);
    if (!parsed.ok()) continue;
    const cleat::PeerIdentity copy = *cleat::ParseIdentityUri(*cleat::FormatIdentityUri(*parsed));
    CLEAT_CHECK(copy.role != cleat::Role::kUnrestricted && copy.role == parsed->role &&
                copy.volume == parsed->volume && copy.name == parsed->name);
  }
  return 0;
}
