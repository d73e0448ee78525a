#include "chunkserver/primary/read_service.h"

#include <absl/cleanup/cleanup.h>

#include "base/test_hooks.h"
#include "base/tuning.h"
#include "chunkserver/shard/payload_verifier.h"
#include "rpc/disk_latency.h"

namespace cleat {
namespace {

bool NeedsConfirmation(const ShardContext& context) {
  return !context.options.read_on_lease_alone && !CLEAT_MUTATION("no_read_confirmation");
}

// Returns the client's status for an error of the SnapshotReader.
Status TranslateSnapshotError(const Status& status, const DamageRepairer& repairer) {
  if (status.code() == StatusCode::kCorruptData && repairer.LacksGoodCopy()) return status;
  const bool is_deleted = status.code() == StatusCode::kNotFound;
  return {is_deleted ? StatusCode::kOutOfRange : StatusCode::kUnavailable, "{}", status.message()};
}

Task<Result<ReadBytes>> ConvertToReadBytes(Task<Result<Buffer>> read) {
  CLEAT_CO_ASSIGN_OR_RETURN(Buffer bytes, co_await read);
  co_return ReadBytes{std::move(bytes)};
}

}  // namespace

void ReadService::Read(ByteRange range, ClientReply reply, SnapshotId snapshot_id) {
  if (auto read = AdmitRead(range, range.length, std::move(reply))) {
    read->snapshot_id = snapshot_id;
    tasks_.Add(ReadLocalReplica(std::move(read)));
  }
}

void ReadService::ListChanges(const ListChangesRequest& request, ClientReply reply) {
  if (auto read = AdmitRead(request.range, kMaxSmallPayloadBytes, std::move(reply))) {
    tasks_.Add(SendChanges(std::move(read), request));
  }
}

void ReadService::FindLeadingRun(ByteRange range, ClientReply reply) {
  if (auto read = AdmitRead(range, 0, std::move(reply))) {
    const uint64_t round = read->round;
    confirmer_.CallWhenConfirmed(round, [this, read = std::move(read)] { SendLeadingRun(*read); });
  }
}

bool ReadService::DetectStall(Instant now) {
  const bool has_reads = read_counts_[0].total + read_counts_[1].total > 0;
  const Duration stall = has_reads ? context_.store.GetStats().background_stall : 0ns;
  slow_sample_balance_ += stall >= kSlowDiskLatency ? 1 : -1;
  if (now < next_read_period_time_) return false;
  next_read_period_time_ = now + kReadStallPeriod;
  read_period_ ^= 1;
  const bool is_disk_slow = std::exchange(slow_sample_balance_, 0) > 0;
  if (read_counts_[read_period_].foreground > 0) return true;
  if (read_counts_[read_period_].total == 0) return false;
  // Any other read may be large, or wait in the disk's queue.
  const auto may_be_faster = [now](const ReplicaGroup::Link& voter) {
    return voter->IsAvailable(now) && voter->GetDiskLatency() < kSlowDiskLatency;
  };
  return stall >= kReadStallPeriod ||
         (is_disk_slow && std::ranges::any_of(group_.GetVoters(), may_be_faster) &&
          replica_.TryBeginSpeculativeRelease());
}

bool ReadService::IsBusy() const {
  return confirmer_.HasPending() || !failure_.ok() ||
         read_counts_[0].total + read_counts_[1].total > 0;
}

std::unique_ptr<ReadService::PendingRead> ReadService::AdmitRead(ByteRange range,
                                                                 uint64_t payload_bytes,
                                                                 ClientReply reply) {
  auto reservation = context_.reads.TryReserve(std::min(payload_bytes, kMaxSmallPayloadBytes));
  if (!reservation) {
    reply.SendStatus(Status(StatusCode::kOverloaded, "too many reads are in progress"));
    return nullptr;
  }
  const Instant now = context_.Now();
  const uint64_t round = NeedsConfirmation(context_) ? confirmer_.StartRound(now) : 0;
  return std::unique_ptr<PendingRead>(
      new PendingRead{{}, range, std::move(reply), std::move(reservation), round, now});
}

Task<> ReadService::ReadLocalReplica(std::unique_ptr<PendingRead> read) {
  const ByteRange range = read->range;
  ClientReply& reply = read->reply;
  const Instant arrival_time = read->start_time;
  const bool is_bulk = range.length > kMaxSmallPayloadBytes;
  const WorkClass work_class =
      !is_bulk && reply.RequestsPriority() ? WorkClass::kForeground : WorkClass::kBacklog;
  if (work_class == WorkClass::kForeground) co_await context_.read_scheduler.WaitForTurn();
  if (is_bulk) {
    read->bulk_permit = co_await context_.bulk_read_bytes.Acquire(range.length);
    read->start_time = context_.Now();
  }
  if (reply.IsAbandoned()) co_return reply.SendStatus(Status(StatusCode::kCancelled));
  // A client with this much unread gets no more data until it has read some.
  if (reply.GetChannel().GetQueuedBytes() > kMaxRequestBytes) {
    reply.SendStatus(Status(StatusCode::kOverloaded, "earlier responses are still unread"));
    co_return;
  }
  Result<bool> is_verified = true;
  if (upgrade_verifier_.IsVerificationNeeded(range)) {
    is_verified = co_await upgrade_verifier_.VerifyRange(range, read->snapshot_id);
    if (!is_verified.ok()) co_return reply.SendStatus(is_verified.status());
  }
  Result<ReadBytes> data = co_await ReadOnce(range, work_class, read->snapshot_id);
  if (!data.ok() && read->snapshot_id != 0) {
    co_return reply.SendStatus(TranslateSnapshotError(data.status(), repairer_));
  }
  if (!data.ok()) {
    is_verified = false;
    data = co_await RepairAndRead(range, work_class, data.status());
  }
  if (!data.ok()) co_return reply.SendStatus(data.status());
  if (!*is_verified && upgrade_verifier_.IsVerificationNeeded(range)) {
    // V6. Unless the damage remains and these bytes are its fragments, a repair has brought them.
    is_verified = co_await upgrade_verifier_.VerifyRange(range, read->snapshot_id);
    if (!is_verified.ok() || *is_verified)
      co_return reply.SendStatus({StatusCode::kUnavailable, "the range has just been repaired"});
  }
  const Instant read_time = context_.Now();
  replica_.GetVolume().waits.primary.Add(PrimaryWait::kDisk, read_time - arrival_time);
  Packet<ReadResponse>& response = read->response;
  response.trailer = EncodeDiskLatency(read_time - std::exchange(read->start_time, read_time));
  response.payload = std::move(data->bytes);
  if (data->crc) {
    response.body.payload_crc = *data->crc;
  } else if (is_bulk) {
    response.body.payload_crc =
        co_await ComputeCrc32cInSlices(context_.runtime.executor, response.payload);
    read->start_time = context_.Now();
  } else {
    response.body.payload_crc = ComputeCrc32c(response.payload.view());
  }
  const uint64_t round = read->round;
  confirmer_.CallWhenConfirmed(round, [this, read = std::move(read)] { SendData(*read); });
}

Task<> ReadService::SendChanges(std::unique_ptr<PendingRead> read, ListChangesRequest request) {
  SnapshotReader& reader = replica_.GetStored().GetSnapshotReader();
  if (upgrade_verifier_.IsVerificationNeeded(request.range)) {
    // V6. An outdated image may have a hole in place of data.
    request.range = reader.ClipToDataBytes(request.range, kCopyStepBytes);
    const auto verified =
        co_await upgrade_verifier_.VerifyRange(request.range, request.snapshot_id);
    if (!verified.ok()) co_return read->reply.SendStatus(verified.status());
  }
  const auto changes =
      co_await reader.ListChanges(request.snapshot_id, request.base_id, request.range);
  if (!changes.ok()) {
    co_return read->reply.SendStatus(TranslateSnapshotError(changes.status(), repairer_));
  }
  std::string runs;
  for (const auto& run : changes->runs) runs += ViewBytes(ChangedRun{run.range, run.has_data});
  read->reply.SendResponse(Packet<ListChangesResponse>{
      {changes->range.end(), sequencer_.GetWriterEpoch()}, Buffer::CopyFrom(runs)});
}

Task<Result<ReadBytes>> ReadService::ReadOnce(ByteRange range, WorkClass work_class,
                                              SnapshotId snapshot_id) {
  Task<Result<ReadBytes>> data =
      snapshot_id == 0 ? replica_.GetReader().Read(range, work_class)
                       : ConvertToReadBytes(replica_.GetStored().GetSnapshotReader().Read(
                             snapshot_id, range, work_class));
  return data.IsDone() ? std::move(data) : TrackDiskRead(std::move(data), work_class);
}

Task<Result<ReadBytes>> ReadService::TrackDiskRead(Task<Result<ReadBytes>> data,
                                                   WorkClass work_class) {
  ReadCounts& counts = read_counts_[read_period_];
  const uint32_t foreground_count = work_class == WorkClass::kForeground ? 1 : 0;
  ++counts.total;
  counts.foreground += foreground_count;
  const absl::Cleanup end_read = [&counts, foreground_count] {  // The caller may cancel it.
    --counts.total;
    counts.foreground -= foreground_count;
  };
  co_return co_await data;
}

Task<Result<ReadBytes>> ReadService::RepairAndRead(ByteRange range, WorkClass work_class,
                                                   Status status) {
  bool has_failed_repair = false;
  // Each repair covers the first damaged step, so a large range may need several.
  for (uint64_t attempts_left = kMaxFailedAttempts + range.length / kRepairStepBytes;
       attempts_left > 0 && status.code() == StatusCode::kCorruptData &&
       !replica_.GetState().is_damaged;
       --attempts_left) {
    CLEAT_COVER("read_found_damage");
    status = co_await repairer_.RepairLocal(range);
    if (status.code() == StatusCode::kCorruptData) {
      // The block stays damaged, but the repair may have brought these bytes as fragments (V5).
      if (attempts_left == 1 || std::exchange(has_failed_repair, true)) co_return status;
    } else if (status.code() == StatusCode::kNotFound) {
      // No other primary could serve it before a member returns.
      co_return Status(StatusCode::kUnavailable, "{}", status);
    } else if (!status.ok()) {
      break;
    }
    Result<ReadBytes> data = co_await ReadOnce(range, work_class);
    if (data.ok()) co_return data;
    status = data.status();
  }
  // Another replica, or a later attempt, can serve it.
  if (std::ranges::any_of(group_.GetVoters(), &FollowerLink::IsInSync)) failure_ = status;
  co_return Status(StatusCode::kUnavailable, "{}", status);
}

void ReadService::SendData(PendingRead& read) {
  context_.metrics.read_bytes += read.range.length;
  WaitTimes<PrimaryWait>& waits = replica_.GetVolume().waits.primary;
  waits.Add(PrimaryWait::kReplication, context_.Now() - read.start_time);
  ++waits.request_count;
  read.response.body.writer_epoch = sequencer_.GetWriterEpoch();
  read.reply.SendResponse(std::move(read.response));
}

void ReadService::SendLeadingRun(PendingRead& read) {
  const Result<LeadingRun> run = replica_.GetReader().FindLeadingRun(read.range);
  if (!run.ok()) return read.reply.SendStatus(Status(StatusCode::kUnavailable, "{}", run.status()));
  read.reply.SendResponse(
      Packet<LeadingRunResponse>{{run->length, run->is_hole, sequencer_.GetWriterEpoch()}});
}

}  // namespace cleat
