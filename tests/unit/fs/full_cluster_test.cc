// The journal's use of the reserve of full disks.

#include <gtest/gtest.h>

#include "unit/fs/test_file_system.h"

namespace cleat::cleatfs {
namespace {

constexpr int kMaxAttemptCount = 10'000;

// A write to the journal's chunk has lacked space, and writes now use the reserve.
class FullClusterTest : public testing::Test {
 protected:
  FullClusterTest() {
    storage_.full_range = {0, storage_.bytes.size()};
    storage_.reports_full = true;
    CLEAT_CHECK(CreateEmptyFile("first") == 0);
    system_.scheduler.RunFor(1s);
    storage_.full_range = {};
  }

  Errno CreateEmptyFile(const std::string& name) {
    return system_.Run(writer_.Create({kRootInode, name}, {.mode = S_IFREG}));
  }
  Errno RemoveFile(const std::string& name) {
    return system_.Run(writer_.Remove({kRootInode, name}, /*is_directory=*/false));
  }
  Errno ChangeAttributes(const AttributeChanges& changes) {
    return system_.Run(writer_.ChangeAttributes(file_, changes));
  }
  Errno RenameFile(const std::string& source, const std::string& target) {
    return system_.Run(writer_.Rename({kRootInode, source}, {kRootInode, target}, true));
  }

  // Expects `change` to succeed at least 100 times, and then to fail with ENOSPC.
  void RepeatUntilRefused(const std::function<Errno(int)>& change) {
    for (int index = 0; index < kMaxAttemptCount; ++index) {
      if (const Errno error = change(index)) {
        EXPECT_EQ(error, ENOSPC);
        EXPECT_GE(index, 100);
        return;
      }
      ASSERT_TRUE(system_.Run(writer_.SyncAll()).ok());
    }
    ADD_FAILURE() << "the journal accepted " << kMaxAttemptCount << " changes";
  }
  void UseUpReserveShare() {
    RepeatUntilRefused([&](int) { return ChangeAttributes({.access_time_ns = 1}); });
  }

  TestFileSystem system_{/*seed=*/1, /*volume_bytes=*/20 * kMiB, /*region_bytes=*/8 * kMiB};
  FakeStorage& storage_ = system_.storage;
  Writer& writer_ = *system_.writer;
  const InodeNumber file_ = system_.CreateFile("file", "contents");
};

TEST_F(FullClusterTest, RefusesRepeatedCreations) {
  RepeatUntilRefused([&](int) {
    const Errno error = CreateEmptyFile("temporary");
    return error != 0 ? error : RemoveFile("temporary");
  });
}

TEST_F(FullClusterTest, RefusesRepeatedLinks) {
  RepeatUntilRefused([&](int) {
    const Errno error = system_.Run(writer_.Link({kRootInode, "link"}, file_));
    return error != 0 ? error : RemoveFile("link");
  });
}

TEST_F(FullClusterTest, RefusesRepeatedRenames) {
  RepeatUntilRefused([&](int index) {
    return index % 2 == 0 ? RenameFile("file", "other") : RenameFile("other", "file");
  });
}

TEST_F(FullClusterTest, RefusesRepeatedModeChanges) {
  RepeatUntilRefused(
      [&](int index) { return ChangeAttributes({.permissions = index % 2 == 0 ? 0600 : 0400}); });
}

TEST_F(FullClusterTest, RefusesRepeatedAllocations) {
  RepeatUntilRefused([&](int) {
    const Errno error = system_.Run(writer_.Allocate(file_, {0, 4 * kKiB}, /*keep_size=*/false));
    return error != 0 ? error : ChangeAttributes({.size_bytes = 0});
  });
}

TEST_F(FullClusterTest, AcceptsChangesThatFreeSpace) {
  UseUpReserveShare();
  EXPECT_EQ(ChangeAttributes({.size_bytes = 100}), ENOSPC);
  EXPECT_EQ(ChangeAttributes({.permissions = 0600}), 0);
  EXPECT_EQ(ChangeAttributes({.size_bytes = 4}), 0);
  EXPECT_EQ(system_.Run(writer_.PunchHole(file_, {0, 2})), 0);
  EXPECT_EQ(RenameFile("first", "file"), 0);
  EXPECT_EQ(RemoveFile("file"), 0);
  EXPECT_TRUE(system_.Run(writer_.SyncAll()).ok());
}

TEST_F(FullClusterTest, AcceptsFirstChangeAfterSpaceIsFreed) {
  UseUpReserveShare();
  EXPECT_EQ(CreateEmptyFile("new"), ENOSPC);
  storage_.reports_full = false;
  EXPECT_EQ(CreateEmptyFile("new"), 0);
  EXPECT_EQ(system_.Run(writer_.Write(file_, 0, Buffer::CopyFrom("changed!"))), 0);
  EXPECT_EQ(system_.ReadFile(writer_, file_), "changed!");
}

// K1077. Counts the blocks of the journal's regions that were ever written.
class JournalGrowthTest : public testing::Test {
 protected:
  void RestartWriterOnFullCluster() {
    system_.storage.reports_full = true;
    system_.RestartWriter();
    system_.scheduler.RunUntilDone(system_.writer->FindFullChunks());
  }

