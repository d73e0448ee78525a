#pragma once

#include <cstdint>

#include "store/checkpoint/checkpoint_source.h"
#include "store/replica/replica_parts.h"
#include "store/replica_state.h"

namespace cleat {

class CheckpointWriter;
class RecordSpiller;

// Decides how far one replica may be checkpointed, and how urgently. Checkpoints run in the
// background, and cover at most min(stable, contiguous) seq.
class Checkpointer final : private CheckpointSource {
 public:
  Checkpointer(const ReplicaParts& parts, CheckpointWriter& writer, RecordSpiller& spiller);
  Checkpointer(const Checkpointer&) = delete;

  // Records through `seq` are final (C1). It never lowers the value, which is not durable. Start
  // lowers it to the gap-free prefix: the new log may give the seq values above to other records.
  // They were stable in `epoch`.
  void SetStableSeq(Seq seq, Epoch epoch = kUnknownEpoch);
  Seq GetStableSeq() const;
  // Returns the highest seq that checkpoints have applied or may apply. It became stable in the
  // returned epoch or an earlier one.
  Floor GetStablePrefix() const;
  // A peer still needs the records after `seq`: checkpoint them only when log space or memory runs
  // short, or on CheckpointNow. UINT64_MAX, the initial value, retains nothing.
  void SetRetainedSeq(Seq seq);
  // Checkpoints all that may be checkpointed at the time of the call, and returns the checkpoint.
  // During a copy, or when the disk is full, it returns the present one.
  Task<Result<Checkpoint>> CheckpointNow() { return CheckpointThrough(UINT64_MAX); }
  // As CheckpointNow, but the records after `last_seq` stay retained.
  Task<Result<Checkpoint>> CheckpointThrough(Seq last_seq);
  // No later discard, or deletion of a snapshot, may be checkpointed yet.
  Seq GetLastDiscardSeq() const;

  // ---- Only for the store

  // See CheckpointScheduler::Update and CheckpointWriter::ApplyDeletions.
  void UpdateSchedule();

 private:
  std::shared_ptr<CheckpointSource> GetSharedPointer() override;
  uint64_t GetImageId() const override;
  Need GetCheckpointNeed() const override;
  uint64_t GetLogCharge() const override;
  bool IsAtCut() const override;
  void OverrideRetention() override;
  void RequireDiscards() override;
  Task<Status> RunCheckpoint(uint64_t max_charge, bool is_retry) override;

  Seq GetCheckpointLimit() const;
  Task<Result<Checkpoint>> WaitForCheckpoint(Seq last_seq);

  ReplicaContext& context_;
  ReplicaOwner& owner_;
  ReplicaMetadataWriter& metadata_;
  RecordIndex& records_;
  DamageTracker& damage_;
  ReplicaImage& image_;
  CheckpointWriter& writer_;
  RecordSpiller& spiller_;
  Seq retained_seq_ = UINT64_MAX;
  Seq required_seq_ = 0;  // Checkpoint through it without delay.
  Seq applied_deletion_seq_ = 0;
  uint64_t failed_checkpoint_count_ = 0;
};

}  // namespace cleat
