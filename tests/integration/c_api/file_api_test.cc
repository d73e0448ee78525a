#include <cleat/cleat_file_cpp.h>
#include <grp.h>
#include <poll.h>

#include <array>
#include <random>

#include "file_test_support.h"

namespace cleat::api {
namespace {

using namespace std::string_view_literals;

constexpr size_t kPageBytes = 8192;
constexpr uid_t kNobodyId = 65534;

std::string ReadFileBytes(const File& file, uint64_t offset, size_t length) {
  std::string bytes(length, '?');
  EXPECT_EQ(file.Read(offset, bytes, length), CLEAT_OK) << cleat_get_error_message();
  bytes.resize(length);
  return bytes;
}

off_t GetFileSize(const File& file) {
  struct stat attributes = {};
  EXPECT_EQ(file.Stat(attributes), CLEAT_OK);
  return attributes.st_size;
}

int GetOpenErrno(const FileSystem& filesystem, const std::string& path, int flags) {
  cleat_file* file = nullptr;
  if (cleat_open_file(filesystem.GetHandle(), path.c_str(), flags, 0600, &file)) return errno;
  cleat_close_file(file);
  return 0;
}

cleat_status GetAttachStatus(const std::string& socket_path, cleat_open_mode mode) {
  cleat_filesystem* filesystem = nullptr;
  const cleat_status status = cleat_attach_filesystem(socket_path.c_str(), mode, &filesystem);
  cleat_detach_filesystem(filesystem);
  return status;
}

cleat_file_completion TakeCompletion(const FileQueue& queue) {
  cleat_file_completion completion{};
  EXPECT_EQ(queue.Poll({&completion, 1}).size(), 1);
  return completion;
}

bool IsQueueReadable(const FileQueue& queue, int timeout_ms) {
  pollfd entry{queue.GetDescriptor(), POLLIN};
  return poll(&entry, 1, timeout_ms) == 1;
}

class FileApiTest : public testing::Test {
 protected:
  uint64_t GetFreeBlockCount() const {
    struct statvfs usage = {};
    EXPECT_EQ(writer_.GetUsage(usage), CLEAT_OK);
    return usage.f_bfree;
  }

