#include "controller/placement/balancer.h"

#include <algorithm>

#include "base/test_hooks.h"
#include "controller/placement/chunk_rules.h"
#include "controller/placement/chunk_transitions.h"

namespace cleat {
namespace {

// While there is work, rounds follow each other at this interval.
constexpr Duration kActiveInterval = 200ms;

constexpr size_t kReplicaAttemptsPerRound = 256;
constexpr double kFillTolerance = 1.1;
constexpr uint64_t kMinAvailablePercent = 15;

constexpr size_t kPrimaryAttemptsPerRound = 16'384;
constexpr size_t kMaxHandoversPerRound = 256;

// Below this many requests a second, a node's load does not affect latency.
constexpr int64_t kMinSignificantLoad = 1000;
constexpr int kOverloadedRoundsBeforeMove = 3;

int64_t GetLoad(const NodeState& node) {
  return static_cast<int64_t>(node.session.stats.requests_per_second());
}

bool IsBusy(const ChunkState& chunk) {
  return std::ranges::any_of(
      chunk.GetPrimary()->session.stats.busiest_chunks(), [&](const proto::ChunkLoad& load) {
        return ChunkId{{load.volume_id()}, load.chunk_index()} == chunk.record.chunk;
      });
}

bool HasRoomFor(const NodeState& node, const ChunkState& chunk) {
  const proto::NodeStats& stats = node.session.stats;
  return stats.available_bytes() >
         chunk.allocated_bytes + stats.total_bytes() / 100 * kMinAvailablePercent;
}

bool IsPrimaryCountUneven(int64_t higher_count, int64_t lower_count, int64_t tolerance = 1) {
  return higher_count - lower_count > std::max(tolerance, higher_count / 8);
}

}  // namespace

Balancer::Balancer(LeaderContext& context) : context_(context), runner_(Run()) {}

Task<> Balancer::Run() {
  const Duration interval = context_.options.balance_interval;
  Instant next_load_round = context_.Now() + interval;
  for (bool is_active = false;;) {
    co_await Sleep(context_.runtime.clock,
                   is_active ? std::min(kActiveInterval, interval) : interval);
    if (!context_.CanChangeMetadata()) continue;
    if (context_.Now() >= next_load_round) {
      next_load_round = context_.Now() + interval;
      BalancePrimaryLoad();
    }
    is_active = BalanceReplicas();
    is_active |= BalancePrimaryCounts();
  }
}

bool Balancer::BalanceReplicas() {
  std::vector<NodeState*> sources;
  double min_fill = std::numeric_limits<double>::max();
  bool is_copying = false;
  for (NodeState* node : context_.state.GetNodes()) {
    // Repairs get the copy slots first.
    if (std::ranges::any_of(node->repair_queues, [](auto& queue) { return !queue.empty(); })) {
      return false;
    }
    if (!IsStable(*node)) continue;
    if (!node->chunks.empty()) sources.push_back(node);
    if (AcceptsReplicas(*node) && !node->IsUnreachable())
      min_fill = std::min(min_fill, GetFillRatio(*node));
    is_copying |= node->usage.incoming_copy_cost > 0;
  }
  std::erase_if(sources, [&](const NodeState* node) {
    return GetFillRatio(*node) / kFillTolerance <= min_fill;
  });
  if (sources.empty()) return false;
  bool has_moved = false;
  for (size_t attempt = 0; attempt < kReplicaAttemptsPerRound; ++attempt) {
    // The fuller of two: the fullest alone may have no replica that its rack allows to move.
    NodeState* source = sources[context_.runtime.random() % sources.size()];
    NodeState* other = sources[context_.runtime.random() % sources.size()];
    if (GetFillRatio(*other) > GetFillRatio(*source)) source = other;
    has_moved |= MoveReplica(AdvanceCursor(*source), *source);
  }
  return has_moved || is_copying;
}

bool Balancer::MoveReplica(ChunkState& chunk, NodeState& source) {
  if (!IsMovable(chunk) ||
      chunk.GetPrimary()->usage.outgoing_copy_cost + GetCopyCost(chunk) > kCopySlotCost) {
    return false;
  }
  const auto index =
      static_cast<uint8_t>(std::ranges::find(chunk.nodes, &source) - chunk.nodes.begin());
  const ReplacementTarget target = SelectReplacement(context_.state, chunk, index, kCopySlotCost);
  if (target.node == nullptr || target.is_busy || target.node->IsUnreachable() ||
      !IsStable(*target.node) || !HasRoomFor(*target.node, chunk)) {
    return false;
  }
  const int64_t weight = GetReplicaWeight(chunk);
  if (GetFillRatio(source) <= kFillTolerance * GetFillRatio(*target.node) ||
      GetFillRatio(source, -weight) < GetFillRatio(*target.node, weight)) {
    return false;
  }
  CLEAT_COVER("replica_balanced");
  AddLearner(context_, chunk, index, *target.node, true);
  return true;
}

bool Balancer::BalancePrimaryCounts() {
  std::vector<NodeState*> sources;
  int64_t min_count = INT64_MAX;
  for (NodeState* node : context_.state.GetNodes()) {
    if (!IsStable(*node) || node->chunks.empty()) continue;
    sources.push_back(node);
    min_count = std::min(min_count, node->usage.primary_count);
  }
  std::erase_if(sources, [&](const NodeState* node) {
    return !IsPrimaryCountUneven(node->usage.primary_count, min_count);
  });
  size_t handover_count = 0;
  for (NodeState* source : sources) {
    const size_t attempt_count =
        std::min(source->chunks.size(), kPrimaryAttemptsPerRound / sources.size() + 1);
    for (size_t attempt = 0; attempt < attempt_count && handover_count < kMaxHandoversPerRound;
         ++attempt) {
      handover_count += MoveIdlePrimary(AdvanceCursor(*source), *source) ? 1 : 0;
    }
  }
  return handover_count > 0;
}

bool Balancer::MoveIdlePrimary(ChunkState& chunk, NodeState& source) {
  if (chunk.GetPrimary() != &source || !IsMovable(chunk)) return false;
  const std::optional<uint8_t> index = SelectSuccessor(chunk);
  if (!index) return false;
  const NodeState& target = *chunk.nodes[*index];
  // Placement can leave a difference of two, which is not worth a handover in a new volume.
  const int64_t tolerance = chunk.record.epoch == 1 ? 2 : 1;
  if (!IsStable(target) ||
      !IsPrimaryCountUneven(source.usage.primary_count, target.usage.primary_count, tolerance) ||
      (std::max(GetLoad(source), GetLoad(target)) >= kMinSignificantLoad / 2 && IsBusy(chunk))) {
    return false;
  }
  CLEAT_COVER("primary_balanced_by_count");
  RequestHandover(context_, chunk, *index);
  return true;
}

void Balancer::BalancePrimaryLoad() {
  // The reported loads of the two nodes of a move are out of date until they are measured again.
  absl::btree_set<NodeId> involved;
  for (const NodeState* source : context_.state.GetNodes()) {
    const auto move = IsStable(*source) ? FindLoadMove(*source) : std::nullopt;
    int& rounds = histories_[source->id].overloaded_rounds;
    rounds = move ? rounds + 1 : 0;
    if (rounds < kOverloadedRoundsBeforeMove) continue;
    const auto [chunk, index] = *move;
    const NodeId target = chunk->nodes[index]->id;
    if (involved.contains(source->id) || !involved.insert(target).second) continue;
    involved.insert(source->id);
    rounds = 0;
    CLEAT_COVER("primary_balanced_by_load");
    RequestHandover(context_, *chunk, index);
  }
  for (const NodeId node : involved) histories_[node].overloaded_rounds = 0;
}

std::optional<std::pair<ChunkState*, uint8_t>> Balancer::FindLoadMove(
    const NodeState& source) const {
  if (GetLoad(source) < kMinSignificantLoad) return std::nullopt;
  for (const proto::ChunkLoad& load : source.session.stats.busiest_chunks()) {
    ChunkState* chunk = context_.state.FindChunk({{load.volume_id()}, load.chunk_index()});
    if (chunk == nullptr || chunk->GetPrimary() != &source || !IsMovable(*chunk)) continue;
    const auto chunk_load = static_cast<int64_t>(load.requests_per_second());
    for (uint8_t index = 0; index < kReplicaCount; ++index) {
      const int64_t gap = GetLoad(source) - GetLoad(*chunk->nodes[index]);
      // The move closes a real part of a wide gap, and reverses at most a third of it.
      if (gap > GetLoad(source) / 3 && 3 * chunk_load <= 2 * gap && 20 * chunk_load >= gap &&
          CanSucceedPrimary(*chunk, index) && IsStable(*chunk->nodes[index])) {
        return std::pair(chunk, index);
      }
    }
  }
  return std::nullopt;
}

bool Balancer::IsStable(const NodeState& node) const {
  return node.HasRunningShards() && GetImpairment(node) == 0 &&
         context_.Now() - node.liveness_changed_at >= context_.options.balance_interval;
}

bool Balancer::IsMovable(const ChunkState& chunk) const {
  const auto& nodes = chunk.nodes;
  return ComputeHealth(chunk) == ChunkHealth::kHealthy && IsSettled(chunk) &&
         CanCommunicate(*nodes[0], *nodes[1]) && CanCommunicate(*nodes[0], *nodes[2]) &&
         CanCommunicate(*nodes[1], *nodes[2]) && chunk.unusable_member_mask == 0 &&
         !context_.state.FindVolume(chunk.record.chunk.volume)->is_being_deleted;
}

ChunkState& Balancer::AdvanceCursor(NodeState& node) {
  ChunkId& cursor = histories_[node.id].cursor;
  auto entry = node.chunks.upper_bound(cursor);
  if (entry == node.chunks.end()) entry = node.chunks.begin();
  cursor = entry->first;
  return *entry->second;
}

}  // namespace cleat
