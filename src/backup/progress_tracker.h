#pragma once

#include "client/volume.h"

namespace cleat::backup {

// Times a transfer out on lack of progress. Under a volume's limits, one request of a window may
// wait for longer than its timeout. Not thread-safe.
class ProgressTracker {
 public:
  // Calls `repeat` after each timeout of `request` during which another request has succeeded.
  template <typename T, typename Repeat>
  Task<T> AwaitRequest(Task<T> request, Repeat repeat) {
    for (;; request = repeat()) {
      const uint64_t earlier_count = success_count_;
      T result = co_await request;
      if (result.ok()) ++success_count_;
      if (GetStatus(result).code() != StatusCode::kTimeout || success_count_ == earlier_count) {
        co_return result;
      }
    }
  }

  Task<Result<Buffer>> Read(Volume& volume, ByteRange range) {
    return AwaitRequest(volume.Read(range), [&volume, range] { return volume.Read(range); });
  }

 private:
  uint64_t success_count_ = 0;
};

}  // namespace cleat::backup
