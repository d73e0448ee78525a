#pragma once

#include <deque>

#include "base/callback.h"
#include "base/product_limits.h"
#include "base/synchronization.h"
#include "store/stored_replica.h"

namespace cleat {

// Reads the steps of a block copy in order of offset, several at a time. A source ends a step after
// a number of bytes, so its end offset is unknown in advance. Each request therefore covers a range
// that is predicted to hold half of that limit. If a step ends early, the later ones are repeated.
class ImagePrefetcher {
 public:
  struct Step {
    ImageBlocks blocks;
    Semaphore::Permit permit;  // Bounds the memory of steps that have not been written yet.
  };

  struct Limits {
    uint32_t max_read_bytes = 0;
    size_t depth = 1;  // With 1, each request covers the rest of the chunk.
  };

  using Reader = Callback<Task<Result<Step>>(ByteRange range, uint32_t max_read_bytes)>;

  ImagePrefetcher(uint64_t offset, Reader reader)
      : reader_(std::move(reader)), next_offset_(offset) {}

  bool IsFinished() const { return requests_.empty() && next_offset_ >= kChunkBytes; }
  // Returns the next step, with later ones in progress. Requires !IsFinished() and no earlier
  // failure.
  Task<Result<Step>> ReadNext(Limits limits);

 private:
  struct Request {
    ByteRange range;
    Task<Result<Step>> response;
  };

  void StartRequests(Limits limits);

  Reader reader_;
  uint64_t next_offset_;  // Of the next request.
  uint64_t request_length_ = kChunkBytes;
  std::deque<Request> requests_;
};

}  // namespace cleat
