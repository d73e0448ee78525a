#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <memory>
#include <string>

#include "io/clock.h"
#include "io/executor.h"
#include "support/machine_clock.h"
#include "support/scheduler.h"

namespace cleat {

// One thread of a simulated process. Its callbacks wait while it is paused, and are destroyed
// without running once it is stopped. Create it with std::make_shared.
class SimulatedLoop final : public Clock,
                            public Executor,
                            public std::enable_shared_from_this<SimulatedLoop> {
 public:
  SimulatedLoop(Scheduler& scheduler, MachineClock& clock, std::string name)
      : scheduler_(scheduler), clock_(clock), name_(std::move(name)) {}

  Instant Now() const override { return clock_.Now(); }
  TimerId Schedule(Duration delay, Callback<> callback) override;
  void Cancel(TimerId id) override;
  void Post(Callback<> callback) override;
  Task<> Yield() override;
  Task<> WaitForSlice(WorkClass work_class) override;

  // Runs `callback` on this loop: inline, or after a pause and the callbacks that it delayed.
  // Call it only from an event of the scheduler.
  void Dispatch(Callback<> callback);
  // As Dispatch, after `delay` of true time. Callable from anywhere.
  void DispatchAfter(Duration delay, Callback<> callback);

  void Pause() { paused_ = true; }
  void Resume();
  void Stop();
  bool IsStopped() const { return stopped_; }
  void RescheduleTimers();

 private:
  struct PendingTimer {
    Instant deadline;
    Callback<> callback;
    Scheduler::EventId event;
  };

  void ArmTimer(TimerId id, PendingTimer& timer);
  void FireTimer(TimerId id);
  void RunDeferredCallback();
  void RunCallback(Callback<>& callback);

  Scheduler& scheduler_;
  MachineClock& clock_;
  std::string name_;
  bool paused_ = false;
  bool stopped_ = false;
  TimerId next_timer_id_ = 1;
  Duration last_post_time_{};
  absl::btree_map<TimerId, PendingTimer> timers_;
  std::deque<Callback<>> deferred_;
};

}  // namespace cleat
