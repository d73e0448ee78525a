#pragma once

#include <map>

#include "fs/cache_lease.h"
#include "fs/fuse/kernel_notifier.h"
#include "fs/fuse/watchdog_process.h"

namespace cleat::cleatfs {

// Removes a writer's pages from the kernel's cache when they are overwritten, and has the watchdog
// remove them before the lease expires. Once the mount has failed, it has the watchdog make every
// read of an open file a request. It is idle unless a file is open. Loop thread only.
class PageInvalidator {
 public:
  // `watchdog` is null on a read-only mount, which records no open file here.
  PageInvalidator(KernelNotifier& notifier, const WatchdogProcess* watchdog, Clock& clock,
                  FileSystem& file_system, CacheLease& lease)
      : notifier_(notifier),
        watchdog_(watchdog),
        clock_(clock),
        file_system_(file_system),
        lease_(lease) {}

  void RecordOpen(InodeNumber number);
  void RecordRelease(InodeNumber number);
  // The open inode may have pages below the end of `range` from now on, of which those in `range`
  // are new. Fails if the watchdog has ended.
  Errno RecordPages(InodeNumber number, ByteRange range);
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
  FileSystem& file_system_;
  CacheLease& lease_;
  std::map<InodeNumber, OpenInode> open_inodes_;
  Task<> lease_keeper_;
};

}  // namespace cleat::cleatfs
