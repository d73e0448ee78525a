#include "io/disk/uring_disk.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <algorithm>
#include <bit>
#include <system_error>

#include "base/thread.h"
#include "base/tuning.h"

namespace cleat {
namespace {

namespace fs = std::filesystem;

Result<UniqueFd> OpenDirectory(const fs::path& path) {
  UniqueFd fd(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (fd) return fd;
  return Status::FromErrno(errno, "open directory " + path.string());
}

// Creates the absolute `path` and its missing ancestors, and syncs the parent of each.
Status CreateDirectories(const fs::path& path) {
  if (access(path.c_str(), F_OK) == 0) return {};
  CLEAT_RETURN_IF_ERROR(CreateDirectories(path.parent_path()));
  if (mkdir(path.c_str(), 0700) != 0 && errno != EEXIST) {
    return Status::FromErrno(errno, "create directory " + path.string());
  }
  CLEAT_ASSIGN_OR_RETURN(const UniqueFd parent, OpenDirectory(path.parent_path()));
  if (fsync(parent.get()) == 0) return {};
  return Status::FromErrno(errno, "sync directory " + path.parent_path().string());
}

// `error_number` is from creating a file or allocating its block.
std::string GetResourceName(int error_number) {
  switch (error_number) {
    case 0:
    case EINTR:
    case EOPNOTSUPP:  // The file system has no O_TMPFILE, so the result shows nothing.
      return {};
    case ENOSPC:
      return "disk space";
    case EDQUOT:
      return "disk quota";
    case EMFILE:
    case ENFILE:
      return "file descriptors";
    case ENOMEM:
      return "memory";
    case EFBIG:
      return "file size allowance";
    default:
      return fmt::format("a writable data directory ({})",
                         std::generic_category().message(error_number));
  }
}

// Keeps `name` and the directory's descriptor alive until the operation completes.
template <typename Prepare>
void SubmitInDirectory(EventLoop& loop, const std::shared_ptr<UniqueFd>& fd,
                       const std::shared_ptr<const std::string>& name, Prepare prepare,
                       Callback<void(int32_t)> handler) {
  loop.SubmitToWorker([&](io_uring_sqe* entry) { prepare(entry, fd->get(), *name); },
                      [=, &loop, handler = std::move(handler)](int32_t result, uint32_t) mutable {
                        if (result != -ECANCELED) return handler(result);
                        // io_uring could not start a worker thread.
                        loop.Schedule(
                            kSharedRetryDelay, [=, &loop, handler = std::move(handler)]() mutable {
                              SubmitInDirectory(loop, fd, name, prepare, std::move(handler));
                            });
                      });
}

class UringDisk final : public Disk {
 public:
  UringDisk(EventLoop& loop, fs::path path, UniqueFd fd, FileFactory make_file,
            NonBlockingTransfers direct_transfers)
      : loop_(loop),
        path_(std::move(path)),
        fd_(std::make_shared<UniqueFd>(std::move(fd))),
        make_file_(std::move(make_file)),
        policy_(std::make_shared<SubmissionPolicy>(direct_transfers)) {}

  Task<Result<std::shared_ptr<File>>> Open(std::string name, OpenMode mode) override {
    // tmpfs refuses O_DIRECT before Linux 6.6, and ignores it since.
    const int flags = O_RDWR | O_CLOEXEC | (mode == OpenMode::kCreate ? O_CREAT : 0) |
                      (IsOnTmpfs(fd_->get()) ? 0 : O_DIRECT);
    const Promise<Result<std::shared_ptr<File>>> promise;
    Submit(
        name,
        [flags](io_uring_sqe* entry, int fd, const std::string& name) {
          io_uring_prep_openat(entry, fd, name.c_str(), flags, 0600);
        },
        [promise, flags, &loop = loop_, make_file = make_file_, reserve = reserve_,
         policy = policy_, path = GetPath(name)](int32_t result) {
          if (result >= 0) {
            const std::shared_ptr<UringFile> file = make_file(loop, UniqueFd(result), path);
            file->SetReserve(reserve);
            // A read would wait to journal its access time. Only the file's owner may prevent that.
            if (fcntl(result, F_SETFL, flags | O_NOATIME) == 0) file->SetSubmissionPolicy(policy);
            return promise.Set(std::shared_ptr<File>(file));
          }
          const Status error = Status::FromErrno(
              -result, "open " + path + (result == -EINVAL ? " with O_DIRECT" : ""));
          const bool lacks_resources = result == -EMFILE || result == -ENFILE || result == -ENOMEM;
          promise.Set(lacks_resources ? Status(StatusCode::kUnavailable, "{}", error) : error);
        });
    return promise.GetTask();
  }

  Task<Status> Remove(std::string name) override {
    return StartOperation("remove " + GetPath(name), name,
                          [](io_uring_sqe* entry, int fd, const std::string& name) {
                            io_uring_prep_unlinkat(entry, fd, name.c_str(), 0);
                          });
  }

  Task<Status> Rename(std::string name, std::string new_name) override {
    // One string holds both names, so that both stay alive.
    return StartOperation(
        "rename " + GetPath(name), name + '\0' + new_name,
        [offset = name.size() + 1](io_uring_sqe* entry, int fd, const std::string& names) {
          io_uring_prep_renameat(entry, fd, names.c_str(), fd, &names[offset], 0);
        });
  }

  Task<Status> SyncDirectory() override {
    return StartOperation(
        "sync directory " + path_.string(), {},
        [](io_uring_sqe* entry, int fd, const std::string&) { io_uring_prep_fsync(entry, fd, 0); });
  }

  Task<Result<std::vector<std::string>>> ListFiles() override {
    std::vector<std::string> names;
    std::error_code error;
    for (fs::directory_iterator entry(path_, error); !error && entry != fs::directory_iterator();
         entry.increment(error)) {
      if (std::error_code removed; entry->is_regular_file(removed)) {
        names.push_back(entry->path().filename());
      }
    }
    if (error) co_return Status::FromErrno(error.value(), "list " + path_.string());
    std::ranges::sort(names);
    co_return names;
  }

  Result<FileAttributes> GetAttributes(const std::string& name) override {
    struct statx file = {};
    if (statx(fd_->get(), name.c_str(), AT_STATX_DONT_SYNC,
              STATX_INO | STATX_BTIME | STATX_SIZE | STATX_BLOCKS, &file) != 0) {
      return Status::FromErrno(errno, "stat " + GetPath(name));
    }
    // Inode numbers are reused. The creation time is zero if the file system stores none.
    const uint64_t creation_time_ns =
        file.stx_btime.tv_sec * uint64_t{1'000'000'000} + file.stx_btime.tv_nsec;
    return FileAttributes{(std::rotl<uint64_t>(file.stx_ino, 32) ^ creation_time_ns) | 1,
                          file.stx_size,
                          (file.stx_mask & STATX_BLOCKS) != 0 ? file.stx_blocks * 512 : UINT64_MAX};
  }

  Result<DiskSpace> GetSpace() override {
    struct statfs file_system = {};
    if (fstatfs(fd_->get(), &file_system) != 0) {
      return Status::FromErrno(errno, "statfs " + path_.string());
    }
    const auto block_bytes = static_cast<uint64_t>(file_system.f_frsize);
    return DiskSpace{file_system.f_blocks * block_bytes, file_system.f_bavail * block_bytes};
  }

  Task<std::string> FindExhaustedResource(uint64_t file_bytes) override {
    // io_uring starts its workers on demand, and this loop may still have an idle one.
    Result<std::thread> thread = StartThread([] {});
    if (!thread.ok()) co_return "threads";
    thread->join();
    const Promise<int> promise;
    // Handlers, not a coroutine: the descriptor must be closed even if the Task is dropped.
    Submit(
        ".",
        [](io_uring_sqe* entry, int fd, const std::string& name) {
          io_uring_prep_openat(entry, fd, name.c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, 0600);
        },
        [promise, &loop = loop_, file_bytes](int32_t fd) {
          if (fd < 0) return promise.Set(-fd);
          loop.SubmitToWorker(
              [&](io_uring_sqe* entry) {
                io_uring_prep_fallocate(entry, fd, 0, static_cast<off_t>(file_bytes - kBlockBytes),
                                        kBlockBytes);
              },
              // A File closes its descriptor on a worker thread.
              [promise, file = MakeUringFile(loop, UniqueFd(fd), {})](int32_t result, uint32_t) {
                promise.Set(-result);
              });
        });
    const int error_number = co_await promise.GetTask();
    struct statfs file_system = {};
    const bool lacks_inodes = error_number == ENOSPC && fstatfs(fd_->get(), &file_system) == 0 &&
                              file_system.f_files != 0 && file_system.f_ffree == 0;
    co_return lacks_inodes ? "inodes" : GetResourceName(error_number);
  }

 private:
  std::string GetPath(const std::string& name) const { return path_ / name; }

  template <typename Prepare>
  void Submit(std::string name, Prepare prepare, Callback<void(int32_t)> handler) {
    SubmitInDirectory(loop_, fd_, std::make_shared<const std::string>(std::move(name)), prepare,
                      std::move(handler));
  }

  template <typename Prepare>
  Task<Status> StartOperation(std::string description, std::string name, Prepare prepare) {
    const Promise<Status> promise;
    Submit(std::move(name), prepare, [promise, description = std::move(description)](int result) {
      promise.Set(result >= 0 ? Status() : Status::FromErrno(-result, description));
    });
    return promise.GetTask();
  }

  EventLoop& loop_;
  const fs::path path_;
  const std::shared_ptr<UniqueFd> fd_;
  const FileFactory make_file_;
  const std::shared_ptr<SubmissionPolicy> policy_;
  // The first durable write fills it.
  const std::shared_ptr<SpaceReserve> reserve_ = std::make_shared<SpaceReserve>(loop_, fd_);
};

}  // namespace

Result<std::unique_ptr<Disk>> OpenUringDisk(EventLoop& loop, const fs::path& directory,
                                            bool submits_directly, FileFactory make_file) {
  std::error_code error;
  fs::path path = fs::absolute(directory, error);
  if (error) return Status::FromErrno(error.value(), "directory \"" + directory.string() + "\"");
  CLEAT_RETURN_IF_ERROR(CreateDirectories(path));
  CLEAT_ASSIGN_OR_RETURN(UniqueFd fd, OpenDirectory(path));
  struct statfs file_system = {};
  struct stat attributes = {};
  if (fstatfs(fd.get(), &file_system) != 0 || fstat(fd.get(), &attributes) != 0) {
    return Status::FromErrno(errno, "stat " + path.string());
  }
  return std::make_unique<UringDisk>(
      loop, std::move(path), std::move(fd), std::move(make_file),
      submits_directly ? DetectNonBlockingTransfers(file_system.f_type, attributes.st_dev)
                       : NonBlockingTransfers::kNone);
}

std::shared_ptr<UringFile> MakeUringFile(EventLoop& loop, UniqueFd fd, std::string path) {
  return std::make_shared<UringFile>(loop, std::move(fd), std::move(path));
}

bool IsOnTmpfs(const fs::path& path) {
  struct statfs file_system = {};
  if (statfs(path.c_str(), &file_system) == 0) return file_system.f_type == TMPFS_MAGIC;
  return path.has_relative_path() && IsOnTmpfs(path.parent_path());
}

bool IsOnTmpfs(int fd) {
  struct statfs file_system = {};
  return fstatfs(fd, &file_system) == 0 && file_system.f_type == TMPFS_MAGIC;
}

}  // namespace cleat
