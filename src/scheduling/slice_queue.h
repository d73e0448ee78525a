#pragma once

#include <array>
#include <deque>

#include "base/callback.h"
#include "base/ids.h"
#include "base/test_hooks.h"
#include "base/tuning.h"
#include "scheduling/fair_queue.h"

namespace cleat {

// Divides the time of one thread. Work other than the foreground's runs in slices of tens of
// microseconds, whenever no foreground work is ready, and for a third of the time if some always
// is. Slices of WorkClass::kForeground precede the others in the same way, and leave them half of
// the time of all slices. It does no I/O and reads no clock.
class SliceQueue {
 public:
  bool IsEmpty() const { return classes_.IsEmpty() && foreground_slices_.empty(); }

  // The volumes of one class take turns, and the slices of one volume run in order. `volume` is
  // that of a client's credential.
  void PushBack(WorkClass work_class, Callback<> slice, VolumeId volume = {}) {
    if (work_class == WorkClass::kForeground) return foreground_slices_.push_back(std::move(slice));
    if (CLEAT_MUTATION("schedule_by_connection")) volume = {};
    AddTurn(work_class).PushBack(volume, kVolumeQuantum, std::move(slice));
  }
  // Only for bounded work whose last slice has progressed: the volume's other slices wait for it.
  void PushFront(WorkClass work_class, Callback<> slice, VolumeId volume = {}) {
    AddTurn(work_class).PushFront(volume, kVolumeQuantum, std::move(slice));
  }

  // Accounts for foreground work that has just run.
  void ChargeForeground(Duration time) {
    // A longer time is a pause of the whole thread. One busy iteration may take many milliseconds.
    const Duration max_lead = CLEAT_MUTATION("schedule_forgets_long_iterations")
                                  ? 2 * kMaxForegroundLead
                                  : kTargetQueueDelay;
    foreground_lead_ = std::min(foreground_lead_ + time, max_lead);
  }
  // Call after all foreground work and after each slice, also if the queue is empty.
  bool PollSlice(bool has_foreground_work) {
    if (!has_foreground_work) foreground_lead_ = {};
    return !IsEmpty() && (!has_foreground_work || foreground_lead_ > kMaxForegroundLead);
  }
  // Requires !IsEmpty(). Run the slice, and then call ChargeSlice.
  Callback<> PopSlice() {
    if (foreground_slices_.empty() || classes_.IsEmpty()) foreground_slice_lead_ = {};
    if (!foreground_slices_.empty() && foreground_slice_lead_ <= kMaxForegroundLead) {
      running_class_ = WorkClass::kForeground;
      Callback<> slice = std::move(foreground_slices_.front());
      foreground_slices_.pop_front();
      return slice;
    }
    running_class_ = classes_.Pop();
    return GetSlices(running_class_).Pop();
  }
  void ChargeSlice(Duration time) {
    // A longer time is a pause of the whole thread, and no fault of the class.
    time = std::clamp(time, 1ns, kMaxForegroundLead);
    foreground_lead_ = std::max(foreground_lead_ - 2 * time, 0ns);
    if (running_class_ == WorkClass::kForeground) {
      foreground_slice_lead_ += time;
      return;
    }
    foreground_slice_lead_ = std::max(foreground_slice_lead_ - time, 0ns);
    classes_.Charge(time.count());
    GetSlices(running_class_).Charge(time.count());
  }

 private:
  using VolumeSlices = FairQueue<VolumeId, Callback<>>;

  // A volume's turn is about one slice.
  static constexpr int64_t kVolumeQuantum = (kSliceQuantum / 16).count();

  VolumeSlices& GetSlices(WorkClass work_class) { return slices_[static_cast<size_t>(work_class)]; }
  // Returns the queue to which the caller pushes the turn's slice.
  VolumeSlices& AddTurn(WorkClass work_class) {
    const bool is_starved =
        work_class == WorkClass::kRepair && CLEAT_MUTATION("schedule_starves_repair");
    const Duration quantum = is_starved ? 10us : kSliceQuantum * GetWeight(work_class);
    classes_.PushBack(work_class, quantum.count(), work_class);
    return GetSlices(work_class);
  }

  FairQueue<WorkClass, WorkClass> classes_;  // One item for each slice.
  std::array<VolumeSlices, static_cast<size_t>(WorkClass::kRepair) + 1> slices_;
  WorkClass running_class_ = WorkClass::kBacklog;
  // How far the foreground has exceeded its share since it last had no work.
  Duration foreground_lead_{};
  std::deque<Callback<>> foreground_slices_;
  Duration foreground_slice_lead_{};  // The same for those, against the other slices.
};

}  // namespace cleat
