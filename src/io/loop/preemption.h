#pragma once

#include <sys/resource.h>

#include <utility>

#include "io/loop/polling_policy.h"

namespace cleat {

// Returns whether this thread's last sched_yield, which took `yield_time`, lost the CPU to another
// thread for long. Time that the hypervisor or an interrupt took does not count.
inline bool DetectPreemption(Duration yield_time) {
  // A sched_yield that returns sooner has not run another thread.
  constexpr Duration kMinContextSwitchTime = 3us;
  thread_local long context_switch_count = 0;
  if (yield_time < kMinContextSwitchTime) return false;
  rusage usage = {};
  getrusage(RUSAGE_THREAD, &usage);
  return std::exchange(context_switch_count, usage.ru_nivcsw) != usage.ru_nivcsw &&
         yield_time >= PollingPolicy::kPreemptionThreshold;
}

}  // namespace cleat
