#pragma once

#include <unordered_map>
#include <variant>

#include "fs/file_system.h"
#include "fs/fuse/proc_reader.h"

namespace cleat::cleatfs {

// The kernel can end a request of a readv(2) with many buffers within a page. This reads that page
// whole, and keeps the rest for the call's next request. Loop thread only.
class SplitReadTracker {
 public:
  using ReadFunction = std::function<Task<ReadResult>(ByteRange)>;

  explicit SplitReadTracker(ProcReader& reader) : reader_(reader) {}

  // Call in the order of arrival. With O_DIRECT, the requests of one call can arrive together.
  Task<ReadResult> ReadRange(pid_t thread_id, uint64_t handle, ByteRange range, ReadFunction read);
  void RecordRelease(uint64_t handle) { files_.erase(handle); }

 private:
  struct Remainder {
    uint64_t offset = 0;
    Task<std::string> data;  // Empty unless the call continues.
  };

  struct OpenFile {
    std::map<pid_t, Remainder> remainders;  // Of each thread's last request.
    int check_count = 0;
    bool has_split_calls = false;
  };

  // Whether the thread is in such a call, which has bytes on both sides of `offset`.
  Task<bool> IsSplitAt(pid_t thread_id, uint64_t offset);

  ProcReader& reader_;
  std::unordered_map<uint64_t, OpenFile> files_;     // By handle.
  std::map<pid_t, std::monostate> polling_threads_;  // Those that kept running during a check.
};

}  // namespace cleat::cleatfs
