#pragma once

#include <list>
#include <map>

#include "fs/cache_lease.h"
#include "fs/fuse/kernel_notifier.h"

namespace cleat::cleatfs {

// Removes a writer's pages from the kernel's cache when they are overwritten, and before its lease
// expires. It is idle unless an open file has such pages. Loop thread only.
class PageInvalidator {
 public:
  PageInvalidator(KernelNotifier& notifier, Clock& clock, CacheLease& lease)
      : notifier_(notifier), clock_(clock), lease_(lease) {}

  void RecordOpen(InodeNumber number) { ++open_inodes_[number].handle_count; }
  void RecordRelease(InodeNumber number);
  // The open inode may have pages from now on.
  void RecordPages(InodeNumber number);
  // Returns the result of `read`, which is for the pages of `range` of an open inode.
  Task<ReadResult> TrackFill(InodeNumber number, ByteRange range, Task<ReadResult> read);
  Task<Errno> DropOverwrittenPages(InodeNumber number, ByteRange range);

 private:
  struct OpenInode {
    size_t handle_count = 0;
    bool has_pages = false;
  };

  struct Fill {
    InodeNumber number = 0;
    ByteRange range;
  };

  // The kernel has locked the pages of a fill, so a notification for them would wait for it.
  std::vector<ByteRange> FindRangesWithoutFill(InodeNumber number) const;
  Task<> WatchLease();

  KernelNotifier& notifier_;
  Clock& clock_;
  CacheLease& lease_;
  std::map<InodeNumber, OpenInode> open_inodes_;
  std::list<Fill> fills_;
  Task<> lease_watcher_;
};

}  // namespace cleat::cleatfs
