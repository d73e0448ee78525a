#pragma once

#include <array>

#include "chunkserver/primary/client_reply.h"
#include "chunkserver/primary/read_confirmer.h"
#include "chunkserver/primary/request_gate.h"
#include "chunkserver/scrub/verifier.h"
#include "rpc/client_messages.h"

namespace cleat {

// The data path of a primary whose epoch a quorum has started (R4): connects the sequencer to the
// local store, the followers and the lease. Destroying it answers every open request.
class ServingPrimary final : private Sequencer::Host {
 public:
  // The local replica durably holds the whole log, through `last_seq`.
  ServingPrimary(Replica& replica, Epoch epoch, const ReplicaGroup& group, Seq last_seq,
                 WriterEpoch min_writer_epoch);

  // Replaces `submission.on_done`.
  void Submit(Submission submission, ClientReply reply);
  void Read(ByteRange range, ClientReply reply);
  void FindLeadingRun(ByteRange range, ClientReply reply);
  void Verify(uint64_t offset, ClientReply reply);
  void Charge(const ChargeRequest& request, ClientReply reply);
  // `voter_index` is into ReplicaGroup::GetVoters.
  void HandleVoterStatus(size_t voter_index, Seq durable_seq, Seq contiguous_seq);
  void HandleConfirmed(const ConfirmMessage& message) { confirmer_.HandleConfirmed(message); }
  // Looks for damage in the local image from `offset` on, after a copy from it has failed.
  void RepairInBackground(uint64_t offset);

  // Call periodically. Retries, expires and repeats what is waiting. Returns why another replica
  // would be a better primary, if this one has made no progress for too long.
  Status Poll(Instant now);
  // Whether any request is open.
  bool IsBusy() const;
  // For a planned handover: admits no more writes.
  void StopAdmitting() { is_admitting_ = false; }
  bool HasUncommitted() const { return sequencer_.HasUncommitted(); }
  bool HasUnrepairableData() const { return verifier_.HasUnrepairableData(); }

  Seq GetLastSeq() const { return sequencer_.GetLastSeq(); }
  // Also applies the limits to the local replica.
  CheckpointLimits UpdateCheckpointLimits();

 private:
  // Detects a value that has stayed the same while it was expected to change.
  class StallDetector {
   public:
    explicit StallDetector(Duration timeout = 1s) : timeout_(timeout) {}
    bool IsStalled(bool expects_change, uint64_t value, Instant now);

   private:
    Duration timeout_;
    uint64_t value_ = 0;
    std::optional<Instant> since_;
  };

  Status CheckAdmission(const RecordHeader& header) override;
  void Replicate(const Record& record) override;
  void Publish(Seq seq) override;

  void StartWrite(Submission submission, ClientReply reply);
  // Answers `reply` and returns null if the read is refused.
  ByteBudget::Reservation ReserveRead(uint64_t payload_bytes, ClientReply& reply);
  bool NeedsConfirmation() const;
  bool IsLeaseUsable(Instant now) const;
  Status CheckCapacity(uint64_t payload_bytes) const;
  // Whether the disk may hang although no log write shows it: checkpoints or reads do not finish.
  bool IsDiskSuspect(Instant now);
  Task<> AppendLocally(Record record, Instant admitted_at);
  Task<> ServeRead(ByteRange range, ClientReply reply, ByteBudget::Reservation reservation);
  Task<> ServeLeadingRun(ByteRange range, ClientReply reply, ByteBudget::Reservation reservation);
  Task<Result<Buffer>> ReadWithRepair(ByteRange range);
  Task<> ServeVerify(uint64_t offset, ClientReply reply, ByteBudget::Reservation reservation);

  Replica& replica_;
  ShardContext& context_;
  const ReplicaGroup& group_;
  Sequencer sequencer_;
  ReadConfirmer confirmer_;
  Verifier verifier_;
  bool is_admitting_ = true;
  bool lacked_support_ = false;            // A request has been delayed for lack of it.
  std::optional<uint64_t> refused_bytes_;  // Of a request that the log has no room for.
  Status read_failure_;  // Of a local read that another replica may be able to serve.
  Instant start_time_ = context_.Now();
  uint64_t commit_count_ = 0;
  // Disk reads in progress, by the parity of the period in which they began.
  std::array<uint32_t, 2> read_counts_{};
  size_t read_period_ = 0;
  Instant next_read_period_time_ = Instant::min();
  Instant next_expiry_time_;
  StallDetector commit_stall_;
  StallDetector local_stall_;
  StallDetector write_stall_{3s};
  StallDetector checkpoint_stall_{3s};
  StallDetector confirm_stall_;
  StallDetector support_stall_;
  Task<Status> background_repair_;
  Task<> scrubs_;
  RequestGate gate_{replica_};
  TaskGroup tasks_;
};

}  // namespace cleat
