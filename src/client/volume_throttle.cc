#include "client/volume_throttle.h"

#include <absl/cleanup/cleanup.h>

#include "base/test_hooks.h"
#include "base/tuning.h"

namespace cleat {

void VolumeThrottle::SetLimits(const VolumeLimits& limits) {
  if (std::exchange(limits_, limits) == limits) return;
  local_buckets_.Refill();
  shared_admission_time_ = Instant::min();
  unsettled_cost_ -= std::exchange(uncharged_cost_, {});
  if (!limits_changed_.IsSet()) limits_changed_.Set();
  credit_returned_.NotifyAll();
}

bool VolumeThrottle::TryAdmit(uint64_t payload_bytes) {
  if (waiter_count_ > 0 || !HasCredit()) return false;
  UseCredit(payload_bytes);
  return true;
}

Task<Status> VolumeThrottle::RunWhenAdmitted(uint64_t payload_bytes,
                                             Callback<Task<Status>()> start) {
  CLEAT_COVER("client_request_throttled");
  Task<Status> request;
  {
    ++waiter_count_;
    const absl::Cleanup stop_waiting = [this] { --waiter_count_; };
    const Semaphore::Permit lock = co_await admission_lock_.Acquire();
    while (!HasCredit()) co_await credit_returned_.Wait();
    UseCredit(payload_bytes);
    request = start();
  }
  co_return co_await request;
}

bool VolumeThrottle::HasCredit() const {
  return unsettled_cost_.GetMax() < kLimitCredit || limits_ == VolumeLimits();
}

void VolumeThrottle::UseCredit(uint64_t payload_bytes) {
  const LimitCost cost = limits_.ComputeCost(payload_bytes);
  unsettled_cost_ += cost;
  uncharged_cost_ += cost;
  // A handle that is in use or in debt charges periodically, to learn of new limits.
  const bool is_due = IsChargeDue() || clock_.Now() - charge_time_ >= kStateRefreshInterval;
  if (is_due && !settlement_.IsRunning()) settlement_ = SettleCharges();
}

bool VolumeThrottle::IsChargeDue() const { return uncharged_cost_.GetMax() >= kLimitCredit / 2; }

Task<> VolumeThrottle::SettleCharges() {
  do {
    charge_time_ = clock_.Now();
    const LimitCost cost = std::exchange(uncharged_cost_, {});
    co_await WaitForTokens(cost);
    unsettled_cost_ -= cost;
    credit_returned_.NotifyAll();
  } while (IsChargeDue());
}

Task<> VolumeThrottle::WaitForTokens(LimitCost cost) {
  local_buckets_.Charge(cost, clock_.Now());
  if (shared_charge_.IsRunning()) {
    CLEAT_COVER("client_throttled_without_shared_buckets");
  } else {
    shared_charge_ = ChargeSharedBuckets(cost);
    co_await WaitWithTimeout(clock_, shared_charge_, kLateReplyTime);
  }
  const Instant now = clock_.Now();
  const Instant admission_time =
      std::max(now + local_buckets_.GetDelay(now), shared_admission_time_);
  if (admission_time <= now) co_return;
  limits_changed_ = {};
  const Task<> change = limits_changed_.GetTask();
  while (admission_time - clock_.Now() > kStateRefreshInterval) {
    if (co_await WaitWithTimeout(clock_, change, kStateRefreshInterval)) co_return;
    if (!shared_charge_.IsRunning()) shared_charge_ = ChargeSharedBuckets({});
  }
  co_await WaitWithTimeout(clock_, change, admission_time - clock_.Now());
}

Task<> VolumeThrottle::ChargeSharedBuckets(LimitCost cost) {
  const Result<ChargeResponse> response = co_await send_charge_(cost);
  if (!response.ok()) co_return;
  SetLimits(response->limits);
  shared_admission_time_ = clock_.Now() + response->delay;
}

}  // namespace cleat
