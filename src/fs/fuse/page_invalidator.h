#pragma once

#include <map>

#include "fs/cache_lease.h"
#include "fs/fuse/kernel_notifier.h"
#include "fs/fuse/watchdog_process.h"

namespace cleat::cleatfs {

// Removes a writer's pages from the kernel's cache when they are overwritten, and has the watchdog
// remove them before the lease expires. It is idle unless an open file has such pages. Loop thread
// only.
class PageInvalidator {
 public:
  // `watchdog` is null on a read-only mount, which records no open file here.
  PageInvalidator(KernelNotifier& notifier, const WatchdogProcess* watchdog, Clock& clock,
                  CacheLease& lease)
      : notifier_(notifier), watchdog_(watchdog), clock_(clock), lease_(lease) {}

  void RecordOpen(InodeNumber number) { ++open_inodes_[number].handle_count; }
  void RecordRelease(InodeNumber number);
  // The open inode may have pages below `end_offset` from now on. Fails if the watchdog has ended.
  Errno RecordPages(InodeNumber number, uint64_t end_offset);
  // Returns the result of `read`, which is for the pages of `range` of an open inode.
  Task<ReadResult> TrackFill(InodeNumber number, ByteRange range, Task<ReadResult> read);
  Task<Errno> DropOverwrittenPages(InodeNumber number, ByteRange range);
  // For when the watchdog has ended.
  Task<> DropAllPages();

 private:
  struct OpenInode {
    size_t handle_count = 0;
    bool has_pages = false;
  };

  Task<> KeepLease();

  KernelNotifier& notifier_;
  const WatchdogProcess* const watchdog_;
  Clock& clock_;
  CacheLease& lease_;
  std::map<InodeNumber, OpenInode> open_inodes_;
  Task<> lease_keeper_;
};

}  // namespace cleat::cleatfs
