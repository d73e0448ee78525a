#include "backup/extent_writer.h"

namespace cleat::backup {
namespace {

// About 30 s: discards free their space in the background.
constexpr int kMaxNoSpaceRetries = 25;

Task<Status> DiscardChanges(const std::deque<ChangedRange>& changes, Volume& volume) {
  ProgressTracker tracker;
  ExtentWriter writer(volume, tracker);
  for (const ChangedRange& change : changes) {
    CLEAT_CO_RETURN_IF_ERROR(co_await writer.SubmitBatch(std::vector<Extent>(1, {change.range})));
  }
  co_return co_await writer.WaitUntilDurable();
}

Task<Status> CopyChanges(const std::deque<ChangedRange>& changes, Volume& snapshot, Volume& volume,
                         uint64_t max_reserve_bytes) {
  uint64_t remaining_bytes = 0;
  for (const ChangedRange& change : changes) remaining_bytes += change.range.length;
  ProgressTracker tracker;
  ExtentWriter writer(volume, tracker, [&](uint64_t length, const Status& status, int retry_count) {
    if (status.ok()) remaining_bytes -= length;
    if (status.code() != StatusCode::kNoSpace) return false;
    if (remaining_bytes <= max_reserve_bytes) volume.DisableWriteCancellation();
    return retry_count < kMaxNoSpaceRetries;
  });
  for (ChangeReader reader(changes, snapshot, tracker);;) {
    CLEAT_CO_ASSIGN_OR_RETURN(std::vector<Extent> batch, co_await reader.ReadBatch());
    if (batch.empty()) co_return co_await writer.WaitUntilDurable();
    for (const Extent& extent : batch) remaining_bytes -= extent.IsHole() ? extent.range.length : 0;
    std::erase_if(batch, std::mem_fn(&Extent::IsHole));
    CLEAT_CO_RETURN_IF_ERROR(co_await writer.SubmitBatch(std::move(batch)));
  }
}

}  // namespace

Task<Status> ExtentWriter::SubmitBatch(std::vector<Extent> batch) {
  constexpr size_t kMaxConcurrentWrites = 32;
  for (Extent& extent : batch) {
    co_await writes_.WaitUntilBelow(kMaxConcurrentWrites);
    if (writes_.HasFailed()) co_return co_await writes_.Drain();
    writes_.Add(WriteExtent(std::move(extent)));
  }
  co_return Status();
}

Task<Status> ExtentWriter::WriteExtent(Extent extent) {
  const auto retry = [this, id = volume_.GetNextRequestId()] { return volume_.Retry(id); };
  Task<Status> write = extent.IsHole() ? volume_.Discard(extent.range)
                                       : volume_.Write(extent.range.offset, std::move(extent.data));
  for (int retry_count = 0;; ++retry_count, write = retry()) {
    const Status status = co_await tracker_.AwaitRequest(std::move(write), retry);
    if (!handle_result_ || !handle_result_(extent.range.length, status, retry_count)) {
      co_return status;
    }
  }
}

Task<Status> RevertChanges(std::deque<ChangedRange> changes, Volume& snapshot, Volume& volume,
                           uint64_t max_reserve_bytes) {
  CLEAT_CO_RETURN_IF_ERROR(co_await DiscardChanges(changes, volume));
  const Status status = co_await CopyChanges(changes, snapshot, volume, max_reserve_bytes);
  // A partial copy is of no use, and would keep the disks full for other volumes.
  if (status.code() == StatusCode::kNoSpace) std::ignore = co_await DiscardChanges(changes, volume);
  co_return status;
}

}  // namespace cleat::backup
