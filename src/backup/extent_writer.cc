#include "backup/extent_writer.h"

#include <functional>

namespace cleat::backup {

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
    if (status.code() != StatusCode::kNoSpace || retry_count == no_space_retry_count_) {
      co_return status;
    }
  }
}

Task<Status> RevertChanges(std::deque<ChangedRange> changes, Volume& snapshot, Volume& volume) {
  constexpr int kNoSpaceRetryCount = 25;  // About 30 s: the discards free space in the background.
  ProgressTracker tracker;
  ExtentWriter writer(volume, tracker, kNoSpaceRetryCount);
  for (const ChangedRange& change : changes) {
    if (!change.has_data) continue;
    CLEAT_CO_RETURN_IF_ERROR(co_await writer.SubmitBatch(std::vector<Extent>(1, {change.range})));
  }
  CLEAT_CO_RETURN_IF_ERROR(co_await writer.WaitUntilDurable());
  for (ChangeReader reader(std::move(changes), snapshot, tracker);;) {
    CLEAT_CO_ASSIGN_OR_RETURN(std::vector<Extent> batch, co_await reader.ReadBatch());
    if (batch.empty()) co_return co_await writer.WaitUntilDurable();
    std::erase_if(batch, std::mem_fn(&Extent::IsHole));
    CLEAT_CO_RETURN_IF_ERROR(co_await writer.SubmitBatch(std::move(batch)));
  }
}

}  // namespace cleat::backup
