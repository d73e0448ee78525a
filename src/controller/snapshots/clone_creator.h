#pragma once

#include <map>

#include "controller/leader_context.h"

namespace cleat {

// X13. Has the members of a snapshot's chunks create the replicas of one clone, and then stores the
// clone's chunks. Nothing else changes that volume meanwhile. Not thread-safe.
class CloneCreator {
 public:
  // `volume` has a `clone_source`.
  CloneCreator(LeaderContext& context, VolumeState& volume);
  CloneCreator(const CloneCreator&) = delete;

  // Clears the `clone_source`, or fails with kCancelled. The caller then deletes the volume.
  Task<Status> CreateChunks();

 private:
  using Members = std::array<ReplicaRecord, kReplicaCount>;

  struct ClonedReplica {
    ReplicaId id;
    DiskId disk;
    Seq checkpoint_seq = 0;
  };

  // Returns the members of each chunk that is not stored, by index.
  Task<Result<std::map<uint64_t, Members>>> CloneAllReplicas();
  // Returns null unless member `index` of `source` has created its replica of the clone.
  const ClonedReplica* FindClonedReplica(const ChunkState& source, uint8_t index) const;
  // Returns nothing while more replicas are awaited.
  std::optional<Members> SelectMembers(const ChunkState& source);
  // Whether `node` has space for whole copies of this clone, and of the earlier ones that it lacks.
  bool HasSpaceForCopies(const NodeState& node);
  void SendRequests(const VolumeState& source);
  Task<> CallNode(const NodeState& node, proto::CloneReplicasRequest request);

  LeaderContext& context_;
  VolumeState& volume_;
  const proto::CloneSource source_;
  std::map<std::pair<uint64_t, NodeId>, ClonedReplica> replicas_;  // By chunk index and node.
  std::map<NodeId, bool> has_space_for_copies_;
  Instant progress_time_;
  std::string last_failure_;
  std::map<NodeId, Task<>> calls_;
};

}  // namespace cleat
