#include "fs/writer.h"

#include "base/product_limits.h"

namespace cleat::cleatfs {
namespace {

// A trim's requests count against the volume's IOPS limit, and take longer once that is reached. So
// each step is followed by a pause of this multiple of its duration, within these bounds.
constexpr int kTrimPauseFactor = 10;
constexpr Duration kMinTrimPause = 20ms;
constexpr Duration kMaxTrimPause = 1s;
constexpr Duration kReplacedInodeLifetime = 2s;
// More than any change of names needs.
constexpr uint64_t kMinMetadataSpaceForReplacedInodes = 8 * kKiB;

}  // namespace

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
  for (auto next = inodes.begin(); next != inodes.end();) writer->DeleteIfUnused(next++->first);
  co_return writer;
}

Writer::Writer(Volume& volume, Clock& clock, JournalState state, FreeSpace free_space)
    : FileSystem(volume),
      clock_(clock),
      queue_(volume, clock),
      journal_(std::move(state), queue_),
      free_space_(std::move(free_space)) {}

Task<Errno> Writer::Refresh() { co_return queue_.GetFailure().ok() ? 0 : EIO; }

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

const Inode& Writer::GetInode(InodeNumber number) const {
  const Inode* inode = GetMetadata().FindInode(number);
  CLEAT_CHECK(inode != nullptr);
  return *inode;
}

Writer::InodeState Writer::GetInodeState(InodeNumber number) const {
  const auto state = inode_states_.find(number);
  return state == inode_states_.end() ? InodeState() : state->second;
}

Task<Errno> Writer::AdmitChange() {
  co_await journal_.WaitForCapacity();
  if (!journal_.HasMetadataSpace(kMinMetadataSpaceForReplacedInodes)) ReleaseReplacedInodes();
  co_return co_await Refresh();
}

void Writer::Commit(const Transaction& transaction, std::initializer_list<InodeNumber> inodes) {
  const ChangeNumber change = journal_.Commit(transaction);
  for (const InodeNumber number : inodes) inode_states_[number].last_change = change;
}

void Writer::AddReference(InodeNumber number) { ++inode_states_[number].reference_count; }

void Writer::DropReferences(InodeNumber number, uint64_t count) {
  const auto state = inode_states_.find(number);
  if (state == inode_states_.end()) return;
  state->second.reference_count -= std::min(count, state->second.reference_count);
  DeleteIfUnused(number);
}

void Writer::DeleteIfUnused(InodeNumber number) {
  if (!GetMetadata().IsOrphan(number) || inode_states_[number].reference_count > 0) return;
  std::vector<Extent> extents = GetInode(number).extents.FindExtents();
  Transaction transaction;
  transaction.DeleteInode(number);
  Commit(transaction, {});
  inode_states_.erase(number);
  reclamations_.Add(ReclaimExtents(std::move(extents)));
}

void Writer::RetainReplacedInode(InodeNumber number) {
  AddReference(number);
  replaced_inodes_.emplace_back(clock_.Now() + kReplacedInodeLifetime, number);
  if (!replaced_inode_releaser_.IsRunning()) {
    replaced_inode_releaser_ = ReleaseReplacedInodesWhenDue();
  }
}

void Writer::ReleaseReplacedInodes(Instant max_release_time) {
  while (!replaced_inodes_.empty() && replaced_inodes_.front().first <= max_release_time) {
    DropReferences(replaced_inodes_.front().second, 1);
    replaced_inodes_.pop_front();
  }
}

Task<> Writer::ReleaseReplacedInodesWhenDue() {
  while (!replaced_inodes_.empty()) {
    co_await Sleep(clock_, std::max(replaced_inodes_.front().first - clock_.Now(), Duration()));
    ReleaseReplacedInodes(clock_.Now());
  }
}

Task<> Writer::ReclaimExtents(std::vector<Extent> extents) {
  if (extents.empty()) co_return;
  ++reclamation_count_;
  if ((co_await journal_.WaitUntilDurable(journal_.GetLastChange())).ok()) {
    for (const Extent& extent : extents) {
      ++reclamation_count_;
      // Only to return the space to the cluster: its next file does not rely on zeros.
      queue_.ScheduleUnusedRangeDiscard(extent.volume_range, [this, range = extent.volume_range] {
        free_space_.FreeRange(range);
        --reclamation_count_;
        reclaimed_.NotifyAll();
      });
    }
  }
  --reclamation_count_;
  reclaimed_.NotifyAll();
}

Task<> Writer::TrimFreeSpace() {
  const uint64_t end = free_space_.GetEndOffset();
  Instant step_time = clock_.Now();
  for (uint64_t offset = 0; queue_.GetFailure().ok();) {
    if (offset > 0 && is_trim_paced_ && !queue_.HasLackedSpace()) {
      const Task<> unpaced = trim_unpaced_.Wait();
      const Duration pause = (clock_.Now() - step_time) * kTrimPauseFactor;
      co_await WaitWithTimeout(clock_, unpaced, std::clamp(pause, kMinTrimPause, kMaxTrimPause));
    }
    step_time = clock_.Now();
    const ByteRange range = free_space_.FindFirstRange(ByteRange::FromBounds(offset, end));
    if (range.empty()) co_return;
    const Result<LeadingRun> run = co_await GetVolume().FindLeadingRun(range);
    if (!run.ok()) co_return;
    offset = range.offset + run->length;
    if (run->is_hole) continue;
    // Files may have taken parts of the run meanwhile.
    const ByteRange stored = free_space_.FindFirstRange({range.offset, run->length});
    if (stored.empty()) continue;
    offset = stored.end();
    co_await queue_.DiscardUnusedRange(stored);
  }
}

void Writer::StopTrimPacing() {
  is_trim_paced_ = false;
  trim_unpaced_.NotifyAll();
}

Task<Errno> Writer::Sync(InodeNumber number) {
  const ChangeNumber change = GetInodeState(number).last_change;
  if (!(co_await queue_.WaitForInode(number)).ok()) co_return EIO;
  co_return (co_await journal_.WaitUntilDurable(change)).ok() ? 0 : EIO;
}

Task<Errno> Writer::SyncWithTimes(InodeNumber number) {
  SaveTimes(number);
  const ChangeNumber change = GetInodeState(number).last_time_change;
  if (const Errno error = co_await Sync(number)) co_return error;
  co_return (co_await journal_.WaitUntilDurable(change)).ok() ? 0 : EIO;
}

Task<Status> Writer::SyncAll() {
  for (const auto& [number, state] : inode_states_) SaveTimes(number);
  const Task<Status> writes = queue_.WaitForRange({0, kMaxVolumeBytes});
  CLEAT_CO_RETURN_IF_ERROR(co_await journal_.WaitUntilDurable(journal_.GetLastChange()));
  co_return co_await writes;
}

Task<Status> Writer::Close() {
  UnmapAllHoles();
  ReleaseReplacedInodes();
  CLEAT_CO_RETURN_IF_ERROR(co_await SyncAll());
  while (reclamation_count_ > 0) co_await reclaimed_.Wait();
  co_await queue_.WaitForUnusedRangeDiscards();
  co_return Status();
}

}  // namespace cleat::cleatfs
