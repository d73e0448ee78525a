#pragma once

#include <memory>
#include <utility>

#include "base/synchronization.h"
#include "base/task_group.h"

namespace cleat {

// The object that contains the components of one replica, as they see it. A shared pointer to it
// keeps them all alive.
class ReplicaOwner : public std::enable_shared_from_this<ReplicaOwner> {
 public:
  explicit ReplicaOwner(TaskGroup& store_tasks) : store_tasks_(store_tasks) {}
  virtual ~ReplicaOwner() = default;

  // Call when the durable metadata or the gap-free prefix has changed. It also starts the
  // background work that has become due.
  virtual void RefreshState() = 0;
  // As RefreshState, when only the gap-free prefix may have changed.
  virtual void RefreshPrefix() = 0;
  // New metadata is durable. `has_new_log`: other records may be live now.
  virtual void HandleSavedMetadata(bool has_new_log) = 0;
  // Verifies and repairs what only a start reads of the replica's files. Fails if damage remains.
  // It continues if the Task is dropped.
  virtual Task<Status> ScrubFiles() = 0;

  // Completes once metadata has become durable, the image was unlocked or the log has failed.
  Task<> WaitForChange() { return changed_.Wait(); }
  void WakeWaiters() { changed_.NotifyAll(); }

  // Hands `task` to the store, so that it continues if the caller drops the returned Task and ends
  // with the store.
  template <typename T>
  Task<T> Detach(Task<T> task) {
    if (task.IsDone()) return task;
    const Promise<T> promise;
    store_tasks_.Add(Forward(std::move(task), promise));
    return promise.GetTask();
  }

 private:
  template <typename T>
  Task<> Forward(Task<T> task, Promise<T> promise) {
    // Locals, unlike parameters, are destroyed as soon as the coroutine finishes.
    const std::shared_ptr<ReplicaOwner> self = shared_from_this();
    const Task<T> owned_task = std::move(task);
    const Promise<T> owned_promise = std::move(promise);
    owned_promise.Set(co_await owned_task);
  }

  TaskGroup& store_tasks_;
  Condition changed_;
};

}  // namespace cleat
