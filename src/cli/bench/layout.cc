#include "cli/bench/layout.h"

#include <algorithm>

#include "base/parse.h"
#include "base/product_limits.h"

namespace cleat::bench {
namespace {

constexpr uint64_t kRegionAlignmentBytes = 2 * kMiB;
constexpr uint64_t kMinBytesPerChunk = 8 * kMiB;

}  // namespace

std::vector<ByteRange> Layout::GetAllRanges() const {
  std::vector<ByteRange> ranges = data;
  if (!log.empty()) ranges.push_back(log);
  return ranges;
}

ByteRange GetLogRange(const Workload& workload) {
  const bool uses_log = workload.GetMaxRequestBytes(Region::kLog) > 0;
  return {kRegionAlignmentBytes, uses_log ? workload.log_bytes : 0};
}

Result<Layout> PlanLayout(const Workload& workload, size_t volume_count, uint64_t volume_bytes) {
  Layout layout;
  layout.log = GetLogRange(workload);
  const uint64_t request_bytes = workload.GetMaxRequestBytes(Region::kData);
  if (request_bytes == 0) return layout;

  const uint64_t data_bytes = workload.working_set_bytes / volume_count;
  if (data_bytes < request_bytes) {
    return Status(StatusCode::kInvalidArgument,
                  "working set {} over {} volumes is less than one request of {} per volume",
                  FormatSize(workload.working_set_bytes), volume_count, FormatSize(request_bytes));
  }
  const uint64_t chunk_count = std::max<uint64_t>(
      1, std::min({volume_bytes / kChunkBytes, uint64_t{workload.max_chunk_count},
                   data_bytes / std::max(kMinBytesPerChunk, request_bytes)}));
  const uint64_t offset_in_chunk = AlignUp(layout.log.end(), kRegionAlignmentBytes);
  const uint64_t capacity_bytes = chunk_count * (kChunkBytes - offset_in_chunk);
  if (data_bytes > capacity_bytes) {
    return Status(StatusCode::kOutOfRange,
                  "the volume's part of the working set is {}, but its {} usable chunks hold {}",
                  FormatSize(data_bytes), chunk_count, FormatSize(capacity_bytes));
  }
  for (uint64_t index = 0; index < chunk_count; ++index) {
    layout.data.push_back({index * kChunkBytes + offset_in_chunk, data_bytes / chunk_count});
  }
  return layout;
}

}  // namespace cleat::bench
