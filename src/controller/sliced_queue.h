#pragma once

#include <deque>

#include "io/clock.h"

namespace cleat {

// Runs callbacks in order, a few in each iteration of the event loop, so that a burst of them
// delays no other work for long. Not thread-safe.
class SlicedQueue {
 public:
  SlicedQueue(Clock& clock, size_t slice_size, size_t capacity)
      : slice_size_(slice_size), capacity_(capacity), timer_(clock) {}

  // Returns false, and drops `callback`, if the queue is full.
  bool Add(Callback<> callback) {
    if (callbacks_.size() == capacity_) return false;
    callbacks_.push_back(std::move(callback));
    if (!timer_.IsPending()) ScheduleSlice();
    return true;
  }

 private:
  void ScheduleSlice() {
    timer_.Start(0ns, [this] {
      for (size_t count = 0; count < slice_size_ && !callbacks_.empty(); ++count) {
        callbacks_.front()();
        callbacks_.pop_front();
      }
      if (!callbacks_.empty()) ScheduleSlice();
    });
  }

  const size_t slice_size_;
  const size_t capacity_;
  std::deque<Callback<>> callbacks_;
  Timer timer_;
};

}  // namespace cleat
