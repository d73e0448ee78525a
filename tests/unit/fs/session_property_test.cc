// Random requests of the file library, with crashes and promotions, compared with a Reference.
// Nothing is ever synced: a request that has its reply must be durable, and visible on a reader.

#include <gtest/gtest.h>
#include <sys/socket.h>

#include "file_service/server/session.h"
#include "io/unique_fd.h"
#include "unit/fs/reference.h"
#include "unit/fs/test_file_system.h"

namespace cleat::file_service {
namespace {

using cleatfs::InodeNumber;

class DelayingExecutor final : public Executor {
 public:
  explicit DelayingExecutor(Scheduler& scheduler) : scheduler_(scheduler) {}

  void Post(Callback<> callback) override { scheduler_.Schedule(0ns, std::move(callback)); }
  Task<> Yield() override { return scheduler_.Sleep(0ns); }
  Task<> WaitForSlice(WorkClass /*work_class*/) override {
    return scheduler_.Sleep(scheduler_.GetRandom().DrawLogUniformDuration({1us, 2ms}));
  }

 private:
  Scheduler& scheduler_;
};

struct TestDaemon {
  TestDaemon(std::unique_ptr<cleatfs::Mount> open_mount, Executor& executor)
      : mount(std::move(open_mount)), service{*mount, executor} {}

  std::unique_ptr<cleatfs::Mount> mount;
  ServiceState service;
  Session session{service, {}};
};

class SessionPropertyRun {
 public:
  explicit SessionPropertyRun(uint64_t seed) : system_(seed, 24 * kMiB), random_(seed) {
    EXPECT_EQ(CallWithPath(*writer_, {.operation = Operation::kPromote}).error, 0);
  }

  void RunStep() {
    const uint64_t choice = random_.DrawIndex(10);
    if (choice < 4) {
      ChangeNames();
    } else {
      ChangeFile();
    }
    if (random_.DrawBool(0.2)) PromoteReader();
    ASSERT_EQ(system_.Run(reader_->mount->ConfirmMetadata()), 0);
    ASSERT_TRUE(expected_.MatchesMetadata(reader_->mount->GetMetadata()));
    CheckFile(random_.DrawBool() ? *reader_ : *writer_, DrawPath());
  }

  // The first request of each pair stands for that of a process that is then killed.
  void CheckRequestsAfterDeath() {
    const Request open{.operation = Operation::kOpen, .flags = O_RDWR | O_CREAT | O_TRUNC};
    const uint64_t handle = CallWithPath(*writer_, open, "a").value;
    system_.scheduler.RunFor(2 * kCacheLeaseDuration);
    Task<Reply> truncation = StartWithPath(*writer_, open, "a");
    const Reply write = CallWithPath(*writer_, {.operation = Operation::kWrite, .handle = handle});
    EXPECT_EQ(system_.Run(std::move(truncation)).error, 0);
    EXPECT_EQ(CallWithPath(*writer_, {.operation = Operation::kRead, .handle = handle}).value,
              write.value);

    Task<Reply> rename = StartWithPath(*writer_, {.operation = Operation::kRename}, {"a\0b", 3});
    EXPECT_EQ(CallWithPath(*writer_, {.operation = Operation::kSync, .handle = handle}).error, 0);
    rename = {};
    PromoteReader();
    EXPECT_EQ(CallWithPath(*writer_, {.operation = Operation::kCheckAccess}, "b").error, 0);
  }

  // The write stands for one of a full queue, whose process is then killed.
  void CheckPathChangeAfterDeath(Operation operation) {
    const Request open{.operation = Operation::kOpen, .flags = O_RDWR | O_CREAT};
    const Request write{.operation = Operation::kWrite,
                        .handle = CallWithPath(*writer_, open, "a").value};
    const InodeNumber file = GetNextInodeNumber() - 1;
    const auto start_write = [&](char value) {
      return writer_->session.ExecuteRequest(write, Buffer::CopyFrom(std::string(kMiB, value)),
                                             /*is_serial=*/false);
    };
    ASSERT_EQ(system_.Run(start_write('o')).error, 0);
    const Task<Reply> queued_write = start_write('n');
    ASSERT_EQ(CallWithPath(*writer_, {.operation = operation}, {"a\0b", 3}).error, 0);
    EXPECT_EQ(system_.Run(reader_->mount->Read(file, {0, 1})).data.view(), "n");
  }

