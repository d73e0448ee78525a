#pragma once

#include <cstddef>
#include <vector>

#include "base/byte_range.h"

namespace cleat {

// Returns the smallest range that contains the bytes of both.
ByteRange EncloseRanges(ByteRange first, ByteRange second);

// A set of bytes, for few ranges: a change takes time in proportion to their number.
class RangeSet {
 public:
  bool IsEmpty() const { return ranges_.empty(); }
  // Ascending, with a gap between any two.
  const std::vector<ByteRange>& GetRanges() const { return ranges_; }
  bool Contains(ByteRange range) const;
  bool Overlaps(ByteRange range) const;

  void Insert(ByteRange range);
  void Erase(ByteRange range);
  // Fills the smallest gaps until at most `max_range_count` ranges are left, which is not zero.
  void Coarsen(size_t max_range_count);

  bool operator==(const RangeSet&) const = default;

 private:
  std::vector<ByteRange> ranges_;
};

}  // namespace cleat
