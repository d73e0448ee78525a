#include "fs/writer.h"

namespace cleat::cleatfs {
namespace {

// The next writer deletes the orphans that this one leaves.
constexpr Duration kLastReaderPollTimeout = 2s;

// A deletion may first need the owner's permissions. Neither kind of change can repeat forever.
bool HelpsFreeSpace(const Attributes& attributes, const AttributeChanges& changes) {
  if (changes.size_bytes) return *changes.size_bytes < attributes.size_bytes;
  if (!changes.permissions) return false;
  const uint32_t old_bits = attributes.mode & S_IRWXU;
  const uint32_t new_bits = *changes.permissions & S_IRWXU;
  return new_bits != old_bits && (new_bits & old_bits) == old_bits;
}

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

template <typename Change>
Task<Errno> Writer::RunIfJournalHasSpace(Change change) {
  return journal_.MayLackClusterSpace() ? RunAfterSpaceCheck(std::move(change)) : change();
}

template <typename Change>
Task<Errno> Writer::RunAfterSpaceCheck(Change change) {
  if (!co_await journal_.LacksClusterSpace()) co_return co_await change();
  inodes_.DeleteInodesKeptForReaders();
  co_return ENOSPC;
}

Task<Errno> Writer::Create(EntryName entry, NewInode inode) {
  return RunIfJournalHasSpace([this, entry = std::move(entry), inode = std::move(inode)] {
    return directories_.Create(entry, inode);
  });
}

Task<Errno> Writer::Link(EntryName entry, InodeNumber number) {
  return RunIfJournalHasSpace(
      [this, entry = std::move(entry), number] { return directories_.Link(entry, number); });
}

Task<Errno> Writer::Rename(EntryName source, EntryName target, bool may_replace) {
  const Inode* directory = GetMetadata().FindInode(target.directory);
  const bool has_target = directory != nullptr && directory->FindEntry(target.name) != 0;
  const auto rename = [this, source = std::move(source), target = std::move(target), may_replace] {
    return directories_.Rename(source, target, may_replace);
  };
  return has_target ? rename() : RunIfJournalHasSpace(rename);
}

// An overwrite needs the journal too, for its modification time.
Task<Errno> Writer::Write(InodeNumber number, uint64_t offset, Buffer data, bool is_serial) {
  return RunIfJournalHasSpace([=, this, data = std::move(data)]() mutable {
    return files_.Write(number, offset, std::move(data), is_serial);
  });
}

Task<Errno> Writer::Allocate(InodeNumber number, ByteRange range, bool keep_size) {
  return RunIfJournalHasSpace([=, this] { return files_.Allocate(number, range, keep_size); });
}

Task<Errno> Writer::ChangeAttributes(InodeNumber number, AttributeChanges changes) {
  const auto change = [=, this] { return files_.ChangeAttributes(number, changes); };
  const Inode* inode = GetMetadata().FindInode(number);
  const bool is_exempt = inode == nullptr || HelpsFreeSpace(inode->attributes, changes);
  return is_exempt ? change() : RunIfJournalHasSpace(change);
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
