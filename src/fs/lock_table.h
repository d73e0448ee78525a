#pragma once

#include <list>
#include <optional>
#include <unordered_map>
#include <vector>

#include "fs/records.h"

namespace cleat::cleatfs {

inline constexpr ByteRange kWholeFileLockRange = {0, uint64_t{1} << 63};

enum class LockMode : uint8_t { kUnlocked, kShared, kExclusive };

struct FileLock {
  InodeNumber inode = 0;
  ByteRange range;
  LockMode mode = LockMode::kUnlocked;
  bool is_flock = false;  // flock(2) and fcntl(2) locks do not conflict with each other.
  uint64_t owner = 0;     // A process or an open file.
  uint64_t handle = 0;    // The open file through which it was requested.
  int process_id = 0;
  bool is_open_file_wait = false;  // F_OFD_SETLKW. Another thread may release its owner's locks.

  bool MayDeadlock() const { return !is_flock && !is_open_file_wait; }
};

// The advisory locks of one mount. Not thread-safe.
class LockTable {
 public:
  // Returns a lock of another owner that excludes `lock`.
  std::optional<FileLock> FindConflict(const FileLock& lock) const;
  // Replaces the owner's locks in `lock.range`. `lock` has no conflict.
  void SetLock(const FileLock& lock);
  // Removes the locks that were requested through `handle`.
  void ReleaseHandle(InodeNumber inode, uint64_t handle);
  // Whether `lock` would wait for its own owner, through the F_SETLKW requests in `waiting`.
  bool WouldDeadlock(const FileLock& lock, const std::list<FileLock>& waiting) const;

 private:
  std::unordered_map<InodeNumber, std::vector<FileLock>> locks_;
};

}  // namespace cleat::cleatfs
