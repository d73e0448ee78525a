#include "fs/free_space.h"

#include "fs/format.h"

namespace cleat::cleatfs {

Result<FreeSpace> FreeSpace::Compute(const Metadata& metadata, uint64_t data_offset,
                                     uint64_t volume_bytes) {
  FreeSpace space;
  space.end_offset_ = data_offset;
  space.GrowToVolumeSize(volume_bytes);
  for (const auto& [number, inode] : metadata.GetInodes()) {
    for (const Extent& extent : inode.extents.FindExtents()) {
      if (space.TakeRange(extent.volume_range)) continue;
      return Status(StatusCode::kCorruptData,
                    "the extent of inode {} at volume offset {} with length {} overlaps another or "
                    "lies outside the data area",
                    number, extent.volume_range.offset, extent.volume_range.length);
    }
  }
  return space;
}

ByteRange FreeSpace::FindFirstRange(ByteRange range) const {
  const auto found = begin_by_end_.upper_bound(range.offset);
  if (found == begin_by_end_.end()) return {};
  return range.Intersect(ByteRange::FromBounds(found->second, found->first));
}

ByteRange FreeSpace::AllocateRange(uint64_t preferred_offset, uint64_t max_bytes) {
  CLEAT_CHECK(free_bytes_ > 0 && max_bytes > 0);
  auto found = begin_by_end_.upper_bound(preferred_offset);
  if (found == begin_by_end_.end()) {
    found = begin_by_end_.begin();
    preferred_offset = 0;
  }
  const uint64_t offset = std::max(found->second, preferred_offset);
  const ByteRange range = {offset, std::min(max_bytes, found->first - offset)};
  CLEAT_CHECK(TakeRange(range));
  return range;
}

bool FreeSpace::TakeRange(ByteRange range) {
  const auto found = begin_by_end_.lower_bound(range.end());
  if (found == begin_by_end_.end() || found->second > range.offset) return false;
  if (found->second < range.offset) begin_by_end_.emplace(range.offset, found->second);
  found->second = range.end();
  if (found->second == found->first) begin_by_end_.erase(found);
  free_bytes_ -= range.length;
  return true;
}

void FreeSpace::FreeRange(ByteRange range) {
  uint64_t begin = range.offset;
  if (const auto previous = begin_by_end_.extract(range.offset)) begin = previous.mapped();
  const auto next = begin_by_end_.upper_bound(range.offset);
  CLEAT_CHECK(next == begin_by_end_.end() || next->second >= range.end());
  if (next != begin_by_end_.end() && next->second == range.end()) {
    next->second = begin;
  } else {
    begin_by_end_.emplace(range.end(), begin);
  }
  free_bytes_ += range.length;
}

void FreeSpace::GrowToVolumeSize(uint64_t volume_bytes) {
  const uint64_t end = AlignDown(volume_bytes, kExtentAlignmentBytes);
  if (end > end_offset_) FreeRange(ByteRange::FromBounds(std::exchange(end_offset_, end), end));
}

}  // namespace cleat::cleatfs
