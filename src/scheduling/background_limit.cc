#include "scheduling/background_limit.h"

#include <algorithm>

namespace cleat {
namespace {

// Longer than the disk needs for one batch of a database, which therefore does not raise the limit.
constexpr Duration kMinRoundDuration = 20ms;
constexpr uint64_t kMaxBackgroundCost = kMaxQueueBytes;
// A busy thread raises the limit at least this far.
constexpr uint64_t kBusyThreadCost = 640 * kKiB;
// A round is fast if at most one of this many commits exceeds kAcceptableLogLatency.
constexpr int64_t kCommitsPerSlowCommit = 32;

}  // namespace

uint64_t BackgroundLimit::GetMaxCost(Instant now) const {
  // On so slow a disk, the queue that the DiskWindow allows adds little.
  if (!HasCommits(now) || base_latency_ > 2 * kUnpacedDiskQueueDelay) return UINT64_MAX;
  // Rare commits would raise the limit too slowly.
  return std::max(max_cost_, GetMinRateCost()) << (now - commit_time_) / kIdlePeriod;
}

uint64_t BackgroundLimit::GetMinRateCost() const {
  return base_latency_.value_or(0s) / 1us * kMinTransferRate / (1s / 1us);
}

void BackgroundLimit::SetQueueing(bool is_queueing, Instant now) {
  if (queueing_start_time_) round_.queueing_time += now - *queueing_start_time_;
  queueing_start_time_ = is_queueing ? std::optional(now) : std::nullopt;
}

void BackgroundLimit::RecordCommit(Instant start_time, Instant now, Duration extra_delay) {
  SetQueueing(queueing_start_time_.has_value(), now);
  if (!HasCommits(now)) {
    max_cost_ = kMinBackgroundCost;
    round_ = {now};
  }
  commit_time_ = now;
  if (start_time < round_.start_time) return;  // It has met the previous limit.
  ++round_.commit_count;
  round_.latency_sum += now - start_time;
  // On a disk that takes milliseconds anyway, twice its latency is acceptable.
  const Duration acceptable_latency =
      std::max(kAcceptableLogLatency, 2 * base_latency_.value_or(0s) - kMaxForegroundLead);
  if (now - start_time > acceptable_latency + extra_delay) ++round_.slow_commit_count;
  if (now - round_.start_time < kMinRoundDuration) return;
  AdjustLimit(now, extra_delay);
  max_cost_ = std::clamp(max_cost_, kMinBackgroundCost, kMaxBackgroundCost);
  round_ = {now};
}

void BackgroundLimit::AdjustLimit(Instant now, Duration extra_delay) {
  const Duration latency = round_.latency_sum / round_.commit_count;
  const Duration base = std::min(base_latency_.value_or(latency), 2 * latency);
  base_latency_ = max_cost_ == kMinBackgroundCost ? (base + latency) / 2
                                                  : std::min(base, (3 * base + latency) / 4);
  const Duration target_latency = *base_latency_ * 3 / 2 + extra_delay;
  const Duration round_duration = now - round_.start_time;
  const uint64_t doubled_cost = 2 * std::max(max_cost_, GetMinRateCost());
  // The latency of a busy thread says nothing about the disk, and its SliceQueue protects commits.
  const bool is_thread_busy =
      8 * round_.slice_wait_time > round_duration && max_cost_ < kBusyThreadCost;
  if (is_thread_busy || kCommitsPerSlowCommit * round_.slow_commit_count <= round_.commit_count) {
    if (16 * round_.queueing_time > round_duration) max_cost_ = doubled_cost;
  } else if (latency > target_latency) {
    max_cost_ /= std::max<int64_t>(2, latency / std::max(target_latency, 1ns));
    rejected_latency_ = latency;
    rejection_time_ = now;
  } else if (4 * round_.queueing_time < round_duration) {
    max_cost_ -= max_cost_ / 4;
  } else if (4 * round_.queueing_time > 3 * round_duration &&
             (rejected_latency_ <= target_latency || now >= rejection_time_ + kDiskProbePeriod)) {
    max_cost_ = doubled_cost;
  }
}

}  // namespace cleat
