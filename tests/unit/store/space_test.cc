// A store that lacks log space or disk space.

#include "unit/store/test_store.h"

namespace cleat {
namespace {

using SpaceTest = StoreFixture;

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
  for (int count = 0; !store_->RequestCapacity(kMiB, /*extends_prefix=*/true).ok(); ++count) {
    ASSERT_LT(count, 20);
    Write(0, "small");
    simulation_.RunFor(10ms);
  }
}

TEST_F(SpaceTest, SmallRecordsDoNotStarveLargeOneOnSlowDisk) {
  store_.GetDrive().GetOptions().latency.usual = {100ms, 100ms};
  const std::string bytes = MakeBytes(1, 16 * kKiB);
  const Duration start_time = simulation_.GetTime() + 2s;
  while (simulation_.GetTime() < start_time || !store_->RequestCapacity(kMiB, true).ok()) {
    ASSERT_LT(simulation_.GetTime(), start_time + 10s);
    while (store_->RequestCapacity(bytes.size(), true).ok()) {
      std::ignore = replica_->Append(MakeWrite(++last_seq_, 0, bytes));
    }
    replica_->SetStableSeq(last_seq_);
    simulation_.RunFor(10ms);
  }
}

}  // namespace
}  // namespace cleat
