#include "fs/fuse/size_notifier.h"

namespace cleat::cleatfs {
namespace {

// FUSE has no notification for a size, but storing a byte in the page cache extends the file.
// Both calls fail only if the kernel has dropped the inode or the connection.
void StoreLastByte(fuse_session* session, InodeNumber number, off_t offset, char last_byte) {
  fuse_bufvec data = {.count = 1, .buf = {{.size = 1, .mem = &last_byte}}};
  fuse_lowlevel_notify_store(session, number, offset, &data, FUSE_BUF_NO_SPLICE);
  fuse_lowlevel_notify_inval_inode(session, number, offset, 1);
}

}  // namespace

Task<> SizeNotifier::RaiseSize(InodeNumber number, uint64_t size_bytes, char last_byte) {
  const Semaphore::Permit permit = co_await thread_limit_.Acquire();
  Promise<> stored;
  const Task<> completion = stored.GetTask();
  // The kernel locks the page, and its holder may be waiting for a reply from the loop.
  notification_ = std::async(std::launch::async, [=, this, stored = std::move(stored)]() mutable {
    StoreLastByte(session_, number, static_cast<off_t>(size_bytes - 1), last_byte);
    executor_.Post([stored = std::move(stored)] { stored.Set(); });
  });
  co_await completion;
}

}  // namespace cleat::cleatfs
