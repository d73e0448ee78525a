#pragma once

// What a FUSE request does not say of the thread that sent it, from proc(5). A thread ID is zero if
// the caller is outside the mount's PID namespace, and nothing is then known.
//
// Unless stated otherwise, the thread must be waiting for a request other than FUSE_FLUSH. It then
// cannot hold the lock of execve(2), on which these functions would block.

#include <sys/types.h>

#include <array>
#include <optional>

#include "base/byte_range.h"
#include "base/task.h"
#include "io/clock.h"

namespace cleat::cleatfs {

struct SystemCall {
  int64_t number = 0;  // Negative outside a system call.
  std::array<uint64_t, 6> arguments = {};

  bool operator==(const SystemCall&) const = default;
  // Whether this is read(2), write(2), or one of them with an offset.
  bool HasOneBuffer() const;
  // Whether this is readv(2), writev(2), or one of them with an offset.
  bool HasBufferList() const;
  // Whether this reads or writes a file by other means than io_uring.
  bool IsTransfer() const;
  // Whether this is write(2) or writev(2), with or without an offset.
  bool IsWrite() const;
  // Returns nothing unless this is pread(2) or pwrite(2).
  std::optional<ByteRange> GetFileRange() const;
};

// Whether the thread may exist without /proc showing it. It need not be waiting.
bool IsThreadHidden(pid_t thread_id);
// True during a wait for an inode's lock, and false for a FUSE reply. It need not be waiting.
bool IsWaitUninterruptible(pid_t thread_id);
// Whether the thread will end without returning from its system call.
bool IsThreadKilled(pid_t thread_id);
// Returns nothing if /proc does not show the thread.
std::optional<bool> IsIoUringWorker(pid_t thread_id);
// For a thread that sleeps. Slow, and returns nothing unless the mount runs as root.
std::optional<bool> HasIoUringOnStack(pid_t thread_id);
// Returns nothing without the guard.
std::optional<bool> HasUsedIoUring(pid_t thread_id);
// Whether the thread's process has mapped a ring, or that is unknown. Slow, and blocks during page
// faults.
bool MayHaveIoUringMapping(pid_t thread_id);
bool LacksCapability(pid_t thread_id, int capability);
// Returns 0 if it is unknown.
uint64_t ReadInodeNumber(pid_t thread_id, int descriptor);
// Returns nothing without ptrace access to the thread, or if it runs no 64-bit program.
Task<std::optional<SystemCall>> ReadSystemCall(Clock& clock, pid_t thread_id);
// Returns the sum of the buffers' lengths, or 0 if it is unknown. Requires call.HasBufferList(),
// and blocks during page faults.
uint64_t ReadTotalLength(pid_t thread_id, const SystemCall& call);
// For a thread that has got its reply. Waits until it sleeps again, or has used enough CPU time to
// return from its system call.
Task<> WaitUntilThreadHasRun(Clock& clock, pid_t thread_id);

}  // namespace cleat::cleatfs
