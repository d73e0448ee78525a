#pragma once

// A span is the range of a chunk that one table page describes. Code outside this directory knows
// nothing else of the table's geometry.

#include <bitset>
#include <cstdint>

#include "base/byte_range.h"
#include "store/image/block_table.h"

namespace cleat {

constexpr ByteRange GetTableSpan(uint64_t offset) {
  return {AlignDown(offset, kTablePageSpanBytes), kTablePageSpanBytes};
}

class TableSpanSet {
 public:
  // Adds each span that `range` overlaps.
  void Insert(ByteRange range) {
    for (uint64_t index = range.offset / kTablePageSpanBytes;
         index * kTablePageSpanBytes < range.end(); ++index) {
      pages_.set(index);
    }
  }
  bool Contains(uint64_t offset) const { return pages_[offset / kTablePageSpanBytes]; }
  // By page index.
  const std::bitset<kTablePageCount>& GetPages() const { return pages_; }

 private:
  std::bitset<kTablePageCount> pages_;
};

}  // namespace cleat
