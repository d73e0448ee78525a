#include "store/image/image_update.h"

#include <algorithm>
#include <cstdint>

#include "base/crc32c.h"
#include "base/test_hooks.h"
#include "base/tuning.h"

namespace cleat {
namespace {

// Rewriting this many unchanged table pages costs the disk less than one more operation does.
constexpr uint64_t kMaxBridgedPages = kRequestOverheadCost / kBlockBytes;

// The replica's checkpoints wait for one step of its upgrade.
constexpr uint64_t kPagesPerUpgradeStep = kMiB / kBlockBytes;

bool MayUseBothSlots(BlockState state) {
  return state == BlockState::kDamaged || state == BlockState::kFragmented;
}

void AddBlock(std::vector<ByteRange>& ranges, uint64_t offset) {
  if (!ranges.empty() && ranges.back().end() == offset) {
    ranges.back().length += kBlockBytes;
  } else {
    ranges.push_back({offset, kBlockBytes});
  }
}

Buffer AlignBuffer(Buffer bytes) {
  if (reinterpret_cast<uintptr_t>(bytes.data()) % kBlockBytes == 0) return bytes;
  Buffer aligned = Buffer::AllocateAligned(bytes.size());
  std::ranges::copy(bytes.view(), aligned.data());
  return aligned;
}

// What a failed sync leaves on disk is unknown, whatever its error, so it is never retried.
Status ClassifySyncResult(const Status& status) {
  return status.ok() ? status : Status(StatusCode::kIoError, "sync failed: {}", status);
}

Task<Status> FreeSlot(File& file, ByteRange range) {
  const Status status = co_await file.PunchHole(range);
  // Splitting an extent can need space. The slot then stays allocated, which is harmless.
  co_return status.code() == StatusCode::kNoSpace ? Status() : status;
}

Task<Status> WaitForTable(Task<Result<TablePage*>> table) { co_return (co_await table).status(); }

Task<Status> PinPages(Task<TablePages> load, TablePages& pinned_pages) {
  std::ranges::copy(co_await load, std::back_inserter(pinned_pages));
  co_return Status();
}

Task<Status> CountBlocks(Task<TablePages> load, uint64_t& block_count) {
  for (const TablePages pages = co_await load; const auto& page : pages) {
    // The count is a statistic, and the changes are durable already.
    block_count += page->load_status->ok() ? page->table.CountAllocatedBlocks()
                                           : kTablePageSpanBytes / kBlockBytes;
  }
  co_return Status();
}

}  // namespace

void ImageUpdate::MarkDiscarded(ByteRange range) {
  for (uint64_t index = range.offset / kTablePageSpanBytes;
       index * kTablePageSpanBytes < range.end(); ++index) {
    if (image_.IsVisible(index)) discarded_pages_.set(index);
  }
}

void ImageUpdate::MarkTableRewritten() {
  for (uint64_t index = 0; index < kTablePageCount; ++index) {
    if (image_.IsMapped(index)) discarded_pages_.set(index);  // So that Begin loads the page.
  }
  rewrites_table_ = true;
}

void ImageUpdate::MarkReplaced(ByteRange range) {
  for (uint64_t index = AlignUp(range.offset, kTablePageSpanBytes) / kTablePageSpanBytes;
       index < range.end() / kTablePageSpanBytes; ++index) {
    replaced_pages_.set(index);
  }
}

Status ImageUpdate::FailOnReadError(ByteRange range) {
  CLEAT_COVER("store_update_met_read_error");
  has_read_error_ = true;
  damage_.Insert(range);
  return {StatusCode::kUnavailable, "{} bytes at offset {} are unreadable", range.length,
          range.offset};
}

Task<Status> ImageUpdate::Begin() {
  if (!image_.HasContents() && written_spans_.GetPages().none() && discarded_pages_.none())
    co_return Status();
  page_permit_ = {};
  page_permit_ = co_await image_.context_.pinned_pages.Acquire(
      (written_spans_.GetPages() | discarded_pages_).count());
  auto file = co_await image_.OpenFile(OpenMode::kCreate);
  if (!file.ok()) {
    const bool is_full = file.status().code() == StatusCode::kNoSpace;
    co_return is_full ? file.status() : Status(StatusCode::kUnavailable, "{}", file.status());
  }
  file_ = *std::move(file);
  if (!image_.HasContents()) {
    // Gives the file its final size, because ext4 serializes direct writes that extend a file.
    CLEAT_CO_RETURN_IF_ERROR(
        co_await file_->Allocate({kImageFileBytes - kBlockBytes, kBlockBytes}));
    // So that the image can be frozen and merged on a full disk.
    if (image_.number_ != 0) CLEAT_CO_RETURN_IF_ERROR(co_await ReserveSummarySlots(*file_));
    image_.min_file_bytes_ = image_.GetInitialFileBytes();
  }
  CLEAT_CO_RETURN_IF_ERROR(co_await LoadDiscardedPages());
  if (!image_.was_interrupted_) co_return Status();
  // A slot that the table no longer refers to may be overwritten only once that is durable.
  CLEAT_COVER("store_resumed_interrupted_image_update");
  needs_recount_ = true;
  co_return co_await Sync();
}

Task<Status> ImageUpdate::LoadDiscardedPages() {
  if (discarded_pages_.none()) co_return Status();
  TaskWindow loads;
  for (uint64_t index = 0; index < kTablePageCount && !loads.HasFailed(); ++index) {
    if (!discarded_pages_[index] || image_.context_.pages.Find({image_.cache_key_, index}))
      continue;
    co_await Schedule(loads, kBlockBytes, [&] { return WaitForTable(GetTable(index)); });
  }
  co_return co_await loads.Drain();
}

Task<Status> ImageUpdate::Sync() {
  if (!file_) co_return Status();
  TaskWindow sync;
  co_await Schedule(sync, 0, [this] { return file_->Sync(); });
  co_return ClassifySyncResult(co_await sync.Drain());
}

Task<Result<TablePage*>> ImageUpdate::GetTable(uint64_t page_index) {
  if (image_.IsMapped(page_index) && !changed_pages_.contains(page_index)) {
    const auto page = co_await image_.LoadPage(page_index);
    if (page.ok()) {
      needs_recount_ |= (*page)->table.HadDamagedSector();
      changed_pages_.emplace(page_index, *page);
    } else if (page.status().code() != StatusCode::kIoError) {
      co_return page.status();
    } else if (!image_.table_errors_.AddError(image_.GetClock().Now(), kDiskFailureTimeout) ||
               !replaced_pages_[page_index]) {
      // A replacement cannot know the free slots, so a crash during it damages the blocks.
      co_return FailOnReadError({page_index * kTablePageSpanBytes, kTablePageSpanBytes});
    }
  }
  if (!image_.IsMapped(page_index) && image_.IsVisible(page_index) &&
      !changed_pages_.contains(page_index)) {
    const auto inherited = std::make_shared<CachedTablePage>();
    CLEAT_CO_RETURN_IF_ERROR(co_await image_.InheritPage(page_index, inherited->table));
    inherited->load_status = Status();
    changed_pages_.emplace(page_index, inherited);
  }
  std::shared_ptr<CachedTablePage>& page = changed_pages_[page_index];
  if (page) co_return &page->table;
  page = std::make_shared<CachedTablePage>();
  page->load_status = Status();
  if (image_.IsMapped(page_index)) {
    CLEAT_COVER("store_replaced_unreadable_table_page");
    page->table.MarkAllDamaged();
    needs_recount_ = true;
    image_.context_.pages.Insert({image_.cache_key_, page_index}, page);
  }
  co_return &page->table;
}

void ImageUpdate::SetBlock(TablePage& table, uint64_t offset, BlockState state,
                           BlockChecksum checksum, Seq seq, bool is_freed) {
  const BlockState old_state = table.GetState(offset);
  table.SetBlock(offset, state, checksum, seq);
  if (auto& tracker = image_.stack_.GetChangeTracker()) tracker->RecordChange(offset, seq);
  if (state == BlockState::kDamaged) damage_.Insert({offset, kBlockBytes});
  added_block_count_ += int64_t{IsAllocated(state)} - int64_t{IsAllocated(old_state)};
  if (is_freed || MayUseBothSlots(state)) return;
  // An interrupted update may have written the table, and not punched the slot that the block left.
  const bool may_use_both_slots = MayUseBothSlots(old_state) || image_.was_interrupted_;
  const auto frees_slot = [&](BlockState slot) {
    return state != slot && (old_state == slot || may_use_both_slots);
  };
  if (frees_slot(BlockState::kPrimarySlot)) AddBlock(old_primary_slots_, offset);
  if (frees_slot(BlockState::kAlternateSlot)) AddBlock(old_alternate_slots_, offset);
}

Task<Status> ImageUpdate::WriteBlocks(uint64_t offset, VerifiedBytes blocks, Seq seq,
                                      UpdateMode mode) {
  CLEAT_CHECK(offset % kBlockBytes == 0 && blocks.bytes.size() % kBlockBytes == 0);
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
  BlockChecksums checksums;
  for (size_t offset = 0; offset < range.length; offset += kBlockBytes) {
    const std::string_view block = blocks.bytes.view().substr(offset, kBlockBytes);
    checksums.push_back(BlockChecksum::Compute(block, ComputeCrc32c(block), range.offset + offset));
  }
  CLEAT_CO_ASSIGN_OR_RETURN(TablePage* const table,
                            co_await GetTable(range.offset / kTablePageSpanBytes));
  const auto select_state = [&](uint64_t offset) {
    const ByteRange block{offset, kBlockBytes};
    const auto overlaps_block = [&](ByteRange corrupt) { return corrupt.Overlaps(block); };
    if (std::ranges::any_of(blocks.corrupt_ranges, overlaps_block)) return BlockState::kDamaged;
    const BlockState old_state = table->GetState(offset);
    const bool uses_alternate_slot =
        (mode == UpdateMode::kAtomic && old_state == BlockState::kPrimarySlot) ||
        (mode == UpdateMode::kInPlace && old_state == BlockState::kAlternateSlot);
    return uses_alternate_slot ? BlockState::kAlternateSlot : BlockState::kPrimarySlot;
  };
  for (uint64_t offset = range.offset; offset < range.end();) {
    const BlockState state = select_state(offset);
    uint64_t end = offset + kBlockBytes;
    while (end < range.end() && select_state(end) == state) end += kBlockBytes;
    if (state == BlockState::kDamaged) {
      CLEAT_COVER("store_kept_block_marked_damaged");
    } else {
      const Buffer run = blocks.bytes.Slice(offset - range.offset, end - offset);
      CLEAT_CO_RETURN_IF_ERROR(
          co_await WriteFile(GetFileOffset(offset, state), run, Durability::kUnsynced));
    }
    // Readers follow the cached table, so it changes only after the data is in the file.
    for (; offset < end; offset += kBlockBytes) {
      const BlockChecksum checksum = checksums[(offset - range.offset) / kBlockBytes];
      SetBlock(*table, offset, state, state == BlockState::kDamaged ? BlockChecksum() : checksum,
               seq, /*is_freed=*/false);
    }
  }
  co_return Status();
}

Task<Status> ImageUpdate::WriteFragments(BlockFragments fragments, Seq seq) {
  CLEAT_COVER("store_kept_fragments_of_damaged_block");
  const uint64_t offset = fragments.offset;
  CLEAT_CO_ASSIGN_OR_RETURN(TablePage* const table,
                            co_await GetTable(offset / kTablePageSpanBytes));
  const auto generation = static_cast<PageGeneration>(image_.summary_.update_count);
  const Buffer slots = fragments.Encode(image_.id_, generation);
  needs_data_before_table_ = true;
  // The free slot is first, so that a full disk leaves the other one as it is.
  const bool uses_alternate_slot = table->GetState(offset) == BlockState::kAlternateSlot;
  for (const bool is_alternate : {!uses_alternate_slot, uses_alternate_slot}) {
    const BlockState slot = is_alternate ? BlockState::kAlternateSlot : BlockState::kPrimarySlot;
    const Buffer bytes = slots.Slice(is_alternate ? kBlockBytes : 0, kBlockBytes);
    CLEAT_CO_RETURN_IF_ERROR(
        co_await WriteFile(GetFileOffset(offset, slot), bytes, Durability::kUnsynced));
  }
  SetBlock(*table, offset, BlockState::kFragmented, {generation}, seq, /*is_freed=*/false);
  if (!fragments.ListMissingRanges().empty()) damage_.Insert({offset, kBlockBytes});
  co_return Status();
}

Task<Result<bool>> ImageUpdate::IsFragmented(uint64_t offset) {
  CLEAT_CO_ASSIGN_OR_RETURN(const TablePage* const table,
                            co_await GetTable(offset / kTablePageSpanBytes));
  co_return table->GetState(offset) == BlockState::kFragmented;
}

Task<Status> ImageUpdate::WriteMergedBlock(uint64_t offset, Buffer block, Seq seq, Seq merged_seq) {
  CLEAT_CO_ASSIGN_OR_RETURN(TablePage* const table,
                            co_await GetTable(offset / kTablePageSpanBytes));
  VerifiedBytes bytes{std::move(block)};
  CLEAT_CO_RETURN_IF_ERROR(
      co_await WriteBlocks(offset, std::move(bytes), seq, UpdateMode::kAtomic));
  table->SetMergedSeq(offset, merged_seq);
  co_return Status();
}

Task<Status> ImageUpdate::MarkDamaged(ByteRange range, BlockChecksum expected_checksum, Seq seq) {
  CLEAT_COVER("store_kept_block_marked_damaged");
  for (uint64_t offset = range.offset; offset < range.end(); offset += kBlockBytes) {
    CLEAT_CO_ASSIGN_OR_RETURN(TablePage* const table,
                              co_await GetTable(offset / kTablePageSpanBytes));
    SetBlock(*table, offset, BlockState::kDamaged, expected_checksum, seq, /*is_freed=*/false);
  }
  co_return Status();
}

Task<Status> ImageUpdate::MarkHidden(ByteRange range, Seq seq) {
  CLEAT_COVER("store_skipped_hidden_blocks");
  for (uint64_t offset = range.offset; offset < range.end(); offset += kBlockBytes) {
    CLEAT_CO_ASSIGN_OR_RETURN(TablePage* const table,
                              co_await GetTable(offset / kTablePageSpanBytes));
    SetBlock(*table, offset, BlockState::kHole, {}, seq, /*is_freed=*/false);
    table->SetBlock(offset, BlockState::kDamaged, {}, seq);
    ++added_block_count_;  // See IsAllocated.
  }
  co_return Status();
}

Task<Status> ImageUpdate::OverwriteBlocks(uint64_t offset, ChecksummedBlocks blocks, Seq seq) {
  CLEAT_CHECK(offset + blocks.checksums.size() * kBlockBytes <= GetTableSpan(offset).end());
  CLEAT_COVER("store_reused_block_checksums");
  CLEAT_CO_ASSIGN_OR_RETURN(TablePage* const table,
                            co_await GetTable(offset / kTablePageSpanBytes));
  for (Buffer& buffer : blocks.buffers) buffer = AlignBuffer(std::move(buffer));
  image_.context_.written_bytes += blocks.checksums.size() * kBlockBytes;
  const Durability durability = table->GetState(offset) == BlockState::kPrimarySlot
                                    ? Durability::kUnsyncedOverwrite
                                    : Durability::kUnsynced;
  CLEAT_CO_RETURN_IF_ERROR(co_await file_->Write(GetFileOffset(offset, BlockState::kPrimarySlot),
                                                 std::move(blocks.buffers), durability));
  for (const BlockChecksum checksum : blocks.checksums) {
    SetBlock(*table, offset, BlockState::kPrimarySlot, checksum, seq, /*is_freed=*/false);
    offset += kBlockBytes;
  }
  co_return Status();
}

Task<Status> ImageUpdate::DiscardBlocks(ByteRange range, Seq seq, TaskWindow* punches) {
  const bool frees_now = punches != nullptr;
  uint64_t punched_end = range.offset;
  uint64_t page_count = 0;
  for (uint64_t index = range.offset / kTablePageSpanBytes;
       index * kTablePageSpanBytes < range.end(); ++index) {
    if (!IsTracked(index)) continue;
    CLEAT_CO_ASSIGN_OR_RETURN(TablePage* const table, co_await GetTable(index));
    const ByteRange part = range.Intersect({index * kTablePageSpanBytes, kTablePageSpanBytes});
    for (uint64_t offset = part.offset; offset < part.end(); offset += kBlockBytes) {
      if (IsAllocated(table->GetState(offset))) ++unpunched_block_count_;
      SetBlock(*table, offset, BlockState::kHole, {}, seq, frees_now);
    }
    if (frees_now && is_deferring_) {
      deferred_range_ = EncloseRanges(deferred_range_, part);
    } else if (frees_now && unpunched_block_count_ >= kMaxBlocksPerPunch) {
      unpunched_block_count_ = 0;
      co_await PunchSlots(ByteRange::FromBounds(std::exchange(punched_end, part.end()), part.end()),
                          *punches);
      co_await punches->WaitUntilBelow(1);
      is_deferring_ = should_defer_ && should_defer_();
    }
    if (++page_count % kItemsPerSlice == 0) co_await WaitForSlice();
  }
  if (frees_now && !is_deferring_ && page_count > 0 && punched_end < range.end()) {
    co_await PunchSlots(ByteRange::FromBounds(punched_end, range.end()), *punches);
  }
  co_return Status();
}

Task<Status> ImageUpdate::FreeUnusedSlots(ByteRange span, Seq changed_after) {
  CLEAT_CHECK(span == GetTableSpan(span.offset));
  if (!image_.IsMapped(span.offset / kTablePageSpanBytes)) co_return Status();
  const auto page = co_await image_.LoadPage(span.offset / kTablePageSpanBytes);
  // The repair of an unreadable page frees its slots.
  if (!page.ok()) co_return page.status().code() == StatusCode::kIoError ? Status() : page.status();
  const TablePage& table = (*page)->table;
  for (uint64_t offset = span.offset; offset < span.end(); offset += kBlockBytes) {
    const BlockState state = table.GetState(offset);
    if (table.GetSeq(offset) <= changed_after || MayUseBothSlots(state)) continue;
    if (state != BlockState::kPrimarySlot) AddBlock(old_primary_slots_, offset);
    if (state != BlockState::kAlternateSlot) AddBlock(old_alternate_slots_, offset);
  }
  co_return Status();
}

Task<Status> ImageUpdate::UpgradeNextPages() {
  CLEAT_CHECK(image_.summary_.has_version1_pages && changed_pages_.empty());
  const uint64_t first_index = image_.summary_.FindMappedPage(image_.upgraded_page_count_);
  const uint64_t end_index = std::min(first_index + kPagesPerUpgradeStep, kTablePageCount);
  TablePages pinned_pages;
  TaskWindow loads;
  for (uint64_t index = first_index; index < end_index;
       index = image_.summary_.FindMappedPage(index + kItemsPerSlice)) {
    co_await Schedule(loads, kItemsPerSlice * kBlockBytes, [&] {
      return PinPages(image_.LoadPages(index, std::min(index + kItemsPerSlice, end_index)),
                      pinned_pages);
    });
  }
  CLEAT_CO_RETURN_IF_ERROR(co_await loads.Drain());
  for (uint64_t index = first_index; index < end_index; ++index) {
    if (image_.IsMapped(index)) CLEAT_CO_RETURN_IF_ERROR(co_await GetTable(index));
  }
  upgrade_end_index_ = image_.summary_.FindMappedPage(end_index);
  co_return Status();
}

Task<> ImageUpdate::PunchSlots(ByteRange range, TaskWindow& punches) {
  for (const BlockState slot : {BlockState::kPrimarySlot, BlockState::kAlternateSlot}) {
    const ByteRange file_range{GetFileOffset(range.offset, slot), range.length};
    co_await Schedule(punches, 0, [&] { return file_->PunchHole(file_range); });
  }
}

Task<Status> ImageUpdate::WriteFile(uint64_t file_offset, Buffer bytes, Durability durability) {
  image_.context_.written_bytes += bytes.size();
  return file_->Write(file_offset, {std::move(bytes)}, durability);
}

ImageUpdate::Pages ImageUpdate::SelectPagesForWrite(uint64_t first_index) {
  Pages pages;
  size_t needed_count = 0;
  while (pages.size() < kItemsPerSlice && pages.size() - needed_count <= kMaxBridgedPages) {
    const uint64_t index = first_index + pages.size();
    if (const auto changed = changed_pages_.find(index); changed != changed_pages_.end()) {
      pages.push_back(changed->second);
      needed_count = pages.size();
      continue;
    }
    std::shared_ptr<CachedTablePage> cached =
        image_.context_.pages.Find({image_.cache_key_, index});
    if (!cached || !cached->load_status || cached->table.HadDamagedSector()) break;
    pages.push_back(std::move(cached));
  }
  pages.resize(needed_count);
  for (size_t index = 0; index < pages.size(); ++index) {
    changed_pages_.emplace(first_index + index, pages[index]);
  }
  return pages;
}

Task<Status> ImageUpdate::WritePages(uint64_t first_index, const Pages& pages) {
  Buffer bytes = Buffer::AllocateAligned(pages.size() * kBlockBytes);
  for (size_t index = 0; index < pages.size(); ++index) {
    const uint64_t page_index = first_index + index;
    pages[index]->table.Encode(image_.summary_.table_id, page_index, image_.summary_.update_count,
                               bytes.data() + index * kBlockBytes);
  }
  // An upgrade frees nothing, so it leaves the reserve of a full disk to the discards.
  return WriteFile(
      first_index * kBlockBytes, std::move(bytes),
      upgrade_end_index_ ? Durability::kUnsyncedOverwrite : Durability::kUnsyncedMetadata);
}

Task<Status> ImageUpdate::WriteTable() {
  TaskWindow writes;
  for (auto next = changed_pages_.begin(); next != changed_pages_.end() && !writes.HasFailed();) {
    const uint64_t first_index = next->first;
    const Pages pages = SelectPagesForWrite(first_index);
    co_await Schedule(writes, pages.size() * kBlockBytes,
                      [&] { return WritePages(first_index, pages); });
    next = changed_pages_.lower_bound(first_index + pages.size());
  }
  co_return co_await writes.Drain();
}

Task<Status> ImageUpdate::Commit() {
  if (changed_pages_.empty() && !needs_recount_) co_return co_await FreeOldSlots();
  if (const uint64_t witness = image_.summary_.witness_page_index; image_.IsMapped(witness)) {
    const auto [first, last] = image_.summary_.GetGenerations(witness);
    if (last - first >= kWitnessInterval) {
      if (const auto page = co_await image_.LoadPage(witness);
          page.status().code() == StatusCode::kIoError) {
        damage_.Insert({witness * kTablePageSpanBytes, kTablePageSpanBytes});
      } else {
        CLEAT_CO_RETURN_IF_ERROR(co_await GetTable(witness));
      }
    }
  }
  for (uint64_t index = 0; rewrites_table_ && index < kTablePageCount; ++index) {
    if (image_.IsMapped(index)) CLEAT_CO_RETURN_IF_ERROR(co_await GetTable(index));
  }
  if (needs_data_before_table_) CLEAT_CO_RETURN_IF_ERROR(co_await Sync());
  CLEAT_CO_RETURN_IF_ERROR(co_await WriteTable());
  CLEAT_CO_RETURN_IF_ERROR(co_await Sync());
  if (!image_.is_directory_synced_) {
    CLEAT_CO_RETURN_IF_ERROR(ClassifySyncResult(co_await image_.context_.disk.SyncDirectory()));
    image_.is_directory_synced_ = true;
  }
  InstallPages();
  if (upgrade_end_index_) {
    image_.upgraded_page_count_ = *upgrade_end_index_;
    image_.summary_.has_version1_pages = *upgrade_end_index_ < kTablePageCount;
  }
  image_.summary_.allocated_bytes += std::exchange(added_block_count_, 0) * kBlockBytes;
  if (std::exchange(needs_recount_, false)) CLEAT_CO_RETURN_IF_ERROR(co_await RecountBlocks());
  image_.was_interrupted_ = false;
  co_return co_await FreeOldSlots();
}

void ImageUpdate::InstallPages() {
  if (!changed_pages_.empty() && !image_.IsMapped(image_.summary_.witness_page_index)) {
    // An image from an earlier release has pages already, which its earlier copies have too.
    const uint64_t index = image_.summary_.FindMappedPage(0);
    image_.summary_.witness_page_index =
        index < kTablePageCount ? index : changed_pages_.begin()->first;
  }
  for (auto& [index, page] : std::exchange(changed_pages_, {})) {
    if (page->table.HadDamagedSector()) CollectDamage(index, page->table);
    if (!image_.IsMapped(index)) image_.context_.pages.Insert({image_.cache_key_, index}, page);
    image_.summary_.RecordPageWrite(index, page->table.GetHighestSeq());
  }
}

void ImageUpdate::CollectDamage(uint64_t page_index, const TablePage& table) {
  const ByteRange span{page_index * kTablePageSpanBytes, kTablePageSpanBytes};
  for (uint64_t offset = span.offset; offset < span.end(); offset += kBlockBytes) {
    if (table.GetState(offset) == BlockState::kDamaged) damage_.Insert({offset, kBlockBytes});
  }
}

Task<Status> ImageUpdate::RecountBlocks() {
  uint64_t block_count = 0;
  TaskWindow loads;
  for (uint64_t index = 0; index < kTablePageCount; ++index) {
    if (!image_.IsMapped(index)) continue;
    uint64_t end_index = index + kItemsPerSlice;
    while (!image_.IsMapped(end_index - 1)) --end_index;
    co_await Schedule(loads, (end_index - index) * kBlockBytes,
                      [&] { return CountBlocks(image_.LoadPages(index, end_index), block_count); });
    index = end_index - 1;
  }
  CLEAT_CO_RETURN_IF_ERROR(co_await loads.Drain());
  image_.summary_.allocated_bytes = block_count * kBlockBytes;
  co_return Status();
}

Task<Status> ImageUpdate::FreeOldSlots() {
  if (old_primary_slots_.empty() && old_alternate_slots_.empty()) co_return Status();
  co_await readers_.WaitForEarlierOperations();
  TaskWindow punches;
  for (const BlockState slot : {BlockState::kPrimarySlot, BlockState::kAlternateSlot}) {
    for (const ByteRange range :
         slot == BlockState::kPrimarySlot ? old_primary_slots_ : old_alternate_slots_) {
      const ByteRange file_range{GetFileOffset(range.offset, slot), range.length};
      co_await Schedule(punches, 0, [&] { return FreeSlot(*file_, file_range); });
    }
  }
  old_primary_slots_.clear();
  old_alternate_slots_.clear();
  CLEAT_CO_RETURN_IF_ERROR(co_await punches.Drain());
  // Otherwise a power loss could undo the punches, which nothing repeats once the update has ended.
  co_return co_await Sync();
}

void ImageUpdate::Abort() {
  // The cached pages are ahead of the file, and the next update must start from the file.
  for (const auto& [index, page] : std::exchange(changed_pages_, {})) {
    image_.context_.pages.Erase({image_.cache_key_, index});
  }
  image_.was_interrupted_ = true;
}

}  // namespace cleat
