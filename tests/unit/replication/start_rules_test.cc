// A guard of the rule R3 in the plan of a start.

#include <gtest/gtest.h>

#include "replication/log_merge.h"

namespace cleat {
namespace {

TEST(StartRulesTest, StartedLogReachesACheckpointAboveTheMergedLog) {
  const MergedLog log = {.epoch = 2, .merged_epoch = 1, .last_seq = 3, .records = {{1, 3, 1}}};
  const StartPlan plan =
      PlanStart(log, {.started_epoch = 1, .checkpoint_seq = 7}, /*image_valid_at=*/0);
  EXPECT_EQ(plan.last_seq, 7);
  EXPECT_TRUE(plan.missing.empty());
}

}  // namespace
}  // namespace cleat
