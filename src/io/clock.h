#pragma once

#include <cstdint>

#include "base/callback.h"
#include "base/status.h"
#include "base/task.h"
#include "base/units.h"

namespace cleat {

// Time and timers of one event loop. Not thread-safe.
class Clock {
 public:
  using TimerId = uint64_t;

  virtual ~Clock() = default;

  // Monotonic, and counts time spent suspended (CLOCK_BOOTTIME). Never cached.
  virtual Instant Now() const = 0;
  // Runs `callback` once, no earlier than `delay` from now and never inline. IDs are not zero.
  virtual TimerId Schedule(Duration delay, Callback<> callback) = 0;
  // Does nothing if the timer has fired or was cancelled.
  virtual void Cancel(TimerId id) = 0;
};

// A one-shot timer that is cancelled when it is destroyed.
class Timer {
 public:
  explicit Timer(Clock& clock) : clock_(clock) {}
  Timer(const Timer&) = delete;
  ~Timer() { Cancel(); }

  // Replaces any pending callback. `callback` may restart or destroy the timer.
  void Start(Duration delay, Callback<> callback);
  void Cancel();
  bool IsPending() const { return id_ != 0; }

 private:
  Clock& clock_;
  Clock::TimerId id_ = 0;
};

Task<> Sleep(Clock& clock, Duration duration);

// Waits until `task` completes or `timeout` elapses. The task keeps running in either case.
// Returns whether it completed; its result is then available from TakeResult or co_await.
template <typename T>
Task<bool> WaitWithTimeout(Clock& clock, const Task<T>& task, Duration timeout) {
  if (task.IsDone()) co_return true;
  const Promise<> finished;
  Timer timer(clock);
  timer.Start(timeout, [finished] {
    if (!finished.IsSet()) finished.Set();
  });
  const Task<> watcher = [](const Task<T>& watched, Promise<> promise) -> Task<> {
    co_await watched.WaitUntilDone();
    if (!promise.IsSet()) promise.Set();
  }(task, finished);
  co_await finished.GetTask();
  co_return task.IsDone();
}

// Returns the result of `task`. Cancels it and fails with kUnavailable after `timeout`.
template <typename T>
Task<T> CancelAfterTimeout(Clock& clock, Task<T> task, Duration timeout, const char* operation) {
  if (co_await WaitWithTimeout(clock, task, timeout)) co_return co_await task;
  co_return Status(StatusCode::kUnavailable, "{} timed out after {} ms", operation, timeout / 1ms);
}

}  // namespace cleat
