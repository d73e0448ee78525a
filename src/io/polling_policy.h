#pragma once

#include <atomic>
#include <memory>

#include "base/units.h"

namespace cleat {

// Event loops that take turns to spin: only the one that had work last does, because it is the most
// likely to get the next event. Under heavy load all spin. Thread-safe.
class PollingGroup {
 private:
  friend class PollingPolicy;
  alignas(64) std::atomic<const void*> spinning_member_ = nullptr;
  std::atomic<int64_t> transfer_rate_ = 0;  // The sum of the members'.
};

// Decides how long an event loop without work spins before it sleeps. It has no I/O and reads no
// clock. The measurements behind it are in journal/event-loop-waiting.md.
class PollingPolicy {
 public:
  // Losing the CPU to another thread for less than this is an ordinary hand-over between loops.
  static constexpr Duration kPreemptionThreshold = 500us;

  // The loop spins for `poll_time` after its last data transfer. `group` may be null.
  explicit PollingPolicy(Duration poll_time, std::shared_ptr<PollingGroup> group = nullptr)
      : poll_time_(poll_time), group_(std::move(group)) {}

  // Records that the loop has run out of work. If it is to spin, that ends the turn of another
  // member of its group.
  void StartWait(Instant now);
  // Records that an event has ended the wait, spinning or sleeping.
  void FinishWait(Instant now);
  // During a wait, returns whether to spin instead of sleeping.
  bool ShouldSpin(Instant now, Instant next_timer) const;
  bool IsSuspended(Instant now) const { return now < suspended_until_; }
  // Records that the loop sent or received `count` payloads. Heartbeats and pings have none.
  void RecordDataTransfers(Instant now, int64_t count = 1) {
    data_deadline_ = now + poll_time_;
    transfer_count_ += count;
  }
  // Records that another thread had the CPU for `lost_time`, until `now`. Suspends polling if that
  // is sustained: a sleeping loop would preempt that thread, and a yielding one does not.
  void RecordPreemption(Instant now, Duration lost_time);

 private:
  static constexpr Duration kMaxIdleSample = 50ms;

  void UpdateTransferRate(Instant now);
  void TakeTurn(Instant now);
  bool HasTurn() const;

  const Duration poll_time_;
  const std::shared_ptr<PollingGroup> group_;
  Instant data_deadline_;
  Instant spin_deadline_;
  Instant wait_start_;
  Instant rate_interval_start_;
  int64_t transfer_count_ = 0;  // Since `rate_interval_start_`.
  int64_t transfer_rate_ = 0;   // Per second, in the interval before.
  bool is_group_busy_ = false;
  Duration mean_idle_time_ = kMaxIdleSample;
  Duration lost_time_{};  // A leaky bucket, as of `lost_time_updated_at_`.
  Instant lost_time_updated_at_;
  Duration suspension_{};
  Instant suspended_until_;
};

}  // namespace cleat
