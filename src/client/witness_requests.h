#pragma once

#include <absl/container/btree_map.h>

#include "base/ids.h"
#include "base/synchronization.h"

namespace cleat {

// The merges that wait for a writer's WitnessReport (M5). Not thread-safe.
class WitnessRequests {
 public:
  using EpochsByChunkIndex = absl::btree_map<uint64_t, Epoch>;

  void AddRequest(uint64_t chunk_index, Epoch epoch) {
    pending_[chunk_index] = epoch;
    const auto taken = taken_.find(chunk_index);
    if (taken != taken_.end() && taken->second == epoch) return;
    has_new_request_ = true;
    request_added_.NotifyAll();
  }

  bool HasRequests() const { return !pending_.empty(); }

  // Completes once there is a request that the last TakeRequests did not return.
  Task<> WaitForNewRequest() {
    if (!has_new_request_) co_await request_added_.Wait();
  }

  const EpochsByChunkIndex& TakeRequests() {
    has_new_request_ = false;
    taken_ = std::exchange(pending_, {});
    return taken_;
  }

 private:
  EpochsByChunkIndex pending_;
  EpochsByChunkIndex taken_;
  bool has_new_request_ = false;
  Condition request_added_;
};

}  // namespace cleat
