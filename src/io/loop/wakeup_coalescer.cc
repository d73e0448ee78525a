#include "io/loop/wakeup_coalescer.h"

#include <algorithm>
#include <fstream>
#include <utility>

namespace cleat {
namespace {

// CPU is short once a thread waits this long for it, on average, in two consecutive periods.
constexpr Duration kMinRunQueueWait = 100us;
// The interval is a multiple of that wait, so the added latency follows the shortage.
constexpr int kIntervalFactor = 2;
constexpr Duration kMaxWakeupInterval = 1ms;

}  // namespace

RunQueueCounters ReadRunQueueCounters() {
  int64_t run_time_ns = 0;
  int64_t wait_time_ns = 0;
  int64_t run_count = 0;
  std::ifstream("/proc/thread-self/schedstat") >> run_time_ns >> wait_time_ns >> run_count;
  return {Duration(wait_time_ns), run_count};
}

void WakeupCoalescer::AddSample(Instant now, RunQueueCounters counters) {
  const RunQueueCounters previous = std::exchange(counters_, counters);
  const Duration mean_wait = (counters.wait_time - previous.wait_time) /
                             std::max<int64_t>(counters.run_count - previous.run_count, 1);
  const Duration sustained_wait =
      std::min(std::exchange(previous_mean_wait_, mean_wait), mean_wait);
  min_interval_ = sustained_wait < kMinRunQueueWait
                      ? 0ns
                      : std::min(kIntervalFactor * sustained_wait, kMaxWakeupInterval);
  sample_time_ = now;
}

Duration WakeupCoalescer::GetDelay(Instant now) const {
  if (now >= sample_time_ + 2 * kSamplePeriod) return {};
  return std::max(wakeup_time_ + min_interval_ - now, 0ns);
}

}  // namespace cleat
