#include <algorithm>

#include "store/log/log_file.h"
#include "store/log/overflow_file.h"
#include "unit/store/test_store.h"

namespace cleat {
namespace {

class FloorTest : public StoreFixture {
 protected:
  FloorTest() : StoreFixture({.log_bytes = kMiB, .cache_bytes = 0}) {}

  static std::string MakeContents(Seq seq) { return MakeBytes(seq, kRecordBytes); }

  // Appends three times what the log holds, and expects that it never refuses a record.
  void AppendAboveFloor(Seq first_seq = kFloor.seq + 1) {
    EXPECT_OK(Await(replica_->GetRecordLog().RaiseFloor(kFloor)));
    for (Seq seq = first_seq; seq <= kLastSeq; ++seq) {
      ASSERT_TRUE(store_->CheckCapacity(kRecordBytes, /*extends_prefix=*/true).ok()) << seq;
      Record record = MakeWrite(seq, seq * kRecordBytes, MakeContents(seq));
      record.header.chunk = kChunk;
      EXPECT_OK(Await(replica_->GetRecordLog().Append(std::move(record))));
      replica_->GetCheckpointer().SetStableSeq(seq);
      simulation_.RunFor(5ms);
    }
    RunUntilIdle();
  }

  void InstallCheckpoint(Seq seq) {
    EXPECT_OK(Await(replica_->GetBlockTransfer().BeginCopy({seq, RequestTable()})));
    EXPECT_OK(Await(replica_->GetBlockTransfer().FinishCopy()));
  }

  std::vector<std::string> ListOverflowFiles() {
    std::vector<std::string> names = store_.GetDrive().ListFileNames();
    std::erase_if(names, [](const auto& name) { return !name.ends_with(kOverflowFileSuffix); });
    return names;
  }

  uint32_t ReadLogVersion() {
    std::string_view bytes =
        store_.GetDrive().FindFile(GetLogFileName(0))->GetBlock(0).data.view().substr(12);
    return *ConsumeStruct<uint32_t>(bytes);
  }

