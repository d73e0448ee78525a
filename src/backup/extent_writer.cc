#include "backup/extent_writer.h"

namespace cleat::backup {

Task<Status> ExtentWriter::SubmitBatch(std::vector<Extent> batch) {
  constexpr size_t kMaxConcurrentWrites = 32;
  for (Extent& extent : batch) {
    co_await writes_.WaitUntilBelow(kMaxConcurrentWrites);
    if (writes_.HasFailed()) co_return co_await writes_.Drain();
    writes_.Add(extent.IsHole() ? volume_.Discard(extent.range)
                                : volume_.Write(extent.range.offset, std::move(extent.data)));
  }
  co_return Status();
}

Task<Status> RevertChanges(SnapshotPair pair, Volume& volume) {
  ChangeReader reader(pair, *pair.base);
  ExtentWriter writer(volume);
  for (;;) {
    CLEAT_CO_ASSIGN_OR_RETURN(std::vector<Extent> batch, co_await reader.ReadBatch());
    if (batch.empty()) co_return co_await writer.WaitUntilDurable();
    CLEAT_CO_RETURN_IF_ERROR(co_await writer.SubmitBatch(std::move(batch)));
  }
}

}  // namespace cleat::backup
