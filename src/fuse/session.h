#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "fs/mount.h"
#include "guard/query_client.h"
#include "io/io_thread.h"
#include "io/unique_fd.h"

struct fuse_session;

namespace cleat::cleatfs {

class BackingFile;
class RequestDispatcher;

struct MountOptions {
  std::filesystem::path directory;
  std::string source_name;  // Shown by df(1), or by losetup(8) if the mount has a device.
  bool read_only = false;
  uint64_t cache_bytes = kDefaultCacheBytes;
  bool allow_other = false;  // Whether other users may use the mount, subject to file modes.
  // Writes behind even if the kernel does not pass on sync(2) and syncfs(2), which then sync
  // nothing. Where the mount would write through, appends get 20 times the rate
  // (journal/filesystem-syncfs.md). Set it if every program uses fsync.
  bool ignore_syncfs = false;
  // A caller that the mount cannot inspect, as from another PID namespace, may be io_uring. So its
  // writes are synced, and on some kernels its transfers are refused. This treats it as any other,
  // which loses data if it does use io_uring (journal/bugs/k340-direct-descriptor-close.md). Set it
  // for a mount in a container, if no program uses io_uring on it.
  bool assume_no_io_uring = false;
  bool allow_unguarded = false;  // See ClientConfig::allow_unguarded_mounts.
};

// A FUSE mount. System calls on it block until ServeVolume runs. Create and destroy it outside the
// event loop, because both may run fusermount3(1).
class FuseSession {
 public:
  static Result<std::unique_ptr<FuseSession>> Create(MountOptions options);
  // Use Create.
  explicit FuseSession(MountOptions options);
  FuseSession(const FuseSession&) = delete;
  // Unmounts, if the directory still has this mount. Files that are still open fail with ENOTCONN.
  ~FuseSession();

  // Loop thread only. Serves the file system in a volume until `stop` is set or the directory is
  // unmounted, and then syncs. Call once, and do not cancel it.
  Task<Status> ServeVolume(IoThread& thread, Mount::VolumeOpener open_volume,
                           Callback<> report_ready, Promise<Status> stop);
  // Call after ServeVolume, outside the event loop. Fails if a writer's connection has ended
  // without an unmount.
  Status CheckNotAborted() const;

 private:
  bool IsMountedOnDirectory() const;
  Status MountOnPlaceholderDevice();
  // `device_path` is empty for a mount without a block device.
  Status MountOnDevice(const std::string& device_path);
  Task<Status> ServeFileSystem(IoThread& thread, Mount& mount, Callback<> report_ready,
                               Promise<Status> stop);
  Duration GetRemainingUnmountTime(Clock& clock) const;
  // Sets `stop` when the connection ends.
  Task<> ReceiveRequests(IoThread& thread, fuse_session* session, Promise<Status> stop);
  // Sets `stop` once the guard is inactive, unless the options permit that.
  Task<> MonitorGuard(Clock& clock, Promise<Status> stop) const;
  // Completes after an unmount, also a lazy one that a waiting system call outlasts.
  Task<> WaitForUnmount(Clock& clock) const;
  // For a reader. Call before the mount's first request is received.
  Task<> ServeBackingFile(IoThread& thread, Promise<Status> stop);
  // Finds out how the kernel treats io_uring and syncfs(2), and then calls `report_ready`.
  Task<> ProbeKernel(IoThread& thread, Callback<> report_ready);

  const MountOptions options_;
  const guard::QueryClient guard_;
  Status device_status_;                     // Why a writer's mount has no block device, if so.
  RequestDispatcher* dispatcher_ = nullptr;  // While ServeFileSystem runs.
  fuse_session* session_ = nullptr;
  UniqueFd mount_namespace_;
  dev_t device_number_ = 0;
  Instant unmount_deadline_;         // Of all waits after a stop.
  bool was_in_mount_table_ = false;  // False without /proc.
  bool has_been_writer_ = false;
  bool is_unmounted_ = false;                  // By another program.
  std::unique_ptr<BackingFile> backing_file_;  // Null without passthrough, as for a writer.
};

}  // namespace cleat::cleatfs
