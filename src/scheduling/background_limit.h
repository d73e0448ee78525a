#pragma once

#include <cstdint>
#include <optional>

#include "base/tuning.h"

namespace cleat {

// While a disk has commits, a background transfer is split into operations of this size.
inline constexpr uint64_t kBackgroundOperationBytes = 128 * kKiB;
// One operation of that size fills it. Two pages do, or four syncs.
inline constexpr uint64_t kMinBackgroundCost = 64 * kKiB;
// A log write of this latency leaves a commit far below 1 ms.
inline constexpr Duration kAcceptableLogLatency = 300us;
// A disk has commits for this long after the last one.
inline constexpr Duration kCommitActivityPeriod = 1s;

// Bounds the cost of a disk's background operations in flight, by the latency of its commits. The
// limit is the lowest at which that work does not queue for long. If the work always queues, it is
// the highest at which commits take half as long again as at the minimum. So it is one operation on
// a disk that serves one at a time, and fills a disk that overlaps them. It does no I/O and reads
// no clock.
class BackgroundLimit {
 public:
  bool HasCommits(Instant now) const { return now < commit_time_ + kCommitActivityPeriod; }
  // Whether commits have tolerated a deep queue.
  bool IsHigh() const { return max_cost_ >= kSequentialIoBytes; }
  // Another operation may start while less than this is in flight.
  uint64_t GetMaxCost(Instant now) const;

  // Whether an operation waits because of this limit, from `now` on.
  void SetQueueing(bool is_queueing, Instant now);
  // An operation that could start has waited `time` for the thread.
  void RecordSliceWait(Duration time) { round_.slice_wait_time += time; }
  // Call when a log write with a commit completes. Commits may take `extra_delay` longer.
  void RecordCommit(Instant start_time, Instant now, Duration extra_delay);

 private:
  // The measurements at one limit.
  struct Round {
    Instant start_time;
    int64_t commit_count = 0;
    int64_t slow_commit_count = 0;
    Duration latency_sum{};
    Duration queueing_time{};
    Duration slice_wait_time{};
  };

  // The cost in flight that gives a disk of a high latency kMinTransferRate.
  uint64_t GetMinRateCost() const;
  void AdjustLimit(Instant now, Duration extra_delay);

  uint64_t max_cost_ = kMinBackgroundCost;
  std::optional<Duration> base_latency_;  // Of commits, at the minimum.
  Round round_;
  Instant commit_time_ = Instant::min();
  std::optional<Instant> queueing_start_time_;
  // The latency that last lowered the limit. It does not rise again soon, unless that is tolerable.
  Duration rejected_latency_{};
  Instant rejection_time_;
};

}  // namespace cleat
