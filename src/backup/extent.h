#pragma once

#include "base/buffer.h"
#include "base/byte_range.h"
#include "base/units.h"

namespace cleat::backup {

inline constexpr uint64_t kMaxExtentDataBytes = kMiB;
// A batch of extents ends once it reaches either limit.
inline constexpr uint64_t kMaxBatchBytes = 16 * kMiB;
inline constexpr size_t kMaxBatchExtents = 256;

// A range of a volume, with its contents.
struct Extent {
  bool IsHole() const { return data.empty(); }

  ByteRange range;  // Not empty.
  Buffer data;      // Empty if the range reads as zeros.
};

}  // namespace cleat::backup
