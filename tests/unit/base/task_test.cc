#include "base/task.h"

#include <gtest/gtest.h>

#include "base/status.h"
#include "base/synchronization.h"
#include "base/task_group.h"

namespace cleat {
namespace {

Task<Result<int>> AddOne(Task<Result<int>> input) {
  CLEAT_CO_ASSIGN_OR_RETURN(const int value, co_await input);
  co_return value + 1;
}

Task<> CountAfter(Task<> input, int* count) {
  co_await input;
  ++*count;
}

TEST(TaskTest, WaiterResumesFromReadyQueue) {
  const Promise<Result<int>> promise;
  Task<Result<int>> task = AddOne(AddOne(promise.GetTask()));
  promise.Set(1);
  EXPECT_TRUE(task.IsRunning());
  RunReadyTasks();
  EXPECT_EQ(*task.TakeResult(), 3);
}

TEST(TaskTest, ErrorPropagates) {
  Task<Result<int>> task = AddOne(MakeCompletedTask<Result<int>>(Status(StatusCode::kFenced)));
  EXPECT_EQ(task.TakeResult().status().code(), StatusCode::kFenced);
}

TEST(TaskTest, CancelledWaiterIsNotResumed) {
  int count = 0;
  const Promise<> before_cancel;
  const Promise<> after_cancel;
  TaskGroup group;
  group.Add(CountAfter(before_cancel.GetTask(), &count));
  group.Add(CountAfter(after_cancel.GetTask(), &count));
  before_cancel.Set();
  group.CancelAll();
  after_cancel.Set();
  RunReadyTasks();
  EXPECT_EQ(count, 0);
}

Task<> HoldUntil(Task<> input, [[maybe_unused]] std::shared_ptr<int> resource) { co_await input; }

TEST(TaskTest, ParametersLiveExactlyUntilTheCoroutineFinishes) {
  const auto resource = std::make_shared<int>();
  const Promise<> promise;
  TaskGroup group;
  group.Add(HoldUntil(promise.GetTask(), resource));
  EXPECT_EQ(resource.use_count(), 2);
  promise.Set();
  RunReadyTasks();
  EXPECT_EQ(resource.use_count(), 1);
}

TEST(SemaphoreTest, CancelledWaiterReturnsItsUnits) {
  Semaphore semaphore(2);
  Semaphore::Permit first = semaphore.Acquire(2).TakeResult();
  Task<Semaphore::Permit> cancelled = semaphore.Acquire(2);
  const Task<Semaphore::Permit> last = semaphore.Acquire(5);
  cancelled = {};
  EXPECT_TRUE(last.IsRunning());
  first.reset();
  EXPECT_TRUE(last.IsDone());
}

}  // namespace
}  // namespace cleat
