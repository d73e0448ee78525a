#include <dirent.h>
#include <sys/resource.h>

#include <atomic>
#include <fstream>

#include "io/loop/event_loop.h"
#include "unit/io/io_test_support.h"

namespace cleat {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;

// The parameters are the parent directory, on tmpfs or on a block device, whether latency is
// injected, and IoOptions::submits_directly.
class DiskTest : public testing::TestWithParam<std::tuple<const char*, bool, bool>> {
 protected:
  static const char* GetParentDirectory() { return std::get<0>(GetParam()); }
  static bool IsEmulated() { return std::get<1>(GetParam()); }
  static bool SubmitsDirectly() { return std::get<2>(GetParam()); }

  void SetUp() override {
    OpenDisk({.disk_latency = IsEmulated() ? 1us : 0us, .submits_directly = SubmitsDirectly()});
  }
  void TearDown() override { CloseDisk(); }

  void OpenDisk(const IoOptions& options) {
    CloseDisk();
    thread_ = StartThread(options);
    thread_->RunAndWait([&] { disk_ = *thread_->OpenDisk(directory_.GetPath("a/b")); });
    file_ = *Run([&] { return disk_->Open("file", OpenMode::kCreate); });
  }

  void CloseDisk() {
    if (!thread_) return;
    thread_->RunAndWait([&] {
      file_.reset();
      disk_.reset();
    });
    thread_.reset();
  }

  template <typename Start>
  auto Run(Start start) -> decltype(start().TakeResult()) {
    return RunTaskAndWait(*thread_, start);
  }

  Status Write(uint64_t offset, const std::vector<Buffer>& buffers,
               Durability durability = Durability::kDurable) {
    return Run([&] { return file_->Write(offset, buffers, durability); });
  }

  std::string Read(ByteRange range) {
    return std::string(Run([&] { return file_->Read(range); })->view());
  }

  TemporaryDirectory directory_{GetParentDirectory()};
  std::unique_ptr<IoThread> thread_;
  std::unique_ptr<Disk> disk_;
  std::shared_ptr<File> file_;
};

TEST_P(DiskTest, BuffersAreProcessedOnceAndLeaveOnlyAnOverloadedLoop) {
  constexpr uint64_t kWriteBytes = 96 * kKiB;  // The emulated disk copies it in three parts.
  const std::unique_ptr<EventLoop> helper = *EventLoop::Start("helper", 0us);
  for (const bool is_overloaded : {true, false}) {
    std::thread::id home_id;
    thread_->RunAndWait([&] {
      auto& loop = dynamic_cast<EventLoop&>(thread_->GetRuntime().executor);
      loop.SetHelperSelector([&](uint64_t) { return helper.get(); });
      loop.SetOverloaded(is_overloaded);
      home_id = std::this_thread::get_id();
    });
    const Buffer data = MakeRandomBuffer(kWriteBytes, is_overloaded ? 1 : 2);
    std::vector<bool> offloaded_calls;
    const auto fill = [&](const Buffer& output) {
      offloaded_calls.push_back(std::this_thread::get_id() != home_id);
      std::ranges::copy(data.view(), output.data());
    };
    const Buffer output = Buffer::AllocateAligned(kWriteBytes);
    ASSERT_THAT(Run([&] { return file_->FillAndWrite(0, output, Durability::kDurable, fill); }),
                IsOk());
    for (const uint64_t bytes_past_end : {uint64_t{0}, kBlockBytes}) {
      std::string inspected;
      const auto inspect = [&](const Buffer& input) {
        offloaded_calls.push_back(std::this_thread::get_id() != home_id);
        inspected = input.view();
      };
      ASSERT_TRUE(Run([&] {
                    return file_->ReadAndInspect({0, kWriteBytes + bytes_past_end}, inspect);
                  }).ok());
      EXPECT_TRUE(inspected == std::string(data.view()) + std::string(bytes_past_end, '\0'));
    }
    EXPECT_EQ(offloaded_calls, std::vector<bool>(3, is_overloaded));
  }
}

TEST_P(DiskTest, ReadsReturnWrittenBytesAndZerosElsewhere) {
  const Buffer data = MakeRandomBuffer(2 * kBlockBytes, 1);
  const std::string zeros(kBlockBytes, '\0');
  ASSERT_THAT(Write(kBlockBytes, {data}), IsOk());
  EXPECT_TRUE(Read({0, 4 * kBlockBytes}) == zeros + std::string(data.view()) + zeros);
  EXPECT_TRUE(Read({kGiB, kBlockBytes}) == zeros);
  EXPECT_EQ(Read({0, 0}), "");
}

TEST_P(DiskTest, ReadPadsAFileOfUnalignedSize) {
  std::ofstream(directory_.GetPath("a/b/file")) << "abc";
  EXPECT_TRUE(Read({0, 2 * kBlockBytes}) == "abc" + std::string(2 * kBlockBytes - 3, '\0'));
}

TEST_P(DiskTest, WriteOfMoreBuffersThanOneSystemCallTakesIsComplete) {
  for (const Durability durability : {Durability::kDurable, Durability::kUnsynced}) {
    const Buffer data = MakeRandomBuffer(1500 * 3 * kBlockBytes, static_cast<int>(durability));
    std::vector<Buffer> buffers = {Buffer()};
    for (size_t offset = 0; offset < data.size(); offset += 3 * kBlockBytes) {
      buffers.push_back(data.Slice(offset, 3 * kBlockBytes));
    }
    ASSERT_THAT(Write(0, buffers, durability), IsOk());
    ASSERT_THAT(Run([&] { return file_->Sync(); }), IsOk());
    EXPECT_TRUE(Read({0, data.size()}) == data.view());
  }
}

TEST_P(DiskTest, ShortWriteReportsTheErrorOfItsRemainder) {
  rlimit original = {};
  ASSERT_EQ(getrlimit(RLIMIT_FSIZE, &original), 0);
  const rlimit reduced = {kBlockBytes, original.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_FSIZE, &reduced), 0);
  const Status status = Write(0, {MakeRandomBuffer(3 * kBlockBytes, 1)});
  ASSERT_EQ(setrlimit(RLIMIT_FSIZE, &original), 0);
  EXPECT_THAT(status, HasError(StatusCode::kNoSpace, "write 8192 bytes at offset 4096"));
}

