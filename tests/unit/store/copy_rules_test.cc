// The guards of the rules C3, C4 and R3 in a store that receives blocks.

#include "store/replica/descriptors.h"
#include "unit/store/test_store.h"

namespace cleat {
namespace {

// `replica_` is the source. It has checkpointed record 1.
class CopyRulesTest : public StoreFixture {
 protected:
  void SetUp() override { WriteAndCheckpoint("first"); }

  void WriteAndCheckpoint(std::string_view bytes) {
    Write(0, bytes);
    RunCheckpoint();
  }

  ImageBlocks ReadBlocks(ByteRange range = kWholeChunk) {
    return *Await(replica_->GetBlockTransfer().ReadImage(range, /*changed_after=*/0, kMiB));
  }

  void BeginCopy() {
    EXPECT_OK(Await(target_->GetBlockTransfer().BeginCopy(
        *Await(replica_->GetCheckpointer().CheckpointNow()))));
  }

  TestStore target_store_{simulation_, store_.GetOptions()};
  std::shared_ptr<StoredReplica> target_ = target_store_.StartReplica(kChunk);
};

TEST_F(CopyRulesTest, BlocksFromBeforeTheTargetOfTheCopyAreRefused) {
  const ImageBlocks old_blocks = ReadBlocks();
  WriteAndCheckpoint("later");
  BeginCopy();
  EXPECT_EQ(Await(target_->GetBlockTransfer().WriteImage(old_blocks)).code(),
            StatusCode::kConflict);
  EXPECT_OK(Await(target_->GetBlockTransfer().WriteImage(ReadBlocks())));
}

TEST_F(CopyRulesTest, RepairFromBeforeTheCheckpointIsRefused) {
  const ImageBlocks old_blocks = ReadBlocks();
  WriteAndCheckpoint("later");
  EXPECT_EQ(Await(replica_->GetBlockTransfer().WriteImage(old_blocks)).code(),
            StatusCode::kConflict);
  EXPECT_EQ(Read({0, 5}), "later");
}

// K1205. The source cannot read its table page for the scan, and can for the blocks.
TEST_F(CopyRulesTest, BriefReadErrorOfTheSourceCopiesNoHoleAsData) {
  bool has_read_failed = false;
  for (Duration duration = 10us; duration < 10ms; duration += 10us) {
    Restart();  // Empties the cache.
    double& probability = store_.GetDrive().GetOptions().read_error_probability;
    probability = 1;
    Task<Result<ImageBlocks>> read =
        replica_->GetBlockTransfer().ReadImage(kWholeChunk, /*changed_after=*/0, kMiB);
    simulation_.RunFor(duration);
    probability = 0;
    const Result<ImageBlocks> blocks = simulation_.RunUntilDone(read);
    has_read_failed = !blocks.ok();
    if (has_read_failed) break;
    ASSERT_LT(blocks->encoded.size(), 2 * kBlockBytes) << "holes are copied as data";
  }
  EXPECT_TRUE(has_read_failed);
}

TEST_F(CopyRulesTest, CopyResumesAtTheFirstRangeThatItLacks) {
  BeginCopy();
  EXPECT_OK(Await(target_->GetBlockTransfer().WriteImage(ReadBlocks({kGiB, kGiB}))));
  EXPECT_EQ(target_->GetState().copy->next_offset, 0);
  EXPECT_OK(Await(target_->GetBlockTransfer().WriteImage(ReadBlocks({0, kGiB}))));
  EXPECT_EQ(target_->GetState().copy->next_offset, kGiB);
}

TEST_F(CopyRulesTest, DiscardInCheckpointInProgressCreatesNoTablePageForUnwrittenRange) {
  BeginCopy();
  store_.GetDrive().SetFilter(
      [](const DiskOperation& operation) { return operation.type == DiskOperationType::kSync; });
  Write(kGiB, "written");
  Discard({kGiB, 2 * kGiB + 1});
  const Task<Result<Checkpoint>> checkpoint = replica_->GetCheckpointer().CheckpointNow();
  simulation_.RunFor(1s);
  ASSERT_FALSE(checkpoint.IsDone());
  EXPECT_OK(Await(target_->GetBlockTransfer().WriteImage(ReadBlocks())));
  // A replica that holds the write must still learn of its discard from this one.
  EXPECT_EQ(target_->GetReader().FindLeadingRun({kGiB, 3 * kGiB})->length, 2 * kMiB);
  const LeadingRun rest = *target_->GetReader().FindLeadingRun({kGiB + 2 * kMiB, 3 * kGiB});
  EXPECT_TRUE(rest.is_hole);
  EXPECT_EQ(rest.length, 3 * kGiB);
}

// Otherwise a replica of epoch 1 would trust its own records below the copied checkpoint.
TEST_F(CopyRulesTest, CopiedCheckpointCountsAsStableInTheSealedEpoch) {
  EXPECT_OK(Await(target_->GetRecordLog().Seal(3)));
  BeginCopy();
  EXPECT_OK(Await(target_->GetBlockTransfer().WriteImage(ReadBlocks())));
  EXPECT_OK(Await(target_->GetBlockTransfer().FinishCopy()));
  EXPECT_EQ(target_->GetState().stable_epoch, 3);
}

// K1204. The sealed epoch may never serve.
TEST_F(CopyRulesTest, CopyTakesTheStableEpochOfItsSource) {
  BlockTransfer& transfer = target_->GetBlockTransfer();
  EXPECT_OK(Await(target_->GetRecordLog().Seal(5)));
  EXPECT_OK(Await(transfer.BeginCopy(*Await(replica_->GetCheckpointer().CheckpointNow()), 2)));
  EXPECT_EQ(target_->GetState().stable_epoch, 2);
  ImageBlocks blocks = ReadBlocks();
  blocks.stable_epoch = 3;
  Task<Status> write = transfer.WriteImage(blocks);
  EXPECT_EQ(transfer.GetPendingPrefix(), (Floor{1, 3}));
  EXPECT_OK(Await(std::move(write)));
  EXPECT_EQ(transfer.GetPendingPrefix(), Floor());
  EXPECT_OK(Await(transfer.FinishCopy()));
  EXPECT_EQ(target_->GetState().stable_epoch, 3);
}

// K1210
TEST(ReplicaMetadataTest, UnfinishedCopyOfAnEarlierReleaseCountsAsStableInTheSealedEpoch) {
  const auto decode_stable_epoch = [](Seq image_valid_at, bool is_earlier_release) {
    constexpr size_t kReleaseFlagOffset = 111;  // Of the byte with kTracksImageOrigins.
    std::string bytes = EncodeDescriptor(ReplicaMetadata{.sealed_epoch = 5,
                                                         .checkpoint = {10, RequestTable()},
                                                         .stable_epoch = 2,
                                                         .image_valid_at = image_valid_at});
    EXPECT_EQ(bytes[kReleaseFlagOffset], 1);
    if (is_earlier_release) bytes[kReleaseFlagOffset] = 0;
    return std::get<ReplicaMetadata>(*DecodeLogEntry(bytes, 0)).stable_epoch;
  };
  EXPECT_EQ(decode_stable_epoch(11, /*is_earlier_release=*/true), 5);
  EXPECT_EQ(decode_stable_epoch(10, /*is_earlier_release=*/true), 2);
  EXPECT_EQ(decode_stable_epoch(11, /*is_earlier_release=*/false), 2);
}

TEST_F(CopyRulesTest, ReadWaitsUntilTheCheckpointReachesTheCopiedBlocks) {
  WriteAndCheckpoint("later");
  EXPECT_OK(Await(target_->GetBlockTransfer().WriteImage(ReadBlocks())));
  EXPECT_OK(Await(target_->GetRecordLog().Append(MakeWrite(1, 0, "first"))));
  target_->GetReader().Publish(1);
  Task<Result<Buffer>> read = target_->GetReader().Read({0, 5});
  simulation_.RunFor(1s);
  ASSERT_FALSE(read.IsDone());
  EXPECT_OK(Await(target_->GetRecordLog().Append(MakeWrite(2, 0, "later"))));
  target_->GetCheckpointer().SetStableSeq(2);
  EXPECT_EQ(Await(std::move(read))->view(), "later");
}

}  // namespace
}  // namespace cleat
