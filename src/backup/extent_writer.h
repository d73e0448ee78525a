#pragma once

#include <functional>
#include <vector>

#include "backup/change_reader.h"
#include "base/concurrency.h"

namespace cleat::backup {

// Writes extents to a volume, several at a time. Not thread-safe.
class ExtentWriter {
 public:
  // Called with the length of an extent and its result. Returns whether to await it again.
  using ResultHandler = std::function<bool(uint64_t length, const Status&, int retry_count)>;

  ExtentWriter(Volume& volume, ProgressTracker& tracker, ResultHandler handle_result = nullptr)
      : volume_(volume), tracker_(tracker), handle_result_(std::move(handle_result)) {}

  // Completes once the last extent has been issued, or a write has failed.
  Task<Status> SubmitBatch(std::vector<Extent> batch);
  Task<Status> WaitUntilDurable() { return writes_.Drain(); }

 private:
  Task<Status> WriteExtent(Extent extent);

  Volume& volume_;
  ProgressTracker& tracker_;
  ResultHandler handle_result_;
  TaskWindow writes_;
};

// Gives `volume` the contents of `snapshot` in the ranges of `changes`. Discards first, so it needs
// no more space than the changes took. They may have exceeded the disks' threshold by what the logs
// held, so the last `max_reserve_bytes` may use the reserve. Reopen `volume` for other writes.
Task<Status> RevertChanges(std::deque<ChangedRange> changes, Volume& snapshot, Volume& volume,
                           uint64_t max_reserve_bytes);

}  // namespace cleat::backup
