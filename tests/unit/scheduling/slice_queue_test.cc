#include "scheduling/slice_queue.h"

#include <gtest/gtest.h>

namespace cleat {
namespace {

// The slices' share of a thread whose foreground always has work, in iterations of that length.
double MeasureSliceShare(Duration iteration_time) {
  constexpr int kIterationCount = 1000;
  constexpr Duration kSliceTime = 20us;
  SliceQueue queue;
  queue.PushBack(WorkClass::kBacklog, [] {});
  Duration slice_time{};
  for (int index = 0; index < kIterationCount; ++index) {
    queue.ChargeForeground(iteration_time);
    while (queue.PollSlice(/*has_foreground_work=*/true)) {
      Callback<> slice = queue.PopSlice();
      queue.ChargeSlice(kSliceTime);
      queue.PushBack(WorkClass::kBacklog, std::move(slice));
      slice_time += kSliceTime;
    }
  }
  return std::chrono::duration<double>(slice_time) /
         (slice_time + kIterationCount * iteration_time);
}

TEST(SliceQueueTest, SlicesGetAThirdOfTheTimeBesideShortAndLongIterations) {
  EXPECT_NEAR(MeasureSliceShare(kMaxForegroundLead / 4), 1.0 / 3, 0.01);
  EXPECT_NEAR(MeasureSliceShare(kTargetQueueDelay / 2), 1.0 / 3, 0.01);
}

#ifdef CLEAT_TEST_HOOKS
TEST(SliceQueueTest, ForgettingLongIterationsStarvesSlices) {
  GetTestHooks().mutation = "schedule_forgets_long_iterations";
  EXPECT_LT(MeasureSliceShare(kTargetQueueDelay / 2), 0.2);
  GetTestHooks().mutation = {};
}
#endif

}  // namespace
}  // namespace cleat
