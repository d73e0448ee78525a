#include "fs/mount.h"

#include <gtest/gtest.h>

#include "unit/fs/test_file_system.h"

namespace cleat::cleatfs {
namespace {

class MountTest : public testing::Test, public TestFileSystem {
 protected:
  using TestFileSystem::Run;

  std::unique_ptr<Mount> OpenMount(AccessMode mode, uint64_t cache_bytes = kDefaultCacheBytes) {
    const auto open_volume = [this](AccessMode volume_mode) { return OpenVolume(volume_mode); };
    return *Run(Mount::Open(open_volume, clock, mode, cache_bytes));
  }

  Task<Result<std::unique_ptr<Volume>>> OpenVolume(AccessMode mode) {
    CLEAT_CO_RETURN_IF_ERROR(open_status_);
    if (open_delay_ > 0s) co_await Sleep(clock, open_delay_);
    auto volume = std::make_unique<FakeVolume>(scheduler, storage, mode == AccessMode::kWriter);
    if (mode == AccessMode::kWriter) co_await Sleep(clock, writer_open_time_);
    co_return std::move(volume);
  }

  // Reads the file in pages, and returns the number of volume reads.
  uint64_t ScanFile(Mount& mount) {
    const uint64_t read_count = storage.read_count;
    for (uint64_t offset = 0; offset < contents_.size(); offset += 8 * kKiB) {
      EXPECT_TRUE(Run(mount.Read(file_, {offset, 8 * kKiB})).data.view() ==
                  contents_.substr(offset, 8 * kKiB));
    }
    return storage.read_count - read_count;
  }

  void RemoveFile() {
    ASSERT_EQ(Run(primary_->GetWriter()->Remove({kRootInode, "file"}, /*is_directory=*/false)), 0);
    scheduler.RunFor(10s);
  }

  Task<> RepeatSizeRequests(bool allocates) {
    while (true) {
      if (allocates) {
        EXPECT_EQ(co_await primary_->GetWriter()->Allocate(file_, {0, 5 * kMiB}, true), ENOSPC);
      } else {
        co_await primary_->GetUsage();
      }
      co_await Sleep(clock, 1ms);
    }
  }

  bool HasFile() const { return primary_->GetMetadata().FindInode(file_) != nullptr; }

