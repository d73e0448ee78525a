// K703. Store::Scrub repairs what only the recovery of the log reads.

#include "store/log/log_file.h"
#include "unit/store/test_store.h"

namespace cleat {
namespace {

constexpr uint64_t kScrubbedLogBytes = kMiB;

// The parameter is the number of earlier writes. With 200, the log has wrapped.
class LogScrubTest : public StoreFixture, public testing::WithParamInterface<int> {
 protected:
  // The last record stays in the log, as for an absent member.
  LogScrubTest() : StoreFixture({.log_bytes = kScrubbedLogBytes, .cache_bytes = 64 * kKiB}) {
    for (int index = 0; index < GetParam(); ++index) Write(0, MakeBytes(index, 16 * kKiB));
    RunUntilIdle();
    replica_->GetCheckpointer().SetRetainedSeq(last_seq_);
    Write(0, bytes_);
    RunUntilIdle();
  }

  void ExpectRestartKeepsRecord() {
    ASSERT_NO_FATAL_FAILURE(Restart());
    EXPECT_TRUE(Read({0, bytes_.size()}) == bytes_);
  }

  SimulatedDrive& drive_ = store_.GetDrive();
  const std::string log_name_ = GetLogFileName(0);
  const std::string bytes_ = MakeBytes(1000, 16 * kKiB);
};

TEST_P(LogScrubTest, IntactLogIsNotWritten) {
  drive_.SetFilter([](const DiskOperation& operation) {
    EXPECT_NE(operation.type, DiskOperationType::kWrite);
    return false;
  });
  EXPECT_OK(Await(store_->Scrub(kScrubbedLogBytes)));
  RunUntilIdle();
  drive_.SetFilter(nullptr);
}

TEST_P(LogScrubTest, RepairsEveryCorruptBlock) {
  for (uint64_t offset = 0; offset < kScrubbedLogBytes; offset += kBlockBytes) {
    drive_.CorruptByte(log_name_, offset + 9);
  }
  EXPECT_OK(Await(store_->Scrub(kScrubbedLogBytes)));
  ExpectRestartKeepsRecord();
}

TEST_P(LogScrubTest, RepairsEveryUnreadableBlock) {
  for (uint64_t offset = 0; offset < kScrubbedLogBytes; offset += kBlockBytes) {
    drive_.MakeBlockUnreadable(log_name_, offset);
  }
  EXPECT_OK(Await(store_->Scrub(kScrubbedLogBytes)));
  ExpectRestartKeepsRecord();
}

TEST_P(LogScrubTest, AppendWaitsForTheClearingOfItsBlock) {
  for (uint64_t offset = kSuperblockBytes; offset < kScrubbedLogBytes; offset += kBlockBytes) {
    drive_.CorruptByte(log_name_, offset + 9);
  }
  // Holds the clearing of the first block after the head.
  bool is_holding = true;
  std::optional<uint64_t> head_offset;
  drive_.SetFilter([&](const DiskOperation& operation) {
    if (operation.type != DiskOperationType::kWrite || operation.range.offset == 0) return false;
    if (!head_offset) head_offset = operation.range.end();  // After the copied entries.
    return operation.range == ByteRange{*head_offset, kBlockBytes} &&
           std::exchange(is_holding, false);
  });
  const Task<Status> scrub = store_->Scrub(kScrubbedLogBytes);
  ASSERT_TRUE(simulation_.RunUntil([&] { return !is_holding; }, 10s));
  const Task<Status> append = replica_->GetRecordLog().Append(MakeWrite(++last_seq_, kGiB, bytes_));
  simulation_.RunFor(1s);
  drive_.SetFilter(nullptr);
  drive_.ReleaseHeldOperations();
  RunUntilIdle();
  ASSERT_TRUE(scrub.IsDone() && append.IsDone());
  ExpectRestartKeepsRecord();
  EXPECT_TRUE(Read({kGiB, bytes_.size()}) == bytes_);
}

TEST_P(LogScrubTest, UnreadablePayloadLeavesTheStoreInService) {
  Restart();  // Empties the cache.
  for (uint64_t offset = kSuperblockBytes; offset < kScrubbedLogBytes; offset += kBlockBytes) {
    drive_.MakeBlockUnreadable(log_name_, offset);
  }
  EXPECT_EQ(Await(store_->Scrub(kScrubbedLogBytes)).code(), StatusCode::kUnavailable);
  simulation_.RunFor(30s);
  EXPECT_OK(Await(store_->SetAssignmentVersion(1)));
}

INSTANTIATE_TEST_SUITE_P(, LogScrubTest, testing::Values(0, 200));

}  // namespace
}  // namespace cleat
