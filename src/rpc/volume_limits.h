#pragma once

// A volume's IOPS and bandwidth limits, and the accounting that clients and chunkservers share.

#include <algorithm>
#include <cstdint>

#include "base/status.h"
#include "base/tuning.h"
#include "base/units.h"

namespace cleat {

// The time that each limit takes to allow some requests. As a time, it remains a small debt when
// the limits change before it is charged.
struct LimitCost {
  Duration iops_time{};
  Duration bandwidth_time{};

  Duration GetMax() const { return std::max(iops_time, bandwidth_time); }
  LimitCost& operator+=(const LimitCost& other);
  LimitCost& operator-=(const LimitCost& other);
};

// Over the reads, writes and discards of all handles together. Zero means unlimited.
struct VolumeLimits {
  uint64_t iops = 0;
  uint64_t bytes_per_second = 0;

  // `payload_bytes` is at most kMaxRequestBytes.
  LimitCost ComputeCost(uint64_t payload_bytes) const;
  Status Validate() const;
  bool operator==(const VolumeLimits&) const = default;
};

// These two accept any protocol buffer with the fields `iops_limit` and `bandwidth_limit`.
template <typename Proto>
VolumeLimits DecodeLimits(const Proto& message) {
  return {message.iops_limit(), message.bandwidth_limit()};
}
template <typename Proto>
void EncodeLimits(const VolumeLimits& limits, Proto& message) {
  message.set_iops_limit(limits.iops);
  message.set_bandwidth_limit(limits.bytes_per_second);
}

// A primary's refusal of a request that exceeds the limits. Clients recognize it by its message.
Status MakeOverLimitError();
bool IsOverLimitError(const Status& status);

// One token bucket for each limit. A charge always succeeds, and may leave a debt.
class LimitBuckets {
 public:
  // A full bucket holds the tokens of `burst_duration`.
  explicit LimitBuckets(Duration burst_duration) : burst_duration_(burst_duration) {}

  // Charges `weight` times `cost`. Accepts any cost, such as one from a client.
  void Charge(const LimitCost& cost, Instant now, int64_t weight = 1);
  // These two cancel the debt beyond `max_debt`, or beyond that of `other`.
  void LimitDebt(Duration max_debt, Instant now);
  void LimitDebt(const LimitBuckets& other);
  bool IsFull(Instant now) const { return std::max(iops_full_time_, bandwidth_full_time_) <= now; }
  // Returns the time until neither bucket has a debt.
  Duration GetDelay(Instant now) const;
  void Refill() { iops_full_time_ = bandwidth_full_time_ = Instant::min(); }

 private:
  Duration burst_duration_;
  Instant iops_full_time_ = Instant::min();
  Instant bandwidth_full_time_ = Instant::min();
};

}  // namespace cleat
