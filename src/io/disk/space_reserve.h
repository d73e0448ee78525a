#pragma once

#include <memory>
#include <vector>

#include "io/disk.h"
#include "io/loop/event_loop.h"

namespace cleat {

// Disk space in unnamed files, for the overwrites of a log. Those need space on btrfs, and on XFS
// after a reflinked copy. No call waits for the disk. Loop thread only.
class SpaceReserve {
 public:
  // It stays empty on a file system that always overwrites in place.
  SpaceReserve(EventLoop& loop, std::shared_ptr<UniqueFd> directory);

  // Starts to take what the reserve lacks, if the disk has that much to spare.
  void Refill();
  // Starts to free a part for a write that lacks space. Returns false if it has none for that
  // write.
  bool ReleasePart(Durability durability);
  // Whether a write must leave the disk's remaining space to those that may use the reserve.
  bool RefusesWrite(Durability durability) const;

 private:
  Task<> AddParts();

  EventLoop& loop_;
  const std::shared_ptr<UniqueFd> directory_;
  bool is_btrfs_ = false;
  bool is_in_use_ = false;  // Overwrites need space, and the reserve could not be completed since.
  // A part is a whole file, because io_uring cannot truncate before Linux 6.9.
  std::vector<std::shared_ptr<File>> parts_;
  Instant next_refill_time_ = Instant::max();
  Task<> refill_;
};

}  // namespace cleat
