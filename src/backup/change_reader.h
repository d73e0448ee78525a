#pragma once

#include <deque>
#include <vector>

#include "backup/extent.h"
#include "client/volume.h"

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
  ChangeReader(SnapshotPair pair, Volume& source)
      : pair_(pair), source_(source), next_batch_(FetchBatch()) {}
  ChangeReader(const ChangeReader&) = delete;

  // Returns no extents at the end. Reads the next batch ahead.
  Task<Result<std::vector<Extent>>> ReadBatch();

 private:
  Task<Result<std::vector<Extent>>> FetchBatch();
  Task<Result<LeadingRun>> FindSourceRun(ChangedRange change);

  SnapshotPair pair_;
  Volume& source_;
  uint64_t listed_end_ = 0;
  std::deque<ChangedRange> changes_;
  Task<Result<std::vector<Extent>>> next_batch_;
};

// The smaller snapshot counts as extended with zeros.
Task<Result<bool>> HaveEqualContents(SnapshotPair pair);

}  // namespace cleat::backup
