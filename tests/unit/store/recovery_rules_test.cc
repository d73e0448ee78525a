// Guards of the rules D1, R3, M2 and M4 in a store that starts an epoch or recovers.

#include "store/log_file.h"
#include "store/overflow_file.h"
#include "unit/store/test_store.h"

namespace cleat {
namespace {

using RecoveryRulesTest = StoreFixture;

TEST_F(RecoveryRulesTest, ReadDoesNotReturnAPublishedRecordThatAStartVoided) {
  EXPECT_OK(Await(replica_->Append(MakeWrite(1, 0, "void"))));
  replica_->Publish(1);
  EXPECT_OK(Await(replica_->Seal(2)));
  EXPECT_OK(Await(replica_->Start(2, {}, 0)));
  EXPECT_EQ(Read({0, 4}), std::string(4, '\0'));
}

TEST_F(RecoveryRulesTest, BlockStatusIncludesTheRecordsOfAnInterruptedCheckpoint) {
  Write(0, "data");
  store_.GetDrive().SetFilter(
      [](const DiskOperation& operation) { return operation.file_name.ends_with(".image"); });
  const Task<Result<Checkpoint>> checkpoint = replica_->CheckpointNow();
  simulation_.RunFor(1s);
  ASSERT_FALSE(checkpoint.IsDone());
  EXPECT_OK(store_.Restart());
  replica_ = store_->FindReplica(kChunk);
  EXPECT_FALSE(replica_->FindLeadingRun({0, 4})->is_hole);
}

// The log's blocks are of the same lap, so only their generation shows the rollback.
TEST_F(RecoveryRulesTest, SuperblockOfAnEarlierGenerationFailsRecovery) {
  RunUntilIdle();
  const FileContents old_log = *store_.GetDrive().FindFile(GetLogFileName(0));
  Restart();
  EXPECT_OK(Await(replica_->Append(MakeWrite(1, 0, "data"))));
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
  EXPECT_OK(Await(replica_->Seal(2)));
  EXPECT_OK(Await(replica_->StageOutsideLog({record})));
  EXPECT_OK(Await(replica_->Start(2, {{1, 1, 1}}, 1)));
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
  store_.BeginOpen();
  EXPECT_OK(store_.FinishOpen());
  store_.Crash(/*loses_power=*/false);
  drive.RestoreSnapshot(drive.TakeDurableSnapshot());
  Restart();
  ASSERT_NE(replica_, nullptr);
  EXPECT_EQ(Read({0, 4}), "data");
}

// Recovery could not notice the loss of its file.
TEST_F(RecoveryRulesTest, RecordInAnOverflowFileIsNotLiveBeforeAStartListsIt) {
  EXPECT_OK(Await(replica_->StageOutsideLog({MakeWrite(1, 0, "data")})));
  EXPECT_TRUE(replica_->ListRecords().empty());
}

TEST_F(RecoveryRulesTest, RepeatedCreationDoesNotLowerTheSeal) {
  EXPECT_OK(Await(replica_->Seal(3)));
  EXPECT_OK(Await(store_->CreateReplica(kChunk, replica_->GetState().replica_id, 1, 1)));
  EXPECT_EQ(store_->FindReplica(kChunk)->GetState().sealed_epoch, 3);
}

}  // namespace
}  // namespace cleat
