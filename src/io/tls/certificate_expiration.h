#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>

#include "base/units.h"

namespace cleat {

// The notAfter times of a certificate chain.
struct ChainExpiration {
  std::chrono::sys_seconds certificate_time;
  // The earliest of the issuers'. Equals `certificate_time` if no issuer is known.
  std::chrono::sys_seconds authority_time;

  std::chrono::sys_seconds GetEarliestTime() const {
    return std::min(certificate_time, authority_time);
  }
};

// The certificate that this process presents.
struct OwnCredential {
  uint64_t credential_id = 0;
  ChainExpiration expiration;
};

// A certificate is valid during the whole second of its notAfter `time`.
inline Duration GetTimeUntilExpired(std::chrono::sys_seconds time) {
  constexpr std::chrono::seconds kMaxDelay = std::chrono::days(36500);  // Fits in a Duration.
  const auto now = std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now());
  return std::clamp(time + 1s - now, -kMaxDelay, kMaxDelay);
}

}  // namespace cleat