TEST_P(DiskTest, MoreOperationsThanRingEntriesCompleteAfterTheirTasksAreDropped) {
  const Buffer data = MakeRandomBuffer(3000 * kBlockBytes, 1);
  thread_->RunAndWait([&] {
    for (size_t offset = 0; offset < data.size(); offset += kBlockBytes) {
      std::ignore = file_->Write(offset, {data.Slice(offset, kBlockBytes)}, Durability::kUnsynced);
    }
  });
  const auto deadline = std::chrono::steady_clock::now() + kTestTimeout;
  while (Read({0, data.size()}) != data.view()) {
    ASSERT_LT(std::chrono::steady_clock::now(), deadline);
  }
}

TEST_P(DiskTest, AllocateKeepsContentsAndPunchHoleClearsThem) {
  const Buffer data = MakeRandomBuffer(2 * kBlockBytes, 1);
  ASSERT_THAT(Write(0, {data}), IsOk());
  ASSERT_THAT(Run([&] { return file_->Allocate({0, kMiB}); }), IsOk());
  ASSERT_THAT(Run([&] { return file_->PunchHole({0, kBlockBytes}); }), IsOk());
  EXPECT_EQ(*Run([&] { return file_->GetSize(); }), kMiB);
  EXPECT_TRUE(Read({0, kBlockBytes}) == std::string(kBlockBytes, '\0'));
  EXPECT_TRUE(Read({kBlockBytes, kBlockBytes}) == data.view().substr(kBlockBytes));
}

TEST_P(DiskTest, DirectoryOperations) {
  EXPECT_EQ(fs::status(directory_.GetPath("a/b")).permissions(), fs::perms::owner_all);
  EXPECT_EQ(fs::status(directory_.GetPath("a/b/file")).permissions(),
            fs::perms::owner_read | fs::perms::owner_write);
  fs::create_directory(directory_.GetPath("a/b/subdirectory"));
  std::ofstream(directory_.GetPath("a/b/another")) << "abc";
  EXPECT_THAT(Run([&] { return disk_->Remove("file"); }), IsOk());
  EXPECT_THAT(Run([&] { return disk_->Open("file", OpenMode::kExisting); }),
              HasError(StatusCode::kNotFound, "a/b/file"));
  EXPECT_THAT(*Run([&] { return disk_->ListFiles(); }), ElementsAre("another"));
  EXPECT_THAT(Run([&] { return disk_->Remove("another"); }), IsOk());
  EXPECT_THAT(Run([&] { return disk_->Remove("another"); }),
              HasError(StatusCode::kNotFound, "another"));
  EXPECT_THAT(Run([&] { return disk_->SyncDirectory(); }), IsOk());
  thread_->RunAndWait([&] {
    EXPECT_EQ(disk_->GetSpace()->total_bytes, fs::space(GetParentDirectory()).capacity);
    std::ofstream(directory_.GetPath("a/b/regular")) << "abc";
    EXPECT_THAT(thread_->OpenDisk(directory_.GetPath("a/b/regular")),
                HasError(StatusCode::kIoError, "Not a directory"));
  });
}

