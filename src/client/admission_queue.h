#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <map>
#include <optional>
#include <vector>

#include "base/byte_range.h"
#include "base/ids.h"

namespace cleat {

// The writes and discards of a volume that wait for its RequestBudget. A request needs a turn in
// each of its chunks, which give turns in the order of the IDs. While it waits for one chunk, it
// blocks only the requests that overlap it in the others. Not thread-safe.
class AdmissionQueue {
 public:
  using RoomCheck = absl::FunctionRef<bool(RequestId, uint64_t chunk_index)>;

  bool HasRequests(uint64_t chunk_index) const { return chunks_.contains(chunk_index); }
  // Returns the requests of the chunks for which `is_selected` returns true.
  absl::btree_set<RequestId> ListRequests(
      absl::FunctionRef<bool(uint64_t chunk_index)> is_selected) const;

  // `request_id` exceeds every earlier one, and `range` is not empty.
  void PushRequest(RequestId request_id, ByteRange range);
  void RemoveRequest(RequestId request_id);
  // Removes and returns a request that has had all its turns, and overlaps no earlier one.
  std::optional<RequestId> PopAdmissible(RoomCheck has_room);

 private:
  struct Request {
    ByteRange range;
    size_t missing_turn_count = 0;
  };

  struct DeferredRequest {
    ByteRange range;
    std::vector<RequestId> dependents;  // They return to `waiting` when this one is removed.
  };

  struct ChunkQueue {
    absl::btree_map<RequestId, ByteRange> waiting;
    // The requests that have had their turn here, or have had to wait for an overlapping one.
    absl::btree_map<RequestId, DeferredRequest> deferred;
  };

  // Afterwards the first waiting request overlaps no earlier request.
  static void DeferDependents(ChunkQueue& queue);

  absl::btree_map<RequestId, Request> requests_;
  std::map<uint64_t, ChunkQueue> chunks_;  // None is empty.
};

}  // namespace cleat
