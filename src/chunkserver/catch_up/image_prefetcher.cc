#include "chunkserver/catch_up/image_prefetcher.h"

#include <algorithm>

#include "base/test_hooks.h"
#include "base/tuning.h"

namespace cleat {

Task<Result<ImagePrefetcher::Step>> ImagePrefetcher::ReadNext() {
  StartRequests();
  if (!requests_.front().response.IsDone()) depth_ = std::min(depth_ + 1, kUrgentDepth);
  CLEAT_CO_ASSIGN_OR_RETURN(Step step, co_await requests_.front().response);
  const ByteRange requested = requests_.front().range;
  const ByteRange examined = step.blocks.range;
  requests_.pop_front();
  if (examined.offset != requested.offset || examined.empty() || examined.end() > requested.end()) {
    co_return Status(StatusCode::kInvalidArgument, "the source sent another range");
  }
  const bool has_ended_early = examined.end() < requested.end();
  if (has_ended_early) {
    if (!requests_.empty()) CLEAT_COVER("copy_prefetch_discarded");
    requests_.clear();
    next_offset_ = examined.end();
    depth_ = std::max<size_t>(depth_ / 2, 1);
  }
  // One empty step says little about the next, so the length grows by a bounded factor.
  const uint64_t received_bytes =
      std::max<uint64_t>(step.blocks.encoded.size(), expected_bytes_ / 8);
  // A step that ends early with few bytes has reached the source's limit of time or of table pages.
  if (has_ended_early && received_bytes < expected_bytes_) {
    max_request_length_ = examined.length / 2;
  } else {
    max_request_length_ = std::min(max_request_length_ + max_request_length_ / 8, kChunkBytes);
  }
  request_length_ =
      AlignUp(std::min(examined.length * expected_bytes_ / received_bytes, max_request_length_),
              kBlockBytes);
  StartRequests();
  co_return step;
}

void ImagePrefetcher::StartRequests() {
  while (requests_.size() < depth_ && next_offset_ < kChunkBytes) {
    const ByteRange range = ByteRange{next_offset_, request_length_}.Intersect({0, kChunkBytes});
    requests_.push_back({range, reader_(range)});
    next_offset_ = range.end();
  }
}

}  // namespace cleat
