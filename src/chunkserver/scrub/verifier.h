#pragma once

#include <array>
#include <optional>

#include "base/tuning.h"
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

  Verifier(Replica& replica, Epoch epoch, const ReplicaGroup& group, const Sequencer& sequencer);

  // No replica may be told of a stable seq above this one.
  Seq GetCheckpointLimit() const { return checkpoint_limit_; }
  // Whether the local replica has damage, a voter's could not be repaired, or the replicas differ.
  bool HasUnrepairableData() const;
  // Whether every voter that is in sync has been found to lack the local replica's damaged blocks.
  bool HasExhaustedSources() const {
    return exhausted_discovery_count_ == replica_.GetState().damage_discovery_count;
  }

  // Compares about `max_read_bytes` of data from the block-aligned `offset` on.
  Task<Result<Step>> VerifyStep(uint64_t offset, uint64_t max_read_bytes);
  // Repairs the first damaged blocks of the local replica in `range`. Fails with kCorruptData if no
  // replica has a good copy, and with kNotFound if only one that is not in sync may have.
  Task<Status> RepairLocal(ByteRange range);
  // Repairs the damage that the replicas know of, in the background, until none is left (V2).
  void ScheduleRepairs();
  // Checkpoints the local replica in the background, once its damaged records have been fetched.
  void CheckpointDamage();
  // `voter_index` is into ReplicaGroup::GetVoters.
  void HandleDamagedVoter(size_t voter_index);
  // Verifies the whole chunk about once in each scrub interval. Never completes.
  Task<> RunScrubs();

 private:
  // A call may wait for one image update, and then make another.
  static constexpr int kMaxCallDiskRoundTrips = 32;

  // Indexes: 0 is the local replica, and the voters follow.
  struct Digest : RangeDigest {
    bool has_only_crc_digest = false;  // The replica runs an earlier release.
  };
  using Digests = std::array<Digest, kReplicaCount>;

  // Serializes steps, and holds checkpoints at the present last seq.
  Task<Semaphore::Permit> HoldCheckpoints();
  Task<Result<Digest>> ComputeDigest(size_t index, ByteRange range, uint64_t max_read_bytes);
  Task<Result<Digests>> ComputeDigests(ByteRange range, uint64_t max_read_bytes);
  // Advances `offset` to the end of the chunk, or to the step that fails.
  Task<Status> ScrubOnce(uint64_t& offset);
  void RecordDifference(ByteRange range, bool is_unrepaired);
  bool IsAvailable(size_t index) const;

  // In verifier_repairs.cc.
  bool HasKnownDamage(size_t index) const;
  Task<> RunRepairs();
  // Replaces the local records in `ranges` whose payload is damaged, as far as a voter has them. A
  // checkpoint would damage whole blocks, of which no replica may then have a good copy. Returns
  // whether it replaced any.
  Task<bool> RepairRecords(std::vector<ByteRange> ranges);
  Task<Status> ReplaceRecord(RecordHeader header, ReplicaGroup::Link voter);
  Task<> RepairRecordsAndCheckpoint();
  Task<Result<std::vector<ByteRange>>> ListDamage(size_t index);
  Task<Status> RepairKnownDamage(size_t index);
  // Examines the beginning of `range` and removes it from `range`, and repairs its damaged blocks.
  // Returns whether there was any. Fails as RepairLocal.
  Task<Result<bool>> RepairStep(size_t index, ByteRange& range);
  // Replaces the corrupt ranges of `damage`, as far as a source has them. Fails as RepairLocal.
  Task<Status> RepairBlocks(size_t target, RangeDigest damage);
  // `outlier` differs from the other two in `range`, with valid checksums.
  Task<Status> RepairDifference(size_t outlier, ByteRange range);
  // Copies the blocks of `range` that `source` has ever had written or discarded, and returns the
  // others.
  Task<Result<RangeSet>> CopyWrittenBlocks(size_t source, size_t target, ByteRange range);
  // Removes what it has copied from `ranges`.
  Task<Status> CopyIntactBlocks(size_t source, size_t target, RangeSet& ranges,
                                bool is_target_unreadable);
  // As CopyIntactBlocks, for blocks of which a source has the bytes that `target` lacks (V5).
  Task<Status> MergeFragments(size_t target, RangeSet& ranges);
  // Copies the beginning of `request.range`, and returns what the target has written. With a
  // `selection`, it writes only those ranges.
  Task<Result<Packet<ImageHeader>>> CopyBlocks(size_t source, size_t target,
                                               ReadImageRequest request,
                                               const RangeSet* selection = nullptr);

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
  std::optional<uint64_t> difference_offset_;  // No two replicas agree in the step from here.
  std::array<bool, kReplicaCount> has_reported_damage_{};
  std::array<bool, kReplicaCount> has_failed_repair_{};
  std::optional<uint64_t> exhausted_discovery_count_;
  Task<> repairs_;
  Task<> damage_checkpoint_;
};

template <typename Request, typename Body>
Response<Body> Verifier::Call(size_t index, Method<Request, Body> method,
                              Response<Body> (*serve)(Replica&, Packet<Request>),
                              Packet<Request> request) {
  if (index == 0) {
    request.body.address = {replica_.GetChunk(), replica_.GetId(), epoch_};
    co_return co_await serve(replica_, std::move(request));
  }
  const FollowerLink& voter = *group_.GetVoters()[index - 1];
  // A replica that has not started holds an older log, so it is no source of blocks.
  if (!IsAvailable(index)) {
    co_return Status(StatusCode::kUnavailable, "the replica of chunk {} at {} is not in sync",
                     replica_.GetChunk(), voter.GetMember().endpoint.address);
  }
  request.body.address = voter.GetAddress();
  ShardContext& context = replica_.GetContext();
  const Response<Body> call =
      context.rpc.Call(voter.GetChannel(Lane::kRepair), method, std::move(request),
                       kQueuedCallTimeout + kMaxCallDiskRoundTrips * voter.GetDiskLatency());
  // Checkpoints are held during the call, so waiting out its timeout could fill the logs.
  while (!co_await WaitWithTimeout(context.runtime.clock, call, kMaxProbeInterval)) {
    if (IsAvailable(index)) continue;
    co_return Status(StatusCode::kUnavailable, "the replica at {} does not answer",
                     voter.GetMember().endpoint.address);
  }
  co_return co_await call;
}

}  // namespace cleat