  // A process is killed while `change` of the file "a" waits for another's write to that file.
  void CheckWriteAfterKilledPathChange(const Request& change) {
    const Request open{.operation = Operation::kOpen, .flags = O_RDWR | O_CREAT};
    const auto start_write = [&](uint64_t handle, size_t length) {
      return writer_->session.ExecuteRequest({.operation = Operation::kWrite, .handle = handle},
                                             Buffer::CopyFrom(std::string(length, 'n')),
                                             /*is_serial=*/false);
    };
    const uint64_t table = CallWithPath(*writer_, open, "a").value;
    const uint64_t marker = CallWithPath(*writer_, open, "marker").value;
    std::array<int, 2> socket_fds{};
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, socket_fds.data()), 0);
    const UniqueFd daemon_socket(socket_fds[0]);
    const Task<Reply> earlier_write = start_write(table, 8 * kMiB);
    const Task<Reply> path_change = StartWithPath(*writer_, change, {"a\0b", 3}, socket_fds[0]);
    close(socket_fds[1]);
    Task<Reply> later_write = start_write(table, 1);
    EXPECT_EQ(system_.Run(start_write(marker, 1)).error, 0);
    EXPECT_TRUE(path_change.IsDone());
    EXPECT_EQ(system_.Run(std::move(later_write)).error, 0);
  }

 private:
  struct TestPath {
    std::string text;
    cleatfs::EntryName entry;
  };

  std::unique_ptr<TestDaemon> StartReader() {
    const auto open_volume = [this](AccessMode mode) {
      return MakeCompletedTask<Result<std::unique_ptr<Volume>>>(
          std::make_unique<cleatfs::FakeVolume>(system_.scheduler, system_.storage,
                                                mode == AccessMode::kWriter));
    };
    return std::make_unique<TestDaemon>(
        *system_.Run(cleatfs::Mount::Open(open_volume, system_.clock, AccessMode::kReader)),
        executor_);
  }

  static Task<Reply> StartWithPath(TestDaemon& daemon, const Request& request, std::string paths,
                                   int socket_fd = -1) {
    paths.resize(paths.size() + sizeof(FileCapability));
    return daemon.session.ExecuteRequest(request, Buffer::CopyFrom(paths), /*is_serial=*/true,
                                         socket_fd);
  }

  Reply CallWithPath(TestDaemon& daemon, const Request& request, std::string paths = {}) {
    return system_.Run(StartWithPath(daemon, request, std::move(paths)));
  }

  // Returns 0 if there is none.
  InodeNumber FindNode(const TestPath& path) const {
    const auto& entries = expected_.GetNodes().at(path.entry.directory).entries;
    return entries.contains(path.entry.name) ? entries.at(path.entry.name) : 0;
  }

  bool IsDirectory(InodeNumber number) const {
    return number != 0 && S_ISDIR(expected_.GetNodes().at(number).mode);
  }

  TestPath DrawPath() {
    for (TestPath path{.entry = {cleatfs::kRootInode}};; path.entry.directory = FindNode(path)) {
      path.entry.name = random_.DrawChoice({"a", "b"});
      path.text += random_.DrawChoice({"/", "//", "/./"}) + path.entry.name;
      if (!IsDirectory(FindNode(path)) || random_.DrawBool(0.3)) return path;
      if (random_.DrawBool(0.2)) path.text += "/../" + path.entry.name;
    }
  }

  void ChangeNames() {
    const TestPath path = DrawPath();
    const TestPath target = DrawPath();
    const Operation operation =
        random_.DrawChoice({Operation::kCreateDirectory, Operation::kRemoveDirectory,
                            Operation::kRemoveFile, Operation::kRename});
    Errno expected_error = 0;
    if (operation == Operation::kCreateDirectory) {
      expected_error = expected_.Create(path.entry, GetNextInodeNumber(), S_IFDIR);
    } else if (operation == Operation::kRename) {
      expected_error = expected_.Rename(path.entry, target.entry, /*may_replace=*/true);
    } else {
      expected_error = expected_.Remove(path.entry, operation == Operation::kRemoveDirectory);
    }
    EXPECT_EQ(
        CallWithPath(*writer_, {.operation = operation}, path.text + '\0' + target.text).error,
        expected_error);
  }

