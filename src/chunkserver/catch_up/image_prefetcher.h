#pragma once

#include <deque>

#include "base/callback.h"
#include "base/product_limits.h"
#include "base/status.h"
#include "base/synchronization.h"
#include "store/image_blocks.h"

namespace cleat {

// Reads the steps of a block copy in order of offset, several at a time. A source ends a step after
// a number of bytes, so its end offset is unknown in advance. Each request therefore covers a range
// that is predicted to hold half of that limit. If a step ends early, the later ones are repeated.
// The number of requests in progress grows whenever the caller has to wait for the source.
class ImagePrefetcher {
 public:
  struct Step {
    ImageBlocks blocks;
    Semaphore::Permit permit;  // Bounds the memory of steps that have not been written yet.
  };

  // Reads `range`, or as much of it as `max_read_bytes` allows.
  using Reader = Callback<Task<Result<Step>>(ByteRange range)>;

  ImagePrefetcher(uint64_t offset, uint64_t max_read_bytes, Reader reader)
      : reader_(std::move(reader)), expected_bytes_(max_read_bytes / 2), next_offset_(offset) {}

  bool IsFinished() const { return requests_.empty() && next_offset_ >= kChunkBytes; }
  // Returns the next step, with later ones in progress. Requires !IsFinished() and no earlier
  // failure.
  Task<Result<Step>> ReadNext();

 private:
  struct Request {
    ByteRange range;
    Task<Result<Step>> response;
  };

  void StartRequests();

  Reader reader_;
  uint64_t expected_bytes_;
  uint64_t next_offset_;  // The start of the next request.
  uint64_t request_length_ = kChunkBytes;
  uint64_t max_request_length_ = kChunkBytes;
  size_t depth_ = 1;
  std::deque<Request> requests_;
};

}  // namespace cleat
