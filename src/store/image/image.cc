#include "store/image/image.h"

#include <algorithm>
#include <bitset>
#include <cstring>
#include <limits>
#include <map>
#include <ranges>

#include "base/blocks.h"
#include "base/crc32c.h"
#include "base/test_hooks.h"
#include "base/tuning.h"
#include "store/image/image_id.h"
#include "store/store_files.h"

namespace cleat {
namespace {

constexpr size_t kMinCachedPages = kBackgroundDepth;
constexpr size_t kMaxPinnedPages = 2 * kTablePageCount;

using ReadTasks = std::vector<Task<Result<VerifiedBytes>>>;

Task<Result<VerifiedBytes>> Concatenate(ReadTasks reads, uint64_t total_bytes) {
  for (const auto& read : reads) co_await read.WaitUntilDone();
  if (reads.size() == 1) co_return reads.front().TakeResult();
  VerifiedBytes whole{Buffer::AllocateAligned(total_bytes)};
  char* output = whole.bytes.data();
  for (auto& read : reads) {
    CLEAT_CO_ASSIGN_OR_RETURN(const VerifiedBytes part, read.TakeResult());
    output = std::ranges::copy(part.bytes.view(), output).out;
    std::ranges::copy(part.corrupt_ranges, std::back_inserter(whole.corrupt_ranges));
    whole.has_read_error |= part.has_read_error;
  }
  co_return whole;
}

// Whether `crc` tells the versions of a block apart. Blocks that contain their own CRC32C can share
// one, whatever else they hold.
bool IsDistinctiveCrc(const TablePage& table, uint32_t crc) {
  constexpr uint32_t kCrc32cResidue = 0x48674bc7;
  size_t block_count = 0;
  for (uint64_t offset = 0; offset < kTablePageSpanBytes; offset += kBlockBytes) {
    if (table.GetChecksum(offset).value == crc) ++block_count;
  }
  return block_count == 1 && crc != 0 && crc != UINT32_MAX && crc != kCrc32cResidue;
}

// Verifies the blocks of one read, on any thread.
struct BlockVerifier {
  void VerifyBlocks(const Buffer& bytes) {
    crc = 0;
    for (size_t index = 0; index < checksums.size(); ++index) {
      const std::string_view block = bytes.view().substr(index * kBlockBytes, kBlockBytes);
      const uint64_t offset = first_offset + index * kBlockBytes;
      const uint32_t block_crc = ComputeCrc32c(block);
      crc = CombineCrcs(*crc, block_crc);
      if (!checksums[index].Matches(block, block_crc, offset)) {
        corrupt_ranges.push_back({offset, kBlockBytes});
      }
    }
  }

