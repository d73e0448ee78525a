#include "controller/placement/replica_balancer.h"

#include <algorithm>

#include "base/test_hooks.h"
#include "controller/placement/chunk_rules.h"
#include "controller/placement/chunk_transitions.h"

namespace cleat {
namespace {

constexpr size_t kReplicaAttemptsPerRound = 256;
constexpr double kFillTolerance = 1.1;
constexpr uint64_t kMinAvailablePercent = 15;
// A node loses its replicas once it has been slow for this long and for the rebuild delay.
constexpr Duration kMinSlowDuration = 1min;
// A larger share of slow nodes suggests a common cause, to which copies would add.
constexpr size_t kMaxSlowSourcePercent = 10;

bool HasRoomFor(const NodeState& node, const ChunkState& chunk) {
  const proto::NodeStats& stats = node.session.stats;
  return stats.available_bytes() >
         chunk.allocated_bytes + stats.total_bytes() / 100 * kMinAvailablePercent;
}

bool HasQueuedRepairs(const NodeState* node) {
  return std::ranges::any_of(node->repair_queues, [](auto& queue) { return !queue.empty(); });
}

// Whether `node` may hold a relative of the cloned replica of `chunk`, with which that shares
// blocks.
bool MayShareBlocks(ClusterState& state, ChunkId chunk, const NodeState& node) {
  const uint64_t root_id = state.FindVolume(chunk.volume)->record.clone_root_id();
  return std::ranges::any_of(state.GetVolumesByName(), [&](const auto& entry) {
    const VolumeState& other = *entry.second;
    const VolumeId id = other.GetId();
    if (id == chunk.volume || !node.chunks.contains({id, chunk.index})) return false;
    const uint64_t other_root_id = other.record.clone_root_id();
    if (root_id != 0) return id.value == root_id || other_root_id == root_id;
    // Its source is unknown, but is older and has had a snapshot.
    return (id < chunk.volume && other.record.snapshot_id() != 0) ||
           std::ranges::any_of(other.chunks.at(chunk.index).record.replicas,
                               &ReplicaRecord::IsCloned);
  });
}

}  // namespace

bool ReplicaBalancer::MoveReplicas() {
  const std::vector<NodeState*>& nodes = context_.state.GetNodes();
  if (std::ranges::any_of(nodes, HasQueuedRepairs)) return false;  // They get the copy slots first.
  bool has_sources = false;
  for (const std::vector<NodeState*>& sources : {ListSlowSources(), ListFullSources()}) {
    if (sources.empty()) continue;
    has_sources = true;
    absl::btree_set<NodeId> examined_sources;
    for (size_t attempt = 0; attempt < kReplicaAttemptsPerRound; ++attempt) {
      // The fuller of two: the fullest alone may have no replica that its rack allows to move.
      NodeState* source = sources[context_.runtime.random() % sources.size()];
      NodeState* other = sources[context_.runtime.random() % sources.size()];
      if (GetFillRatio(*other) > GetFillRatio(*source)) source = other;
      // In the order of the IDs, a new node would get all chunks of the first volumes.
      if (examined_sources.insert(source->id).second) {
        cursors_.SetOffset(*source, context_.runtime.random());
      }
      if (MoveReplica(cursors_.GetNextChunk(*source), *source)) examined_sources.erase(source->id);
    }
  }
  return has_sources && std::ranges::any_of(nodes, [](const NodeState* node) {
           return node->usage.incoming_copy_cost > 0;
         });
}

std::vector<NodeState*> ReplicaBalancer::ListSlowSources() const {
  std::vector<NodeState*> sources = context_.state.GetNodes();
  const size_t max_count = std::max<size_t>(sources.size() * kMaxSlowSourcePercent / 100, 1);
  std::erase_if(sources, [](const NodeState* node) { return !node->is_slow; });
  if (sources.size() > max_count) return {};
  const Duration min_duration = std::max(context_.options.rebuild_delay, kMinSlowDuration);
  std::erase_if(sources, [&](const NodeState* node) {
    return node->chunks.empty() || !node->is_up ||
           node->slowness.confirmed_at < node->slowness.began_at + min_duration;
  });
  return sources;
}

std::vector<NodeState*> ReplicaBalancer::ListFullSources() const {
  std::vector<NodeState*> sources;
  double min_fill = std::numeric_limits<double>::max();
  for (NodeState* node : context_.state.GetNodes()) {
    if (!IsNodeStable(context_, *node)) continue;
    if (!node->chunks.empty()) sources.push_back(node);
    if (AcceptsReplicas(*node) && !node->IsUnreachable())
      min_fill = std::min(min_fill, GetFillRatio(*node));
  }
  std::erase_if(sources, [&](const NodeState* node) {
    return GetFillRatio(*node) / kFillTolerance <= min_fill;
  });
  return sources;
}

bool ReplicaBalancer::MoveReplica(ChunkState& chunk, NodeState& source) {
  const auto index =
      static_cast<uint8_t>(std::ranges::find(chunk.nodes, &source) - chunk.nodes.begin());
  // Moving a clone would copy the blocks that it shares, and free none of them.
  if (!source.is_slow && chunk.record.replicas[index].IsCloned() &&
      MayShareBlocks(context_.state, chunk.record.chunk, source)) {
    return false;
  }
  // A slow node's own replica may lag.
  const bool is_movable = source.is_slow ? IsChunkUndisturbed(context_, chunk) &&
                                               chunk.damage_level == proto::NO_DAMAGE &&
                                               AreOtherMembersReady(chunk, index)
                                         : IsChunkMovable(context_, chunk);
  if (!is_movable ||
      chunk.GetPrimary()->usage.outgoing_copy_cost + GetCopyCost(chunk) > kCopySlotCost) {
    return false;
  }
  const ReplacementTarget target = SelectReplacement(context_.state, chunk, index, kCopySlotCost);
  if (target.node == nullptr || target.is_busy || target.node->IsUnreachable() ||
      !IsNodeStable(context_, *target.node) || !HasRoomFor(*target.node, chunk)) {
    return false;
  }
  const int64_t weight = GetReplicaWeight(chunk);
  if (!source.is_slow && (GetFillRatio(source) <= kFillTolerance * GetFillRatio(*target.node) ||
                          GetFillRatio(source, -weight) < GetFillRatio(*target.node, weight))) {
    return false;
  }
  CLEAT_COVER("replica_balanced");
  AddLearner(context_, chunk, index, *target.node, true);
  return true;
}

}  // namespace cleat
