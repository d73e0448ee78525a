#pragma once

#include <algorithm>
#include <vector>

#include "base/task.h"

namespace cleat {

// Owns tasks that nothing awaits, and cancels those still running when it is destroyed.
class TaskGroup {
 public:
  void Add(Task<> task) {
    if (task.IsDone()) return;
    // Amortized: a finished task holds no resource besides its own state.
    if (tasks_.size() >= collection_threshold_) {
      std::erase_if(tasks_, [](const Task<>& candidate) { return candidate.IsDone(); });
      collection_threshold_ = 2 * tasks_.size() + 1;
    }
    tasks_.push_back(std::move(task));
  }

  // Must not be called by one of the group's tasks.
  void CancelAll() { std::exchange(tasks_, {}).clear(); }

 private:
  std::vector<Task<>> tasks_;
  size_t collection_threshold_ = 1;
};

}  // namespace cleat
