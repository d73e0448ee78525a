// libfuse's notifications fail only if the kernel has dropped the inode or the connection.

#include "fs/fuse/kernel_notifier.h"

#include <linux/fuse.h>
#include <poll.h>
#include <sys/socket.h>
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
  // They could lower the size again. The notification discards them only if it changes the size.
  DiscardReplies(number);
  return RunInThread(
      [=, this] { SendSizeNotification(fuse_session_fd(session_), number, size_bytes); });
}

// A thread that waits for a locked page cannot be killed, and keeps its process's descriptors open.
// In this process, that would keep the kernel from failing the read that holds the lock.
Task<Errno> KernelNotifier::DropPages(InodeNumber number, ByteRange range) {
  if (watchdog_ != nullptr) {
    const Semaphore::Permit permit = co_await thread_limit_.Acquire();
    if (is_stopped_) co_return EIO;
    if (watchdog_ != nullptr && watchdog_->Send({WatchdogMessage::Kind::kDrop, number, range})) {
      co_await watchdog_replied_.Wait();
      if (watchdog_ != nullptr) co_return 0;
    }
  }
  co_return co_await RunInThread([=, this] {
    fuse_lowlevel_notify_inval_inode(session_, number, static_cast<off_t>(range.offset),
                                     static_cast<off_t>(range.length));
  });
}

Task<> KernelNotifier::ReceiveWatchdogReplies(IoThread& thread) {
  while (watchdog_ != nullptr) {
    co_await thread.WaitForDescriptor(watchdog_->GetSocket(), POLLIN);
    char byte = 0;
    const ssize_t result = recv(watchdog_->GetSocket(), &byte, 1, MSG_DONTWAIT);
    if (result < 0 && errno == EAGAIN) continue;
    if (result != 1) watchdog_ = nullptr;
    watchdog_replied_.NotifyAll();
  }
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
  Result<std::thread> thread =
      StartThread([this, notify = std::move(notify), finished = std::move(finished)]() mutable {
        notify();
        executor_.Post([finished = std::move(finished)] { finished.Set(); });
      });
  if (!thread.ok()) co_return EIO;
  if (thread_.joinable()) thread_.join();
  thread_ = *std::move(thread);
  co_await completion;
  co_return 0;
}

}  // namespace cleat::cleatfs
