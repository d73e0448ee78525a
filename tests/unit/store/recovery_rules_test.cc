// Guards of the rules D1, C2, R1, R3, M2 and M4 in a store that starts an epoch or recovers.

#include "store/log/log_file.h"
#include "store/log/overflow_file.h"
#include "unit/store/test_store.h"

namespace cleat {
namespace {

class RecoveryRulesTest : public StoreFixture {
 protected:
  // Starts a checkpoint, and kills the process at the first operation that `filter` holds.
  void RestartDuringCheckpoint(DiskFilter filter) {
    store_.GetDrive().SetFilter(std::move(filter));
    const Task<Result<Checkpoint>> checkpoint = replica_->GetCheckpointer().CheckpointNow();
    simulation_.RunFor(1s);
    ASSERT_FALSE(checkpoint.IsDone());
    store_.GetDrive().SetFilter(nullptr);
    RestartProcess();
  }

  void RestartProcess() {
    store_.Crash(/*loses_power=*/false);
    store_.BeginOpen();
    EXPECT_OK(store_.FinishOpen());
    replica_ = store_->FindReplica(kChunk);
  }

  void RestartWithoutUnsyncedChanges() {
    store_.Crash(/*loses_power=*/false);
    store_.GetDrive().RestoreSnapshot(store_.GetDrive().TakeDurableSnapshot());
    Restart();
  }
};

TEST_F(RecoveryRulesTest, ReadDoesNotReturnAPublishedRecordThatAStartVoided) {
  EXPECT_OK(Await(replica_->GetRecordLog().Append(MakeWrite(1, 0, "void"))));
  replica_->GetReader().Publish(1);
  EXPECT_OK(Await(replica_->GetRecordLog().Seal(2)));
  EXPECT_OK(Await(replica_->GetRecordLog().Start(2, {}, 0)));
  EXPECT_EQ(Read({0, 4}), std::string(4, '\0'));
}

TEST_F(RecoveryRulesTest, BlockStatusIncludesTheRecordsOfAnInterruptedCheckpoint) {
  Write(0, "data");
  RestartDuringCheckpoint(
      [](const DiskOperation& operation) { return operation.file_name.ends_with(".image"); });
  EXPECT_FALSE(replica_->GetReader().FindLeadingRun({0, 4})->is_hole);
}

TEST_F(RecoveryRulesTest, ImageFileThatRecoveryFindsIsMadeDurable) {
  Write(0, "data");
  RestartDuringCheckpoint([](const DiskOperation& operation) {
    return operation.file_name.ends_with(".image") && operation.type == DiskOperationType::kWrite;
  });
  RunCheckpoint();
  RestartWithoutUnsyncedChanges();
  ASSERT_NE(replica_, nullptr);
  EXPECT_EQ(Read({0, 4}), "data");
}

TEST_F(RecoveryRulesTest, InterruptedCheckpointIsRepeatedWholeWithASmallerCache) {
  const std::string block = MakeBytes(1, kBlockBytes);
  Write(0, MakeBytes(0, kBlockBytes));
  RunCheckpoint();
  Write(0, block.substr(0, 1000));
  Write(kMiB, MakeBytes(2, 128 * kKiB));  // More than one checkpoint takes without a cache.
  Write(1000, block.substr(1000));
  store_.GetOptions().cache_bytes = 0;
  // Block 0 is then new and its checksum old, so its first part alone cannot be applied.
  RestartDuringCheckpoint([](const DiskOperation& operation) {
    return operation.file_name.ends_with(".image") && operation.type == DiskOperationType::kWrite &&
           operation.range.offset == 0;
  });
  RunCheckpoint();
  EXPECT_TRUE(Read({0, kBlockBytes}) == block);
}

// Recovery takes a replica's last metadata entry in the log as the current one.
TEST_F(RecoveryRulesTest, MetadataThatIsBeingCopiedForwardDoesNotUndoASeal) {
  store_.GetOptions().cache_bytes = 0;
  Restart();
  const std::shared_ptr<StoredReplica> idle = store_.StartReplica(kOtherChunk);
  EXPECT_OK(Await(idle->GetRecordLog().Append(MakeWrite(2, 0, "above a gap"))));
  SimulatedDrive& drive = store_.GetDrive();
  drive.SetFilter([](const DiskOperation& operation) {
    return operation.type == DiskOperationType::kRead && operation.range.length == kBlockBytes &&
           operation.file_name == GetLogFileName(0);
  });
  while (drive.GetHeldOperationCount() == 0) {
    ASSERT_LT(last_seq_, 1000);
    Write(0, MakeBytes(last_seq_, 16 * kKiB));
    RunCheckpoint();
  }
  // The seal's write is still in progress when copy-forward has read the record.
  const LatencyModel latency = std::exchange(drive.GetOptions().latency, {.usual = {1s, 1s}});
  Task<Status> seal = idle->GetRecordLog().Seal(2);
  simulation_.RunFor(1ms);
  drive.GetOptions().latency = latency;
  drive.SetFilter(nullptr);
  drive.ReleaseHeldOperations();
  EXPECT_OK(Await(std::move(seal)));
  Restart();
  EXPECT_EQ(store_->FindReplica(kOtherChunk)->GetState().sealed_epoch, 2);
}

// The log's blocks are of the same lap, so only their generation shows the rollback.
TEST_F(RecoveryRulesTest, SuperblockOfAnEarlierGenerationFailsRecovery) {
  RunUntilIdle();
  const FileContents old_log = *store_.GetDrive().FindFile(GetLogFileName(0));
  Restart();
  EXPECT_OK(Await(replica_->GetRecordLog().Append(MakeWrite(1, 0, "data"))));
  store_.Crash(/*loses_power=*/true);
  FileContents& log = *store_.GetDrive().FindFile(GetLogFileName(0));
  for (uint64_t index = 0; index < kSuperblockBytes / kBlockBytes; ++index) {
    log.SetBlock(index, old_log.GetBlock(index), /*durable=*/true);
  }
  EXPECT_EQ(store_.Restart().code(), StatusCode::kCorruptData);
}

TEST_F(RecoveryRulesTest, OverflowFileThatRecoveryFindsIsMadeDurable) {
  Record record = MakeWrite(1, 0, "data");
  record.header.chunk = kChunk;
  EXPECT_OK(Await(replica_->GetRecordLog().Seal(2)));
  EXPECT_OK(Await(replica_->GetOverflowLog().StageOutsideLog({record})));
  EXPECT_OK(Await(replica_->GetRecordLog().Start(2, {{1, 1, 1}}, 1)));
  store_.Crash(/*loses_power=*/false);
  SimulatedDrive& drive = store_.GetDrive();
  for (const std::string& name : drive.ListFileNames()) {
    if (!name.ends_with(kOverflowFileSuffix)) continue;
    // As a second copy of the record, whose write a crash interrupted.
    FileContents& file = *drive.FindFile(name);
    const FileBlock block = file.GetBlock(0);
    file.SetBlock(0, {}, /*durable=*/true);
    file.SetBlock(0, block, /*durable=*/false);
  }
  RestartProcess();
  RestartWithoutUnsyncedChanges();
  ASSERT_NE(replica_, nullptr);
  EXPECT_EQ(Read({0, 4}), "data");
}

// Recovery could not notice the loss of its file.
TEST_F(RecoveryRulesTest, RecordInAnOverflowFileIsNotLiveBeforeAStartListsIt) {
  EXPECT_OK(Await(replica_->GetOverflowLog().StageOutsideLog({MakeWrite(1, 0, "data")})));
  EXPECT_TRUE(replica_->GetRecordLog().ListRecords().empty());
}

TEST_F(RecoveryRulesTest, RepeatedCreationDoesNotLowerTheSeal) {
  EXPECT_OK(Await(replica_->GetRecordLog().Seal(3)));
  EXPECT_OK(Await(store_->CreateReplica(kChunk, replica_->GetState().replica_id, 1, 1)));
  EXPECT_EQ(store_->FindReplica(kChunk)->GetState().sealed_epoch, 3);
}

}  // namespace
}  // namespace cleat
