#include "controller/nodes/assignment_builder.h"

#include "controller/placement/chunk_rules.h"
#include "controller/placement/placement.h"
#include "controller/restore/restored_replicas.h"
#include "rpc/volume_limits.h"

namespace cleat {
namespace {

constexpr int kMaxDeletionsPerResponse = 4096;

void SetName(proto::ReplicaName& name, ChunkId chunk, ReplicaId replica = {}) {
  name.set_volume_id(chunk.volume.value);
  name.set_chunk_index(chunk.index);
  name.set_replica_id(replica.value);
}

// The names fit in one message beside the records of kMaxReplicasPerNode chunks.
constexpr int kMaxVolumeNames = 4096;

// Adds the chunk's record and its volume's name and limits, and its other nodes to `peers`.
void AddChunk(const VolumeState& volume, const ChunkState& chunk,
              proto::HeartbeatResponse& response, absl::btree_set<NodeId>& peers) {
  if (const VolumeLimits limits = DecodeLimits(volume.record); limits != VolumeLimits()) {
    EncodeLimits(limits, (*response.mutable_volume_limits())[volume.record.volume_id()]);
  }
  if (response.volume_names_size() < kMaxVolumeNames) {
    (*response.mutable_volume_names())[volume.record.volume_id()] = volume.record.name();
  }
  response.mutable_assigned()->append(ViewBytes(chunk.record));
  for (const NodeState* peer : chunk.nodes) {
    if (peer != nullptr) peers.insert(peer->id);
  }
}

void AddLoggedChunks(ClusterState& state, const NodeState& node, proto::HeartbeatResponse& response,
                     absl::btree_set<NodeId>& peers) {
  for (const auto& [id, version] : node.assignment_log.change_versions) {
    const auto entry = node.chunks.find(id);
    if (entry != node.chunks.end() && entry->second->IsAssignedTo(node)) {
      AddChunk(*state.FindVolume(id.volume), *entry->second, response, peers);
    } else {
      SetName(*response.add_unassigned(), id);
    }
  }
}

void AddScannedChunks(ClusterState& state, const NodeState& node, uint64_t applied_version,
                      proto::HeartbeatResponse& response, absl::btree_set<NodeId>& peers) {
  response.set_is_complete(applied_version == 0);
  response.set_expected_chunk_count(node.assigned_chunk_count);
  if (applied_version >= node.last_chunk_version) return;  // Usual after a controller failover.
  for (const auto& [id, chunk] : node.chunks) {
    const VolumeState& volume = *state.FindVolume(id.volume);
    if (std::max(chunk->record.version, volume.limits_version) > applied_version &&
        chunk->IsAssignedTo(node)) {
      AddChunk(volume, *chunk, response, peers);
    }
  }
}

void AddChanges(ClusterState& state, const NodeState& node, uint64_t applied_version,
                proto::HeartbeatResponse& response) {
  absl::btree_set<NodeId> peers;
  if (applied_version >= node.assignment_log.start_version) {
    AddLoggedChunks(state, node, response, peers);
  } else {
    AddScannedChunks(state, node, applied_version, response, peers);
  }
  for (const auto& [id, set_count] : node.peers) {
    if (state.FindNode(id)->record.version() > applied_version) peers.insert(id);
  }
  for (const NodeId id : peers) {
    const proto::NodeRecord& record = state.FindNode(id)->record;
    proto::PeerInfo& peer = *response.add_peers();
    peer.set_node_id(id.value);
    peer.set_address(record.address());
    peer.set_shard_count(record.shard_count());
    peer.set_boot_count(record.boot_count());
  }
  if (state.revocations.record.version() > applied_version) {
    *response.mutable_revoked()->mutable_credential_ids() =
        state.revocations.record.credential_ids();
  }
}

// Only if the volume was deleted, or three other replicas are in sync and have its history. Two
// are enough if the node lacks space: nothing else frees the replica, which may prevent the third.
bool IsReplicaObsolete(ClusterState& state, const NodeState& node, ChunkId id) {
  if (!IsFirstReportStored(state, node)) return false;
  const ChunkState* chunk = state.FindChunk(id);
  if (chunk == nullptr) return state.IsVolumeDeleted(id.volume);
  const bool is_replaced = LacksSpaceForChunk(node, *chunk)
                               ? HasCurrentQuorum(*chunk)
                               : ComputeHealth(*chunk) == ChunkHealth::kHealthy;
  return !chunk->has_pending_write && !chunk->IsAssignedTo(node) && is_replaced &&
         !RetainsReplica(state, node, *chunk);
}

}  // namespace

void BuildAssignment(ClusterState& state, NodeState& node, uint64_t applied_version,
                     proto::HeartbeatResponse& response) {
  AssignmentLog& log = node.assignment_log;
  if (applied_version > log.start_version) {
    absl::erase_if(log.change_versions,
                   [&](const auto& entry) { return entry.second <= applied_version; });
    log.start_version = applied_version;
  }
  response.set_assignment_version(log.version);
  if (applied_version < log.version) AddChanges(state, node, applied_version, response);

  for (const auto& [chunk, replica] : node.session.unassigned_replicas) {
    if (response.deletions_size() == kMaxDeletionsPerResponse) break;
    if (IsReplicaObsolete(state, node, chunk)) SetName(*response.add_deletions(), chunk, replica);
  }
}

}  // namespace cleat
