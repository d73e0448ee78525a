#pragma once

#include <fuse_lowlevel.h>

#include <map>
#include <set>
#include <unordered_map>
#include <unordered_set>

#include "fuse/calling_thread.h"
#include "fuse/io_uring_probe.h"
#include "fuse/kernel_notifier.h"
#include "guard/query_client.h"
#include "io/clock.h"

namespace cleat::cleatfs {

// A FUSE_READ or FUSE_WRITE.
struct Transfer {
  pid_t thread_id = 0;
  InodeNumber number = 0;
  ByteRange range;
  fuse_file_info file = {};
  bool is_write = false;

  // Only a transfer between the mount and the caller's buffers has a lock owner.
  bool UsesPageCache() const { return file.lock_owner == 0; }
};

// Refuses the transfers that the kernel would turn into stale, misplaced or torn data, and logs
// what to use instead. Loop thread only. See journal/filesystem-strict-mount.md.
class TransferChecker {
 public:
  TransferChecker(KernelNotifier& notifier, Clock& clock) : notifier_(notifier), clock_(clock) {}

  // See MountOptions::assume_no_io_uring.
  void TrustUnknownCallers() { trusts_unknown_callers_ = true; }
  // Identifies the mount to the guard.
  void SetDeviceNumber(dev_t device_number) { device_number_ = device_number; }
  // Transfers wait for this.
  void SetIoUringSupport(IoUringSupport support);
  // False while that is unknown.
  bool SupportsIoUring(int open_flags) const;

  // For an open file whose transfers use FOPEN_DIRECT_IO.
  void RecordDirectIoOpen(uint64_t handle, bool uses_passthrough) {
    direct_io_files_[handle].uses_passthrough = uses_passthrough;
  }
  void RecordRelease(uint64_t handle);
  void RecordPoll(pid_t thread_id, const fuse_file_info& file);
  // The kernel refuses a shared mapping without a request, so only the name shows SQLite's.
  void RecordLookup(pid_t thread_id, InodeNumber number, std::string_view name);

  // Returns the error with which to refuse `transfer`, or 0.
  Task<Errno> CheckTransfer(Transfer transfer);
  // For a write without O_DIRECT, which io_uring always runs in a worker.
  bool MayBeIoUringWrite(const Transfer& write);

 private:
  enum class CallerKind : uint8_t { kIoUring, kOther, kUnknown };

  struct DirectIoFile {
    // The thread ID and `is_write` of each transfer that io_uring has announced with a poll.
    std::set<std::pair<pid_t, bool>> io_uring_polls;
    uint64_t refused_write_count = 0;
    // Its requests have the flags of open(2), even if fcntl(2) has set O_DIRECT since.
    bool uses_passthrough = false;
  };

  // A call through the page cache that has further requests.
  struct UnfinishedWrite {
    pid_t thread_id = 0;
    SystemCall call;
    ByteRange remainder;
  };

  Task<Errno> CheckPageCacheWrite(Transfer write);
  // Returns 0 if it is unknown, and nothing if no thread can read it.
  Task<std::optional<uint64_t>> ReadCallLength(pid_t thread_id, SystemCall call);
  Task<Errno> CheckNotIoUring(Transfer transfer, DirectIoFile& file);
  // For a transfer that its thread's system call explains, but that io_uring may have started when
  // that call returned.
  Task<CallerKind> ClassifyExplainedTransfer(Transfer transfer);
  CallerKind ClassifyThread(pid_t thread_id);
  CallerKind ClassifyUnknownCaller() const {
    return trusts_unknown_callers_ ? CallerKind::kOther : CallerKind::kUnknown;
  }
  Task<Errno> CheckNoPageIsSplit(Transfer transfer);
  void LogRefusal(pid_t thread_id, InodeNumber number, std::string_view reason);

  KernelNotifier& notifier_;
  Clock& clock_;
  guard::QueryClient guard_;
  dev_t device_number_ = 0;
  std::optional<IoUringSupport> io_uring_support_;
  bool trusts_unknown_callers_ = false;
  Condition probed_;
  std::unordered_map<uint64_t, DirectIoFile> direct_io_files_;  // By handle.
  std::unordered_set<pid_t> user_thread_ids_;                   // A cache of those of no worker.
  Instant user_thread_ids_expiry_time_;
  // The lock owner that keeps repeating refused io_uring writes, by handle. All of its writes fail.
  std::map<uint64_t, uint64_t> retrying_owners_;
  std::map<uint64_t, UnfinishedWrite> unfinished_writes_;  // By handle.
  std::map<std::string_view, Instant> next_log_times_;     // By reason.
};

}  // namespace cleat::cleatfs
