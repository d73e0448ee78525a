#include "io/loop/spin_wait.h"

#include <sched.h>

#include <algorithm>
#include <atomic>

#include "base/cores.h"
#include "base/tuning.h"
#include "io/loop/preemption.h"

namespace cleat {
namespace {

std::atomic<Duration> spin_limit{2ms};
std::atomic<int> spinning_thread_count = 0;
thread_local Duration previous_wait_time{};
thread_local PollingPolicy preemption_policy(0ns);

Instant GetSteadyTime() { return Instant(std::chrono::steady_clock::now().time_since_epoch()); }

}  // namespace

void SetSpinLimit(Duration limit) { spin_limit = limit; }

int GetMaxSpinningThreadCount() {
  static const int kCount =
      HasCoresForSpinning() ? static_cast<int>(CountUsableCores()) / kCoresPerSpinningThread : 0;
  return kCount;
}

void SpinUntil(absl::FunctionRef<bool()> is_ready, Duration timeout) {
  const Duration limit = spin_limit;
  if (previous_wait_time >= limit) return;
  if (++spinning_thread_count <= GetMaxSpinningThreadCount()) {
    Instant now = GetSteadyTime();
    const Instant deadline = now + std::min(limit, timeout);
    while (!is_ready() && now < deadline && !preemption_policy.IsSuspended(now)) {
      sched_yield();  // The I/O thread, or a kernel worker, may be waiting for this CPU.
      const Instant previous = std::exchange(now, GetSteadyTime());
      if (DetectPreemption(now - previous)) preemption_policy.RecordPreemption(now, now - previous);
    }
  }
  --spinning_thread_count;
}

void RecordWaitTime(Duration wait_time) { previous_wait_time = wait_time; }

}  // namespace cleat
