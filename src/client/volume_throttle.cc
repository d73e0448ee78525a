#include "client/volume_throttle.h"

#include <cmath>

#include "base/test_hooks.h"
#include "base/tuning.h"

namespace cleat {
namespace {

constexpr Duration kQuantum = kLimitCredit / 2;
// Larger requests have their own queues, so that the other bulk requests do not wait for their
// debt.
constexpr uint64_t kMaxBulkQueuePayloadBytes = kMaxRequestBytes / 4;

// These follow the values of RequestShape::GetFlowIndex.
constexpr size_t kSerialQueueIndex = RequestShape::kFlowCount;
constexpr size_t kLargestWriteQueueIndex = kSerialQueueIndex + 1;
constexpr size_t kLargestReadQueueIndex = kSerialQueueIndex + 2;
constexpr size_t kReservationQueueIndex = kSerialQueueIndex + 3;

size_t GetQueueIndex(RequestShape shape) {
  if (shape.payload_bytes > kMaxBulkQueuePayloadBytes) {
    return shape.is_read ? kLargestReadQueueIndex : kLargestWriteQueueIndex;
  }
  return shape.is_serial && !shape.IsBulk() ? kSerialQueueIndex : shape.GetFlowIndex();
}

LimitCost ScaleCost(const LimitCost& cost, double factor) {
  return {std::chrono::round<Duration>(cost.iops_time * factor),
          std::chrono::round<Duration>(cost.bandwidth_time * factor)};
}

}  // namespace

void VolumeThrottle::SetLimits(const VolumeLimits& limits) {
  if (std::exchange(limits_, limits) == limits) return;
  local_buckets_.Refill();
  shared_admission_time_ = Instant::min();
  unsettled_cost_ -= std::exchange(uncharged_cost_, {});
  if (!limits_changed_.IsSet()) limits_changed_.Set();
  credit_returned_.NotifyAll();
}

bool VolumeThrottle::TryAdmit(uint64_t payload_bytes) {
  const LimitCost cost = limits_.ComputeCost(payload_bytes);
  if (!queue_.IsEmpty() || !HasCredit() || cost.GetMax() > GetSliceCost()) {
    return false;
  }
  UseCredit(cost);
  return true;
}

std::shared_ptr<void> VolumeThrottle::RunWhenAdmitted(RequestShape shape, Callback<> start) {
  CLEAT_COVER("client_request_throttled");
  auto admission = std::make_shared<Callback<>>(std::move(start));
  queue_.PushBack(GetQueueIndex(shape), kQuantum.count(), {admission, shape});
  if (!dispatcher_.IsRunning()) dispatcher_ = AdmitWaiting();
  return admission;
}

void VolumeThrottle::ReserveShare() {
  if (limits_ == VolumeLimits() || std::exchange(has_queued_reservation_, true)) return;
  queue_.PushBack(kReservationQueueIndex, kQuantum.count(),
                  {.debt = {kQuantum, kQuantum}, .limits = limits_, .is_reservation = true});
  if (!dispatcher_.IsRunning()) dispatcher_ = AdmitWaiting();
}

// Each slice takes a round trip, which must not lower the rate.
Duration VolumeThrottle::GetSliceCost() const { return std::max(kQuantum, 2 * charge_latency_); }

Task<> VolumeThrottle::AdmitWaiting() {
  while (!queue_.IsEmpty()) {
    while (!HasCredit()) co_await credit_returned_.Wait();
    Entry entry = queue_.Pop();
    if (entry.is_reservation) has_queued_reservation_ = false;
    const std::shared_ptr<Callback<>> admission = std::exchange(entry.admission, {}).lock();
    if (admission) {
      entry.debt = limits_.ComputeCost(entry.shape.payload_bytes);
      entry.limits = limits_;
    } else if (entry.limits != limits_) {
      continue;
    }
    const LimitCost slice{std::min(entry.debt.iops_time, GetSliceCost()),
                          std::min(entry.debt.bandwidth_time, GetSliceCost())};
    entry.debt -= slice;
    if (entry.debt.GetMax() > 0ns)
      queue_.PushFront(GetQueueIndex(entry.shape), kQuantum.count(), entry);
    queue_.Charge(slice.GetMax().count());
    UseCredit(slice);
    if (admission) (*admission)();
  }
}

bool VolumeThrottle::HasCredit() const {
  return unsettled_cost_.GetMax() < kLimitCredit || limits_ == VolumeLimits();
}

void VolumeThrottle::UseCredit(const LimitCost& cost) {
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
    local_buckets_.Charge(ScaleCost(cost, competing_handle_count_ - 1), clock_.Now());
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
  const Instant start_time = clock_.Now();
  const Result<ChargeResponse> response = co_await send_charge_(cost);
  if (!response.ok()) co_return;
  SetLimits(response->limits);
  charge_latency_ = std::min(clock_.Now() - start_time, kLateReplyTime);
  const Instant previous_time =
      std::exchange(shared_admission_time_, clock_.Now() + response->delay);
  double handle_count = 1;
  if (response->delay > 0ns && previous_time > start_time - kQuantum) {
    if (cost.GetMax() < kQuantum) co_return;
    handle_count =
        std::chrono::duration<double>(shared_admission_time_ - previous_time) / cost.GetMax();
  }
  competing_handle_count_ = std::max(1.0, std::lerp(competing_handle_count_, handle_count, 0.125));
}

}  // namespace cleat
