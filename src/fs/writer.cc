#include "fs/writer.h"

namespace cleat::cleatfs {
namespace {

// The next writer deletes the orphans that this one leaves.
constexpr Duration kLastReaderPollTimeout = 2s;

}  // namespace

Task<Result<std::unique_ptr<Writer>>> Writer::Open(Volume& volume, Clock& clock,
                                                   WriterOptions options) {
  JournalReader journal(volume);
  CLEAT_CO_RETURN_IF_ERROR(co_await journal.Refresh(kDefaultRequestTimeout));
  co_return OpenFromState(volume, clock, journal.GetState(), options);
}

Result<std::unique_ptr<Writer>> Writer::OpenFromState(Volume& volume, Clock& clock,
                                                      JournalState& state,
                                                      const WriterOptions& options) {
  const Superblock& superblock = state.position.superblock;
  CLEAT_ASSIGN_OR_RETURN(
      FreeSpace free_space,
      FreeSpace::Compute(state.metadata, superblock.GetDataOffset(), volume.GetSizeBytes()));
  auto writer = std::make_unique<Writer>(volume, clock, std::move(state), std::move(free_space),
                                         options.cache_bytes);
  if (options.serves_readers) {
    writer->readers_ =
        std::make_unique<ReaderMonitor>(volume, clock, writer->journal_, writer->inodes_);
    writer->inodes_.SetWriteThroughEpoch(volume.GetWriterEpoch());
  }
  const auto& inodes = writer->GetMetadata().GetInodes();
  for (const auto& [number, count] : options.reference_counts) {
    if (inodes.contains(number)) writer->inodes_.AddReference(number, count);
  }
  for (auto next = inodes.begin(); next != inodes.end();) {
    const auto& [number, inode] = *next++;
    if (inode.entry_reference_count == 0) writer->inodes_.DeleteIfUnused(number);
  }
  return writer;
}

Writer::Writer(Volume& volume, Clock& clock, JournalState state, FreeSpace free_space,
               uint64_t cache_bytes)
    : FileSystem(volume, clock),
      clock_(clock),
      cache_(cache_bytes),
      queue_(volume, clock, cache_),
      journal_(std::move(state), clock, queue_),
      allocator_(volume, clock, queue_, journal_, std::move(free_space)),
      inodes_(clock, queue_, journal_, allocator_),
      holes_(clock, queue_, journal_, allocator_, inodes_),
      lease_(*this, clock) {}

Task<Errno> Writer::Refresh() { co_return queue_.GetFailure().ok() ? 0 : EIO; }

Task<Errno> Writer::ConfirmMetadata() {
  if (const Errno error = co_await lease_.Confirm()) co_return error;
  co_return co_await Refresh();
}

// A new writer has fenced every chunk before it changes any, so one byte of any chunk will do.
Task<Status> Writer::CheckNotFenced() {
  CLEAT_CO_RETURN_IF_ERROR(queue_.GetFailure());
  const Status status =
      (co_await GetVolume().Read({kSuperblockRange.offset, 1}, kNoTimeout)).status();
  if (status.code() == StatusCode::kFenced) queue_.RecordFailure(status);
  co_return status;
}

Task<Status> Writer::Close() {
  holes_.UnmapAllHoles();
  inodes_.ReleaseReplacedInodes();
  if (!inodes_.GetRetainedOrphans().empty()) {
    const Task<Status> poll = readers_->PollReaders();
    co_await WaitWithTimeout(clock_, poll, kLastReaderPollTimeout);
  }
  CLEAT_CO_RETURN_IF_ERROR(co_await SyncAll());
  while (allocator_.IsReclaiming()) co_await allocator_.WaitForAnyReclamation();
  co_await queue_.WaitForUnusedRangeDiscards();
  co_return Status();
}

}  // namespace cleat::cleatfs
