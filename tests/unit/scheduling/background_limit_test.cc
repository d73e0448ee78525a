#include "scheduling/background_limit.h"

#include <gtest/gtest.h>

namespace cleat {
namespace {

// The commit latency alternates between 1 and 4 ms, whatever the limit is. Returns the last limit.
uint64_t RunDelayedCommits(uint64_t page_count) {
  BackgroundLimit limit;
  Instant now = Instant() + 1h;
  for (int index = 0; index < 500; ++index) {
    const Instant start_time = now;
    now += index % 100 < 50 ? 1ms : 4ms;
    limit.RecordCommit(start_time, now, /*extra_delay=*/{});
    limit.RecordForegroundWrite(page_count * kPageCost, start_time, now);
  }
  return limit.GetMaxCost(now);
}

TEST(BackgroundLimitTest, LetsCheckpointsKeepUpWithConcurrentForegroundWrites) {
  EXPECT_GE(RunDelayedCommits(16), 2 * (16 * kPageCost));
}

TEST(BackgroundLimitTest, StaysLowBesideFewCommits) {
  EXPECT_EQ(RunDelayedCommits(2), RunDelayedCommits(0));
  EXPECT_LT(RunDelayedCommits(2), kSequentialIoBytes);
}

}  // namespace
}  // namespace cleat
