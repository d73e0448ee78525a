#pragma once

#include <algorithm>
#include <bit>

#include "fs/format.h"

namespace cleat::cleatfs {

// A superset of the sizes from which one file has grown, except those that divide no page.
class FormerSizes {
 public:
  void AddSize(uint64_t size_bytes) {
    if (size_bytes % kExtentAlignmentBytes == 0) return;
    min_bytes_ = std::min(min_bytes_, size_bytes);
    max_bytes_ = std::max(max_bytes_, size_bytes);
    alignment_bytes_ = std::min(alignment_bytes_, uint64_t{1} << std::countr_zero(size_bytes));
  }

  // Whether `range` may have bytes on both sides of one of the sizes.
  bool MayDivideRange(ByteRange range) const {
    const uint64_t size_bytes = std::max(min_bytes_, AlignUp(range.offset + 1, alignment_bytes_));
    return size_bytes <= max_bytes_ && size_bytes < range.end();
  }

 private:
  uint64_t min_bytes_ = UINT64_MAX;
  uint64_t max_bytes_ = 0;
  uint64_t alignment_bytes_ = kExtentAlignmentBytes;
};

}  // namespace cleat::cleatfs
