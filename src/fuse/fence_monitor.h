#pragma once

#include <set>

#include "fs/writer.h"
#include "fuse/kernel_notifier.h"

namespace cleat::cleatfs {

// The kernel ends sendfile(2), splice(2), copy_file_range(2) and Linux AIO at its own size of a
// file, without a request. So while a writer has open files, this renews the lease to detect a
// fence, and then raises their sizes by one byte, which makes those calls fail. The guard refuses
// them instead, so it needs no false size (K302). Loop thread only.
class FenceMonitor {
 public:
  FenceMonitor(KernelNotifier& notifier, Clock& clock, Writer& writer)
      : notifier_(notifier), clock_(clock), writer_(writer) {}

  void RecordOpen(InodeNumber number);
  void RecordRelease(InodeNumber number);

 private:
  Task<> WatchForFence();

  KernelNotifier& notifier_;
  Clock& clock_;
  Writer& writer_;
  std::multiset<InodeNumber> open_inodes_;
  Task<> watcher_;
};

}  // namespace cleat::cleatfs
