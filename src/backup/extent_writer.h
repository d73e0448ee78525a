#pragma once

#include <vector>

#include "backup/change_reader.h"
#include "base/concurrency.h"

namespace cleat::backup {

// Writes extents to a volume, several at a time. Not thread-safe.
class ExtentWriter {
 public:
  // A write that reports kNoSpace is awaited again, up to `no_space_retry_count` times.
  ExtentWriter(Volume& volume, ProgressTracker& tracker, int no_space_retry_count = 0)
      : volume_(volume), tracker_(tracker), no_space_retry_count_(no_space_retry_count) {}

  // Completes once the last extent has been issued, or a write has failed.
  Task<Status> SubmitBatch(std::vector<Extent> batch);
  Task<Status> WaitUntilDurable() { return writes_.Drain(); }

 private:
  Task<Status> WriteExtent(Extent extent);

  Volume& volume_;
  ProgressTracker& tracker_;
  int no_space_retry_count_;
  TaskWindow writes_;
};

// Gives `volume` the contents of `snapshot` in the ranges of `changes`. Discards first, so it needs
// no more space than the changes took.
Task<Status> RevertChanges(std::deque<ChangedRange> changes, Volume& snapshot, Volume& volume);

}  // namespace cleat::backup
