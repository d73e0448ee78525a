#pragma once

#include <vector>

#include "base/byte_range.h"
#include "cli/bench/workload.h"

namespace cleat::bench {

// Identifies a volume that holds only benchmark data. It covers the offsets at which partition
// tables and common file systems store their superblocks, so formatting the volume removes it.
inline constexpr ByteRange kMarkerRange{0, 128 * kKiB};

// The ranges of one volume that a workload uses. None overlaps another or kMarkerRange.
struct Layout {
  ByteRange log;                // In chunk 0. Empty if no stream uses it.
  std::vector<ByteRange> data;  // One in each of the first chunks. Empty if no stream uses them.

  std::vector<ByteRange> GetAllRanges() const;
};

// Gives the volume its equal part of the working set, spread over as many chunks as possible.
Result<Layout> PlanLayout(const Workload& workload, size_t volume_count, uint64_t volume_bytes);
ByteRange GetLogRange(const Workload& workload);

}  // namespace cleat::bench
