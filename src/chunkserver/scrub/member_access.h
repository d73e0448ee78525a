#pragma once

#include <algorithm>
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
  // Serializes steps, and holds checkpoints at the present last seq.
  Task<Semaphore::Permit> HoldCheckpoints();
  bool IsAvailable(size_t index) const;
  Task<Result<std::vector<ByteRange>>> ListDamage(size_t index);

  // The remaining methods require the permit of HoldCheckpoints.
  void LowerCheckpointLimitToStableSeq() {
    checkpoint_limit_ = std::min(checkpoint_limit_, sequencer_.GetStableSeq());
  }
  Task<Result<RangeDigest>> ComputeDigest(size_t index, ByteRange range, uint64_t max_read_bytes);
  // Copies the beginning of `request.range`, and returns what the target has written. With a
  // `selection`, it writes only those ranges.
  Task<Result<Packet<ImageHeader>>> CopyBlocks(size_t source, size_t target,
                                               ReadImageRequest request,
                                               const RangeSet* selection = nullptr);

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
};

}  // namespace cleat
