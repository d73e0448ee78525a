#include "chunkserver/primary/serving_primary.h"

#include "base/test_hooks.h"
#include "chunkserver/shard/payload_verifier.h"

namespace cleat {
namespace {

constexpr size_t kLocalMember = 0;
constexpr Duration kReadStallPeriod = 2s;
// Limits the rate of epochs if reads fail on every replica.
constexpr Duration kMinServingTime = 500ms;
constexpr Duration kWaitingExpiryInterval = 1s;
constexpr uint64_t kVerifyStepBytes = 2 * kMiB;
// A client with this much unread gets no more data until it has read some.
constexpr uint64_t kMaxUnsentBytes = kMaxRequestBytes;

RequestTable BuildFencedRequestTable(const Replica& replica, WriterEpoch min_writer_epoch) {
  RequestTable table = replica.GetStored().BuildRequestTable();
  table.Apply({.writer_epoch = min_writer_epoch, .type = RecordType::kFence});
  return table;
}

}  // namespace

bool ServingPrimary::StallDetector::IsStalled(bool expects_change, uint64_t value, Instant now) {
  if (std::exchange(value_, value) != value || !expects_change) since_.reset();
  if (expects_change && !since_) since_ = now;
  return since_ && now - *since_ >= timeout_;
}

ServingPrimary::ServingPrimary(Replica& replica, Epoch epoch, const ReplicaGroup& group,
                               Seq last_seq, WriterEpoch min_writer_epoch)
    : replica_(replica),
      context_(replica.GetContext()),
      group_(group),
      sequencer_(*this, context_.waiting_requests, epoch, last_seq,
                 BuildFencedRequestTable(replica, min_writer_epoch)),
      confirmer_(context_.runtime.executor, group),
      verifier_(replica, epoch, group, sequencer_),
      next_expiry_time_(context_.Now() + kWaitingExpiryInterval),
      scrubs_(verifier_.RunScrubs()) {
  replica_.GetStored().PublishAll();
  UpdateCheckpointLimits();
}

void ServingPrimary::Submit(Submission submission, ClientReply reply) {
  if (submission.record.header.type == RecordType::kFence) {
    StartWrite(std::move(submission), std::move(reply));
    return;
  }
  const uint64_t payload_bytes = submission.record.payload.size();
  gate_.Admit({payload_bytes}, std::move(reply),
              [this, submission = std::move(submission)](ClientReply admitted) mutable {
                StartWrite(std::move(submission), std::move(admitted));
              });
}

void ServingPrimary::StartWrite(Submission submission, ClientReply reply) {
  // Its dependency may be waiting for the window.
  if (sequencer_.HasIncompleteDependency(submission.record.header, submission.depends_on)) {
    reply.ReleasePermit();
  }
  submission.record.received_at = reply.GetReceiveTime();
  submission.on_done = [reply = std::move(reply)](const Status& status) mutable {
    reply.SendStatus(status);
  };
  sequencer_.Submit(std::move(submission));
}

void ServingPrimary::Read(ByteRange range, ClientReply reply) {
  gate_.Admit({range.length, /*is_read=*/true}, std::move(reply),
              [this, range](ClientReply admitted) {
                if (auto reservation = ReserveRead(range.length, admitted)) {
                  tasks_.Add(ServeRead(range, std::move(admitted), std::move(reservation)));
                }
              });
}

void ServingPrimary::FindLeadingRun(ByteRange range, ClientReply reply) {
  gate_.Admit({0, /*is_read=*/true}, std::move(reply), [this, range](ClientReply admitted) {
    if (auto reservation = ReserveRead(0, admitted)) {
      tasks_.Add(ServeLeadingRun(range, std::move(admitted), std::move(reservation)));
    }
  });
}

ByteBudget::Reservation ServingPrimary::ReserveRead(uint64_t payload_bytes, ClientReply& reply) {
  if (!IsLeaseUsable(context_.Now())) {
    lacked_support_ = true;
    reply.SendStatus(Status(StatusCode::kUnavailable, "the primary's lease is not usable"));
    return {};
  }
  auto reservation = context_.reads.TryReserve(std::min(payload_bytes, kMaxSmallPayloadBytes));
  if (!reservation) {
    reply.SendStatus(Status(StatusCode::kUnavailable, "too many reads are in progress"));
  }
  return reservation;
}

bool ServingPrimary::NeedsConfirmation() const {
  return !context_.options.read_on_lease_alone && !CLEAT_MUTATION("no_read_confirmation");
}

void ServingPrimary::Verify(uint64_t offset, ClientReply reply) {
  auto reservation = context_.verify_requests.TryReserve(0);
  if (!reservation) {
    reply.SendStatus(Status(StatusCode::kUnavailable, "too many verifications are in progress"));
    return;
  }
  tasks_.Add(ServeVerify(offset, std::move(reply), std::move(reservation)));
}

void ServingPrimary::Charge(const ChargeRequest& request, ClientReply reply) {
  VolumeLimiter& limiter = replica_.GetVolume().limiter;
  reply.SendResponse(Packet<ChargeResponse>{limiter.ChargeSharedBuckets(request, context_.Now())});
}

void ServingPrimary::HandleVoterStatus(size_t voter_index, Seq durable_seq, Seq contiguous_seq) {
  sequencer_.MarkDurable(voter_index + 1, durable_seq, contiguous_seq);
}

void ServingPrimary::RepairInBackground(uint64_t offset) {
  if (background_repair_.IsRunning()) return;
  background_repair_ = verifier_.RepairLocal(ByteRange::FromBounds(offset, kChunkBytes));
}

Status ServingPrimary::Poll(Instant now) {
  sequencer_.RetryWaiting();
  if (now >= next_expiry_time_) {
    sequencer_.ExpireWaiting();
    next_expiry_time_ = now + kWaitingExpiryInterval;
  }
  confirmer_.Poll();

  // A stall that any primary would have, such as a slow backup's, is no reason to fail over.
  const Seq contiguous_seq = replica_.GetState().contiguous_seq;
  lacked_support_ = lacked_support_ && now < context_.lease_expiry && !group_.IsSupported(now);
  if (commit_stall_.IsStalled(HasUncommitted(), commit_count_, now) &&
      !group_.HasResponsiveVoter(now)) {
    return {StatusCode::kUnavailable, "no backup answers"};
  }
  if (local_stall_.IsStalled(contiguous_seq < sequencer_.GetStableSeq(), contiguous_seq, now)) {
    return {StatusCode::kUnavailable, "the local disk makes no progress"};
  }
  if (!read_failure_.ok() && now - start_time_ >= kMinServingTime) {
    CLEAT_COVER("primary_released_after_failed_read");
    return {StatusCode::kUnavailable, "a local read failed: {}", read_failure_};
  }
  if (IsDiskSuspect(now)) return {StatusCode::kUnavailable, "reads or writes make no progress"};
  if (confirm_stall_.IsStalled(confirmer_.HasPending(), confirmer_.GetConfirmedRound(), now)) {
    return {StatusCode::kUnavailable, "no backup confirms reads"};
  }
  if (support_stall_.IsStalled(lacked_support_, 0, now)) {
    return {StatusCode::kUnavailable, "no backup supports the lease"};
  }
  return {};
}

bool ServingPrimary::IsBusy() const {
  return HasUncommitted() || sequencer_.HasWaiting() || confirmer_.HasPending() ||
         gate_.HasWaiting() || lacked_support_ || refused_bytes_ || !read_failure_.ok() ||
         read_counts_[0] + read_counts_[1] > 0 || replica_.GetState().contiguous_seq < GetLastSeq();
}

CheckpointLimits ServingPrimary::UpdateCheckpointLimits() {
  const Seq stable_seq =
      CLEAT_MUTATION("checkpoint_past_stable") ? GetLastSeq() : sequencer_.GetStableSeq();
  const CheckpointLimits limits{std::min(stable_seq, verifier_.GetCheckpointLimit()),
                                group_.GetRetainedSeq()};
  replica_.SetCheckpointLimits(limits);
  return limits;
}

Status ServingPrimary::CheckAdmission(const RecordHeader& header) {
  const Instant now = context_.Now();
  if (!is_admitting_) return Status(StatusCode::kNotPrimary);
  if (!IsLeaseUsable(now)) {
    lacked_support_ = true;
    return Status(StatusCode::kUnavailable);
  }
  // Discards free space, and a fence is needed to open the volume for them.
  if (header.type == RecordType::kWrite && !group_.HasSpace(now)) {
    return {StatusCode::kNoSpace, "the disks that hold chunk {} are full", header.chunk};
  }
  Status capacity = CheckCapacity(header.GetPayloadBytes());
  if (capacity.ok()) capacity = group_.CheckPayloadBytes(header.GetPayloadBytes());
  if (capacity.code() == StatusCode::kUnavailable) refused_bytes_ = header.GetPayloadBytes();
  return capacity;
}

Status ServingPrimary::CheckCapacity(uint64_t payload_bytes) const {
  return context_.store.CheckCapacity(payload_bytes, sequencer_.GetStableSeq() == GetLastSeq());
}

bool ServingPrimary::IsDiskSuspect(Instant now) {
  if (now >= next_read_period_time_) {
    next_read_period_time_ = now + kReadStallPeriod;
    read_period_ ^= 1;
    if (read_counts_[read_period_] > 0) return true;
  }
  if (refused_bytes_ && CheckCapacity(*refused_bytes_).code() != StatusCode::kUnavailable) {
    refused_bytes_.reset();
  }
  // Paused writes fill the rest of the log too slowly for a refusal to show this in time.
  const bool awaits_checkpoint =
      gate_.HasWaiting() && replica_.DetectContention(now) == Contention::kLogSpace;
  const uint64_t image_bytes =
      awaits_checkpoint ? context_.store.GetStats().image_bytes_written : 0;
  if (checkpoint_stall_.IsStalled(awaits_checkpoint, image_bytes, now)) return true;
  // A backup that catches up from this disk shows that it works (C5).
  uint64_t progress = commit_count_;
  for (const ReplicaGroup::Link& voter : group_.GetVoters()) {
    progress += voter->GetStatus().sync_step_count + voter->GetStatus().contiguous_seq;
  }
  return write_stall_.IsStalled(HasUncommitted() || refused_bytes_, progress, now);
}

void ServingPrimary::Replicate(const Record& record) {
  const CheckpointLimits limits = UpdateCheckpointLimits();
  const Instant now = context_.Now();
  const bool has_backlog = replica_.GetVolume().window.HasBacklog(now);
  for (const ReplicaGroup::Link& link : group_.GetLinks()) {
    if (group_.ShouldDeferAppend(*link, record.payload.size(), now)) {
      CLEAT_COVER("append_deferred_on_congested_lane");
    } else {
      link->SendAppend(record, limits, has_backlog, now);
    }
  }
  tasks_.Add(AppendLocally(record, now));
  context_.metrics.admission_latency.Record(now - record.received_at);
  context_.metrics.window_depth.Record(sequencer_.GetUncommittedCount());
  context_.metrics.written_bytes += record.payload.size();
}

void ServingPrimary::Publish(Seq seq) {
  ++commit_count_;
  replica_.GetStored().Publish(seq);
}

bool ServingPrimary::IsLeaseUsable(Instant now) const {
  return now < context_.lease_expiry && group_.IsSupported(now);
}

Task<> ServingPrimary::AppendLocally(Record record, Instant admitted_at) {
  const Seq seq = record.header.seq;
  const Task<Status> append = replica_.GetStored().Append(std::move(record));
  // The sequencer is the caller, and must not be entered again from here.
  if (append.IsDone()) co_await context_.runtime.executor.Yield();
  if ((co_await append).ok()) {
    sequencer_.MarkDurable(kLocalMember, seq, replica_.GetState().contiguous_seq);
    context_.metrics.log_latency.Record(context_.Now() - admitted_at);
  }
}

Task<> ServingPrimary::ServeRead(ByteRange range, ClientReply reply,
                                 ByteBudget::Reservation /*reservation*/) {
  const Task<> confirmed = NeedsConfirmation() ? confirmer_.Confirm() : Task<>();
  Semaphore::Permit permit;
  if (SelectLane(range.length) == Lane::kBulk) {
    permit = co_await context_.bulk_read_bytes.Acquire(range.length);
  }
  if (reply.GetChannel().GetQueuedBytes() > kMaxUnsentBytes) {
    reply.SendStatus(Status(StatusCode::kUnavailable, "earlier responses are still unread"));
    co_return;
  }
  Result<Buffer> data = co_await ReadWithRepair(range);
  if (!data.ok()) {
    reply.SendStatus(data.status());
    co_return;
  }
  const uint32_t crc = co_await ComputeCrc32cInSlices(context_.runtime.clock, *data);
  if (NeedsConfirmation()) co_await confirmed;
  context_.metrics.read_bytes += range.length;
  reply.SendResponse(Packet<ReadResponse>{
      {.payload_crc = crc, .writer_epoch = sequencer_.GetWriterEpoch()}, *std::move(data)});
}

Task<> ServingPrimary::ServeLeadingRun(ByteRange range, ClientReply reply,
                                       ByteBudget::Reservation /*reservation*/) {
  if (NeedsConfirmation()) co_await confirmer_.Confirm();
  const Result<LeadingRun> run = replica_.GetStored().FindLeadingRun(range);
  if (!run.ok()) co_return reply.SendStatus(Status(StatusCode::kUnavailable, "{}", run.status()));
  reply.SendResponse(
      Packet<LeadingRunResponse>{{run->length, run->is_hole, sequencer_.GetWriterEpoch()}});
}

Task<Result<Buffer>> ServingPrimary::ReadWithRepair(ByteRange range) {
  // Each repair covers the first damaged step, so a large range may need several.
  for (uint64_t attempts_left = 3 + range.length / kMiB;; --attempts_left) {
    uint32_t& read_count = read_counts_[read_period_];
    ++read_count;
    Result<Buffer> data = co_await replica_.GetStored().Read(range);
    --read_count;
    if (data.ok()) co_return data;
    Status status = data.status();
    if (status.code() == StatusCode::kCorruptData && !replica_.GetState().is_damaged &&
        attempts_left > 0) {
      CLEAT_COVER("read_found_damage");
      status = co_await verifier_.RepairLocal(range);
      if (status.ok()) continue;
      if (status.code() == StatusCode::kCorruptData) co_return status;
    }
    // Another replica, or a later attempt, can serve it.
    if (std::ranges::any_of(group_.GetVoters(), &FollowerLink::IsInSync)) read_failure_ = status;
    co_return Status(StatusCode::kUnavailable, "{}", status);
  }
}

Task<> ServingPrimary::ServeVerify(uint64_t offset, ClientReply reply,
                                   ByteBudget::Reservation /*reservation*/) {
  const Result<Verifier::Step> step = co_await verifier_.VerifyStep(offset, kVerifyStepBytes);
  if (!step.ok()) {
    reply.SendStatus(Status(StatusCode::kUnavailable, "{}", step.status()));
  } else if (!step->finding.ok()) {
    reply.SendStatus(Status(StatusCode::kCorruptData, "{}; {}", step->finding,
                            step->is_repaired ? "it has been repaired" : "the repair failed"));
  } else {
    reply.SendResponse(Packet<VerifyResponse>{{step->next_offset}});
  }
}

}  // namespace cleat
