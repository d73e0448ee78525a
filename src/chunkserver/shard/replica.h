#pragma once

#include <algorithm>
#include <memory>

#include "chunkserver/peer_messages.h"
#include "chunkserver/shard/shard_context.h"
#include "replication/log_merge.h"

namespace cleat {

// One assigned replica: its storage, and the epoch that it has promised to follow. The primary and
// follower roles, and the service of peers' requests, are built on it.
class Replica {
 public:
  // `on_sealed` runs whenever the sealed epoch rises. It must stop all work of lower epochs.
  Replica(ShardContext& context, ChunkId chunk, std::shared_ptr<StoredReplica> stored,
          Callback<> on_sealed);

  ShardContext& GetContext() const { return context_; }
  ChunkId GetChunk() const { return chunk_; }
  ShardVolume& GetVolume() const { return *volume_; }
  ReplicaId GetId() const { return GetState().replica_id; }
  StoredReplica& GetStored() const { return *stored_; }
  RecordLog& GetRecordLog() const { return stored_->GetRecordLog(); }
  ChunkReader& GetReader() const { return stored_->GetReader(); }
  Checkpointer& GetCheckpointer() const { return stored_->GetCheckpointer(); }
  const ReplicaState& GetState() const { return stored_->GetState(); }

  // Rises as soon as a seal is requested, before it is durable.
  Epoch GetSealedEpoch() const { return sealed_epoch_; }
  // Whether records of `epoch` may be logged (W3).
  bool IsFollowing(Epoch epoch) const {
    return epoch == sealed_epoch_ && epoch == GetState().started_epoch;
  }
  // Fails with kStaleEpoch unless exactly `epoch` is sealed.
  Status CheckEpoch(Epoch epoch) const;
  // R1. Completes when the seal and all earlier appends are durable, and fails if a higher epoch
  // has been sealed by then.
  Task<Status> Seal(Epoch epoch);
  // A floor counts as the checkpoint (P4).
  LogSummary SummarizeLog() const;
  // The `last_image_seq` and the `stable_epoch` of the state, with the image changes in progress.
  Floor GetImagePrefix() const;
  // Returns an epoch in which all that the replica may send as the source of a copy was stable.
  Epoch GetSourceEpoch() const;
  // M5. Call before anything of `log` is stored. Fails with kStaleEpoch if the image has records
  // that `log` excludes, or may get them.
  Status CheckHistory(const MergedLog& log);
  // M5. Whether the target or the cut of the open copy may be from records that `log` lacks.
  bool HasDivergedCopy(const MergedLog& log) const;
  // Call once the open copy, if any, has passed that check.
  void RecordCheckedLog(const MergedLog& log) { checked_epochs_ = {log.epoch, log.merged_epoch}; }
  // Has the replica reported lost, so that the controller replaces it (M2).
  void Retire(const Status& cause);
  // Returns the records in known damage whose payload cannot be read, unless the log shows that
  // they are committed.
  Task<LogRuns> ListDispensableRecords() const;

  // Only for limits that come from the log which this replica holds (C1).
  void SetCheckpointLimits(CheckpointLimits limits);
  void RaiseStableSeq(Seq seq, Epoch epoch = kUnknownEpoch);
  Seq GetStableSeq() const { return stored_->GetCheckpointer().GetStableSeq(); }

  // The longest prefix that two members are known to hold without a floor (P1).
  Floor GetCompletePrefix() const { return stored_->GetHints().complete_prefix; }
  void RaiseCompletePrefix(Floor prefix) {
    if (prefix.seq >= GetCompletePrefix().seq) SetCompletePrefix(prefix);
  }
  // It is durable with the next start of an epoch.
  void ForgetCompletePrefix() { SetCompletePrefix({}); }

  // Each chunk is due at a fixed phase of the wall clock, whichever replica is its primary. The
  // result is zero if no scrub has ended since that phase last passed.
  Duration GetScrubDelay() const;
  uint64_t GetScrubOffset() const { return stored_->GetHints().scrub_offset; }
  // Every replica learns of the steps of a scrub, so a later primary can continue it.
  void RecordScrubStep(ByteRange range);

  // The grants that it has released because it lags, since it last started an epoch (P5).
  int GetDeclinedGrantCount() const { return declined_grant_count_; }
  void CountDeclinedGrant() { ++declined_grant_count_; }
  void ResetDeclinedGrantCount() { declined_grant_count_ = 0; }

