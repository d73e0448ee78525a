#pragma once

#include "controller/metadata/cluster_state.h"
#include "controller/metadata/transaction_queue.h"

namespace cleat {

// Stores records, and applies each to the ClusterState once it has committed. A record must have no
// other write pending. Writes continue when their Task is dropped. Not thread-safe.
class MetadataWriter {
 public:
  MetadataWriter(ClusterState& state, TransactionQueue& queue) : state_(state), queue_(queue) {}

  // Replicas whose `added_version` is zero get the transaction's version. `deposed` is a primary
  // that loses the grant without having released it.
  void WriteChunk(ChunkState& chunk, const ChunkRecord& record, NodeState* deposed = nullptr);
  Task<> WriteNode(proto::NodeRecord record);
  // See MetadataChange for `is_barrier`.
  Task<> WriteVolume(proto::VolumeRecord record, bool is_barrier = false);

  // These require the `write_lock` of the singleton record until they complete.
  Task<> WriteCluster(proto::ClusterRecord record);
  Task<> CreateVolumes(proto::ClusterRecord cluster,
                       const std::vector<proto::VolumeRecord>& volumes);
  Task<> DeleteVolume(proto::ClusterRecord cluster, VolumeId volume);
  Task<> WriteRevocations(proto::RevocationRecord record);

  // Includes a node whose first record is being stored.
  bool HasPendingWrite(NodeId node) const { return pending_nodes_.contains(node); }

 private:
  void AddVolumeWrite(MetadataChange& change, proto::VolumeRecord record);
  void AddClusterWrite(MetadataChange& change, proto::ClusterRecord record);
  Task<> Submit(MetadataChange change);

  ClusterState& state_;
  TransactionQueue& queue_;
  absl::btree_set<NodeId> pending_nodes_;
};

}  // namespace cleat
