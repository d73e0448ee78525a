#pragma once

#include <map>
#include <vector>

#include "fs/records.h"

namespace cleat::cleatfs {

// Maps the offsets of one file to offsets in the volume.
class ExtentMap {
 public:
  // Returns the mapped parts of `file_range`, in order.
  std::vector<Extent> FindExtents(ByteRange file_range = {0, kMaxFileBytes}) const;
  // Returns the first of the mapped parts from `file_offset` on.
  std::optional<Extent> FindNextExtent(uint64_t file_offset) const;
  // Returns the unmapped parts of `file_range`, in order.
  std::vector<ByteRange> FindHoles(ByteRange file_range) const;
  // Return the first mapped or unmapped offset at or after `file_offset`, or kMaxFileBytes.
  uint64_t FindNextMappedOffset(uint64_t file_offset) const;
  uint64_t FindNextUnmappedOffset(uint64_t file_offset) const;
  size_t GetExtentCount() const { return extents_.size(); }
  uint64_t GetMappedBytes() const { return mapped_bytes_; }

  // The extent's file range is a hole.
  void MapExtent(const Extent& extent);
  void UnmapTail(uint64_t file_offset);

 private:
  using RangeMap = std::map<uint64_t, ByteRange>;  // By file offset.

  // Returns the first extent that ends after `file_offset`.
  RangeMap::const_iterator FindFirstExtent(uint64_t file_offset) const;

  RangeMap extents_;
  uint64_t mapped_bytes_ = 0;
};

}  // namespace cleat::cleatfs
