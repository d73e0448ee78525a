#pragma once

#include <vector>

#include "backup/change_reader.h"
#include "base/concurrency.h"

namespace cleat::backup {

// Writes extents to a volume, several at a time. Not thread-safe.
class ExtentWriter {
 public:
  explicit ExtentWriter(Volume& volume) : volume_(volume) {}

  // Completes once the last extent has been issued, or a write has failed.
  Task<Status> SubmitBatch(std::vector<Extent> batch);
  Task<Status> WaitUntilDurable() { return writes_.Drain(); }

 private:
  Volume& volume_;
  TaskWindow writes_;
};

// Gives `volume`, which has the contents of `pair.snapshot`, those of `pair.base`.
Task<Status> RevertChanges(SnapshotPair pair, Volume& volume);

}  // namespace cleat::backup
