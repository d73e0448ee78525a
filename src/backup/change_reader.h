#pragma once

#include <deque>
#include <vector>

#include "backup/extent.h"
#include "backup/progress_tracker.h"

namespace cleat::backup {

// Two open snapshots of one volume. A null `base` stands for zeros.
struct SnapshotPair {
  Volume* base = nullptr;
  Volume& snapshot;
};

// Reads the ranges in which two snapshots may differ, in increasing order, from `source`, which is
// one of the two. Not thread-safe.
class ChangeReader {
 public:
  ChangeReader(SnapshotPair pair, Volume& source, ProgressTracker& tracker)
      : pair_(pair), source_(source), tracker_(tracker), next_batch_(FetchBatch()) {}
  // Reads `changes`, which are ascending, from the snapshot `source`.
  ChangeReader(std::deque<ChangedRange> changes, Volume& source, ProgressTracker& tracker)
      : source_(source),
        tracker_(tracker),
        changes_(std::move(changes)),
        next_batch_(FetchBatch()) {}
  ChangeReader(const ChangeReader&) = delete;

  // Returns no extents at the end. Reads the next batch ahead.
  Task<Result<std::vector<Extent>>> ReadBatch();

 private:
  Task<Result<std::vector<Extent>>> FetchBatch();
  Task<Result<LeadingRun>> FindSourceRun(ChangedRange change);

  std::optional<SnapshotPair> pair_;
  Volume& source_;
  ProgressTracker& tracker_;
  uint64_t listed_end_ = 0;
  std::deque<ChangedRange> changes_;
  Task<Result<std::vector<Extent>>> next_batch_;
};

Task<Result<std::deque<ChangedRange>>> ListAllChanges(SnapshotPair pair);

// The smaller snapshot counts as extended with zeros.
Task<Result<bool>> HaveEqualContents(SnapshotPair pair);

}  // namespace cleat::backup
