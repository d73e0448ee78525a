#pragma once

#include <fuse_lowlevel.h>

#include <thread>

#include "base/synchronization.h"
#include "fs/file_system.h"
#include "io/executor.h"

namespace cleat::cleatfs {

// Makes the kernel's size at least `size_bytes`. Blocks while the last page of that size is locked.
void SendSizeNotification(int device_fd, InodeNumber number, uint64_t size_bytes);

// Changes what the kernel has cached of a file. The kernel locks the pages concerned, whose holder
// may be waiting for a reply from the loop, so another thread makes the calls. Loop thread only.
class KernelNotifier {
 public:
  KernelNotifier(fuse_session* session, Executor& executor)
      : session_(session), executor_(executor) {}
  KernelNotifier(const KernelNotifier&) = delete;
  ~KernelNotifier() {
    if (thread_.joinable()) thread_.join();
  }

  // Also makes the kernel discard the attribute replies that their callers have not yet applied.
  void InvalidateAttributes(InodeNumber number) {
    fuse_lowlevel_notify_inval_inode(session_, number, /*off=*/-1, 0);
  }
  // Does not lower the size.
  Task<Errno> RaiseSize(InodeNumber number, uint64_t size_bytes);
  Task<Errno> DropPages(InodeNumber number, ByteRange range);
  // Waits for the notification in progress, which may need replies. Later ones fail with EIO.
  Task<> StopNotifications();
  bool IsStopped() const { return is_stopped_; }
  // For a call that may wait for a page.
  Task<Errno> RunInThread(Callback<> notify);

 private:
  fuse_session* const session_;
  Executor& executor_;
  bool is_stopped_ = false;
  Semaphore thread_limit_{1};
  std::thread thread_;  // Of the last notification.
};

}  // namespace cleat::cleatfs
