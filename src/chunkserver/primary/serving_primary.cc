#include "chunkserver/primary/serving_primary.h"

#include <fmt/ranges.h>

#include "base/check.h"
#include "base/test_hooks.h"
#include "base/tuning.h"

namespace cleat {
namespace {

constexpr size_t kLocalMember = 0;

RequestTable BuildFencedRequestTable(const Replica& replica, WriterEpoch min_writer_epoch) {
  RequestTable table = replica.GetRecordLog().BuildRequestTable();
  table.Apply({.writer_epoch = min_writer_epoch, .type = RecordType::kFence});
  return table;
}

}  // namespace

ServingPrimary::ServingPrimary(Replica& replica, Epoch epoch, const ReplicaGroup& group,
                               Seq last_seq, WriterEpoch min_writer_epoch)
    : replica_(replica),
      context_(replica.GetContext()),
      group_(group),
      sequencer_(*this, context_.waiting_requests, epoch, last_seq,
                 BuildFencedRequestTable(replica, min_writer_epoch)),
      members_(replica, epoch, group, sequencer_),
      upgrade_verifier_(replica, epoch, group, sequencer_, verifier_),
      health_(context_.Now()),
      next_expiry_time_(context_.Now() + kStallTimeout),
      scrubs_(verifier_.RunScrubs()),
      reads_(replica, group, sequencer_, damage_repairer_, upgrade_verifier_) {
  replica_.GetReader().PublishAll();
  UpdateCheckpointLimits();
  damage_repairer_.ScheduleRepairs();
}

void ServingPrimary::Submit(Submission&& submission, ClientReply reply) {
  Record& record = submission.record;
  // Only the repetition of a request with a stale snapshot ID counts towards the limits.
  if (record.header.type != RecordType::kFence && !HasStaleSnapshotId(record.header)) {
    if (!CheckVolumeLimits(record.payload.size(), reply)) return;
    if (!reply.AcquirePriority(replica_.GetVolume().priority, {record.payload.size()})) {
      CLEAT_COVER("write_exceeded_priority_budget");
      record.work_class = WorkClass::kReplication;
    }
  }
  record.received_at = reply.GetReceiveTime();
  submission.on_done = [this,
                        reply = std::move(reply)](const Result<Acknowledgment>& result) mutable {
    if (!result.ok()) return reply.SendStatus(result.status());
    // Only the other requests are subject to the client's congestion window.
    const Instant now = context_.Now();
    const Duration latency =
        reply.RequestsPriority() ? Duration() : group_.GetQuorumDiskLatency(now);
    const uint64_t limit_bytes = group_.GetWriteBehindBytes(now);
    reply.SendResponse(Packet<WriteResponse>{
        .body = {latency, result->epoch, result->seq, result->prefix_seq},
        .payload = limit_bytes < kMaxWriteBehindBytes ? Buffer::CopyFrom(ViewBytes(limit_bytes))
                                                      : Buffer(),
        .is_urgent = true});
  };
  sequencer_.Submit(std::move(submission));
}

void ServingPrimary::Read(ByteRange range, ClientReply reply) {
  if (!CheckRead(range, range.length, reply) || !CheckImportHasEnded(reply)) return;
  reads_.Read(range, std::move(reply));
}

void ServingPrimary::FindLeadingRun(ByteRange range, ClientReply reply) {
  if (!CheckRead(range, 0, reply) || !CheckImportHasEnded(reply)) return;
  reads_.FindLeadingRun(range, std::move(reply));
}

void ServingPrimary::ReadSnapshot(const ReadRequest& request, ClientReply reply) {
  if (!CheckRead(request.range, request.range.length, reply)) return;
  if (!CheckSnapshotExists(request.snapshot_id, reply)) return;
  UpdateCheckpointLimits();  // X6
  reads_.Read(request.range, std::move(reply), request.snapshot_id);
}

void ServingPrimary::ListChanges(const ListChangesRequest& request, ClientReply reply) {
  if (!CheckRead(request.range, 0, reply)) return;
  if (!CheckSnapshotExists(request.snapshot_id, reply)) return;
  if (request.base_id != 0 && !CheckSnapshotExists(request.base_id, reply)) return;
  UpdateCheckpointLimits();
  reads_.ListChanges(request, std::move(reply));
}

bool ServingPrimary::CheckImportHasEnded(ClientReply& reply) const {
  if (sequencer_.GetCommittedSnapshots().GetImportGuardId() == 0) return true;
  reply.SendStatus(MakeUnfinishedImportError());
  return false;
}

// The store answers for a deleted ID that shares its layer with a live one.
bool ServingPrimary::CheckSnapshotExists(SnapshotId id, ClientReply& reply) const {
  const SnapshotTable& snapshots = sequencer_.GetCommittedSnapshots();
  if (id > snapshots.GetLatestId() || snapshots.HasLiveSnapshot(id, id)) return true;
  reply.SendStatus({StatusCode::kOutOfRange, "snapshot {} was deleted", id});
  return false;
}

bool ServingPrimary::CheckVolumeLimits(uint64_t payload_bytes, ClientReply& reply) {
  waits_.Add(PrimaryWait::kFailover, start_time_ - reply.GetReceiveTime());
  VolumeLimiter& limiter = replica_.GetVolume().limiter;
  if (!limiter.HasLimits()) return true;
  const Status status = limiter.AdmitRequest(reply.GetChannel().GetPeer().credential_id,
                                             payload_bytes, context_.Now());
  if (!status.ok()) reply.SendStatus(status);
  return status.ok();
}

bool ServingPrimary::CheckRead(ByteRange range, uint64_t payload_bytes, ClientReply& reply) {
  if (!CheckVolumeLimits(payload_bytes, reply)) return false;
  if (AwaitsRepeatedWrite(range)) {
    CLEAT_COVER("read_awaited_repeated_writes");
    reply.SendStatus({StatusCode::kUnavailable, "the writer is repeating its unanswered writes"});
    return false;
  }
  if (IsLeaseUsable(context_.Now())) return true;
  lacked_support_ = true;
  reply.SendStatus(Status(StatusCode::kUnavailable, "the primary's lease is not usable"));
  return false;
}

bool ServingPrimary::AwaitsRepeatedWrite(ByteRange range) {
  std::vector<UnansweredWrite>& writes = witness_report_.unanswered_writes;
  std::erase_if(writes, [this](const UnansweredWrite& write) {
    return sequencer_.IsRequestComplete(witness_report_.writer_epoch, write.request_id) ||
           context_.Now() - start_time_ >= kQueuedCallTimeout;
  });
  return std::ranges::any_of(writes,
                             [range](const auto& write) { return write.range.Overlaps(range); });
}

void ServingPrimary::Verify(uint64_t offset, bool returns_finding, ClientReply reply) {
  auto reservation = context_.verify_requests.TryReserve(0);
  if (!reservation) {
    reply.SendStatus(Status(StatusCode::kUnavailable, "too many verifications are in progress"));
    return;
  }
  tasks_.Add(ServeVerify(offset, returns_finding, std::move(reply), std::move(reservation)));
}

void ServingPrimary::Charge(uint64_t chunk_index, const Packet<ChargeRequest>& request,
                            ClientReply reply) {
  ShardVolume& volume = replica_.GetVolume();
  std::string_view trailer = request.trailer.view();
  if (const auto waits = ConsumeStruct<WaitTimes<ClientWait>>(trailer))
    volume.waits.client += *waits;
  reply.SendResponse(Packet<ChargeResponse>{volume.limiter.ChargeSharedBuckets(
      reply.GetChannel().GetPeer().credential_id, chunk_index, request.body, context_.Now())});
}

void ServingPrimary::HandleLocalWrite(Seq seq) {
  context_.metrics.log_latency.Record(commit_timer_.RecordLocalWrite(seq, context_.Now()));
  sequencer_.MarkDurable(kLocalMember, seq, replica_.GetState().contiguous_seq);
}

void ServingPrimary::HandleVoterStatus(size_t voter_index, Seq durable_seq, Seq contiguous_seq) {
  sequencer_.MarkDurable(voter_index + 1, durable_seq, contiguous_seq);
}

Status ServingPrimary::Poll(Instant now) {
  sequencer_.RetryWaiting();
  if (now >= next_expiry_time_) {
    sequencer_.ExpireWaiting();
    next_expiry_time_ = now + kStallTimeout;
  }
  reads_.GetConfirmer().Poll();
  lacked_support_ = lacked_support_ && now < context_.lease_expiry && !group_.IsSupported(now);
  if (refused_record_ && CheckCapacity(refused_record_->first, refused_record_->second).code() !=
                             StatusCode::kUnavailable) {
    refused_record_.reset();
  }
  CLEAT_RETURN_IF_ERROR(health_.CheckProgress(SampleHealth(now), now));
  ReportQueuedRecord(now);
  return {};
}

// Otherwise the writer would report this primary after kHeldWriteTimeout. Its retry joins the
// record.
void ServingPrimary::ReportQueuedRecord(Instant now) {
  const Seq prefix_seq = sequencer_.GetCommittedPrefix();
  if (std::exchange(polled_prefix_seq_, prefix_seq) != prefix_seq || !HasUncommitted()) {
    prefix_time_ = now;
  }
  if (now - prefix_time_ < kHeldWriteTimeout / 2 || !health_.HasQueuedRecord()) return;
  CLEAT_COVER("queued_record_reported_as_overload");
  prefix_time_ = now;
  sequencer_.AnswerOldestRecord({StatusCode::kOverloaded, "the write is queued for the disks"});
}

PrimaryHealth::Sample ServingPrimary::SampleHealth(Instant now) {
  uint64_t backup_progress = 0;
  // The records of other chunks may fill the lanes, and hold the log's space until they commit.
  uint64_t queue_step_count = 0;
  bool is_queued_at_backup = false;
  for (const ReplicaGroup::Link& voter : group_.GetVoters()) {
    backup_progress += voter->GetStatus().sync_step_count + voter->GetStatus().contiguous_seq;
    queue_step_count += voter->CountQueueSteps();
    is_queued_at_backup |= voter->HasQueuedRecord(now);
  }
  if (refused_record_ && !HasUncommitted()) {
    store_progress_ = context_.GetStoreProgress(now - refusal_time_);
  }
  const bool awaits_checkpoint = refused_record_ && !context_.CheckLogHeadroom().ok();
  return {
      .has_uncommitted = HasUncommitted(),
      .lacks_log_space = refused_record_.has_value(),
      .commit_count = commit_count_,
      .has_responsive_backup = group_.HasResponsiveVoter(now),
      .backup_progress = backup_progress + queue_step_count + store_progress_,
      .awaits_full_backup = !group_.HasSpace(now) && !context_.store.IsLowOnSpace(),
      .local_contiguous_seq = replica_.GetState().contiguous_seq,
      .stable_seq = sequencer_.GetStableSeq(),
      .last_seq = GetLastSeq(),
      .is_store_advancing = context_.IsStoreAdvancing(now),
      .is_queued_at_backup = is_queued_at_backup,
      .awaits_checkpoint = awaits_checkpoint,
      .checkpoint_progress =
          awaits_checkpoint ? context_.store.GetStats().image_bytes_written + queue_step_count : 0,
      .has_stalled_disk = context_.is_disk_stalled,
      .disk_latency = group_.GetQuorumDiskLatency(now),
      .read_failure = reads_.GetFailure(),
      .has_stalled_read = reads_.DetectStall(now),
      .has_unconfirmed_read = reads_.GetConfirmer().HasPending(),
      .confirmed_round = reads_.GetConfirmer().GetConfirmedRound(),
      .lacks_support = lacked_support_};
}

bool ServingPrimary::IsBusy() const {
  return HasUncommitted() || sequencer_.HasWaiting() || reads_.IsBusy() || lacked_support_ ||
         refused_record_ || replica_.GetState().contiguous_seq < GetLastSeq();
}

CheckpointLimits ServingPrimary::UpdateCheckpointLimits() {
  const Seq stable_seq =
      CLEAT_MUTATION("checkpoint_past_stable") ? GetLastSeq() : sequencer_.GetStableSeq();
  const CheckpointLimits limits{
      std::min({stable_seq, members_.GetCheckpointLimit(), upgrade_verifier_.GetCheckpointLimit()}),
      group_.GetRetainedSeq()};
  replica_.SetCheckpointLimits(limits);
  Floor complete_prefix = group_.FindCompletePrefix();
  complete_prefix.seq = std::min(complete_prefix.seq, sequencer_.GetStableSeq());
  replica_.RaiseCompletePrefix(complete_prefix);
  return limits;
}

Status ServingPrimary::CheckSpace(ChunkId chunk) const {
  if (group_.HasSpace(context_.Now())) return {};
  return {StatusCode::kNoSpace, "the disks that hold chunk {} are full", chunk};
}

Status ServingPrimary::CheckAdmission(Record& record) {
  const RecordHeader& header = record.header;
  const Instant now = context_.Now();
  if (!is_admitting_) return Status(StatusCode::kNotPrimary);
  if (!IsLeaseUsable(now)) {
    lacked_support_ = true;
    record.wait_cause = PrimaryWait::kFailover;
    return Status(StatusCode::kUnavailable);
  }
  // Discards free space, and a fence is needed to open the volume for them.
  if (header.type == RecordType::kWrite && !record.may_use_reserve) {
    CLEAT_RETURN_IF_ERROR(CheckSpace(header.chunk));
    CLEAT_RETURN_IF_ERROR(group_.CheckOutstandingBytes(header.GetPayloadBytes(), now));
  } else if (!record.may_use_reserve && !group_.HasLogSpaceFor(header, now)) {
    return {StatusCode::kNoSpace,
            "the disks and the logs that hold chunk {} are full; delete a snapshot or a volume",
            header.chunk};
  }
  if (CLEAT_MUTATION("schedule_waits_for_slowest") && group_.GetRetainedSeq() + 64 < GetLastSeq()) {
    return Status(StatusCode::kUnavailable);
  }
  Status capacity = CheckCapacity(record.payload.size(), record.work_class);
  if (capacity.ok()) capacity = group_.CheckPayloadBytes(header.GetPayloadBytes());
  if (capacity.code() == StatusCode::kUnavailable) {
    if (!refused_record_) refusal_time_ = now;
    refused_record_ = {record.payload.size(), record.work_class};
    record.wait_cause = PrimaryWait::kLogSpace;
  }
  return capacity;
}

Status ServingPrimary::CheckCapacity(uint64_t payload_bytes, WorkClass work_class) const {
  if (refused_record_ && context_.Now() - refusal_time_ >= kMaxLogSpaceWait) {
    work_class = WorkClass::kForeground;
  }
  return context_.store.RequestCapacity(replica_.GetChunk(), payload_bytes,
                                        sequencer_.GetStableSeq() == GetLastSeq(),
                                        GetLogPriority(work_class));
}

void ServingPrimary::Replicate(const Record& record) {
  CLEAT_CHECK(replica_.IsFollowing(record.header.epoch));  // W3
  const CheckpointLimits limits = UpdateCheckpointLimits();
  const Instant now = context_.Now();
  const Lane lane = SelectLane(record.payload.size(), record.work_class == WorkClass::kForeground);
  for (const ReplicaGroup::Link& link : group_.GetLinks()) {
    if (group_.ShouldDeferAppend(*link, lane, now)) {
      CLEAT_COVER("append_deferred_on_congested_lane");
    } else {
      link->SendAppend(record, lane, limits, now);
    }
  }
  if (FollowerLink* voter = group_.FindOnlyVoterWithSpace(); voter && !record.may_use_reserve) {
    voter->AddOutstandingPayload(record.header, now);
  }
  commit_timer_.RecordAdmission(record.header.seq, now);
  if (record.wait_cause)
    waits_.Add(*record.wait_cause, now - std::max(record.received_at, start_time_));
  const RecordPresence presence = replica_.GetRecordLog().StartAppend(record);
  CLEAT_CHECK(presence != RecordPresence::kDurable);  // An identity belongs to one record.
  context_.metrics.admission_latency.Record(now - record.received_at);
  context_.metrics.window_depth.Record(sequencer_.GetUncommittedCount());
  context_.metrics.written_bytes += record.payload.size();
}

void ServingPrimary::Publish(Seq seq) {
  ++commit_count_;
  const Instant now = context_.Now();
  refusal_time_ = now;
  commit_timer_.RecordCommit(seq, group_.GetQuorumDiskLatency(now), now);
  replica_.GetReader().Publish(seq);
}

bool ServingPrimary::IsLeaseUsable(Instant now) const {
  return now < context_.lease_expiry && group_.IsSupported(now);
}

Task<> ServingPrimary::ServeVerify(uint64_t offset, bool returns_finding, ClientReply reply,
                                   ByteBudget::Reservation /*reservation*/) {
  const Result<Verifier::Step> step = co_await verifier_.VerifyStep(offset, kCopyStepBytes);
  if (!step.ok()) {
    reply.SendStatus(Status(StatusCode::kUnavailable, "{}", step.status()));
    co_return;
  }
  const std::string finding = fmt::to_string(fmt::join(step->findings, "\n"));
  if (finding.empty() || returns_finding) {
    reply.SendResponse(Packet<VerifyResponse>{{step->next_offset}, Buffer::CopyFrom(finding)});
  } else {
    reply.SendStatus(Status(StatusCode::kCorruptData, "{}", finding));
  }
}

}  // namespace cleat
