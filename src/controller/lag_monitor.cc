#include "controller/lag_monitor.h"

#include "base/test_hooks.h"
#include "controller/chunk_rules.h"

namespace cleat {
namespace {

// By then the NodeMonitor knows whether the node or its whole rack is down, and applies its rules.
constexpr Duration kOverdueMargin = 5s;
// A copy gives up its slots after this long without progress, with and without a known cause.
constexpr Duration kBlockedCopyTimeout = 5s;
constexpr Duration kStalledCopyTimeout = 60s;

// Returns a member that is not in sync, `preferred` if possible.
std::optional<uint8_t> FindLaggingMember(const ChunkState& chunk, ReplicaId preferred) {
  std::optional<uint8_t> lagging;
  for (uint8_t index = 0; index < kReplicaCount; ++index) {
    if (IsReplicaInSync(chunk, index)) continue;
    if (!lagging || chunk.record.replicas[index].id == preferred) lagging = index;
  }
  return lagging;
}

}  // namespace

void LagMonitor::UpdateLag(ChunkState& chunk) {
  const bool may_lag = chunk.record.HasLearner() || chunk.health == ChunkHealth::kDegraded ||
                       chunk.health == ChunkHealth::kDamaged;
  if (chunk.record.is_unverified || (!chunk.lag && !may_lag)) return;
  if (!chunk.lag) chunk.lag = std::make_unique<ChunkLag>();
  if (IsServing(chunk)) UpdateMember(chunk, *chunk.lag);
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
  if (lag.member_id != previous_id) lag.member_deadline = now + delay;
  lag.member_deadline = std::max(lag.member_deadline, chunk.nodes[*index]->rack_down_at + delay);
  lag.is_member_overdue = now >= lag.member_deadline;
  if (!lag.is_member_overdue) deadlines_.emplace(lag.member_deadline, chunk.record.chunk);
}

void LagMonitor::UpdateLearner(const ChunkState& chunk, ChunkLag::Learner& learner) const {
  const Instant now = context_.Now();
  const NodeState& node = *chunk.nodes[kLearnerIndex];
  if (const ReplicaId id = chunk.record.replicas[kLearnerIndex].id; learner.id != id) {
    learner = {.id = id, .progress_time = now};
  }
  for (const proto::CopyReport& copy : node.session.stats.copies()) {
    if (ChunkId{{copy.volume_id()}, copy.chunk_index()} == chunk.record.chunk &&
        std::exchange(learner.next_offset, copy.next_offset()) != copy.next_offset()) {
      learner.progress_time = now;
      learner.failure_time.reset();
    }
  }
  const bool is_in_sync = IsReplicaInSync(chunk, kLearnerIndex);
  if (is_in_sync) {
    learner.failure_time.reset();
  } else if (!node.IsWorking() && !learner.failure_time) {
    learner.failure_time = now;
  }
  const bool is_blocked = is_in_sync || !node.IsWorking() || !IsServing(chunk);
  learner.is_stalled =
      now - learner.progress_time >= (is_blocked ? kBlockedCopyTimeout : kStalledCopyTimeout);
  if (learner.is_stalled) CLEAT_COVER("stalled_copy_gave_up_slots");
}

}  // namespace cleat
