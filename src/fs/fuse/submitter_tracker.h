#pragma once

#include <unordered_map>

#include "fs/coalesced_call.h"
#include "fs/fuse/calling_thread.h"
#include "fs/fuse/transfer_replier.h"

namespace cleat::cleatfs {

// Finds out whether the thread that submitted a write was killed. The submitter of an asynchronous
// write may have exited, and its request does not name its process. Not thread-safe.
class SubmitterTracker {
 public:
  SubmitterTracker(ProcReader& reader, const TransferReplier& replier);

  void RecordOpen(pid_t thread_id, const fuse_file_info& file);
  void RecordRelease(uint64_t handle) { files_.erase(handle); }
  Task<bool> MayHaveBeenKilled(pid_t thread_id, InodeNumber number, fuse_file_info file);

 private:
  struct Process {
    pid_t id = 0;
    uint64_t stack_address = 0;
  };

  struct OpenFile {
    Process opener;
    uint64_t open_tick = 0;
    Process last_writer;
    uint64_t lock_owner = 0;  // Of `last_writer`, whose threads share it.
  };

  // Whether an exit or execve(2) may have killed its threads.
  Task<bool> MayHaveKilledThreads(Process process);
  // Whether a descendant of the opener may have inherited a descriptor, and has not closed it.
  Task<bool> MayBeInherited(InodeNumber number, const OpenFile& state);

  ProcReader& reader_;
  const TransferReplier& replier_;
  std::unordered_map<uint64_t, OpenFile> files_;  // By handle.
  ChildStartTicks child_start_ticks_;             // Set by `process_exits_`.
  CoalescedCall process_exits_;
};

}  // namespace cleat::cleatfs