  static constexpr Floor kFloor = {.seq = 1000, .epoch = 1};
  static constexpr Seq kLastSeq = kFloor.seq + 100;
  static constexpr uint64_t kRecordBytes = 32 * kKiB;
};

TEST_F(FloorTest, LogVersionExcludesProgramsWithoutFloors) {
  Write(0, "before");
  RunCheckpoint();
  Restart();
  EXPECT_OK(Await(replica_->GetRecordLog().RaiseFloor(kFloor)));
  Restart();
  EXPECT_EQ(ReadLogVersion(), kLogVersion);
  EXPECT_EQ(replica_->GetState().floor, kFloor);
}

TEST_F(FloorTest, FloorReleasesEarlierRecordsAndExtendsThePrefix) {
  EXPECT_OK(Await(replica_->GetRecordLog().Append(MakeWrite(5, 0, "below"))));
  EXPECT_OK(Await(replica_->GetRecordLog().Append(MakeWrite(kFloor.seq + 1, 0, "above"))));
  EXPECT_OK(Await(replica_->GetRecordLog().RaiseFloor(kFloor)));
  for (int restart_count = 0; restart_count < 2; ++restart_count, Restart()) {
    EXPECT_EQ(replica_->GetState().contiguous_seq, kFloor.seq + 1);
    EXPECT_EQ(replica_->GetRecordLog().ListRecords(),
              (LogRuns{{kFloor.seq + 1, kFloor.seq + 1, 1}}));
    EXPECT_EQ(replica_->GetRecordLog().GetBytesPastPrefix(), 0);
  }
}

TEST_F(FloorTest, OnlyCopyThatReachesTheFloorClearsIt) {
  EXPECT_OK(Await(replica_->GetRecordLog().RaiseFloor(kFloor)));
  InstallCheckpoint(kFloor.seq - 1);
  EXPECT_EQ(replica_->GetState().floor, kFloor);
  InstallCheckpoint(kFloor.seq);
  Restart();
  EXPECT_FALSE(replica_->GetState().IsPartial());
}

TEST_F(FloorTest, RecordsMoveToOverflowFilesAndReachTheImageAfterTheCopy) {
  AppendAboveFloor();
  Restart();
  ASSERT_NE(replica_, nullptr);
  EXPECT_EQ(replica_->GetState().contiguous_seq, kLastSeq);
  replica_->GetCheckpointer().SetStableSeq(kLastSeq);
  RunCheckpoint();
  EXPECT_EQ(replica_->GetState().checkpoint_seq, 0);

  InstallCheckpoint(kFloor.seq);
  RunUntilIdle();
  EXPECT_EQ(replica_->GetState().checkpoint_seq, kLastSeq);
  EXPECT_EQ(ListOverflowFiles().size(), 0);
  for (Seq seq = kFloor.seq + 1; seq <= kLastSeq; ++seq) {
    ASSERT_TRUE(Read({seq * kRecordBytes, kRecordBytes}) == MakeContents(seq)) << seq;
  }
}

TEST_F(FloorTest, RecordThatIsDamagedWhileRunningDoesNotKeepOthersInTheLog) {
  EXPECT_OK(Await(replica_->GetRecordLog().RaiseFloor(kFloor)));
  EXPECT_OK(Await(replica_->GetRecordLog().Append(
      MakeWrite(kFloor.seq + 1, 0, std::string(kRecordBytes, 'x')))));
  const FileContents& log = *store_.GetDrive().FindFile(GetLogFileName(0));
  for (const uint64_t index : log.ListNonzeroBlocks()) {
    if (!log.GetBlock(index).data.view().ends_with("xxxx")) continue;
    store_.GetDrive().CorruptByte(GetLogFileName(0), (index + 1) * kBlockBytes - 1);
  }
  ASSERT_NO_FATAL_FAILURE(AppendAboveFloor(kFloor.seq + 2));
  Restart();
  EXPECT_EQ(replica_->GetState().contiguous_seq, kLastSeq);
  EXPECT_EQ(replica_->GetDamageTracker().ListDamagedRecords(),
            (LogRuns{{kFloor.seq + 1, kFloor.seq + 1, 1}}));
}

TEST_F(FloorTest, RecoveryReadsOverflowFilesConcurrently) {
  AppendAboveFloor();
  const auto file_count = std::ssize(ListOverflowFiles());
  ASSERT_GE(file_count, 30);
  store_.GetDrive().GetOptions().latency = {.usual = {1s, 1s}};
  const Duration start_time = simulation_.GetTime();
  Restart();
  EXPECT_LT((simulation_.GetTime() - start_time) / 1s, file_count);
  EXPECT_EQ(replica_->GetState().contiguous_seq, kLastSeq);
}

TEST_F(FloorTest, UnreadableOverflowFileRetiresItsReplicaAndIsKept) {
  AppendAboveFloor();
  const std::vector<std::string> names = ListOverflowFiles();
  store_.GetDrive().MakeBlockUnreadable(names.front(), 5000);
  Restart();
  EXPECT_TRUE(replica_->GetState().is_damaged);
  EXPECT_OK(Await(store_->CheckFiles()));
  EXPECT_EQ(ListOverflowFiles(), names);
  EXPECT_OK(Await(store_->DeleteReplica(kChunk)));
  EXPECT_OK(Await(store_->CheckFiles()));
  RunUntilIdle();
  EXPECT_TRUE(ListOverflowFiles().empty());
}

TEST_F(FloorTest, CheckpointInProgressKeepsItsRecordsAcrossStartAndRestart) {
  Write(0, MakeContents(1));
  SimulatedDrive& drive = store_.GetDrive();
  bool is_held = false;
  drive.SetFilter([&](const DiskOperation& operation) {
    const bool is_image = operation.file_name.ends_with(".image");
    is_held |= is_image;
    return is_image;
  });
  std::ignore = replica_->GetCheckpointer().CheckpointNow();
  ASSERT_TRUE(simulation_.RunUntil([&] { return is_held; }, 1s));
  EXPECT_OK(Await(replica_->GetRecordLog().RaiseFloor(kFloor)));
  EXPECT_OK(Await(replica_->GetRecordLog().Seal(2)));
  EXPECT_OK(Await(replica_->GetRecordLog().Start(2, {}, kFloor.seq)));
  drive.SetFilter(nullptr);
  Restart();
  ASSERT_NE(replica_, nullptr);
  RunCheckpoint();
  EXPECT_EQ(replica_->GetState().checkpoint_seq, 1);
  EXPECT_EQ(replica_->GetState().floor, kFloor);
}

}  // namespace
}  // namespace cleat
