#include "store/image_update.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstdint>

#include "base/crc32c.h"
#include "base/test_hooks.h"

namespace cleat {
namespace {

constexpr uint64_t kMaxPagesPerWrite = 32;
// Rewriting this many unchanged table pages costs the disk less than one more operation does.
constexpr uint64_t kMaxBridgedPages = 4;
constexpr uint64_t kPagesPerSlice = 16;

void AddSlot(std::vector<SlotRun>& runs, Slot slot) {
  if (!IsDataSlot(slot)) return;
  if (runs.empty() || runs.back().first + runs.back().count != slot) runs.push_back({slot, 0});
  ++runs.back().count;
}

// What a failed sync leaves on disk is unknown, whatever its error, so it is never retried.
Status ClassifySyncResult(const Status& status) {
  return status.ok() ? status : Status(StatusCode::kIoError, "sync failed: {}", status);
}

}  // namespace

void ImageUpdate::MarkWritten(ByteRange range) {
  for (uint64_t index = range.offset / kTablePageSpanBytes;
       index * kTablePageSpanBytes < range.end(); ++index) {
    written_pages_.set(index);
  }
}

void ImageUpdate::MarkDiscarded(ByteRange range) {
  for (uint64_t index = range.offset / kTablePageSpanBytes;
       index * kTablePageSpanBytes < range.end(); ++index) {
    if (image_.IsMapped(index)) discarded_pages_.set(index);
  }
}

Task<Status> ImageUpdate::Begin() {
  if (!image_.HasContents() && written_pages_.none()) co_return Status();
  page_permit_ =
      co_await image_.context_.pinned_pages.Acquire((written_pages_ | discarded_pages_).count());
  auto file = co_await image_.OpenFile(OpenMode::kCreate);
  if (!file.ok()) {
    const bool is_full = file.status().code() == StatusCode::kNoSpace;
    co_return is_full ? file.status() : Status(StatusCode::kUnavailable, "{}", file.status());
  }
  file_ = *std::move(file);
  if (!image_.HasContents()) {
    // Gives the file its final size, because ext4 serializes direct writes that extend a file.
    const uint64_t end_offset = GetFileOffset(2 * kChunkBytes / kBlockBytes);
    CLEAT_CO_RETURN_IF_ERROR(co_await file_->Allocate({end_offset, kBlockBytes}));
  }
  if (image_.was_interrupted_) {
    // A slot that the table no longer refers to may be overwritten only once that is durable.
    CLEAT_COVER("store_resumed_interrupted_image_update");
    CLEAT_CO_RETURN_IF_ERROR(co_await Sync());
  }
  if (!image_.slots_->IsLoaded()) CLEAT_CO_RETURN_IF_ERROR(co_await LoadSlots());
  image_.slots_->UpdatePoolTarget();
  co_return Status();
}

Task<Status> ImageUpdate::Sync() { co_return ClassifySyncResult(co_await file_->Sync()); }

Task<Result<TablePage*>> ImageUpdate::GetTable(uint64_t page_index) {
  if (!changed_pages_.contains(page_index)) {
    std::shared_ptr<CachedTablePage> page;
    if (image_.IsMapped(page_index)) {
      CLEAT_CO_ASSIGN_OR_RETURN(page, co_await image_.LoadPage(page_index));
      found_damaged_sector_ |= page->table.HadDamagedSector();
    } else {
      page = std::make_shared<CachedTablePage>();
      page->load_status = Status();
    }
    changed_pages_.emplace(page_index, std::move(page));
  }
  co_return &changed_pages_[page_index]->table;
}

Slot ImageUpdate::SetBlock(TablePage& table, uint64_t offset, BlockEntry block, Seq seq) {
  const Slot old_slot = table.GetBlock(offset).slot;
  table.SetBlock(offset, block, seq);
  added_block_count_ += (block.slot != kHoleSlot) - (old_slot != kHoleSlot);
  return old_slot == block.slot ? kHoleSlot : old_slot;
}

Task<Status> ImageUpdate::AdoptBlocks(uint64_t offset, std::span<const BlockEntry> blocks,
                                      Seq seq) {
  TablePage* table = nullptr;
  for (const BlockEntry& block : blocks) {
    if (table == nullptr || offset % kTablePageSpanBytes == 0) {
      CLEAT_CO_ASSIGN_OR_RETURN(table, co_await GetTable(offset / kTablePageSpanBytes));
    }
    image_.slots_->AddTableReference(block.slot);
    AddSlot(overwritten_slots_, SetBlock(*table, offset, block, seq));
    offset += kBlockBytes;
  }
  co_return Status();
}

SlotRun ImageUpdate::SelectSlots(const TablePage& table, ByteRange range, UpdateMode mode) {
  SlotAllocator& slots = *image_.slots_;
  const auto can_overwrite = [&](uint64_t index) {
    const Slot slot = table.GetBlock(range.offset + index * kBlockBytes).slot;
    return mode == UpdateMode::kReplayable && IsDataSlot(slot) && !slots.IsLeased(slot);
  };
  const bool is_overwrite = can_overwrite(0);
  SlotRun run{table.GetBlock(range.offset).slot, 1};
  for (; run.count < range.length / kBlockBytes; ++run.count) {
    const Slot slot = table.GetBlock(range.offset + run.count * kBlockBytes).slot;
    if (can_overwrite(run.count) != is_overwrite) break;
    if (is_overwrite && slot != run.first + run.count) break;
  }
  return is_overwrite && !slots.ClaimPoolGrowth(run.count) ? run : slots.Allocate(run.count);
}

Task<Status> ImageUpdate::WriteBlocks(uint64_t offset, VerifiedBytes blocks, Seq seq,
                                      UpdateMode mode) {
  const Buffer bytes = AlignBuffer(std::move(blocks.bytes));
  needs_data_before_table_ |= mode == UpdateMode::kAtomic;
  for (ByteRange rest{offset, bytes.size()}; !rest.empty();) {
    const ByteRange part = rest.Intersect({0, AlignUp(rest.offset + 1, kTablePageSpanBytes)});
    VerifiedBytes part_blocks{bytes.Slice(part.offset - offset, part.length),
                              blocks.corrupt_ranges};
    CLEAT_CO_RETURN_IF_ERROR(co_await WriteWithinPage(part, std::move(part_blocks), seq, mode));
    rest = ByteRange::FromBounds(part.end(), rest.end());
  }
  co_return Status();
}

Task<Status> ImageUpdate::WriteWithinPage(ByteRange range, VerifiedBytes blocks, Seq seq,
                                          UpdateMode mode) {
  // Before any suspension, while the bytes are still in the processor's cache.
  absl::InlinedVector<uint32_t, 8> crcs;
  for (size_t offset = 0; offset < range.length; offset += kBlockBytes) {
    crcs.push_back(ComputeCrc32c(blocks.bytes.view().substr(offset, kBlockBytes)));
  }
  CLEAT_CO_ASSIGN_OR_RETURN(TablePage* const table,
                            co_await GetTable(range.offset / kTablePageSpanBytes));
  const auto is_corrupt = [&](uint64_t offset) {
    const auto overlaps = [&](ByteRange corrupt) {
      return corrupt.Overlaps({offset, kBlockBytes});
    };
    return std::ranges::any_of(blocks.corrupt_ranges, overlaps);
  };
  for (uint64_t offset = range.offset; offset < range.end();) {
    if (is_corrupt(offset)) {
      CLEAT_COVER("store_kept_block_marked_damaged");
      AddSlot(discarded_slots_, SetBlock(*table, offset, {kDamagedSlot}, seq));
      offset += kBlockBytes;
      continue;
    }
    uint64_t end = offset + kBlockBytes;
    while (end < range.end() && !is_corrupt(end)) end += kBlockBytes;
    const SlotRun run = SelectSlots(*table, ByteRange::FromBounds(offset, end), mode);
    const Buffer bytes = blocks.bytes.Slice(offset - range.offset, run.count * kBlockBytes);
    CLEAT_CO_RETURN_IF_ERROR(co_await WriteFile(GetFileOffset(run.first), bytes, nullptr));
    // Readers follow the cached table, so it changes only after the data is in the file.
    for (uint32_t index = 0; index < run.count; ++index, offset += kBlockBytes) {
      const BlockEntry block{run.first + index, crcs[(offset - range.offset) / kBlockBytes]};
      AddSlot(overwritten_slots_, SetBlock(*table, offset, block, seq));
    }
  }
  co_return Status();
}

Task<Status> ImageUpdate::DiscardBlocks(ByteRange range, Seq seq, UpdateMode mode) {
  std::vector<SlotRun> unleased_slots;
  uint64_t page_count = 0;
  for (uint64_t index = range.offset / kTablePageSpanBytes;
       index * kTablePageSpanBytes < range.end(); ++index) {
    if (!IsTracked(index)) continue;
    CLEAT_CO_ASSIGN_OR_RETURN(TablePage* const table, co_await GetTable(index));
    const ByteRange part = range.Intersect({index * kTablePageSpanBytes, kTablePageSpanBytes});
    for (uint64_t offset = part.offset; offset < part.end(); offset += kBlockBytes) {
      const Slot slot = SetBlock(*table, offset, {}, seq);
      AddSlot(discarded_slots_, slot);
      if (!image_.slots_->IsLeased(slot)) AddSlot(unleased_slots, slot);
    }
    if (++page_count % kPagesPerSlice == 0) co_await EndSlice(image_.GetClock());
  }
  if (mode == UpdateMode::kAtomic) co_return Status();
  for (const SlotRun run : unleased_slots) CLEAT_CO_RETURN_IF_ERROR(co_await PunchSlots(run));
  co_return Status();
}

Task<Status> ImageUpdate::PunchSlots(SlotRun run) {
  const Status status =
      co_await file_->PunchHole({GetFileOffset(run.first), run.count * kBlockBytes});
  // Splitting an extent can need space. The slots then keep theirs, which is harmless.
  co_return status.code() == StatusCode::kNoSpace ? Status() : status;
}

Task<Status> ImageUpdate::WriteFile(uint64_t file_offset, Buffer bytes, Semaphore::Permit permit) {
  const Semaphore::Permit held_until_completion = std::move(permit);
  image_.context_.written_bytes += bytes.size();
  co_return co_await file_->Write(file_offset, {std::move(bytes)}, Durability::kUnsynced);
}

ImageUpdate::Pages ImageUpdate::SelectPagesForWrite(uint64_t first_index) {
  Pages pages;
  size_t needed_count = 0;
  while (pages.size() < kMaxPagesPerWrite && pages.size() - needed_count <= kMaxBridgedPages) {
    const uint64_t index = first_index + pages.size();
    if (const auto changed = changed_pages_.find(index); changed != changed_pages_.end()) {
      pages.push_back(changed->second);
      needed_count = pages.size();
      continue;
    }
    std::shared_ptr<CachedTablePage> cached = image_.context_.pages.Find({image_.id_, index});
    if (!cached || !cached->load_status) break;
    pages.push_back(std::move(cached));
  }
  pages.resize(needed_count);
  for (size_t index = 0; index < pages.size(); ++index) {
    changed_pages_.emplace(first_index + index, pages[index]);
  }
  return pages;
}

Task<Status> ImageUpdate::WriteTable() {
  TaskWindow writes;
  for (auto next = changed_pages_.begin(); next != changed_pages_.end() && !writes.HasFailed();) {
    const uint64_t first_index = next->first;
    const Pages pages = SelectPagesForWrite(first_index);
    Semaphore::Permit permit = co_await throttle_.Acquire(pages.size() * kBlockBytes);
    Buffer bytes = Buffer::AllocateAligned(pages.size() * kBlockBytes);
    for (size_t index = 0; index < pages.size(); ++index) {
      char* output = bytes.data() + index * kBlockBytes;
      pages[index]->table.Encode(image_.id_, first_index + index, output);
    }
    writes.Add(WriteFile(first_index * kBlockBytes, std::move(bytes), std::move(permit)));
    next = changed_pages_.lower_bound(first_index + pages.size());
  }
  co_return co_await writes.Drain();
}

Task<Status> ImageUpdate::Commit() {
  if (changed_pages_.empty()) co_return Status();
  if (needs_data_before_table_) CLEAT_CO_RETURN_IF_ERROR(co_await Sync());
  CLEAT_CO_RETURN_IF_ERROR(co_await WriteTable());
  CLEAT_CO_RETURN_IF_ERROR(co_await Sync());
  if (!image_.is_directory_synced_) {
    CLEAT_CO_RETURN_IF_ERROR(ClassifySyncResult(co_await image_.context_.disk.SyncDirectory()));
    image_.is_directory_synced_ = true;
  }
  InstallPages();
  image_.summary_.allocated_bytes += added_block_count_ * kBlockBytes;
  image_.was_interrupted_ = false;
  CLEAT_CO_RETURN_IF_ERROR(co_await FreeOldSlots());
  co_return found_damaged_sector_ ? co_await LoadSlots() : Status();
}

void ImageUpdate::InstallPages() {
  std::vector<uint64_t>& words = image_.summary_.mapped_pages;
  for (auto& [index, page] : std::exchange(changed_pages_, {})) {
    if (image_.IsMapped(index)) continue;
    image_.context_.pages.Insert({image_.id_, index}, std::move(page));
    words.resize(std::max<size_t>(words.size(), index / 64 + 1));
    words[index / 64] |= uint64_t{1} << index % 64;
  }
}

Task<Status> ImageUpdate::LoadSlots() {
  image_.slots_->Reset();
  uint64_t block_count = 0;
  uint64_t page_count = 0;
  for (uint64_t index = 0; index < kTablePageCount; ++index) {
    if (!image_.IsMapped(index)) continue;
    CLEAT_CO_ASSIGN_OR_RETURN(const auto page, co_await image_.LoadPage(index));
    block_count += page->table.CountAllocatedBlocks();
    for (uint64_t offset = 0; offset < kTablePageSpanBytes; offset += kBlockBytes) {
      const Slot slot = page->table.GetBlock(offset).slot;
      if (IsDataSlot(slot)) image_.slots_->AddTableReference(slot);
    }
    if (++page_count % kPagesPerSlice == 0) co_await EndSlice(image_.GetClock());
  }
  image_.summary_.allocated_bytes = block_count * kBlockBytes;
  image_.slots_->FinishLoad();
  co_return Status();
}

Task<Status> ImageUpdate::FreeOldSlots() {
  SlotAllocator& slots = *image_.slots_;
  co_await readers_.WaitForEarlierOperations();
  const auto remove_references = [&](const std::vector<SlotRun>& runs) {
    std::vector<SlotRun> unreferenced;
    for (const SlotRun run : runs) {
      for (Slot slot = run.first; slot < run.first + run.count; ++slot) {
        if (slots.RemoveTableReference(slot)) AddSlot(unreferenced, slot);
      }
    }
    return unreferenced;
  };
  for (const SlotRun run : remove_references(overwritten_slots_)) slots.AddToPool(run);
  std::vector<SlotRun> unneeded = remove_references(discarded_slots_);
  while (const std::optional<SlotRun> run = slots.TakeExcessRun()) unneeded.push_back(*run);
  for (const SlotRun run : unneeded) {
    CLEAT_CO_RETURN_IF_ERROR(co_await PunchSlots(run));
    slots.Free(run);
  }
  co_return Status();
}

void ImageUpdate::Abort() {
  // The cached pages are ahead of the file, and the next update must start from the file.
  for (const auto& [index, page] : std::exchange(changed_pages_, {})) {
    image_.context_.pages.Erase({image_.id_, index});
  }
  image_.slots_->Reset();
  image_.was_interrupted_ = true;
}

}  // namespace cleat
