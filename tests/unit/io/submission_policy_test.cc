#include "io/disk/submission_policy.h"

#include <linux/magic.h>
#include <sys/sysmacros.h>

#include <fstream>

#include "unit/io/io_test_support.h"

namespace cleat {
namespace {

constexpr Instant kSubmissionTime = Instant(1h);

TEST(SubmissionPolicyTest, Ext4BlocksUnlessItJournalsNoTimestamps) {
  const TemporaryDirectory root;
  const auto write_file = [&](const std::string& name, const std::string& contents) {
    std::filesystem::create_directories(root.GetPath(name).parent_path());
    std::ofstream(root.GetPath(name)) << contents;
  };
  const auto detect_transfers = [&](int64_t type) {
    return DetectNonBlockingTransfers(type, makedev(8, 1), root.GetPath(""));
  };
  EXPECT_EQ(detect_transfers(XFS_SUPER_MAGIC), NonBlockingTransfers::kAll);
  EXPECT_EQ(detect_transfers(BTRFS_SUPER_MAGIC), NonBlockingTransfers::kNone);
  EXPECT_EQ(detect_transfers(EXT4_SUPER_MAGIC), NonBlockingTransfers::kNone);

  std::filesystem::create_directories(root.GetPath("sys/dev/block"));
  std::filesystem::create_symlink("../../devices/sda/sda1", root.GetPath("sys/dev/block/8:1"));
  write_file("sys/fs/ext4/sda1/journal_task", "<none>\n");
  EXPECT_EQ(detect_transfers(EXT4_SUPER_MAGIC), NonBlockingTransfers::kDurableWrites);

  write_file("sys/fs/ext4/sda1/journal_task", "312\n");
  const std::string mounts =
      "20 1 8:11 / / rw,relatime - ext4 /dev/sda11 rw,lazytime\n"
      "21 20 8:1 / /a,lazytime,b rw,relatime shared:1 - ext4 /dev/sda1 rw";
  write_file("proc/self/mountinfo", mounts + "\n");
  EXPECT_EQ(detect_transfers(EXT4_SUPER_MAGIC), NonBlockingTransfers::kNone);
  write_file("proc/self/mountinfo", mounts + ",lazytime\n");
  EXPECT_EQ(detect_transfers(EXT4_SUPER_MAGIC), NonBlockingTransfers::kDurableWrites);
}

TEST(SubmissionPolicyTest, Ext4SubmitsOnlyDurableWritesOfARecentlyUsedFile) {
  SubmissionPolicy policy(NonBlockingTransfers::kDurableWrites);
  EXPECT_TRUE(policy.StartTransfer(kSubmissionTime, true, kSubmissionTime - 1s));
  EXPECT_FALSE(policy.StartTransfer(kSubmissionTime, false, kSubmissionTime));
  EXPECT_FALSE(policy.StartTransfer(kSubmissionTime, true, kSubmissionTime - 2s));
  EXPECT_FALSE(SubmissionPolicy(NonBlockingTransfers::kNone)
                   .StartTransfer(kSubmissionTime, true, kSubmissionTime));
}

TEST(SubmissionPolicyTest, IdleStalledOrFullDiskUsesWorkers) {
  SubmissionPolicy policy(NonBlockingTransfers::kAll);
  Instant now = kSubmissionTime;
  const auto start_read = [&] { return policy.StartTransfer(now, false, Instant::min()); };
  EXPECT_FALSE(start_read());
  policy.FinishTransfer(now);
  now += 500ms;
  EXPECT_TRUE(start_read());
  now += 11ms;
  EXPECT_FALSE(start_read());
  policy.FinishTransfer(now);
  for (size_t depth = 2; depth <= SubmissionPolicy::kMaxDirectDepth; ++depth) {
    EXPECT_TRUE(start_read());
  }
  EXPECT_FALSE(start_read());
}

}  // namespace
}  // namespace cleat
