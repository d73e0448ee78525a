#pragma once

#include <fuse_lowlevel.h>

#include <map>
#include <memory>

#include "base/status.h"
#include "base/synchronization.h"
#include "fs/records.h"
#include "fuse/protocol_extensions.h"
#include "io/unique_fd.h"

namespace cleat::cleatfs {

// The kernel ends some reads at its own size of a file, without a request. That size lags on a
// reader, and cannot be held high, because SEEK_END returns it. So a reader has the kernel pass all
// reads through to this file, which is larger than any other. It is the root of a second FUSE
// connection without a mount point, and its handles are those of the mount's open files. Not
// thread-safe. See journal/bugs/k14-reader-end-of-file.md.
class BackingFile {
 public:
  // Needs root and Linux 6.12. `mount_session` has enabled passthrough. `operations` serve the
  // backing file.
  static Result<std::unique_ptr<BackingFile>> Create(fuse_session* mount_session,
                                                     const fuse_lowlevel_ops& operations,
                                                     void* user_data);
  // Use Create.
  explicit BackingFile(fuse_session* session) : session_(session) {}
  BackingFile(const BackingFile&) = delete;
  ~BackingFile() { fuse_session_destroy(session_); }

  fuse_session* GetSession() const { return session_; }
  // Replies to an open on the mount, and returns as fuse_reply_open does. The calling thread then
  // opens the backing file.
  Task<int> ReplyToOpen(fuse_req_t request, InodeNumber number, fuse_file_info file,
                        OpenExtensions extensions);
  void ReplyToBackingOpen(fuse_req_t request);
  // Returns 0 if `handle` is not open.
  InodeNumber FindInode(uint64_t handle) const;
  void RecordRelease(uint64_t handle);

 private:
  Result<UniqueFd> MountFile();
  Status SetFileSize(const UniqueFd& file);
  Status RegisterFile(fuse_session* mount_session, const UniqueFd& file);

  fuse_session* const session_;
  int backing_id_ = 0;
  std::map<uint64_t, InodeNumber> inodes_;     // By handle.
  std::map<pid_t, uint64_t> opening_handles_;  // By thread ID.
  Condition open_finished_;
};

}  // namespace cleat::cleatfs
