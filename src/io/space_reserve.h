#pragma once

#include <cstdint>
#include <filesystem>

#include "io/clock.h"
#include "io/unique_fd.h"

namespace cleat {

// Disk space in an unnamed file, for the overwrites of a log. Those need space on btrfs, and on XFS
// after a reflinked copy. The calls block, and are rare. Not thread-safe.
class SpaceReserve {
 public:
  // It stays empty on a file system that always overwrites in place.
  explicit SpaceReserve(const std::filesystem::path& directory);

  // Takes what the reserve lacks, if the disk has that much to spare.
  void Refill(Instant now);
  // Frees a part. Returns false if the reserve is empty.
  bool ReleasePart();

 private:
  UniqueFd fd_;
  int64_t part_count_ = 0;
  Instant next_refill_time_ = Instant::min();
};

}  // namespace cleat
