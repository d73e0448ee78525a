// Interleavings that random testing reaches too rarely.

#include <algorithm>

#include "store/image/block_table.h"
#include "store/store_files.h"
#include "unit/store/test_store.h"

namespace cleat {
namespace {

bool IsPunch(const DiskOperation& operation) {
  return operation.type == DiskOperationType::kPunchHole;
}

class CrashTest : public StoreFixture {
 protected:
  CrashTest() : StoreFixture({.log_bytes = kMiB, .cache_bytes = 0}) {}

  // Calls `start`, and kills the process at the first image operation that `filter` holds.
  template <typename Start>
  void KillDuringOperation(Start start, DiskFilter filter) {
    store_.GetDrive().SetFilter([&](const DiskOperation& operation) {
      return operation.file_name.ends_with(".image") && filter(operation);
    });
    const auto task = start();
    simulation_.RunFor(1s);
    EXPECT_FALSE(task.IsDone());
    store_.GetDrive().SetFilter(nullptr);
    store_.Crash(/*loses_power=*/false);
    store_.BeginOpen();
    EXPECT_OK(store_.FinishOpen());
    replica_ = store_->FindReplica(kChunk);
  }

  void KillDuringCheckpoint(DiskFilter filter) {
    KillDuringOperation([this] { return replica_->GetCheckpointer().CheckpointNow(); },
                        std::move(filter));
  }

  void CopyChangedBlocks(StoredReplica& source, StoredReplica& target) {
    EXPECT_OK(Await(
        target.GetBlockTransfer().BeginCopy(*Await(source.GetCheckpointer().CheckpointNow()))));
    const Seq changed_after = target.GetState().checkpoint_seq;
    EXPECT_OK(Await(target.GetBlockTransfer().WriteImage(
        *Await(source.GetBlockTransfer().ReadImage(kWholeChunk, changed_after, kMiB)))));
    EXPECT_OK(Await(target.GetBlockTransfer().FinishCopy()));
  }

  const std::string block_ = MakeBytes(1, kBlockBytes);
};

// K1062. The disk has space for the second slots of 80 of the 256 partly covered blocks.
class SteppedCheckpointTest : public StoreFixture, public testing::WithParamInterface<int> {
 protected:
  static constexpr uint64_t kDataBytes = 3 * kMiB;

  void SetFreeBlockCount(uint64_t block_count) {
    SimulatedDrive& drive = store_.GetDrive();
    drive.GetOptions().capacity_bytes = drive.GetUsedBytes() + block_count * kBlockBytes;
  }

  // A first attempt would take that space for arbitrary blocks.
  void FreeSpaceAfterFailedCheckpoint() {
    SetFreeBlockCount(0);
    replica_->GetCheckpointer().SetStableSeq(last_seq_);
    simulation_.RunFor(2s);
    SetFreeBlockCount(80);
  }

  void ChangeBlocksOnFullDisk() {
    for (uint64_t offset = 0; offset < kDataBytes; offset += kMiB) {
      Write(offset, std::string_view(expected_).substr(offset, kMiB));
      RunCheckpoint();
    }
    SetFreeBlockCount(0);
    for (uint64_t offset = 0; offset < kDataBytes; offset += 3 * kBlockBytes) {
      const bool has_whole_block = offset % (64 * kBlockBytes) == 0;
      const std::string bytes = MakeBytes(offset, has_whole_block ? kBlockBytes + 100 : 100);
      Write(offset, bytes);
      expected_.replace(offset, bytes.size(), bytes);
    }
    Discard({kDataBytes - kBlockBytes, kBlockBytes});
    expected_.replace(kDataBytes - kBlockBytes, kBlockBytes, kBlockBytes, '\0');
    FreeSpaceAfterFailedCheckpoint();
  }

