#pragma once

#include "base/byte_range.h"
#include "base/check.h"
#include "base/pooled_containers.h"

namespace cleat {

// The byte ranges of a chunk's uncommitted records. They never overlap (W2), which is why records
// can commit and be applied in any order.
class InFlightWindow {
 public:
  bool Overlaps(ByteRange range) const {
    const auto next = begin_by_end_.upper_bound(range.offset);
    return next != begin_by_end_.end() && next->second < range.end();
  }

  void Insert(ByteRange range) {
    CLEAT_CHECK(!range.empty() && !Overlaps(range));
    begin_by_end_.emplace(range.end(), range.offset);
  }

  void Erase(ByteRange range) {
    const size_t erased_count = begin_by_end_.erase(range.end());
    CLEAT_CHECK(erased_count == 1);
  }

 private:
  PooledMap<uint64_t, uint64_t> begin_by_end_;
};

}  // namespace cleat
