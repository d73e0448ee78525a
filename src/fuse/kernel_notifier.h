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

  // Also makes the kernel discard the attribute replies that their callers have not yet applied.
  void InvalidateAttributes(InodeNumber number) {
    fuse_lowlevel_notify_inval_inode(session_, number, /*off=*/-1, 0);
  }
  // Does not lower the size.
  Task<Errno> RaiseSize(InodeNumber number, uint64_t size_bytes);
  Task<Errno> DropPages(InodeNumber number, ByteRange range);
  // Waits for the notifications in progress, which may need replies. Later ones fail with EIO.
  Task<> StopNotifications();
  bool IsStopped() const { return is_stopped_; }
  // For a call that may wait for a page.
  Task<Errno> RunInThread(Callback<> notify) {
    return RunOnWorker(page_worker_, std::move(notify));
  }

 private:
  // Makes one call at a time.
  struct Worker {
    ~Worker() {
      if (thread.joinable()) thread.join();
    }

    Semaphore limit{1};
    std::thread thread;  // Of the last call.
  };

  Task<Errno> RunOnWorker(Worker& worker, Callback<> notify);

  fuse_session* const session_;
  Executor& executor_;
  bool is_stopped_ = false;
  Worker page_worker_;
  Worker size_worker_;  // Can wait for a page that a write has locked, which needs the other.
};

}  // namespace cleat::cleatfs