  InodeNumber GetNextInodeNumber() const {
    return writer_->mount->GetMetadata().GetNextInodeNumber();
  }

  void ChangeFile() {
    const TestPath path = DrawPath();
    if (FindNode(path) == 0) expected_.Create(path.entry, GetNextInodeNumber(), S_IFREG);
    const InodeNumber file = FindNode(path);
    const int flags = O_RDWR | O_CREAT | random_.DrawChoice({0, 0, O_TRUNC, O_APPEND});
    const Reply open =
        CallWithPath(*writer_, {.operation = Operation::kOpen, .flags = flags}, path.text);
    ASSERT_EQ(open.error, IsDirectory(file) ? EISDIR : 0);
    if (open.error != 0) return;
    if (flags & O_TRUNC) expected_.Resize(file, 0);
    std::vector<Task<Reply>> changes(random_.DrawIndex(6));
    for (Task<Reply>& change : changes) change = StartChange(file, open.value, flags & O_APPEND);
    EXPECT_EQ(CallWithPath(*writer_, {.operation = Operation::kClose, .handle = open.value}).error,
              0);
    for (Task<Reply>& change : changes) EXPECT_EQ(system_.Run(std::move(change)).error, 0);
    if (random_.DrawBool(0.2)) PromoteReader();
    CheckFile(*reader_, path);
  }

  Task<Reply> StartChange(InodeNumber file, uint64_t handle, bool appends) {
    const uint64_t size = expected_.FindContents(file)->size();
    const ByteRange range = {random_.DrawIndex(200 * kKiB), random_.DrawLogUniform(1, 1500 * kKiB)};
    Request request{
        .operation = random_.DrawChoice({Operation::kWrite, Operation::kWrite, Operation::kWrite,
                                         Operation::kTruncate, Operation::kAllocate}),
        .handle = handle,
        .range = range};
    std::string data;
    if (request.operation == Operation::kWrite) {
      data.assign(range.length, static_cast<char>(random_.DrawIndex(8)));
      expected_.Write(file, appends ? size : range.offset, data);
    } else {
      expected_.Resize(file, request.operation == Operation::kTruncate
                                 ? range.offset
                                 : std::max(size, range.end()));
    }
    const bool is_serial = random_.DrawBool(0.5);
    return writer_->session.ExecuteRequest(request, Buffer::CopyFrom(data), is_serial);
  }

  void CheckFile(TestDaemon& daemon, const TestPath& path) {
    const InodeNumber file = FindNode(path);
    const Reply open = CallWithPath(daemon, {.operation = Operation::kOpen}, path.text);
    ASSERT_EQ(open.error, file == 0 ? ENOENT : 0);
    if (file == 0) return;
    const std::string& contents = *expected_.FindContents(file);
    const Buffer data = Buffer::Allocate(contents.size() + 1);
    const Reply read = system_.Run(
        daemon.session.ExecuteRequest({.operation = Operation::kRead, .handle = open.value}, data));
    EXPECT_EQ(read.error, IsDirectory(file) ? EISDIR : 0);
    EXPECT_TRUE(data.view().substr(0, read.value) == contents) << path.text;
    EXPECT_EQ(CallWithPath(daemon, {.operation = Operation::kClose, .handle = open.value}).error,
              0);
  }

  // The writer crashes.
  void PromoteReader() {
    writer_ = std::move(reader_);
    reader_ = StartReader();
    EXPECT_EQ(CallWithPath(*writer_, {.operation = Operation::kPromote}).error, 0);
  }

  cleatfs::TestFileSystem system_;
  DelayingExecutor executor_{system_.scheduler};
  Random random_;
  cleatfs::Reference expected_;
  std::unique_ptr<TestDaemon> writer_ = StartReader();
  std::unique_ptr<TestDaemon> reader_ = StartReader();
};

