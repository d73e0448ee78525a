#include <gtest/gtest.h>

#include "unit/fs/test_file_system.h"

namespace cleat::cleatfs {
namespace {

constexpr uint64_t kPageBytes = 8 * kKiB;
constexpr uint64_t kPageCount = 256;
constexpr uint64_t kFileBytes = kPageCount * kPageBytes;

class ReadAheadTest : public testing::Test {
 protected:
  ReadResult ReadPage(uint64_t index, FileHandle handle = 1) {
    return system.Run(system.writer->ReadOpenFile(handle, file, {index * kPageBytes, kPageBytes}));
  }

  // Afterwards, page 2 has been fetched.
  void StartScan() {
    ASSERT_EQ(ReadPage(0).error, 0);
    ASSERT_EQ(ReadPage(1).error, 0);
  }

  TestFileSystem system;
  const InodeNumber file = system.CreateFile("file", std::string(kFileBytes, 'a'));
  const uint64_t initial_read_count = system.storage.read_count;
};

TEST_F(ReadAheadTest, ScanThatRewritesEachPageNeedsFewVolumeReadsBesidesConfirmations) {
  const Buffer page = Buffer::CopyFrom(std::string(kPageBytes, 'b'));
  for (uint64_t index = 0; index < kPageCount; ++index) {
    ASSERT_EQ(ReadPage(index).data.view(), std::string(kPageBytes, 'a'));
    ASSERT_EQ(system.Run(system.writer->Write(file, index * kPageBytes, page)), 0);
  }
  EXPECT_LT(system.storage.read_count - initial_read_count, kPageCount + kPageCount / 10);
}

TEST_F(ReadAheadTest, RandomReadsFetchNothingElse) {
  for (const uint64_t index : {0, 20, 1, 21, 2, 22}) ASSERT_EQ(ReadPage(index).error, 0);
  system.scheduler.RunFor(1s);
  EXPECT_EQ(system.storage.read_count - initial_read_count, 6);
}

TEST_F(ReadAheadTest, ReadThatKernelSplitFetchesNothingElse) {
  for (const ByteRange part : {ByteRange{0, kMiB - 100}, ByteRange{kMiB - 100, 100}}) {
    ASSERT_EQ(system.Run(system.writer->ReadOpenFile(/*handle=*/1, file, part)).error, 0);
  }
  system.scheduler.RunFor(1s);
  EXPECT_EQ(system.storage.read_count - initial_read_count, 2);
}

TEST_F(ReadAheadTest, HandlesScanIndependently) {
  for (uint64_t index = 0; index < kPageCount / 2; ++index) {
    ASSERT_EQ(ReadPage(index, /*handle=*/1).error, 0);
    ASSERT_EQ(ReadPage(kPageCount / 2 + index, /*handle=*/2).error, 0);
  }
  EXPECT_LT(system.storage.read_count - initial_read_count, kPageCount + kPageCount / 5);
}

TEST_F(ReadAheadTest, WriteReplacesFetchedBytes) {
  StartScan();
  ASSERT_EQ(system.Run(system.writer->Write(file, 2 * kPageBytes, Buffer::CopyFrom("b"))), 0);
  EXPECT_EQ(ReadPage(2).data.view().substr(0, 2), "ba");
}

TEST_F(ReadAheadTest, PunchedHoleReplacesFetchedBytes) {
  StartScan();
  ASSERT_EQ(system.Run(system.writer->PunchHole(file, {2 * kPageBytes, kPageBytes})), 0);
  EXPECT_EQ(ReadPage(2).data.view(), std::string(kPageBytes, '\0'));
}

TEST_F(ReadAheadTest, TruncationDropsFetchedBytes) {
  StartScan();
  for (const uint64_t size_bytes : {2 * kPageBytes, 3 * kPageBytes}) {
    ASSERT_EQ(system.Run(system.writer->ChangeAttributes(file, {.size_bytes = size_bytes})), 0);
  }
  EXPECT_EQ(ReadPage(2).data.view(), std::string(kPageBytes, '\0'));
}

TEST_F(ReadAheadTest, FencedWriterReturnsNoFetchedBytes) {
  StartScan();
  system.scheduler.RunFor(ReadAhead::kMaxAge / 2);
  const FakeVolume successor(system.scheduler, system.storage, /*is_writer=*/true);
  EXPECT_EQ(ReadPage(2).error, EIO);
}

TEST_F(ReadAheadTest, FencedWriterReturnsNoFetchedBytesAfterRefusal) {
  StartScan();
  const FakeVolume successor(system.scheduler, system.storage, /*is_writer=*/true);
  EXPECT_EQ(ReadPage(100).error, EIO);
  EXPECT_EQ(ReadPage(2).error, EIO);
}

}  // namespace
}  // namespace cleat::cleatfs
