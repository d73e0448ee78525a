#include "unit/client/fake_cluster.h"

namespace cleat {
namespace {

using TimeoutQueueTest = FakeClusterTest;

TEST_F(TimeoutQueueTest, EachRequestExpiresAtItsOwnDeadline) {
  OpenVolume();
  const Task<Status> answered_write = Write({0, 1}, 200ms);
  const std::array<Duration, 5> timeouts = {300ms, 100ms, 400ms, 400ms, 250ms};
  const Duration start_time = simulation.GetTime();
  std::vector<Task<Status>> tasks;
  tasks.reserve(timeouts.size());
  for (const Duration timeout : timeouts) tasks.push_back(Write({tasks.size() + 1, 1}, timeout));
  DeliverMessages();
  Answer(1);
  for (Duration elapsed = 15ms; elapsed < 500ms; elapsed += 10ms) {
    simulation.RunFor(start_time + elapsed - simulation.GetTime());
    for (size_t index = 0; index < tasks.size(); ++index) {
      ASSERT_EQ(tasks[index].IsDone(), elapsed > timeouts[index]) << index;
    }
  }
  for (Task<Status>& task : tasks) EXPECT_EQ(task.TakeResult().code(), StatusCode::kTimeout);
}

}  // namespace
}  // namespace cleat
