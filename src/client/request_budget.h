#pragma once

#include <absl/container/flat_hash_map.h>

#include "client/volume.h"

namespace cleat {

// Bounds the outstanding requests of a volume. Beyond a limit, a chunk may still use an eighth of
// what is left of twice that limit, so stalled chunks do not exclude the others. Not thread-safe.
class RequestBudget {
 public:
  struct Usage {
    uint64_t request_count = 0;
    uint64_t byte_count = 0;
  };

  const Usage& GetTotal() const { return total_; }
  bool HasRoomForRequest(uint64_t chunk_index, uint64_t limit = kMaxOutstandingRequests) const {
    return HasRoom(chunk_index, &Usage::request_count, 1, limit);
  }
  bool HasRoomForBytes(uint64_t chunk_index, uint64_t byte_count) const {
    return HasRoom(chunk_index, &Usage::byte_count, byte_count, kMaxOutstandingBytes);
  }

  void AddUsage(uint64_t chunk_index, Usage usage) {
    for (Usage* sum : {&chunks_[chunk_index], &total_}) {
      sum->request_count += usage.request_count;
      sum->byte_count += usage.byte_count;
    }
  }
  void RemoveUsage(uint64_t chunk_index, Usage usage) {
    AddUsage(chunk_index, {-usage.request_count, -usage.byte_count});
  }

 private:
  bool HasRoom(uint64_t chunk_index, uint64_t Usage::* member, uint64_t amount,
               uint64_t limit) const {
    if (total_.*member + amount <= limit) return true;
    const auto chunk = chunks_.find(chunk_index);
    return total_.*member + (chunk == chunks_.end() ? 0 : 8 * chunk->second.*member) < 2 * limit;
  }

  Usage total_;
  absl::flat_hash_map<uint64_t, Usage> chunks_;  // Never iterated.
};

}  // namespace cleat
