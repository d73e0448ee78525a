#pragma once

#include <filesystem>
#include <map>
#include <set>

#include "base/task_group.h"
#include "fs/file_system.h"
#include "fuse/child_process.h"

namespace cleat::cleatfs {

// The kernel takes an append's offset, and the size to which it truncates a file after a failed
// direct write, from its own size of the file. No request shows when it did so, but the call holds
// the inode's lock until it ends. So before a promoted mount accepts changes of a file, a child
// process takes that lock once. Loop thread only. See journal/bugs/k810-writes-across-promotion.md.
class WriteDrainer {
 public:
  WriteDrainer(IoThread& thread, std::filesystem::path mount_point)
      : thread_(thread), mount_point_(std::move(mount_point)) {}

  // Waits until the writes to `numbers` that have started have ended. It skips a file whose lock is
  // not released within a timeout, which IsDraining then reports. Fails if it cannot reach a file.
  Task<Errno> DrainWrites(std::set<InodeNumber> numbers);
  // Whether the file's changes must be refused.
  bool IsDraining(InodeNumber number) const { return draining_inodes_.contains(number); }

  bool IsChild(pid_t thread_id) const { return last_lookups_.contains(thread_id); }
  // Returns 0 unless this is a child's lookup, whose reply must name the returned inode.
  InodeNumber ResolveName(pid_t thread_id, std::string_view name);
  // For FUSE_SETATTR. Returns whether it is a child's, which must be refused.
  bool RecordAttributeChange(pid_t thread_id, InodeNumber number);
  // No write to a closed file is in progress, even if its child has failed.
  void RecordLastRelease(InodeNumber number) { draining_inodes_.erase(number); }

 private:
  // Removes the drained files from `numbers`. Returns true once the child has exited, or false once
  // it is blocked on a file, which this removes too.
  Task<bool> WaitForChild(const ChildProcess& child, std::set<InodeNumber>& numbers);
  Task<> ForgetAfterExit(ChildProcess child);

  IoThread& thread_;
  const std::filesystem::path mount_point_;
  std::set<InodeNumber> draining_inodes_;
  std::map<pid_t, InodeNumber> last_lookups_;  // Of each child.
  TaskGroup blocked_children_;
};

}  // namespace cleat::cleatfs
