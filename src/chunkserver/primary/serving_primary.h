#pragma once

#include <optional>

#include "chunkserver/primary/client_reply.h"
#include "chunkserver/primary/commit_timer.h"
#include "chunkserver/primary/read_service.h"
#include "chunkserver/scrub/damage_repairer.h"
#include "chunkserver/scrub/verifier.h"
#include "replication/primary_health.h"
#include "rpc/client_messages.h"

namespace cleat {

// The data path of a primary whose epoch a quorum has started (R4): connects the sequencer to the
// local store, the followers and the lease. Destroying it answers every open request.
class ServingPrimary final : private Sequencer::Host {
 public:
  // The local replica durably holds the whole log, through `last_seq`.
  ServingPrimary(Replica& replica, Epoch epoch, const ReplicaGroup& group, Seq last_seq,
                 WriterEpoch min_writer_epoch);

  // M5. A rollback may have removed writes that a reader has seen and that their writer has no
  // answer for. A writer of release 0.3.0 repeats them only after the merge. So a read of those in
  // `report` waits until it has, or for kQueuedCallTimeout.
  void DelayReads(WitnessReport report) { witness_report_ = std::move(report); }

  // Replaces `submission.on_done`.
  void Submit(Submission&& submission, ClientReply reply);
  bool HasStaleSnapshotId(const RecordHeader& header) const {
    return sequencer_.HasStaleSnapshotId(header);
  }
  void Read(ByteRange range, ClientReply reply);
  void FindLeadingRun(ByteRange range, ClientReply reply);
  void ReadSnapshot(const ReadRequest& request, ClientReply reply);
  void ListChanges(const ListChangesRequest& request, ClientReply reply);
  const SnapshotTable* MarkSnapshots(const SnapshotTable& target) {
    return sequencer_.MarkSnapshots(replica_.GetChunk(), target);
  }
  void Verify(uint64_t offset, bool returns_finding, ClientReply reply);
  void Charge(uint64_t chunk_index, const Packet<ChargeRequest>& request, ClientReply reply);
  // Fails with kNoSpace if the disks of `chunk`, which is this one, have only their reserve left.
  Status CheckSpace(ChunkId chunk) const;
  // The local log has made the record durable.
  void HandleLocalWrite(Seq seq);
  // `voter_index` is into ReplicaGroup::GetVoters.
  void HandleVoterStatus(size_t voter_index, Seq durable_seq, Seq contiguous_seq);
  void HandleConfirmed(const ConfirmMessage& message) {
    reads_.GetConfirmer().HandleConfirmed(message);
  }
  DamageRepairer& GetDamageRepairer() { return damage_repairer_; }

  // Call periodically. Retries, expires and repeats what is waiting. Returns why another replica
  // would be a better primary, if this one has made no progress for too long.
  Status Poll(Instant now);
  // Whether any request is open.
  bool IsBusy() const;
  // For a planned handover: admits no more writes.
  void StopAdmitting() { is_admitting_ = false; }
  bool HasUncommitted() const { return sequencer_.HasUncommitted(); }
  // V6. A learner could replace the last member that has the right version of a block.
  bool DelaysLearners() const {
    return copy_comparisons_.IsRunning() && verifier_.CanVerifyImage();
  }
  proto::DamageLevel GetDamageLevel() const {
    if (verifier_.HasUnrepairedDifference()) return proto::UNREPAIRABLE_DAMAGE;
    const proto::DamageLevel level = damage_repairer_.GetDamageLevel();
    const bool is_degraded =
        level == proto::NO_DAMAGE && copy_comparisons_.IsRunning() && verifier_.HasUncomparedCopy();
    return is_degraded ? proto::UNEXAMINED_DAMAGE : level;
  }

  Seq GetLastSeq() const { return sequencer_.GetLastSeq(); }
  Seq GetStableSeq() const { return sequencer_.GetStableSeq(); }
  // Also applies the limits to the local replica.
  CheckpointLimits UpdateCheckpointLimits();

 private:
  Status CheckAdmission(Record& record) override;
  void Replicate(const Record& record) override;
  void Publish(Seq seq) override;
  std::optional<RecordHeader> FindHeader(Epoch epoch, Seq seq) const override {
    return replica_.GetStored().GetRecordLog().FindHeader(epoch, seq);
  }

  // Each answers `reply` and returns false if the request is refused.
  bool CheckVolumeLimits(uint64_t payload_bytes, ClientReply& reply);
  bool CheckRead(ByteRange range, uint64_t payload_bytes, ClientReply& reply);
  bool CheckImportHasEnded(ClientReply& reply) const;
  bool CheckSnapshotExists(SnapshotId id, ClientReply& reply) const;
  bool AwaitsRepeatedWrite(ByteRange range);
  bool IsLeaseUsable(Instant now) const;
  Status CheckCapacity(uint64_t payload_bytes, WorkClass work_class) const;
  PrimaryHealth::Sample SampleHealth(Instant now);
  void ReportQueuedRecord(Instant now);
  Task<> ServeVerify(uint64_t offset, bool returns_finding, ClientReply reply,
                     ByteBudget::Reservation reservation);

  Replica& replica_;
  ShardContext& context_;
  const ReplicaGroup& group_;
  Sequencer sequencer_;
  MemberAccess members_;
  BlockRepairer block_repairer_{replica_, group_, members_};
  DamageRepairer damage_repairer_{replica_, group_, members_, block_repairer_};
  Verifier verifier_{replica_, members_, block_repairer_};
  UpgradeVerifier upgrade_verifier_;
  PrimaryHealth health_;
  const Instant start_time_ = context_.Now();
  WaitTimes<PrimaryWait>& waits_ = replica_.GetVolume().waits.primary;
  CommitTimer commit_timer_{waits_};
  WitnessReport witness_report_;
  bool is_admitting_ = true;
  bool lacked_support_ = false;  // A request has been delayed for lack of it.
  // The payload size and the class of the last record that the log had no room for.
  std::optional<std::pair<uint64_t, WorkClass>> refused_record_;
  Instant refusal_time_;         // Since when there has been such a record, and no commit.
  uint64_t store_progress_ = 0;  // As of the last time that it counted for that record.
  uint64_t commit_count_ = 0;
  Seq polled_prefix_seq_ = 0;
  Instant prefix_time_ = start_time_;  // Of its last change, or the last ReportQueuedRecord.
  Instant next_expiry_time_;
  Task<> scrubs_;
  Task<> copy_comparisons_ = verifier_.RunCopyComparisons();
  ReadService reads_;
  TaskGroup tasks_;
};

}  // namespace cleat
