#pragma once

#include <array>
#include <optional>

#include "chunkserver/catch_up/peer_service.h"
#include "chunkserver/primary/replica_group.h"
#include "replication/sequencer.h"

namespace cleat {

// Compares a serving primary's three replicas, and repairs one from another. To compare them while
// writes continue, each digests its contents as of one seq, and checkpoints wait at that seq.
class Verifier {
 public:
  struct Step {
    uint64_t next_offset = 0;
    // Why the replicas were not identical, if so. A repair was then attempted.
    Status finding;
    bool is_repaired = false;
  };

  Verifier(Replica& replica, Epoch epoch, const ReplicaGroup& group, const Sequencer& sequencer)
      : replica_(replica), epoch_(epoch), group_(group), sequencer_(sequencer) {}

  // No replica may be told of a stable seq above this one.
  Seq GetCheckpointLimit() const { return checkpoint_limit_; }
  bool HasUnrepairableData() const { return unrepairable_offset_.has_value(); }

  // Compares about `max_read_bytes` of data from the block-aligned `offset` on.
  Task<Result<Step>> VerifyStep(uint64_t offset, uint64_t max_read_bytes);
  // Repairs the first damaged blocks of the local replica in `range`. Fails with kCorruptData if no
  // replica has a good copy.
  Task<Status> RepairLocal(ByteRange range);
  // Verifies the whole chunk about once in each scrub interval. Never completes.
  Task<> RunScrubs();

 private:
  // Indexes: 0 is the local replica, and the voters follow.
  using Digests = std::array<RangeDigest, kReplicaCount>;

  // Serializes steps, and holds checkpoints at the present last seq.
  Task<Semaphore::Permit> HoldCheckpoints();
  Task<Result<RangeDigest>> ComputeDigest(size_t index, ByteRange range, uint64_t max_read_bytes);
  Task<Result<Digests>> ComputeDigests(ByteRange range, uint64_t max_read_bytes);
  Task<Status> RepairBlocks(size_t target, std::vector<ByteRange> ranges);
  // Copies the beginning of `range`, and returns the offset that it reached.
  Task<Result<uint64_t>> CopyBlocks(size_t source, size_t target, ByteRange range);
  Task<Status> ScrubOnce();
  void RecordOutcome(ByteRange range, const Status& status);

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
  std::optional<uint64_t> unrepairable_offset_;
};

}  // namespace cleat
