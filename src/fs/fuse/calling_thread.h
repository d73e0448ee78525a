#pragma once

// What a FUSE request does not say of the thread that sent it, from proc(5). A thread ID is
// zero if the caller is outside the mount's PID namespace, and nothing is then known.

#include <sys/types.h>

#include <array>
#include <optional>
#include <string>

#include "base/byte_range.h"
#include "base/status.h"
#include "base/units.h"
#include "fs/fuse/proc_reader.h"

namespace cleat::cleatfs {

inline constexpr uint64_t kMaxAtomicPageBytes = 16 * kKiB;

struct SystemCall {
  int64_t number = -1;  // Negative if unknown, as without ptrace access to the thread.
  std::array<uint64_t, 6> arguments = {};

  // Whether this is write(2) or pwrite(2) of `length` bytes.
  bool IsWriteOfLength(uint64_t length) const;
  // Whether this may be a synchronous read or write of at least `length` bytes.
  bool MayTransfer(bool is_write, uint64_t length) const;
  // Whether this is a writev(2) whose buffers may not fit in one request, however short they are.
  bool HasManyBuffers() const;
  // Whether this is a readv(2) that may not fit in one request even if it has at most 512 KiB.
  bool HasManyReadBuffers() const;
  bool IsExec() const;
};

// A main thread is kExiting until the other threads have ended. An unknown thread is kEnded.
enum class ThreadState : uint8_t { kAlive, kExiting, kEnded };

struct ThreadStatus {
  ThreadState state = ThreadState::kAlive;
  bool is_killed = false;      // It will end without returning from its system call.
  uint64_t stack_address = 0;  // Of its process. execve(2) changes it.
  pid_t parent_id = 0;
  uint64_t thread_count = 0;
  uint64_t start_tick = 0;  // As GetCurrentTick.
};

// The start tick of each process, by its parent's ID and its own.
using ChildStartTicks = std::map<pid_t, std::map<pid_t, uint64_t>>;

struct DescriptorStatus {
  uint64_t position = 0;
  uint64_t flags = 0;
  uint64_t inode_number = 0;
};

// These five can block, as ReadThreadFile does.
bool IsThreadKilled(pid_t thread_id);
pid_t ReadProcessId(pid_t thread_id);
uint64_t ReadStackAddress(pid_t thread_id);
std::optional<DescriptorStatus> ReadDescriptorStatus(pid_t thread_id, int descriptor);
// True if that is unknown. The inode may be of any file system.
bool MayHaveDescriptor(pid_t process_id, uint64_t inode_number);

bool HasThreadExited(pid_t thread_id);
// Call for each insertion into a map by thread ID. Only few calls search it.
template <typename T>
void DropExitedThreads(std::map<pid_t, T>& values) {
  constexpr size_t kSearchInterval = 256;
  if (values.size() % kSearchInterval != 0) return;
  std::erase_if(values, [](const auto& entry) { return HasThreadExited(entry.first); });
}
// Returns 0 if it is unknown.
Task<pid_t> ReadProcessId(ProcReader& reader, pid_t thread_id);
// Returns the call in which the thread waits, or an unknown one if it keeps running.
Task<SystemCall> WaitForSystemCall(ProcReader& reader, pid_t thread_id);
// False without ptrace access.
Task<bool> IsThreadRunnable(ProcReader& reader, pid_t thread_id);
// Waits until a thread that has been woken sleeps again, or has used enough CPU time to return from
// its system call.
Task<> WaitUntilThreadHasRun(ProcReader& reader, pid_t thread_id);
// A main thread kills the others before it starts to exit, so first use WaitForSystemCall on it.
Task<ThreadStatus> ReadThreadStatus(ProcReader& reader, pid_t thread_id);
// Waits until every process that was exiting at the call has ended, or fails after a timeout.
// Sets `child_start_ticks` for the remaining processes.
Task<Status> WaitForProcessExits(ProcReader& reader, ChildStartTicks& child_start_ticks);
// Counts from the boot.
uint64_t GetCurrentTick();

// Returns an empty range if it is unknown. Requires call.HasManyReadBuffers(), and blocks during
// page faults.
ByteRange FindVectoredRange(pid_t thread_id, const SystemCall& call);
// Whether a write request may be the first part of a page that must be written atomically.
bool MayBePagePrefix(ByteRange range);
// If `call` writes exactly one such page, which starts with `prefix` at `offset`, returns the page
// from the thread's memory. Otherwise returns an empty string. Requires call.HasManyBuffers(), and
// blocks during page faults.
std::string ReadVectoredPage(pid_t thread_id, const SystemCall& call, uint64_t offset,
                             std::string_view prefix);

}  // namespace cleat::cleatfs
