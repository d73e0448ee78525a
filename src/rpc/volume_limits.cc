#include "rpc/volume_limits.h"

namespace cleat {
namespace {

constexpr uint64_t kMinIops = 10;
constexpr uint64_t kMaxIops = 10'000'000;
constexpr uint64_t kMinBytesPerSecond = kMiB;
constexpr uint64_t kMaxBytesPerSecond = kTiB;
// Far above the cost of the largest request at the lowest limit.
constexpr Duration kMaxDebt = 10min;
constexpr std::string_view kOverLimitMessage = "the volume exceeds its IOPS or bandwidth limit";

Duration DivideByRate(uint64_t amount, uint64_t amount_per_second) {
  return amount_per_second == 0 ? 0ns : Duration(amount * std::nano::den / amount_per_second);
}

void ChargeBucket(Instant& full_time, Duration cost, int64_t weight, Instant now) {
  full_time = std::max(full_time, now) + weight * std::clamp(cost, 0ns, kMaxDebt);
}

}  // namespace

LimitCost& LimitCost::operator+=(const LimitCost& other) {
  iops_time += other.iops_time;
  bandwidth_time += other.bandwidth_time;
  return *this;
}

LimitCost& LimitCost::operator-=(const LimitCost& other) {
  return *this += {-other.iops_time, -other.bandwidth_time};
}

LimitCost VolumeLimits::ComputeCost(uint64_t payload_bytes) const {
  return {DivideByRate(1, iops), DivideByRate(payload_bytes, bytes_per_second)};
}

Status VolumeLimits::Validate() const {
  if (iops != 0 && (iops < kMinIops || iops > kMaxIops)) {
    return {StatusCode::kInvalidArgument,
            "the IOPS limit must be 0 (unlimited) or from {} to {}, not {}", kMinIops, kMaxIops,
            iops};
  }
  if (bytes_per_second != 0 &&
      (bytes_per_second < kMinBytesPerSecond || bytes_per_second > kMaxBytesPerSecond)) {
    return {StatusCode::kInvalidArgument,
            "the bandwidth limit must be 0 (unlimited) or from {}MiB to {}TiB per second, not {} "
            "bytes",
            kMinBytesPerSecond / kMiB, kMaxBytesPerSecond / kTiB, bytes_per_second};
  }
  return {};
}

Status MakeOverLimitError() { return {StatusCode::kOverloaded, "{}", kOverLimitMessage}; }

bool IsOverLimitError(const Status& status) {
  return status.code() == StatusCode::kOverloaded && status.message().ends_with(kOverLimitMessage);
}

void LimitBuckets::Charge(const LimitCost& cost, Instant now, int64_t weight) {
  ChargeBucket(iops_full_time_, cost.iops_time, weight, now);
  ChargeBucket(bandwidth_full_time_, cost.bandwidth_time, weight, now);
  LimitDebt(kMaxDebt, now);
}

void LimitBuckets::LimitDebt(Duration max_debt, Instant now) {
  iops_full_time_ = std::min(iops_full_time_, now + max_debt);
  bandwidth_full_time_ = std::min(bandwidth_full_time_, now + max_debt);
}

void LimitBuckets::LimitDebt(const LimitBuckets& other) {
  iops_full_time_ = std::min(iops_full_time_, other.iops_full_time_);
  bandwidth_full_time_ = std::min(bandwidth_full_time_, other.bandwidth_full_time_);
}

Duration LimitBuckets::GetDelay(Instant now) const {
  const Instant full_time = std::max({iops_full_time_, bandwidth_full_time_, now});
  return std::max(full_time - now - burst_duration_, 0ns);
}

}  // namespace cleat
