#pragma once

// Coroutine helpers of the store. Not thread-safe.

#include <memory>
#include <utility>
#include <vector>

#include "base/status.h"
#include "base/synchronization.h"
#include "base/task.h"

namespace cleat {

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

}  // namespace cleat
