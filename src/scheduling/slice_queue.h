#pragma once

#include "base/callback.h"
#include "base/tuning.h"
#include "scheduling/fair_queue.h"

namespace cleat {

// Divides the time of one thread. Work other than the foreground's runs in slices of tens of
// microseconds, whenever no foreground work is ready, and for a third of the time if some always
// is. It does no I/O and reads no clock.
class SliceQueue {
 public:
  bool IsEmpty() const { return slices_.IsEmpty(); }

  // The slices of one class run in order.
  void PushBack(WorkClass work_class, Callback<> slice) {
    slices_.PushBack(work_class, GetQuantum(work_class), std::move(slice));
  }
  void PushFront(WorkClass work_class, Callback<> slice) {
    slices_.PushFront(work_class, GetQuantum(work_class), std::move(slice));
  }

  // Accounts for foreground work that has just run.
  void ChargeForeground(Duration time) {
    foreground_lead_ = std::min(foreground_lead_ + time, 2 * kMaxForegroundLead);
  }
  // Call after all foreground work and after each slice, also if the queue is empty.
  bool PollSlice(bool has_foreground_work) {
    if (!has_foreground_work) foreground_lead_ = {};
    return !IsEmpty() && (!has_foreground_work || foreground_lead_ > kMaxForegroundLead);
  }
  // Requires !IsEmpty(). Run the slice, and then call ChargeSlice.
  Callback<> PopSlice() { return slices_.Pop(); }
  void ChargeSlice(Duration time) {
    // A longer time is a pause of the whole thread, and no fault of the class.
    time = std::clamp(time, 1ns, kMaxForegroundLead);
    slices_.Charge(time.count());
    foreground_lead_ = std::max(foreground_lead_ - 2 * time, 0ns);
  }

 private:
  static int64_t GetQuantum(WorkClass work_class) {
    return (kSliceQuantum * GetWeight(work_class)).count();
  }

  FairQueue<WorkClass, Callback<>> slices_;
  // How far the foreground has exceeded its share since it last had no work.
  Duration foreground_lead_{};
};

}  // namespace cleat
