// libfuse's notifications fail only if the kernel has dropped the inode or the connection.

#include "fs/fuse/kernel_notifier.h"

namespace cleat::cleatfs {

// FUSE has no notification for a size, but storing a byte in the page cache extends the file.
Task<Errno> KernelNotifier::RaiseSize(InodeNumber number, uint64_t size_bytes, char last_byte) {
  return RunInThread([=, this]() mutable {
    fuse_bufvec data = {.count = 1, .buf = {{.size = 1, .mem = &last_byte}}};
    fuse_lowlevel_notify_store(session_, number, static_cast<off_t>(size_bytes - 1), &data,
                               FUSE_BUF_NO_SPLICE);
  });
}

Task<Errno> KernelNotifier::DropPages(InodeNumber number, std::vector<ByteRange> ranges) {
  if (ranges.empty()) return MakeCompletedTask(0);
  return RunInThread([this, number, ranges = std::move(ranges)] {
    for (const ByteRange& range : ranges) {
      fuse_lowlevel_notify_inval_inode(session_, number, static_cast<off_t>(range.offset),
                                       static_cast<off_t>(range.length));
    }
  });
}

Task<> KernelNotifier::StopNotifications() {
  is_stopped_ = true;
  co_await thread_limit_.Acquire();
}

Task<Errno> KernelNotifier::RunInThread(Callback<> notify) {
  const Semaphore::Permit permit = co_await thread_limit_.Acquire();
  if (is_stopped_) co_return EIO;
  Promise<> finished;
  const Task<> completion = finished.GetTask();
  notification_ = std::async(std::launch::async, [this, notify = std::move(notify),
                                                  finished = std::move(finished)]() mutable {
    notify();
    executor_.Post([finished = std::move(finished)] { finished.Set(); });
  });
  co_await completion;
  co_return 0;
}

}  // namespace cleat::cleatfs
