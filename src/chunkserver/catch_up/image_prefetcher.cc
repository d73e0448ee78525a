#include "chunkserver/catch_up/image_prefetcher.h"

#include <algorithm>

#include "base/test_hooks.h"

namespace cleat {

Task<Result<ImagePrefetcher::Step>> ImagePrefetcher::ReadNext(Limits limits) {
  StartRequests(limits);
  CLEAT_CO_ASSIGN_OR_RETURN(Step step, co_await requests_.front().response);
  const ByteRange requested = requests_.front().range;
  const ByteRange examined = step.blocks.range;
  requests_.pop_front();
  if (examined.offset > requested.offset || examined.end() <= requested.offset) {
    co_return Status(StatusCode::kInvalidArgument, "the source sent another range");
  }
  if (examined.end() < requested.end()) {
    if (!requests_.empty()) CLEAT_COVER("copy_prefetch_discarded");
    requests_.clear();
    next_offset_ = examined.end();
  }
  // One empty step says little about the next, so the length grows by a bounded factor.
  const uint64_t expected_bytes = limits.max_read_bytes / 2;
  const uint64_t received_bytes =
      std::max<uint64_t>(step.blocks.encoded.size(), expected_bytes / 8);
  request_length_ = AlignUp(examined.length * expected_bytes / received_bytes, kBlockBytes);
  StartRequests(limits);
  co_return step;
}

void ImagePrefetcher::StartRequests(Limits limits) {
  while (requests_.size() < limits.depth && next_offset_ < kChunkBytes) {
    const uint64_t length = limits.depth == 1 ? kChunkBytes : request_length_;
    const ByteRange range = ByteRange{next_offset_, length}.Intersect({0, kChunkBytes});
    requests_.push_back({range, reader_(range, limits.max_read_bytes)});
    next_offset_ = range.end();
  }
}

}  // namespace cleat
