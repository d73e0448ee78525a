#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>

#include "base/byte_range.h"
#include "base/pooled_containers.h"

namespace cleat {

// For each byte, the latest write that covers it, while that write is incomplete.
//
// A write needs to depend only on these: each of them commits after the earlier writes that it
// overlaps, so the order of all overlapping writes follows by induction.
class LastWriterMap {
 public:
  using WriteList = absl::InlinedVector<uint64_t, 2>;

  // Assigns the non-empty `range` to `write`. Returns the writes that held a byte of it, sorted.
  WriteList Assign(ByteRange range, uint64_t write);
  // Removes the bytes that `write` still holds. `range` is the one passed to Assign.
  void Erase(ByteRange range, uint64_t write);
  bool IsEmpty() const { return segments_.empty(); }

 private:
  struct Segment {
    uint64_t offset;
    uint64_t write;
  };

  PooledMap<uint64_t, Segment> segments_;  // By end offset. They do not overlap.
};

}  // namespace cleat
