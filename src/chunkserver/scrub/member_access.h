#pragma once

#include <algorithm>
#include <array>
#include <vector>

#include "chunkserver/catch_up/peer_service.h"
#include "chunkserver/primary/replica_group.h"
#include "replication/sequencer.h"

namespace cleat {

// A serving primary's access to the contents of its three replicas as of one seq, at which
// checkpoints wait. Index 0 is the local replica, and the voters follow.
class MemberAccess {
 public:
  MemberAccess(Replica& replica, Epoch epoch, const ReplicaGroup& group, const Sequencer& sequencer)
      : replica_(replica), epoch_(epoch), group_(group), sequencer_(sequencer) {}

  // No replica may be told of a stable seq above this one.
  Seq GetCheckpointLimit() const { return checkpoint_limit_; }
  // Serializes steps, and holds checkpoints at the present last seq. With a `snapshot`, the step
  // accesses that instead of the present contents.
  Task<Semaphore::Permit> HoldCheckpoints(SnapshotSelector snapshot = {});
  // As above, at the stable seq, for digests of all blocks that are no progress of a scrub.
  Task<Semaphore::Permit> HoldCheckpointsOutsideScrub(SnapshotId snapshot_id);
  // Returns one snapshot for each layer, oldest first, with the previous one as its base.
  std::vector<SnapshotSelector> ListSnapshots() const;
  // Whether the snapshot or its base has been deleted.
  bool IsDeleted(SnapshotSelector snapshot) const;
  SnapshotId GetLatestSnapshotId() const {
    return sequencer_.GetCommittedSnapshots().GetLatestId();
  }
  bool IsAvailable(size_t index) const;
  bool HasLearner() const { return group_.GetLinks().size() > group_.GetVoters().size(); }
  std::string DescribeReplica(size_t index) const;
  Task<Result<std::vector<ByteRange>>> ListDamage(size_t index);
  // Lets each replica record the step. One that misses it repeats the step if it becomes primary.
  Task<> MarkScrubbed(ByteRange range, bool is_equal);

  // The remaining methods require the permit of HoldCheckpoints.
  void LowerCheckpointLimitToStableSeq() {
    checkpoint_limit_ = std::min(checkpoint_limit_, sequencer_.GetStableSeq());
  }
  bool IsSnapshotSelected() const { return snapshot_.id != 0; }
  SnapshotId GetSelectedSnapshotId() const { return snapshot_.id; }
  // Later digests cover the blocks that the snapshot shares with its base too.
  void DeselectBase() { snapshot_.base_id = 0; }
  Task<Result<RangeDigest>> ComputeDigest(size_t index, ByteRange range, uint64_t max_read_bytes);
  // Copies the beginning of `request.range`, and returns what the target has written. With a
  // `selection`, it writes only those ranges. The step has computed a digest of the target. Unless
  // the blocks have won a vote, the target takes their ImageOrigins.
  Task<Result<Packet<ImageHeader>>> CopyBlocks(size_t source, size_t target,
                                               ReadImageRequest request,
                                               const RangeSet* selection = nullptr,
                                               bool has_won_vote = false);

 private:
  // Runs a peer method on the replica with `index`, local or remote.
  template <typename Request, typename Body>
  Response<Body> Call(size_t index, Method<Request, Body> method,
                      Response<Body> (*serve)(Replica&, Packet<Request>), Packet<Request> request);

  Replica& replica_;
  Epoch epoch_;
  const ReplicaGroup& group_;
  const Sequencer& sequencer_;
  Semaphore lock_{1};
  Seq checkpoint_limit_ = UINT64_MAX;
  SnapshotSelector snapshot_;
  std::array<SnapshotId, kReplicaCount> frozen_ids_{};  // As of each replica's last digest.
};

}  // namespace cleat
