#pragma once

#include <algorithm>
#include <cstdint>

#include "base/tuning.h"
#include "io/clock.h"

namespace cleat {

// A record that has lacked log space for this long gets it before any smaller one.
inline constexpr Duration kCapacityClaimDelay = 500ms;
// It loses that right if it has not asked again for this long.
inline constexpr Duration kCapacityClaimLifetime = 10 * kRequestTickInterval;

// Keeps smaller records from taking, for ever, the log space that a refused record waits for. The
// largest refused record holds the claim for as long as its caller keeps asking.
class CapacityClaim {
 public:
  // Returns the space that a record of `charge` must leave free.
  uint64_t GetClaimedBytes(uint64_t charge, Instant now) const {
    return charge < charge_ && now >= start_time_ && now < expiry_ ? charge_ : 0;
  }

  void RecordRefusal(uint64_t charge, Instant now) {
    if (now >= expiry_ || charge > charge_) {
      charge_ = charge;
      start_time_ = std::max(start_time_, now + kCapacityClaimDelay);
    }
    if (charge == charge_) expiry_ = now + kCapacityClaimLifetime;
  }

  void RecordAdmission(uint64_t charge, Instant now) {
    if (charge < charge_ || now >= expiry_) return;
    expiry_ = now;
    // The smaller records get as much time as the claim has taken from them.
    start_time_ = now + std::min(now - start_time_, kCheckpointStallTimeout);
  }

 private:
  uint64_t charge_ = 0;
  Instant start_time_ = Instant::min();  // The claim has no effect earlier.
  Instant expiry_ = Instant::min();
};

}  // namespace cleat
