#include "cli/daemon/disk_threads.h"

#include <fcntl.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include "base/files.h"
#include "cli/file_lock.h"
#include "io/run_task.h"
#include "rpc/heartbeat_methods.h"

namespace cleat {
namespace {

// A predecessor that was just killed holds the lock until its I/O has ended.
constexpr Duration kDirectoryLockTimeout = 5s;

Status CheckPersistentStorage(const std::filesystem::path& directory) {
  struct statfs file_system = {};
  if (statfs(directory.c_str(), &file_system) != 0) {
    return Status::FromErrno(errno, "statfs " + directory.string());
  }
  if (file_system.f_type != TMPFS_MAGIC && file_system.f_type != RAMFS_MAGIC) return {};
  return {StatusCode::kInvalidArgument,
          "data_directory {} is on {}, so a reboot would lose acknowledged writes; use a disk, or "
          "set allow_volatile_storage = true for disposable data",
          directory.string(), file_system.f_type == TMPFS_MAGIC ? "tmpfs" : "ramfs"};
}

// btrfs frees an extent only once all of it has been replaced, so the first lap of a log could need
// far more space than the SpaceReserve has. Files inherit the flag when they are created.
void DisableCopyOnWrite(const std::filesystem::path& directory) {
  const UniqueFd fd(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  struct statfs file_system = {};
  int flags = 0;
  if (!fd || fstatfs(fd.get(), &file_system) != 0 || file_system.f_type != BTRFS_SUPER_MAGIC ||
      ioctl(fd.get(), FS_IOC_GETFLAGS, &flags) != 0 || (flags & FS_NOCOW_FL) != 0) {
    return;
  }
  flags = (flags | FS_NOCOW_FL) & ~FS_COMPR_FL;
  if (ioctl(fd.get(), FS_IOC_SETFLAGS, &flags) == 0) return;
  spdlog::warn("{}", Status::FromErrno(errno, "disable copy-on-write in " + directory.string()));
}

}  // namespace

Result<std::unique_ptr<DiskThreads>> DiskThreads::Start(const ChunkserverConfig& config,
                                                        const DiskConfig& disk) {
  if (disk.creates_directory) CLEAT_RETURN_IF_ERROR(CreatePrivateDirectory(disk.directory));
  struct stat attributes = {};
  if (stat(disk.directory.c_str(), &attributes) != 0) {
    return Status::FromErrno(errno, "data directory " + disk.directory.string());
  }
  if (!config.allow_volatile_storage) CLEAT_RETURN_IF_ERROR(CheckPersistentStorage(disk.directory));
  const std::filesystem::path lock_path = disk.directory / "lock";
  Result<UniqueFd> lock = LockFile(lock_path, kDirectoryLockTimeout);
  CLEAT_RETURN_IF_ERROR(lock.status().WithContext("data_directory"));
  DisableCopyOnWrite(disk.directory);

  auto result = std::make_unique<DiskThreads>();
  result->lock_path_ = lock_path;
  result->lock_ = *std::move(lock);
  result->device_id_ = attributes.st_dev;
  IoOptions control_options = config.io;
  control_options.polling = false;
  control_options.network_thread_count = 0;
  CLEAT_RETURN_IF_ERROR(
      result->AddThread(fmt::format("control-{}", disk.index), control_options, disk.directory));
  IoOptions shard_options = config.io;
  shard_options.submits_directly = true;
  CLEAT_RETURN_IF_ERROR(
      result->AddThread(fmt::format("shard-{}", disk.index), shard_options, disk.directory));
  // Routes may still have the shard count that the directory was formatted with.
  std::vector<IoThread*> targets(GetShardThreadIndex(kMaxShardCount), result->threads_[1].get());
  targets.front() = &result->GetControlThread();
  CLEAT_ASSIGN_OR_RETURN(result->listener_, Listener::Start(disk.listen_address, targets));
  return result;
}

DiskThreads::~DiskThreads() {
  listener_.reset();
  for (size_t index = 0; index < disks_.size(); ++index) {
    threads_[index]->RunAndWait([&] { disks_[index].reset(); });
  }
}

bool DiskThreads::IsDirectoryReplaced() const {
  struct stat locked = {};
  struct stat current = {};
  return fstat(lock_.get(), &locked) != 0 || stat(lock_path_.c_str(), &current) != 0 ||
         current.st_dev != locked.st_dev || current.st_ino != locked.st_ino;
}

Result<std::unique_ptr<Chunkserver>> DiskThreads::CreateChunkserver(
    ChunkserverOptions options, ChunkserverEvents events) const {
  return Chunkserver::Create({&threads_[0]->GetRuntime(), disks_[0].get()},
                             {&threads_[1]->GetRuntime(), disks_[1].get()}, std::move(options),
                             std::move(events));
}

Status DiskThreads::AddThread(const std::string& name, const IoOptions& options,
                              const std::filesystem::path& directory) {
  CLEAT_ASSIGN_OR_RETURN(auto started, IoThread::Start(name, options));
  IoThread& thread = *threads_.emplace_back(std::move(started));
  // Otherwise a write of a killed process could overwrite a record of its successor.
  CLEAT_RETURN_IF_ERROR(CallAndWait(thread, [&] { return thread.RetainFile(lock_.get()); }));
  CLEAT_ASSIGN_OR_RETURN(auto disk,
                         CallAndWait(thread, [&] { return thread.OpenDisk(directory); }));
  disks_.push_back(std::move(disk));
  return {};
}

}  // namespace cleat
