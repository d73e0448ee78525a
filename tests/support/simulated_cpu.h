#pragma once

#include <deque>
#include <memory>
#include <string>

#include "scheduling/slice_queue.h"
#include "support/scheduler.h"

namespace cleat {

// The CPU time of each thing that a thread does.
struct CpuModel {
  Duration time_per_callback{};
  Duration time_per_message{};      // Sent or received.
  Duration time_per_system_call{};  // A send, a receive or a disk operation.
  Duration time_per_socket_kib{};
  Duration time_per_disk_kib{};

  Duration GetSocketCallTime(uint64_t byte_count, size_t message_count) const {
    return time_per_system_call + ScalePerKib(time_per_socket_kib, byte_count) +
           time_per_message * static_cast<int64_t>(message_count);
  }
  Duration GetDiskCallTime(uint64_t byte_count) const {
    return time_per_system_call + ScalePerKib(time_per_disk_kib, byte_count);
  }
};

// The finite time of one thread. It runs callbacks in the order of EventLoop::RunIteration, with
// the production SliceQueue. A callback takes effect at its start, and then keeps the thread busy
// for the time that it has charged. Create it with std::make_shared.
class SimulatedCpu : public std::enable_shared_from_this<SimulatedCpu> {
 public:
  SimulatedCpu(Scheduler& scheduler, CpuModel model, std::string name)
      : scheduler_(scheduler), model_(model), name_(std::move(name)) {}

  const CpuModel& GetModel() const { return model_; }
  bool IsRunningCallback() const { return is_running_callback_; }
  void ChargeTime(Duration time) { charged_time_ += time; }

  // Foreground work for the next iteration.
  void PushEvent(Callback<> callback);
  // Foreground work that follows the events of this iteration.
  void PushOutput(Callback<> callback);
  void PushSlice(WorkClass work_class, Callback<> callback, VolumeId volume = {});

  void SetPaused(bool is_paused);
  // Destroys all callbacks, now and when they are pushed.
  void Stop();

 private:
  void ScheduleStep(Duration delay);
  void RunStep();
  Duration RunCallback(Callback<> callback);

  Scheduler& scheduler_;
  const CpuModel model_;
  const std::string name_;
  std::deque<Callback<>> events_;
  std::deque<Callback<>> output_;
  std::deque<Callback<>> batch_;  // The remaining callbacks of the current stage.
  SliceQueue slices_;
  int remaining_output_rounds_ = 0;
  Duration charged_time_{};
  bool is_step_scheduled_ = false;
  bool is_running_callback_ = false;
  bool is_paused_ = false;
  bool is_stopped_ = false;
};

}  // namespace cleat
