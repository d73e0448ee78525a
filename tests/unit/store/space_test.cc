// A store that lacks log space or disk space.

#include "unit/store/test_store.h"

namespace cleat {
namespace {

class SpaceTest : public StoreFixture {
 protected:
  bool RequestCapacity(uint64_t payload_bytes) {
    return store_
        ->RequestCapacity(kChunk, payload_bytes, /*extends_prefix=*/true, LogPriority::kForeground)
        .ok();
  }
};

TEST_F(SpaceTest, DiscardFreesLowDiskWhileLogIsNeverIdle) {
  Write(0, MakeBytes(1, kMiB));
  RunCheckpoint();
  SimulatedDrive& drive = store_.GetDrive();
  const uint64_t used_bytes = drive.GetOptions().capacity_bytes = drive.GetUsedBytes();
  for (int count = 0; count < 20; ++count) {
    Discard({0, kMiB});
    simulation_.RunFor(50ms);
    EXPECT_OK(Await(store_->CheckFiles()));
  }
  EXPECT_EQ(drive.GetUsedBytes(), used_bytes - kMiB);
}

TEST_F(SpaceTest, RefusedRecordStartsCheckpointWhileLogIsNeverIdle) {
  Write(0, MakeBytes(1, kMiB));
  for (int count = 0; !RequestCapacity(kMiB); ++count) {
    ASSERT_LT(count, 20);
    Write(0, "small");
    simulation_.RunFor(10ms);
  }
}

TEST_F(SpaceTest, SmallRecordsDoNotStarveLargeOneOnSlowDisk) {
  store_.GetDrive().GetOptions().latency.usual = {100ms, 100ms};
  const std::string bytes = MakeBytes(1, 16 * kKiB);
  const Duration start_time = simulation_.GetTime() + 2s;
  while (simulation_.GetTime() < start_time || !RequestCapacity(kMiB)) {
    ASSERT_LT(simulation_.GetTime(), start_time + 10s);
    while (RequestCapacity(bytes.size())) {
      std::ignore = replica_->Append(MakeWrite(++last_seq_, 0, bytes));
    }
    replica_->SetStableSeq(last_seq_);
    simulation_.RunFor(10ms);
  }
}

TEST_F(SpaceTest, RecordsOutsideLogSurviveRestartUntilStartVoidsThem) {
  EXPECT_OK(Await(replica_->Append(MakeWrite(2, 1, "b"))));
  std::vector records = {MakeWrite(1, 0, "a"), MakeWrite(3, 2, "c"), MakeWrite(5, 4, "e")};
  for (Record& record : records) record.header.chunk = kChunk;
  EXPECT_FALSE(replica_->CanAppendOutsideLog(records[1]));
  ASSERT_TRUE(replica_->CanAppendOutsideLog(records[0]));
  EXPECT_OK(Await(replica_->AppendOutsideLog(records)));
  EXPECT_EQ(replica_->GetState().contiguous_seq, 3);
  Restart();
  EXPECT_EQ(replica_->ListRecords(), (LogRuns{{1, 3, 1}}));
  EXPECT_EQ(Read({0, 3}), "abc");

  EXPECT_OK(Await(replica_->Seal(2)));
  EXPECT_OK(Await(replica_->Start(2, {{1, 2, 1}}, 2)));
  Restart();
  EXPECT_FALSE(replica_->GetState().is_damaged);
  EXPECT_EQ(replica_->ListRecords(), (LogRuns{{1, 2, 1}}));
}

}  // namespace
}  // namespace cleat
