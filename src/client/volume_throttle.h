#pragma once

#include "base/synchronization.h"
#include "io/clock.h"
#include "rpc/client_messages.h"

namespace cleat {

// Paces one handle's requests so that all handles of a volume together stay within its limits.
//
// The handle sends requests on a small credit, and charges them afterwards to the token buckets at
// the primary of chunk 0. The response holds the current limits, and how long to wait before that
// credit is used again. A volume below its limits so waits for nothing. While that primary does not
// answer, the handle applies the whole limits by itself. Not thread-safe.
class VolumeThrottle {
 public:
  using ChargeSender = Callback<Task<Result<ChargeResponse>>(LimitCost)>;

  VolumeThrottle(Clock& clock, ChargeSender send_charge)
      : clock_(clock), send_charge_(std::move(send_charge)) {}

  const VolumeLimits& GetLimits() const { return limits_; }
  // A change cancels the debt of earlier requests.
  void SetLimits(const VolumeLimits& limits);
  // Accounts for a request and returns true, if it may be sent now.
  bool TryAdmit(uint64_t payload_bytes);
  // Calls `start` once the request may be sent, in the order of the calls, and returns its result.
  Task<Status> RunWhenAdmitted(uint64_t payload_bytes, Callback<Task<Status>()> start);

 private:
  bool HasCredit() const;
  void UseCredit(uint64_t payload_bytes);
  bool IsChargeDue() const;
  Task<> SettleCharges();
  // Completes when the buckets have tokens for `cost`, or the limits have changed.
  Task<> WaitForTokens(LimitCost cost);
  Task<> ChargeSharedBuckets(LimitCost cost);

  Clock& clock_;
  ChargeSender send_charge_;
  VolumeLimits limits_;
  LimitCost unsettled_cost_;  // The cost of admitted requests.
  LimitCost uncharged_cost_;  // The part of it that is in no charge yet.
  Instant charge_time_ = clock_.Now();
  LimitBuckets local_buckets_{kLimitBurstDuration};
  Instant shared_admission_time_ = Instant::min();
  size_t waiter_count_ = 0;
  Semaphore admission_lock_{1};
  Condition credit_returned_;
  Promise<> limits_changed_;  // Since the current wait began.
  Task<> shared_charge_;
  Task<> settlement_;
};

}  // namespace cleat
