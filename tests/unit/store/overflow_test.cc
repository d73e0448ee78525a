#include <algorithm>

#include "store/log/overflow_file.h"
#include "unit/store/test_store.h"

namespace cleat {
namespace {

class OverflowTest : public StoreFixture {
 protected:
  OverflowTest() : StoreFixture({.log_bytes = kMiB, .cache_bytes = 0}) {}

  // Stages more than the log holds, in one file for each pair of records.
  void StageRecords() {
    EXPECT_OK(Await(replica_->GetRecordLog().Seal(2)));
    for (Seq seq = 1; seq < kLastSeq; seq += 2) {
      EXPECT_OK(Await(
          replica_->GetOverflowLog().StageOutsideLog({MakeRecord(seq), MakeRecord(seq + 1)})));
    }
  }

  void StartEpoch() {
    EXPECT_OK(Await(replica_->GetRecordLog().Start(2, {{1, kLastSeq, 1}}, kLastSeq)));
  }

  Record MakeRecord(Seq seq) const {
    const uint64_t offset = (seq - 1) * kRecordBytes;
    Record record =
        MakeWrite(seq, offset, std::string_view(contents_).substr(offset, kRecordBytes));
    record.header.chunk = kChunk;
    return record;
  }

  std::vector<std::string> ListOverflowFiles() {
    std::vector<std::string> names = store_.GetDrive().ListFileNames();
    std::erase_if(names, [](const auto& name) { return !name.ends_with(kOverflowFileSuffix); });
    return names;
  }

  static constexpr Seq kLastSeq = 8;
  static constexpr uint64_t kRecordBytes = 200001;
  const std::string contents_ = MakeBytes(1, kLastSeq* kRecordBytes);
};

TEST_F(OverflowTest, StartedRecordsSurviveRestartAndCheckpointRemovesTheirFiles) {
  StageRecords();
  EXPECT_EQ(replica_->GetState().contiguous_seq, 0);
  StartEpoch();
  Restart();
  ASSERT_NE(replica_, nullptr);
  EXPECT_TRUE(Read({0, contents_.size()}) == contents_);
  EXPECT_TRUE(Await(replica_->GetRecordLog().ReadRecord(1, 2))->payload.view() ==
              MakeRecord(2).payload.view());
  replica_->GetCheckpointer().SetStableSeq(kLastSeq);
  RunUntilIdle();
  EXPECT_EQ(ListOverflowFiles().size(), 0);
  Restart();
  EXPECT_TRUE(Read({0, contents_.size()}) == contents_);
}

TEST_F(OverflowTest, StagedFilesAreDurable) {
  StageRecords();
  const DriveSnapshot snapshot = store_.GetDrive().TakeDurableSnapshot();
  ASSERT_FALSE(ListOverflowFiles().empty());
  for (const std::string& name : ListOverflowFiles()) {
    EXPECT_GT(snapshot.at(name).GetAllocatedBytes(), 2 * kRecordBytes) << name;
  }
}

TEST_F(OverflowTest, SealRestartAndDeletionRemoveFiles) {
  StageRecords();
  EXPECT_EQ(ListOverflowFiles().size(), kLastSeq / 2);
  Restart();
  RunUntilIdle();
  EXPECT_EQ(ListOverflowFiles().size(), 0);

  StageRecords();
  StartEpoch();
  EXPECT_OK(
      Await(replica_->GetOverflowLog().StageOutsideLog({MakeWrite(kLastSeq + 1, 0, "unlisted")})));
  EXPECT_OK(Await(replica_->GetRecordLog().Seal(3)));
  RunUntilIdle();
  EXPECT_EQ(ListOverflowFiles().size(), kLastSeq / 2);
  EXPECT_OK(Await(store_->DeleteReplica(kChunk)));
  RunUntilIdle();
  EXPECT_EQ(ListOverflowFiles().size(), 0);
}

TEST_F(OverflowTest, DamagedFileFailsReadsAndRetiresItsReplicaAtRecovery) {
  StageRecords();
  StartEpoch();
  replica_->GetReader().PublishAll();
  store_.GetDrive().CorruptByte(ListOverflowFiles().front(), 5000);
  EXPECT_EQ(Read({0, kRecordBytes}), "corrupt data");
  EXPECT_FALSE(replica_->GetState().damage.IsEmpty());
  const std::vector<std::string> names = ListOverflowFiles();
  Restart();
  EXPECT_TRUE(replica_->GetState().is_damaged);
  EXPECT_EQ(ListOverflowFiles(), names);
}

TEST_F(OverflowTest, FullDiskIsNoFailureOfTheStore) {
  SimulatedDrive& drive = store_.GetDrive();
  drive.GetOptions().capacity_bytes = drive.GetUsedBytes();
  EXPECT_EQ(Await(replica_->GetOverflowLog().StageOutsideLog({MakeRecord(1)})).code(),
            StatusCode::kNoSpace);
  EXPECT_EQ(ListOverflowFiles().size(), 0);
  EXPECT_OK(Await(replica_->GetRecordLog().Append(MakeRecord(1))));
}

}  // namespace
}  // namespace cleat
