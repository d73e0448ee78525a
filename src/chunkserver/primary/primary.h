#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "chunkserver/catch_up/log_sync.h"
#include "chunkserver/primary/recovery.h"
#include "chunkserver/primary/serving_primary.h"

namespace cleat {

// The life of one grant: recovery, starting the followers, serving, and release (R1 to R4, M1).
class Primary {
 public:
  using Request = Callback<void(ServingPrimary&)>;

  Primary(Replica& replica, Epoch epoch, const Grant& grant);

  Epoch GetEpoch() const { return epoch_; }
  void UpdateGrant(const Grant& grant);
  // L7. `successor` holds the next epoch's grant, and waits for the release.
  void HandOverTo(const Member& successor);
  // L7. These two are the successor's side. BeginRecovery requires the predecessor's release.
  Task<Result<Packet<Empty>>> ConnectToFollowers() const;
  void BeginRecovery();
  // Final. Answers every open request with kNotPrimary. Not from one of this object's tasks.
  void Release(const Status& reason);

  // Returns the object that serves a client request, or null if there is none yet. Only a read or a
  // write counts as load.
  ServingPrimary* AcceptRequest(uint64_t payload_bytes, const ClientReply& reply);
  // Runs `request` once the primary serves. Destroys it instead if that will not happen, or if too
  // many requests are waiting.
  void HoldRequest(uint64_t payload_bytes, Request request);
  // Likewise, for ServingPrimary::Submit.
  void HoldWrite(Submission&& submission, ClientReply reply);

  // See Sequencer::MarkSnapshots.
  StableSnapshots MarkSnapshots(const SnapshotTable& target);

  // See RecordLog::SetDurabilityHandler.
  void HandleDurableRecord(const RecordHeader& header) {
    if (serving_ && header.epoch == epoch_) serving_->HandleLocalWrite(header.seq);
  }
  void HandleStatus(const Packet<StatusMessage>& message);
  void HandleConfirmed(const Packet<ConfirmMessage>& message);
  void HandleWitnessReport(WitnessReport report);
  // Returns the checkpoint that `follower` should copy, and keeps the log from there (C3, P7).
  Seq PrepareCopy(ReplicaId follower);
  // A follower could not catch up from the local replica.
  void HandleDamagedImage(uint64_t offset);
  // See DamageRepairer.
  void CheckpointDamage();
  void ScheduleRepairs();
  // Returns nothing unless a follower may copy the local replica's damage as such (V3).
  std::optional<DamageScope> FindDamageScope() const;
  // See StatusMessage::IsBlockedByDamage.
  bool HasBlockedFollower() const;
  bool IsForcedRecovery() const { return is_forced_recovery_; }

  PrimaryReport BuildReport() const;
  void AddMetrics(ShardMetrics& metrics) const;

 private:
  struct HeldRequest {
    Request request;
    ByteBudget::Reservation reservation;
  };

  struct SendSample {
    uint64_t bytes = 0;
    uint64_t queue_step_count = 0;
  };

  // Without this limit, the recoveries of idle chunks would delay those that clients wait for.
  Task<> StartRecoveryInTurn();
  void StartRecovery();
  void RecordRequest(Instant time);
  Task<> Recover(Grant grant);
  // Keeps serving until few enough of the shard's other chunks are being handed over.
  Task<> HandOver();
  // Moves to the next phase if its condition holds.
  void AdvancePhase();
  // Returns the last record that the local replica has started with.
  Seq GetStartSeq() const { return log_->last_seq + witness_.repeated_write_count; }
  void StartServing();
  void SetPhase(PrimaryPhase phase);
  void SchedulePoll(Duration interval);
  void Poll();
  Status PollRecovery(Instant now);
  // Fails if the serving primary cannot replicate in time because it sends very slowly.
  bool AwaitsSilentWitness(Instant now) const;
  Status CheckSendRate(Instant now);
  // Returns whether every follower is settled.
  bool PollFollowers(Instant now);
  // Returns the floor that a lagging voter may take now, if any (P2).
  Floor UpdateFloorOffer(Instant now);
  bool AllowsFloors() const;
  // Returns the highest floor that a follower could take, if any.
  Floor FindFloor() const;
  // The result lacks `offer` if `link` must not take a floor.
  FloorTerms MakeFloorTerms(const FollowerLink& link, Floor offer) const;
  void SendStart(const FollowerLink& link, FloorTerms terms, Instant now);

  Replica& replica_;
  ShardContext& context_;
  Epoch epoch_;
  WriterEpoch min_writer_epoch_;
  PrimaryPhase phase_ = PrimaryPhase::kRecovering;
  ReplicaGroup group_;
  bool is_membership_stored_ = false;
  bool is_forced_recovery_ = false;
  bool has_required_seals_ = false;  // A restore or a forced recovery has not ended.
  // Since when the epoch has been waiting for a second member, to serve or to raise `stable_seq`.
  std::optional<Instant> quorum_wait_time_;
  std::optional<SendSample> send_sample_;  // From kStallTimeout into that wait.
  Seq polled_stable_seq_ = 0;
  std::optional<Grant> pending_grant_;  // Set until the recovery begins.
  std::optional<Member> successor_;
  std::optional<Instant> handover_deadline_;
  Instant progress_time_;
  Instant request_time_;
  bool has_request_ = false;
  uint32_t sync_step_count_ = 0;
  uint64_t request_count_ = 0;
  uint64_t request_bytes_ = 0;
  Status recovery_failure_;
  std::optional<MergedLog> log_;  // Set once the local replica has started.
  std::vector<HeldRequest> held_requests_;
  LogSync sync_;
  WitnessExchange witness_;
  std::unique_ptr<ServingPrimary> serving_;
  Duration poll_interval_{};
  BatchQueue::Entry poll_{[this] { Poll(); }};
  Task<> recovery_;
  Task<> recovery_turn_;
  Task<> handover_;
};

}  // namespace cleat
