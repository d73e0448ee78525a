#pragma once

#include <map>

#include "base/test_hooks.h"
#include "base/tuning.h"
#include "rpc/client_messages.h"

namespace cleat {

// A volume's buckets, of which each credential keeps a minimum share whatever the others charge.
class FairLimitBuckets {
 public:
  // Busy handles get equal shares anyway while there are at most this many.
  static constexpr int64_t kMinShareDivisor = 16;

  FairLimitBuckets(Duration burst_duration, Duration max_debt)
      : burst_duration_(burst_duration), max_debt_(max_debt), volume_buckets_(burst_duration) {}

  void Charge(uint64_t credential_id, const LimitCost& cost, Instant now) {
    volume_buckets_.Charge(cost, now);
    volume_buckets_.LimitDebt(max_debt_, now);
    if (!shares_.contains(credential_id)) {
      std::erase_if(shares_, [now](const auto& entry) { return entry.second.IsFull(now); });
    }
    LimitBuckets& share = shares_.try_emplace(credential_id, burst_duration_).first->second;
    share.Charge(cost, now, std::max<int64_t>(kMinShareDivisor, std::ssize(shares_)));
    share.LimitDebt(volume_buckets_);
  }

  // Returns the time until the volume, or the share of `credential_id`, has no debt.
  Duration GetDelay(uint64_t credential_id, Instant now) const {
    const auto share = shares_.find(credential_id);
    return share == shares_.end() ? 0ns : share->second.GetDelay(now);
  }
  Duration GetVolumeDelay(Instant now) const { return volume_buckets_.GetDelay(now); }

  void Refill() {
    volume_buckets_.Refill();
    shares_.clear();
  }

 private:
  Duration burst_duration_;
  Duration max_debt_;
  LimitBuckets volume_buckets_;
  std::map<uint64_t, LimitBuckets> shares_;  // By credential ID.
};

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
  ChargeResponse ChargeSharedBuckets(uint64_t credential_id, uint64_t chunk_index,
                                     const ChargeRequest& request, Instant now) {
    if (!HasLimits()) return {};
    FairLimitBuckets& buckets =
        shared_buckets_.try_emplace(chunk_index, kLimitBurstDuration, kMaxSharedDebt).first->second;
    if (request.limits == limits_) buckets.Charge(credential_id, request.cost, now);
    return {limits_, buckets.GetDelay(credential_id, now)};
  }

  // Accounts for one request. Fails if this shard alone gets more than the whole limits, which
  // happens only if a client does not know them yet or ignores them. A credential within its share
  // is served even then.
  Status AdmitRequest(uint64_t credential_id, uint64_t payload_bytes, Instant now) {
    if (!HasLimits()) return {};
    const LimitCost cost = limits_.ComputeCost(payload_bytes);
    const Duration delay = shard_buckets_.GetVolumeDelay(now);
    if (delay == 0ns) max_debt_ = cost.GetMax();
    if (delay > 0ns && delay + cost.GetMax() > max_debt_ &&
        shard_buckets_.GetDelay(credential_id, now) > 0ns) {
      CLEAT_COVER("request_over_volume_limit");
      return MakeOverLimitError();
    }
    shard_buckets_.Charge(credential_id, cost, now);
    return {};
  }

 private:
  // Each handle waits for its previous charge, so only hundreds of them reach this debt.
  static constexpr Duration kMaxSharedDebt = 10s;
  // The cost of four of the largest requests at the lowest limit.
  static constexpr Duration kMaxShardDebt = 128s;

  VolumeLimits limits_;
  // By chunk index, because a late charge is repeated at the next chunk.
  std::map<uint64_t, FairLimitBuckets> shared_buckets_;
  FairLimitBuckets shard_buckets_{kShardBurstDuration, kMaxShardDebt};
  // The cost of the request that began the current debt. Smaller ones continue while it is paid.
  Duration max_debt_{};
};

}  // namespace cleat
