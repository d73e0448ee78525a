#pragma once

#include <filesystem>
#include <memory>
#include <vector>

#include "io/disk.h"
#include "io/event_loop.h"

namespace cleat {

// Disk space in unnamed files, for the overwrites of a log. Those need space on btrfs, and on XFS
// after a reflinked copy. No call waits for the disk. Loop thread only.
class SpaceReserve {
 public:
  // `log_fd` is a file in `directory`, and outlives the reserve. That stays empty on a file system
  // which always overwrites in place.
  SpaceReserve(EventLoop& loop, int log_fd, std::filesystem::path directory);

  // Starts to take what the reserve lacks, if the disk has that much to spare.
  void Refill();
  // Starts to free a part. Returns false if the reserve is empty.
  bool ReleasePart();

 private:
  Task<> AddParts();

  EventLoop& loop_;
  const int log_fd_;
  const std::filesystem::path directory_;
  // A part is a whole file, because io_uring cannot truncate before Linux 6.9.
  std::vector<std::shared_ptr<File>> parts_;
  Instant next_refill_time_ = Instant::max();
  Task<> refill_;
};

}  // namespace cleat
