#include "fs/writer.h"

namespace cleat::cleatfs {

Task<Result<std::unique_ptr<Writer>>> Writer::Open(Volume& volume, Clock& clock) {
  JournalReader journal(volume);
  CLEAT_CO_RETURN_IF_ERROR(co_await journal.Refresh(kDefaultRequestTimeout));
  JournalState& state = journal.GetState();
  const Superblock& superblock = state.position.superblock;
  CLEAT_CO_ASSIGN_OR_RETURN(
      FreeSpace free_space,
      FreeSpace::Compute(state.metadata, superblock.GetDataOffset(), volume.GetSizeBytes()));
  auto writer = std::make_unique<Writer>(volume, clock, std::move(state), std::move(free_space));
  const auto& inodes = writer->GetMetadata().GetInodes();
  for (auto next = inodes.begin(); next != inodes.end();) {
    writer->inodes_.DeleteIfUnused(next++->first);
  }
  co_return writer;
}

Writer::Writer(Volume& volume, Clock& clock, JournalState state, FreeSpace free_space)
    : FileSystem(volume),
      queue_(volume, clock),
      journal_(std::move(state), queue_),
      allocator_(volume, clock, queue_, journal_, std::move(free_space)),
      inodes_(clock, queue_, journal_, allocator_),
      holes_(clock, queue_, journal_, allocator_, inodes_),
      lease_(*this, clock) {}

Task<Errno> Writer::Refresh() { co_return queue_.GetFailure().ok() ? 0 : EIO; }

Task<Errno> Writer::ConfirmMetadata() {
  if (const Errno error = co_await lease_.Confirm()) co_return error;
  co_return co_await Refresh();
}

Task<Result<Buffer>> Writer::ReadVolume(ByteRange range) {
  CLEAT_CO_RETURN_IF_ERROR(co_await queue_.WaitForRange(range));
  Result<Buffer> data = co_await GetVolume().Read(range, kNoTimeout);
  if (data.status().code() == StatusCode::kFenced) queue_.RecordFailure(data.status());
  co_return data;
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
  CLEAT_CO_RETURN_IF_ERROR(co_await SyncAll());
  while (allocator_.IsReclaiming()) co_await allocator_.WaitForAnyReclamation();
  co_await queue_.WaitForUnusedRangeDiscards();
  co_return Status();
}

}  // namespace cleat::cleatfs