  uint64_t CountJournalBytes() {
    const std::string_view regions(system_.storage.bytes.data(),
                                   system_.GetSuperblock().GetDataOffset());
    uint64_t byte_count = 0;
    for (uint64_t offset = 0; offset < regions.size(); offset += 4 * kKiB) {
      const bool is_hole = regions.substr(offset, 4 * kKiB).find_first_not_of('\0') == regions.npos;
      byte_count += is_hole ? 0 : 4 * kKiB;
    }
    return byte_count;
  }

  void CheckSyncedHolePunches() {
    RestartWriterOnFullCluster();
    const uint64_t initial_bytes = CountJournalBytes();
    for (int index = 0; index < 20'000; ++index) {
      ASSERT_EQ(system_.Run(system_.writer->PunchHole(file_, {0, 2})), 0);
      ASSERT_EQ(system_.Run(system_.writer->SyncWithTimes(file_)), 0);
    }
    EXPECT_LT(CountJournalBytes() - initial_bytes, kMiB) << "the journal uses up the reserve";
    system_.RestartWriter();
    EXPECT_EQ(system_.ReadFile(*system_.writer, file_), std::string("\0\0ntents", 8));
  }

  void CreateLongLinks(int count) {
    for (int index = 0; index < count; ++index) {
      const NewInode link{.mode = S_IFLNK, .symlink_target = std::string(4000, 't')};
      ASSERT_EQ(system_.Run(system_.writer->Create({kRootInode, std::to_string(index)}, link)), 0);
    }
    ASSERT_TRUE(system_.Run(system_.writer->SyncAll()).ok());
  }

  TestFileSystem system_{/*seed=*/1, /*volume_bytes=*/36 * kMiB, /*region_bytes=*/16 * kMiB};
  const InodeNumber file_ = system_.CreateFile("file", "contents");
};

TEST_F(JournalGrowthTest, SyncedHolePunchesReuseTheRegions) { CheckSyncedHolePunches(); }

TEST_F(JournalGrowthTest, SuccessiveWritersReuseTheRegions) {
  CreateLongLinks(20);
  int64_t access_time_ns = 0;
  for (int writer_index = 0; writer_index < 20; ++writer_index) {
    RestartWriterOnFullCluster();
    ASSERT_TRUE(writer_index == 0 ||
                system_.writer->GetMetadata().GetInode(file_).attributes.access_time_ns ==
                    access_time_ns - 1);
    while (system_.Run(system_.writer->ChangeAttributes(
               file_, {.access_time_ns = ++access_time_ns})) == 0) {
      ASSERT_LT(access_time_ns, 100'000);
      ASSERT_TRUE(system_.Run(system_.writer->SyncAll()).ok());
    }
  }
  EXPECT_LT(CountJournalBytes(), kMiB);
}

// tests/simulation/open_bugs.txt runs it as an expected failure.
TEST_F(JournalGrowthTest, DISABLED_SyncedHolePunchesBesideLargeMetadata) {
  CreateLongLinks(1100);
  CheckSyncedHolePunches();
}

}  // namespace
}  // namespace cleat::cleatfs
