#pragma once

#include <unordered_map>

#include "fs/coalesced_call.h"
#include "fs/fuse/transfer_replier.h"

namespace cleat::cleatfs {

// Finds out whether the thread that submitted a write was killed. The submitter of an asynchronous
// write may have exited, and its request does not name its process. Not thread-safe.
class SubmitterTracker {
 public:
  SubmitterTracker(Clock& clock, const TransferReplier& replier);

  void RecordOpen(pid_t thread_id, const fuse_file_info& file);
  void RecordRelease(uint64_t handle) { files_.erase(handle); }
  Task<bool> MayHaveBeenKilled(pid_t thread_id, fuse_file_info file);

 private:
  struct OpenFile {
    pid_t opener_process_id = 0;
    // Of the last process that wrote. Its threads share a lock owner.
    uint64_t lock_owner = 0;
    pid_t process_id = 0;
  };

  Clock& clock_;
  const TransferReplier& replier_;
  std::unordered_map<uint64_t, OpenFile> files_;  // By handle.
  CoalescedCall process_exits_;
};

}  // namespace cleat::cleatfs
