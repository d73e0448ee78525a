#include "client/admission_queue.h"

#include <algorithm>

#include "client/chunk_parts.h"

namespace cleat {

absl::btree_set<RequestId> AdmissionQueue::ListRequests(
    absl::FunctionRef<bool(uint64_t)> is_selected) const {
  absl::btree_set<RequestId> request_ids;
  for (const auto& [chunk_index, queue] : chunks_) {
    if (!is_selected(chunk_index)) continue;
    for (const auto& entry : queue.waiting) request_ids.insert(entry.first);
    for (const auto& entry : queue.deferred) request_ids.insert(entry.first);
  }
  return request_ids;
}

void AdmissionQueue::PushRequest(RequestId request_id, ByteRange range) {
  const auto parts = SplitIntoParts(range);
  requests_[request_id] = {range, parts.size()};
  for (const ChunkPart& part : parts) chunks_[part.chunk_index].waiting[request_id] = part.range;
}

void AdmissionQueue::RemoveRequest(RequestId request_id) {
  for (const ChunkPart& part : SplitIntoParts(requests_.at(request_id).range)) {
    ChunkQueue& queue = chunks_.at(part.chunk_index);
    queue.waiting.erase(request_id);
    if (const auto removed = queue.deferred.extract(request_id)) {
      for (const RequestId id : removed.mapped().dependents) {
        if (const auto dependent = queue.deferred.find(id); dependent != queue.deferred.end()) {
          queue.waiting[id] = dependent->second.range;
        }
      }
    }
    if (queue.waiting.empty() && queue.deferred.empty()) chunks_.erase(part.chunk_index);
  }
  requests_.erase(request_id);
}

std::optional<RequestId> AdmissionQueue::PopAdmissible(RoomCheck has_room) {
  while (true) {
    std::optional<RequestId> oldest_id;
    absl::InlinedVector<ChunkQueue*, 2> ready_queues;  // Those in which it has its turn.
    for (auto& [chunk_index, queue] : chunks_) {
      DeferDependents(queue);
      if (queue.waiting.empty()) continue;
      const RequestId request_id = queue.waiting.begin()->first;
      if ((oldest_id && *oldest_id < request_id) || !has_room(request_id, chunk_index)) continue;
      if (std::exchange(oldest_id, request_id) != request_id) ready_queues.clear();
      ready_queues.push_back(&queue);
    }
    if (!oldest_id) return std::nullopt;
    size_t& missing_turn_count = requests_.at(*oldest_id).missing_turn_count;
    missing_turn_count -= ready_queues.size();
    if (missing_turn_count == 0) {
      RemoveRequest(*oldest_id);
      return oldest_id;
    }
    for (ChunkQueue* queue : ready_queues) {
      queue->deferred[*oldest_id].range = queue->waiting.extract(*oldest_id).mapped();
    }
  }
}

void AdmissionQueue::DeferDependents(ChunkQueue& queue) {
  while (!queue.waiting.empty()) {
    const RequestId request_id = queue.waiting.begin()->first;
    const ByteRange range = queue.waiting.begin()->second;
    const auto blocker = std::find_if(
        std::make_reverse_iterator(queue.deferred.lower_bound(request_id)), queue.deferred.rend(),
        [range](const auto& entry) { return entry.second.range.Overlaps(range); });
    if (blocker == queue.deferred.rend()) return;
    blocker->second.dependents.push_back(request_id);
    queue.deferred[request_id].range = range;
    queue.waiting.erase(request_id);
  }
}

}  // namespace cleat
