#include "chunkserver/primary/primary.h"

#include <spdlog/spdlog.h>

#include "base/check.h"
#include "base/test_hooks.h"
#include "base/tuning.h"
#include "chunkserver/primary/handover.h"

namespace cleat {
namespace {

constexpr Duration kIdlePollInterval = 2 * kIdlePeriod;
constexpr Duration kRepetitionTimePerMib = 1s;

// M5. Only a whole write counts as progress, and the writes of `report` share the writer's link.
Duration AddRepetitionTime(Duration timeout, const WitnessReport& report) {
  uint64_t byte_count = 0;
  for (const UnansweredWrite& write : report.unanswered_writes) {
    byte_count += std::min<uint64_t>(write.range.length, kChunkBytes);
  }
  const auto mib_count = static_cast<int64_t>(byte_count / kMiB);
  return std::min(timeout + mib_count * kRepetitionTimePerMib, kBulkStallTimeout);
}

bool IsQueuedAtVoter(const ReplicaGroup& group, Instant now) {
  return std::ranges::any_of(group.GetVoters(),
                             [now](const auto& voter) { return voter->HasQueuedRecord(now); });
}

}  // namespace

Primary::Primary(Replica& replica, Epoch epoch, const Grant& grant)
    : replica_(replica),
      context_(replica.GetContext()),
      epoch_(epoch),
      min_writer_epoch_(grant.min_writer_epoch),
      group_(replica, epoch, grant),
      pending_grant_(grant),
      progress_time_(context_.Now()),
      request_time_(progress_time_ - kIdlePeriod),
      sync_(replica, epoch) {
  UpdateGrant(grant);
}

void Primary::UpdateGrant(const Grant& grant) {
  if (phase_ == PrimaryPhase::kReleased) return;
  group_.Update(grant);
  replica_.GetVolume().limiter.SetLimits(grant.limits);
  if (!grant.volume_name.empty()) replica_.GetVolume().name = grant.volume_name;
  if (phase_ == PrimaryPhase::kAwaitingMembers && !is_membership_stored_) {
    progress_time_ = context_.Now();
  }
  is_membership_stored_ = group_.IsStoredIn(grant);
  has_required_seals_ = !grant.required_seals.empty();
  is_forced_recovery_ = grant.is_forced_recovery;
  if (!grant.has_predecessor || CLEAT_MUTATION("recover_before_release")) BeginRecovery();
  SchedulePoll(kRequestTickInterval);
  if (grant.release_requested && !handover_deadline_ && !handover_.IsRunning())
    handover_ = HandOver();
  if (phase_ != PrimaryPhase::kReleased) AdvancePhase();
}

void Primary::HandOverTo(const Member& successor) {
  if (std::exchange(successor_, successor)) return;
  if (phase_ == PrimaryPhase::kReleased) return AnnounceRelease(replica_, epoch_, successor);
  handover_ = HandOver();
}

Task<Result<Packet<Empty>>> Primary::ConnectToFollowers() const {
  return OpenVoterLanes(context_, group_);
}

void Primary::BeginRecovery() {
  if (!pending_grant_ || recovery_turn_.IsRunning() || phase_ == PrimaryPhase::kReleased) return;
  const std::vector<Member>& members = pending_grant_->members;
  const auto own = std::ranges::find(members, replica_.GetId(), &Member::replica_id);
  CLEAT_CHECK(own != members.end());
  replica_.GetVolume().clients.AnnounceRoute(replica_.GetChunk(), epoch_, own->endpoint);
  if (has_request_) return StartRecovery();
  recovery_turn_ = StartRecoveryInTurn();
}

Task<> Primary::StartRecoveryInTurn() {
  const Task<Semaphore::Permit> turn = context_.idle_recoveries.Acquire();
  const bool is_queued = !turn.IsDone();
  const Semaphore::Permit permit = co_await turn;
  // The permit may come from another Primary's destructor.
  if (is_queued) co_await context_.runtime.executor.Yield();
  StartRecovery();
  co_await Sleep(context_.runtime.clock, kMaxRecoveryTurn);
}

void Primary::StartRecovery() {
  quorum_wait_time_ = progress_time_ = context_.Now();
  recovery_ = Recover(*std::exchange(pending_grant_, std::nullopt));
  SchedulePoll(kRequestTickInterval);
}

void Primary::RecordRequest(Instant time) {
  request_time_ = time;
  has_request_ = true;
  if (pending_grant_ && recovery_turn_.IsRunning()) {
    CLEAT_COVER("request_started_queued_recovery");
    recovery_turn_ = {};
    StartRecovery();
  }
  SchedulePoll(kRequestTickInterval);
}

Task<> Primary::HandOver() {
  Semaphore::Permit permit;
  if (serving_ && successor_) {
    co_await PrepareHandover(replica_, epoch_, *successor_);
  } else if (serving_) {
    permit = co_await context_.handovers.Acquire();
  }
  if (phase_ == PrimaryPhase::kReleased) co_return;
  handover_deadline_ = context_.Now() + kHandoverDrainTimeout;
  if (serving_) serving_->StopAdmitting();
  SchedulePoll(kRequestTickInterval);
  AdvancePhase();
  // The next epoch's assignment releases the permit sooner, by destroying this object.
  co_await Sleep(context_.runtime.clock, kMaxHandoverDuration);
}

void Primary::Release(const Status& reason) {
  if (phase_ == PrimaryPhase::kReleased) return;
  spdlog::log(
      reason.code() == StatusCode::kUnavailable ? spdlog::level::info : spdlog::level::debug,
      "chunk {}: released epoch {}: {}", replica_.GetChunk(), epoch_, reason);
  // Before the refusals, which would send the clients to the controller.
  if (successor_) AnnounceRelease(replica_, epoch_, *successor_);
  recovery_turn_ = {};
  recovery_ = {};
  witness_ = {};
  poll_.Cancel();
  serving_.reset();
  held_requests_.clear();
  log_.reset();
  SetPhase(PrimaryPhase::kReleased);
}

ServingPrimary* Primary::AcceptRequest(uint64_t payload_bytes, const ClientReply& reply) {
  if (phase_ == PrimaryPhase::kReleased) return nullptr;
  if (reply.IsDataRequest()) ++request_count_;
  request_bytes_ += payload_bytes;
  RecordRequest(reply.GetReceiveTime());
  return serving_.get();
}

void Primary::HoldRequest(uint64_t payload_bytes, Request request) {
  if (phase_ == PrimaryPhase::kReleased) return;
  if (auto reservation = context_.waiting_requests.TryReserve(payload_bytes)) {
    held_requests_.push_back({std::move(request), std::move(reservation)});
  }
}

void Primary::HoldWrite(Submission&& submission, ClientReply reply) {
  if (phase_ == PrimaryPhase::kReleased) return;
  auto reservation = context_.waiting_requests.TryReserve(submission.record.payload.size());
  const bool awaits_writes = witness_.request && witness_.report;
  if (!reservation && (!awaits_writes ||
                       !witness_.held_writes.ReserveListedWrite(
                           submission.record.header, *witness_.report, context_.repeated_writes))) {
    return;
  }
  const bool is_new = witness_.held_writes.AddWrite(
      {std::move(submission), std::move(reply), std::move(reservation)});
  if (!is_new || !awaits_writes) return;
  progress_time_ = quorum_wait_time_.emplace(context_.Now());
  witness_.changed.NotifyAll();
}

StableSnapshots Primary::MarkSnapshots(const SnapshotTable& target) {
  if (!serving_) return {};
  RecordRequest(context_.Now());
  return {serving_->MarkSnapshots(target), serving_->GetStableSeq()};
}

void Primary::HandleStatus(const Packet<StatusMessage>& message) {
  const StatusMessage& status = message.body;
  const std::optional<size_t> index = group_.FindLink(status.address.replica_id);
  if (!index || !log_) return;
  if (status.sealed_epoch > epoch_ && !CLEAT_MUTATION("append_without_seal_check")) {
    CLEAT_COVER("primary_deposed_by_status");
    Release(Status(StatusCode::kStaleEpoch, "a replica has sealed epoch {}", status.sealed_epoch));
    return;
  }
  const Instant now = context_.Now();
  // M5. It copies only after it has checked its forks, and what it copies then passes them all.
  if (!log_->forks.empty() &&
      (status.started_epoch == epoch_ || (serving_ && status.is_copying != 0))) {
    replica_.GetRecordLog().RemoveForks(status.address.replica_id);
  }
  const bool is_voter = *index < group_.GetVoters().size();
  if (group_.GetLinks()[*index]->HandleStatus(message, now) && is_voter) progress_time_ = now;
  if (serving_ && is_voter && status.started_epoch == epoch_ && status.can_vote != 0) {
    serving_->HandleVoterStatus(*index, status.durable_seq, status.contiguous_seq);
    if (status.HasDamagedBlocks()) serving_->GetDamageRepairer().HandleDamagedVoter(*index);
  }
  AdvancePhase();
}

void Primary::HandleConfirmed(const Packet<ConfirmMessage>& message) {
  if (serving_) serving_->HandleConfirmed(message.body);
}

void Primary::HandleWitnessReport(WitnessReport report) {
  if (!witness_.request) return;
  if (!witness_.report && !report.unanswered_writes.empty()) progress_time_ = context_.Now();
  witness_.report = std::move(report);
  witness_.changed.NotifyAll();
  SchedulePoll(kRequestTickInterval);
  // No follower is at fault for the wait so far.
  quorum_wait_time_ = context_.Now();
}

Seq Primary::PrepareCopy(ReplicaId follower) {
  const std::optional<size_t> index = group_.FindLink(follower);
  if (!index || !serving_) return UINT64_MAX;
  replica_.GetRecordLog().RemoveForks(follower);  // See HandleStatus.
  FollowerLink& link = *group_.GetLinks()[*index];
  // It logs the later records while it copies, and may still have to fetch them.
  if (link.IsPartial() && link.GetNeededSeq() >= replica_.GetState().checkpoint_seq) {
    return link.GetNeededSeq();
  }
  const CheckpointLimits limits = serving_->UpdateCheckpointLimits();
  Seq target_seq = std::min(limits.stable_seq, replica_.GetState().contiguous_seq);
  // P7. The log has not held the records of one round, and later rounds may be no shorter.
  if (link.CountCopyRound() > context_.options.max_rounds_without_floor && !link.IsPartial()) {
    if (const FloorTerms terms = MakeFloorTerms(link, FindFloor()); terms.offer.seq != 0) {
      CLEAT_COVER(link.IsVoter() ? "floor_offered_to_end_copy" : "floor_offered_to_learner");
      // A follower ignores probes until it has started the epoch.
      if (link.IsVoter() && !link.HasStarted()) SendStart(link, terms, context_.Now());
      link.SendProbe(limits, group_.IsUrgent(link, context_.Now()), terms);
      target_seq = terms.offer.seq;
    }
  }
  link.RaiseNeededSeq(target_seq);
  replica_.SetCheckpointLimits({limits.stable_seq, group_.GetRetainedSeq()});
  return target_seq;
}

void Primary::HandleDamagedImage(uint64_t offset) {
  const Instant now = context_.Now();
  if (serving_ && group_.CanRebuildLogFromVoters(now)) {
    CLEAT_COVER("damaged_primary_released_beside_partial_replica");
    Release({StatusCode::kUnavailable,
             "the image is damaged after offset {}, and no backup has a current one", offset});
  } else if (phase_ == PrimaryPhase::kRecovering && now - progress_time_ >= kStallTimeout) {
    // Only a serving primary repairs, and no follower has started without the image.
    recovery_failure_ = {StatusCode::kUnavailable, "the image is damaged after offset {}", offset};
  }
}

void Primary::CheckpointDamage() {
  if (serving_) return serving_->GetDamageRepairer().CheckpointDamage();
  // No follower can fetch a damaged record, whereas a copy can skip its blocks.
  if (log_ && AllowsFloors() && group_.HasMissingVoter(context_.Now())) {
    const Floor floor = FindFloor();
    replica_.RaiseStableSeq(floor.seq, floor.epoch);
  }
  std::ignore = replica_.GetCheckpointer().CheckpointNow();
}

void Primary::ScheduleRepairs() {
  if (serving_) serving_->GetDamageRepairer().ScheduleRepairs();
}

std::optional<DamageScope> Primary::FindDamageScope() const {
  if (!log_) return std::nullopt;
  const Instant now = context_.Now();
  if (serving_ && group_.HasAvailableVoter(now)) {
    if (!serving_->GetDamageRepairer().HasExhaustedSources()) return std::nullopt;
    return DamageScope::kOutdatedOrHole;
  }
  // A voter that returns with a good copy can prove that only by its checksum.
  if (std::ranges::any_of(group_.GetVoters(), &FollowerLink::IsDetached)) {
    return DamageScope::kOutdated;
  }
  if (is_forced_recovery_ || std::ranges::any_of(group_.GetVoters(), &FollowerLink::IsLost)) {
    return DamageScope::kOutdatedOrHole;
  }
  // If both voters answer, they hold the whole log between them, unless one is rolled back.
  if (group_.HasMissingVoter(now) || group_.HasRolledBackVoter()) return DamageScope::kNone;
  return std::nullopt;
}

bool Primary::HasBlockedFollower() const {
  return std::ranges::any_of(
      group_.GetLinks(), [](const auto& link) { return link->GetStatus().IsBlockedByDamage(); });
}

PrimaryReport Primary::BuildReport() const {
  const bool includes_learners = !serving_ || !serving_->DelaysLearners();
  return {.chunk = replica_.GetChunk(),
          .epoch = epoch_,
          .phase = phase_,
          .in_sync = log_ ? group_.ListInSync(includes_learners) : std::vector<InSyncReplica>(),
          .damage_level = serving_ ? serving_->GetDamageLevel() : proto::NO_DAMAGE,
          .request_count = request_count_,
          .request_bytes = request_bytes_,
          .witness_request = witness_.request};
}

void Primary::AddMetrics(ShardMetrics& metrics) const {
  if (!serving_) return;
  ++metrics.serving_primary_count;
  const Seq last_seq = serving_->GetLastSeq();
  for (const ReplicaGroup::Link& voter : group_.GetVoters()) {
    const Seq lag = last_seq - std::min(last_seq, voter->GetNeededSeq());
    metrics.max_follower_lag = std::max(metrics.max_follower_lag, lag);
  }
  if (request_count_ == 0) return;
  metrics.loads.push_back({replica_.GetChunk(), epoch_, request_count_, request_bytes_});
}

Task<> Primary::Recover(Grant grant) {
  Result<MergedLog> log = co_await RecoverLog(replica_, epoch_, std::move(grant), sync_, witness_);
  sync_.SetSources({});
  SchedulePoll(kRequestTickInterval);
  if (!log.ok()) {
    recovery_failure_ = log.status();
    co_return;
  }
  log_ = *std::move(log);
  // M5. It has started this log, and an obsolete fork could be combined with a later one.
  std::erase_if(log_->forks,
                [this](const auto& fork) { return fork.replica_id == replica_.GetId(); });
  replica_.GetRecordLog().RemoveForks(replica_.GetId());
  replica_.SetConfirmed(true);
  progress_time_ = context_.Now();
  if (CLEAT_MUTATION("stable_before_serving")) {
    replica_.SetCheckpointLimits({log_->last_seq, UINT64_MAX});
  }
  PollFollowers(progress_time_);
}

void Primary::AdvancePhase() {
  if (handover_deadline_) {
    if (!serving_ || !serving_->HasUncommitted() || context_.Now() >= *handover_deadline_) {
      Release(Status(StatusCode::kCancelled, "planned handover"));
      // In parallel with the successor's own seal.
      if (successor_) std::ignore = replica_.Seal(epoch_ + 1);
    }
    return;
  }
  if (serving_ && is_membership_stored_) SetPhase(PrimaryPhase::kServing);
  if (serving_ || !log_) return;
  // M5. A follower of release 0.3.0 starts without the repeated writes.
  const auto has_started = [this](const ReplicaGroup::Link& voter) {
    return voter->HasStarted() && (witness_.repeated_write_count == 0 ||
                                   voter->GetStatus().contiguous_seq >= GetStartSeq());
  };
  if (std::ranges::none_of(group_.GetVoters(), has_started) &&
      !CLEAT_MUTATION("serve_after_one_start")) {
    return;
  }
  if (!is_membership_stored_) {
    if (CLEAT_MUTATION("stable_before_members_stored")) {
      replica_.SetCheckpointLimits({log_->last_seq, UINT64_MAX});
    }
    SetPhase(PrimaryPhase::kAwaitingMembers);
  }
  const auto can_vote = [&](const ReplicaGroup::Link& voter) {
    return has_started(voter) && voter->CanVote() && !group_.IsJoining(*voter);
  };
  if ((!replica_.CanVote() || std::ranges::none_of(group_.GetVoters(), can_vote)) &&
      !CLEAT_MUTATION("serve_after_one_start")) {
    CLEAT_COVER("serving_awaited_saved_membership");
    return;
  }
  StartServing();
}

void Primary::StartServing() {
  CLEAT_CHECK(replica_.IsFollowing(epoch_));  // R4
  serving_ =
      std::make_unique<ServingPrimary>(replica_, epoch_, group_, GetStartSeq(), min_writer_epoch_);
  if (auto report = std::exchange(witness_.report, std::nullopt);
      report && !report->sends_unanswered_writes) {
    serving_->DelayReads(*std::move(report));
  }
  recovery_turn_ = {};
  replica_.SetServedEpoch(epoch_);
  replica_.ResetSyncTimeouts();
  if (is_membership_stored_) SetPhase(PrimaryPhase::kServing);
  for (HeldWrites::Entry& held : witness_.held_writes.TakeWrites()) {
    held.reservation.reset();
    serving_->Submit(std::move(held.submission), std::move(held.reply));
  }
  for (HeldRequest& held : std::exchange(held_requests_, {})) {
    held.reservation.reset();
    held.request(*serving_);
  }
}

void Primary::SetPhase(PrimaryPhase phase) {
  CLEAT_CHECK(phase >= phase_);  // An epoch has one merge, and its release is final.
  if (std::exchange(phase_, phase) != phase) context_.events.on_report_changed();
}

void Primary::SchedulePoll(Duration interval) {
  if (poll_.IsQueued() && poll_interval_ <= interval) return;
  poll_interval_ = interval;
  // Aligned, so that one wake-up serves all the chunks of the shard.
  const Duration phase = (context_.Now().time_since_epoch() % interval + interval) % interval;
  poll_.Cancel();
  BatchQueue& polls = interval == kIdlePollInterval ? context_.idle_polls : context_.busy_polls;
  polls.AddWithDelay(poll_, interval - phase);
}

void Primary::Poll() {
  if (pending_grant_) return;
  if (witness_.request) recovery_turn_ = {};
  const Instant now = context_.Now();
  Status status = serving_ ? serving_->Poll(now) : PollRecovery(now);
  if (status.ok() && serving_) status = CheckSendRate(now);
  if (!status.ok()) {
    CLEAT_COVER("primary_released_after_stall");
    Release(status);
    return;
  }
  AdvancePhase();
  if (phase_ == PrimaryPhase::kReleased) return;
  const bool is_settled = log_ && PollFollowers(now);
  const bool is_busy =
      !serving_ || serving_->IsBusy() || now - progress_time_ < kIdlePeriod ||
      (now - request_time_ < kIdlePeriod && !group_.IsReplicatedThrough(serving_->GetLastSeq()));
  if (is_busy && !witness_.request) {
    SchedulePoll(kRequestTickInterval);
  } else if (!is_settled) {
    SchedulePoll(kIdlePollInterval);
  }
}

Status Primary::PollRecovery(Instant now) {
  CLEAT_RETURN_IF_ERROR(recovery_failure_);
  if (std::exchange(sync_step_count_, sync_.GetStepCount()) != sync_.GetStepCount()) {
    progress_time_ = now;
  }
  // The wait is the controller's, and a new epoch would only add to its work.
  if (phase_ == PrimaryPhase::kAwaitingMembers && !is_membership_stored_) return {};
  const bool is_copying =
      sync_.IsCopying() || std::ranges::any_of(group_.GetVoters(), [&](const auto& voter) {
        return voter->GetStatus().is_copying != 0 && voter->IsResponsive(now);
      });
  // With one voter dead, any other epoch would wait for the same slow disk of the other.
  const bool awaits_last_voter =
      replica_.GetState().sealed_epoch == epoch_ && group_.CountSupportingVoters(now) == 1;
  // One step of a copy can include a whole checkpoint at its source.
  const Duration timeout =
      is_copying || awaits_last_voter ? kCheckpointStallTimeout : kStallTimeout;
  if (now - progress_time_ < timeout) return {};
  if (context_.is_disk_stalled) return {StatusCode::kUnavailable, "the local disk has stalled"};
  // Another epoch would wait in the same queues.
  if (now - progress_time_ < kMaxLogSpaceWait && IsQueuedAtVoter(group_, now)) return {};
  // M5. Another epoch would wait for the same member. The controller asks for a handover if the
  // other member reaches it. A writer whose writes do not arrive may reach that member, though.
  if (AwaitsSilentWitness(now) && !witness_.report) {
    held_requests_.clear();  // They occupy a budget of the whole shard.
    witness_.held_writes.TakeWrites();
    progress_time_ = now;
    return {};
  }
  // The next epoch restarts the transfer of the unanswered writes, like a step of the sync.
  const bool awaits_writes = witness_.request && witness_.report;
  if (log_ || sync_.IsStarting() || awaits_writes) {
    const Duration step_timeout =
        awaits_writes ? AddRepetitionTime(timeout, *witness_.report) : timeout;
    if (now - progress_time_ < replica_.ScaleSyncTimeout(step_timeout)) return {};
    replica_.DoubleSyncTimeouts();
  } else {
    if (now - progress_time_ < replica_.GetSealTimeout()) return {};
    replica_.DoubleSealTimeout();
  }
  return {StatusCode::kUnavailable, "recovery makes no progress"};
}

bool Primary::AwaitsSilentWitness(Instant now) const {
  const auto index = witness_.request ? group_.FindLink(witness_.request->absent_id) : std::nullopt;
  return index && group_.GetLinks()[*index]->GetMember().support_expiry->load() <= now;
}

Status Primary::CheckSendRate(Instant now) {
  const Duration wait_time = now - quorum_wait_time_.value_or(now);
  if (wait_time < kStallTimeout) send_sample_.reset();
  if (wait_time >= kStallTimeout && group_.HasOnlyLossyVoters(now) &&
      replica_.TryBeginSpeculativeRelease()) {
    return {StatusCode::kUnavailable, "the links to both backups lose packets"};
  }
  if (wait_time < (send_sample_ ? kSlowSendTimeout : kStallTimeout)) return {};
  SendSample sample;
  for (const ReplicaGroup::Link& voter : group_.GetVoters()) {
    sample.bytes += voter->CountSentBytes();
    sample.queue_step_count += voter->CountQueueSteps();
  }
  if (!send_sample_) send_sample_ = sample;
  const uint64_t min_bytes = kMinPrimarySendRate * ((wait_time - kStallTimeout) / 1s);
  if (sample.queue_step_count == send_sample_->queue_step_count ||
      sample.bytes >= send_sample_->bytes + min_bytes || IsQueuedAtVoter(group_, now) ||
      group_.CountSupportingVoters(now) < group_.GetVoters().size() ||
      !replica_.TryBeginSpeculativeRelease()) {
    return {};
  }
  return {StatusCode::kUnavailable, "the links to both backups are too slow"};
}

bool Primary::PollFollowers(Instant now) {
  const Seq last_seq = serving_ ? serving_->GetLastSeq() : GetStartSeq();
  const CheckpointLimits limits =
      serving_ ? serving_->UpdateCheckpointLimits() : CheckpointLimits();
  const Floor offer = UpdateFloorOffer(now);
  bool is_settled = true;
  for (const ReplicaGroup::Link& link : group_.GetLinks()) {
    is_settled = is_settled && link->IsSettled(last_seq, limits);
    if (!link->Poll(last_seq, limits, now)) continue;
    const FloorTerms terms = MakeFloorTerms(*link, link->IsVoter() ? offer : Floor());
    if (!link->HasStarted()) SendStart(*link, terms, now);
    if (link->HasStarted() || CLEAT_MUTATION("stable_seq_from_other_epoch")) {
      link->SendProbe(limits, group_.IsUrgent(*link, now), terms);
    }
  }
  return is_settled && (!serving_ || limits.stable_seq >= last_seq);
}

Floor Primary::UpdateFloorOffer(Instant now) {
  if (serving_) {
    const Seq stable_seq = serving_->GetStableSeq();
    if (std::exchange(polled_stable_seq_, stable_seq) != stable_seq || !quorum_wait_time_) {
      quorum_wait_time_ = now;
    }
    if (stable_seq == serving_->GetLastSeq()) quorum_wait_time_.reset();
  }
  replica_.SetStalledEpoch(now - quorum_wait_time_.value_or(now) >= kFloorDelay ? epoch_ : 0);
  if (!quorum_wait_time_ || now - *quorum_wait_time_ < context_.options.floor_delay) return {};
  return FindFloor();
}

bool Primary::AllowsFloors() const { return is_membership_stored_ && !has_required_seals_; }

Floor Primary::FindFloor() const {
  Floor offer = replica_.GetCompletePrefix();
  if (CLEAT_MUTATION("floor_at_end")) offer = {replica_.GetState().contiguous_seq, epoch_};
  // The local log must have every record above the floor, and be the source of the rest.
  offer.seq = std::min(offer.seq, replica_.GetState().contiguous_seq);
  return offer.seq >= replica_.GetState().checkpoint_seq ? offer : Floor();
}

FloorTerms Primary::MakeFloorTerms(const FollowerLink& link, Floor offer) const {
  if (!AllowsFloors()) return {};
  // A partial replica cannot complete its image from a damaged one, and a floor releases records
  // that may be good copies. So that is left for a chunk that has no other quorum (V4).
  const bool tolerates_damage =
      (link.GetStatus().IsBlockedByDamage() || link.GetStatus().is_partial != 0) &&
      group_.HasMissingVoter(context_.Now());
  if (link.IsVoter() && !link.MayTakeFloor()) offer = {};
  if (!replica_.HasDamagedImage() || tolerates_damage) {
    return {.offer = offer, .allows_floor = link.IsVoter()};
  }
  if (group_.HasRolledBackVoter()) return {.allows_floor = link.IsVoter()};
  // The absent voter holds the records that the floor releases.
  const bool awaits_copy =
      link.IsVoter() && link.GetStatus().is_copying != 0 && FindDamageScope() == DamageScope::kNone;
  return {.offer_beside_damage = awaits_copy ? offer : Floor()};
}

void Primary::SendStart(const FollowerLink& link, FloorTerms terms, Instant now) {
  terms.complete_epoch = replica_.GetCompletePrefix().epoch;
  SendNotification(*link.GetChannel(Lane::kRepair), kStart,
                   {.body = {link.GetAddress(), replica_.GetId(), log_->merged_epoch,
                             log_->checkpoint_seq, log_->last_seq, group_.IsUrgent(link, now),
                             witness_.repeated_write_count, log_->stable_epoch},
                    .payload = link.EncodeFloorTerms(terms, log_->forks),
                    .trailer = Buffer::CopyFrom(ViewArrayBytes<LogRun>(log_->records))});
}

}  // namespace cleat
