#include "base/task.h"

#include <deque>

namespace cleat {
namespace {

thread_local std::deque<task_internal::IntrusivePointer<task_internal::Completion>> ready_queue;

}  // namespace

void task_internal::DestroyCompletion(Completion* completion) { delete completion; }

void task_internal::Complete(Completion& completion) {
  CLEAT_CHECK(!completion.done);
  completion.done = true;
  if (!completion.waiter) return;
  ++completion.reference_count;
  ready_queue.emplace_back(&completion);
}

bool RunReadyTasks() {
  auto& queue = ready_queue;
  if (queue.empty()) return false;
  while (!queue.empty()) {
    const std::coroutine_handle<> waiter = std::exchange(queue.front()->waiter, nullptr);
    queue.pop_front();
    if (waiter) waiter.resume();  // Null if the waiter was cancelled meanwhile.
  }
  return true;
}

}  // namespace cleat
