#pragma once

#include <map>

#include "fs/cache_lease.h"
#include "fs/fuse/kernel_notifier.h"
#include "fs/fuse/refill_cache.h"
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

  // If `is_cached`, a write creates pages before the mount learns of it.
  void RecordOpen(InodeNumber number, bool is_cached);
  void RecordRelease(InodeNumber number);
  // The open inode may have new pages in `range` from now on, and a cached one also before it.
  // Fails if the watchdog has ended.
  Errno RecordPages(InodeNumber number, ByteRange range);
  // Reads `range` of an open inode for the page cache.
  Task<ReadResult> ReadPages(InodeNumber number, ByteRange range, pid_t thread_id);
  Task<Errno> DropOverwrittenPages(InodeNumber number, ByteRange range);
  // For when the watchdog has ended.
  Task<> DropAllPages();

 private:
  struct OpenInode {
    size_t handle_count = 0;
    bool has_pages = false;
    bool is_cached = false;
  };

  Task<> KeepLease();

  KernelNotifier& notifier_;
  const WatchdogProcess* const watchdog_;
  Clock& clock_;
  FileSystem& file_system_;
  CacheLease& lease_;
  std::map<InodeNumber, OpenInode> open_inodes_;
  // While renewals are too slow for pages to last, a thread that has waited for one may briefly
  // load its earlier pages without another. Otherwise it would never have two at once.
  RefillCache refill_cache_;
  std::map<pid_t, Instant> refill_deadlines_;  // By thread ID.
  Task<> lease_keeper_;
};

}  // namespace cleat::cleatfs
