#include "chunkserver/shard/batch_queue.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "chunkserver/shard/piggyback_queue.h"
#include "support/simulation.h"

namespace cleat {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class BatchQueueTest : public testing::Test {
 protected:
  BatchQueue::Entry MakeEntry(int id) {
    return BatchQueue::Entry([this, id] { run_ids.push_back(id); });
  }

  Simulation simulation;
  Runtime& runtime = simulation.AddMachine("node").StartProcess().GetRuntime();
  std::vector<int> run_ids;
  BatchQueue::Entry first = MakeEntry(1);
  BatchQueue::Entry second = MakeEntry(2);
  BatchQueue::Entry third = MakeEntry(3);
};

TEST_F(BatchQueueTest, EntriesRunOnceAtTheFirstDeadline) {
  BatchQueue queue(runtime);
  queue.AddWithDelay(second, 10ms);
  simulation.RunFor(8ms);
  queue.AddWithDelay(first, 10ms);
  queue.AddWithDelay(second, 10ms);
  EXPECT_THAT(run_ids, IsEmpty());
  simulation.RunFor(4ms);
  EXPECT_THAT(run_ids, ElementsAre(2, 1));
  simulation.RunFor(1s);
  EXPECT_THAT(run_ids, ElementsAre(2, 1));
}

TEST_F(BatchQueueTest, CancelledAndDestroyedEntriesDoNotRun) {
  BatchQueue queue(runtime);
  {
    BatchQueue::Entry destroyed = MakeEntry(4);
    for (BatchQueue::Entry* entry : {&first, &destroyed, &second}) queue.AddUntilYield(*entry);
  }
  first.Cancel();
  simulation.RunFor(1ms);
  EXPECT_THAT(run_ids, ElementsAre(2));
}

TEST_F(BatchQueueTest, DestroyedQueueReleasesItsEntries) {
  BatchQueue(runtime).AddUntilYield(first);
  EXPECT_FALSE(first.IsQueued());
  simulation.RunFor(1ms);
  EXPECT_THAT(run_ids, IsEmpty());
}

TEST_F(BatchQueueTest, EntryAddedByCallbackRunsAfterAnotherYield) {
  BatchQueue queue(runtime);
  BatchQueue::Entry adding([&] { queue.AddUntilYield(first); });
  queue.AddUntilYield(adding);
  simulation.RunFor(1ms);
  EXPECT_THAT(run_ids, ElementsAre(1));
}

TEST_F(BatchQueueTest, LongBatchContinuesWithoutTheEntriesOfTheNextOne) {
  BatchQueue queue(runtime, /*max_entries_per_iteration=*/2);
  for (BatchQueue::Entry* entry : {&first, &second, &third}) queue.AddWithDelay(*entry, 1s);
  queue.RunBatch();
  EXPECT_THAT(run_ids, ElementsAre(1, 2));
  queue.AddWithDelay(first, 10ms);
  simulation.RunFor(1ms);
  EXPECT_THAT(run_ids, ElementsAre(1, 2, 3));
  simulation.RunFor(10ms);
  EXPECT_THAT(run_ids, ElementsAre(1, 2, 3, 1));
}

class PiggybackQueueTest : public BatchQueueTest {
 protected:
  void SendAppends(Duration interval) {
    for (int count = 0; count < 100; ++count) {
      simulation.RunFor(interval);
      queue.HandleAppend(runtime.clock.Now());
    }
  }

  // Returns whether `entry` is still queued after half of kMaxDelay.
  bool IsDelayed(BatchQueue::Entry& entry) {
    queue.AddEntry(entry, runtime.clock.Now());
    simulation.RunFor(PiggybackQueue::kMaxDelay / 2);
    return entry.IsQueued();
  }

  PiggybackQueue queue{runtime};
};

TEST_F(PiggybackQueueTest, EntryWaitsOnlyWhileAppendsAreFrequent) {
  EXPECT_FALSE(IsDelayed(first));
  SendAppends(2 * PiggybackQueue::kMaxMeanInterval);
  EXPECT_FALSE(IsDelayed(first));
  SendAppends(PiggybackQueue::kMaxMeanInterval / 2);
  EXPECT_TRUE(IsDelayed(first));
  simulation.RunFor(10ms);
  EXPECT_FALSE(IsDelayed(first));
}

TEST_F(PiggybackQueueTest, DelayedEntryRunsWithTheNextAppendOrAfterMaxDelay) {
  SendAppends(PiggybackQueue::kMaxMeanInterval / 2);
  ASSERT_TRUE(IsDelayed(first));
  queue.HandleAppend(runtime.clock.Now());
  EXPECT_THAT(run_ids, ElementsAre(1));
  ASSERT_TRUE(IsDelayed(second));
  simulation.RunFor(PiggybackQueue::kMaxDelay);
  EXPECT_THAT(run_ids, ElementsAre(1, 2));
}

}  // namespace
}  // namespace cleat