  void CheckCheckpointAndContents() {
    simulation_.RunFor(5s);
    EXPECT_EQ(replica_->GetState().checkpoint_seq, last_seq_);
    Restart();
    EXPECT_TRUE(replica_->GetState().damage.IsEmpty());
    EXPECT_TRUE(Read({0, kDataBytes}) == expected_);
    EXPECT_EQ(replica_->GetState().allocated_bytes, kDataBytes - kBlockBytes);
  }

  std::string expected_ = MakeBytes(1, kDataBytes);
};

// The parameter is the number of image syncs before a loss of power.
TEST_P(SteppedCheckpointTest, KeepsEveryByteAcrossALossOfPower) {
  ChangeBlocksOnFullDisk();
  int sync_count = 0;
  store_.GetDrive().SetFilter([&](const DiskOperation& operation) {
    return operation.type == DiskOperationType::kSync && operation.file_name.ends_with(".image") &&
           sync_count++ == GetParam();
  });
  simulation_.RunFor(5s);
  store_.GetDrive().SetFilter(nullptr);
  ASSERT_GT(sync_count, GetParam());
  Restart();
  FreeSpaceAfterFailedCheckpoint();
  EXPECT_TRUE(Read({0, kDataBytes}) == expected_);
  CheckCheckpointAndContents();
}

TEST_F(SteppedCheckpointTest, NeedsNoSpaceForAllSecondSlotsAtOnce) {
  ChangeBlocksOnFullDisk();
  CheckCheckpointAndContents();
}

INSTANTIATE_TEST_SUITE_P(SyncCounts, SteppedCheckpointTest, testing::Range(0, 9));

TEST_F(CrashTest, InterruptedCheckpointIsRepeatedWhole) {
  Write(0, MakeBytes(0, kBlockBytes));
  RunCheckpoint();
  Write(0, block_.substr(0, 1000));
  Write(1000, block_.substr(1000));
  KillDuringCheckpoint([](const DiskOperation& operation) {
    return operation.type == DiskOperationType::kWrite && operation.range.offset == 0;
  });
  // The block is new and its checksum old. Record 2 alone would have to read it.
  for (const Seq stable_seq : {2, 3}) {
    replica_->GetCheckpointer().SetStableSeq(stable_seq);
    RunCheckpoint();
  }
  EXPECT_TRUE(Read({0, kBlockBytes}) == block_);
}

TEST_F(CrashTest, UnsyncedTableIsSyncedBeforeItsOldSlotIsReused) {
  Write(0, block_);
  RunCheckpoint();
  Write(10, "partial");
  int sync_count = 0;
  KillDuringCheckpoint([&](const DiskOperation& operation) {
    return operation.type == DiskOperationType::kSync && ++sync_count == 2;
  });
  std::vector<DiskOperationType> changes;
  store_.GetDrive().SetFilter([&](const DiskOperation& operation) {
    const bool is_change = operation.type == DiskOperationType::kSync || !operation.range.empty();
    if (operation.file_name.ends_with(".image") && is_change &&
        operation.type != DiskOperationType::kRead) {
      changes.push_back(operation.type);
    }
    return false;
  });
  RunCheckpoint();
  ASSERT_FALSE(changes.empty());
  EXPECT_EQ(changes.front(), DiskOperationType::kSync);
}

// K1124. The second write takes the alternate slot, and the third returns to the primary one.
TEST_F(CrashTest, RepeatedCheckpointFreesTheSlotThatItsFirstAttemptHasLeft) {
  Write(0, block_);
  RunCheckpoint();
  const uint64_t used_bytes = store_.GetDrive().GetUsedBytes();
  Write(10, "partial");
  RunCheckpoint();
  Write(0, block_);
  KillDuringCheckpoint(IsPunch);
  replica_->GetCheckpointer().SetStableSeq(last_seq_);
  RunCheckpoint();
  EXPECT_TRUE(Read({0, kBlockBytes}) == block_);
  EXPECT_EQ(store_.GetDrive().GetUsedBytes(), used_bytes);
}

// K1124. Nothing repeats a repair whose table page is durable.
TEST_F(CrashTest, DISABLED_InterruptedRepairKeepsNoOldSlot) {
  Write(0, block_);
  RunCheckpoint();
  const uint64_t used_bytes = store_.GetDrive().GetUsedBytes();
  BlockTransfer& transfer = replica_->GetBlockTransfer();
  const ImageBlocks blocks = *Await(transfer.ReadImage({0, kBlockBytes}, std::nullopt, kMiB));
  KillDuringOperation([&] { return transfer.WriteImage(blocks); }, IsPunch);
  Write(kBlockBytes, block_);
  RunCheckpoint();
  ASSERT_TRUE(Read({0, 2 * kBlockBytes}) == block_ + block_);
  EXPECT_EQ(store_.GetDrive().GetUsedBytes(), used_bytes + kBlockBytes)
      << "old slots stay allocated";
}

TEST_F(CrashTest, DroppedBatchNeverReturns) {
  EXPECT_OK(
      Await(replica_->GetRecordLog().Append(MakeWrite(1, 0, MakeBytes(1, 2 * kSectorBytes)))));
  FileContents& log = *store_.GetDrive().FindFile(GetLogFileName(0));
  const uint64_t index = log.ListNonzeroBlocks().back();
  const FileBlock complete = log.GetBlock(index);
  std::string torn(complete.data.view());
  torn.replace(kSectorBytes, kSectorBytes, kSectorBytes, '\0');
  log.SetBlock(index, FileBlock::CopyFrom(torn.data()), /*durable=*/true);
  Restart();
  EXPECT_TRUE(replica_->GetRecordLog().ListRecords().empty());
  // A later torn write can supply the one sector that was missing, if it is the same in both.
  store_.GetDrive().FindFile(GetLogFileName(0))->SetBlock(index, complete, /*durable=*/true);
  Restart();
  EXPECT_TRUE(replica_->GetRecordLog().ListRecords().empty());
}

TEST_F(CrashTest, DiscardReachesLaggingReplicaThroughOneThatNeverHadTheData) {
  TestStore relay_store(simulation_, store_.GetOptions());
  TestStore lagging_store(simulation_, store_.GetOptions());
  const std::shared_ptr<StoredReplica> relay = relay_store.StartReplica(kChunk);
  const std::shared_ptr<StoredReplica> lagging = lagging_store.StartReplica(kChunk);
  EXPECT_OK(Await(lagging->GetRecordLog().Append(MakeWrite(1, kGiB, block_))));
  lagging->GetCheckpointer().SetStableSeq(1);
  EXPECT_OK(Await(lagging->GetCheckpointer().CheckpointNow()));
  Write(kGiB, block_);
  Discard(kWholeChunk);
  CopyChangedBlocks(*replica_, *relay);
  CopyChangedBlocks(*relay, *lagging);
  EXPECT_EQ(Await(lagging->GetReader().Read({kGiB, 4}))->view(), std::string(4, '\0'));
}

TEST_F(CrashTest, LogIsNotReusedUnderSlowRead) {
  Write(0, block_);
  store_.GetDrive().SetFilter([](const DiskOperation&) { return true; });
  Task<Result<Record>> read = replica_->GetRecordLog().ReadRecord(1, 1);
  store_.GetDrive().SetFilter(nullptr);
  replica_->GetCheckpointer().SetStableSeq(100);
  for (Seq seq = 2; seq <= 100; ++seq) {
    std::ignore = replica_->GetRecordLog().Append(MakeWrite(seq, 0, MakeBytes(seq, 32 * kKiB)));
  }
  simulation_.RunFor(5s);
  EXPECT_LT(store_->GetStats().log_bytes_written, kMiB);
  store_.GetDrive().ReleaseHeldOperations();
  const Result<Record> record = Await(std::move(read));
  ASSERT_TRUE(record.ok());
  EXPECT_TRUE(record->payload.view() == block_);
  RunUntilIdle();
  EXPECT_EQ(replica_->GetState().checkpoint_seq, 100);
}

}  // namespace
}  // namespace cleat
