// K1005: the rules by which a replica detects that a merge has dropped its stable records (M5).

#include "replication/history_fork.h"

#include <gmock/gmock.h>

#include "base/buffer.h"
#include "replication/log_merge.h"

namespace cleat {
namespace {

using testing::ElementsAre;

constexpr ReplicaId kAbsentId{7};
constexpr HistoryFork kFork{.replica_id = kAbsentId,
                            .epoch = 6,
                            .merged_epoch = 3,
                            .checkpoint_seq = 10,
                            .last_shared_seq = 20};

TEST(HistoryForkTest, BeginsAtTheFirstGapOfTheMergedLogs) {
  const std::vector<LogSummary> replies = {{3, 10, {{11, 20, 3}}}, {3, 10, {{22, 25, 3}}}};
  EXPECT_EQ(MakeFork(MergeLogs(replies, 6), kAbsentId), kFork);
  EXPECT_EQ(MakeFork(MergeLogs(std::span(replies).first(1), 6), kAbsentId), kFork);
}

TEST(HistoryForkTest, ExcludesLaterRecordsOfEarlierEpochs) {
  EXPECT_FALSE(kFork.Excludes({20, 3}));
  EXPECT_TRUE(kFork.Excludes({21, 3}));
  EXPECT_FALSE(kFork.Excludes({21, 6}));
}

TEST(HistoryForkTest, ExcludesAllRecordsOfAnEpochThatTheMergeLacks) {
  EXPECT_FALSE(kFork.Excludes({10, 4}));
  EXPECT_TRUE(kFork.Excludes({11, 4}));
}

TEST(HistoryForkTest, MergeKeepsOnlyTheForksOfItsEpoch) {
  const std::vector<LogSummary> replies = {{.started_epoch = 5, .forks = {{kAbsentId, 5}}},
                                           {.started_epoch = 6, .forks = {kFork}},
                                           {.started_epoch = 6, .forks = {{{8}, 6}, kFork}}};
  EXPECT_THAT(MergeLogs(replies, 7).forks, ElementsAre(kFork));
}

TEST(HistoryForkTest, CombinesTheForksOfOneOutage) {
  HistoryForks forks = {kFork};
  for (Epoch epoch = 100; epoch < 120; ++epoch) {
    AddFork(forks, {kAbsentId, epoch, epoch - 1, 10 * epoch, 10 * epoch + 5});
  }
  EXPECT_EQ(forks.size(), kMaxForksPerReplica);
  const auto is_excluded = [&](Floor stable) {
    return std::ranges::any_of(forks, [&](const auto& fork) { return fork.Excludes(stable); });
  };
  EXPECT_FALSE(is_excluded({1005, 99}));
  for (Epoch epoch = 99; epoch < 119; ++epoch) EXPECT_TRUE(is_excluded({10 * epoch + 16, epoch}));
}

// K1251. The replica has copied seq 50 in epoch 6, and no later epoch has served.
TEST(HistoryForkTest, CombinesForksWithTheSameCheckpointFirst) {
  HistoryForks forks = {kFork};
  for (Epoch epoch = 7; epoch < 100; epoch += 2)
    AddFork(forks, {kAbsentId, epoch, epoch - 1, 50, 60});
  for (const HistoryFork& fork : forks) EXPECT_FALSE(fork.Excludes({50, 6}));
}

TEST(HistoryForkTest, EncodingsNameNoRecordAndNoByte) {
  LogRuns runs = EncodeForkRuns({kFork});
  runs.push_back({3, 4, 2});
  for (Seq seq = 1; seq <= 21; ++seq) {
    EXPECT_EQ(FindEpoch(runs, seq).has_value(), seq == 3 || seq == 4);
  }
  std::string_view bytes = ViewArrayBytes<LogRun>(runs);
  EXPECT_THAT(ConsumeForkRuns(bytes), ElementsAre(kFork));
  EXPECT_EQ(DecodeRuns(bytes), (LogRuns{{3, 4, 2}}));

  const std::vector<ByteRange> ranges = EncodeForkRanges({kFork});
  for (const ByteRange range : ranges) EXPECT_FALSE(range.Overlaps({0, 100}));
  bytes = ViewArrayBytes<ByteRange>(ranges);
  EXPECT_THAT(ConsumeForkRanges(bytes), ElementsAre(kFork));
}

}  // namespace
}  // namespace cleat
