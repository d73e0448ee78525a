#pragma once

#include "base/range_set.h"
#include "store/log/log.h"

namespace cleat {

// Verifies what RecoverLog would read of a running log, and repairs it: needed entries are copied
// forward, and invalid blocks are overwritten once the tail has passed them. Not thread-safe.
class LogScrubber {
 public:
  LogScrubber(Clock& clock, DiskScheduler& disk, Log& log)
      : clock_(clock), disk_(disk), log_(log) {}

  // Covers the superblocks, the used blocks, and up to `max_unused_bytes` after the head. Fails if
  // an invalid block remains. One call at a time, and the Task must be awaited.
  Task<Status> ScrubLog(uint64_t max_unused_bytes);

 private:
  // Adds the positions of the invalid blocks in `range` to `invalid_blocks`.
  Task<Status> VerifyRange(ByteRange range, RangeSet& invalid_blocks);
  Task<Status> VerifyBlocks(ByteRange range, RangeSet& invalid_blocks);
  // `block` is absent if it is unreadable. `durable_position` is from before the read.
  bool IsInvalid(uint64_t position, std::optional<std::string_view> block,
                 uint64_t durable_position) const;
  Task<Status> RepairBlocks(const RangeSet& invalid_blocks);

  Clock& clock_;
  DiskScheduler& disk_;
  Log& log_;
};

}  // namespace cleat
