#include "support/simulated_loop.h"

namespace cleat {
namespace {

constexpr DurationRange kPostLatency = {0us, 40us};
constexpr DurationRange kYieldLatency = {0us, 5us};
constexpr DurationRange kSliceLatency = {1us, 10us};

}  // namespace

SimulatedLoop::SimulatedLoop(Scheduler& scheduler, MachineClock& clock, std::string name,
                             std::optional<CpuModel> cpu_model)
    : scheduler_(scheduler),
      clock_(clock),
      name_(std::move(name)),
      cpu_(cpu_model ? std::make_shared<SimulatedCpu>(scheduler, *cpu_model, name_) : nullptr) {}

Clock::TimerId SimulatedLoop::Schedule(Duration delay, Callback<> callback) {
  const TimerId id = next_timer_id_++;
  if (stopped_) return id;
  const Instant deadline = Now() + std::min<Duration>(delay, 1'000'000h);
  const auto entry =
      timers_.emplace_hint(timers_.end(), id, PendingTimer{deadline, std::move(callback)});
  ArmTimer(id, entry->second);
  return id;
}

void SimulatedLoop::Cancel(TimerId id) {
  if (const auto node = timers_.extract(id)) scheduler_.Cancel(node.mapped().event);
}

void SimulatedLoop::Post(Callback<> callback) {
  const Duration now = scheduler_.GetTime();
  last_post_time_ =
      std::max(last_post_time_, now + scheduler_.GetRandom().DrawDuration(kPostLatency));
  DispatchAfter(last_post_time_ - now, std::move(callback));
}

Task<> SimulatedLoop::Yield() {
  const Promise<> promise;
  Callback<> resume = [promise] { promise.Set(); };
  cpu_ ? cpu_->PushOutput(std::move(resume))
       : DispatchAfter(scheduler_.GetRandom().DrawDuration(kYieldLatency), std::move(resume));
  return promise.GetTask();
}

Task<> SimulatedLoop::WaitForSlice(WorkClass work_class) {
  const Promise<> promise;
  Callback<> resume = [promise] { promise.Set(); };
  if (cpu_) {
    cpu_->PushSlice(work_class, std::move(resume));
  } else if (work_class == WorkClass::kForeground) {
    resume();  // A loop whose callbacks take no time is never saturated.
  } else {
    DispatchAfter(scheduler_.GetRandom().DrawDuration(kSliceLatency), std::move(resume));
  }
  return promise.GetTask();
}

void SimulatedLoop::Dispatch(Callback<> callback) {
  if (stopped_) return;
  if (cpu_ && !cpu_->IsRunningCallback()) {
    cpu_->PushEvent(std::move(callback));
  } else if (paused_ || !deferred_.empty()) {
    deferred_.push_back(std::move(callback));
  } else {
    RunCallback(callback);
  }
}

void SimulatedLoop::DispatchAfter(Duration delay, Callback<> callback) {
  if (stopped_) return;
  scheduler_.Schedule(delay, [self = shared_from_this(), callback = std::move(callback)]() mutable {
    self->Dispatch(std::move(callback));
  });
}

void SimulatedLoop::Pause() {
  paused_ = true;
  if (cpu_) cpu_->SetPaused(true);
}

void SimulatedLoop::Resume() {
  if (cpu_) cpu_->SetPaused(false);
  paused_ = false;
  scheduler_.Schedule(scheduler_.GetRandom().DrawDuration(kPostLatency),
                      [self = shared_from_this()] { self->RunDeferredCallback(); });
}

void SimulatedLoop::Stop() {
  stopped_ = true;
  if (cpu_) cpu_->Stop();
  for (const auto& [id, timer] : std::exchange(timers_, {})) scheduler_.Cancel(timer.event);
  std::exchange(deferred_, {}).clear();
}

void SimulatedLoop::RescheduleTimers() {
  for (auto& [id, timer] : timers_) {
    scheduler_.Cancel(timer.event);
    ArmTimer(id, timer);
  }
}

void SimulatedLoop::ArmTimer(TimerId id, PendingTimer& timer) {
  const std::optional<Duration> delay = clock_.ComputeDelay(timer.deadline);
  if (!delay) return;
  timer.event = scheduler_.Schedule(*delay, [self = shared_from_this(), id] {
    self->Dispatch([loop = self.get(), id] { loop->FireTimer(id); });
  });
}

void SimulatedLoop::FireTimer(TimerId id) {
  const auto entry = timers_.find(id);
  if (entry == timers_.end()) return;
  scheduler_.Cancel(entry->second.event);
  if (Now() < entry->second.deadline) {
    ArmTimer(id, entry->second);
  } else {
    timers_.extract(entry).mapped().callback();
  }
}

void SimulatedLoop::RunDeferredCallback() {
  if (paused_ || deferred_.empty()) return;
  Callback<> callback = std::move(deferred_.front());
  deferred_.pop_front();
  scheduler_.Schedule({}, [self = shared_from_this()] { self->RunDeferredCallback(); });
  RunCallback(callback);
}

void SimulatedLoop::RunCallback(Callback<>& callback) {
  scheduler_.SetContextName(name_);
  callback();
}

}  // namespace cleat
