#include "fs/file_editor.h"

#include <absl/cleanup/cleanup.h>

#include <bit>

#include "base/product_limits.h"

namespace cleat::cleatfs {
namespace {

constexpr uint64_t kMaxAllocationUnitBytes = 16 * kMiB;
// Files that are written in any order fill a volume with under twice this many extents, if the
// largest unit allows. The metadata holds about six times as many.
constexpr uint64_t kAllocationUnitsPerVolume = uint64_t{1} << 19;
constexpr uint32_t kPermissionBits = 07777;
// The most discards of one change that a journal entry waits for.
constexpr uint64_t kMaxJournalDiscards = 16;

ByteRange AlignOutward(ByteRange range, uint64_t alignment) {
  return ByteRange::FromBounds(AlignDown(range.offset, alignment), AlignUp(range.end(), alignment));
}

// A write to a hole allocates in units of at most an eighth of its offset, so that a large file has
// few extents and a small file wastes little. So does a sparse one: a large unit needs eight times
// its size in mapped bytes before it.
uint64_t ChooseAllocationUnit(const ExtentMap& extents, uint64_t file_offset,
                              uint64_t volume_bytes) {
  const auto round_to_unit = [](uint64_t bytes) {
    return std::clamp(std::bit_floor(bytes), kExtentAlignmentBytes, kMaxAllocationUnitBytes);
  };
  const uint64_t end = AlignDown(file_offset, kExtentAlignmentBytes);
  const uint64_t begin = end - std::min(end, 8 * kMaxAllocationUnitBytes);
  const std::vector<ByteRange> holes = extents.FindHoles(ByteRange::FromBounds(begin, end));
  const uint64_t mapped_bytes = end - (holes.empty() ? begin : holes.back().end());
  return round_to_unit(
      std::clamp(volume_bytes / kAllocationUnitsPerVolume, mapped_bytes / 8, file_offset / 8));
}

Attributes ApplyChanges(Attributes attributes, const AttributeChanges& changes) {
  attributes.change_time_ns = GetWallTimeNs();
  if (changes.size_bytes) {
    attributes.size_bytes = *changes.size_bytes;
    attributes.modification_time_ns = attributes.change_time_ns;
  }
  if (changes.permissions) {
    attributes.mode = (attributes.mode & S_IFMT) | (*changes.permissions & kPermissionBits);
  }
  attributes.uid = changes.uid.value_or(attributes.uid);
  attributes.gid = changes.gid.value_or(attributes.gid);
  attributes.access_time_ns = changes.access_time_ns.value_or(attributes.access_time_ns);
  attributes.modification_time_ns =
      changes.modification_time_ns.value_or(attributes.modification_time_ns);
  return attributes;
}

void AddExtentRecords(Transaction& transaction, InodeNumber number, const ExtentMap& extents) {
  for (const Extent& extent : extents.FindExtents()) transaction.MapExtent(number, extent);
}

void AppendExtents(std::vector<Extent>& result, const ExtentMap& extents, ByteRange file_range) {
  std::ranges::copy(extents.FindExtents(file_range), std::back_inserter(result));
}

// Returns the unit in which the file ends, if `range` has stored bytes of it and passes that end.
ByteRange FindStraddledUnit(const Inode& inode, ByteRange range) {
  const uint64_t size_bytes = inode.attributes.size_bytes;
  const ByteRange unit = {AlignDown(size_bytes, kExtentAlignmentBytes), kExtentAlignmentBytes};
  const bool straddles_end =
      std::max(range.offset, unit.offset) < size_bytes && size_bytes < range.end();
  return straddles_end && inode.extents.FindHoles(unit).empty() ? unit : ByteRange();
}

}  // namespace

Errno FileEditor::CheckFileRange(InodeNumber number, ByteRange range) const {
  const Inode* inode = metadata_.FindInode(number);
  if (inode == nullptr) return ESTALE;
  if (!inode->IsRegularFile()) return inode->IsDirectory() ? EISDIR : EINVAL;
  return range.FitsWithin(kMaxFileBytes) ? 0 : EFBIG;
}

// The conditions are tested in the coroutine that runs `change`. A caller would resume only after
// every other waiter had passed the same test.
Task<Errno> FileEditor::RunDataChange(InodeNumber number, DataChange change,
                                      ByteRange checked_range, bool is_serial) {
  const auto may_lack_space = [&] { return !checked_range.empty() && queue_.HasLackedSpace(); };
  const bool is_commit = is_serial && checked_range.length <= kMaxSmallPayloadBytes;
  const auto has_queue_capacity = [&] {
    return queue_.HasCapacity(number, is_commit,
                              [&] { return FindWriteTargets(number, checked_range); });
  };
  while (true) {
    if (may_lack_space() && co_await LacksClusterSpace(number, checked_range)) {
      inodes_.DeleteInodesKeptForReaders();
      co_return ENOSPC;
    }
    if (!queue_.GetFailure().ok()) co_return EIO;
    const auto entry = partial_truncations_.find(number);
    const ChangeNumber truncation = entry == partial_truncations_.end() ? 0 : entry->second;
    if (!has_queue_capacity()) {
      while (!has_queue_capacity()) co_await queue_.WaitForAnyCompletion();
    } else if (!journal_.HasCapacity()) {
      co_await journal_.WaitForCapacity();
    } else if (!journal_.IsDurable(truncation)) {
      std::ignore = co_await journal_.WaitUntilDurable(truncation);
    } else if (suspended_inodes_.contains(number)) {
      co_await change_finished_.Wait();
    } else {
      break;
    }
  }
  const Task<Errno> result = change();
  if (result.IsDone()) co_return co_await result;
  suspended_inodes_.insert(number);
  inodes_.AddReference(number);
  const absl::Cleanup finish = [&] {
    suspended_inodes_.erase(number);
    change_finished_.NotifyAll();
    inodes_.DropReferences(number, 1);
  };
  co_return co_await result;
}

Task<Errno> FileEditor::RunAllocatingChange(InodeNumber number, DataChange change, ByteRange range,
                                            bool needs_cluster_space, bool is_serial) {
  const ByteRange checked_range = needs_cluster_space ? range : ByteRange();
  bool has_run = false;
  const DataChange attempt = [&] {
    has_run = true;
    return change();
  };
  Errno error = co_await RunDataChange(number, attempt, checked_range, is_serial);
  if (error != ENOSPC || !has_run) co_return error;
  // ENOSPC stops a database, and waiting does not.
  std::ignore = co_await file_system_.RefreshVolumeSize();
  holes_.UnmapAllHoles();
  for (bool has_deleted_orphans = false;;) {
    const bool is_reclaiming = allocator_.IsReclaiming();
    const Task<> reclaimed = is_reclaiming ? allocator_.WaitForAnyReclamation() : Task<>();
    has_run = false;
    error = co_await RunDataChange(number, attempt, checked_range, is_serial);
    if (error != ENOSPC || !has_run) co_return error;
    if (is_reclaiming) {
      co_await reclaimed;
    } else if (!std::exchange(has_deleted_orphans, true) && MayFitWithoutOrphans(number, range)) {
      inodes_.DeleteInodesKeptForReaders();
    } else {
      co_return ENOSPC;
    }
  }
}

bool FileEditor::MayFitWithoutOrphans(InodeNumber number, ByteRange range) const {
  uint64_t usable_bytes = allocator_.GetFreeBytes();
  for (const auto& [other_number, inode] : metadata_.GetInodes()) {
    if (other_number == number) {
      for (const Extent& extent : inode.extents.FindExtents(range)) {
        usable_bytes += extent.volume_range.length;
      }
    } else if (inodes_.IsKeptOnlyForReaders(other_number)) {
      usable_bytes += inode.extents.GetMappedBytes();
    }
  }
  return range.length <= usable_bytes;
}

Task<Errno> FileEditor::Write(InodeNumber number, uint64_t offset, Buffer data, bool is_serial) {
  co_return co_await RunAllocatingChange(
      number, [&] { return StartWrite(number, offset, data, is_serial); }, {offset, data.size()},
      /*needs_cluster_space=*/true, is_serial);
}

Task<bool> FileEditor::LacksClusterSpace(InodeNumber number, ByteRange range) {
  if (CheckFileRange(number, range) != 0) co_return false;
  const ExtentMap& extents = metadata_.GetInode(number).extents;
  if (!extents.FindHoles(range).empty()) co_return co_await queue_.IsFull({0, kMaxVolumeBytes});
  for (const Extent& extent : extents.FindExtents(range)) {
    if (co_await queue_.IsFull(extent.volume_range)) co_return true;
  }
  co_return false;
}

std::optional<ExtentMap> FileEditor::ReserveHoles(InodeNumber number, ByteRange range) {
  const uint64_t unit_bytes = ChooseAllocationUnit(metadata_.GetInode(number).extents, range.offset,
                                                   volume_.GetSizeBytes());
  auto extents = allocator_.ReserveExtents(number, AlignOutward(range, unit_bytes));
  if (extents) return extents;
  return allocator_.ReserveExtents(number, AlignOutward(range, kExtentAlignmentBytes));
}

std::vector<Extent> FileEditor::FindWriteTargets(InodeNumber number, ByteRange range) {
  if (range.empty() || CheckFileRange(number, range) != 0) return {};
  const ExtentMap& extents = metadata_.GetInode(number).extents;
  std::vector<Extent> targets = extents.FindExtents(range);
  if (extents.FindHoles(range).empty()) return targets;
  // The allocator is deterministic, so the write gets the same space.
  if (const std::optional<ExtentMap> reserved = ReserveHoles(number, range)) {
    AppendExtents(targets, *reserved, range);
    allocator_.CancelReservation(*reserved);
  }
  return targets;
}

Task<Errno> FileEditor::StartWrite(InodeNumber number, uint64_t offset, const Buffer& data,
                                   bool is_serial) {
  const ByteRange range = {offset, data.size()};
  if (const Errno error = CheckFileRange(number, range); error != 0 || range.empty()) {
    co_return error;
  }
  holes_.KeepRangeMapped(number, AlignOutward(range, kExtentAlignmentBytes));
  const Inode& inode = metadata_.GetInode(number);
  const ByteRange last_unit = FindStraddledUnit(inode, range);
  const ByteRange overwritten =
      range.Intersect({0, last_unit.empty() ? inode.attributes.size_bytes : last_unit.offset});
  if (!(co_await inodes_.InvalidateFormerSizes(number, overwritten)).ok()) co_return EIO;
  if (last_unit.empty()) co_return co_await SendWrite(number, offset, data, is_serial);

  const ReadResult old = co_await file_system_.Read(number, last_unit);
  if (old.error != 0) co_return old.error;
  const uint64_t overlap_offset = std::max(offset, last_unit.offset);
  const std::string_view prefix = old.data.view().substr(0, overlap_offset - last_unit.offset);
  // A log that rewrites its last page only appends.
  if (data.view()
          .substr(overlap_offset - offset)
          .starts_with(old.data.view().substr(prefix.size()))) {
    co_return co_await SendWrite(number, offset, data, is_serial);
  }
  const Buffer merged = Buffer::Allocate(prefix.size() + data.size());
  std::ranges::copy(data.view(), std::ranges::copy(prefix, merged.data()).out);
  co_return co_await SendWrite(number, offset - prefix.size(), merged, is_serial, last_unit);
}

Task<Errno> FileEditor::SendWrite(InodeNumber number, uint64_t offset, const Buffer& data,
                                  bool is_serial, ByteRange relocated_unit) {
  const ByteRange range = {offset, data.size()};
  const Inode& inode = metadata_.GetInode(number);
  const bool has_holes = !inode.extents.FindHoles(range).empty();
  const bool changes_metadata = has_holes || range.end() > inode.attributes.size_bytes;

  ExtentMap reserved;
  if (has_holes) {
    std::optional<ExtentMap> extents = ReserveHoles(number, range);
    if (!extents) co_return ENOSPC;
    reserved = *std::move(extents);
  }
  Transaction transaction;
  if (changes_metadata) {
    // These do not overlap the write, so it does not queue behind them.
    std::vector<Extent> exposed = FindExtentsPastEnd(number, offset);
    AppendExtents(exposed, reserved, {0, offset});
    AppendExtents(exposed, reserved,
                  ByteRange::FromBounds(range.end(), inode.attributes.size_bytes));
    if (const Errno error = co_await ZeroExtents(number, exposed, reserved)) co_return error;
  }
  std::vector<Extent> parts;
  std::vector<Extent> freed;
  if (relocated_unit.empty()) {
    parts = inode.extents.FindExtents(range);
  } else {
    const std::optional<ExtentMap> copy = allocator_.ReserveRanges(number, {relocated_unit});
    if (copy) reserved.MapExtent(copy->FindExtents().front());
    // The unit may split an extent.
    if (!copy || !journal_.HasMetadataSpace((reserved.GetExtentCount() + 1) * kExtentRecordBytes)) {
      allocator_.CancelReservation(reserved);
      co_return ENOSPC;
    }
    freed = inode.extents.FindExtents(relocated_unit);
    const ByteRange tail = ByteRange::FromBounds(relocated_unit.end(), kMaxFileBytes);
    transaction.UnmapTail(number, relocated_unit.offset);
    for (const Extent& extent : inode.extents.FindExtents(tail))
      transaction.MapExtent(number, extent);
    AppendExtents(parts, inode.extents, range.Intersect({0, relocated_unit.offset}));
    AppendExtents(parts, inode.extents, range.Intersect(tail));
  }
  AddExtentRecords(transaction, number, reserved);
  AppendExtents(parts, reserved, range);
  for (const Extent& part : parts) {
    queue_.StartWrite(part.volume_range.offset,
                      data.Slice(part.file_offset - offset, part.volume_range.length),
                      {.inode = number, .journal = changes_metadata}, is_serial);
  }
  if (changes_metadata) {
    Attributes attributes = MakeModifiedAttributes(inode, range.end());
    if (!freed.empty()) ++attributes.truncation_count;
    CommitAttributes(transaction, number, attributes);
    inodes_.RecordTimeSave(number);
    allocator_.StartReclamation(std::move(freed));
  } else {
    inodes_.MarkModified(number);
  }
  co_return 0;
}

void FileEditor::CommitAttributes(Transaction& transaction, InodeNumber number,
                                  const Attributes& attributes) {
  inodes_.RecordResize(number, attributes.size_bytes);
  transaction.PutInode(number, attributes);
  inodes_.Commit(transaction, {number});
}

Task<Errno> FileEditor::Allocate(InodeNumber number, ByteRange range, bool keep_size) {
  return RunAllocatingChange(
      number, [=, this] { return StartAllocate(number, range, keep_size); }, range,
      /*needs_cluster_space=*/false);
}

Task<Errno> FileEditor::StartAllocate(InodeNumber number, ByteRange range, bool keep_size) {
  if (const Errno error = CheckFileRange(number, range); error != 0 || range.empty()) {
    co_return error;
  }
  holes_.KeepRangeMapped(number, AlignOutward(range, kExtentAlignmentBytes));
  const auto extents =
      allocator_.ReserveExtents(number, AlignOutward(range, kExtentAlignmentBytes));
  if (!extents) co_return ENOSPC;
  const uint64_t size_bytes =
      std::max(metadata_.GetInode(number).attributes.size_bytes, keep_size ? 0 : range.end());
  std::vector<Extent> exposed = FindExtentsPastEnd(number, size_bytes);
  AppendExtents(exposed, *extents, {0, size_bytes});
  if (const Errno error = co_await ZeroExtents(number, exposed, *extents)) co_return error;
  Transaction transaction;
  AddExtentRecords(transaction, number, *extents);
  CommitAttributes(transaction, number,
                   MakeModifiedAttributes(metadata_.GetInode(number), size_bytes));
  inodes_.RecordTimeSave(number);
  co_return 0;
}

Task<Errno> FileEditor::PunchHole(InodeNumber number, ByteRange range) {
  return RunDataChange(number, [=, this] {
    const Errno error = CheckFileRange(number, range);
    if (error == 0) holes_.StartPunchHole(number, range);
    return MakeCompletedTask(error);
  });
}

std::vector<Extent> FileEditor::FindExtentsPastEnd(InodeNumber number, uint64_t end) const {
  const Inode& inode = metadata_.GetInode(number);
  return inode.extents.FindExtents(ByteRange::FromBounds(inode.attributes.size_bytes, end));
}

Task<Errno> FileEditor::ZeroExtents(InodeNumber number, const std::vector<Extent>& extents,
                                    const ExtentMap& reserved) {
  uint64_t request_count = 0;
  for (const Extent& extent : extents)
    request_count += 1 + extent.volume_range.length / kChunkBytes;
  const bool delays_journal = request_count <= kMaxJournalDiscards;
  for (const Extent& extent : extents) {
    queue_.StartDiscard(extent.volume_range, {.inode = number, .journal = delays_journal});
  }
  if (delays_journal) co_return 0;
  absl::Cleanup free_reserved = [&] { allocator_.CancelReservation(reserved); };
  if (!(co_await queue_.WaitForInode(number)).ok()) co_return EIO;
  if (!journal_.HasMetadataSpace(reserved.GetExtentCount() * kExtentRecordBytes)) co_return ENOSPC;
  std::move(free_reserved).Cancel();
  co_return 0;
}

Task<Errno> FileEditor::ChangeAttributes(InodeNumber number, AttributeChanges changes) {
  const DataChange change = [&] { return StartAttributeChange(number, changes); };
  if (changes.size_bytes) co_return co_await RunDataChange(number, change);
  // As a change of a name, this uses only the journal, and does not wait for the file's writes.
  co_await journal_.WaitForCapacity();
  co_return queue_.GetFailure().ok() ? co_await change() : EIO;
}

Task<Errno> FileEditor::StartAttributeChange(InodeNumber number, const AttributeChanges& changes) {
  const Inode* inode = metadata_.FindInode(number);
  if (inode == nullptr) co_return ESTALE;
  if (changes.size_bytes) {
    if (const Errno error = CheckFileRange(number, {0, *changes.size_bytes})) co_return error;
    const std::vector<Extent> exposed = FindExtentsPastEnd(number, *changes.size_bytes);
    const ExtentMap reserved;
    if (const Errno error = co_await ZeroExtents(number, exposed, reserved)) co_return error;
  }
  Attributes attributes = ApplyChanges(inode->attributes, changes);
  const bool shrinks = attributes.size_bytes < inode->attributes.size_bytes;
  Transaction transaction;
  std::vector<Extent> freed;
  if (changes.size_bytes && attributes.size_bytes <= inode->attributes.size_bytes) {
    const uint64_t mapped_end = AlignUp(attributes.size_bytes, kExtentAlignmentBytes);
    freed = inode->extents.FindExtents(ByteRange::FromBounds(mapped_end, kMaxFileBytes));
    transaction.UnmapTail(number, mapped_end);
  }
  if (shrinks) ++attributes.truncation_count;
  CommitAttributes(transaction, number, attributes);
  if (shrinks && attributes.size_bytes % kExtentAlignmentBytes != 0) {
    std::erase_if(partial_truncations_,
                  [this](const auto& entry) { return journal_.IsDurable(entry.second); });
    partial_truncations_[number] = journal_.GetLastChange();
  }
  allocator_.StartReclamation(std::move(freed));
  co_return 0;
}

}  // namespace cleat::cleatfs
