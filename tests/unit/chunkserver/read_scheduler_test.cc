#include "chunkserver/shard/read_scheduler.h"

#include <gtest/gtest.h>

#include <vector>

namespace cleat {
namespace {

class ReadSchedulerTest : public testing::Test, public Executor {
 public:
  void Post(Callback<> /*callback*/) override { ADD_FAILURE(); }
  Task<> Yield() override { co_return; }
  Task<> WaitForSlice(WorkClass /*work_class*/) override {
    slice = {};
    if (!is_saturated) slice.Set();
    return slice.GetTask();
  }

  void RunSlice() const {
    slice.Set();
    RunReadyTasks();
  }

  bool is_saturated = true;
  Promise<> slice;
  ReadScheduler scheduler{*this};
};

TEST_F(ReadSchedulerTest, EachSliceOfASaturatedLoopStartsTheOldestReads) {
  std::vector<Task<>> reads(2 * ReadScheduler::kReadsPerSlice + 1);
  for (Task<>& read : reads) read = scheduler.WaitForTurn();
  for (size_t slice_count = 0; slice_count <= 3; ++slice_count) {
    if (slice_count > 0) RunSlice();
    for (size_t index = 0; index < reads.size(); ++index) {
      EXPECT_EQ(reads[index].IsDone(), index < slice_count * ReadScheduler::kReadsPerSlice);
    }
  }
}

TEST_F(ReadSchedulerTest, ReadOfAnUnsaturatedLoopWaitsOnlyForEarlierReads) {
  const Task<> first_read = scheduler.WaitForTurn();
  is_saturated = false;
  const Task<> second_read = scheduler.WaitForTurn();
  EXPECT_FALSE(second_read.IsDone());
  RunSlice();
  EXPECT_TRUE(first_read.IsDone() && second_read.IsDone());
  EXPECT_TRUE(scheduler.WaitForTurn().IsDone());
}

}  // namespace
}  // namespace cleat
