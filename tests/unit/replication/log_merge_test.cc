#include "replication/log_merge.h"

#include <gtest/gtest.h>

#include "base/buffer.h"

namespace cleat {
namespace {

TEST(MergeLogsTest, UnitesRecordsAndFillsGapsWithNoops) {
  const LogSummary replies[] = {{1, 2, {{3, 4, 1}, {8, 8, 1}}}, {1, 0, {{1, 3, 1}, {6, 6, 1}}}};
  const MergedLog log = MergeLogs(replies, 2);
  EXPECT_EQ(log.checkpoint_seq, 2U);
  EXPECT_EQ(log.last_seq, 8U);
  EXPECT_EQ(log.records, (LogRuns{{1, 4, 1}, {5, 5, 2}, {6, 6, 1}, {7, 7, 2}, {8, 8, 1}}));
}

TEST(MergeLogsTest, RecordDroppedByEarlierMergeDoesNotReturn) {
  const LogSummary replies[] = {{1, 0, {{1, 5, 1}}}, {2, 0, {{1, 2, 1}}}};
  EXPECT_EQ(MergeLogs(replies, 3).records, (LogRuns{{1, 2, 1}}));
}

// A faulty peer can name kMaxSeq as a floor, and then append to it.
TEST(MergeLogsTest, LocalLogMayContinuePastTheHighestSeqOfAMessage) {
  const LogSummary replies[] = {{1, kMaxSeq, {{kMaxSeq + 1, kMaxSeq + 1, 1}}}, {1, 0, {}}};
  EXPECT_EQ(MergeLogs(replies, 2).last_seq, kMaxSeq + 1);
}

const MergedLog kLog = {.epoch = 3,
                        .merged_epoch = 2,
                        .checkpoint_seq = 4,
                        .last_seq = 6,
                        .records = {{5, 5, 3}, {6, 6, 2}}};

TEST(PlanStartTest, ReplicaOfMergedEpochKeepsRecordsBelowCheckpoint) {
  const StartPlan plan = PlanStart(kLog, {2, 1, {{2, 5, 2}, {9, 9, 2}}}, 0);
  EXPECT_FALSE(plan.needs_copy);
  EXPECT_EQ(plan.records, (LogRuns{{2, 4, 2}, {5, 5, 3}, {6, 6, 2}}));
  EXPECT_EQ(plan.missing, (LogRuns{{5, 5, 3}, {6, 6, 2}}));
}

TEST(PlanStartTest, ReplicaOfOlderEpochMustCopy) {
  EXPECT_TRUE(PlanStart(kLog, {1, 1, {{2, 6, 1}}}, 0).needs_copy);
}

TEST(PlanStartTest, ReplicaOfOlderEpochKeepsItsFinalRecords) {
  LogSummary older = {1, 1, {{2, 4, 1}}};
  const LogSummary replies[] = {{2, 4, {}, /*stable_epoch=*/2}, older};
  const MergedLog log = MergeLogs(replies, 3);
  older.final_seq = 3;
  EXPECT_TRUE(PlanStart(log, older, 0).needs_copy);
  older.final_seq = 4;
  EXPECT_FALSE(PlanStart(log, older, 0).needs_copy);
  EXPECT_TRUE(PlanStart(log, older, 0).missing.empty());
}

TEST(PlanStartTest, EpochThatMadeNothingStableLeavesOlderLogsValid) {
  const LogSummary older = {3, 1, {{2, 4, 3}}, /*stable_epoch=*/1};
  const LogSummary replies[] = {{5, 4, {}, /*stable_epoch=*/3}, older};
  const MergedLog log = MergeLogs(replies, 6);
  EXPECT_FALSE(PlanStart(log, older, 0).needs_copy);
  EXPECT_TRUE(PlanStart(log, {2, 1, {{2, 4, 2}}}, 0).needs_copy);
}

TEST(PlanStartTest, LogMustReachNewestCopiedBlock) {
  const StartPlan plan = PlanStart(kLog, {1, 7, {}}, /*image_valid_at=*/9);
  EXPECT_EQ(plan.missing, (LogRuns{{8, 9, 3}}));
  EXPECT_EQ(plan.last_seq, 9U);
}

TEST(DecodeRunsTest, RejectsOverlappingRuns) {
  const LogRuns runs = {{1, 3, 1}, {3, 4, 2}};
  EXPECT_EQ(DecodeRuns(ViewArrayBytes<LogRun>(runs)), std::nullopt);
  EXPECT_EQ(DecodeRuns(ViewBytes(runs[0])), LogRuns{runs[0]});
}

// K1112
TEST(ReduceDamagedLogTest, RecordsOfUnservedEpochsShowNoRollback) {
  const std::vector<LogSummary> others = {{4, 435, {{436, 442, 2}, {443, 482, 4}}, 4},
                                          {2, 435, {{436, 442, 2}}, 2}};
  const LogSummary damaged = {9, 453, {{454, 482, 4}, {483, 498, 6}}, 4};
  EXPECT_FALSE(ReduceDamagedLog(damaged, {}, others, /*unserved_epoch_count=*/3).has_value());
  const auto reduced = ReduceDamagedLog(damaged, {}, others, /*unserved_epoch_count=*/4);
  ASSERT_TRUE(reduced.has_value());
  EXPECT_TRUE(reduced->records.empty());
}

TEST(ReduceDamagedLogTest, StableEpochShowsARollbackOnlyWithALaterCheckpoint) {
  const std::vector<LogSummary> others = {{5, 140, {{141, 143, 5}}, 5},
                                          {5, 134, {{135, 143, 5}}, 5}};
  const LogRuns dispensable = {{144, 144, 5}};
  const auto reduced = ReduceDamagedLog({9, 140, {{141, 144, 5}}, 8}, dispensable, others);
  ASSERT_TRUE(reduced.has_value());
  EXPECT_TRUE(reduced->records.empty());
  EXPECT_FALSE(ReduceDamagedLog({9, 141, {{142, 144, 5}}, 8}, dispensable, others).has_value());
}

}  // namespace
}  // namespace cleat
