#include "controller/placement/placement.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <tuple>

#include "base/test_hooks.h"
#include "controller/placement/chunk_rules.h"
#include "controller/restore/restored_replicas.h"
#include "rpc/heartbeat_methods.h"

namespace cleat {
namespace {

constexpr int64_t kEmptyReplicaWeight = kGiB;
// A node's chunks should be spread over its peers, so that a rebuild has many sources and targets.
// Fill alone repeats the same few triples (journal/placement-and-repair.md).
constexpr int64_t kSharedChunkWeight = kGiB / 4;
// A node in this many copysets has about twice as many peers.
constexpr size_t kPlacementCopysetLimit = 12;
// Repair may exceed that, so that each copyset of a lost node gets a target of its own.
constexpr size_t kRepairCopysetLimit = 20;
// Of this many consecutive chunks of a volume, a node should have at most a quarter, or twice its
// share by disk size if that is more.
constexpr uint64_t kSpreadChunkCount = 16;

bool IsMember(const NodeState& node, const ChunkState& chunk) {
  return std::ranges::count(chunk.plan.members, &node) > 0;
}

bool IsUsableTarget(const NodeState& node) {
  return node.HasRunningShards() && !node.IsFull() && !node.is_being_replaced &&
         !node.session.stats.is_stopping() && !node.session.stats.was_removed();
}

// The margin is for writes that the primary has not checkpointed or reported yet. A member's node
// would have had to take those anyway.
uint64_t GetRequiredBytes(const NodeState& node, const ChunkState& chunk) {
  const uint64_t low_space_bytes = node.session.stats.low_space_bytes();
  const uint64_t margin_bytes =
      IsMember(node, chunk) ? 0 : std::min(chunk.allocated_bytes, low_space_bytes / 4);
  const uint64_t table_bytes = chunk.allocated_bytes / 256;
  return low_space_bytes + chunk.allocated_bytes + table_bytes + margin_bytes;
}

bool CanStoreChunk(const ClusterState& state, const NodeState& node, const ChunkState& chunk) {
  // A node's count includes the replicas that it has lost.
  return IsUsableTarget(node) &&
         (node.usage.replica_count < GetMaxReplicaCount(node) || IsMember(node, chunk)) &&
         CanPlaceReplica(state, node, chunk);
}

bool AcceptsChunk(const ClusterState& state, const NodeState& node, const ChunkState& chunk) {
  return node.IsActive() && CanStoreChunk(state, node, chunk);
}

// A node gets a replica only if none with a lower value can take it.
int GetFaultRank(const NodeState& node) {
  if (node.IsUnreachable()) return 2;
  return node.is_slow ? 1 : 0;
}

using NodeSet = absl::InlinedVector<const NodeState*, 4>;

// Returns the nodes that have too many of the chunks before `chunk`. By fill alone, an empty node
// would get a replica of every chunk of a new volume.
NodeSet FindOverusedNodes(const ClusterState& state, const ChunkState& chunk) {
  const auto [volume_id, end_index] = chunk.record.chunk;
  const VolumeState& volume = *state.FindVolume(volume_id);
  absl::InlinedVector<const NodeState*, kReplicaCount * kSpreadChunkCount> members;
  for (uint64_t index = end_index - std::min(end_index, kSpreadChunkCount - 1); index < end_index;
       ++index) {
    const auto& nodes = volume.chunks[index].plan.members;
    if (nodes[0] != nullptr) members.insert(members.end(), nodes.begin(), nodes.end());
  }
  NodeSet overused;
  double cluster_bytes = 0;
  for (const NodeState* node : members) {
    const auto count = static_cast<uint64_t>(std::ranges::count(members, node));
    if (count < kSpreadChunkCount / 4 || std::ranges::count(overused, node) > 0) continue;
    if (cluster_bytes == 0) {
      for (const NodeState* other : state.GetNodes()) {
        if (other->is_up) cluster_bytes += static_cast<double>(other->session.stats.total_bytes());
      }
    }
    const double share = static_cast<double>(node->session.stats.total_bytes()) / cluster_bytes;
    if (static_cast<double>(count) >= 2 * share * kReplicaCount * kSpreadChunkCount)
      overused.push_back(node);
  }
  return overused;
}

// Returns the node with the lowest rank among those that can store `chunk` and are eligible.
template <typename Predicate, typename Ranker>
NodeState* SelectNode(const ClusterState& state, const ChunkState& chunk, Predicate is_eligible,
                      Ranker get_rank) {
  NodeState* best = nullptr;
  std::invoke_result_t<Ranker, const NodeState&> best_rank{};
  for (NodeState* node : state.GetNodes()) {
    if (!CanStoreChunk(state, *node, chunk) || !is_eligible(*node)) continue;
    if (const auto rank = get_rank(*node); best == nullptr || rank < best_rank) {
      best = node;
      best_rank = rank;
    }
  }
  return best;
}

int64_t CountSharedChunks(const NodeState& first, const NodeState& second) {
  int64_t count = 0;
  for (const auto& [pair, chunk_count] : first.usage.copysets) {
    if (pair.first == second.id || pair.second == second.id) count += *chunk_count;
  }
  return count;
}

std::optional<Copyset> SelectExistingCopyset(const ClusterState& state, const ChunkState& chunk,
                                             NodeState& anchor, const NodeSet& overused) {
  std::optional<Copyset> best;
  double best_fill = 0;
  for (const auto& [pair, chunk_count] : anchor.usage.copysets) {
    NodeState& second = *state.FindNode(pair.first);
    NodeState& third = *state.FindNode(pair.second);
    if (!AcceptsChunk(state, second, chunk) || !AcceptsChunk(state, third, chunk) ||
        GetFaultRank(second) > 0 || GetFaultRank(third) > 0 ||
        std::ranges::count(overused, &second) > 0 || std::ranges::count(overused, &third) > 0) {
      continue;
    }
    if (anchor.SharesRackWith(second) || anchor.SharesRackWith(third) ||
        second.SharesRackWith(third)) {
      continue;
    }
    const double fill = GetFillRatio(second, *chunk_count * kSharedChunkWeight) +
                        GetFillRatio(third, *chunk_count * kSharedChunkWeight);
    if (!best || fill < best_fill) {
      best = {&anchor, &second, &third};
      best_fill = fill;
    }
  }
  return best;
}

// The removal of a node with replicas cannot end while no other node is on its rack. One that is
// declared lost becomes a member without a disk.
bool CanBeDegradedMember(const ClusterState& state, const NodeState& node,
                         const ChunkState& chunk) {
  if (node.IsRemoved() || (node.IsBeingRemoved() && node.chunks.empty())) return false;
  if (IsDeclaredLost(node)) return true;
  return !node.session.stats.was_removed() && node.record.boot_count() != 0 && !node.IsFull() &&
         !node.HasFailedDisk() && !node.has_damaged_store &&
         node.usage.replica_count < GetMaxReplicaCount(node) &&
         CanPlaceReplica(state, node, chunk) && (node.is_up || state.IsReconciled(node));
}

// The nodes that already form a copyset with `first` and `second`.
absl::InlinedVector<NodeId, 8> FindThirdNodes(const NodeState& first, const NodeState& second) {
  absl::InlinedVector<NodeId, 8> nodes;
  for (const auto& [pair, chunk_count] : first.usage.copysets) {
    if (pair.first == second.id) nodes.push_back(pair.second);
    if (pair.second == second.id) nodes.push_back(pair.first);
  }
  return nodes;
}

}  // namespace

std::optional<Copyset> SelectNewCopyset(const ClusterState& state, const ChunkState& chunk,
                                        NodeState& anchor) {
  const NodeSet overused = FindOverusedNodes(state, chunk);
  Copyset copyset{&anchor};
  for (size_t size = 1; size < kReplicaCount; ++size) {
    const auto members = std::span(copyset).first(size);
    copyset[size] = SelectNode(
        state, chunk,
        [&](const NodeState& node) {
          return node.IsActive() && std::ranges::none_of(members, [&](const NodeState* member) {
                   return member->rack_index == node.rack_index;
                 });
        },
        [&](const NodeState& node) {
          // Pseudo-random: in list order, the same nodes would keep meeting.
          const uint64_t tie_breaker =
              node.id.value * (anchor.id.value + 2 * anchor.usage.copysets.size());
          int64_t shared_count = 0;
          for (const NodeState* member : members) shared_count += CountSharedChunks(*member, node);
          return std::tuple(
              GetFaultRank(node), std::ranges::count(overused, &node),
              node.usage.copysets.size() >= kPlacementCopysetLimit,
              GetFillRatio(node, kEmptyReplicaWeight + shared_count * kSharedChunkWeight),
              tie_breaker);
        });
    if (copyset[size] == nullptr) return std::nullopt;
  }
  return copyset;
}

int64_t GetReplicaWeight(const ChunkState& chunk) {
  return kEmptyReplicaWeight + static_cast<int64_t>(chunk.allocated_bytes);
}

double GetFillRatio(const NodeState& node, int64_t extra_weight) {
  const int64_t weight =
      node.usage.replica_count * kEmptyReplicaWeight + node.usage.allocated_bytes + extra_weight;
  return static_cast<double>(weight) /
         static_cast<double>(std::max<uint64_t>(node.session.stats.total_bytes(), 1));
}

int64_t GetMaxReplicaCount(const NodeState& node) {
  const uint64_t count = node.session.stats.max_replica_count();
  return static_cast<int64_t>(count == 0 ? kMaxReplicasPerNode
                                         : std::min(count, kMaxReplicasPerNode));
}

bool HasSpaceForCopy(const NodeState& node, const ChunkState& chunk) {
  return node.session.stats.available_bytes() >=
         GetRequiredBytes(node, chunk) + node.usage.incoming_copy_bytes;
}

bool LacksSpaceForChunk(const NodeState& node, const ChunkState& chunk) {
  return node.session.stats.available_bytes() < GetRequiredBytes(node, chunk);
}

bool AcceptsReplicas(const NodeState& node) {
  return node.IsActive() && IsUsableTarget(node) &&
         node.usage.replica_count < GetMaxReplicaCount(node);
}

bool MayReplaceMember(const NodeState& node, const ChunkState& chunk, uint8_t replaced_index) {
  return node.IsActive() ||
         (node.record.state() == proto::NodeRecord::DRAINING &&
          chunk.nodes[replaced_index]->IsFull() && !IsReplicaInSync(chunk, replaced_index));
}

size_t CountAcceptingRacks(const ClusterState& state) {
  std::vector<bool> is_accepting(state.GetRackCount());
  for (const NodeState* node : state.GetNodes()) {
    if (AcceptsReplicas(*node)) is_accepting[node->rack_index] = true;
  }
  return std::count(is_accepting.begin(), is_accepting.end(), true);
}

std::optional<Copyset> SelectCopyset(const ClusterState& state, const ChunkState& chunk) {
  const NodeSet overused = FindOverusedNodes(state, chunk);
  NodeState* anchor = SelectNode(
      state, chunk, [](const NodeState& node) { return node.IsActive(); },
      [&](const NodeState& node) {
        return std::tuple(GetFaultRank(node), std::ranges::count(overused, &node),
                          GetFillRatio(node, kEmptyReplicaWeight));
      });
  if (anchor == nullptr) return std::nullopt;
  if (anchor->usage.copysets.size() >= kPlacementCopysetLimit) {
    if (const auto copyset = SelectExistingCopyset(state, chunk, *anchor, overused)) return copyset;
  }
  return SelectNewCopyset(state, chunk, *anchor);
}

std::optional<Copyset> SelectDegradedCopyset(const ClusterState& state, const ChunkState& chunk) {
  const auto get_rank = [](const NodeState& node) {
    return std::tuple(!node.HasRunningShards(), node.IsBeingRemoved(), GetFaultRank(node),
                      !AcceptsReplicas(node), GetFillRatio(node, kEmptyReplicaWeight));
  };
  Copyset copyset{};
  for (size_t index = 0; index < kReplicaCount; ++index) {
    for (NodeState* node : state.GetNodes()) {
      const auto shares_rack = [node](const NodeState* member) {
        return member->rack_index == node->rack_index;
      };
      if (!CanBeDegradedMember(state, *node, chunk) ||
          std::ranges::any_of(std::span(copyset).first(index), shares_rack)) {
        continue;
      }
      if (copyset[index] == nullptr || get_rank(*node) < get_rank(*copyset[index]))
        copyset[index] = node;
    }
    if (copyset[index] == nullptr || (index < kQuorumSize && !copyset[index]->HasRunningShards())) {
      return std::nullopt;
    }
  }
  CLEAT_COVER("chunk_created_degraded");
  return copyset;
}

int64_t GetVolumePrimaryLimit(const ClusterState& state, uint64_t chunk_count) {
  const int64_t divisor = 2 * std::max<int64_t>(state.GetActiveNodeCount(), 1);
  return (3 * static_cast<int64_t>(chunk_count) + divisor - 1) / divisor;  // 1.5 equal shares.
}

uint8_t SelectFirstPrimary(const ClusterState& state, const ChunkState& chunk,
                           const Copyset& copyset) {
  const VolumeState& volume = *state.FindVolume(chunk.record.chunk.volume);
  // For each prefix of the volume, because a thin one may use only its first chunks.
  const int64_t limit = GetVolumePrimaryLimit(state, chunk.record.chunk.index + 1);
  const auto* primary = std::ranges::min_element(copyset, {}, [&](const NodeState* node) {
    // Pseudo-random beyond the first few. In list order, all primaries of a node can be in one
    // copyset, whose other two members then take them all after its failure.
    const uint64_t tie_breaker =
        node->id.value * static_cast<uint64_t>(node->usage.primary_count / 4);
    return std::tuple(!node->HasRunningShards(), node->IsUnreachable(), GetImpairment(*node),
                      std::max(volume.CountPrimaries(node->id) + 1, limit),
                      node->usage.primary_count, tie_breaker);
  });
  return static_cast<uint8_t>(primary - copyset.begin());
}

ReplacementTarget SelectReplacement(const ClusterState& state, const ChunkState& chunk,
                                    uint8_t replaced_index, int64_t max_incoming_cost) {
  const NodeState& replaced = *chunk.nodes[replaced_index];
  const NodeState& first = *chunk.nodes[(replaced_index + 1) % kReplicaCount];
  const NodeState& second = *chunk.nodes[(replaced_index + 2) % kReplicaCount];
  const auto third_nodes = FindThirdNodes(first, second);
  const size_t copyset_count = std::max(first.usage.copysets.size(), second.usage.copysets.size());
  const bool is_intact = IsReplicaIntact(chunk, replaced_index);
  const auto is_busy = [&](const NodeState& node) {
    return node.usage.incoming_copy_cost + GetCopyCost(chunk) > max_incoming_cost;
  };
  // The primary's withdrawal proves nothing: a new disk has no peers, and so sends no pings.
  const auto get_partition_rank = [&](const NodeState& node) {
    if (!node.HasWithdrawnFrom(*chunk.GetPrimary())) return 0;
    return node.HasWithdrawnFrom(first) && node.HasWithdrawnFrom(second) ? 2 : 1;
  };
  NodeState* target = SelectNode(
      state, chunk,
      [&](const NodeState& node) {
        return node.rack_index != first.rack_index && node.rack_index != second.rack_index &&
               !(is_intact && &node == &replaced) && &node != chunk.nodes[kLearnerIndex] &&
               MayReplaceMember(node, chunk, replaced_index) && HasSpaceForCopy(node, chunk);
      },
      [&](const NodeState& node) {
        const bool exceeds_copyset_limit =
            std::max(copyset_count, node.usage.copysets.size()) >= kRepairCopysetLimit &&
            std::ranges::find(third_nodes, node.id) == third_nodes.end();
        // A rolled-back disk still has most of the blocks, so its own node is preferred.
        return std::tuple(!node.IsActive(), get_partition_rank(node), GetFaultRank(node),
                          node.unreachable_learner_count, exceeds_copyset_limit, is_busy(node),
                          &node != &replaced, GetFillRatio(node, GetReplicaWeight(chunk)));
      });
  if (target != nullptr && get_partition_rank(*target) > 0) return {.cut_off_node = target};
  return {target, target != nullptr && is_busy(*target)};
}

}  // namespace cleat
