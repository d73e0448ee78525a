#include "controller/placement/primary_balancer.h"

#include <algorithm>

#include "base/test_hooks.h"
#include "controller/placement/chunk_rules.h"
#include "controller/placement/chunk_transitions.h"

namespace cleat {
namespace {

constexpr size_t kPrimaryAttemptsPerRound = 16'384;
constexpr size_t kMaxMovingChunks = 256;
// A node that has been slow regains its share of the primaries over this time.
constexpr Duration kRecoveryDuration = 1min;

// Below this many requests a second, a node's load does not affect latency.
constexpr int64_t kMinSignificantLoad = 1000;
constexpr int kOverloadedRoundsBeforeMove = 3;
constexpr int kMaxLoadMovesPerNode = 8;

// Includes the node's work as a backup, which no handover changes.
int64_t GetLoad(const NodeState& node) {
  const proto::NodeStats& stats = node.session.stats;
  return static_cast<int64_t>(stats.requests_per_second() +
                              stats.log_bytes_per_second() / kLoadBytesPerRequest);
}

bool IsBusy(const ChunkState& chunk) {
  return std::ranges::any_of(
      chunk.GetPrimary()->session.stats.busiest_chunks(), [&](const proto::ChunkLoad& load) {
        return ChunkId{{load.volume_id()}, load.chunk_index()} == chunk.record.chunk;
      });
}

bool IsPrimaryCountUneven(int64_t higher_count, int64_t lower_count, int64_t tolerance = 1) {
  return higher_count - lower_count > std::max(tolerance, higher_count / 8);
}

bool ReducesCountGap(const ChunkState& chunk, const NodeState& target, int64_t tolerance) {
  // Placement can leave a difference of two, which is not worth a handover in a new volume.
  return IsPrimaryCountUneven(chunk.GetPrimary()->usage.primary_count, target.usage.primary_count,
                              std::max<int64_t>(tolerance, chunk.record.epoch == 1 ? 2 : 1));
}

// A process that has released a chunk as too slow may not do so again for kUnusableMemberDuration.
bool CanBalanceTo(const ChunkState& chunk, uint8_t index, Instant now) {
  return CanSucceedPrimary(chunk, index) &&
         (index != chunk.stalled_primary_index ||
          chunk.nodes[index]->registered_at > chunk.primary_stalled_at ||
          now >= chunk.primary_stalled_at + kUnusableMemberDuration);
}

}  // namespace

bool PrimaryBalancer::BalanceCounts() {
  std::erase_if(moving_chunks_, [this](ChunkId id) {
    const ChunkState* chunk = context_.state.FindChunk(id);
    return chunk == nullptr || chunk->health != ChunkHealth::kHealthy ||
           chunk->record.HasLearner() || IsSettled(*chunk);
  });
  std::vector<NodeState*> sources;
  int64_t min_count = INT64_MAX;
  int64_t total_count = 0;
  for (NodeState* node : context_.state.GetNodes()) {
    if (!IsNodeStable(context_, *node) || node->chunks.empty()) continue;
    sources.push_back(node);
    min_count = std::min(min_count, node->usage.primary_count);
    total_count += node->usage.primary_count;
  }
  const int64_t node_count = std::ssize(sources);
  std::erase_if(sources, [&](const NodeState* node) {
    return !IsPrimaryCountUneven(node->usage.primary_count, min_count) || AwaitsPeer(*node);
  });
  // Any other move leaves a node that must pass a primary on, so it waits until none of these
  // remains.
  const auto crosses_mean = [&](const ChunkState& chunk, const NodeState& target) {
    return chunk.GetPrimary()->usage.primary_count * node_count > total_count &&
           target.usage.primary_count * node_count < total_count &&
           ReducesCountGap(chunk, target, 1);
  };
  const auto reduces_wide_gap = [](const ChunkState& chunk, const NodeState& target) {
    return ReducesCountGap(chunk, target, chunk.GetPrimary()->usage.primary_count / 6);
  };
  MoveIdlePrimaries(sources, crosses_mean);
  if (moving_chunks_.empty()) MoveIdlePrimaries(sources, reduces_wide_gap);
  return !moving_chunks_.empty();
}

void PrimaryBalancer::SpreadVolumes() {
  if (!moving_chunks_.empty()) return;  // Balancing the counts may spread the volumes too.
  for (const auto& [name, volume] : context_.state.GetVolumesByName()) {
    const int64_t limit = GetVolumePrimaryLimit(context_.state, volume->chunks.size());
    const int64_t tolerated_count = limit + std::max<int64_t>(limit / 3, 2);
    std::vector<NodeId> sources;
    for (const auto& [node_id, count] : volume->primary_counts) {
      if (count > tolerated_count && !AwaitsPeer(*context_.state.FindNode(node_id))) {
        sources.push_back(node_id);
      }
    }
    for (const NodeId source_id : sources) {
      const NodeState& source = *context_.state.FindNode(source_id);
      for (auto entry = source.chunks.lower_bound({volume->GetId(), 0});
           entry != source.chunks.end() && entry->first.volume == volume->GetId() &&
           volume->CountPrimaries(source_id) > tolerated_count;
           ++entry) {
        if (moving_chunks_.size() == kMaxMovingChunks) return;
        if (entry->second->GetPrimary() != &source) continue;
        MoveIdlePrimary(*entry->second, [](const auto&, const auto&) { return true; });
      }
    }
  }
}

void PrimaryBalancer::MoveIdlePrimaries(const std::vector<NodeState*>& sources,
                                        MoveFilter is_useful) {
  // The sources take turns. Otherwise the first ones would fill the targets that later ones need.
  const size_t first_index = context_.runtime.random();
  for (size_t turn = 0; turn < sources.size(); ++turn) {
    const NodeState& source = *sources[(first_index % sources.size() + turn) % sources.size()];
    const size_t attempt_count =
        std::min(source.chunks.size(), kPrimaryAttemptsPerRound / sources.size() + 1);
    const size_t max_count =
        std::min(moving_chunks_.size() + kMaxMovingChunks / sources.size() + 1, kMaxMovingChunks);
    for (size_t attempt = 0; attempt < attempt_count && moving_chunks_.size() < max_count;
         ++attempt) {
      ChunkState& chunk = cursors_.GetNextChunk(source);
      if (chunk.GetPrimary() == &source) MoveIdlePrimary(chunk, is_useful);
    }
  }
}

void PrimaryBalancer::MoveIdlePrimary(ChunkState& chunk, MoveFilter is_useful) {
  const VolumeState& volume = *context_.state.FindVolume(chunk.record.chunk.volume);
  std::optional<uint8_t> best_index;
  for (uint8_t index = 0; index < kReplicaCount; ++index) {
    const NodeState& target = *chunk.nodes[index];
    if (!is_useful(chunk, target) || !CanBalanceTo(chunk, index, context_.Now()) ||
        !AcceptsIdlePrimary(target, volume) ||
        (std::max(GetLoad(*chunk.GetPrimary()), GetLoad(target)) >= kMinSignificantLoad / 2 &&
         IsBusy(chunk))) {
      continue;
    }
    if (!best_index || target.usage.primary_count < chunk.nodes[*best_index]->usage.primary_count) {
      best_index = index;
    }
  }
  if (!best_index || !IsChunkMovable(context_, chunk)) return;
  CLEAT_COVER("primary_balanced_by_count");
  RequestHandover(context_, chunk, *best_index);
  moving_chunks_.push_back(chunk.record.chunk);
}

void PrimaryBalancer::BalanceLoad() {
  LoadChanges changes;
  for (const NodeState* source : context_.state.GetNodes()) {
    std::optional<LoadMove> move = FindLoadMove(*source, changes);
    int& round_count = overloaded_round_counts_[source->id];
    round_count = move ? round_count + 1 : 0;
    if (round_count < kOverloadedRoundsBeforeMove) continue;
    for (int count = 0; move && count < kMaxLoadMovesPerNode; ++count) {
      CLEAT_COVER("primary_balanced_by_load");
      changes[source->id] -= move->load;
      changes[move->chunk->nodes[move->successor_index]->id] += move->load;
      RequestHandover(context_, *move->chunk, move->successor_index);
      move = FindLoadMove(*source, changes);
    }
  }
  // Their reported loads are out of date until they are measured again.
  for (const auto& [node_id, change] : changes) overloaded_round_counts_[node_id] = 0;
}

std::optional<PrimaryBalancer::LoadMove> PrimaryBalancer::FindLoadMove(
    const NodeState& source, const LoadChanges& changes) const {
  const auto get_planned_load = [&](const NodeState& node) {
    const auto change = changes.find(node.id);
    return GetLoad(node) + (change == changes.end() ? 0 : change->second);
  };
  const int64_t source_load = get_planned_load(source);
  if (source_load < kMinSignificantLoad || !IsNodeStable(context_, source)) return std::nullopt;
  for (const proto::ChunkLoad& load : source.session.stats.busiest_chunks()) {
    ChunkState* chunk = context_.state.FindChunk({{load.volume_id()}, load.chunk_index()});
    if (chunk == nullptr || chunk->GetPrimary() != &source || !IsChunkMovable(context_, *chunk))
      continue;
    LoadMove move{.chunk = chunk, .load = static_cast<int64_t>(load.requests_per_second())};
    int64_t gap = 0;
    for (uint8_t index = 0; index < kReplicaCount; ++index) {
      const NodeState& target = *chunk->nodes[index];
      if (source_load - get_planned_load(target) > gap &&
          CanBalanceTo(*chunk, index, context_.Now()) && IsNodeStable(context_, target) &&
          GetRecoveryFraction(target) == 1) {
        gap = source_load - get_planned_load(target);
        move.successor_index = index;
      }
    }
    // The move closes a real part of a wide gap, and reverses at most a third of it.
    if (gap > source_load / 3 && 3 * move.load <= 2 * gap &&
        2 * int64_t{kBusiestChunkCount} * move.load >= gap) {
      return move;
    }
  }
  return std::nullopt;
}

bool PrimaryBalancer::AwaitsPeer(const NodeState& node) const {
  return std::ranges::any_of(node.peers, [this](const auto& entry) {
    const NodeState& peer = *context_.state.FindNode(entry.first);
    const ControllerOptions& options = context_.options;
    if (!peer.IsActive()) return false;
    if (peer.is_slow) return context_.Now() < peer.slowness.began_at + options.rebuild_delay;
    return context_.Now() < peer.liveness_changed_at +
                                (peer.is_up ? options.balance_interval : options.rebuild_delay);
  });
}

double PrimaryBalancer::GetRecoveryFraction(const NodeState& node) const {
  const Instant ended_at = node.slowness.ended_at;
  if (context_.Now() >= ended_at + kRecoveryDuration) return 1;
  return std::chrono::duration<double>(context_.Now() - ended_at) / kRecoveryDuration;
}

bool PrimaryBalancer::AcceptsIdlePrimary(const NodeState& node, const VolumeState& volume) const {
  const double fraction = GetRecoveryFraction(node);
  return IsNodeStable(context_, node) &&
         volume.CountPrimaries(node.id) <
             GetVolumePrimaryLimit(context_.state, volume.chunks.size()) &&
         (fraction == 1 || static_cast<double>(node.usage.primary_count * kReplicaCount) <
                               fraction * static_cast<double>(node.usage.replica_count));
}

}  // namespace cleat
