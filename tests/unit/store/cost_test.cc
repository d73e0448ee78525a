// Disk operations per record. They are counts on a simulated disk, not speeds.

#include <fmt/format.h>

#include "store/block_table.h"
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

// Each replica has a few records per checkpoint, and its first one creates its image.
TEST_F(CostTest, CheckpointsOfManyChunksKeepUpOnSlowDisk) {
  constexpr uint64_t kReplicaCount = 170;
  constexpr uint64_t kWriteCount = 24000;
  constexpr uint64_t kPageBytes = 16 * kKiB;
  std::vector<std::shared_ptr<StoredReplica>> replicas;
  replicas.reserve(kReplicaCount);
  for (uint64_t index = 0; index < kReplicaCount; ++index) {
    replicas.push_back(store_.StartReplica({VolumeId{8}, index}));
    replicas.back()->SetStableSeq(kWriteCount);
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
    std::ignore = replicas[index % kReplicaCount]->Append(record);
    simulation_.RunFor(167us);
    max_used_bytes = std::max(max_used_bytes, store_->GetStats().log_used_bytes);
  }
  RunUntilIdle();
  fmt::print("at most {} MiB of log in use; {} syncs\n", max_used_bytes / kMiB, sync_count);
  EXPECT_LT(max_used_bytes, 72 * kMiB);
  EXPECT_LT(sync_count, kWriteCount / 13);
}

}  // namespace
}  // namespace cleat
