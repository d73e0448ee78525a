#include "backup/change_reader.h"

namespace cleat::backup {
namespace {

Task<Result<Extent>> ReadVolumeExtent(ProgressTracker& tracker, Volume& volume, ByteRange range,
                                      bool is_hole) {
  if (is_hole) co_return Extent{range};
  CLEAT_CO_ASSIGN_OR_RETURN(const Buffer data, co_await tracker.Read(volume, range));
  const bool is_zero = data.view().find_first_not_of('\0') == std::string_view::npos;
  co_return Extent{range, is_zero ? Buffer() : data};
}

SnapshotInfo DescribeBase(SnapshotPair pair) {
  return pair.base == nullptr ? SnapshotInfo() : *pair.base->GetSnapshot();
}

// Whether `other` has all nonzero bytes that `source` has in the changed ranges.
Task<Result<bool>> HasAllData(SnapshotPair pair, Volume& source, Volume* other) {
  ProgressTracker tracker;
  ChangeReader reader(pair, source, tracker);
  for (;;) {
    CLEAT_CO_ASSIGN_OR_RETURN(const std::vector<Extent> batch, co_await reader.ReadBatch());
    if (batch.empty()) co_return true;
    for (const Extent& extent : batch) {
      if (extent.IsHole()) continue;
      if (other == nullptr || extent.range.offset >= other->GetSizeBytes()) co_return false;
      CLEAT_CO_ASSIGN_OR_RETURN(const Buffer data, co_await tracker.Read(*other, extent.range));
      if (data.view() != extent.data.view()) co_return false;
    }
  }
}

}  // namespace

Task<Result<std::vector<Extent>>> ChangeReader::ReadBatch() {
  CLEAT_CO_ASSIGN_OR_RETURN(std::vector<Extent> batch, co_await next_batch_);
  next_batch_ = FetchBatch();
  co_return batch;
}

Task<Result<std::vector<Extent>>> ChangeReader::FetchBatch() {
  const SnapshotInfo base = pair_ ? DescribeBase(*pair_) : SnapshotInfo();
  std::vector<Task<Result<Extent>>> reads;
  for (uint64_t batch_bytes = 0; batch_bytes < kMaxBatchBytes && reads.size() < kMaxBatchExtents;) {
    if (changes_.empty()) {
      if (!pair_ || listed_end_ == pair_->snapshot.GetSizeBytes()) break;
      CLEAT_CO_ASSIGN_OR_RETURN(const ChangeList list, co_await pair_->snapshot.ListChanges(
                                                           base.id, base.size_bytes, listed_end_));
      changes_.assign(list.ranges.begin(), list.ranges.end());
      listed_end_ = list.next_offset;
      continue;
    }
    CLEAT_CO_ASSIGN_OR_RETURN(const LeadingRun run, co_await FindSourceRun(changes_.front()));
    ByteRange& remainder = changes_.front().range;
    ByteRange range{remainder.offset,
                    run.is_hole ? run.length : std::min(run.length, kMaxExtentDataBytes)};
    // No extent crosses the end of the base.
    if (range.offset < base.size_bytes) range = range.Intersect({0, base.size_bytes});
    reads.push_back(ReadVolumeExtent(tracker_, source_, range, run.is_hole));
    if (!run.is_hole) batch_bytes += range.length;
    remainder = ByteRange::FromBounds(range.end(), remainder.end());
    if (remainder.empty()) changes_.pop_front();
  }
  std::vector<Extent> batch;
  for (auto& read : reads) {
    CLEAT_CO_ASSIGN_OR_RETURN(batch.emplace_back(), co_await read);
  }
  co_return batch;
}

Task<Result<LeadingRun>> ChangeReader::FindSourceRun(ChangedRange change) {
  if (pair_ && &source_ == &pair_->snapshot)
    co_return LeadingRun{change.range.length, !change.has_data};
  const ByteRange range = change.range.Intersect({0, source_.GetSizeBytes()});
  if (range.empty()) co_return LeadingRun{change.range.length, true};
  if (range.length <= kMaxExtentDataBytes) co_return LeadingRun{range.length, false};
  co_return co_await source_.FindLeadingRun(range);
}

Task<Result<std::deque<ChangedRange>>> ListAllChanges(SnapshotPair pair) {
  const SnapshotInfo base = DescribeBase(pair);
  std::deque<ChangedRange> changes;
  for (uint64_t offset = 0; offset < pair.snapshot.GetSizeBytes();) {
    CLEAT_CO_ASSIGN_OR_RETURN(const ChangeList list,
                              co_await pair.snapshot.ListChanges(base.id, base.size_bytes, offset));
    changes.insert(changes.end(), list.ranges.begin(), list.ranges.end());
    offset = list.next_offset;
  }
  co_return changes;
}

Task<Result<bool>> HaveEqualContents(SnapshotPair pair) {
  CLEAT_CO_ASSIGN_OR_RETURN(const bool is_subset,
                            co_await HasAllData(pair, pair.snapshot, pair.base));
  if (!is_subset || pair.base == nullptr) co_return is_subset;
  co_return co_await HasAllData(pair, *pair.base, &pair.snapshot);
}

}  // namespace cleat::backup
