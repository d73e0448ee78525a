#include "simulation/checks/history_checker.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/product_limits.h"

namespace cleat {
namespace {

using testing::HasSubstr;

// Three cells of one byte. The last lies in the second chunk. '.' stands for zero.
class HistoryCheckerTest : public testing::Test {
 protected:
  HistoryCheckerTest() { spdlog::set_level(spdlog::level::off); }

  static CellLayout MakeLayout() {
    CellLayout cells;
    cells.AddRegion(kChunkBytes - 2, {1, 1, 1});
    return cells;
  }

  void IssueWrite(WriteKey key, std::string_view bytes) {
    checker.RecordWriteIssued(key, {0, bytes.size()}, Buffer::CopyFrom(bytes));
  }
  void CompleteWrite(WriteKey key, std::string_view bytes) {
    IssueWrite(key, bytes);
    checker.RecordWriteAcknowledged(key);
  }
  // Returns the violation, if any.
  std::string FinishRead(HistoryChecker::Tick tick, std::string bytes) {
    std::ranges::replace(bytes, '.', '\0');
    checker.CheckRead(tick, {0, bytes.size()}, bytes, "reader");
    return verdict.GetViolation();
  }
  std::string CompleteRead(std::string bytes) {
    return FinishRead(checker.RecordReadIssued(), std::move(bytes));
  }

  CellLayout layout = MakeLayout();
  Verdict verdict;
  HistoryChecker checker{layout, verdict};
};

TEST_F(HistoryCheckerTest, AcceptsEitherValueDuringWriteAndAtomicityPerChunk) {
  const auto early_read = checker.RecordReadIssued();
  IssueWrite({1, 1}, "aaa");
  EXPECT_EQ(CompleteRead("..."), "");
  EXPECT_EQ(CompleteRead("aa."), "");
  checker.RecordWriteAcknowledged({1, 1});
  EXPECT_EQ(FinishRead(early_read, "..."), "");
  EXPECT_EQ(CompleteRead("aaa"), "");
}

TEST_F(HistoryCheckerTest, RejectsLostWrite) {
  CompleteWrite({1, 1}, "a");
  EXPECT_THAT(CompleteRead("."), HasSubstr("holds zeros; expected write 1:1"));
}

class ForcedHistoryTest : public HistoryCheckerTest {
 protected:
  // The survivor has the first of two writes.
  void RecordRecovery(bool has_copied_blocks) {
    CompleteWrite({1, 1}, "aa");
    CompleteWrite({1, 2}, "bb");
    const SurvivorContents survivor = {.logged_writes = {{1, 1}},
                                       .has_copied_blocks = has_copied_blocks};
    EXPECT_EQ(checker.RecordForcedRecovery(0, /*min_writer_epoch=*/2, survivor), 1);
  }
};

TEST_F(ForcedHistoryTest, RejectsReturnOfLostWrite) {
  RecordRecovery(/*has_copied_blocks=*/false);
  EXPECT_EQ(CompleteRead("aa"), "");
  EXPECT_THAT(CompleteRead("bb"), HasSubstr("the survivor of a forced recovery lacked it"));
}

TEST_F(ForcedHistoryTest, AcceptsPartlyCopiedWriteButNoFurtherLoss) {
  RecordRecovery(/*has_copied_blocks=*/true);
  EXPECT_EQ(CompleteRead("ba"), "");
  EXPECT_THAT(CompleteRead("b."), HasSubstr("holds zeros; expected write 1:1"));
}

TEST_F(ForcedHistoryTest, RejectsWriteOfEarlierWriter) {
  RecordRecovery(/*has_copied_blocks=*/false);
  CompleteWrite({1, 3}, "c");
  EXPECT_THAT(verdict.GetViolation(), HasSubstr("before a forced recovery"));
}

TEST_F(HistoryCheckerTest, RejectsLostDiscard) {
  CompleteWrite({1, 1}, "a");
  checker.RecordWriteIssued({1, 2}, {0, 1}, {});
  checker.RecordWriteAcknowledged({1, 2});
  EXPECT_THAT(CompleteRead("a"), HasSubstr("expected discard 1:2"));
}

TEST_F(HistoryCheckerTest, RejectsBytesThatNobodyWrote) {
  EXPECT_THAT(CompleteRead("x"), HasSubstr("bytes of no single write"));
}

TEST_F(HistoryCheckerTest, RejectsOlderWriteOverNewerOne) {
  IssueWrite({1, 1}, "a");
  CompleteWrite({1, 2}, "b");
  checker.RecordWriteAcknowledged({1, 1});
  EXPECT_THAT(CompleteRead("a"), HasSubstr("holds write 1:1; expected write 1:2"));
}

TEST_F(HistoryCheckerTest, RejectsLossOfWriteThatWasRead) {
  IssueWrite({1, 1}, "aa");
  EXPECT_EQ(CompleteRead("a"), "");
  EXPECT_THAT(CompleteRead(".."), HasSubstr("expected the already read write 1:1"));
}

TEST_F(HistoryCheckerTest, RejectsTornWrite) {
  IssueWrite({1, 1}, "aa");
  EXPECT_THAT(CompleteRead(".a"), HasSubstr("torn read"));
}

TEST_F(HistoryCheckerTest, RejectsAcknowledgmentToFencedWriter) {
  checker.RecordWriterOpened(2);
  CompleteWrite({1, 1}, "a");
  EXPECT_THAT(verdict.GetViolation(), HasSubstr("was acknowledged, although"));
}

TEST_F(HistoryCheckerTest, RejectsWriteThatAppearsAfterTheFence) {
  IssueWrite({1, 1}, "a");
  checker.RecordWriterOpened(2);
  EXPECT_EQ(CompleteRead("."), "");
  EXPECT_THAT(CompleteRead("a"), HasSubstr("a read found it absent"));
}

TEST_F(HistoryCheckerTest, RejectsEffectOfRefusedWrite) {
  IssueWrite({1, 1}, "a");
  checker.RecordWriteRefused({1, 1});
  EXPECT_THAT(CompleteRead("a"), HasSubstr("it was refused"));
}

}  // namespace
}  // namespace cleat
