// Discards that zero a file's new extents or return free space, and what waits for them.

#include <gtest/gtest.h>

#include "base/product_limits.h"
#include "unit/fs/test_file_system.h"

namespace cleat::cleatfs {
namespace {

constexpr uint64_t kFragmentCount = 100;
constexpr uint64_t kFragmentedBytes = kFragmentCount * kExtentAlignmentBytes;

// The free space starts with kFragmentCount gaps that hold old data, and whose discards never end.
struct FragmentedFileSystem : TestFileSystem {
  FragmentedFileSystem() : TestFileSystem(/*seed=*/1, /*volume_bytes=*/32 * kMiB, kMiB) {
    for (uint64_t index = 0; index < 2 * kFragmentCount; ++index) {
      CreateFile(std::to_string(index), "x");
    }
    for (uint64_t index = 0; index < 2 * kFragmentCount; index += 2) {
      CLEAT_CHECK(Run(writer->Remove({kRootInode, std::to_string(index)}, false)) == 0);
    }
    scheduler.RunFor(1s);
    const uint64_t offset = GetSuperblock().GetDataOffset() + kExtentAlignmentBytes;
    storage.bytes.replace(offset, 2 * kFragmentedBytes, 2 * kFragmentedBytes, 'x');
    storage.full_range = {offset, 2 * kFragmentedBytes};
  }

  InodeNumber log = CreateFile("log", "a");
  InodeNumber table = CreateFile("table", "");
};

TEST(DiscardSchedulerTest, StalledQueueStopsNeitherOtherChunkNorOtherFile) {
  DiscardScheduler scheduler;
  Condition completed;
  size_t sent_count = 0;
  const auto send = [&] {
    ++sent_count;
    return completed.Wait();
  };
  for (uint64_t offset = 0; offset < 1000; ++offset) scheduler.AddDiscard(2, {offset, 1}, send);
  EXPECT_EQ(sent_count, 64);
  scheduler.AddDiscard(2, {kChunkBytes, 1}, send);
  scheduler.AddDiscard(3, {0, 1}, send);
  EXPECT_EQ(sent_count, 66);
  do {
    completed.NotifyAll();
  } while (RunReadyTasks());
  EXPECT_EQ(sent_count, 1002);
}

TEST(DiscardTest, StalledDeletionsDelayNeitherAllocationNorSync) {
  FragmentedFileSystem system;
  for (uint64_t index = 1; index < 2 * kFragmentCount; index += 2) {
    ASSERT_EQ(system.Run(system.writer->Remove({kRootInode, std::to_string(index)}, false)), 0);
  }
  system.scheduler.RunFor(1s);
  const Task<Errno> allocation = system.writer->Allocate(system.log, {0, 3}, /*keep_size=*/false);
  const Task<Status> sync = system.writer->SyncAll();
  system.scheduler.RunFor(1s);
  EXPECT_TRUE(sync.IsDone());
  EXPECT_EQ(system.ReadFile(*system.reader, system.log), std::string("a\0\0", 3));
}

TEST(DiscardTest, LargeZeroingDelaysOnlyItsFile) {
  FragmentedFileSystem system;
  const Task<Errno> allocation =
      system.writer->Allocate(system.table, {0, kFragmentedBytes}, /*keep_size=*/false);
  const Task<Errno> write = system.writer->Write(system.table, 0, Buffer::CopyFrom("t"));
  const Task<Errno> append = system.writer->Write(system.log, 1, Buffer::CopyFrom("b"));
  system.scheduler.RunFor(1s);
  EXPECT_EQ(system.ReadFile(*system.reader, system.log), "ab");
  EXPECT_TRUE(system.ReadFile(*system.reader, system.table).empty());
  system.storage.full_range = {};
  system.scheduler.RunFor(5s);
  EXPECT_TRUE(system.ReadFile(*system.reader, system.table) ==
              "t" + std::string(kFragmentedBytes - 1, '\0'));
}

TEST(DiscardTest, CancelledAllocationFreesItsExtents) {
  FragmentedFileSystem system;
  const ByteRange range = {0, system.Run(system.writer->GetUsage()).free_bytes};
  EXPECT_TRUE(system.writer->Allocate(system.table, range, /*keep_size=*/false).IsRunning());
  system.storage.full_range = {};
  const std::string contents(kFragmentedBytes, 'n');
  const InodeNumber file = system.CreateFile("file", contents);
  EXPECT_EQ(system.Run(system.writer->Allocate(file, range, /*keep_size=*/true)), 0);
  system.scheduler.RunFor(5s);
  EXPECT_TRUE(system.ReadFile(*system.reader, file) == contents);
}

TEST(DiscardTest, FencedTrimIsNoFailure) {
  FragmentedFileSystem system;
  const Task<> trim = system.writer->TrimFreeSpace();
  system.scheduler.RunFor(1s);
  const FakeVolume successor(system.scheduler, system.storage, /*is_writer=*/true);
  system.scheduler.RunFor(1s);
  EXPECT_TRUE(system.Run(system.writer->Close()).ok());
}

TEST(DiscardTest, TrimIsPaced) {
  FragmentedFileSystem system;
  system.storage.full_range = {};
  const uint64_t initial_count = system.storage.write_count;
  const Task<> trim = system.writer->TrimFreeSpace();
  system.scheduler.RunFor(1s);
  EXPECT_LE(system.storage.write_count - initial_count, 50);
  system.writer->StopTrimPacing();
  system.scheduler.RunFor(1s);
  EXPECT_TRUE(trim.IsDone());
}

}  // namespace
}  // namespace cleat::cleatfs
