#pragma once

#include <map>

#include "base/test_hooks.h"
#include "base/tuning.h"
#include "rpc/client_messages.h"

namespace cleat {

// A shard's part in one volume's IOPS and bandwidth limits. See client/volume_throttle.h.
class VolumeLimiter {
 public:
  void SetLimits(const VolumeLimits& limits) {
    if (std::exchange(limits_, limits) == limits) return;
    shared_buckets_.clear();
    shard_buckets_.Refill();
  }

  bool HasLimits() const { return limits_ != VolumeLimits(); }

  // Answers kCharge. A change of the limits cancels every debt, also one that is charged later.
  ChargeResponse ChargeSharedBuckets(uint64_t chunk_index, const ChargeRequest& request,
                                     Instant now) {
    if (!HasLimits()) return {};
    LimitBuckets& buckets =
        shared_buckets_.try_emplace(chunk_index, kLimitBurstDuration).first->second;
    if (request.limits == limits_) buckets.Charge(request.cost, now);
    return {limits_, buckets.GetDelay(now)};
  }

  // Accounts for one request. Fails if this shard alone gets more than the whole limits, which
  // happens only if a client does not know them yet or ignores them.
  Status AdmitRequest(uint64_t payload_bytes, Instant now) {
    if (!HasLimits()) return {};
    const LimitCost cost = limits_.ComputeCost(payload_bytes);
    const Duration delay = shard_buckets_.GetDelay(now);
    if (delay == 0ns) max_debt_ = cost.GetMax();
    if (delay > 0ns && delay + cost.GetMax() > max_debt_) {
      CLEAT_COVER("request_over_volume_limit");
      return {StatusCode::kOverloaded, "the volume exceeds its IOPS or bandwidth limit"};
    }
    shard_buckets_.Charge(cost, now);
    return {};
  }

 private:
  VolumeLimits limits_;
  // By chunk index, because a late charge is repeated at the next chunk.
  std::map<uint64_t, LimitBuckets> shared_buckets_;
  LimitBuckets shard_buckets_{kShardBurstDuration};
  // The cost of the request that began the current debt. Smaller ones continue while it is paid.
  Duration max_debt_{};
};

}  // namespace cleat
