#include "fs/extent_map.h"

namespace cleat::cleatfs {

ExtentMap::RangeMap::const_iterator ExtentMap::FindFirstExtent(uint64_t file_offset) const {
  const auto next = extents_.upper_bound(file_offset);
  if (next == extents_.begin()) return next;
  const auto previous = std::prev(next);
  return previous->first + previous->second.length > file_offset ? previous : next;
}

std::vector<Extent> ExtentMap::FindExtents(ByteRange file_range) const {
  std::vector<Extent> result;
  auto iterator = FindFirstExtent(file_range.offset);
  for (; iterator != extents_.end() && iterator->first < file_range.end(); ++iterator) {
    const auto& [file_offset, volume_range] = *iterator;
    const ByteRange part = file_range.Intersect({file_offset, volume_range.length});
    if (part.empty()) continue;
    result.push_back({part.offset, {volume_range.offset + part.offset - file_offset, part.length}});
  }
  return result;
}

std::optional<Extent> ExtentMap::FindNextExtent(uint64_t file_offset) const {
  const auto extent = FindFirstExtent(file_offset);
  if (extent == extents_.end()) return std::nullopt;
  const auto& [begin, volume_range] = *extent;
  const uint64_t skipped_bytes = std::max(begin, file_offset) - begin;
  return Extent{begin + skipped_bytes,
                ByteRange::FromBounds(volume_range.offset + skipped_bytes, volume_range.end())};
}

std::vector<ByteRange> ExtentMap::FindHoles(ByteRange file_range) const {
  std::vector<ByteRange> holes;
  uint64_t offset = file_range.offset;
  for (const Extent& extent : FindExtents(file_range)) {
    if (extent.file_offset > offset) {
      holes.push_back(ByteRange::FromBounds(offset, extent.file_offset));
    }
    offset = extent.GetFileRange().end();
  }
  if (offset < file_range.end()) holes.push_back(ByteRange::FromBounds(offset, file_range.end()));
  return holes;
}

uint64_t ExtentMap::FindNextMappedOffset(uint64_t file_offset) const {
  const auto extent = FindFirstExtent(file_offset);
  return extent == extents_.end() ? kMaxFileBytes : std::max(extent->first, file_offset);
}

uint64_t ExtentMap::FindNextUnmappedOffset(uint64_t file_offset) const {
  for (auto extent = FindFirstExtent(file_offset);
       extent != extents_.end() && extent->first <= file_offset; ++extent) {
    file_offset = extent->first + extent->second.length;
  }
  return file_offset;
}

void ExtentMap::MapExtent(const Extent& extent) {
  mapped_bytes_ += extent.volume_range.length;
  if (const auto next = extents_.upper_bound(extent.file_offset); next != extents_.begin()) {
    auto& [file_offset, volume_range] = *std::prev(next);
    if (file_offset + volume_range.length == extent.file_offset &&
        volume_range.end() == extent.volume_range.offset) {
      volume_range.length += extent.volume_range.length;
      return;
    }
  }
  extents_.emplace(extent.file_offset, extent.volume_range);
}

void ExtentMap::UnmapTail(uint64_t file_offset) {
  for (const Extent& extent : FindExtents(ByteRange::FromBounds(file_offset, kMaxFileBytes))) {
    mapped_bytes_ -= extent.volume_range.length;
    const auto containing = std::prev(extents_.upper_bound(extent.file_offset));
    containing->second.length -= extent.volume_range.length;
    if (containing->second.empty()) extents_.erase(containing);
  }
}

}  // namespace cleat::cleatfs
