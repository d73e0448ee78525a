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
  for (const InodeNumber number : inodes) inode_states_[number].last_change = change;
}

void InodeTable::MarkModified(InodeNumber number) {
  Transaction transaction;
  transaction.PutInode(number, MakeModifiedAttributes(metadata_.GetInode(number), 0));
  journal_.ApplyWithoutJournaling(transaction);
  inodes_with_unsaved_times_.insert(number);
  if (clock_.Now() >= GetInodeState(number).next_time_save) {
    SaveTimes(number);
  } else if (!time_saver_.IsRunning()) {
    time_saver_ = SaveTimesAfterInterval();
  }
}

void InodeTable::RecordTimeSave(InodeNumber number) {
  inode_states_[number].next_time_save = clock_.Now() + kTimeSaveInterval;
}

Task<> InodeTable::SaveTimesAfterInterval() {
  co_await Sleep(clock_, kTimeSaveInterval);
  SaveAllTimes();
}

void InodeTable::SaveAllTimes() {
  while (!inodes_with_unsaved_times_.empty()) SaveTimes(*inodes_with_unsaved_times_.begin());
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
  if (inodes_with_unsaved_times_.erase(number) == 0) return;
  Transaction transaction;
  transaction.PutInode(number, metadata_.GetInode(number).attributes);
  inode_states_[number].last_time_change = journal_.Commit(transaction);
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

void InodeTable::DeleteInode(InodeNumber number) {
  std::vector<Extent> extents = metadata_.GetInode(number).extents.FindExtents();
  Transaction transaction;
  transaction.DeleteInode(number);
  Commit(transaction, {});
  inode_states_.erase(number);
  inodes_with_unsaved_times_.erase(number);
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
  SaveTimes(number);
  const ChangeNumber change = GetInodeState(number).last_time_change;
  if (const Errno error = co_await Sync(number)) co_return error;
  co_return (co_await journal_.WaitUntilDurable(change)).ok() ? 0 : EIO;
}

Task<Status> InodeTable::SyncAll() {
  SaveAllTimes();
  const Task<Status> writes = queue_.WaitForRange({0, kMaxVolumeBytes});
  CLEAT_CO_RETURN_IF_ERROR(co_await journal_.WaitUntilDurable(journal_.GetLastChange()));
  co_return co_await writes;
}

}  // namespace cleat::cleatfs
