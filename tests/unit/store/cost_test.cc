// Disk operations per record. They are counts on a simulated disk, not speeds.

#include <fmt/format.h>

#include "store/image/block_table.h"
#include "unit/store/test_store.h"

namespace cleat {
namespace {

class CostTest : public StoreFixture {
 protected:
  CostTest() : StoreFixture({.log_bytes = 256 * kMiB, .cache_bytes = 64 * kMiB}) {}
};

TEST_F(CostTest, RandomPageWritesOverWholeChunk) {
  constexpr uint64_t kWriteCount = 8000;
  constexpr uint64_t kPageBytes = 16 * kKiB;
  const std::string page(kPageBytes, '\0');
  for (uint64_t offset = 0; offset < kChunkBytes; offset += kTablePageSpanBytes) {
    Write(offset, page.substr(0, kBlockBytes));
  }
  RunUntilIdle();

  const StoreStats before = store_->GetStats();
  uint64_t image_operation_count = 0;
  uint64_t log_operation_count = 0;
  store_.GetDrive().SetFilter([&](const DiskOperation& operation) {
    ++(operation.file_name.ends_with(".image") ? image_operation_count : log_operation_count);
    return false;
  });
  for (uint64_t index = 0; index < kWriteCount; ++index) {
    Write(simulation_.GetRandom().DrawIndex(kChunkBytes / kPageBytes) * kPageBytes, page);
  }
  RunUntilIdle();
  const uint64_t image_bytes = store_->GetStats().image_bytes_written - before.image_bytes_written;
  fmt::print("per write: {:.3f} log and {:.3f} image operations, {} image bytes\n",
             static_cast<double>(log_operation_count) / kWriteCount,
             static_cast<double>(image_operation_count) / kWriteCount, image_bytes / kWriteCount);
  EXPECT_LT(log_operation_count, kWriteCount * 102 / 100);
  EXPECT_LT(image_operation_count, kWriteCount * 130 / 100);
  EXPECT_LT(image_bytes, kWriteCount * kPageBytes * 3 / 2);
}

TEST_F(CostTest, DiscardsOfManyChunksPinFewTablePages) {
  constexpr Seq kWriteCount = kTablePageCount / 2;
  store_.GetOptions().cache_bytes = 0;
  Restart();
  std::vector<std::shared_ptr<StoredReplica>> replicas;
  for (uint64_t index = 0; index < 6; ++index) {
    StoredReplica& replica = *replicas.emplace_back(store_.StartReplica({VolumeId{8}, index}));
    // A write that is discarded at once creates its table pages, and no blocks.
    for (Seq seq = 1; seq <= kWriteCount; ++seq) {
      std::ignore = replica.GetRecordLog().Append(
          MakeWrite(seq, (2 * seq - 1) * kTablePageSpanBytes - 1, "xx"));
    }
    EXPECT_OK(Await(replica.GetRecordLog().Append(MakeDiscard(kWriteCount + 1, kWholeChunk))));
    EXPECT_OK(Await(replica.GetRecordLog().Seal(1)));
    replica.GetCheckpointer().SetStableSeq(kWriteCount + 2);
    EXPECT_OK(Await(replica.GetCheckpointer().CheckpointNow()));
  }
  Restart();
  for (uint64_t index = 0; index < replicas.size(); ++index) {
    replicas[index] = store_->FindReplica({VolumeId{8}, index});
    replicas[index]->GetCheckpointer().SetStableSeq(kWriteCount + 2);
    std::ignore = replicas[index]->GetRecordLog().Append(MakeDiscard(kWriteCount + 2, kWholeChunk));
  }
  uint64_t max_table_bytes = 0;
  while (simulation_.RunNextEvent()) {
    max_table_bytes = std::max(max_table_bytes, store_->GetStats().cached_table_bytes);
  }
  for (const auto& replica : replicas)
    EXPECT_EQ(replica->GetState().checkpoint_seq, kWriteCount + 2);
  EXPECT_GE(max_table_bytes, 20 * kMiB);
  EXPECT_LT(max_table_bytes, 64 * kMiB);
}

// Each replica has a few records per checkpoint, and its first one creates its image.
TEST_F(CostTest, CheckpointsOfManyChunksKeepUpOnSlowDisk) {
  constexpr uint64_t kReplicaCount = 170;
  constexpr uint64_t kWriteCount = 24000;
  constexpr uint64_t kPageBytes = 16 * kKiB;
  std::vector<std::shared_ptr<StoredReplica>> replicas;
  replicas.reserve(kReplicaCount);
  for (uint64_t index = 0; index < kReplicaCount; ++index) {
    replicas.push_back(store_.StartReplica({VolumeId{8}, index}));
    replicas.back()->GetCheckpointer().SetStableSeq(kWriteCount);
  }
  store_.GetDrive().GetOptions().latency = {.usual = {4ms, 16ms}};
  uint64_t sync_count = 0;
  store_.GetDrive().SetFilter([&](const DiskOperation& operation) {
    sync_count += operation.type == DiskOperationType::kSync;
    return false;
  });
  Record record = MakeWrite(1, 0, std::string(kPageBytes, '\0'));
  uint64_t max_used_bytes = 0;
  for (uint64_t index = 0; index < kWriteCount; ++index) {
    record.header.seq = record.header.request_id = 1 + index / kReplicaCount;
    record.header.range.offset = simulation_.GetRandom().DrawIndex(1024) * kPageBytes;
    std::ignore = replicas[index % kReplicaCount]->GetRecordLog().Append(record);
    simulation_.RunFor(167us);
    max_used_bytes = std::max(max_used_bytes, store_->GetStats().log_used_bytes);
  }
  RunUntilIdle();
  fmt::print("at most {} MiB of log in use; {} syncs\n", max_used_bytes / kMiB, sync_count);
  EXPECT_LT(max_used_bytes, 72 * kMiB);
  EXPECT_LT(sync_count, kWriteCount / 13);
}

TEST_F(CostTest, LargeDiscardIsPunchedInParts) {
  constexpr uint64_t kDataBytes = 80 * kMiB;
  const std::string bytes(kMiB, '\0');
  for (uint64_t offset = 0; offset < kDataBytes; offset += kMiB) Write(offset, bytes);
  RunCheckpoint();
  const uint64_t used_bytes = store_.GetDrive().GetUsedBytes();
  store_.GetDrive().SetFilter([](const DiskOperation& operation) {
    const ByteRange data{GetFileOffset(0, BlockState::kPrimarySlot), kDataBytes};
    if (operation.type == DiskOperationType::kPunchHole) {
      EXPECT_LE(operation.range.Intersect(data).length, 32 * kMiB);
    }
    return false;
  });
  Discard(kWholeChunk);
  RunCheckpoint();
  EXPECT_EQ(store_.GetDrive().GetUsedBytes(), used_bytes - kDataBytes);
}

TEST_F(CostTest, SlowPunchesKeepNoLogSpaceAndContinueAfterPowerLoss) {
  constexpr uint64_t kDataBytes = 256 * kMiB;
  const std::string zeros(kMiB, '\0');
  const std::string contents = MakeBytes(1, 64 * kKiB);
  for (uint64_t offset = 0; offset < kDataBytes; offset += kMiB) Write(offset, zeros);
  RunCheckpoint();
  Write(kDataBytes - 1, "x");  // Takes an alternate slot.
  RunCheckpoint();
  SimulatedDrive& drive = store_.GetDrive();
  const uint64_t used_bytes = drive.GetUsedBytes();
  drive.SetFilter([](const DiskOperation& operation) {
    return operation.type == DiskOperationType::kPunchHole;
  });
  Discard(kWholeChunk);
  const Seq discard_seq = last_seq_;
  simulation_.RunFor(1s);
  while (store_->GetStats().log_used_bytes < store_.GetOptions().log_bytes / 4) {
    Write(kDataBytes - contents.size(), contents);
  }
  for (int punch_count = 0; punch_count < 4; ++punch_count) {
    drive.ReleaseHeldOperations();
    simulation_.RunFor(1s);
  }
  ASSERT_GT(replica_->GetState().checkpoint_seq, discard_seq);
  EXPECT_GT(drive.GetUsedBytes(), used_bytes - kDataBytes + 64 * kMiB);
  drive.SetFilter(nullptr);
  Restart();
  RunUntilIdle();
  EXPECT_EQ(drive.GetUsedBytes(), used_bytes - kDataBytes + contents.size());
  EXPECT_TRUE(Read(ByteRange::FromBounds(kDataBytes - kMiB - contents.size(), kDataBytes)) ==
              zeros + contents);
}

TEST_F(CostTest, RepeatedDiscardsDoNotStarveTheFreeingOfAnEarlierOne) {
  constexpr uint64_t kDataBytes = 128 * kMiB;
  const std::string zeros(kMiB, '\0');
  // Records that stay in the log make every checkpoint defer its punches.
  const std::shared_ptr<StoredReplica> other = store_.StartReplica(kOtherChunk);
  for (Seq seq = 1; seq <= 48; ++seq)
    EXPECT_OK(Await(other->GetRecordLog().Append(MakeWrite(seq, 0, zeros))));
  for (uint64_t offset = 0; offset < kGiB; offset += kTablePageSpanBytes) Write(offset, "x");
  for (uint64_t offset = 0; offset < 20 * kMaxRequestBytes; offset += kMiB) {
    Write(offset, zeros);
    if (offset % kMaxRequestBytes == 0) RunCheckpoint();
  }
  for (uint64_t offset = 0; offset < kDataBytes; offset += kMiB) Write(kGiB + offset, zeros);
  RunCheckpoint();
  bool has_freed_last_block = false;
  store_.GetDrive().SetFilter([&](const DiskOperation& operation) {
    const ByteRange last_byte{GetFileOffset(kGiB + kDataBytes - 1, BlockState::kPrimarySlot), 1};
    has_freed_last_block |=
        operation.type == DiskOperationType::kPunchHole && operation.range.Overlaps(last_byte);
    return false;
  });
  Discard({kGiB, kDataBytes});
  RunCheckpoint();
  for (uint64_t index = 20; index-- > 0;) {
    Discard(ByteRange::FromBounds(index * kMaxRequestBytes, kGiB));
    RunCheckpoint();
  }
  store_.GetDrive().SetFilter(nullptr);
  EXPECT_TRUE(has_freed_last_block);
}

}  // namespace
}  // namespace cleat
