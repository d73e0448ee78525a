#pragma once

#include <deque>

#include "io/executor.h"

namespace cleat {

// Starts a shard's foreground reads in order of arrival. On a saturated thread they run in slices,
// so that a commit does not queue behind them (journal/shard-path.md). Not thread-safe.
class ReadScheduler {
 public:
  // The reads of one slice share their hand-offs to other threads.
  static constexpr int kReadsPerSlice = 4;

  explicit ReadScheduler(Executor& executor) : executor_(executor) {}

  Task<> WaitForTurn() {
    if (!dispatcher_.IsRunning()) {
      Task<> slice = executor_.WaitForSlice(WorkClass::kForeground);
      if (slice.IsDone()) return slice;
      dispatcher_ = DispatchReads(std::move(slice));
    }
    return waiters_.emplace_back().GetTask();
  }

 private:
  Task<> DispatchReads(Task<> slice) {
    for (;; slice = executor_.WaitForSlice(WorkClass::kForeground)) {
      co_await slice;
      for (int count = 0; count < kReadsPerSlice; ++count) {
        waiters_.front().Set();
        waiters_.pop_front();
        if (waiters_.empty()) co_return;
      }
    }
  }

  Executor& executor_;
  std::deque<Promise<>> waiters_;
  Task<> dispatcher_;  // Runs while there are waiters.
};

}  // namespace cleat
