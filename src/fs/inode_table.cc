#include "fs/inode_table.h"

#include "base/product_limits.h"

namespace cleat::cleatfs {
namespace {

constexpr Duration kReplacedInodeLifetime = 2s;
// Bounds the age of a stored modification time, and the journal entries that overwrites cause.
constexpr Duration kTimeSaveInterval = 1s;

}  // namespace

Attributes MakeModifiedAttributes(const Inode& inode, uint64_t min_size_bytes) {
  Attributes attributes = inode.attributes;
  attributes.size_bytes = std::max(attributes.size_bytes, min_size_bytes);
  attributes.modification_time_ns = attributes.change_time_ns = GetWallTimeNs();
  return attributes;
}

InodeTable::InodeState InodeTable::GetInodeState(InodeNumber number) const {
  const auto state = inode_states_.find(number);
  return state == inode_states_.end() ? InodeState() : state->second;
}

void InodeTable::Commit(const Transaction& transaction, std::initializer_list<InodeNumber> inodes) {
  const ChangeNumber change = journal_.Commit(transaction);
  for (const InodeNumber number : inodes) {
    inode_states_[number].last_change = change;
    if (inodes_with_unsaved_times_.contains(number)) ++inode_states_[number].overwrite_count;
  }
}

void InodeTable::MarkModified(InodeNumber number) {
  if (inodes_with_unsaved_times_.insert(number).second) {
    journal_.PinTimes(number, ModificationTimes(metadata_.GetInode(number).attributes));
  }
  Transaction transaction;
  transaction.PutInode(number, MakeModifiedAttributes(metadata_.GetInode(number), 0));
  journal_.ApplyWithoutJournaling(transaction);
  ++inode_states_[number].overwrite_count;
  if (clock_.Now() >= inode_states_[number].next_time_save) {
    SaveTimes(number);
  } else {
    ScheduleTimeSave();
  }
}

void InodeTable::ScheduleTimeSave() {
  if (!time_saver_.IsRunning()) time_saver_ = SaveTimesAfterInterval();
}

void InodeTable::RecordTimeSave(InodeNumber number) {
  inode_states_[number].next_time_save = clock_.Now() + kTimeSaveInterval;
}

Task<> InodeTable::SaveTimesAfterInterval() {
  co_await Sleep(clock_, kTimeSaveInterval);
  for (const InodeNumber number : std::set(inodes_with_unsaved_times_)) SaveTimes(number);
}

void InodeTable::SetWriteThroughEpoch(WriterEpoch epoch) {
  if (metadata_.GetWriteThroughEpoch() == epoch) return;
  Attributes attributes = metadata_.GetInode(kRootInode).attributes;
  attributes.truncation_count = epoch;
  ++attributes.write_mode_change_count;
  Transaction transaction;
  transaction.PutInode(kRootInode, attributes);
  Commit(transaction, {});
}

void InodeTable::RecordResize(InodeNumber number, uint64_t size_bytes) {
  const uint64_t old_size_bytes = metadata_.GetInode(number).attributes.size_bytes;
  if (size_bytes > old_size_bytes) inode_states_[number].former_sizes.AddSize(old_size_bytes);
}

Task<Status> InodeTable::InvalidateFormerSizes(InodeNumber number, ByteRange range) {
  if (!GetInodeState(number).former_sizes.MayDivideRange(range)) co_return Status();
  Attributes attributes = metadata_.GetInode(number).attributes;
  ++attributes.truncation_count;
  Transaction transaction;
  transaction.PutInode(number, attributes);
  Commit(transaction, {number});
  CLEAT_CO_RETURN_IF_ERROR(co_await journal_.WaitUntilDurable(journal_.GetLastChange()));
  inode_states_[number].former_sizes = {};
  co_return Status();
}

void InodeTable::SaveTimes(InodeNumber number) {
  if (inodes_with_unsaved_times_.contains(number) && !inode_states_[number].is_saving_times) {
    time_saves_.Add(SaveTimesInBackground(number));
  }
}

Task<> InodeTable::SaveTimesInBackground(InodeNumber number) {
  inode_states_[number].is_saving_times = true;
  while (!journal_.HasSpareCapacity()) {
    if (!(co_await journal_.WaitUntilDurable(journal_.GetLastChange())).ok()) co_return;
  }
  co_await CommitTimesAfterWrites(number, /*covers_whole_second=*/true);
  if (metadata_.FindInode(number) == nullptr) co_return;
  inode_states_[number].is_saving_times = false;
  if (inodes_with_unsaved_times_.contains(number) && queue_.GetFailure().ok()) ScheduleTimeSave();
}

// The entry does not wait for the writes as journal dependencies, because a stalled overwrite would
// then delay the commits of all other files.
Task<> InodeTable::CommitTimesAfterWrites(InodeNumber number, bool covers_whole_second) {
  if (!inodes_with_unsaved_times_.contains(number)) co_return;
  const auto get_change_second = [&] {
    return std::chrono::nanoseconds(metadata_.GetInode(number).attributes.change_time_ns) / 1s;
  };
  const auto initial_second = get_change_second();
  const ModificationTimes initial_times(metadata_.GetInode(number).attributes);
  uint64_t overwrite_count = inode_states_[number].overwrite_count;
  for (bool may_repeat = true; may_repeat;) {
    may_repeat = covers_whole_second && get_change_second() == initial_second;
    const uint64_t awaited_count = inode_states_[number].overwrite_count;
    if (!(co_await queue_.WaitForInode(number)).ok()) co_return;
    if (!inodes_with_unsaved_times_.contains(number)) co_return;
    if (inode_states_[number].overwrite_count == awaited_count) {
      overwrite_count = awaited_count;
      break;
    }
  }
  InodeState& state = inode_states_[number];
  if (overwrite_count <= state.saved_overwrite_count) co_return;
  if (overwrite_count == state.overwrite_count) {
    inodes_with_unsaved_times_.erase(number);
    journal_.UnpinTimes(number);
  } else {
    journal_.PinTimes(number, initial_times);
  }
  state.saved_overwrite_count = overwrite_count;
  Transaction transaction;
  transaction.PutInode(number, metadata_.GetInode(number).attributes);
  state.last_time_change = journal_.Commit(transaction);
  RecordTimeSave(number);
}

void InodeTable::AddReference(InodeNumber number, uint64_t count) {
  inode_states_[number].reference_count += count;
  retained_orphans_.erase(number);
}

void InodeTable::DropReferences(InodeNumber number, uint64_t count) {
  const auto state = inode_states_.find(number);
  if (state == inode_states_.end()) return;
  state->second.reference_count -= std::min(count, state->second.reference_count);
  DeleteIfUnused(number);
}

void InodeTable::DeleteIfUnused(InodeNumber number) {
  if (!metadata_.IsOrphan(number) || inode_states_[number].reference_count > 0) return;
  if (retains_orphans_ && metadata_.GetInode(number).IsRegularFile() && !queue_.HasLackedSpace()) {
    retained_orphans_.insert(number);
    orphan_retained_.NotifyAll();
  } else {
    DeleteInode(number);
  }
}

void InodeTable::DeleteRetainedOrphan(InodeNumber number) {
  if (retained_orphans_.contains(number)) DeleteInode(number);
}

void InodeTable::DeleteInodesKeptForReaders() {
  ReleaseReplacedInodes();
  while (!retained_orphans_.empty()) DeleteInode(*retained_orphans_.begin());
}

bool InodeTable::IsKeptOnlyForReaders(InodeNumber number) const {
  return metadata_.IsOrphan(number) &&
         std::cmp_equal(GetInodeState(number).reference_count,
                        std::ranges::count(replaced_inodes_, number,
                                           &std::pair<Instant, InodeNumber>::second));
}

void InodeTable::DeleteInode(InodeNumber number) {
  std::vector<Extent> extents = metadata_.GetInode(number).extents.FindExtents();
  Transaction transaction;
  transaction.DeleteInode(number);
  Commit(transaction, {});
  inode_states_.erase(number);
  inodes_with_unsaved_times_.erase(number);
  journal_.UnpinTimes(number);
  retained_orphans_.erase(number);
  allocator_.StartReclamation(std::move(extents));
}

void InodeTable::RetainReplacedInode(InodeNumber number) {
  AddReference(number);
  replaced_inodes_.emplace_back(clock_.Now() + kReplacedInodeLifetime, number);
  if (!replaced_inode_releaser_.IsRunning()) {
    replaced_inode_releaser_ = ReleaseReplacedInodesWhenDue();
  }
}

void InodeTable::ReleaseReplacedInodes(Instant max_release_time) {
  while (!replaced_inodes_.empty() && replaced_inodes_.front().first <= max_release_time) {
    DropReferences(replaced_inodes_.front().second, 1);
    replaced_inodes_.pop_front();
  }
}

Task<> InodeTable::ReleaseReplacedInodesWhenDue() {
  while (!replaced_inodes_.empty()) {
    co_await Sleep(clock_, std::max(replaced_inodes_.front().first - clock_.Now(), Duration()));
    ReleaseReplacedInodes(clock_.Now());
  }
}

Task<Errno> InodeTable::Sync(InodeNumber number) {
  const ChangeNumber change = GetInodeState(number).last_change;
  if (!(co_await queue_.WaitForInode(number)).ok()) co_return EIO;
  co_return (co_await journal_.WaitUntilDurable(change)).ok() ? 0 : EIO;
}

Task<Errno> InodeTable::SyncWithTimes(InodeNumber number) {
  const Task<Errno> sync = Sync(number);
  co_await CommitTimesAfterWrites(number, /*covers_whole_second=*/false);
  const ChangeNumber change = GetInodeState(number).last_time_change;
  if (const Errno error = co_await sync) co_return error;
  co_return (co_await journal_.WaitUntilDurable(change)).ok() ? 0 : EIO;
}

Task<Status> InodeTable::SyncAll() {
  const Task<Status> writes = queue_.WaitForRange({0, kMaxVolumeBytes});
  std::vector<Task<>> commits;
  for (const InodeNumber number : std::set(inodes_with_unsaved_times_)) {
    commits.push_back(CommitTimesAfterWrites(number, /*covers_whole_second=*/false));
  }
  for (const Task<>& commit : commits) co_await commit;
  CLEAT_CO_RETURN_IF_ERROR(co_await journal_.WaitUntilDurable(journal_.GetLastChange()));
  co_return co_await writes;
}

}  // namespace cleat::cleatfs
