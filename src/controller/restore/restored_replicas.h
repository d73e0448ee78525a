#pragma once

// What the leader concludes about the replicas that nodes hold from before a restore. Restored
// metadata that does not name a replica is no proof that it is obsolete.

#include "controller/metadata/cluster_state.h"

namespace cleat {

// Whether the node's last process has listed its replicas since the last restore.
bool HasReportedReplicas(const ClusterState& state, const NodeState& node);
// Returns a node that has not done so to any leader, and is not declared lost, or null.
const NodeState* FindUnreportedNode(const ClusterState& state);
// Whether the node is known to have saved which replicas it had never created before the restore.
// Until then it must neither create nor delete one, which raises the version that shows it.
bool IsFirstReportStored(const ClusterState& state, const NodeState& node);

// Whether the node has, or has not ruled out, a replica of a chunk that is not verified yet.
bool MayHoldUnverifiedReplicas(ClusterState& state, const NodeState& node);

// Whether the verified `record` shows that its chunk's history includes that of a replica from
// before the restore. `last_record` last assigned that replica. If that is unknown, it has only the
// replica's sealed epoch.
bool IsReplicaExplained(const ClusterState& state, const ChunkRecord& record, ReplicaId replica,
                        const ChunkRecord& last_record);
// Adds the replicas that `old_record` explains, and `new_record` does not, to
// NodeState::superseded_replicas.
void KeepReplicasExplained(const ClusterState& state, const ChunkRecord& old_record,
                           const ChunkRecord& new_record);
// Adds the replicas that `chunk` explains, and that have taken no part in its first recovery, to
// NodeState::superseded_replicas. Returns whether their nodes' records have them. Until then the
// chunk must keep its members, since a later leader has no other proof.
bool SupersedeExplainedReplicas(const ClusterState& state, const ChunkState& chunk);
// Returns how many of NodeState::superseded_replicas the node's record should have.
size_t CountSupersededReplicasToStore(const ClusterState& state, const NodeState& node);

// Whether the node has an unassigned replica of the verified `chunk` that is not explained. It may
// be the only copy of some writes, so it is neither deleted nor overwritten.
bool RetainsReplica(const ClusterState& state, const NodeState& node, const ChunkState& chunk);
std::vector<ChunkId> ListRetainedReplicas(ClusterState& state, const NodeState& node);
// Whether a new replica of `chunk` on the node is known to overwrite no retained one.
bool CanPlaceReplica(const ClusterState& state, const NodeState& node, const ChunkState& chunk);

// Whether a summary from before the restore has the node on another disk.
bool IsOtherDiskReported(const ClusterState& state, const NodeState& node);
// Whether the node may have used another disk since metadata `version`, which is at least that of
// the restored backup.
bool HasChangedDiskSince(const ClusterState& state, const NodeState& node, uint64_t version);

// Returns whether a summary has a later state of the node's disk than the disk itself knew of.
bool IsRolledBackAcrossRestore(const ClusterState& state, const NodeState& node);

}  // namespace cleat
