#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <memory>
#include <optional>
#include <string>

#include "io/clock.h"
#include "io/executor.h"
#include "support/machine_clock.h"
#include "support/scheduler.h"
#include "support/simulated_cpu.h"

namespace cleat {

// One thread of a simulated process. Its callbacks wait while it is paused, and are destroyed
// without running once it is stopped. Create it with std::make_shared.
class SimulatedLoop final : public Clock,
                            public Executor,
                            public std::enable_shared_from_this<SimulatedLoop> {
 public:
  // Without a `cpu_model`, callbacks take no time, and slices run after a random delay.
  SimulatedLoop(Scheduler& scheduler, MachineClock& clock, std::string name,
                std::optional<CpuModel> cpu_model);

  // Null without a CpuModel.
  SimulatedCpu* GetCpu() const { return cpu_.get(); }

  Instant Now() const override { return clock_.Now(); }
  TimerId Schedule(Duration delay, Callback<> callback) override;
  void Cancel(TimerId id) override;
  void Post(Callback<> callback) override;
  Task<> Yield() override;
  Task<> WaitForSlice(WorkClass work_class) override;

  // Runs `callback` on this loop: inline, or after a pause and the callbacks that it delayed, or
  // when the SimulatedCpu is free. Call it only from an event of the scheduler.
  void Dispatch(Callback<> callback);
  // As Dispatch, after `delay` of true time. Callable from anywhere.
  void DispatchAfter(Duration delay, Callback<> callback);

  void Pause();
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
  std::shared_ptr<SimulatedCpu> cpu_;
  bool paused_ = false;
  bool stopped_ = false;
  TimerId next_timer_id_ = 1;
  Duration last_post_time_{};
  absl::btree_map<TimerId, PendingTimer> timers_;
  std::deque<Callback<>> deferred_;
};

}  // namespace cleat
