#pragma once

#include "base/coalesced_call.h"
#include "client/volume.h"
#include "io/clock.h"

namespace cleat::cleatfs {

// Asks the controller for a volume's size, at a bounded rate. Any local user can cause such calls,
// and they share a limit with all others of the mount's credential. Both functions keep the last
// known size after an error. Not thread-safe.
class SizeRefresher {
 public:
  SizeRefresher(Volume& volume, Clock& clock) : volume_(volume), clock_(clock) {}

  // Waits for an answer that follows the call, without a timeout.
  Task<Status> Refresh() { return refresh_.Call(); }
  // Does nothing above the rate, when the size has just been requested.
  Task<> RefreshUnlessThrottled();

 private:
  Task<Status> RefreshAfterDelay();
  Task<Status> RequestSize(Duration timeout);

  Volume& volume_;
  Clock& clock_;
  Instant full_time_ = Instant::min();  // Of the token bucket.
  CoalescedCall refresh_{[this] { return RefreshAfterDelay(); }};
};

}  // namespace cleat::cleatfs
