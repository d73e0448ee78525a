#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "fs/writer.h"
#include "io/io_thread.h"

struct fuse_session;

namespace cleat::cleatfs {

class RequestHandler;

struct MountOptions {
  std::filesystem::path directory;
  std::string source_name;  // Shown by mount(8) and df(1).
  bool read_only = false;
  bool allow_other = false;  // Whether other users may use the mount, subject to file modes.
  // Writes behind even where the kernel does not pass on sync(2) and syncfs(2), which then do not
  // sync. Appends and page writes gain several times the rate (journal/filesystem-syncfs.md). Set
  // it if every program uses fsync.
  bool ignore_syncfs = false;
};

// A FUSE mount. System calls on it block until Serve runs. Create and destroy it outside the event
// loop, because both may run fusermount3(1).
class FuseSession {
 public:
  static Result<std::unique_ptr<FuseSession>> Mount(MountOptions options);
  // Use Mount.
  explicit FuseSession(MountOptions options);
  FuseSession(const FuseSession&) = delete;
  // Unmounts. Files that are still open fail with ENOTCONN.
  ~FuseSession();

  // Loop thread only. Starts requests until the directory is unmounted. `writer` is `file_system`,
  // or null for a read-only mount. Call once, and call Drain after destroying the Task.
  Task<Status> Serve(IoThread& thread, FileSystem& file_system, Writer* writer);
  // Loop thread only, while Serve runs. Finds out whether the kernel passes on syncfs(2). Until
  // then, and if it does not, every change waits until it is durable.
  Task<> ChooseWriteMode(IoThread& thread);
  // Loop thread only. Waits up to `timeout` for the requests in progress, and cancels the rest.
  Task<> Drain(Clock& clock, Duration timeout);

 private:
  Status MountOnPlaceholderDevice();
  // `device_path` is empty for a mount without a block device.
  Status MountOnDevice(const std::string& device_path);

  const MountOptions options_;
  Status device_status_;  // Why a writer's mount has no block device, if so.
  std::unique_ptr<RequestHandler> handler_;
  fuse_session* session_ = nullptr;
};

}  // namespace cleat::cleatfs
