// The RequestHandler's lock operations. The kernel's own locks would be granted on a reader and on
// a fenced writer, where they exclude nobody on the writer's mount.

#include <fcntl.h>

#include "fuse/request_handler.h"

namespace cleat::cleatfs {

Task<Errno> RequestHandler::TestLock(fuse_req_t request, FileLock lock) {
  if (writer_ == nullptr) co_return ENOLCK;
  if (const Errno error = co_await Refresh(request)) co_return error;
  struct flock reply = {.l_type = F_UNLCK};
  if (const std::optional<FileLock> held = locks_.FindConflict(lock)) {
    const bool is_unbounded = held->range.end() == kWholeFileLockRange.end();
    reply = {.l_type = static_cast<int16_t>(held->mode == LockMode::kShared ? F_RDLCK : F_WRLCK),
             .l_start = static_cast<off_t>(held->range.offset),
             .l_len = is_unbounded ? 0 : static_cast<off_t>(held->range.length),
             .l_pid = held->process_id};
  }
  fuse_reply_lock(request, &reply);
  co_return kReplied;
}

Task<Errno> RequestHandler::SetLock(fuse_req_t request, FileLock lock, bool may_wait) {
  if (lock.mode != LockMode::kUnlocked) {
    if (writer_ == nullptr) co_return ENOLCK;
    if (const Errno error = co_await Refresh(request)) co_return error;
  }
  if (!locks_.FindConflict(lock)) {
    locks_.SetLock(lock);
    locks_changed_.NotifyAll();
    co_return kReplyWithSuccess;
  }
  if (lock.is_flock) {  // A conversion first releases the old lock, so two cannot deadlock.
    locks_.SetLock(
        {.inode = lock.inode, .range = lock.range, .is_flock = true, .owner = lock.owner});
    locks_changed_.NotifyAll();
  }
  if (!may_wait) co_return EAGAIN;
  if (locks_.WouldDeadlock(lock, waiting_locks_)) co_return EDEADLK;
  // It does not count as active, or waiters could exclude the request that unlocks.
  requests_.Add(ReplyWithResult(request, WaitForLock(request, lock)));
  co_return kReplied;
}

Task<Errno> RequestHandler::WaitForLock(fuse_req_t request, FileLock lock) {
  const auto waiter = waiting_locks_.insert(waiting_locks_.end(), lock);
  fuse_req_interrupt_func(
      request, [](fuse_req_t, void* changed) { static_cast<Condition*>(changed)->NotifyAll(); },
      &locks_changed_);
  while (fuse_req_interrupted(request) == 0 && locks_.FindConflict(lock)) {
    co_await locks_changed_.Wait();
  }
  waiting_locks_.erase(waiter);
  if (fuse_req_interrupted(request) != 0) co_return EINTR;
  co_return co_await SetLock(request, lock, /*may_wait=*/true);
}

Task<Errno> RequestHandler::Flush(fuse_req_t request, InodeNumber number, FileHandle handle,
                                  uint64_t lock_owner) {
  if (writer_ == nullptr) co_return ENOSYS;  // The kernel stops asking.
  const Errno error = co_await SetLock(
      request, {.inode = number, .range = kWholeFileLockRange, .owner = lock_owner},
      /*may_wait=*/false);
  std::map<uint64_t, uint64_t>& writes = open_files_.at(handle).unsynced_writes;
  if (error != 0 || !(writes.contains(lock_owner) || writes.contains(0))) co_return error;
  const uint64_t write_count = write_count_;
  if (const Errno sync_error = co_await writer_->SyncWithTimes(number)) co_return sync_error;
  std::erase_if(writes, [write_count](const auto& entry) { return entry.second <= write_count; });
  co_return kReplyWithSuccess;
}

}  // namespace cleat::cleatfs