TEST(SessionPropertyTest, RepliesAreDurableAndVisible) {
  const char* variable = std::getenv("CLEAT_SEED_COUNT");
  const uint64_t seed_count = variable == nullptr ? 25 : std::stoull(variable);
  for (uint64_t seed = 1; seed <= seed_count && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    SessionPropertyRun run(seed);
    for (int step = 0; step < 80 && !HasFailure(); ++step) run.RunStep();
  }
}

TEST(SessionTest, ReaderThatHoldsBackCallsCanBePromoted) {
  cleatfs::TestFileSystem system;
  const cleatfs::InodeNumber file = system.CreateFile("file", "data");
  const auto open_volume = [&](AccessMode mode) {
    return MakeCompletedTask(Result<std::unique_ptr<Volume>>(std::make_unique<cleatfs::FakeVolume>(
        system.scheduler, system.storage, mode == AccessMode::kWriter)));
  };
  const auto open_mount = [&](AccessMode mode) {
    return *system.Run(cleatfs::Mount::Open(open_volume, system.clock, mode));
  };
  auto primary = open_mount(AccessMode::kWriter);
  DelayingExecutor executor(system.scheduler);
  TestDaemon daemon(open_mount(AccessMode::kReader), executor);
  ASSERT_EQ(system.Run(daemon.mount->OpenFile(file, /*is_read_write=*/true)), 0);
  system.scheduler.RunFor(2s);
  system.storage.reader_states.clear();
  ASSERT_TRUE(system.Run(primary->GetWriter()->RequestWriteBehind()).ok());
  primary.reset();
  ASSERT_EQ(system.Run(daemon.mount->ConfirmMetadata()), EROFS);
  EXPECT_EQ(system.Run(daemon.session.ExecuteRequest({.operation = Operation::kPromote}, {})).error,
            0);
  EXPECT_EQ(system.Run(daemon.mount->Read(file, {0, 4})).data.view(), "data");
}

TEST(SessionPropertyTest, LaterRequestsFollowThoseOfKilledProcess) {
  for (uint64_t seed = 1; seed <= 5; ++seed) SessionPropertyRun(seed).CheckRequestsAfterDeath();
}

TEST(SessionPropertyTest, PathChangeFollowsWritesOfKilledProcess) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    SessionPropertyRun(seed).CheckPathChangeAfterDeath(Operation::kRename);
    SessionPropertyRun(seed).CheckPathChangeAfterDeath(Operation::kChangeMode);
  }
}

TEST(SessionPropertyTest, WriteFollowsPathChangeOfKilledProcess) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    SessionPropertyRun(seed).CheckWriteAfterKilledPathChange({.operation = Operation::kRename});
    SessionPropertyRun(seed).CheckWriteAfterKilledPathChange(
        {.operation = Operation::kOpen, .flags = O_RDWR | O_TRUNC});
  }
}

TEST(PathResolverTest, FollowsOnlyLinksWithinTheVolume) {
  cleatfs::TestFileSystem system;
  const InodeNumber file = system.CreateFile("file", "a");
  for (const auto& [name, target] : std::map<std::string, std::string>{
           {"root", "."}, {"link", "root/file"}, {"loop", "loop"}, {"absolute", "/file"}}) {
    ASSERT_EQ(system.Run(system.writer->Create({cleatfs::kRootInode, name},
                                               {.mode = S_IFLNK, .symlink_target = target})),
              0);
  }
  const auto resolve_path = [&](const char* path, LastSymlink last = LastSymlink::kFollow) {
    return ResolvePath(system.writer->GetMetadata(), {}, path, last);
  };
  EXPECT_EQ(resolve_path("root/root/link").number, file);
  EXPECT_EQ(resolve_path("root/link", LastSymlink::kKeep).entry.name, "link");
  EXPECT_EQ(resolve_path("link/").error, ENOTDIR);
  EXPECT_EQ(resolve_path("loop").error, ELOOP);
  EXPECT_EQ(resolve_path("absolute").error, EXDEV);
  EXPECT_EQ(resolve_path("../file").error, EXDEV);
  EXPECT_EQ(resolve_path("missing/file").error, ENOENT);
}

}  // namespace
}  // namespace cleat::file_service
