#pragma once

#include <set>

#include "fs/cache_lease.h"
#include "fuse/kernel_notifier.h"

namespace cleat::cleatfs {

// The kernel ends sendfile(2), splice(2), copy_file_range(2) and Linux AIO at its own size of a
// file, without a request. So while a writer has open files, this renews the lease to detect a
// fence, and then raises their sizes by one byte, which makes those calls fail. Loop thread only.
class FenceMonitor {
 public:
  FenceMonitor(KernelNotifier& notifier, Clock& clock, FileSystem& file_system, CacheLease& lease)
      : notifier_(notifier), clock_(clock), file_system_(file_system), lease_(lease) {}

  void RecordOpen(InodeNumber number);
  void RecordRelease(InodeNumber number);

 private:
  Task<> WatchForFence();

  KernelNotifier& notifier_;
  Clock& clock_;
  FileSystem& file_system_;
  CacheLease& lease_;
  std::multiset<InodeNumber> open_inodes_;
  Task<> watcher_;
};

}  // namespace cleat::cleatfs
