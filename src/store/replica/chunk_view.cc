#include "store/replica/chunk_view.h"

#include <algorithm>
#include <cstring>

#include "base/tuning.h"

namespace cleat {
namespace {

// Returns the whole blocks of a discard, which are empty for a write.
ByteRange GetDiscardedBlocks(const Extent& extent) {
  if (!extent.IsDiscard()) return {};
  return ByteRange::FromBounds(AlignUp(extent.range.offset, kBlockBytes),
                               AlignDown(extent.range.end(), kBlockBytes));
}

using Gaps = absl::InlinedVector<ByteRange, 2>;

Gaps FindGaps(ByteRange range, const Extents& extents) {
  Gaps gaps;
  uint64_t offset = range.offset;
  for (const Extent& extent : extents) {
    if (extent.range.offset > offset) gaps.push_back({offset, extent.range.offset - offset});
    offset = extent.range.end();
  }
  if (offset < range.end()) gaps.push_back({offset, range.end() - offset});
  return gaps;
}

// Returns nothing unless the bytes of `extent` are cached and intact.
Buffer FindCachedBytes(const Extent& extent) {
  const LogEntry* entry = extent.record->entry.get();
  if (entry == nullptr || entry->IsDamaged() || entry->GetCachedPayload().empty()) return {};
  const ByteRange range = extent.GetPayloadRange();
  if (!entry->IsCacheIntact(range)) return {};
  return entry->GetCachedPayload().Slice(range.offset, range.length);
}

// Copies `parts` of the result of `read`, which starts at the first of them, into `whole`.
Task<Status> CopyParts(Task<Result<VerifiedBytes>> read, std::span<const ByteRange> parts,
                       uint64_t whole_offset, VerifiedBytes& whole) {
  CLEAT_CO_ASSIGN_OR_RETURN(const VerifiedBytes source, co_await read);
  for (const ByteRange part : parts) {
    std::memcpy(whole.bytes.data() + (part.offset - whole_offset),
                source.bytes.data() + (part.offset - parts.front().offset), part.length);
    for (const ByteRange corrupt : source.corrupt_ranges) {
      if (!corrupt.Overlaps(part)) continue;
      whole.corrupt_ranges.push_back(corrupt.Intersect(part));
      whole.has_read_error |= source.has_read_error;
    }
  }
  co_return Status();
}

}  // namespace

Status ValidateChunkRange(ByteRange range) {
  if (range.FitsWithin(kChunkBytes)) return {};
  return {StatusCode::kOutOfRange, "offset {} and length {} exceed the chunk size {}", range.offset,
          range.length, kChunkBytes};
}

void CheckpointOverlay::Insert(const std::shared_ptr<const LoggedRecord>& record) {
  const ByteRange range = record->header.range;
  extents.Insert({range, record});
  if (record->header.type == RecordType::kWrite) written_spans.Insert(range);
}

BlockRun ChunkView::ClipToSpans(BlockRun run, const TableSpanSet& written_spans) const {
  const LeadingRun spans = image_.FindLeadingSpans(
      run.range, [&](ByteRange span) { return written_spans.Contains(span.offset); });
  run.range.length = spans.length;
  return spans.is_hole ? BlockRun{run.range} : run;
}

Task<> ChunkView::WaitForSlice() const {
  const bool is_foreground = flow_.work_class == WorkClass::kForeground;
  return image_.GetScheduler().WaitForSlice(is_foreground ? WorkClass::kBacklog : flow_.work_class);
}

Task<Result<VerifiedBytes>> ChunkView::Read(ByteRange range) const {
  return range.length <= kMaxRunBytes ? ReadPiece(range) : ReadPieces(range);
}

Task<Result<VerifiedBytes>> ChunkView::ReadPieces(ByteRange range) const {
  VerifiedBytes whole{Buffer::Allocate(range.length)};
  const uint64_t piece_bytes = GetMaxRunBytes();
  std::vector<ByteRange> pieces;
  for (uint64_t offset = range.offset; offset < range.end(); offset = pieces.back().end()) {
    pieces.push_back(range.Intersect({AlignDown(offset, piece_bytes), piece_bytes}));
  }
  TaskWindow reads;
  for (const ByteRange& piece : pieces) {
    if (reads.HasFailed()) break;
    co_await AddRead(reads, piece.length,
                     CopyParts(ReadPiece(piece), {&piece, 1}, range.offset, whole));
  }
  CLEAT_CO_RETURN_IF_ERROR(co_await reads.Drain());
  co_return whole;
}

Task<> ChunkView::AddRead(TaskWindow& window, uint64_t length, Task<Status> read) const {
  const bool needed_no_io = read.IsDone();
  window.Add(std::move(read));
  if (needed_no_io) co_await WaitForSlice();
  co_await window.WaitUntilBelow(
      std::min(kBackgroundDepth * GetCost(kMaxRunBytes) / GetCost(length), kItemsPerSlice));
}

Task<Result<VerifiedBytes>> ChunkView::ReadPiece(ByteRange range) const {
  Extents extents = overlay_.FindAll(range);
  if (extents.empty()) return ReadImageBytes(range);
  if (extents.front().range == range) return ReadExtent(extents.front());
  return ComposeExtents(range, std::move(extents));
}

Task<Result<VerifiedBytes>> ChunkView::ReadImageBytes(ByteRange range) const {
  const bool is_direct =
      flow_.work_class == WorkClass::kForeground && range == WidenToBlocks(range);
  return is_direct ? image_.Read(range) : ScheduleImageRead(range);
}

Task<Result<VerifiedBytes>> ChunkView::ScheduleImageRead(ByteRange range) const {
  const ByteRange blocks = WidenToBlocks(range);
  const bool needs_permit =
      (flow_.work_class == WorkClass::kBacklog || flow_.work_class == WorkClass::kRepair) &&
      image_.IsSpanMapped(blocks.offset);
  DiskScheduler& scheduler = image_.GetScheduler();
  DiskScheduler::Permit permit;
  if (needs_permit) permit = co_await scheduler.Acquire(flow_, blocks.length);
  Task<Result<VerifiedBytes>> task = image_.Read(blocks);
  if (flow_.work_class == WorkClass::kBacklog) task = scheduler.TrackRead(std::move(task));
  if (needs_permit) task = scheduler.Track(std::move(permit), std::move(task));
  CLEAT_CO_ASSIGN_OR_RETURN(VerifiedBytes read, co_await task);
  if (range != blocks) read.crc.reset();
  read.bytes = read.bytes.Slice(range.offset - blocks.offset, range.length);
  std::erase_if(read.corrupt_ranges,
                [range](ByteRange corrupt) { return !corrupt.Overlaps(range); });
  co_return read;
}

// `extent` is used only before the first suspension.
Task<Result<VerifiedBytes>> ChunkView::ReadExtent(const Extent& extent) const {
  const ByteRange range = extent.range;
  if (extent.IsDiscard()) co_return VerifiedBytes{AllocateZeros(range.length)};
  Task<Result<Buffer>> task = extent.record->ReadPayload(log_, extent.GetPayloadRange());
  if (flow_.work_class == WorkClass::kBacklog)
    task = image_.GetScheduler().TrackRead(std::move(task));
  Result<Buffer> payload = co_await task;
  if (payload.status().code() == StatusCode::kCorruptData) {
    co_return VerifiedBytes{AllocateZeros(range.length), {range}};
  }
  CLEAT_CO_RETURN_IF_ERROR(payload);
  co_return VerifiedBytes{*std::move(payload)};
}

Task<Result<VerifiedBytes>> ChunkView::ComposeExtents(ByteRange range, Extents extents) const {
  const Gaps gaps = FindGaps(range, extents);
  VerifiedBytes whole{Buffer::AllocateAligned(range.length)};
  TaskWindow reads;
  if (!gaps.empty()) {
    const ByteRange span = ByteRange::FromBounds(gaps.front().offset, gaps.back().end());
    reads.Add(CopyParts(ReadImageBytes(span), gaps, range.offset, whole));
  }
  size_t extent_count = 0;
  for (const Extent& extent : extents) {
    if (const Buffer cached = FindCachedBytes(extent); !cached.empty()) {
      std::memcpy(whole.bytes.data() + (extent.range.offset - range.offset), cached.data(),
                  cached.size());
    } else {
      reads.Add(CopyParts(ReadExtent(extent), {&extent.range, 1}, range.offset, whole));
    }
    if (++extent_count % kItemsPerSlice != 0) continue;
    co_await WaitForSlice();
    co_await reads.WaitUntilBelow(kItemsPerSlice);
  }
  CLEAT_CO_RETURN_IF_ERROR(co_await reads.Drain());
  co_return whole;
}

std::optional<OverlayRun> ChunkView::FindOverlayRun(uint64_t offset) const {
  const Extent* extent = overlay_.FindNext(offset);
  if (extent == nullptr) return std::nullopt;
  const uint64_t begin = std::max(offset, AlignDown(extent->range.offset, kBlockBytes));
  if (const ByteRange hole = GetDiscardedBlocks(*extent); hole.Overlaps({begin, kBlockBytes})) {
    return OverlayRun{{ByteRange::FromBounds(begin, hole.end()), extent->GetSeq()}};
  }
  const uint64_t limit = std::min(begin + GetMaxRunBytes(), GetTableSpan(begin).end());
  uint64_t covered_end = begin;
  for (; extent != nullptr && extent->range.offset <= covered_end && covered_end < limit;
       extent = overlay_.FindNext(covered_end)) {
    const ByteRange hole = GetDiscardedBlocks(*extent);
    const bool reaches_hole = !hole.empty() && hole.offset > begin;
    covered_end = reaches_hole ? hole.offset : extent->range.end();
    if (reaches_hole) break;
  }
  const uint64_t end = std::min(limit, AlignDown(covered_end, kBlockBytes));
  OverlayRun run{{.range = {begin, std::max<uint64_t>(end - begin, kBlockBytes)}, .has_data = true},
                 /*is_covered=*/end > begin};
  for (extent = overlay_.FindNext(begin); extent != nullptr && extent->range.Overlaps(run.range);
       extent = overlay_.FindNext(extent->range.end())) {
    run.seq = std::max(run.seq, extent->GetSeq());
    run.has_discard |= extent->IsDiscard();
  }
  return run;
}

Task<std::optional<ExpectedChecksum>> ChunkView::FindExpectedChecksum(uint64_t offset) const {
  if (!overlay_.FindAll({offset, kBlockBytes}).empty()) co_return std::nullopt;
  co_return co_await image_.FindExpectedChecksum(offset);
}

Task<bool> ChunkView::IsHole(uint64_t offset) const {
  if (!overlay_.FindAll({offset, kBlockBytes}).empty()) co_return false;
  co_return co_await image_.IsHole(offset);
}

Task<Result<BlockFragments>> ChunkView::ReadFragments(uint64_t offset) const {
  const ByteRange block{offset, kBlockBytes};
  const Extents extents = overlay_.FindAll(block);
  BlockFragments fragments{.offset = offset, .base = {.seq = 0}};
  if (!FindGaps(block, extents).empty()) {
    CLEAT_CO_ASSIGN_OR_RETURN(fragments, co_await image_.ReadFragments(offset));
    fragments.base.seq = std::min(fragments.base.seq, image_seq_);
  }
  for (const Extent& extent : extents) {
    CLEAT_CO_ASSIGN_OR_RETURN(const VerifiedBytes read, co_await ReadExtent(extent));
    if (read.corrupt_ranges.empty()) {
      fragments.SetBytes(extent.range.offset, read.bytes.view());
    } else {
      fragments.MarkMissing(extent.range);
      fragments.base = {.seq = std::max(fragments.base.seq, extent.GetSeq())};
    }
  }
  co_return fragments;
}

Task<Result<ChunkView::Scan>> ChunkView::ScanRuns(ByteRange range, std::optional<Seq> changed_after,
                                                  uint64_t max_read_bytes,
                                                  const TableSpanSet* written_spans) const {
  Scan scan{.range = {range.offset, 0}};
  max_read_bytes = std::clamp<uint64_t>(max_read_bytes, 1, kMaxRequestBytes);
  uint64_t read_bytes = 0;
  uint64_t loaded_page_end = 0;
  // One page may describe all the data that fits, so the read-ahead starts there and then grows.
  uint64_t read_ahead_count = 1;
  uint64_t read_ahead_end = 0;
  TablePages pinned_pages;
  for (uint64_t run_count = 1; scan.range != range && read_bytes < max_read_bytes; ++run_count) {
    const ByteRange rest = ByteRange::FromBounds(scan.range.end(), range.end());
    const uint64_t remaining_bytes = AlignUp(max_read_bytes - read_bytes, kBlockBytes);
    const std::optional<OverlayRun> changed = FindOverlayRun(rest.offset);
    BlockRun run;
    if (changed && changed->range.offset == rest.offset) {
      run = {changed->range.Intersect(rest), changed->seq, changed->has_data};
      if (written_spans != nullptr) run = ClipToSpans(run, *written_spans);
    } else {
      if (rest.offset >= loaded_page_end && image_.IsSpanMapped(rest.offset)) {
        if (rest.offset >= read_ahead_end) {
          const ByteRange span = image_.ClipToMappedSpans(
              rest, std::min(read_ahead_count, remaining_bytes / kBlockBytes));
          pinned_pages = co_await image_.ReloadTablePages(span);
          read_ahead_end = span.end();
          read_ahead_count = std::min(8 * read_ahead_count, kSequentialIoBytes / kBlockBytes);
        }
        loaded_page_end = GetTableSpan(rest.offset).end();
        read_bytes += kBlockBytes;
      }
      const ByteRange unchanged = changed ? rest.Intersect({0, changed->range.offset}) : rest;
      CLEAT_CO_ASSIGN_OR_RETURN(run, co_await image_.FindRun(unchanged, changed_after.value_or(0)));
    }
    if (!changed_after || run.seq > *changed_after) {
      if (run.has_data) {
        run.range.length = std::min({run.range.length, GetMaxRunBytes(), remaining_bytes});
        read_bytes += run.range.length;
      }
      scan.runs.push_back(run);
    }
    scan.range.length += run.range.length;
    if (run_count % kItemsPerSlice == 0) co_await WaitForSlice();
  }
  co_return scan;
}

}  // namespace cleat
