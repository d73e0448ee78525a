#include "fs/space_allocator.h"

#include "base/product_limits.h"

namespace cleat::cleatfs {
namespace {

// A trim's requests count against the volume's IOPS limit, and take longer once that is reached. So
// each step is followed by a pause of this multiple of its duration, within these bounds.
constexpr int kTrimPauseFactor = 10;
constexpr Duration kMinTrimPause = 20ms;
constexpr Duration kMaxTrimPause = 1s;

}  // namespace

std::optional<ExtentMap> SpaceAllocator::ReserveExtents(InodeNumber number, ByteRange range) {
  return ReserveRanges(number, journal_.GetMetadata().GetInode(number).extents.FindHoles(range));
}

std::optional<ExtentMap> SpaceAllocator::ReserveRanges(InodeNumber number,
                                                       const std::vector<ByteRange>& ranges) {
  free_space_.GrowToVolumeSize(volume_.GetSizeBytes());
  uint64_t total_bytes = 0;
  for (const ByteRange& range : ranges) total_bytes += range.length;
  if (total_bytes > free_space_.GetFreeBytes()) return std::nullopt;

  ExtentMap extents;
  for (const ByteRange& range : ranges) {
    uint64_t preferred_offset = ChoosePreferredOffset(number, range.offset);
    for (uint64_t offset = range.offset; offset < range.end();) {
      const ByteRange volume_range =
          free_space_.AllocateRange(preferred_offset, range.end() - offset);
      extents.MapExtent({offset, volume_range});
      offset += volume_range.length;
      preferred_offset = volume_range.end();
    }
  }
  if (journal_.HasMetadataSpace(extents.GetExtentCount() * kExtentRecordBytes)) return extents;
  CancelReservation(extents);
  return std::nullopt;
}

void SpaceAllocator::CancelReservation(const ExtentMap& extents) {
  for (const Extent& extent : extents.FindExtents()) free_space_.FreeRange(extent.volume_range);
}

uint64_t SpaceAllocator::ChoosePreferredOffset(InodeNumber number, uint64_t file_offset) const {
  if (file_offset > 0) {
    const auto previous =
        journal_.GetMetadata().GetInode(number).extents.FindExtents({file_offset - 1, 1});
    if (!previous.empty()) return previous.front().volume_range.end();
  }
  // Files start in different chunks, which spreads their load over the primaries.
  const uint64_t chunk_count = AlignUp(free_space_.GetEndOffset(), kChunkBytes) / kChunkBytes;
  return number % chunk_count * kChunkBytes;
}

Task<> SpaceAllocator::ReclaimExtents(std::vector<Extent> extents) {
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

Task<> SpaceAllocator::TrimFreeSpace() {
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
    const Result<LeadingRun> run = co_await volume_.FindLeadingRun(range);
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

void SpaceAllocator::StopTrimPacing() {
  is_trim_paced_ = false;
  trim_unpaced_.NotifyAll();
}

}  // namespace cleat::cleatfs