  const FileSystem writer_{GetTestVariable("WRITER_SOCKET"), CLEAT_OPEN_WRITER};
  const FileSystem reader_{GetTestVariable("READER_SOCKET"), CLEAT_OPEN_READER};
  const File file_{writer_, "file", O_RDWR | O_CREAT | O_EXCL};
  const File reader_file_{reader_, "/file", O_RDWR};
};

TEST_F(FileApiTest, ReaderSeesEachChangeWithItsSize) {
  std::mt19937_64 random(1);
  std::string expected;
  for (int step = 0; step < 60; ++step) {
    const size_t offset = random() % (expected.size() + 70'000);
    const std::string data(1 + random() % (step % 10 == 0 ? 3'000'000 : 20'000),
                           static_cast<char>(step));
    if (step % 4 == 3) {
      ASSERT_EQ(file_.Truncate(offset), CLEAT_OK);
      expected.resize(offset);
    } else {
      ASSERT_EQ(file_.Write(offset, data), CLEAT_OK);
      expected.resize(std::max(expected.size(), offset + data.size()));
      expected.replace(offset, data.size(), data);
    }
    ASSERT_EQ(GetFileSize(reader_file_), expected.size());
    ASSERT_TRUE(ReadFileBytes(step % 3 == 0 ? file_ : reader_file_, 0, expected.size() + 9) ==
                expected);
  }
  ASSERT_EQ(file_.Allocate(FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, 1 << 30), CLEAT_OK);
  ASSERT_EQ(file_.Allocate(0, expected.size(), 5), CLEAT_OK);
  EXPECT_TRUE(ReadFileBytes(reader_file_, 0, CLEAT_MAX_REQUEST_BYTES) ==
              std::string(expected.size() + 5, '\0'));
}

TEST_F(FileApiTest, ReportsDistinctErrors) {
  std::string data(CLEAT_MAX_REQUEST_BYTES + 1, 'a');
  EXPECT_EQ(file_.Write(0, data), CLEAT_TOO_LARGE);
  data.pop_back();
  EXPECT_EQ(file_.Write(1, data), CLEAT_OK);
  EXPECT_TRUE(ReadFileBytes(reader_file_, 1, data.size()) == data);
  EXPECT_EQ(file_.Write(UINT64_MAX, "ab"sv), CLEAT_OUT_OF_RANGE);
  EXPECT_EQ(ReadFileBytes(file_, UINT64_MAX, 2), "");
  EXPECT_EQ(reader_file_.Write(0, "a"sv), CLEAT_READ_ONLY);
  EXPECT_EQ(File(writer_, "file", O_RDONLY).Write(0, "a"sv), CLEAT_INVALID_ARGUMENT);
  EXPECT_EQ(writer_.CreateDirectory("file"), CLEAT_ALREADY_EXISTS);
  EXPECT_EQ(writer_.RemoveFile("missing"), CLEAT_NOT_FOUND);
  EXPECT_STREQ(cleat_get_error_message(), "cannot remove missing: No such file or directory");
  EXPECT_EQ(cleat_write_file(file_.GetHandle(), 0, nullptr, 1), CLEAT_INVALID_ARGUMENT);
  EXPECT_STREQ(cleat_get_error_message(), "parameter `data` is NULL");
  EXPECT_EQ(GetOpenErrno(writer_, "file", O_CREAT | O_EXCL), EEXIST);
  EXPECT_EQ(GetOpenErrno(writer_, "file/a", O_CREAT), ENOTDIR);
  EXPECT_EQ(GetOpenErrno(writer_, "/", O_RDWR), EISDIR);
  EXPECT_EQ(GetOpenErrno(writer_, std::string(256, 'a'), O_CREAT), ENAMETOOLONG);
  EXPECT_EQ(GetOpenErrno(reader_, "file", O_RDWR | O_TRUNC), EROFS);
  EXPECT_EQ(FileSystem(GetTestVariable("WRITER_SOCKET"), CLEAT_OPEN_READER).RemoveFile("file"),
            CLEAT_READ_ONLY);
  EXPECT_EQ(GetAttachStatus(GetTestVariable("READER_SOCKET"), CLEAT_OPEN_WRITER), CLEAT_READ_ONLY);
  EXPECT_EQ(GetAttachStatus(GetTestVariable("READER_SOCKET") + "2", CLEAT_OPEN_READER),
            CLEAT_DISCONNECTED);
}

TEST_F(FileApiTest, ListsDirectoryOfSeveralReplies) {
  ASSERT_EQ(writer_.CreateDirectory("old"), CLEAT_OK);
  std::vector<std::string> expected;
  for (int index = 100; index < 300; ++index) {
    expected.push_back(std::to_string(index) + std::string(252, 'n'));
    ASSERT_EQ(GetOpenErrno(writer_, "old/" + expected.back(), O_CREAT), 0);
  }
  ASSERT_EQ(writer_.RenamePath("old", "new"), CLEAT_OK);
  std::vector<std::string> names;
  ASSERT_EQ(reader_.ListDirectory("new/", names), CLEAT_OK);
  EXPECT_EQ(names, expected);
}

TEST_F(FileApiTest, QueueOrdersOverlappingWrites) {
  constexpr size_t kDepth = 32;
  const FileQueue queue(writer_, kDepth);
  EXPECT_FALSE(IsQueueReadable(queue, 0));
  std::string expected(3 << 20, '\0');
  for (size_t index = 0; index < kDepth; ++index) {
    const std::string data(index % 8 == 0 ? expected.size() : 1000 - index,
                           static_cast<char>('A' + index));
    const size_t offset = expected.size() - data.size();
    ASSERT_EQ(file_.SubmitWrite(queue, offset, data, nullptr), CLEAT_OK);
    expected.replace(offset, data.size(), data);
  }
  EXPECT_EQ(file_.SubmitWrite(queue, 0, "a"sv, nullptr), CLEAT_BUSY);
  for (size_t index = 0; index < kDepth; ++index) {
    ASSERT_TRUE(IsQueueReadable(queue, 120'000));
    EXPECT_EQ(TakeCompletion(queue).status, CLEAT_OK);
  }
  std::string data(expected.size() + 1, '?');
  EXPECT_EQ(reader_file_.SubmitRead(queue, 0, data, nullptr), CLEAT_INVALID_ARGUMENT);
  ASSERT_EQ(file_.SubmitRead(queue, 0, data, &data), CLEAT_OK);
  const cleat_file_completion completion = TakeCompletion(queue);
  EXPECT_EQ(completion.user_data, &data);
  EXPECT_EQ(completion.length, expected.size());
  EXPECT_TRUE(data == expected + "?");
}

TEST_F(FileApiTest, ChildrenAndThreadsAppendToInheritedFile) {
  constexpr size_t kRecordCount = 40;
  const File log(writer_, "file", O_WRONLY | O_APPEND);
  ASSERT_EQ(writer_.RenamePath("file", "renamed"), CLEAT_OK);
  const auto append_records = [&](char value) {
    for (size_t index = 0; index < kRecordCount; ++index) {
      ASSERT_EQ(log.Write(0, std::string(100, value)), CLEAT_OK);
    }
  };
  const std::array pids = {StartChild([&] { append_records('a'); }),
                           StartChild([&] { append_records('b'); })};
  {
    const std::jthread thread(append_records, 'c');
    append_records('d');
  }
  for (const pid_t pid : pids) EXPECT_EQ(WaitForChild(pid), 0);
  const std::string contents = ReadFileBytes(reader_file_, 0, 1 << 20);
  for (const char value : "abcd"sv)
    EXPECT_EQ(std::ranges::count(contents, value), 100 * kRecordCount);
}

TEST_F(FileApiTest, KilledProcessLeavesNoTornPageAndNoLateWrite) {
  constexpr size_t kFileBytes = 4 << 20;
  for (int round = 0; round < 12; ++round) {
    ASSERT_EQ(file_.Write(0, std::string(kFileBytes, 'p')), CLEAT_OK);
    const bool pauses_daemon = round % 3 == 0;
    WaitForChild(StartChild([&] {
      const FileQueue queue(writer_, 4);
      GetFileSize(file_);
      if (pauses_daemon) PauseWriterDaemon();
      for (const char value : "abcd"sv) {
        std::ignore = file_.SubmitWrite(queue, 0, std::string(kFileBytes, value), nullptr);
      }
      raise(SIGKILL);
    }));
    const std::jthread resumer([] { kill(GetWriterDaemonPid(), SIGCONT); });
    const std::string last_page(kPageBytes, 'z');
    ASSERT_EQ(file_.Write(kFileBytes - kPageBytes, last_page), CLEAT_OK);
    const std::string contents = ReadFileBytes(file_, 0, kFileBytes);
    ASSERT_TRUE(contents == std::string(kFileBytes - kPageBytes, contents[0]) + last_page);
    ASSERT_TRUE(ReadFileBytes(reader_file_, 0, kFileBytes) == contents);
  }
}

TEST_F(FileApiTest, KilledProcessReleasesItsFilesWhileItsChildRuns) {
  const uint64_t free_block_count = GetFreeBlockCount();
  std::array<int, 2> pipe_fds{};
  ASSERT_EQ(pipe(pipe_fds.data()), 0);
  const int status = WaitForChild(StartChild([&] {
    const File orphan(writer_, "orphan", O_RDWR | O_CREAT);
    ASSERT_EQ(orphan.Write(0, "a"sv), CLEAT_OK);
    ASSERT_EQ(writer_.RemoveFile("orphan"), CLEAT_OK);
    ASSERT_LT(GetFreeBlockCount(), free_block_count);
    close(pipe_fds[1]);
    StartChild([&] { EXPECT_EQ(read(pipe_fds[0], std::string(1, '?').data(), 1), 0); });
    raise(SIGKILL);
  }));
  EXPECT_EQ(status, SIGKILL);
  WaitUntil([&] { return GetFreeBlockCount() == free_block_count; });
  close(pipe_fds[1]);
}

TEST_F(FileApiTest, KilledDaemonFailsWaitingAndLaterCalls) {
  const FileQueue queue(writer_, 1);
  PauseWriterDaemon();
  ASSERT_EQ(file_.SubmitWrite(queue, 0, "a"sv, nullptr), CLEAT_OK);
  {
    const std::jthread caller([&] { EXPECT_EQ(file_.Write(0, "a"sv), CLEAT_DISCONNECTED); });
    EXPECT_FALSE(IsQueueReadable(queue, 50));
    kill(GetWriterDaemonPid(), SIGKILL);
  }
  EXPECT_EQ(TakeCompletion(queue).status, CLEAT_DISCONNECTED);
  EXPECT_EQ(file_.SubmitWrite(queue, 0, "a"sv, nullptr), CLEAT_DISCONNECTED);
  EXPECT_EQ(writer_.RemoveFile("file"), CLEAT_DISCONNECTED);
}

TEST_F(FileApiTest, ChildDoesNotAttachToAnotherDaemon) {
  std::filesystem::rename(GetTestVariable("READER_SOCKET"), GetTestVariable("WRITER_SOCKET"));
  EXPECT_EQ(
      WaitForChild(StartChild([&] { EXPECT_EQ(GetOpenErrno(writer_, "file", 0), ENOTCONN); })), 0);
}

TEST_F(FileApiTest, PromotionKeepsFilesOpenAndFencesPausedWriter) {
  ASSERT_EQ(file_.Write(0, "old"sv), CLEAT_OK);
  const FileQueue queue(writer_, 1);
  PauseWriterDaemon();
  ASSERT_EQ(file_.SubmitWrite(queue, 0, "late"sv, nullptr), CLEAT_OK);
  ASSERT_EQ(reader_.Promote(), CLEAT_OK);
  ASSERT_EQ(reader_file_.Write(3, "new"sv), CLEAT_OK);
  kill(GetWriterDaemonPid(), SIGCONT);
  EXPECT_EQ(TakeCompletion(queue).status, CLEAT_FENCED);
  struct stat attributes = {};
  EXPECT_EQ(file_.Stat(attributes), CLEAT_FENCED);
  EXPECT_EQ(writer_.Promote(), CLEAT_FENCED);
  EXPECT_EQ(ReadFileBytes(reader_file_, 0, 10), "oldnew");
}

// The writer's daemon admits the group `nogroup`, and the reader's does not.
TEST_F(FileApiTest, OtherUserNeedsSocketGroupAndFileMode) {
  ASSERT_EQ(writer_.CreateDirectory("shared", 01777), CLEAT_OK);
  const File readable(writer_, "shared/readable", O_CREAT, 0644);
  const pid_t pid = StartChild([&] {
    ASSERT_EQ(setgroups(0, nullptr) | setgid(kNobodyId), 0);
    ASSERT_EQ(setuid(kNobodyId), 0);
    EXPECT_EQ(GetAttachStatus(GetTestVariable("READER_SOCKET"), CLEAT_OPEN_READER),
              CLEAT_PERMISSION_DENIED);
    EXPECT_EQ(GetOpenErrno(writer_, "file", O_RDONLY), EACCES);
    EXPECT_EQ(GetOpenErrno(writer_, "new", O_CREAT), EACCES);
    EXPECT_EQ(GetOpenErrno(writer_, "shared/readable", O_RDONLY), 0);
    EXPECT_EQ(GetOpenErrno(writer_, "shared/readable", O_RDONLY | O_TRUNC), EACCES);
    EXPECT_EQ(writer_.ChangeMode("shared/readable", 0666), CLEAT_PERMISSION_DENIED);
    EXPECT_EQ(GetOpenErrno(writer_, "shared/new", O_RDWR | O_CREAT), 0);
    EXPECT_EQ(writer_.RenamePath("shared/new", "shared/readable"), CLEAT_PERMISSION_DENIED);
    EXPECT_EQ(writer_.RemoveFile("shared/new"), CLEAT_OK);
    EXPECT_EQ(file_.Write(0, "inherited"sv), CLEAT_OK);
  });
  EXPECT_EQ(WaitForChild(pid), 0);
}

}  // namespace
}  // namespace cleat::api
