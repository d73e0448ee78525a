#pragma once

#include "base/coalesced_call.h"
#include "fs/file_system.h"
#include "io/clock.h"

namespace cleat::cleatfs {

// The period in which a writer may answer from memory, because no later writer's open can have
// returned. It is renewed only while it is used. Not thread-safe.
class CacheLease {
 public:
  CacheLease(FileSystem& file_system, Clock& clock);

  // Succeeds if no later writer's open returned before the call. Waits only if the lease has
  // expired, and then without a timeout.
  Task<Errno> Confirm();
  // Starts a renewal if half of the lease has elapsed.
  void RenewIfDue();
  Instant GetExpiryTime() const { return expiry_time_; }
  // Negative once the lease has expired.
  Duration GetRemainingTime() const { return expiry_time_ - clock_.Now(); }

 private:
  Task<Status> Renew();

  FileSystem& file_system_;
  Clock& clock_;
  Instant expiry_time_;
  CoalescedCall renewal_;
  Task<Status> early_renewal_;
};

}  // namespace cleat::cleatfs
