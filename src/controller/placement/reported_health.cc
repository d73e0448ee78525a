#include "controller/placement/reported_health.h"

#include "controller/placement/chunk_rules.h"

namespace cleat {
namespace {

// The new primary has reported its followers by then.
constexpr Duration kHandoverReportTimeout = 3s;

// Returns the best health that the chunk can have once its new primary serves.
ChunkHealth PredictHealth(const ChunkState& chunk) {
  const NodeState& primary = *chunk.plan.primary;
  size_t reachable_count = 0;
  for (uint8_t index = 0; index < kReplicaCount; ++index) {
    if (IsReplicaOnline(chunk, index) && CanCommunicate(primary, *chunk.nodes[index]))
      ++reachable_count;
  }
  if (!primary.HasRunningShards() || reachable_count < kQuorumSize)
    return ChunkHealth::kUnavailable;
  return reachable_count == kReplicaCount ? ChunkHealth::kHealthy : ChunkHealth::kDegraded;
}

}  // namespace

bool UpdateReportedHealth(ClusterState& state, ChunkState& chunk, Instant now) {
  const ChunkHealth health = ComputeHealth(chunk);
  ChunkHealth reported_health = health;
  const bool is_handover = chunk.record.successor_index != kNoIndex || chunk.is_granted_in_advance;
  chunk.is_granted_in_advance &= chunk.has_pending_write;
  if (health <= chunk.health || health > ChunkHealth::kUnavailable) {
    chunk.handover_deadline = Instant::min();
  } else if (chunk.handover_deadline == Instant::min() && is_handover) {
    chunk.handover_deadline = now + kHandoverReportTimeout;
  }
  if (now < chunk.handover_deadline && health != ChunkHealth::kDamaged &&
      !(health == ChunkHealth::kDegraded && chunk.damage_level != proto::NO_DAMAGE)) {
    reported_health = std::min(health, std::max(chunk.health, PredictHealth(chunk)));
  }
  state.SetHealth(chunk, reported_health);
  return reported_health != health;
}

}  // namespace cleat
