#include "fs/lock_table.h"

#include <algorithm>

namespace cleat::cleatfs {

std::optional<FileLock> LockTable::FindConflict(const FileLock& lock) const {
  const auto locks = locks_.find(lock.inode);
  if (locks == locks_.end() || lock.mode == LockMode::kUnlocked) return std::nullopt;
  for (const FileLock& held : locks->second) {
    if (held.is_flock == lock.is_flock && held.owner != lock.owner &&
        held.range.Overlaps(lock.range) &&
        (held.mode == LockMode::kExclusive || lock.mode == LockMode::kExclusive)) {
      return held;
    }
  }
  return std::nullopt;
}

void LockTable::SetLock(const FileLock& lock) {
  std::vector<FileLock>& locks = locks_[lock.inode];
  FileLock merged = lock;
  for (FileLock& held : std::exchange(locks, {})) {
    const ByteRange range = held.range;
    if (held.is_flock != lock.is_flock || held.owner != lock.owner ||
        range.end() < lock.range.offset || range.offset > lock.range.end()) {
      locks.push_back(held);
    } else if (held.mode == lock.mode) {
      merged.range = ByteRange::FromBounds(std::min(range.offset, merged.range.offset),
                                           std::max(range.end(), merged.range.end()));
    } else {
      for (const ByteRange& rest : {ByteRange::FromBounds(range.offset, lock.range.offset),
                                    ByteRange::FromBounds(lock.range.end(), range.end())}) {
        held.range = rest;
        if (!rest.empty()) locks.push_back(held);
      }
    }
  }
  if (lock.mode != LockMode::kUnlocked) locks.push_back(merged);
  if (locks.empty()) locks_.erase(lock.inode);
}

void LockTable::ReleaseHandle(InodeNumber inode, uint64_t handle) {
  const auto locks = locks_.find(inode);
  if (locks == locks_.end()) return;
  std::erase_if(locks->second, [handle](const FileLock& held) { return held.handle == handle; });
  if (locks->second.empty()) locks_.erase(locks);
}

bool LockTable::WouldDeadlock(const FileLock& lock, const std::list<FileLock>& waiting) const {
  if (!lock.MayDeadlock()) return false;
  std::optional<FileLock> holder = FindConflict(lock);
  for (size_t depth = 0; holder && depth < waiting.size(); ++depth) {
    const auto request = std::ranges::find_if(waiting, [&](const FileLock& other) {
      return other.MayDeadlock() && other.owner == holder->owner;
    });
    if (request == waiting.end()) return false;
    holder = FindConflict(*request);
    if (holder && holder->owner == lock.owner) return true;
  }
  return false;
}

}  // namespace cleat::cleatfs
