#pragma once

// Coroutine helpers of the store. Not thread-safe.

#include <algorithm>
#include <memory>
#include <utility>
#include <vector>

#include "base/status.h"
#include "base/synchronization.h"
#include "base/task.h"
#include "io/clock.h"

namespace cleat {

// Ends a slice of background work: the event loop polls for I/O before this completes.
inline Task<> EndSlice(Clock& clock) { return Sleep(clock, 1us); }

// Concurrent tasks, and the first error among them. Await Drain before destroying it, so that no
// task is cancelled while its I/O is still in progress.
class TaskWindow {
 public:
  void Add(Task<Status> task) {
    CollectFinished();
    tasks_.push_back(std::move(task));
  }

  // Waits until fewer than `task_count` tasks are running.
  Task<> WaitUntilBelow(size_t task_count) {
    for (CollectFinished(); tasks_.size() >= task_count; CollectFinished()) {
      co_await tasks_.front().WaitUntilDone();
    }
  }

  Task<Status> Drain() {
    co_await WaitUntilBelow(1);
    co_return status_;
  }

  bool HasFailed() const { return !status_.ok(); }

 private:
  void CollectFinished() {
    std::erase_if(tasks_, [this](Task<Status>& task) {
      if (!task.IsDone()) return false;
      if (status_.ok()) status_ = task.TakeResult();
      return true;
    });
  }

  Status status_;
  std::vector<Task<Status>> tasks_;
};

// Waits for the operations that began before some instant, without delaying later ones.
class OperationBarrier {
 public:
  // The operation ends when the last copy is destroyed. May outlive the barrier.
  using Token = std::shared_ptr<void>;

  Token BeginOperation() {
    if (!current_) current_ = std::make_shared<Group>();
    return current_;
  }

  Task<> WaitForEarlierOperations() {
    const Token token = BeginOperation();
    const std::shared_ptr<Group> earlier = std::exchange(current_, std::make_shared<Group>());
    earlier->next = current_;
    return earlier->finished.GetTask();
  }

 private:
  struct Group {
    ~Group() { finished.Set(); }

    Promise<> finished;
    std::shared_ptr<Group> next;  // Cannot finish before this one.
  };

  std::shared_ptr<Group> current_;
};

// Limits the background I/O in progress to a queue depth that may change at any time, and the
// background work in each iteration of the event loop in proportion.
class IoThrottle {
 public:
  static constexpr uint64_t kMaxDepth = 128;

  explicit IoThrottle(Clock& clock) : clock_(clock) {}

  void SetDepth(uint64_t depth) { depth_ = std::clamp<uint64_t>(depth, 1, kMaxDepth); }

  // Slices grow with the depth. Under overload one loop iteration takes in more records than a
  // short slice retires, and the backlog would grow until the log refused writes.
  uint64_t GetRecordsPerSlice() const { return 64 * (1 + depth_ / 16); }

  // As EndSlice, but concurrent callers resume in different iterations, a few at a time.
  Task<> WaitForSlice() {
    const Semaphore::Permit permit = co_await slices_.Acquire(kCapacity / (1 + depth_ / 16));
    co_await EndSlice(clock_);
  }

  // Held while a checkpoint starts a series of writes. Interleaving all checkpoints would finish
  // each of them late, after its payloads have left the cache.
  Task<Semaphore::Permit> LockSubmission() { return submission_.Acquire(); }

  // A large I/O counts as several.
  Task<Semaphore::Permit> Acquire(uint64_t io_bytes) {
    return semaphore_.Acquire((1 + io_bytes / kBytesPerUnit) * (kCapacity / depth_));
  }

 private:
  static constexpr uint64_t kCapacity = kMaxDepth * kMaxDepth;
  static constexpr uint64_t kBytesPerUnit = 64 * kKiB;

  Clock& clock_;
  uint64_t depth_ = 1;
  Semaphore submission_{1};
  Semaphore slices_{kCapacity};
  Semaphore semaphore_{kCapacity};
};

}  // namespace cleat
