#pragma once

#include "base/synchronization.h"
#include "io/clock.h"
#include "rpc/client_messages.h"
#include "scheduling/cost_model.h"
#include "scheduling/fair_queue.h"

namespace cleat {

// Paces one handle's requests so that all handles of a volume together stay within its limits.
//
// The handle sends requests on a small credit, and charges them afterwards to the token buckets at
// the primary of the first chunk that answers. The response holds the current limits, and how long
// to wait before that credit is used again. A volume below its limits so waits for nothing. While
// no primary answers, the handle keeps its last share of the limits.
//
// Serial writes, the largest reads and writes, and the flows of RequestShape take turns by cost.
// The cost of a large request is charged in slices, for which only its own flow waits. Not
// thread-safe.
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
  // Calls `start` once the request may be sent, in order within its flow, and possibly inline.
  // Destroying the result cancels that.
  [[nodiscard]] std::shared_ptr<void> RunWhenAdmitted(RequestShape shape, Callback<> start);
  // Charges one turn without sending a request. To be called on each tick while a primary refuses a
  // request for the limits: its buckets recover only if the other requests leave a share unused.
  void ReserveShare();

 private:
  struct Entry {
    std::weak_ptr<Callback<>> admission;  // Expires if the request is cancelled.
    RequestShape shape;
    LimitCost debt;       // Set once the request has been admitted.
    VolumeLimits limits;  // Under which `debt` was computed.
    bool is_reservation = false;
  };

  Duration GetSliceCost() const;
  Task<> AdmitWaiting();
  bool HasCredit() const;
  void UseCredit(const LimitCost& cost);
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
  FairQueue<size_t, Entry> queue_;
  bool has_queued_reservation_ = false;
  Duration charge_latency_{};
  double competing_handle_count_ = 1;  // An estimate, from the times of consecutive admissions.
  Condition credit_returned_;
  Promise<> limits_changed_;  // Since the current wait began.
  Task<> shared_charge_;
  Task<> settlement_;
  Task<> dispatcher_;
};

}  // namespace cleat
