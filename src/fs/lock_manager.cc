#include "fs/lock_manager.h"

#include <absl/cleanup/cleanup.h>

namespace cleat::cleatfs {

Task<Errno> LockManager::TrySetLock(FileLock lock) {
  if (lock.mode != LockMode::kUnlocked) {
    if (const Errno error = co_await file_system_.ConfirmMetadata()) co_return error;
  }
  co_return SetLockUnlessConflict(lock);
}

Errno LockManager::SetLockUnlessConflict(FileLock lock) {
  const bool has_conflict = locks_.FindConflict(lock).has_value();
  if (has_conflict && !lock.is_flock) return EAGAIN;
  // A conversion by flock(2) first releases the old lock, so two cannot deadlock.
  if (has_conflict) lock.mode = LockMode::kUnlocked;
  locks_.SetLock(lock);
  locks_changed_.NotifyAll();
  return has_conflict ? EAGAIN : 0;
}

Task<Errno> LockManager::WaitAndSetLock(FileLock lock) {
  while (true) {
    if (const Errno error = co_await file_system_.ConfirmMetadata()) co_return error;
    if (SetLockUnlessConflict(lock) == 0) co_return 0;
    const auto waiter = waiting_locks_.insert(waiting_locks_.end(), lock);
    const absl::Cleanup remove_waiter = [&] { waiting_locks_.erase(waiter); };
    // A cycle can also form later, when the request starts to wait for another holder.
    while (locks_.FindConflict(lock)) {
      if (locks_.WouldDeadlock(lock, waiting_locks_)) co_return EDEADLK;
      co_await locks_changed_.Wait();
    }
  }
}

void LockManager::ReleaseHandle(InodeNumber inode, uint64_t handle) {
  locks_.ReleaseHandle(inode, handle);
  locks_changed_.NotifyAll();
}

}  // namespace cleat::cleatfs