  Status open_status_;
  Duration open_delay_{};  // Before the fence.
  Duration writer_open_time_ = kCacheLeaseDuration;
  const std::string contents_ = std::string(2 * kMiB, 'a');
  const InodeNumber file_ = CreateFile("file", contents_);
  std::unique_ptr<Mount> primary_ = OpenMount(AccessMode::kWriter);
  std::unique_ptr<Mount> replica_ = OpenMount(AccessMode::kReader);
};

TEST_F(MountTest, OpenFileOutlivesItsNameAndTheWriter) {
  ASSERT_EQ(Run(replica_->OpenFile(file_, /*is_read_write=*/false)), 0);
  RemoveFile();
  primary_ = OpenMount(AccessMode::kWriter);
  scheduler.RunFor(1min);
  ScanFile(*replica_);
  replica_->CloseFile(file_, /*is_read_write=*/false);
  scheduler.RunFor(5s);
  EXPECT_FALSE(HasFile());
}

TEST_F(MountTest, DeadReaderKeepsFileUntilCompleteListLacksIt) {
  replica_.reset();
  RemoveFile();
  storage.reader_states.clear();
  storage.knows_all_readers = false;
  scheduler.RunFor(5s);
  EXPECT_TRUE(HasFile());
  storage.knows_all_readers = true;
  scheduler.RunFor(5s);
  EXPECT_FALSE(HasFile());
}

TEST_F(MountTest, WriterWithoutSpaceTakesThatOfReadersFile) {
  ASSERT_EQ(Run(replica_->OpenFile(file_, /*is_read_write=*/false)), 0);
  RemoveFile();
  ASSERT_EQ(Run(primary_->GetWriter()->Create({kRootInode, "new"}, {.mode = S_IFREG})), 0);
  const Buffer data = Buffer::CopyFrom(std::string(3 * kMiB, 'b'));
  ASSERT_EQ(Run(primary_->GetWriter()->Write(file_ + 1, 0, data)), 0);
  EXPECT_EQ(Run(replica_->Read(file_, {0, 1})).error, ESTALE);
}

// K1340.
TEST_F(MountTest, DeletedFileIsKeptForReaderOnceClusterHasSpaceAgain) {
  ASSERT_EQ(Run(replica_->OpenFile(file_, /*is_read_write=*/false)), 0);
  storage.reports_full = true;
  scheduler.RunUntilDone(primary_->GetWriter()->FindFullChunks());
  scheduler.RunFor(5s);
  storage.reports_full = false;
  scheduler.RunFor(2s);
  RemoveFile();
  EXPECT_EQ(Run(replica_->Read(file_, {0, 1})).data.view(), "a");
}

TEST_F(MountTest, ReadWriteOpenWaitsForEveryReturnedWrite) {
  Writer& primary = *primary_->GetWriter();
  ASSERT_TRUE(Run(primary.RequestWriteBehind()).ok());
  ASSERT_TRUE(primary.MayWriteBehind());
  ASSERT_EQ(Run(replica_->ConfirmMetadata()), 0);
  storage.full_range = primary.GetMetadata().GetInode(file_).extents.FindExtents()[0].volume_range;
  ASSERT_EQ(Run(primary.Write(file_, 0, Buffer::CopyFrom("b"))), 0);
  EXPECT_EQ(Run(replica_->OpenFile(file_, /*is_read_write=*/true)), EROFS);
  EXPECT_FALSE(primary.MayWriteBehind());
  storage.full_range = {};
  ASSERT_EQ(Run(replica_->OpenFile(file_, /*is_read_write=*/true)), 0);
  EXPECT_EQ(Run(replica_->Read(file_, {0, 1})).data.view(), "b");
  scheduler.RunFor(1min);
  EXPECT_FALSE(primary.MayWriteBehind());
  replica_->CloseFile(file_, /*is_read_write=*/true);
  scheduler.RunFor(1min);
  EXPECT_TRUE(primary.MayWriteBehind());
  ASSERT_TRUE(Run(primary_->Close(30s)).ok());
  primary_.reset();
  EXPECT_EQ(Run(replica_->OpenFile(file_, /*is_read_write=*/true)), 0);
}

TEST_F(MountTest, ReaderIsRefusedBesideWriterThatHasMissedItsState) {
  ASSERT_EQ(Run(replica_->OpenFile(file_, /*is_read_write=*/true)), 0);
  ASSERT_TRUE(Run(primary_->GetWriter()->RequestWriteBehind()).ok());
  ASSERT_TRUE(primary_->GetWriter()->MayWriteBehind());
  primary_.reset();
  EXPECT_EQ(Run(replica_->Read(file_, {0, 1})).error, EROFS);
  EXPECT_EQ(Run(replica_->ConfirmMetadata()), EROFS);
  ASSERT_TRUE(Run(replica_->Promote()).ok());
  ScanFile(*replica_);
}

TEST_F(MountTest, ReadWriteOpenIsRefusedBesideWriterThatDeclaresNoMode) {
  FakeVolume volume(scheduler, storage, /*is_writer=*/true);
  ASSERT_TRUE(
      Run(FormatVolume(volume, {.file_system_id = 2, .region_bytes = kMinRegionBytes})).ok());
  RestartWriter();  // Serves no readers, as in release 0.2.0.
  const InodeNumber file = CreateFile("file", "data");
  replica_ = OpenMount(AccessMode::kReader);
  EXPECT_EQ(Run(replica_->OpenFile(file, /*is_read_write=*/true)), EROFS);
  primary_ = OpenMount(AccessMode::kWriter);
  EXPECT_EQ(Run(replica_->OpenFile(file, /*is_read_write=*/true)), 0);
}

TEST_F(MountTest, ReadWriteFileIsReadAfterFenceWithoutWriter) {
  scheduler.RunFor(1s);
  ++storage.writer_epoch;  // As after a failed open, an import or a metadata restore.
  ASSERT_EQ(Run(replica_->OpenFile(file_, /*is_read_write=*/true)), 0);
  Task<ReadResult> read = replica_->Read(file_, {0, 1});
  scheduler.RunFor(1s);
  ASSERT_TRUE(read.IsDone());
  EXPECT_EQ(read.TakeResult().data.view(), "a");
}

TEST_F(MountTest, ReadWriteFileIsReadInCloneOfWriterThatWroteBehind) {
  ASSERT_TRUE(Run(primary_->GetWriter()->RequestWriteBehind()).ok());
  primary_.reset();
  storage.writer_epoch = 0;
  replica_ = OpenMount(AccessMode::kReader);
  ASSERT_EQ(Run(replica_->OpenFile(file_, /*is_read_write=*/true)), 0);
  EXPECT_EQ(Run(replica_->Read(file_, {0, 1})).data.view(), "a");
}

TEST_F(MountTest, ReaderOpensFileAndIsPromotedAfterFenceWithoutWriter) {
  scheduler.RunFor(1s);
  ++storage.writer_epoch;  // As after a metadata restore.
  ASSERT_EQ(Run(replica_->ConfirmMetadata()), 0);
  ASSERT_EQ(Run(replica_->OpenFile(file_, /*is_read_write=*/true)), 0);
  Task<ReadResult> read = replica_->Read(file_, {0, 1});
  ASSERT_TRUE(Run(replica_->Promote()).ok());
  EXPECT_EQ(Run(std::move(read)).data.view(), "a");
}

TEST_F(MountTest, ReadWriteFileGetsNoErrorDuringSlowPromotionOfOtherReader) {
  writer_open_time_ = kDefaultRequestTimeout;
  const std::unique_ptr<Mount> standby = OpenMount(AccessMode::kReader);
  ASSERT_EQ(Run(replica_->OpenFile(file_, /*is_read_write=*/true)), 0);
  Task<Status> promotion = standby->Promote();
  while (promotion.IsRunning()) ScanFile(*replica_);
  EXPECT_TRUE(promotion.TakeResult().ok());
}

TEST_F(MountTest, PromotionKeepsDeletedOpenFileAndCallsInProgress) {
  ASSERT_EQ(Run(replica_->OpenFile(file_, /*is_read_write=*/true)), 0);
  RemoveFile();
  std::vector<Task<ReadResult>> reads;
  std::vector<Task<Errno>> confirmations;
  Task<Status> promotion = replica_->Promote();
  for (; promotion.IsRunning(); scheduler.RunFor(200us)) {
    reads.push_back(replica_->Read(file_, {0, 1}));
    confirmations.push_back(replica_->ConfirmMetadata());
  }
  ASSERT_TRUE(promotion.TakeResult().ok());
  scheduler.RunFor(10s);
  for (Task<ReadResult>& read : reads) EXPECT_EQ(read.TakeResult().data.view(), "a");
  for (Task<Errno>& confirmation : confirmations) EXPECT_EQ(confirmation.TakeResult(), 0);
  ScanFile(*replica_);
  replica_->CloseFile(file_, /*is_read_write=*/true);
  scheduler.RunFor(5s);
  EXPECT_EQ(replica_->GetMetadata().FindInode(file_), nullptr);
}

TEST_F(MountTest, FailedPromotionLeavesReader) {
  open_status_ = Status(StatusCode::kPermissionDenied);
  EXPECT_EQ(Run(replica_->Promote()).code(), StatusCode::kPermissionDenied);
  EXPECT_EQ(replica_->GetWriter(), nullptr);
  ScanFile(*replica_);
}

TEST_F(MountTest, PromotionEndsWithItsCallerOrItsTimeout) {
  open_delay_ = 2 * kPromotionTimeout;
  bool is_abandoned = false;
  Task<Status> abandoned = replica_->Promote([&] { return is_abandoned; });
  Task<Status> destroyed = replica_->Promote();
  Task<Status> waiting = replica_->Promote();
  scheduler.RunFor(1s);
  is_abandoned = true;
  scheduler.RunFor(1s);
  destroyed = {};
  ASSERT_TRUE(abandoned.IsDone());
  EXPECT_EQ(abandoned.TakeResult().code(), StatusCode::kCancelled);
  scheduler.RunFor(kPromotionTimeout - 1s);
  ASSERT_TRUE(waiting.IsDone());
  EXPECT_EQ(waiting.TakeResult().code(), StatusCode::kTimeout);
  scheduler.RunFor(4 * open_delay_);
  EXPECT_EQ(replica_->GetWriter(), nullptr);
  EXPECT_TRUE(Run(primary_->GetWriter()->CheckNotFenced()).ok());
}

// Starts to format the volume shortly before a writer's open.
struct ConcurrentFormat {
  Task<Result<std::unique_ptr<Volume>>> OpenVolume(AccessMode mode) {
    Scheduler& scheduler = system.scheduler;
    if (mode == AccessMode::kWriter) {
      volume = std::make_unique<FakeVolume>(scheduler, system.storage, /*is_writer=*/true);
      result = FormatVolume(*volume, {.file_system_id = 0, .region_bytes = kMinRegionBytes});
      co_await scheduler.Sleep(scheduler.GetRandom().DrawLogUniformDuration({10us, 20ms}));
    }
    co_return std::make_unique<FakeVolume>(scheduler, system.storage, mode == AccessMode::kWriter);
  }

