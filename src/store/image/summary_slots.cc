// The methods of Image that store the summary of a frozen layer in its file.

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/test_hooks.h"
#include "store/image/image.h"

namespace cleat {

Task<Status> ReserveSummarySlots(File& file) {
  CLEAT_CO_RETURN_IF_ERROR(co_await file.Allocate({GetSummaryOffset(1), kReservedSummaryBytes}));
  co_return co_await file.Allocate({GetSummaryOffset(0), kReservedSummaryBytes});
}

Task<Result<std::string>> Image::ReadSummarySlot(uint32_t slot_index, uint32_t crc) {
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
  if (ComputeCrc32c(encoded) != crc || !DecodeSummary(encoded)) {
    co_return Status(StatusCode::kCorruptData, "{} has a damaged summary", file_name_);
  }
  min_file_bytes_ = std::max({min_file_bytes_, kLayerFileBytes, file_offset + bytes.size()});
  co_return std::string(encoded);
}

Task<Status> Image::WriteSummarySlot(uint32_t slot_index, std::string encoded, bool writes_copy) {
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
  const auto write_slot = [&](uint32_t index) {
    return (*file)->Write(GetSummaryOffset(index), {bytes}, Durability::kUnsyncedMetadata);
  };
  CLEAT_CO_RETURN_IF_ERROR(co_await write_slot(slot_index));
  if (writes_copy) {
    const Status status = co_await write_slot(1 - slot_index);
    if (status.code() != StatusCode::kNoSpace) CLEAT_CO_RETURN_IF_ERROR(status);
  }
  if (const Status status = co_await (*file)->Sync(); !status.ok()) {
    co_return Status(StatusCode::kIoError, "sync failed: {}", status);
  }
  min_file_bytes_ =
      std::max({min_file_bytes_, kLayerFileBytes, GetSummaryOffset(slot_index) + bytes.size()});
  co_return Status();
}

Task<Result<uint32_t>> Image::StoreSummary(uint32_t slot_index, bool writes_copy) {
  const std::string encoded = EncodeSummary(summary_);
  CLEAT_CO_RETURN_IF_ERROR(co_await WriteSummarySlot(slot_index, encoded, writes_copy));
  co_return ComputeCrc32c(encoded);
}

Task<Result<bool>> Image::LoadSummary(uint32_t slot_index, uint32_t crc, uint64_t update_count) {
  summary_.mapped_pages.assign(kTablePageCount / 64, UINT64_MAX);
  summary_.page_generations.resize(kTablePageCount);
  Result<std::string> encoded = co_await ReadSummarySlot(slot_index, crc);
  const bool is_intact = encoded.ok();
  if (!is_intact) {
    Result<std::string> copy = co_await ReadSummarySlot(1 - slot_index, crc);
    if (!copy.ok()) co_return encoded.status();
    CLEAT_COVER("store_loaded_copy_of_summary");
    encoded = std::move(copy);
  }
  summary_ = *DecodeSummary(*encoded);
  summary_.update_count = update_count;
  co_return is_intact;
}

Task<Status> Image::RepairSummary(uint32_t slot_index, uint32_t crc) {
  const Result<std::string> named = co_await ReadSummarySlot(slot_index, crc);
  const Result<std::string> copy = co_await ReadSummarySlot(1 - slot_index, crc);
  if (named.ok() && copy.ok()) co_return Status();
  if (named.ok())
    co_return co_await WriteSummarySlot(1 - slot_index, *named, /*writes_copy=*/false);
  if (named.status().code() == StatusCode::kUnavailable) co_return named.status();
  // A repair of a shared layer, or an interrupted update, has changed the summary in memory.
  std::string encoded = copy.ok() ? *copy : EncodeSummary(summary_);
  if (ComputeCrc32c(encoded) != crc) {
    const bool is_lost = named.status().code() == StatusCode::kCorruptData &&
                         copy.status().code() == StatusCode::kCorruptData;
    co_return is_lost ? named.status() : Status(StatusCode::kUnavailable, "{}", named.status());
  }
  CLEAT_COVER("store_repaired_summary");
  spdlog::warn("the summary of a layer is rewritten: {}", named.status());
  co_return co_await WriteSummarySlot(slot_index, std::move(encoded), /*writes_copy=*/!copy.ok());
}

}  // namespace cleat
