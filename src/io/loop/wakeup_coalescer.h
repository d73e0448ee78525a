#pragma once

#include <cstdint>

#include "base/units.h"

namespace cleat {

// The totals of one thread.
struct RunQueueCounters {
  Duration wait_time{};  // Runnable, but without a CPU.
  int64_t run_count = 0;
};

// For the calling thread. Zeros if the kernel keeps none.
RunQueueCounters ReadRunQueueCounters();

// Keeps the wake-ups of an event loop apart while CPU is short, so that each handles more events,
// and more messages share a packet. It has no I/O and reads no clock. The measurements behind it
// are in journal/event-loop-waiting.md.
class WakeupCoalescer {
 public:
  static constexpr Duration kSamplePeriod = 250ms;

  // A loop takes samples only while it transfers data, so no other loop is ever delayed.
  bool IsSampleDue(Instant now) const { return now >= sample_time_ + kSamplePeriod; }
  void AddSample(Instant now, RunQueueCounters counters);
  void RecordWakeup(Instant now) { wakeup_time_ = now; }
  // Returns for how long the loop should ignore new events.
  Duration GetDelay(Instant now) const;

 private:
  Instant sample_time_;
  RunQueueCounters counters_;
  Duration previous_mean_wait_{};
  Duration min_interval_{};
  Instant wakeup_time_;
};

}  // namespace cleat
