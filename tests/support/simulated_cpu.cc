#include "support/simulated_cpu.h"

namespace cleat {
namespace {

constexpr int kOutputRoundCount = 4;

}  // namespace

void SimulatedCpu::PushEvent(Callback<> callback) {
  if (is_stopped_) return;
  events_.push_back(std::move(callback));
  ScheduleStep({});
}

void SimulatedCpu::PushOutput(Callback<> callback) {
  if (is_stopped_) return;
  output_.push_back(std::move(callback));
  ScheduleStep({});
}

void SimulatedCpu::PushSlice(WorkClass work_class, Callback<> callback, VolumeId volume) {
  if (is_stopped_) return;
  slices_.PushBack(work_class, std::move(callback), volume);
  ScheduleStep({});
}

void SimulatedCpu::SetPaused(bool is_paused) {
  is_paused_ = is_paused;
  ScheduleStep({});
}

void SimulatedCpu::Stop() {
  is_stopped_ = true;
  for (auto* callbacks : {&events_, &output_, &batch_}) callbacks->clear();
  while (!slices_.IsEmpty()) slices_.PopSlice();
}

void SimulatedCpu::ScheduleStep(Duration delay) {
  if (is_running_callback_ || std::exchange(is_step_scheduled_, true)) return;
  scheduler_.Schedule(delay, [self = shared_from_this()] { self->RunStep(); });
}

void SimulatedCpu::RunStep() {
  is_step_scheduled_ = false;
  if (is_paused_) return;
  while (batch_.empty()) {
    const bool has_foreground_work = !events_.empty() || !output_.empty();
    if (remaining_output_rounds_ > 0) {
      --remaining_output_rounds_;
      batch_.swap(output_);
    } else if (slices_.PollSlice(has_foreground_work)) {
      const Duration time = RunCallback(slices_.PopSlice());
      if (!is_stopped_) slices_.ChargeSlice(time);
      return ScheduleStep(time);
    } else if (has_foreground_work) {
      remaining_output_rounds_ = kOutputRoundCount;
      batch_.swap(events_);
    } else {
      return;
    }
  }
  Callback<> callback = std::move(batch_.front());
  batch_.pop_front();
  const Duration time = RunCallback(std::move(callback));
  slices_.ChargeForeground(time);
  ScheduleStep(time);
}

Duration SimulatedCpu::RunCallback(Callback<> callback) {
  scheduler_.SetContextName(name_);
  is_running_callback_ = true;
  callback();
  RunReadyTasks();
  is_running_callback_ = false;
  return model_.time_per_callback + std::exchange(charged_time_, {});
}

}  // namespace cleat
