#pragma once

#include "base/units.h"

namespace cleat {

// Decides how long an event loop without work spins before it sleeps. It has no I/O and reads no
// clock. The measurements behind it are in journal/event-loop-waiting.md.
class PollingPolicy {
 public:
  // Losing the CPU to another thread for less than this is an ordinary hand-over between loops.
  static constexpr Duration kPreemptionThreshold = 500us;

  // The loop spins for `poll_time` after its last data transfer.
  explicit PollingPolicy(Duration poll_time) : poll_time_(poll_time) {}

  // Returns when to stop spinning: no later than `now` to sleep at once.
  Instant GetSpinDeadline(Instant now, Instant next_timer) const;
  bool IsSuspended(Instant now) const { return now < suspended_until_; }
  // Records that the loop sent or received a payload. Heartbeats and pings have none.
  void RecordDataTransfer(Instant now) { data_deadline_ = now + poll_time_; }
  // Records how long the loop waited for an event, spinning or sleeping.
  void RecordIdleTime(Duration idle_time);
  // Records that another thread had the CPU for `lost_time`, until `now`. Suspends polling if that
  // is sustained: a sleeping loop would preempt that thread, and a yielding one does not.
  void RecordPreemption(Instant now, Duration lost_time);

 private:
  static constexpr Duration kMaxIdleSample = 50ms;

  const Duration poll_time_;
  Instant data_deadline_;
  Duration mean_idle_time_ = kMaxIdleSample;
  Duration lost_time_{};  // A leaky bucket, as of `lost_time_updated_at_`.
  Instant lost_time_updated_at_;
  Duration suspension_{};
  Instant suspended_until_;
};

}  // namespace cleat
