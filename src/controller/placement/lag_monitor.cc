#include "controller/placement/lag_monitor.h"

#include "base/test_hooks.h"
#include "controller/placement/chunk_rules.h"

namespace cleat {
namespace {

// By then the NodeMonitor knows whether the node or its whole rack is down, and applies its rules.
constexpr Duration kOverdueMargin = 5s;
// A copy gives up its slots after this long without progress, if the cause is known.
constexpr Duration kBlockedCopyTimeout = 5s;

// Returns a member that is not in sync, `preferred` if possible.
std::optional<uint8_t> FindLaggingMember(const ChunkState& chunk, ReplicaId preferred) {
  std::optional<uint8_t> lagging;
  for (uint8_t index = 0; index < kReplicaCount; ++index) {
    if (IsReplicaInSync(chunk, index)) continue;
    if (!lagging || chunk.record.replicas[index].id == preferred) lagging = index;
  }
  return lagging;
}

// Returns whether the copy to `node` has advanced.
bool UpdateProgress(const ChunkState& chunk, const NodeState& node, Instant now,
                    ChunkLag::Progress& progress) {
  bool has_advanced = false;
  for (const proto::CopyReport& copy : node.session.stats.copies()) {
    if (ChunkId{{copy.volume_id()}, copy.chunk_index()} != chunk.record.chunk) continue;
    has_advanced = std::exchange(progress.next_offset, copy.next_offset()) != copy.next_offset();
    if (copy.is_rate_limited() && node.is_up) progress.blocked_at = now;
  }
  if (has_advanced) progress.advanced_at = now;
  // An earlier release, which has no summary, may not report its copies.
  if (!IsServing(chunk) || (node.is_up && !node.session.stats.has_summary_digest())) {
    progress.blocked_at = now;
  }
  progress.idle_duration = now - std::max(progress.advanced_at, progress.blocked_at);
  return has_advanced;
}

}  // namespace

void LagMonitor::UpdateLag(ChunkState& chunk) {
  const bool may_lag = chunk.record.HasLearner() || chunk.health == ChunkHealth::kDegraded ||
                       chunk.health == ChunkHealth::kDamaged;
  if (chunk.record.is_unverified || (!chunk.lag && !may_lag)) return;
  if (!chunk.lag) chunk.lag = std::make_unique<ChunkLag>();
  if (IsServing(chunk)) {
    UpdateMember(chunk, *chunk.lag);
  } else {
    chunk.lag->member_progress.blocked_at = context_.Now();
  }
  if (chunk.record.HasLearner()) {
    UpdateLearner(chunk, chunk.lag->learner);
    context_.state.UpdateCopyCost(chunk);
  } else if (chunk.lag->member_id) {
    chunk.lag->learner = {};
  } else {
    chunk.lag.reset();
  }
}

void LagMonitor::QueueOverdueChunks() {
  while (!deadlines_.empty() && deadlines_.begin()->first <= context_.Now()) {
    const ChunkId id = deadlines_.extract(deadlines_.begin()).value().second;
    if (ChunkState* chunk = context_.state.FindChunk(id)) context_.state.QueueForReview(*chunk);
  }
}

void LagMonitor::UpdateMember(const ChunkState& chunk, ChunkLag& lag) {
  deadlines_.erase({lag.member_deadline, chunk.record.chunk});
  const std::optional<uint8_t> index = FindLaggingMember(chunk, lag.member_id);
  const ReplicaId previous_id =
      std::exchange(lag.member_id, index ? chunk.record.replicas[*index].id : ReplicaId());
  if (!index) return;
  const Instant now = context_.Now();
  const Duration delay = context_.options.rebuild_delay + kOverdueMargin;
  if (lag.member_id != previous_id) {
    lag.member_deadline = now + delay;
    lag.is_member_overdue = false;
  }
  // Only from then on is the chunk reviewed often enough to see the progress.
  if (!lag.is_member_overdue) lag.member_progress = {.advanced_at = now, .blocked_at = now};
  UpdateProgress(chunk, *chunk.nodes[*index], now, lag.member_progress);
  lag.member_deadline = std::max(lag.member_deadline, chunk.nodes[*index]->rack_down_at + delay);
  lag.is_member_overdue = now >= lag.member_deadline;
  if (!lag.is_member_overdue) deadlines_.emplace(lag.member_deadline, chunk.record.chunk);
}

void LagMonitor::UpdateLearner(const ChunkState& chunk, ChunkLag::Learner& learner) const {
  const Instant now = context_.Now();
  const NodeState& node = *chunk.nodes[kLearnerIndex];
  if (const ReplicaId id = chunk.record.replicas[kLearnerIndex].id; learner.id != id) {
    learner = {.id = id, .progress = {.advanced_at = now, .blocked_at = now}};
  }
  const bool is_in_sync = IsReplicaInSync(chunk, kLearnerIndex);
  if (is_in_sync && HasSavedLearner(chunk, kLearnerIndex)) learner.progress.blocked_at = now;
  const bool has_advanced = UpdateProgress(chunk, node, now, learner.progress);
  if (is_in_sync || has_advanced) {
    learner.failure_time.reset();
  } else if (!node.IsWorking() && !learner.failure_time) {
    learner.failure_time = now;
  }
  const bool is_blocked = is_in_sync || !node.IsWorking() || !IsServing(chunk);
  learner.is_stalled = now - learner.progress.advanced_at >=
                       (is_blocked ? kBlockedCopyTimeout : kStalledCopyTimeout);
  if (learner.is_stalled) CLEAT_COVER("stalled_copy_gave_up_slots");
}

}  // namespace cleat
