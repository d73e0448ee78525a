#include "replication/witness.h"

#include <gtest/gtest.h>

#include "support/random.h"

namespace cleat {
namespace {

TEST(AcknowledgedRecordsTest, RunsAreTheUnionOfTheAcknowledgments) {
  Random random(1);
  AcknowledgedRecords records;
  LogRuns expected;
  for (Seq base_seq = 1; base_seq < 2000; ++base_seq) {
    const Seq prefix_seq = base_seq + random.DrawInteger(0, 5);
    const Seq seq = base_seq + random.DrawInteger(0, 30);
    ASSERT_TRUE(records.AddAcknowledgment({3, seq, prefix_seq}));
    expected = UniteRuns(UniteRuns(expected, LogRuns{{1, prefix_seq, 3}}), LogRuns{{seq, seq, 3}});
    ASSERT_EQ(records.GetRuns(), expected);
  }
}

TEST(AcknowledgedRecordsTest, KeepsOnlyTheLatestEpoch) {
  AcknowledgedRecords records;
  EXPECT_TRUE(records.AddAcknowledgment({1, 9, 2}));
  EXPECT_TRUE(records.AddAcknowledgment({2, 10, 10}));
  EXPECT_TRUE(records.AddAcknowledgment({1, 3, 3}));
  EXPECT_EQ(records.GetRuns(), (LogRuns{{1, 10, 2}}));
}

TEST(AcknowledgedRecordsTest, RefusesAcknowledgmentFromBelowASealedEpoch) {
  AcknowledgedRecords records;
  records.SealEpoch(2);
  EXPECT_FALSE(records.AddAcknowledgment({1, 1, 1}));
  EXPECT_TRUE(records.AddAcknowledgment({2, 1, 1}));
}

TEST(HasAcknowledgedRecordsTest, AllowsOnlyGapsThatWereNotAcknowledged) {
  const std::vector<LogSummary> replies = {{2, 3, {{4, 4, 1}, {6, 6, 2}}}, {2, 0, {{7, 7, 2}}}};
  const MergedLog log = MergeLogs(replies, 4);
  EXPECT_TRUE(HasAcknowledgedRecords(log, {}));
  EXPECT_TRUE(HasAcknowledgedRecords(log, {{1, 4, 2}, {6, 7, 2}}));
  EXPECT_TRUE(HasAcknowledgedRecords(log, {{1, 9, 1}}));
  EXPECT_FALSE(HasAcknowledgedRecords(log, {{1, 5, 2}}));
  EXPECT_FALSE(HasAcknowledgedRecords(log, {{8, 8, 2}}));
  EXPECT_FALSE(HasAcknowledgedRecords(log, {{1, 1, 3}}));
}

// One member has started epoch 2 alone, without the record. The other was rolled back from epoch 3.
TEST(DamagedWitnessTest, IsKeptIfItsEpochRevivedARecord) {
  const LogSummary damaged{.started_epoch = 3, .records = {{1, 1, 1}}, .stable_epoch = 1};
  const std::vector<LogSummary> others = {{.started_epoch = 2}, {.started_epoch = 1}};
  EXPECT_FALSE(ReduceDamagedLog(damaged, {}, others));
  EXPECT_TRUE(ReduceDamagedLog(damaged, damaged.records, others));
}

}  // namespace
}  // namespace cleat