  uint64_t first_offset = 0;
  BlockChecksums checksums;
  std::optional<uint32_t> crc;  // Absent until VerifyBlocks.
  std::vector<ByteRange> corrupt_ranges;
};

VerifiedBytes MakeUnreadableBytes(ByteRange range) {
  CLEAT_COVER("store_could_not_read_image");
  return {AllocateZeros(range.length), {range}, /*has_read_error=*/true};
}

}  // namespace

std::set<uint64_t> ListPartlyDamagedBlocks(const VerifiedBytes& blocks) {
  std::set<uint64_t> offsets;
  for (const ByteRange range : blocks.corrupt_ranges) {
    for (const uint64_t bound : {range.offset, range.end()}) {
      if (bound % kBlockBytes != 0) offsets.insert(AlignDown(bound, kBlockBytes));
    }
  }
  return offsets;
}

ImageContext::ImageContext(Runtime& runtime, Disk& disk, DiskScheduler& scheduler,
                           uint64_t cache_bytes, size_t max_file_count)
    : clock(runtime.clock),
      random(runtime.random),
      disk(disk),
      scheduler(scheduler),
      files(max_file_count),
      pages(std::max(kMinCachedPages, cache_bytes / sizeof(CachedTablePage))),
      pinned_pages(kMaxPinnedPages) {}

Image::Image(ImageContext& context, ImageStack& stack, uint64_t id, LayerNumber number,
             std::string file_name, ImageSummary summary, bool was_interrupted)
    : context_(context),
      stack_(stack),
      id_(id),
      cache_key_(++context.last_cache_key),
      number_(number),
      file_name_(std::move(file_name)),
      summary_(std::move(summary)),
      was_interrupted_(was_interrupted) {}

void Image::CountUpdate() {
  ++summary_.update_count;
  if (sharing_token_) *sharing_token_ = 0;
  if (summary_.table_id == 0) summary_.table_id = MakeTableId(id_, context_.random());
}

TableIds Image::GetTableIds() const {
  return {summary_.table_id,
          summary_.has_version1_pages ? std::optional(GetImageFileId(id_)) : std::nullopt};
}

LeadingRun Image::FindLeadingSpans(ByteRange range,
                                   absl::FunctionRef<bool(ByteRange)> is_written) const {
  const auto is_hole = [&](uint64_t index) {
    return !IsVisible(index) && !is_written(GetTableSpan(index * kTablePageSpanBytes));
  };
  uint64_t page_index = range.offset / kTablePageSpanBytes;
  const bool starts_with_hole = is_hole(page_index);
  do {
    ++page_index;
  } while (page_index * kTablePageSpanBytes < range.end() &&
           is_hole(page_index) == starts_with_hole);
  return {range.Intersect({0, page_index * kTablePageSpanBytes}).length, starts_with_hole};
}

ByteRange Image::ClipToMappedSpans(ByteRange range, uint64_t span_count) const {
  uint64_t index = range.offset / kTablePageSpanBytes;
  for (; span_count > 0 && index * kTablePageSpanBytes < range.end(); ++index) {
    if (IsVisible(index)) --span_count;
  }
  return range.Intersect({0, index * kTablePageSpanBytes});
}

void Image::RecordOpenResult(const Status& status) {
  // A lack of space or descriptors is no damage, and DiskMonitor handles a deleted file.
  if (status.code() != StatusCode::kIoError && status.code() != StatusCode::kPermissionDenied) {
    open_failure_.reset();
  } else if (!open_failure_) {
    open_failure_ = {status, context_.clock.Now()};
  }
}

Task<Result<std::shared_ptr<File>>> Image::OpenFile(OpenMode mode) {
  if (std::shared_ptr<File> cached = context_.files.Find(cache_key_)) co_return cached;
  auto file = co_await context_.disk.Open(file_name_, OpenMode::kExisting);
  if (file.status().code() == StatusCode::kNotFound && mode == OpenMode::kCreate) {
    is_directory_synced_ = false;
    file = co_await context_.disk.Open(file_name_, mode);
  }
  RecordOpenResult(file.status());
  if (file.ok()) context_.files.Insert(cache_key_, *file);
  // The cache may hold the descriptors that the next attempt needs.
  if (file.status().code() == StatusCode::kUnavailable) context_.files.ShrinkTo(0);
  co_return file;
}

Status Image::CheckOpenFailure() const {
  if (!open_failure_ || context_.clock.Now() - open_failure_->since < kDiskFailureTimeout)
    return {};
  CLEAT_COVER("store_could_not_open_image");
  return open_failure_->status;
}

Task<Status> Image::CheckFile() {
  // A checkpoint that cannot create the file keeps retrying, which keeps the result current.
  if (!HasContents()) co_return CheckOpenFailure();
  Result<std::shared_ptr<File>> file = context_.files.Find(cache_key_);
  if (!*file) {
    file = co_await context_.disk.Open(file_name_, OpenMode::kExisting);
    RecordOpenResult(file.status());
  }
  if (!file.ok()) co_return CheckOpenFailure();
  const uint64_t expected_bytes = min_file_bytes_;  // A summary may extend the file meanwhile.
  const Result<uint64_t> file_bytes = co_await (*file)->GetSize();
  if (!file_bytes.ok() || *file_bytes >= expected_bytes) co_return Status();
  CLEAT_COVER("store_found_truncated_image");
  co_return Status(StatusCode::kCorruptData, "{} was truncated to {} of its {} bytes", file_name_,
                   *file_bytes, expected_bytes);
}

Task<Status> Image::CheckVersion() {
  const uint64_t page_index = summary_.FindMappedPage(summary_.witness_page_index);
  if (!IsMapped(page_index)) co_return Status();
  const auto file = co_await context_.disk.Open(file_name_, OpenMode::kExisting);
  if (!file.ok()) co_return Status();
  const Result<Buffer> bytes = co_await (*file)->Read({page_index * kBlockBytes, kBlockBytes});
  if (!bytes.ok()) co_return Status();
  TablePage page;
  const GenerationRange expected = summary_.GetGenerations(page_index);
  CLEAT_CO_RETURN_IF_ERROR(
      page.Decode(bytes->view(), GetTableIds(), page_index, expected).WithContext(file_name_));
  if (page.IsForeign()) {
    co_return Status(StatusCode::kCorruptData,
                     "{} belongs to another replica, or is a copy from before its upgrade",
                     file_name_);
  }
  const PageGeneration generation = page.GetGeneration().value_or(expected.first);
  if (static_cast<int32_t>(expected.first - generation) < kMaxWitnessLag) co_return Status();
  CLEAT_COVER("store_found_rolled_back_image");
  co_return Status(StatusCode::kCorruptData, "{} was rolled back from update {} to update {}",
                   file_name_, summary_.update_count, generation);
}

Task<Status> Image::RemoveFile() {
  context_.files.Erase(cache_key_);
  for (uint64_t index = 0; index < summary_.mapped_pages.size() * 64; ++index) {
    if (IsMapped(index)) context_.pages.Erase({cache_key_, index});
  }
  if (std::exchange(sharing_token_, nullptr).use_count() > 1) co_return Status();
  const Status status = co_await context_.disk.Remove(file_name_);
  co_return status.code() == StatusCode::kNotFound ? Status() : status;
}

Task<Result<Buffer>> Image::ReadFile(ByteRange file_range, BufferProcessor inspect) {
  std::shared_ptr<File> file = context_.files.Find(cache_key_);
  if (!file) {
    auto opened = co_await OpenFile(OpenMode::kExisting);
    if (opened.status().code() == StatusCode::kNotFound) {
      co_return Status(StatusCode::kIoError, "{}", opened.status());
    }
    // Not kIoError: the caller must not take a lack of descriptors for a bad sector.
    if (!opened.ok()) co_return Status(StatusCode::kUnavailable, "{}", opened.status());
    file = *std::move(opened);
  }
  const Task<Result<Buffer>> read =
      inspect ? file->ReadAndInspect(file_range, std::move(inspect)) : file->Read(file_range);
  Result<Buffer> bytes = co_await read;
  if (bytes.ok()) {
    sector_errors_.erase(sector_errors_.lower_bound(file_range.offset),
                         sector_errors_.lower_bound(file_range.end()));
  } else if (bytes.status().code() == StatusCode::kIoError && file_range.length == kBlockBytes) {
    if (co_await IsBadSector(file_range.offset)) co_return AllocateZeros(kBlockBytes);
  }
  co_return bytes;
}

bool Image::TrackBadSectors() {
  const Instant now = context_.clock.Now();
  if (now > std::exchange(tracking_end_time_, now + kReadErrorTimeout / 2)) sector_errors_.clear();
  return now < pending_error_time_ + kDiskFailureTimeout;
}

Task<bool> Image::IsBadSector(uint64_t file_offset) {
  if (context_.clock.Now() > tracking_end_time_) co_return false;
  const auto log = co_await context_.disk.Open(GetLogFileName(0), OpenMode::kExisting);
  if (!log.ok()) co_return false;
  if (!(co_await (*log)->Read({0, kBlockBytes})).ok()) {
    sector_errors_.clear();
    co_return false;
  }
  const Instant now = context_.clock.Now();
  const bool has_lasted = sector_errors_[file_offset].AddError(now);
  if (!has_lasted) pending_error_time_ = now;
  co_return has_lasted;
}

Task<Result<std::shared_ptr<CachedTablePage>>> Image::LoadPage(uint64_t page_index) {
  CLEAT_CHECK(IsMapped(page_index));
  std::shared_ptr<CachedTablePage> page = context_.pages.Find({cache_key_, page_index});
  if (!page) {
    page = std::make_shared<CachedTablePage>();
    context_.pages.Insert({cache_key_, page_index}, page);
    co_await ReadPages(page_index, TablePages(1, page));
  }
  while (!page->load_status) co_await page->loaded.Wait();
  CLEAT_CO_RETURN_IF_ERROR(*page->load_status);
  co_return page;
}

Task<TablePages> Image::LoadPages(uint64_t first_index, uint64_t end_index) {
  TablePages pages;
  std::vector<std::pair<uint64_t, TablePages>> batches;  // The arguments of ReadPages.
  for (uint64_t index = first_index; index < end_index; ++index) {
    if (!HasPage(index)) continue;
    std::shared_ptr<CachedTablePage>& page =
        pages.emplace_back(context_.pages.Find({cache_key_, index}));
    if (page) continue;
    page = std::make_shared<CachedTablePage>();
    context_.pages.Insert({cache_key_, index}, page);
    if (batches.empty() || index - batches.back().first >= kItemsPerSlice) {
      batches.emplace_back(index, TablePages());
    }
    auto& [batch_index, batch] = batches.back();
    batch.resize(index - batch_index);
    batch.push_back(page);
  }
  std::vector<Task<>> reads;
  reads.reserve(batches.size());
  for (auto& [index, batch] : batches) reads.push_back(ReadPages(index, std::move(batch)));
  for (const Task<>& read : reads) co_await read;
  for (const std::shared_ptr<CachedTablePage>& page : pages) {
    while (!page->load_status) co_await page->loaded.Wait();
  }
  co_return pages;
}

Task<> Image::ReadPages(uint64_t first_index, TablePages pages) {
  const Result<Buffer> bytes =
      co_await ReadFile({first_index * kBlockBytes, pages.size() * kBlockBytes});
  std::vector<Task<>> retries;
  for (size_t position = 0; position < pages.size(); ++position) {
    const std::shared_ptr<CachedTablePage> page = std::move(pages[position]);
    const uint64_t index = first_index + position;
    if (!page) continue;
    // One bad sector fails a whole read.
    if (bytes.status().code() == StatusCode::kIoError && pages.size() > 1) {
      retries.push_back(ReadPages(index, TablePages(1, page)));
      continue;
    }
    page->load_status =
        bytes.ok() ? page->table.Decode(bytes->view().substr(position * kBlockBytes, kBlockBytes),
                                        GetTableIds(), index, summary_.GetGenerations(index),
                                        summary_.GetSeqBound(index))
                   : bytes.status();
    // An update may have replaced the page meanwhile.
    if (!page->load_status->ok() && context_.pages.Find({cache_key_, index}) == page) {
      context_.pages.Erase({cache_key_, index});
    }
    page->loaded.NotifyAll();
  }
  for (const Task<>& retry : retries) co_await retry;
}

Task<TablePages> Image::ReloadTablePages(ByteRange range) {
  const uint64_t first_index = range.offset / kTablePageSpanBytes;
  const uint64_t end_index = AlignUp(range.end(), kTablePageSpanBytes) / kTablePageSpanBytes;
  for (const std::shared_ptr<Image>& image : std::views::reverse(stack_.GetImages())) {
    if (image->number_ > number_) continue;
    if (image->number_ < number_ && image->max_seq_ != kUnknownSeq) break;
    for (uint64_t index = first_index; index < end_index; ++index) {
      if (image->IsMapped(index)) context_.pages.EraseUnlessPinned({image->cache_key_, index});
    }
  }
  return LoadPages(first_index, end_index);
}

Task<Result<VerifiedBytes>> Image::Read(ByteRange range) {
  CLEAT_CHECK(range == WidenToBlocks(range) && range.FitsWithin(kChunkBytes));
  ReadTasks reads;
  for (uint64_t offset = range.offset; offset < range.end();) {
    const uint64_t end = std::min(range.end(), AlignUp(offset + 1, kTablePageSpanBytes));
    if (end - offset == range.length) return ReadWithinPage(range);
    reads.push_back(ReadWithinPage(ByteRange::FromBounds(offset, end)));
    offset = end;
  }
  return Concatenate(std::move(reads), range.length);
}

Task<Result<VerifiedBytes>> Image::ReadWithinPage(ByteRange range) {
  const uint64_t page_index = range.offset / kTablePageSpanBytes;
  if (!HasPage(page_index)) {
    if (IsVisible(page_index)) return ReadFromLayer(range, number_);
    return MakeCompletedTask<Result<VerifiedBytes>>(VerifiedBytes{AllocateZeros(range.length)});
  }
  const std::shared_ptr<CachedTablePage> page = context_.pages.Find({cache_key_, page_index});
  const bool is_loaded = page && page->load_status && page->load_status->ok();
  return is_loaded ? ReadSlots(range, page->table) : LoadPageAndRead(range);
}

Task<Result<VerifiedBytes>> Image::LoadPageAndRead(ByteRange range) {
  auto loaded = co_await LoadPage(range.offset / kTablePageSpanBytes);
  if (loaded.status().code() == StatusCode::kIoError) co_return MakeUnreadableBytes(range);
  CLEAT_CO_ASSIGN_OR_RETURN(const auto page, std::move(loaded));
  co_return co_await ReadSlots(range, page->table);
}

Task<Result<VerifiedBytes>> Image::ReadSlots(ByteRange range, const TablePage& table) {
  ReadTasks reads;
  for (uint64_t offset = range.offset; offset < range.end();) {
    uint64_t end = offset + kBlockBytes;
    const BlockState state = table.GetState(offset);
    while (end < range.end() && table.GetState(end) == state && state != BlockState::kFragmented &&
           (state != BlockState::kInherited || table.GetOwner(end) == table.GetOwner(offset))) {
      end += kBlockBytes;
    }
    if (end - offset == range.length) return ReadSlot(range, table);
    reads.push_back(ReadSlot(ByteRange::FromBounds(offset, end), table));
    offset = end;
  }
  return Concatenate(std::move(reads), range.length);
}

// All blocks of `range` have one state and one owner. If the state is kFragmented, it is one block.
Task<Result<VerifiedBytes>> Image::ReadSlot(ByteRange range, const TablePage& table) {
  const BlockState state = table.GetState(range.offset);
  if (state == BlockState::kInherited) return ReadFromLayer(range, table.GetOwner(range.offset));
  if (state == BlockState::kFragmented) {
    return ReadFragmentedBlock(range.offset, table.GetChecksum(range.offset).value);
  }
  if (state == BlockState::kHole || state == BlockState::kDamaged) {
    VerifiedBytes zeros{AllocateZeros(range.length)};
    if (state == BlockState::kDamaged) zeros.corrupt_ranges = {range};
    return MakeCompletedTask<Result<VerifiedBytes>>(std::move(zeros));
  }
  BlockChecksums checksums;
  for (uint64_t offset = range.offset; offset < range.end(); offset += kBlockBytes) {
    checksums.push_back(table.GetChecksum(offset));
  }
  return ReadAndVerify(range, state, std::move(checksums));
}

Task<Result<VerifiedBytes>> Image::ReadAndVerify(ByteRange range, BlockState slot,
                                                 BlockChecksums checksums) {
  const auto verifier = std::allocate_shared<BlockVerifier>(FreeListAllocator<char>(), range.offset,
                                                            std::move(checksums));
  BufferProcessor verify = [verifier](const Buffer& blocks) { verifier->VerifyBlocks(blocks); };
  Result<Buffer> bytes =
      co_await ReadFile({GetFileOffset(range.offset, slot), range.length}, std::move(verify));
  if (bytes.status().code() == StatusCode::kIoError) {
    if (range.length == kBlockBytes) co_return MakeUnreadableBytes(range);
    // One bad sector fails a whole read.
    ReadTasks reads;
    for (size_t index = 0; index < verifier->checksums.size(); ++index) {
      reads.push_back(ReadAndVerify({range.offset + index * kBlockBytes, kBlockBytes}, slot,
                                    {verifier->checksums[index]}));
    }
    co_return co_await Concatenate(std::move(reads), range.length);
  }
  CLEAT_CO_RETURN_IF_ERROR(bytes);
  if (!verifier->crc) verifier->VerifyBlocks(*bytes);
  co_return VerifiedBytes{.bytes = *std::move(bytes),
                          .corrupt_ranges = std::move(verifier->corrupt_ranges),
                          .crc = verifier->crc};
}

Task<Result<BlockFragments>> Image::LoadFragments(uint64_t offset, PageGeneration generation) {
  std::string slots;
  for (const BlockState slot : {BlockState::kPrimarySlot, BlockState::kAlternateSlot}) {
    CLEAT_CO_ASSIGN_OR_RETURN(const Buffer bytes,
                              co_await ReadFile({GetFileOffset(offset, slot), kBlockBytes}));
    slots += bytes.view();
  }
  co_return BlockFragments::Decode(
      slots, id_, offset, {generation, static_cast<PageGeneration>(summary_.update_count)});
}

Task<Result<VerifiedBytes>> Image::ReadFragmentedBlock(uint64_t offset, PageGeneration generation) {
  const Result<BlockFragments> fragments = co_await LoadFragments(offset, generation);
  if (fragments.status().code() == StatusCode::kIoError) {
    co_return MakeUnreadableBytes({offset, kBlockBytes});
  }
  CLEAT_CO_RETURN_IF_ERROR(fragments);
  co_return VerifiedBytes{Buffer::CopyFrom(fragments->ViewBlock()), fragments->ListMissingRanges()};
}

Task<Result<BlockFragments>> Image::ReadFragments(uint64_t offset) {
  const OperationBarrier::Token token = stack_.GetReaders().BeginOperation();
  if (Image* const owner = co_await FindBlockOwner(offset); owner != this) {
    co_return co_await owner->ReadFragments(offset);
  }
  BlockFragments fragments{.offset = offset, .base = {.seq = 0}};
  if (!IsMapped(offset / kTablePageSpanBytes)) {
    fragments.SetBytes(offset, AllocateZeros(kBlockBytes).view());
    co_return fragments;
  }
  CLEAT_CO_ASSIGN_OR_RETURN(const auto page, co_await LoadPage(offset / kTablePageSpanBytes));
  const TablePage& table = page->table;
  if (table.GetState(offset) == BlockState::kFragmented) {
    co_return co_await LoadFragments(offset, table.GetChecksum(offset).value);
  }
  CLEAT_CO_ASSIGN_OR_RETURN(const VerifiedBytes block,
                            co_await ReadSlot({offset, kBlockBytes}, table));
  if (block.has_read_error) {
    co_return Status(StatusCode::kIoError, "the block at offset {} is unreadable", offset);
  }
  if (block.corrupt_ranges.empty()) {
    fragments.SetBytes(offset, block.bytes.view());
    co_return fragments;
  }
  fragments.base.seq = table.GetSeq(offset);
  const std::optional<ExpectedChecksum> checksum = co_await FindExpectedChecksum(offset);
  if (checksum) fragments.base.checksum = *checksum;
  co_return fragments;
}

Task<bool> Image::IsHole(uint64_t offset) {
  const OperationBarrier::Token token = stack_.GetReaders().BeginOperation();
  Image* const owner = co_await FindBlockOwner(offset);
  if (!owner->IsMapped(offset / kTablePageSpanBytes)) co_return false;
  const auto page = co_await owner->LoadPage(offset / kTablePageSpanBytes);
  co_return page.ok() && (*page)->table.GetState(offset) == BlockState::kHole;
}

Task<MergedSeqs> Image::FindMergedSeqs(uint64_t offset) {
  const OperationBarrier::Token token = stack_.GetReaders().BeginOperation();
  if (Image* const owner = co_await FindBlockOwner(offset); owner != this) {
    co_return co_await owner->FindMergedSeqs(offset);
  }
  if (!IsMapped(offset / kTablePageSpanBytes)) co_return MergedSeqs();
  const auto page = co_await LoadPage(offset / kTablePageSpanBytes);
  co_return page.ok() ? (*page)->table.GetMergedSeqs(offset) : MergedSeqs();
}

Task<std::optional<ExpectedChecksum>> Image::FindExpectedChecksum(uint64_t offset) {
  const OperationBarrier::Token token = stack_.GetReaders().BeginOperation();
  if (Image* const owner = co_await FindBlockOwner(offset); owner != this) {
    co_return co_await owner->FindExpectedChecksum(offset);
  }
  if (!IsMapped(offset / kTablePageSpanBytes)) co_return std::nullopt;
  const auto page = co_await LoadPage(offset / kTablePageSpanBytes);
  if (page.ok() && (*page)->table.GetState(offset) == BlockState::kFragmented) {
    const auto fragments = co_await LoadFragments(offset, (*page)->table.GetChecksum(offset).value);
    // Otherwise the base lacks the intact bytes.
    if (!fragments.ok() || !fragments->ListIntactRanges().empty()) co_return std::nullopt;
    co_return fragments->base.FindChecksum();
  }
  if (page.ok() && !(*page)->table.HasLostEntry(offset)) {
    const BlockChecksum checksum = (*page)->table.GetChecksum(offset);
    if (!checksum.has_hash && !IsDistinctiveCrc((*page)->table, checksum.value))
      co_return std::nullopt;
    co_return ExpectedChecksum{checksum.value, checksum.has_hash};
  }
  const BlockChecksum entry = page.ok() ? (*page)->table.GetChecksum(offset) : BlockChecksum();
  // The slot alone proves nothing, since it may have missed a write.
  if (!entry.has_hash) co_return std::nullopt;
  const ExpectedChecksum unverified{.value = entry.value, .is_verified = 0};
  // A slot that a block has left is punched out.
  Buffer block = AllocateZeros(kBlockBytes);
  size_t used_slot_count = 0;
  for (const BlockState slot : {BlockState::kPrimarySlot, BlockState::kAlternateSlot}) {
    const Result<Buffer> bytes = co_await ReadFile({GetFileOffset(offset, slot), kBlockBytes});
    if (!bytes.ok()) co_return unverified;
    if (bytes->view().find_first_not_of('\0') == std::string_view::npos) continue;
    block = *bytes;
    ++used_slot_count;
  }
  const uint32_t crc = ComputeCrc32c(block.view());
  const uint32_t value = BlockChecksum::Compute(block.view(), crc, offset).value;
  // The entry may be that of a hole or of an earlier release.
  const bool is_verified = entry.value == value || (entry.value == 0 && used_slot_count == 0) ||
                           (entry.value == crc && IsDistinctiveCrc((*page)->table, crc));
  co_return is_verified ? ExpectedChecksum{value} : unverified;
}

Task<Result<BlockRun>> Image::FindRun(ByteRange range, Seq changed_after) {
  uint64_t page_index = range.offset / kTablePageSpanBytes;
  if (!HasPage(page_index)) {
    if (Image* const owner = stack_.FindPageOwner(page_index, number_)) {
      co_return co_await owner->FindRun(range, changed_after);
    }
    while (page_index * kTablePageSpanBytes < range.end() && !IsVisible(page_index)) ++page_index;
    co_return BlockRun{range.Intersect({0, page_index * kTablePageSpanBytes})};
  }
  const uint64_t end = std::min(range.end(), (page_index + 1) * kTablePageSpanBytes);
  auto loaded = co_await LoadPage(page_index);
  if (loaded.status().code() == StatusCode::kIoError) {
    co_return BlockRun{ByteRange::FromBounds(range.offset, end), summary_.GetSeqBound(page_index),
                       /*has_data=*/true, /*has_unreadable_page=*/true};
  }
  CLEAT_CO_ASSIGN_OR_RETURN(const auto page, std::move(loaded));
  const TablePage& table = page->table;
  const bool is_changed = GetBlockSeq(table, range.offset) > changed_after;
  BlockRun run{.range = {range.offset, 0},
               .has_data = table.GetState(range.offset) != BlockState::kHole};
  for (uint64_t offset = range.offset; offset < end; offset += kBlockBytes) {
    const Seq seq = GetBlockSeq(table, offset);
    const bool has_data = table.GetState(offset) != BlockState::kHole;
    if (has_data != run.has_data || (seq > changed_after) != is_changed) break;
    run.seq = std::max(run.seq, seq);
    run.range.length += kBlockBytes;
  }
  co_return run;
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
  const Seq seq = std::min(table.GetSeq(offset), owner.max_seq_);
  const std::optional<BlockChangeTracker>& tracker = stack_.GetChangeTracker();
  return tracker ? std::min(seq, tracker->GetSeqBound(offset)) : seq;
}

Task<Result<std::vector<BlockRun>>> Image::ListChangedRuns(ByteRange range, ChangeFilter filter) {
  const uint64_t page_index = range.offset / kTablePageSpanBytes;
  std::vector<BlockRun> runs;
  Image* const owner = stack_.FindPageOwner(page_index, number_);
  if (owner == nullptr || owner->number_ < filter.first_number) co_return runs;
  auto loaded = co_await owner->LoadPage(page_index);
  if (loaded.status().code() == StatusCode::kIoError) {
    runs.push_back({range, owner->summary_.GetSeqBound(page_index), /*has_data=*/true,
                    /*has_unreadable_page=*/true});
    co_return runs;
  }
  CLEAT_CO_ASSIGN_OR_RETURN(const auto page, std::move(loaded));
  const TablePage& table = page->table;
  for (uint64_t offset = range.offset; offset < range.end(); offset += kBlockBytes) {
    const BlockState state = table.GetState(offset);
    const bool has_data = state != BlockState::kHole;
    if (state == BlockState::kInherited && table.GetOwner(offset) < filter.first_number) continue;
    const Seq seq = table.GetSeq(offset);
    if (!has_data && (seq == 0 ? !filter.includes_unwritten : seq <= filter.discarded_after))
      continue;
    if (runs.empty() || runs.back().range.end() != offset || runs.back().has_data != has_data ||
        (!has_data && (runs.back().seq == 0) != (seq == 0))) {
      runs.push_back({.range = {offset, 0}, .has_data = has_data});
    }
    runs.back().range.length += kBlockBytes;
    runs.back().seq = std::max(runs.back().seq, seq);
  }
  co_return runs;
}

Task<> Image::CollectHiddenBlocks(const Image& layer, ByteRange span, RangeSet& hidden) {
  const uint64_t page_index = span.offset / kTablePageSpanBytes;
  // After a read error, InheritPage names a layer that may have inherited the block itself.
  using BlockSet = std::bitset<kTablePageSpanBytes / kBlockBytes>;
  std::map<LayerNumber, BlockSet, std::greater<>> blocks_by_owner = {{number_, ~BlockSet()}};
  BlockSet hidden_blocks;
  for (bool is_first = true; !blocks_by_owner.empty(); is_first = false) {
    const auto entry = blocks_by_owner.extract(blocks_by_owner.begin());
    Image* const owner = stack_.FindPageOwner(page_index, entry.key());
    if (owner == nullptr || owner->number_ <= layer.number_) break;
    const auto page = co_await owner->LoadPage(page_index);
    if (!page.ok()) continue;
    const TablePage& table = (*page)->table;
    for (size_t index = 0; index < hidden_blocks.size(); ++index) {
      if (!entry.mapped()[index]) continue;
      const uint64_t offset = span.offset + index * kBlockBytes;
      if (const BlockState state = table.GetState(offset); state == BlockState::kInherited) {
        blocks_by_owner[std::min(table.GetOwner(offset), owner->number_ - 1)].set(index);
      } else {
        hidden_blocks[index] = state != BlockState::kDamaged || !is_first;
      }
    }
  }
  for (size_t index = 0; index < hidden_blocks.size(); ++index) {
    if (hidden_blocks[index]) hidden.Insert({span.offset + index * kBlockBytes, kBlockBytes});
  }
}

Task<Status> Image::SyncIfInterrupted() {
  if (!was_interrupted_ || !HasContents()) co_return Status();
  const auto file = co_await OpenFile(OpenMode::kExisting);
  if (!file.ok()) co_return Status(StatusCode::kUnavailable, "{}", file.status());
  const Status status = co_await (*file)->Sync();
  co_return status.ok() ? status : Status(StatusCode::kIoError, "sync failed: {}", status);
}

void Image::ShareFile(Image& other) {
  CLEAT_CHECK(file_name_ == other.file_name_ && &stack_ != &other.stack_);
  if (!other.sharing_token_) other.sharing_token_ = std::make_shared<uint64_t>();
  sharing_token_ = other.sharing_token_;
  summary_ = other.summary_;
  min_file_bytes_ = other.min_file_bytes_;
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
