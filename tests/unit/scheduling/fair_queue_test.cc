#include "scheduling/fair_queue.h"

#include <gtest/gtest.h>

#include <map>

#include "scheduling/slice_queue.h"

namespace cleat {
namespace {

// Each item is the key of its flow.
using CharQueue = FairQueue<char, char>;

TEST(FairQueueTest, BackloggedFlowsShareCostByQuantum) {
  const std::map<char, std::pair<int64_t, int64_t>> quanta_and_costs = {
      {'a', {100, 7}}, {'b', {100, 950}}, {'c', {300, 40}}};
  CharQueue queue;
  for (const auto& [key, flow] : quanta_and_costs) queue.PushBack(key, flow.first, key);
  std::map<char, double> total_costs;
  for (int count = 0; count < 100'000; ++count) {
    const char key = queue.Pop();
    const auto [quantum, cost] = quanta_and_costs.at(key);
    queue.PushBack(key, quantum, key);
    queue.Charge(cost);
    total_costs[key] += static_cast<double>(cost);
  }
  EXPECT_NEAR(total_costs['b'] / total_costs['a'], 1, 0.01);
  EXPECT_NEAR(total_costs['c'] / total_costs['a'], 3, 0.01);
}

TEST(FairQueueTest, NewFlowWaitsForOneRoundWhateverTheBacklog) {
  CharQueue queue;
  for (int count = 0; count < 1000; ++count) queue.PushBack('a', 100, 'a');
  queue.PushBack('b', 100, 'b');
  int earlier_count = 0;
  for (; queue.Pop() != 'b'; ++earlier_count) queue.Charge(50);
  EXPECT_EQ(earlier_count, 2);
}

TEST(FairQueueTest, IdleFlowEarnsNoCredit) {
  CharQueue queue;
  queue.PushBack('b', 100, 'b');
  for (int count = 0; count < 2000; ++count) queue.PushBack('a', 100, 'a');
  for (int count = 0; count < 1000; ++count) {
    queue.Pop();
    queue.Charge(100);
  }
  for (int count = 0; count < 1000; ++count) queue.PushBack('b', 100, 'b');
  int returned_count = 0;
  for (int count = 0; count < 10; ++count) {
    returned_count += queue.Pop() == 'b' ? 1 : 0;
    queue.Charge(100);
  }
  EXPECT_EQ(returned_count, 5);
}

TEST(FairQueueTest, FlowKeepsItsOrder) {
  FairQueue<char, int> queue;
  queue.PushBack('a', 1, 2);
  queue.PushBack('a', 1, 3);
  queue.PushFront('a', 1, 1);
  for (const int expected : {1, 2, 3}) EXPECT_EQ(queue.Pop(), expected);
  EXPECT_TRUE(queue.IsEmpty());
}

TEST(SliceQueueTest, SlicesWaitForABurstOfForegroundWork) {
  SliceQueue queue;
  queue.ChargeForeground(1s);
  queue.PushBack(WorkClass::kCheckpoint, [] {});
  EXPECT_TRUE(queue.PollSlice(/*has_foreground_work=*/false));
  queue.ChargeForeground(kMaxForegroundLead);
  EXPECT_FALSE(queue.PollSlice(/*has_foreground_work=*/true));
  queue.ChargeForeground(1us);
  EXPECT_TRUE(queue.PollSlice(/*has_foreground_work=*/true));
}

TEST(SliceQueueTest, SlicesGetAThirdOfABusyThreadAndShareItByWeight) {
  SliceQueue queue;
  WorkClass last_class = WorkClass::kForeground;
  const auto push = [&](WorkClass work_class) {
    queue.PushBack(work_class, [&last_class, work_class] { last_class = work_class; });
  };
  push(WorkClass::kBacklog);
  push(WorkClass::kReplication);
  std::map<WorkClass, std::chrono::duration<double>> times;
  for (int count = 0; count < 100'000; ++count) {
    queue.ChargeForeground(10us);
    times[WorkClass::kForeground] += 10us;
    while (queue.PollSlice(/*has_foreground_work=*/true)) {
      queue.PopSlice()();
      push(last_class);
      queue.ChargeSlice(40us);
      times[last_class] += 40us;
    }
  }
  const auto slice_time = times[WorkClass::kBacklog] + times[WorkClass::kReplication];
  EXPECT_NEAR(times[WorkClass::kForeground] / slice_time, 2, 0.01);
  EXPECT_NEAR(times[WorkClass::kReplication] / times[WorkClass::kBacklog],
              GetWeight(WorkClass::kReplication), 0.1);
}

TEST(SliceQueueTest, SlicesGetAThirdOfAThreadWithLongIterations) {
  SliceQueue queue;
  queue.PushBack(WorkClass::kCheckpoint, [] {});
  queue.ChargeForeground(20ms);
  Duration slice_time{};
  for (; queue.PollSlice(/*has_foreground_work=*/true); slice_time += 50us) {
    queue.PopSlice();
    queue.PushBack(WorkClass::kCheckpoint, [] {});
    queue.ChargeSlice(50us);
  }
  EXPECT_EQ(slice_time, (20ms - kMaxForegroundLead) / 2);
}

TEST(SliceQueueTest, ForegroundSlicesRunFirstAndThenGetHalfOfTheTime) {
  SliceQueue queue;
  WorkClass last_class = WorkClass::kForeground;
  const auto push = [&](WorkClass work_class) {
    queue.PushBack(work_class, [&last_class, work_class] { last_class = work_class; });
  };
  const auto count_foreground_slices = [&](int slice_count) {
    int foreground_count = 0;
    for (; slice_count > 0; --slice_count) {
      queue.PopSlice()();
      push(last_class);
      queue.ChargeSlice(kMaxForegroundLead / 20);
      foreground_count += last_class == WorkClass::kForeground ? 1 : 0;
    }
    return foreground_count;
  };
  push(WorkClass::kCheckpoint);
  push(WorkClass::kForeground);
  EXPECT_FALSE(queue.PollSlice(/*has_foreground_work=*/true));
  EXPECT_EQ(count_foreground_slices(20), 20);
  EXPECT_NEAR(count_foreground_slices(1000), 500, 1);
}

TEST(SliceQueueTest, VolumesShareAClassWhateverTheirConnectionCounts) {
  SliceQueue queue;
  VolumeId last_volume;
  const auto push = [&](VolumeId volume) {
    queue.PushBack(WorkClass::kBacklog, [&last_volume, volume] { last_volume = volume; }, volume);
  };
  push(VolumeId{1});
  for (int count = 0; count < 8; ++count) push(VolumeId{2});
  int first_volume_count = 0;
  for (int count = 0; count < 1000; ++count) {
    queue.PopSlice()();
    push(last_volume);
    queue.ChargeSlice(40us);
    first_volume_count += last_volume == VolumeId{1} ? 1 : 0;
  }
  EXPECT_NEAR(first_volume_count, 500, 2);
}

}  // namespace
}  // namespace cleat
