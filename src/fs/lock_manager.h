#pragma once

#include "base/synchronization.h"
#include "fs/file_system.h"
#include "fs/lock_table.h"

namespace cleat::cleatfs {

// Grants a writer's advisory locks, and only under its lease. Not thread-safe.
class LockManager {
 public:
  explicit LockManager(FileSystem& file_system) : file_system_(file_system) {}

  // Call after FileSystem::ConfirmMetadata.
  std::optional<FileLock> FindConflict(const FileLock& lock) const {
    return locks_.FindConflict(lock);
  }
  // Replaces the owner's locks in `lock.range`, or fails with EAGAIN. An unlock succeeds at once.
  Task<Errno> TrySetLock(FileLock lock);
  // As that, but waits while there is a conflict, or fails with EDEADLK. It completes in the step
  // that sets the lock, so a call that is cancelled has not set it.
  Task<Errno> WaitAndSetLock(FileLock lock);
  // Removes the locks that were requested through `handle`.
  void ReleaseHandle(InodeNumber inode, uint64_t handle);

 private:
  Errno SetLockUnlessConflict(FileLock lock);

  FileSystem& file_system_;
  LockTable locks_;
  std::list<FileLock> waiting_locks_;
  Condition locks_changed_;
};

}  // namespace cleat::cleatfs
