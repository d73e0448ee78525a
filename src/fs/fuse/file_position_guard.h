#pragma once

#include <fuse_lowlevel.h>

#include <unordered_map>

#include "base/byte_range.h"
#include "base/synchronization.h"
#include "fs/file_system.h"
#include "fs/fuse/proc_reader.h"

namespace cleat::cleatfs {

// The kernel does not advance the file position after an io_uring call with the offset -1, so the
// next one would repeat or overwrite its data. This refuses that call, if it finds its entry in the
// caller's submission queues. Loop thread only. See journal/bugs/k199-io-uring-file-position.md.
class FilePositionGuard {
 public:
  struct Transfer {
    pid_t thread_id = 0;
    InodeNumber number = 0;
    ByteRange range;
    bool is_write = false;
  };

  FilePositionGuard(ProcReader& reader, const FileSystem& file_system)
      : reader_(reader), file_system_(file_system) {}

  // Call for each read and write, in the order of arrival. Returns EINVAL to refuse it.
  Task<Errno> CheckTransfer(Transfer transfer, fuse_file_info file);
  void RecordRelease(uint64_t handle) { files_.erase(handle); }

 private:
  struct OpenFile {
    ByteRange recent_range;  // Of the last series of adjacent or overlapping transfers.
    std::optional<uint64_t> next_part_offset;  // Of the last long call that was checked.
    int passed_check_count = 0;
    bool has_warned = false;
    Semaphore check_limit{1};
  };

  // Returns nothing if a read of /proc blocks.
  Task<std::optional<bool>> UsesFilePosition(Transfer transfer, uint64_t min_call_offset);

  ProcReader& reader_;
  const FileSystem& file_system_;
  std::unordered_map<uint64_t, OpenFile> files_;  // By handle.
};

}  // namespace cleat::cleatfs
