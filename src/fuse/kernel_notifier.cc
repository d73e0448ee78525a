// libfuse's notifications fail only if the kernel has dropped the inode or the connection.

#include "fuse/kernel_notifier.h"

#include <linux/fuse.h>
#include <sys/uio.h>

#include <array>

#include "base/thread.h"

namespace cleat::cleatfs {

// FUSE has no notification for a size, but storing a byte in the page cache extends the file. The
// kernel does that before it copies the byte. The copy fails by design, so no page becomes valid.
void SendSizeNotification(int device_fd, InodeNumber number, uint64_t size_bytes) {
  fuse_notify_store_out store = {.nodeid = number, .offset = size_bytes - 1, .size = 1};
  fuse_out_header header = {.len = sizeof(header) + sizeof(store) + 1, .error = FUSE_NOTIFY_STORE};
  const std::array<iovec, 3> parts = {
      {{&header, sizeof(header)}, {&store, sizeof(store)}, {nullptr, 1}}};
  std::ignore = writev(device_fd, parts.data(), parts.size());
}

Task<Errno> KernelNotifier::RaiseSize(InodeNumber number, uint64_t size_bytes) {
  // An earlier reply could lower the size again. The notification discards it only if it changes
  // the size.
  InvalidateAttributes(number);
  return RunOnWorker(size_worker_, [=, this] {
    SendSizeNotification(fuse_session_fd(session_), number, size_bytes);
  });
}

Task<Errno> KernelNotifier::DropPages(InodeNumber number, ByteRange range) {
  return RunInThread([=, this] {
    fuse_lowlevel_notify_inval_inode(session_, number, static_cast<off_t>(range.offset),
                                     static_cast<off_t>(range.length));
  });
}

Task<> KernelNotifier::StopNotifications() {
  is_stopped_ = true;
  co_await page_worker_.limit.Acquire();
  co_await size_worker_.limit.Acquire();
}

Task<Errno> KernelNotifier::RunOnWorker(Worker& worker, Callback<> notify) {
  const Semaphore::Permit permit = co_await worker.limit.Acquire();
  if (is_stopped_) co_return EIO;
  Promise<> finished;
  const Task<> completion = finished.GetTask();
  Result<std::thread> thread =
      StartThread([this, notify = std::move(notify), finished = std::move(finished)]() mutable {
        notify();
        executor_.Post([finished = std::move(finished)] { finished.Set(); });
      });
  if (!thread.ok()) co_return EIO;
  if (worker.thread.joinable()) worker.thread.join();
  worker.thread = *std::move(thread);
  co_await completion;
  co_return 0;
}

}  // namespace cleat::cleatfs
