// Checkpoints of a chunk that has data under every table page, on a disk with a high latency.

#include "store/image/block_table.h"
#include "unit/store/test_store.h"

namespace cleat {
namespace {

class SlowDiskTest : public StoreFixture {
 protected:
  SlowDiskTest() : StoreFixture({.log_bytes = 64 * kMiB, .cache_bytes = 16 * kMiB}) {
    for (uint64_t offset = 0; offset < kChunkBytes; offset += kTablePageSpanBytes) {
      Write(offset, block_);
    }
    RunCheckpoint();
    store_.GetDrive().GetOptions().latency = {.usual = {20ms, 20ms}};
  }

  int64_t MeasureCheckpointMs() {
    Write(0, block_);
    const auto start_time = simulation_.GetTime();
    RunCheckpoint();
    EXPECT_EQ(replica_->GetState().checkpoint_seq, last_seq_);
    return (simulation_.GetTime() - start_time) / 1ms;
  }

  const std::string block_ = MakeBytes(1, kBlockBytes);
};

TEST_F(SlowDiskTest, RecountAfterCrashIsExactAndShort) {
  Write(kBlockBytes, block_);
  store_.GetDrive().SetFilter([](const DiskOperation& operation) {
    return operation.type == DiskOperationType::kSync && operation.file_name.ends_with(".image");
  });
  std::ignore = replica_->GetCheckpointer().CheckpointNow();
  simulation_.RunFor(1s);
  ASSERT_EQ(store_.GetDrive().GetHeldOperationCount(), 1);
  store_.GetDrive().SetFilter(nullptr);
  Restart();
  EXPECT_LT(MeasureCheckpointMs(), 2000);
  EXPECT_EQ(replica_->GetState().allocated_bytes, (kTablePageCount + 1) * kBlockBytes);
}

TEST_F(SlowDiskTest, ScanOfUnchangedPagesDelaysCheckpointBriefly) {
  auto scan = replica_->GetBlockTransfer().ReadImage(kWholeChunk, last_seq_, 2 * kMiB);
  EXPECT_LT(MeasureCheckpointMs(), 1000);
  EXPECT_GE(Await(std::move(scan))->range.length, kGiB / 2);
}

TEST_F(SlowDiskTest, DigestOfScatteredBlocksDelaysCheckpointBriefly) {
  auto digest = replica_->GetReader().ComputeDigest(kWholeChunk, last_seq_, 2 * kMiB);
  EXPECT_LT(MeasureCheckpointMs(), 1000);
  EXPECT_OK(Await(std::move(digest)));
}

TEST_F(SlowDiskTest, ExportEndsEarlyOnDiskWithFewOperationsPerSecond) {
  store_.GetDrive().GetOptions().service_time_per_operation = 10ms;
  auto read = replica_->GetBlockTransfer().ReadImage(kWholeChunk, 0, 2 * kMiB);
  EXPECT_LT(MeasureCheckpointMs(), 1500);
  Result<ImageBlocks> blocks = Await(std::move(read));
  ASSERT_TRUE(blocks.ok());
  const uint64_t page_count =
      AlignUp(blocks->range.length, kTablePageSpanBytes) / kTablePageSpanBytes;
  EXPECT_GT(page_count, 16);
  EXPECT_LT(page_count, 128);
  const std::shared_ptr<StoredReplica> target = store_.StartReplica(kOtherChunk);
  EXPECT_OK(Await(target->GetBlockTransfer().WriteImage(*std::move(blocks))));
  EXPECT_EQ(target->GetState().allocated_bytes, page_count * kBlockBytes);
}

}  // namespace
}  // namespace cleat
