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
  // Makes the kernel's size at least the current one. Call before each reply with a size, because
  // the kernel discards a reply that another update overlaps. It sends no notification unless the
  // kernel's size may be too small, because only a reply can lower it.
  Task<Errno> RaiseSize(InodeNumber number);
  // Call with each such reply.
  void RecordSizeReply(InodeNumber number, uint64_t size_bytes);

 private:
  struct SizeVersion {
    uint64_t size_bytes = 0;
    uint64_t truncation_count = 0;
  };

  struct OpenInode {
    size_t handle_count = 0;
    uint64_t min_kernel_size_bytes = 0;  // Whichever replies the kernel has discarded.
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
