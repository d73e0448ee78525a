#pragma once

// Rack-aware copyset placement. A copyset is three nodes that share a chunk. Reusing copysets keeps
// a node's peers to a few dozen, and few triples of failures can then destroy a chunk.

#include <array>

#include "controller/metadata/cluster_state.h"

namespace cleat {

using Copyset = std::array<NodeState*, kReplicaCount>;

// What a replica weighs for placement. Chunks are thin, so an empty one is expected to grow.
int64_t GetReplicaWeight(const ChunkState& chunk);
// The weight of the node's replicas, plus `extra_weight`, as a fraction of its disk.
double GetFillRatio(const NodeState& node, int64_t extra_weight = 0);
int64_t GetMaxReplicaCount(const NodeState& node);
bool AcceptsReplicas(const NodeState& node);
// Whether a copy of `chunk`, and those in progress, would leave the node with enough free space.
bool HasSpaceForCopy(const NodeState& node, const ChunkState& chunk);
// Whether it would not even have that without the other copies.
bool LacksSpaceForChunk(const NodeState& node, const ChunkState& chunk);
// Whether the node's state lets it replace member `replaced_index`. A draining node is the last
// resort for a member that lags for lack of space, as the drain may be what has filled that disk.
bool MayReplaceMember(const NodeState& node, const ChunkState& chunk, uint8_t replaced_index);
size_t CountAcceptingRacks(const ClusterState& state);

// Returns three nodes on three racks for `chunk`, or nothing if fewer racks accept it.
std::optional<Copyset> SelectCopyset(const ClusterState& state, const ChunkState& chunk);
// The same, with `anchor` as the first node, and without regard to existing copysets.
std::optional<Copyset> SelectNewCopyset(const ClusterState& state, const ChunkState& chunk,
                                        NodeState& anchor);
// For a chunk that three racks cannot accept: nodes may be draining, and one may be down.
std::optional<Copyset> SelectDegradedCopyset(const ClusterState& state, const ChunkState& chunk);
// A node with this many primaries among `chunk_count` chunks of one volume should get no more.
int64_t GetVolumePrimaryLimit(const ClusterState& state, uint64_t chunk_count);
// Returns the index in `copyset` of the primary of a new chunk.
uint8_t SelectFirstPrimary(const ClusterState& state, const ChunkState& chunk,
                           const Copyset& copyset);

struct ReplacementTarget {
  NodeState* node = nullptr;  // Null if no node is eligible.
  bool is_busy = false;       // The copy would take it over `max_incoming_cost`.
  // If `node` is null: one that could take the replica, but does not reach the primary.
  const NodeState* cut_off_node = nullptr;
};

// Selects the node for a learner that replaces member `replaced_index`.
ReplacementTarget SelectReplacement(const ClusterState& state, const ChunkState& chunk,
                                    uint8_t replaced_index, int64_t max_incoming_cost);

}  // namespace cleat
