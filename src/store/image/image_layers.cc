// The methods of Image that only a replica with snapshots uses.

#include <algorithm>

#include "base/blocks.h"
#include "base/crc32c.h"
#include "store/image/image.h"

namespace cleat {

Task<Status> ReserveSummarySlots(File& file) {
  CLEAT_CO_RETURN_IF_ERROR(co_await file.Allocate({GetSummaryOffset(1), kReservedSummaryBytes}));
  co_return co_await file.Allocate({GetSummaryOffset(0), kReservedSummaryBytes});
}

Task<Result<VerifiedBytes>> Image::ReadFromLayer(ByteRange range, LayerNumber max_number) {
  const OperationBarrier::Token token = stack_.GetReaders().BeginOperation();
  Image* const owner = stack_.FindPageOwner(range.offset / kTablePageSpanBytes, max_number);
  if (owner == nullptr) co_return VerifiedBytes{AllocateZeros(range.length), {range}};
  co_return co_await owner->ReadWithinPage(range);
}

Task<Image*> Image::FindBlockOwner(uint64_t offset) {
  const uint64_t page_index = offset / kTablePageSpanBytes;
  Image* owner = this;
  for (Image* image = stack_.FindPageOwner(page_index, number_); image != nullptr;) {
    owner = image;
    if (owner == stack_.GetImages().front().get()) break;
    const auto page = co_await owner->LoadPage(page_index);
    if (!page.ok() || (*page)->table.GetState(offset) != BlockState::kInherited) break;
    image = stack_.FindPageOwner(page_index, (*page)->table.GetOwner(offset));
  }
  co_return owner;
}

Task<Status> Image::InheritPage(uint64_t page_index, TablePage& table) {
  const OperationBarrier::Token token = stack_.GetReaders().BeginOperation();
  Image* const owner = stack_.FindPageOwner(page_index, number_);
  CLEAT_CHECK(owner != nullptr && owner != this);
  const auto page = co_await owner->LoadPage(page_index);
  if (page.ok()) {
    table.InheritBlocks((*page)->table, owner->number_);
  } else if (page.status().code() == StatusCode::kIoError) {
    const Seq seq = owner->summary_.GetSeqBound(page_index);
    for (uint64_t offset = 0; offset < kTablePageSpanBytes; offset += kBlockBytes) {
      table.SetBlock(offset, BlockState::kInherited, {owner->number_}, seq);
    }
  } else {
    co_return page.status();
  }
  co_return Status();
}

// Four blocks share a seq in the table. Without this bound, a copy would store all four in the
// layer of any one of them.
Seq Image::GetBlockSeq(const TablePage& table, uint64_t offset) const {
  const bool is_inherited = table.GetState(offset) == BlockState::kInherited;
  const Image& owner = is_inherited ? stack_.GetImage(table.GetOwner(offset)) : *this;
  return std::min(table.GetSeq(offset), owner.max_seq_);
}

Task<Result<std::vector<BlockRun>>> Image::ListChangedRuns(ByteRange range, ChangeFilter filter) {
  const uint64_t page_index = range.offset / kTablePageSpanBytes;
  std::vector<BlockRun> runs;
  Image* const owner = stack_.FindPageOwner(page_index, number_);
  if (owner == nullptr || owner->number_ < filter.first_number) co_return runs;
  auto loaded = co_await owner->LoadPage(page_index);
  if (loaded.status().code() == StatusCode::kIoError) {
    runs.push_back({range, owner->summary_.GetSeqBound(page_index), /*has_data=*/true});
    co_return runs;
  }
  CLEAT_CO_ASSIGN_OR_RETURN(const auto page, std::move(loaded));
  const TablePage& table = page->table;
  for (uint64_t offset = range.offset; offset < range.end(); offset += kBlockBytes) {
    const BlockState state = table.GetState(offset);
    const bool has_data = state != BlockState::kHole;
    if (state == BlockState::kInherited && table.GetOwner(offset) < filter.first_number) continue;
    if (!has_data && table.GetSeq(offset) <= filter.discarded_after) continue;
    if (runs.empty() || runs.back().range.end() != offset || runs.back().has_data != has_data) {
      runs.push_back({.range = {offset, 0}, .has_data = has_data});
    }
    runs.back().range.length += kBlockBytes;
    runs.back().seq = std::max(runs.back().seq, table.GetSeq(offset));
  }
  co_return runs;
}

Task<Result<uint32_t>> Image::StoreSummary(uint32_t slot_index) {
  const std::string encoded = EncodeSummary(summary_);
  const auto length = static_cast<uint32_t>(encoded.size());
  const Buffer bytes = AllocateZeros(AlignUp(sizeof(length) + length, kBlockBytes));
  CLEAT_CHECK(bytes.size() <= kSummarySlotBytes);
  std::ranges::copy(encoded, std::ranges::copy(ViewBytes(length), bytes.data()).out);
  const auto file = co_await OpenFile(OpenMode::kExisting);
  if (!file.ok()) co_return Status(StatusCode::kUnavailable, "{}", file.status());
  // The write would restore the size of a truncated file, and so hide the truncation.
  if (const Status status = co_await CheckFile(); !status.ok()) {
    co_return Status(StatusCode::kUnavailable, "{}", status);
  }
  if (number_ == 0) CLEAT_CO_RETURN_IF_ERROR(co_await ReserveSummarySlots(**file));
  CLEAT_CO_RETURN_IF_ERROR(co_await (*file)->Write(GetSummaryOffset(slot_index), {bytes},
                                                   Durability::kUnsyncedMetadata));
  if (const Status status = co_await (*file)->Sync(); !status.ok()) {
    co_return Status(StatusCode::kIoError, "sync failed: {}", status);
  }
  min_file_bytes_ = std::max(kLayerFileBytes, GetSummaryOffset(slot_index) + bytes.size());
  co_return ComputeCrc32c(encoded);
}

Task<Status> Image::LoadSummary(uint32_t slot_index, uint32_t crc, uint64_t update_count) {
  summary_.mapped_pages.assign(kTablePageCount / 64, UINT64_MAX);
  summary_.page_generations.resize(kTablePageCount);
  const uint64_t file_offset = GetSummaryOffset(slot_index);
  CLEAT_CO_ASSIGN_OR_RETURN(Buffer bytes, co_await ReadFile({file_offset, kBlockBytes}));
  std::string_view first_block = bytes.view();
  const uint64_t length = *ConsumeStruct<uint32_t>(first_block);
  if (length > first_block.size()) {
    const uint64_t slot_bytes =
        std::min(AlignUp(sizeof(uint32_t) + length, kBlockBytes), kSummarySlotBytes);
    CLEAT_CO_ASSIGN_OR_RETURN(bytes, co_await ReadFile({file_offset, slot_bytes}));
  }
  const std::string_view encoded = bytes.view().substr(sizeof(uint32_t), length);
  auto summary = ComputeCrc32c(encoded) == crc ? DecodeSummary(encoded) : std::nullopt;
  if (!summary) co_return Status(StatusCode::kCorruptData, "{} has a damaged summary", file_name_);
  min_file_bytes_ = std::max(kLayerFileBytes, file_offset + bytes.size());
  summary_ = *std::move(summary);
  summary_.update_count = update_count;
  co_return Status();
}

void Image::ShareFile(Image& other) {
  CLEAT_CHECK(file_name_ == other.file_name_ && &stack_ != &other.stack_);
  if (!other.sharing_token_) other.sharing_token_ = std::make_shared<char>();
  sharing_token_ = other.sharing_token_;
  summary_ = other.summary_;
  stack_.AddFrozenPages(*this);
}

Task<> Image::UnmapSpans(ByteRange range, uint64_t data_bytes) {
  CLEAT_CHECK(range.offset % kTablePageSpanBytes == 0 && range.length % kTablePageSpanBytes == 0);
  hidden_range_ = range;
  co_await stack_.GetReaders().WaitForEarlierOperations();
  for (uint64_t index = range.offset / kTablePageSpanBytes;
       index * kTablePageSpanBytes < range.end(); ++index) {
    if (!IsMapped(index)) continue;
    summary_.UnmapPage(index);
    context_.pages.Erase({cache_key_, index});
  }
  summary_.allocated_bytes -= std::min(summary_.allocated_bytes, data_bytes);
  hidden_range_ = {};
}

Task<Status> Image::FreeBlocks(ByteRange range) {
  CLEAT_CO_ASSIGN_OR_RETURN(const auto file, co_await OpenFile(OpenMode::kExisting));
  for (const BlockState slot : {BlockState::kPrimarySlot, BlockState::kAlternateSlot}) {
    DiskScheduler::Permit permit = co_await context_.scheduler.Acquire({WorkClass::kRepair}, 0);
    CLEAT_CO_RETURN_IF_ERROR(co_await context_.scheduler.Track(
        std::move(permit), file->PunchHole({GetFileOffset(range.offset, slot), range.length})));
  }
  co_return Status();
}

}  // namespace cleat
