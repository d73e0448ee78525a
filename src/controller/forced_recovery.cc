#include "controller/forced_recovery.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "controller/chunk_rules.h"
#include "controller/chunk_transitions.h"
#include "controller/volume_service.h"

namespace cleat {
namespace {

// A stopped node may be about to start on the disk that has the replica.
bool IsMemberLostForGood(const ChunkState& chunk, uint8_t index) {
  const NodeState& node = *chunk.nodes[index];
  return IsDeclaredLost(node) ||
         (node.is_up && !node.is_being_replaced && !IsReplicaIntact(chunk, index));
}

// Returns the index of the chunk's only member that is not lost for good.
std::optional<uint8_t> FindSoleSurvivor(const ChunkState& chunk) {
  if (!chunk.IsStored() || chunk.record.is_unverified) return std::nullopt;
  std::optional<uint8_t> survivor;
  for (uint8_t index = 0; index < kReplicaCount; ++index) {
    if (IsMemberLostForGood(chunk, index)) continue;
    if (survivor) return std::nullopt;
    survivor = index;
  }
  if (survivor && !IsReplicaIntact(chunk, *survivor)) return std::nullopt;
  // A new replica of an unfinished forced recovery has no data.
  if (survivor && chunk.record.IsForcedRecovery() && *survivor != chunk.record.GetSurvivorIndex()) {
    return std::nullopt;
  }
  return survivor;
}

Status RecoverChunk(LeaderContext& context, ChunkState& chunk, uint8_t survivor_index) {
  NodeState& survivor = *chunk.nodes[survivor_index];
  if (!survivor.HasRunningShards()) {
    return {StatusCode::kConflict, "start node {}, which has the last replica of chunk {}",
            survivor.record.name(), chunk.record.chunk.index};
  }
  if (chunk.has_pending_write ||
      (GetGrantStatus(chunk) == GrantStatus::kHeld && chunk.GetPrimary() != &survivor)) {
    return {StatusCode::kUnavailable, "waiting for the epoch of chunk {} to end",
            chunk.record.chunk.index};
  }
  const std::optional<Copyset> copyset = SelectNewCopyset(context.state, survivor);
  if (!copyset) {
    return {StatusCode::kConflict,
            "chunk {} needs two nodes on racks other than {}; add them first",
            chunk.record.chunk.index, survivor.record.rack()};
  }
  spdlog::warn("forcing the recovery of chunk {} from node {}: acknowledged writes may be lost",
               chunk.record.chunk, survivor.record.name());
  ReplaceLostMembers(context, chunk, survivor_index, *copyset);
  return {};
}

// With no `chunk_indexes`, only lists the chunks.
Result<proto::ForcedRecoveryPlan> RecoverChunks(LeaderContext& context, VolumeState& volume,
                                                const proto::ForceRecoveryRequest& request) {
  const absl::btree_set<uint64_t> accepted(request.chunk_indexes().begin(),
                                           request.chunk_indexes().end());
  proto::ForcedRecoveryPlan plan;
  plan.set_volume_id(volume.record.volume_id());
  for (ChunkState& chunk : volume.chunks) {
    const std::optional<uint8_t> survivor_index = FindSoleSurvivor(chunk);
    if (!survivor_index) continue;
    if (accepted.contains(chunk.record.chunk.index)) {
      CLEAT_RETURN_IF_ERROR(RecoverChunk(context, chunk, *survivor_index));
    }
    proto::ForcedRecoveryPlan::Chunk& entry = *plan.add_chunks();
    entry.set_index(chunk.record.chunk.index);
    entry.set_source(chunk.nodes[*survivor_index]->record.name());
  }
  return plan;
}

}  // namespace

Task<Result<proto::ForcedRecoveryPlan>> ForceRecovery(LeaderContext& context,
                                                      proto::ForceRecoveryRequest request) {
  // A new leader has not heard yet which of the removed nodes still run.
  if (context.Now() < context.inherited_lease_expiry) {
    co_await Sleep(context.runtime.clock, context.inherited_lease_expiry - context.Now());
  }
  CLEAT_CO_ASSIGN_OR_RETURN(VolumeState * volume, FindWritableVolume(context, request.name()));
  const VolumeId id = volume->GetId();
  if (!request.chunk_indexes().empty() && request.volume_id() != id.value) {
    co_return Status(StatusCode::kConflict, "volume {} has ID {}, not {}", request.name(), id,
                     request.volume_id());
  }
  Result<proto::ForcedRecoveryPlan> plan = RecoverChunks(context, *volume, request);
  for (; volume != nullptr && volume->pending_chunk_write_count > 0;
       volume = context.state.FindVolume(id)) {
    co_await context.transactions.WaitForCommit();
  }
  co_return plan;
}

}  // namespace cleat
