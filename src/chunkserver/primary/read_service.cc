#include "chunkserver/primary/read_service.h"

#include <absl/cleanup/cleanup.h>

#include "base/test_hooks.h"
#include "base/tuning.h"
#include "chunkserver/shard/payload_verifier.h"
#include "rpc/client_messages.h"
#include "rpc/disk_latency.h"

namespace cleat {
namespace {

bool NeedsConfirmation(const ShardContext& context) {
  return !context.options.read_on_lease_alone && !CLEAT_MUTATION("no_read_confirmation");
}

}  // namespace

void ReadService::Read(ByteRange range, ClientReply reply) {
  if (auto reservation = ReserveMemory(range.length, reply)) {
    tasks_.Add(ServeRead(range, std::move(reply), std::move(reservation)));
  }
}

void ReadService::FindLeadingRun(ByteRange range, ClientReply reply) {
  if (auto reservation = ReserveMemory(0, reply)) {
    tasks_.Add(ServeLeadingRun(range, std::move(reply), std::move(reservation)));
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

ByteBudget::Reservation ReadService::ReserveMemory(uint64_t payload_bytes, ClientReply& reply) {
  auto reservation = context_.reads.TryReserve(std::min(payload_bytes, kMaxSmallPayloadBytes));
  if (!reservation) {
    reply.SendStatus(Status(StatusCode::kOverloaded, "too many reads are in progress"));
  }
  return reservation;
}

Task<> ReadService::ServeRead(ByteRange range, ClientReply reply,
                              ByteBudget::Reservation /*reservation*/) {
  const Task<> confirmed = NeedsConfirmation(context_) ? confirmer_.Confirm() : Task<>();
  const Instant arrival_time = context_.Now();
  Semaphore::Permit permit;
  if (range.length > kMaxSmallPayloadBytes) {
    permit = co_await context_.bulk_read_bytes.Acquire(range.length);
  }
  if (reply.IsAbandoned()) co_return reply.SendStatus(Status(StatusCode::kCancelled));
  // A client with this much unread gets no more data until it has read some.
  if (reply.GetChannel().GetQueuedBytes() > kMaxRequestBytes) {
    reply.SendStatus(Status(StatusCode::kOverloaded, "earlier responses are still unread"));
    co_return;
  }
  const Instant start_time = context_.Now();
  const bool is_foreground = !permit && reply.GetChannel().GetWorkClass() == WorkClass::kForeground;
  Result<Buffer> data =
      co_await ReadWithRepair(range, is_foreground ? WorkClass::kForeground : WorkClass::kBacklog);
  const Instant read_time = context_.Now();
  if (!data.ok()) {
    reply.SendStatus(data.status());
    co_return;
  }
  const uint32_t crc = co_await ComputeCrc32cInSlices(context_.runtime.executor, *data);
  const Instant checksum_time = context_.Now();
  if (NeedsConfirmation(context_)) co_await confirmed;
  context_.metrics.read_bytes += range.length;
  WaitTimes<PrimaryWait>& waits = replica_.GetVolume().waits.primary;
  waits.Add(PrimaryWait::kDisk, read_time - arrival_time);
  waits.Add(PrimaryWait::kReplication, context_.Now() - checksum_time);
  ++waits.request_count;
  reply.SendResponse(
      Packet<ReadResponse>{{.payload_crc = crc, .writer_epoch = sequencer_.GetWriterEpoch()},
                           *std::move(data),
                           EncodeDiskLatency(read_time - start_time)});
}

Task<> ReadService::ServeLeadingRun(ByteRange range, ClientReply reply,
                                    ByteBudget::Reservation /*reservation*/) {
  if (NeedsConfirmation(context_)) co_await confirmer_.Confirm();
  const Result<LeadingRun> run = replica_.GetReader().FindLeadingRun(range);
  if (!run.ok()) co_return reply.SendStatus(Status(StatusCode::kUnavailable, "{}", run.status()));
  reply.SendResponse(
      Packet<LeadingRunResponse>{{run->length, run->is_hole, sequencer_.GetWriterEpoch()}});
}

Task<Result<Buffer>> ReadService::ReadWithRepair(ByteRange range, WorkClass work_class) {
  bool has_failed_repair = false;
  // Each repair covers the first damaged step, so a large range may need several.
  for (uint64_t attempts_left = kMaxFailedAttempts + range.length / kRepairStepBytes;;
       --attempts_left) {
    ReadCounts& counts = read_counts_[read_period_];
    const uint32_t foreground_count = work_class == WorkClass::kForeground ? 1 : 0;
    ++counts.total;
    counts.foreground += foreground_count;
    absl::Cleanup end_read = [&counts, foreground_count] {  // The caller may cancel it.
      --counts.total;
      counts.foreground -= foreground_count;
    };
    Result<Buffer> data = co_await replica_.GetReader().Read(range, work_class);
    std::move(end_read).Invoke();
    if (data.ok()) co_return data;
    Status status = data.status();
    if (status.code() == StatusCode::kCorruptData && !replica_.GetState().is_damaged &&
        attempts_left > 0) {
      CLEAT_COVER("read_found_damage");
      status = co_await repairer_.RepairLocal(range);
      if (status.ok()) continue;
      // The block stays damaged, but the repair may have brought these bytes as fragments (V5).
      if (status.code() == StatusCode::kCorruptData && attempts_left > 1 &&
          !std::exchange(has_failed_repair, true))
        continue;
      if (status.code() == StatusCode::kCorruptData) co_return status;
      // No other primary could serve it before a member returns.
      if (status.code() == StatusCode::kNotFound) {
        co_return Status(StatusCode::kUnavailable, "{}", status);
      }
    }
    // Another replica, or a later attempt, can serve it.
    if (std::ranges::any_of(group_.GetVoters(), &FollowerLink::IsInSync)) failure_ = status;
    co_return Status(StatusCode::kUnavailable, "{}", status);
  }
}

}  // namespace cleat
