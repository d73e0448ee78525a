#include "controller/placement/balancing_rules.h"

#include "controller/placement/chunk_rules.h"
#include "controller/placement/chunk_transitions.h"

namespace cleat {

bool IsNodeStable(const LeaderContext& context, const NodeState& node) {
  return node.HasRunningShards() && GetImpairment(node) == 0 &&
         context.Now() - node.liveness_changed_at >= context.options.balance_interval;
}

bool IsChunkUndisturbed(const LeaderContext& context, const ChunkState& chunk) {
  const auto& nodes = chunk.nodes;
  return IsSettled(chunk) && CanCommunicate(*nodes[0], *nodes[1]) &&
         CanCommunicate(*nodes[0], *nodes[2]) && CanCommunicate(*nodes[1], *nodes[2]) &&
         chunk.unusable_member_mask == 0 &&
         !context.state.FindVolume(chunk.record.chunk.volume)->is_being_deleted;
}

bool IsChunkMovable(const LeaderContext& context, const ChunkState& chunk) {
  return ComputeHealth(chunk) == ChunkHealth::kHealthy && IsChunkUndisturbed(context, chunk);
}

ChunkState& ChunkCursors::GetNextChunk(const NodeState& node) {
  ChunkId& last_chunk = last_chunks_[node.id];
  auto entry = node.chunks.upper_bound(last_chunk);
  if (entry == node.chunks.end()) entry = node.chunks.begin();
  last_chunk = entry->first;
  return *entry->second;
}

void ChunkCursors::SetOffset(const NodeState& node, uint64_t offset) {
  last_chunks_[node.id] =
      std::next(node.chunks.begin(), static_cast<ptrdiff_t>(offset % node.chunks.size()))->first;
}

}  // namespace cleat