TEST_P(DiskTest, InjectedLatencyDelaysEachWriteIndependently) {
  OpenDisk({.disk_latency = 5ms, .bulk_write_latency = 1h});
  Task<Status> bulk_write;
  thread_->RunAndWait([&] {
    bulk_write = file_->Write(kMiB, {MakeRandomBuffer(512 * kKiB, 1)}, Durability::kDurable);
  });
  const auto start = std::chrono::steady_clock::now();
  EXPECT_THAT(Write(0, {MakeRandomBuffer(256 * kKiB, 2)}), IsOk());
  EXPECT_GE(std::chrono::steady_clock::now() - start, 5ms + 128us);
  thread_->RunAndWait([&] { EXPECT_FALSE(std::exchange(bulk_write, {}).IsDone()); });
}

// Returns the bytes of this thread's read and write system calls. The ring's are not counted.
uint64_t CountCopiedBytes() {
  std::ifstream counters("/proc/thread-self/io");
  uint64_t total_count = 0;
  uint64_t count = 0;
  for (std::string name; counters >> name >> count;) {
    if (name == "rchar:" || name == "wchar:") total_count += count;
  }
  return total_count;
}

TEST_P(DiskTest, OnlyAnEmulatedOrDirectDiskOnTmpfsBypassesTheRing) {
  constexpr uint64_t kWriteCount = 50;
  const auto count_copied_bytes = [&] { return CallAndWait(*thread_, CountCopiedBytes); };
  const uint64_t initial_count = count_copied_bytes();
  for (uint64_t index = 0; index < kWriteCount; ++index) {
    ASSERT_THAT(Write(0, {MakeRandomBuffer(kBlockBytes, 1)}), IsOk());
  }
  EXPECT_EQ(
      count_copied_bytes() - initial_count >= kWriteCount * kBlockBytes,
      (IsEmulated() || SubmitsDirectly()) && GetParentDirectory() == std::string_view("/dev/shm"));
}

TEST_P(DiskTest, SaturatedLoopCopiesNothing) {
  thread_->RunAndWait(
      [&] { dynamic_cast<EventLoop&>(thread_->GetRuntime().executor).SetSaturated(true); });
  const uint64_t initial_count = CallAndWait(*thread_, CountCopiedBytes);
  for (size_t block_count = 1; block_count <= 60; ++block_count) {
    const Buffer data = MakeRandomBuffer(block_count * kBlockBytes, block_count);
    ASSERT_THAT(Write(0, {data}), IsOk());
    EXPECT_TRUE(Read({0, data.size()}) == data.view());
  }
  EXPECT_LT(CallAndWait(*thread_, CountCopiedBytes) - initial_count, kBlockBytes);
}

// Under ThreadSanitizer. The relaxed flag orders the threads without telling it.
TEST_P(DiskTest, DescriptorThatIsReusedAfterItsCloseIsNoDataRace) {
  std::atomic<bool> is_closed = false;
  const fs::path path = directory_.GetPath("a");
  std::jthread lister([&] {
    while (!is_closed.load(std::memory_order_relaxed)) std::this_thread::sleep_for(1ms);
    // These take every low number that is free.
    std::array<DIR*, 16> directories = {};
    for (DIR*& directory : directories) directory = opendir(path.c_str());
    for (DIR* directory : directories) EXPECT_EQ(closedir(directory), 0);
  });
  EXPECT_THAT(Run([&] { return file_->GetSize(); }), IsOk());
  CloseDisk();
  is_closed.store(true, std::memory_order_relaxed);
}

INSTANTIATE_TEST_SUITE_P(FileSystems, DiskTest,
                         testing::Combine(testing::Values("/dev/shm", "/var/tmp"), testing::Bool(),
                                          testing::Bool()));

}  // namespace
}  // namespace cleat