  // Whether it was the primary of the last epoch that it started, and may be unable to send its
  // last records: they did not reach a second member in time, or it has missed a whole epoch since.
  bool HasStalledAsPrimary() const {
    const Epoch epoch = GetState().started_epoch;
    return epoch != 0 &&
           (stalled_epoch_ == epoch || (served_epoch_ == epoch && sealed_epoch_ > epoch + 1));
  }
  void SetStalledEpoch(Epoch epoch) { stalled_epoch_ = epoch; }

  // Limits the rate of releases in favor of a member that may turn out to be as slow.
  bool TryBeginSpeculativeRelease() {
    if (context_.Now() < next_speculative_release_time_) return false;
    next_speculative_release_time_ = context_.Now() + kUnusableMemberDuration;
    return true;
  }

  LogTrust GetLogTrust() const {
    if (!is_confirmed_) {
      return context_.options.is_unconfirmed_copy ? LogTrust::kCopied : LogTrust::kUnconfirmed;
    }
    return IsPreviousEpoch(served_epoch_) ? LogTrust::kLastPrimary : LogTrust::kConfirmed;
  }
  void SetConfirmed(bool is_confirmed) { is_confirmed_ = is_confirmed; }
  void SetServedEpoch(Epoch epoch) { served_epoch_ = epoch; }
  // Call before this process starts `log` as its primary.
  void RecordStartAsPrimary(const MergedLog& log);
  // The number of epochs, through the started one, in which this process has started only as the
  // primary, and has not served. Zero without a damaged image.
  uint32_t CountUnservedEpochs() const;

  // See ChunkAssignment::can_vote.
  bool CanVote() const { return can_vote_; }
  void SetCanVote(bool can_vote) { can_vote_ = can_vote; }

  // Whether a block or a record is known to be damaged, and has not been repaired or overwritten.
  bool HasDamagedImage() const { return !GetState().damage.IsEmpty(); }

  // A step of recovery or catch-up that outlasts its timeout is repeated from its beginning. So the
  // timeouts double after each such attempt, across epochs, until the replica has caught up.
  Duration ScaleSyncTimeout(Duration timeout) const { return timeout * sync_timeout_factor_; }
  void DoubleSyncTimeouts() { sync_timeout_factor_ = std::min(2 * sync_timeout_factor_, 16); }
  // The same for the seals, separately, because a partition makes them time out too.
  Duration GetSealTimeout() const { return seal_timeout_; }
  void DoubleSealTimeout() { seal_timeout_ = std::min(2 * seal_timeout_, kDiskStallTimeout); }
  void ResetSyncTimeouts() {
    sync_timeout_factor_ = 1;
    seal_timeout_ = kStallTimeout;
    damaged_recovery_count_ = 0;
  }

  // The recoveries that have failed at a source's damage since ResetSyncTimeouts.
  uint64_t GetDamagedRecoveryCount() const { return damaged_recovery_count_; }
  void CountDamagedRecovery() { ++damaged_recovery_count_; }

  CopyRounds& GetCopyRounds() { return copy_rounds_; }

  // Runs one store operation that changes the image or the copy state, after all earlier ones. Once
  // begun, it holds back later ones until it completes, even if its caller is cancelled.
  Task<Status> ChangeImage(Callback<Task<Status>(BlockTransfer&)> operation);

 private:
  bool IsStartedEpochUnserved() const;

  bool IsPreviousEpoch(Epoch epoch) const { return epoch != 0 && epoch + 1 == sealed_epoch_; }
  void SetCompletePrefix(Floor prefix);
  static Task<> FinishImageChange(Semaphore::Permit permit, Task<Status> operation,
                                  Promise<Status> result);

  ShardContext& context_;
  ChunkId chunk_;
  std::shared_ptr<ShardVolume> volume_ = context_.volumes.GetVolume(chunk_.volume);
  std::shared_ptr<StoredReplica> stored_;
  Callback<> on_sealed_;
  Epoch sealed_epoch_;
  Epoch served_epoch_ = 0;
  Epoch first_unserved_epoch_ = 0;
  // The last that it has tried to start as the primary, and the last before that it has started so.
  std::array<Epoch, 2> primary_epochs_{};
  std::array<Epoch, 2> checked_epochs_{};  // The open copy agrees with the logs of these.
  Epoch stalled_epoch_ = 0;
  Instant next_speculative_release_time_ = Instant::min();
  bool is_confirmed_ = true;
  int declined_grant_count_ = 0;
  bool can_vote_ = false;
  int sync_timeout_factor_ = 1;
  Duration seal_timeout_ = kStallTimeout;
  uint64_t damaged_recovery_count_ = 0;
  CopyRounds copy_rounds_;
  Semaphore image_lock_{1};
  Task<> image_change_;
};

}  // namespace cleat
