#pragma once

#include <map>

#include "fs/fuse/kernel_notifier.h"
#include "io/clock.h"

namespace cleat::cleatfs {

// Bounds the age of the kernel's sizes of a reader's open files, at which some reads end without a
// request. Loop thread only. See journal/filesystem-kernel-cache.md.
class SizeNotifier {
 public:
  SizeNotifier(KernelNotifier& notifier, Clock& clock, FileSystem& file_system)
      : notifier_(notifier), clock_(clock), file_system_(file_system) {}

  void RecordOpen(InodeNumber number);
  void RecordRelease(InodeNumber number);

  // These follow a FileSystem::Refresh, and ignore an inode that is not open.
  // Makes the kernel's size at least the current one.
  Task<Errno> RaiseSize(InodeNumber number);
  // Call before a reply whose size the kernel will use, as for SEEK_END. The kernel discards that
  // reply if a notification has overlapped the request, so its size must be right without it.
  Task<Errno> PrepareSizeReply(InodeNumber number);

 private:
  struct SizeVersion {
    uint64_t size_bytes = 0;
    uint64_t truncation_count = 0;

    bool operator==(const SizeVersion&) const = default;
  };

  struct OpenInode {
    size_t handle_count = 0;
    SizeVersion raised_size;
    uint64_t replied_truncation_count = 0;
  };

  // Returns nothing if the inode has been deleted.
  std::optional<SizeVersion> FindSize(InodeNumber number) const;
  Task<> FollowSizes();

  KernelNotifier& notifier_;
  Clock& clock_;
  FileSystem& file_system_;
  std::map<InodeNumber, OpenInode> open_inodes_;
  Task<> size_follower_;
};

}  // namespace cleat::cleatfs
