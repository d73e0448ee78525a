// The calls that PolarDB for PostgreSQL makes.

#include <fcntl.h>
#include <pfsd_sdk.h>

#include <array>

#include "file_test_support.h"

namespace cleat::api {
namespace {

int GetResultErrno(ssize_t result) { return result == -1 ? errno : 0; }

class PfsdTest : public testing::Test {
 protected:
  int MountThrough(const std::string& socket_variable, int flags) const {
    const std::filesystem::path socket_path = GetTestVariable(socket_variable);
    setenv("CLEAT_SOCKET_DIRECTORY", socket_path.parent_path().c_str(), /*replace=*/1);
    return pfsd_mount(nullptr, volume_.c_str(), 1, flags);
  }

  const std::string volume_ = GetTestVariable("VOLUME");
  const std::string directory_ = "/" + volume_ + "/data";
  const std::string path_ = directory_ + "//file";
};

TEST_F(PfsdTest, ActsAsPosix) {
  EXPECT_EQ(GetResultErrno(pfsd_mkdir(directory_.c_str(), 0700)), ENODEV);
  ASSERT_EQ(MountThrough("WRITER_SOCKET", PFS_RDWR), 0);
  ASSERT_EQ(pfsd_mkdir(directory_.c_str(), 0700), 0);
  const std::string temporary_path = path_ + ".tmp";
  EXPECT_EQ(pfsd_close(pfsd_creat(temporary_path.c_str(), 0600)), 0);
  const int fd = pfsd_open(temporary_path.c_str(), O_RDWR | O_DSYNC | O_DIRECT, 0);
  EXPECT_EQ(pfsd_rename(temporary_path.c_str(), path_.c_str()), 0);
  EXPECT_EQ(GetResultErrno(pfsd_access(temporary_path.c_str(), F_OK)), ENOENT);
  errno = 0;
  EXPECT_EQ(pfsd_write(fd, "abcd", 4), 4);
  EXPECT_EQ(pfsd_pwrite(fd, "C", 1, 2), 1);
  EXPECT_EQ(pfsd_fsync(fd), 0);
  EXPECT_EQ(pfsd_lseek(fd, -3, SEEK_CUR), 1);
  EXPECT_EQ(errno, 0);
  std::array<char, 8> data{};
  EXPECT_EQ(pfsd_read(fd, data.data(), data.size()), 3);
  EXPECT_STREQ(data.data(), "bCd");
  EXPECT_EQ(pfsd_read(fd, data.data(), data.size()), 0);
  EXPECT_EQ(GetResultErrno(pfsd_pread(fd, data.data(), 1, -1)), EINVAL);
  EXPECT_EQ(pfsd_fallocate(fd, FALLOC_FL_NO_HIDE_STALE, 0, 100), 0);
  EXPECT_EQ(pfsd_posix_fallocate(fd, 100, 100), 0);
  EXPECT_EQ(pfsd_posix_fallocate(fd, 0, off_t{1} << 40), ENOSPC);
  EXPECT_EQ(pfsd_lseek(fd, 0, SEEK_END), 200);
  EXPECT_EQ(pfsd_ftruncate(fd, 3), 0);
  EXPECT_EQ(pfsd_pread(fd, data.data(), data.size(), 1), 2);
  EXPECT_EQ(pfsd_truncate(path_.c_str(), 2), 0);
  EXPECT_EQ(pfsd_chmod(path_.c_str(), 0640), 0);
  struct stat attributes = {};
  EXPECT_EQ(pfsd_stat(path_.c_str(), &attributes), 0);
  EXPECT_EQ(std::pair(attributes.st_size, attributes.st_mode), std::pair(2L, S_IFREG | 0640U));

  DIR* stream = pfsd_opendir(directory_.c_str());
  const dirent* entry = pfsd_readdir(stream);
  ASSERT_NE(entry, nullptr);
  EXPECT_STREQ(entry->d_name, "file");
  EXPECT_EQ(entry->d_type, DT_REG);
  EXPECT_EQ(pfsd_readdir(stream), nullptr);
  EXPECT_EQ(pfsd_closedir(stream), 0);
  EXPECT_EQ(GetResultErrno(pfsd_rmdir(directory_.c_str())), ENOTEMPTY);
  EXPECT_EQ(pfsd_unlink(path_.c_str()), 0);
  EXPECT_EQ(pfsd_rmdir(directory_.c_str()), 0);
  EXPECT_EQ(pfsd_fstat(fd, &attributes), 0);
  EXPECT_EQ(attributes.st_nlink, 0);
  EXPECT_EQ(pfsd_close(fd), 0);
  EXPECT_EQ(GetResultErrno(pfsd_fsync(fd)), EBADF);
  EXPECT_EQ(pfsd_mount_growfs(volume_.c_str()), 0);
  EXPECT_EQ(pfsd_umount_force(volume_.c_str()), 0);
  EXPECT_EQ(GetResultErrno(pfsd_umount(volume_.c_str())), ENODEV);
  EXPECT_GT(pfsd_meta_version_get(), 0);
  EXPECT_THAT(pfsd_build_version_get(), testing::StartsWith("Cleat "));
}

TEST_F(PfsdTest, RemountPromotesRunningChildren) {
  ASSERT_EQ(MountThrough("WRITER_SOCKET", PFS_RDWR), 0);
  ASSERT_EQ(pfsd_mkdir(directory_.c_str(), 0700), 0);
  const int old_fd = pfsd_creat(path_.c_str(), 0600);
  ASSERT_EQ(pfsd_write(old_fd, "old", 3), 3);
  ASSERT_EQ(pfsd_umount(volume_.c_str()), 0);
  ASSERT_EQ(MountThrough("READER_SOCKET", PFS_RD), 0);
  const pid_t pid = StartChild([&] {
    const int fd = pfsd_open(path_.c_str(), O_RDWR | O_APPEND, 0);
    EXPECT_EQ(GetResultErrno(pfsd_write(fd, "new", 3)), EROFS);
    raise(SIGSTOP);
    EXPECT_EQ(pfsd_write(fd, "new", 3), 3);
    EXPECT_EQ(pfsd_lseek(fd, 0, SEEK_CUR), 6);
  });
  waitpid(pid, nullptr, WUNTRACED);
  EXPECT_EQ(pfsd_remount(nullptr, volume_.c_str(), 1, PFS_RDWR | PFS_PAXOS_BYFORCE), 0);
  kill(pid, SIGCONT);
  EXPECT_EQ(WaitForChild(pid), 0);
  EXPECT_EQ(GetResultErrno(pfsd_write(old_fd, "late", 4)), EIO);
}

}  // namespace
}  // namespace cleat::api