  TestFileSystem& system;
  std::unique_ptr<FakeVolume> volume;
  Task<Status> result;
};

TEST_F(MountTest, PromotionBesideFormatLeavesNoWriterOfErasedFiles) {
  std::set<bool> outcomes;
  for (uint64_t seed = 1; seed <= 200; ++seed) {
    TestFileSystem system(seed);
    const InodeNumber file = system.CreateFile("file", "data");
    ConcurrentFormat format{system};
    const auto open_volume = std::bind_front(&ConcurrentFormat::OpenVolume, &format);
    const auto mount = *system.Run(Mount::Open(open_volume, system.clock, AccessMode::kReader));
    const bool is_promoted = system.Run(mount->Promote()).ok();
    const bool is_formatted = system.Run(std::move(format.result)).ok();
    outcomes.insert(is_promoted);
    if (!is_promoted) continue;
    EXPECT_FALSE(is_formatted);
    const auto new_reader = system.Run(Reader::Open(system.reader_volume, system.clock));
    ASSERT_TRUE(new_reader.ok());
    EXPECT_EQ(system.ReadFile(**new_reader, file), "data");
  }
  EXPECT_EQ(outcomes.size(), 2);
}

TEST_F(MountTest, ReaderWithoutControllerFollowsNoOtherHistory) {
  RestartWriter();
  const std::string earlier_bytes = storage.bytes;
  const InodeNumber file = CreateFile("lost", "lost");
  ASSERT_EQ(Run(replica_->ConfirmMetadata()), 0);
  storage.answers_recovery_checks = false;
  storage.bytes = earlier_bytes;
  storage.recovery_epoch = ++storage.writer_epoch;
  RestartWriter();
  ASSERT_EQ(CreateFile("next", "next"), file);  // Its entries have the lengths of the lost ones.
  Task<ReadResult> read = replica_->Read(file, {0, kKiB});
  scheduler.RunFor(1min);
  ASSERT_TRUE(read.IsRunning());
  storage.answers_recovery_checks = true;
  EXPECT_EQ(Run(std::move(read)).error, EIO);
}

TEST_F(MountTest, SizeRequestsHaveBoundedRate) {
  for (const bool allocates : {false, true}) {
    storage.size_request_count = 0;
    std::vector<Task<>> callers(8);
    for (Task<>& caller : callers) caller = RepeatSizeRequests(allocates);
    scheduler.RunFor(10s);
    EXPECT_LT(storage.size_request_count, 250);
  }
  storage.bytes.resize(8 * kMiB);
  EXPECT_EQ(Run(primary_->GetWriter()->Allocate(file_, {0, 5 * kMiB}, true)), 0);
  scheduler.RunFor(100ms);
  storage.bytes.resize(16 * kMiB);
  EXPECT_GT(Run(primary_->GetUsage()).total_bytes, 8 * kMiB);
}

TEST_F(MountTest, FencedWriterDoesNotAnswerFromCache) {
  ScanFile(*primary_);
  ASSERT_TRUE(Run(replica_->Promote()).ok());
  EXPECT_EQ(Run(primary_->Read(file_, {0, 8 * kKiB})).error, EIO);
  EXPECT_EQ(Run(primary_->Promote()).code(), StatusCode::kFenced);
}

TEST_F(MountTest, ScanReadsAheadWithinCacheSize) {
  EXPECT_LT(ScanFile(*primary_), 32);
  EXPECT_LE(ScanFile(*primary_), 1);  // The lease.
  primary_ = OpenMount(AccessMode::kWriter, kMiB);
  ScanFile(*primary_);
  EXPECT_GE(ScanFile(*primary_), 4);
}

}  // namespace
}  // namespace cleat::cleatfs
