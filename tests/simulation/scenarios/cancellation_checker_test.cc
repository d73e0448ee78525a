#include "simulation/checks/cancellation_checker.h"

#include <gtest/gtest.h>

#include "base/product_limits.h"

namespace cleat {
namespace {

// Write 1 covers cells 0 and 1 from time zero. Cells 0 to 2 are in one chunk, and cell 3 in the
// next.
class CancellationCheckerTest : public testing::Test {
 protected:
  CancellationCheckerTest() {
    layout.AddRegion(kChunkBytes - 3, {1, 1, 1, 1});
    IssueWrite(1, {0, 2});
  }

  void IssueWrite(RequestId id, CellSpan span) { checker.RecordIssued(id, span, false, 0s); }
  void IssueDiscard(RequestId id, CellSpan span) { checker.RecordIssued(id, span, true, 1s); }
  bool Cancel(RequestId id, Duration time = 6s) {
    checker.RecordResolved(id, /*is_acknowledged=*/false, time);
    return checker.IsCancellationAllowed(id);
  }

  CellLayout layout;
  CancellationChecker checker{layout};
};

TEST_F(CancellationCheckerTest, AllowsOnlyWritesBeforeWaitingDiscard) {
  checker.RecordIssued(2, {1, 3}, false, 4s);
  checker.RecordIssued(3, {2, 3}, true, 4s);
  checker.RecordIssued(4, {0, 3}, false, 4s);
  EXPECT_TRUE(Cancel(1));
  EXPECT_TRUE(Cancel(2));
  EXPECT_FALSE(Cancel(3));
  EXPECT_FALSE(Cancel(4));
}

TEST_F(CancellationCheckerTest, RejectsDiscardThatWaitsForNothing) {
  IssueDiscard(2, {2, 3});
  EXPECT_FALSE(Cancel(1));
}

TEST_F(CancellationCheckerTest, RejectsDiscardOfAnotherChunk) {
  IssueWrite(2, {3, 4});
  IssueDiscard(3, {3, 4});
  EXPECT_FALSE(Cancel(1));
}

TEST_F(CancellationCheckerTest, RejectsCancellationBeforeTimeout) {
  IssueDiscard(2, {0, 1});
  EXPECT_FALSE(Cancel(1, 4s));
}

TEST_F(CancellationCheckerTest, RejectsDiscardThatCompletedBeforeTimeout) {
  IssueWrite(2, {2, 3});
  IssueDiscard(3, {2, 3});
  checker.RecordResolved(3, /*is_acknowledged=*/true, 2s);
  EXPECT_FALSE(Cancel(1));
}

}  // namespace
}  // namespace cleat
