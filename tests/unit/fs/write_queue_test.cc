// The limits of the WriteQueue on a volume whose chunks do not answer.

#include "fs/write_queue.h"

#include <gtest/gtest.h>

#include "base/product_limits.h"
#include "support/pending_volume.h"
#include "unit/fs/fake_volume.h"

namespace cleat::cleatfs {
namespace {

class WriteQueueTest : public testing::Test {
 protected:
  WriteQueueTest() { volume.write_behind_bytes = 0; }

  // Starts writes of `length` bytes, each for a new inode, while the queue has capacity. Returns
  // their total size.
  uint64_t FillChunk(uint64_t chunk_index, uint64_t length, bool is_commit) {
    const Buffer data = Buffer::CopyFrom(std::string(length, 'a'));
    for (uint64_t total_bytes = 0;; total_bytes += length) {
      const ByteRange range = {chunk_index * kChunkBytes + total_bytes, length};
      const auto find_targets = [range] { return std::vector<Extent>{{0, range}}; };
      if (!queue.HasCapacity(++last_inode, is_commit, find_targets)) return total_bytes;
      queue.StartWrite(range.offset, data, {.inode = last_inode});
    }
  }

  Scheduler scheduler{/*seed=*/1};
  SchedulerClock clock{scheduler};
  PendingVolume volume;
  DataCache cache{/*capacity_bytes=*/0};
  WriteQueue queue{volume, clock, cache};
  InodeNumber last_inode = 0;
};

// K1306.
TEST_F(WriteQueueTest, ChunkAtItsLimitDeniesOtherChunksOnlyTheReserves) {
  EXPECT_EQ(FillChunk(1, kMiB, /*is_commit=*/false), 2 * kMiB);
  EXPECT_EQ(FillChunk(2, kMiB, /*is_commit=*/false), kMiB);
}

TEST_F(WriteQueueTest, CommitsToOneChunkBlockNeitherOtherCommitsNorChangesWithoutPayload) {
  EXPECT_EQ(FillChunk(1, 128 * kKiB, /*is_commit=*/true), 4 * kMiB);
  EXPECT_EQ(FillChunk(2, 128 * kKiB, /*is_commit=*/true), kMiB);
  EXPECT_TRUE(
      queue.HasCapacity(++last_inode, /*is_commit=*/true, [] { return std::vector<Extent>(); }));
}

}  // namespace
}  // namespace cleat::cleatfs
