#pragma once

#include <algorithm>
#include <cstdint>

namespace cleat {

// The bytes from `offset` up to, but not including, `offset + length`.
struct ByteRange {
  uint64_t offset = 0;
  uint64_t length = 0;

  static constexpr ByteRange FromBounds(uint64_t begin, uint64_t end) {
    return {begin, end > begin ? end - begin : 0};
  }

  constexpr uint64_t end() const { return offset + length; }
  constexpr bool empty() const { return length == 0; }
  constexpr ByteRange Intersect(ByteRange other) const {
    return FromBounds(std::max(offset, other.offset), std::min(end(), other.end()));
  }
  constexpr bool Overlaps(ByteRange other) const { return !Intersect(other).empty(); }
  // Safe on untrusted values: the sum of offset and length may overflow.
  constexpr bool FitsWithin(uint64_t size) const {
    return offset <= size && length <= size - offset;
  }

  bool operator==(const ByteRange&) const = default;
};

// The start of a range, up to where it changes between a hole and possible data.
struct LeadingRun {
  uint64_t length = 0;
  bool is_hole = false;  // If so, it reads as zeros. If not, it may.
};

}  // namespace cleat
