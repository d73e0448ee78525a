#include "chunkserver/follower/follower.h"

#include <spdlog/spdlog.h>

#include "base/check.h"
#include "base/test_hooks.h"
#include "base/tuning.h"
#include "replication/commit_tracker.h"
#include "rpc/disk_latency.h"

namespace cleat {
namespace {

// V4. A floor would release records, which may be good copies of the primary's damaged blocks.
Floor SelectOffer(const Replica& replica, const Buffer& payload) {
  const FloorTerms terms = DecodeFloorTerms(payload);
  if (payload.size() <= sizeof(terms)) return terms.offer;
  std::string_view bytes = payload.view().substr(sizeof(terms));
  std::vector<ByteRange> damage;
  while (const auto range = ConsumeStruct<ByteRange>(bytes)) damage.push_back(*range);
  for (const LogRun& run : replica.GetRecordLog().ListRecords()) {
    for (Seq seq = run.first_seq; seq <= run.last_seq; ++seq) {
      const ByteRange written = replica.GetRecordLog().FindHeader(run.epoch, seq)->range;
      const auto overlaps = [written](ByteRange range) { return range.Overlaps(written); };
      if (std::ranges::any_of(damage, overlaps)) return {};
    }
  }
  return terms.offer_beside_damage;
}

Buffer EncodeStatusTrailer(const StatusTrailer& fields) {
  const std::string_view bytes = ViewBytes(fields);
  if (fields.write_behind_bytes < kMaxWriteBehindBytes) return Buffer::CopyFrom(bytes);
  if (fields.has_queued_record == 0) return EncodeDiskLatency(fields.disk_latency);
  return Buffer::CopyFrom(bytes.substr(0, offsetof(StatusTrailer, write_behind_bytes)));
}

}  // namespace

StatusMessage BuildStatus(const Replica& replica, Epoch epoch) {
  const ShardContext& context = replica.GetContext();
  return {.address = {replica.GetChunk(), replica.GetId(), epoch},
          .sealed_epoch = replica.GetSealedEpoch(),
          .started_epoch = replica.GetState().started_epoch,
          .contiguous_seq = replica.GetState().contiguous_seq,
          .stable_seq = replica.GetStableSeq(),
          .boot_count = context.options.boot_count,
          .max_payload_bytes = context.max_payload_bytes,
          .is_partial = replica.GetState().IsPartial(),
          .is_unconfirmed = MayBeRolledBack(replica.GetLogTrust()),
          .can_vote = replica.CanVote(),
          .is_low_on_space = static_cast<uint8_t>(context.store.GetSpaceShortage()),
          .has_damaged_blocks = replica.HasDamagedImage()};
}

void Follower::HandleAppend(const std::shared_ptr<Channel>& channel,
                            Packet<AppendMessage>&& message, BlockCrcs&& block_crcs) {
  Record record{.header = message.body.record,
                .payload = std::move(message.payload),
                .block_crcs = std::move(block_crcs),
                .work_class = channel->GetWorkClass()};
  if (!replica_.IsFollowing(epoch_) || record.header.epoch != epoch_ ||
      record.header.chunk != replica_.GetChunk()) {
    SendStatus(*channel, 0);
    return;
  }
  replica_.SetCheckpointLimits(message.body.limits);
  replica_.RaiseCompletePrefix({message.body.complete_seq, epoch_});
  if (!IsWithinDistance(record.header) || !ValidateRecordFormat(record).ok()) {
    CLEAT_COVER("append_beyond_distance");
    return;
  }
  // During a copy, a record that passed the backlog would keep the space that the backlog awaits.
  const bool must_queue =
      !backlog_.empty() && replica_.GetState().copy && !replica_.GetState().IsPartial();
  const Status capacity = must_queue ? Status(StatusCode::kUnavailable) : CheckCapacity(record);
  if (capacity.ok()) {
    if (record.header.seq <= received_seq_ + 1) ++ordered_append_count_;
    AppendRecord(channel, std::move(record));
  } else if (capacity.code() != StatusCode::kUnavailable) {
    SendStatus(*channel, 0);
  } else if (auto reservation =
                 replica_.GetContext().append_backlog.TryReserve(record.payload.size())) {
    CLEAT_COVER("append_backlogged");
    backlog_.push_back(
        {channel, std::move(record), std::move(reservation), replica_.GetContext().Now()});
    if (!drain_task_.IsRunning()) drain_task_ = DrainBacklog();
  }
}

void Follower::HandleStart(const std::shared_ptr<Channel>& channel,
                           const Packet<StartMessage>& message) {
  const StartMessage& start = message.body;
  SetPrimary(channel, start.primary_id, start.is_urgent != 0);
  sync_.SetAwaited(start.is_urgent != 0);
  std::optional<LogRuns> records = DecodeRuns(message.trailer.view());
  if (!records) return SendStatus(*channel, 0);
  MergedLog log{epoch_,         start.merged_epoch,  start.checkpoint_seq,
                start.last_seq, *std::move(records), start.stable_epoch};
  const FloorTerms terms = DecodeFloorTerms(message.payload);
  std::string_view ranges = message.payload.view();
  if (ConsumeStruct<FloorTerms>(ranges)) log.forks = ConsumeForkRanges(ranges);
  if (!log.IsValid() || start.repeated_write_count > kMaxSeq - log.last_seq ||
      replica_.IsFollowing(epoch_)) {
    return SendStatus(*channel, 0);
  }
  if (const Status history = replica_.CheckHistory(log); !history.ok()) {
    // Until the other two members are in sync, their merges may need its seal reply as a witness.
    if (start.is_urgent == 0) replica_.Retire(history);
  } else if (!ConsiderFloor(SelectOffer(replica_, message.payload)) && !sync_task_.IsRunning()) {
    sync_task_ = StartEpoch(std::move(log), terms, start.repeated_write_count);
  }
  SendStatus(*channel, 0);
}

void Follower::HandleProbe(const std::shared_ptr<Channel>& channel,
                           const Packet<ProbeMessage>& packet) {
  const ProbeMessage& message = packet.body;
  if (replica_.IsFollowing(epoch_)) {
    SetPrimary(channel, message.primary_id, message.is_urgent != 0);
    replica_.SetCheckpointLimits(message.limits);
    const FloorTerms terms = DecodeFloorTerms(packet.payload);
    replica_.RaiseCompletePrefix({terms.complete_seq, epoch_});
    expected_seq_ = std::max(expected_seq_, message.expected_seq);
    std::string_view trailer = packet.trailer.view();
    if (const std::optional<RejoinTarget> target = ConsumeStruct<RejoinTarget>(trailer);
        target && target->boot_count == replica_.GetContext().options.boot_count) {
      rejoin_seq_ = target->last_seq;
    }
    const Seq received_seq = AdvanceReceivedSeq();
    sync_.SetAwaited(expected_seq_ > replica_.GetStableSeq() &&
                     (message.is_urgent != 0 || received_seq >= replica_.GetStableSeq()));
    const uint64_t progress = received_seq + ordered_append_count_;
    const bool is_stuck = std::exchange(progress_at_probe_, progress) == progress;
    const bool is_in_backlog = std::ranges::any_of(backlog_, [&](const BacklogEntry& entry) {
      return entry.record.header.seq == received_seq + 1;
    });
    if (received_seq >= expected_seq_ && !sync_task_.IsRunning() && !sync_.IsCopying() &&
        !replica_.GetState().IsPartial()) {
      replica_.GetCopyRounds() = {};
    }
    const bool has_gap = received_seq < expected_seq_ && is_stuck && !is_in_backlog;
    if (!ConsiderFloor(SelectOffer(replica_, packet.payload))) {
      if (replica_.GetState().IsPartial()) sync_.CompleteImage();
      if ((has_gap || sync_.HasOpenCopy()) && !sync_task_.IsRunning()) sync_task_ = CatchUp();
    }
  } else if (CLEAT_MUTATION("stable_seq_from_other_epoch")) {
    replica_.SetCheckpointLimits({message.limits.stable_seq, UINT64_MAX});
  }
  SendStatus(*channel, 0);
}

void Follower::ReportStatus() {
  if (primary_channel_) SendStatus(*primary_channel_, 0);
}

Seq Follower::AdvanceReceivedSeq() {
  StoredReplica& stored = replica_.GetStored();
  received_seq_ = std::max(received_seq_, stored.GetState().contiguous_seq);
  while (stored.GetRecordLog().FindRecord(epoch_, received_seq_ + 1) != RecordPresence::kAbsent)
    ++received_seq_;
  return received_seq_;
}

bool Follower::IsWithinDistance(const RecordHeader& header) const {
  const Seq contiguous_seq = replica_.GetState().contiguous_seq;
  return header.seq <= contiguous_seq + 1 ||
         (header.seq - contiguous_seq <= kMaxRecordsPastPrefix &&
          replica_.GetRecordLog().GetBytesPastPrefix() + header.GetPayloadBytes() <=
              kMaxBytesPastPrefix);
}

Status Follower::CheckCapacity(const Record& record) {
  if (!record.payload.empty() && !sync_.MayLogPayloads()) return Status(StatusCode::kNoSpace);
  const ReplicaState& state = replica_.GetState();
  if (replica_.GetStableSeq() > state.contiguous_seq &&
      replica_.GetContext().store.GetStats().log_queue_delay > kMaxLaggingQueueDelay) {
    return Status(StatusCode::kUnavailable);
  }
  // Checkpoints are suspended during a copy, but a partial replica frees log space without them.
  const bool extends_prefix =
      record.header.seq <= AdvanceReceivedSeq() + 1 && (!state.copy || state.IsPartial());
  if (replica_.GetStored().GetOverflowLog().ShouldBypassLog(record.payload.size())) {
    return Status(StatusCode::kUnavailable);
  }
  // Later records can be neither checkpointed nor, beyond W3's distance, logged without this one.
  const bool blocks_later_records =
      extends_prefix && replica_.GetRecordLog().GetBytesPastPrefix() > 0;
  return replica_.GetContext().store.RequestCapacity(
      replica_.GetChunk(), record.payload.size(), extends_prefix,
      blocks_later_records ? LogPriority::kRequired : GetLogPriority(record.work_class));
}

void Follower::AppendRecord(const std::shared_ptr<Channel>& channel, Record&& record) {
  CLEAT_CHECK(record.header.epoch == epoch_ && replica_.IsFollowing(epoch_));  // W3
  const Seq seq = record.header.seq;
  const RecordPresence presence = replica_.GetRecordLog().StartAppend(std::move(record));
  if (presence == RecordPresence::kPending) {
    pending_records_.insert_or_assign(seq, PendingRecord{channel, replica_.GetContext().Now()});
  } else if (presence == RecordPresence::kDurable) {
    QueueAcknowledgment(channel, seq);
  }
}

void Follower::HandleDurableRecord(const RecordHeader& header) {
  const auto pending = pending_records_.find(header.seq);
  if (header.epoch != epoch_ || pending == pending_records_.end()) return;
  ShardContext& context = replica_.GetContext();
  context.metrics.log_latency.Record(context.Now() - pending->second.start_time);
  QueueAcknowledgment(std::move(pending->second.channel), header.seq);
  pending_records_.erase(pending);
}

void Follower::QueueAcknowledgment(std::shared_ptr<Channel> channel, Seq seq) {
  unacknowledged_records_.emplace_back(std::move(channel), seq);
  replica_.GetContext().acknowledgments.AddUntilYield(acknowledgment_);
}

void Follower::SendAcknowledgments() {
  const ReplicaState& state = replica_.GetState();
  const bool is_image_consistent = state.contiguous_seq >= state.image_valid_at;  // C4
  for (const auto& [channel, seq] : unacknowledged_records_) {
    // The first record of a log batch usually acknowledges the others too, through the prefix.
    if (seq <= acknowledged_prefix_ && state.contiguous_seq <= acknowledged_prefix_) continue;
    acknowledged_prefix_ = state.contiguous_seq;
    SendStatus(*channel, is_image_consistent ? seq : 0);
  }
  unacknowledged_records_.clear();
}

// Two primaries may each have admitted a record that leaves no room for the other's. Neither can be
// checkpointed before it commits.
bool Follower::MayUseReserve(const BacklogEntry& entry) const {
  const ShardContext& context = replica_.GetContext();
  const ReplicaState& state = replica_.GetState();
  const Record& record = entry.record;
  return context.Now() - entry.arrival_time >= kStallTimeout / 2 && !state.copy &&
         record.header.seq == state.contiguous_seq + 1 &&
         record.header.seq > replica_.GetStableSeq() && !context.store.IsLowOnSpace() &&
         context.store.HasReserveFor(record.payload.size());
}

Task<> Follower::DrainBacklog() {
  const ShardContext& context = replica_.GetContext();
  for (uint64_t progress = context.GetStoreProgress(0ns); !backlog_.empty();) {
    co_await Sleep(context.runtime.clock, kConditionPollInterval);
    const Duration wait_time = context.Now() - backlog_.front().arrival_time;
    const uint64_t previous_progress = std::exchange(progress, context.GetStoreProgress(wait_time));
    if (progress != previous_progress) sync_.RecordStep();
    while (!backlog_.empty()) {
      BacklogEntry& entry = backlog_.front();
      Status capacity = CheckCapacity(entry.record);
      if (capacity.code() == StatusCode::kUnavailable && MayUseReserve(entry)) {
        CLEAT_COVER("append_used_reserve");
        capacity = {};
      }
      // A record behind a gap is dropped rather than waited for: it can be fetched later.
      if (capacity.code() == StatusCode::kUnavailable &&
          entry.record.header.seq == AdvanceReceivedSeq() + 1) {
        break;
      }
      // Unless a floor may close the gap: the primary may keep its records for a shorter time.
      const bool is_recent = context.Now() - entry.arrival_time < kPromptReplyTime;
      if (capacity.code() == StatusCode::kUnavailable &&
          (floor_task_.IsRunning() ||
           (is_recent && sync_.IsCopying() && !replica_.GetState().IsPartial()))) {
        break;
      }
      if (capacity.ok()) AppendRecord(entry.channel, std::move(entry.record));
      backlog_.pop_front();
    }
    if (!backlog_.empty() && context.Now() - backlog_.front().arrival_time >= kLateReplyTime &&
        replica_.GetStored().GetOverflowLog().CanAppendOutsideLog(backlog_.front().record)) {
      co_await AppendBacklogOutsideLog();
    }
  }
}

// C7. The entries stay meanwhile, so that a probe sees no gap.
Task<> Follower::AppendBacklogOutsideLog() {
  std::vector<Record> records;
  records.reserve(backlog_.size());
  for (const BacklogEntry& entry : backlog_) records.push_back(entry.record);
  std::ranges::sort(records, {}, [](const Record& record) { return record.header.seq; });
  if (!(co_await replica_.GetStored().GetOverflowLog().AppendOutsideLog(std::move(records))).ok()) {
    co_return co_await Sleep(replica_.GetContext().runtime.clock, kTransientRetryDelay);
  }
  SendStatus(*backlog_.front().channel, 0);
  std::erase_if(backlog_, [this](const BacklogEntry& entry) {
    return entry.record.header.seq <= replica_.GetState().contiguous_seq;
  });
}

bool Follower::ConsiderFloor(Floor offer) {
  const Seq prefix_seq =
      replica_.IsFollowing(epoch_) ? AdvanceReceivedSeq() : replica_.GetState().contiguous_seq;
  // A replica that has reached the offer may be one of its two holders.
  const bool is_behind = offer.seq > prefix_seq && offer.seq <= kMaxSeq;
  if (is_behind && !floor_task_.IsRunning()) {
    sync_task_ = {};
    floor_task_ = RaiseFloor(offer);
  }
  return floor_task_.IsRunning();
}

Task<> Follower::RaiseFloor(Floor floor) {
  CLEAT_COVER(replica_.IsFollowing(epoch_) ? "floor_raised_after_start"
                                           : "floor_raised_before_start");
  spdlog::info("chunk {}: acknowledging writes above seq {} while the image catches up",
               replica_.GetChunk(), floor.seq);
  if ((co_await replica_.GetRecordLog().RaiseFloor(floor)).ok()) sync_.RecordStep();
  SendStatus(*primary_channel_, 0);
}

Task<> Follower::StartEpoch(MergedLog log, FloorTerms terms, uint64_t repeated_write_count) {
  // P1. The primary knows that no epoch since `complete_epoch` has reused seq values or changed the
  // members. Without its prefix, this replica would have no floor to offer as the next primary.
  if (terms.complete_epoch == 0 || replica_.GetState().started_epoch < terms.complete_epoch) {
    replica_.ForgetCompletePrefix();
  }
  const Status status = co_await sync_.StartEpoch(
      std::move(log),
      {.allows_floor = terms.allows_floor != 0, .repeated_write_count = repeated_write_count});
  SendStatus(*primary_channel_, 0);
  if (status.ok()) co_return replica_.ResetSyncTimeouts();
  spdlog::debug("chunk {}: starting epoch {} failed: {}", replica_.GetChunk(), epoch_, status);
  co_await sync_.PrepareRetry(status.code());
}

Task<> Follower::CatchUp() {
  // Fetching late records too would double the work of a shard that is already behind.
  const uint64_t append_count = ordered_append_count_;
  while ((AdvanceReceivedSeq() < expected_seq_ && ordered_append_count_ == append_count) ||
         sync_.HasOpenCopy()) {
    const Seq last_seq = std::min(expected_seq_, received_seq_ + kMaxRecordsPastPrefix);
    const Status status = co_await sync_.FetchNext(received_seq_ + 1, last_seq);
    SendStatus(*primary_channel_, 0);
    if (!status.ok()) {
      spdlog::debug("chunk {}: catch-up failed: {}", replica_.GetChunk(), status);
      co_await sync_.PrepareRetry(status.code());
      // If appends close the gap, no probe follows, and an open copy would suspend checkpoints.
      if (!sync_.HasOpenCopy()) co_return;
    }
  }
  replica_.ResetSyncTimeouts();
}

void Follower::SetPrimary(const std::shared_ptr<Channel>& channel, ReplicaId primary_id,
                          bool is_urgent) {
  sync_.SetUrgent(is_urgent);
  if (primary_channel_ == channel) return;
  primary_channel_ = channel;
  sync_.SetSources({{channel, primary_id}});
}

bool Follower::HasQueuedRecord() const {
  const bool awaits_space = !backlog_.empty() || sync_task_.IsRunning();
  if (pending_records_.empty() && !awaits_space) return false;
  ShardContext& context = replica_.GetContext();
  const Instant now = context.Now();
  // While the log is full, a fetch also waits behind those of other chunks.
  const bool is_queued =
      (!pending_records_.empty() &&
       now - pending_records_.begin()->second.start_time >= kQueuedRecordDelay) ||
      (awaits_space && !context.CheckLogHeadroom().ok());
  return is_queued && context.IsStoreAdvancing(now);
}

void Follower::SendStatus(Channel& channel, Seq durable_seq) {
  CLEAT_CHECK(replica_.GetSealedEpoch() == epoch_);  // R1: a seal ends all acknowledgments.
  if (replica_.GetState().contiguous_seq >= rejoin_seq_) replica_.SetConfirmed(true);
  StatusMessage status = BuildStatus(replica_, epoch_);
  status.durable_seq = durable_seq;
  status.sync_step_count = sync_.GetStepCount();
  status.is_copying = sync_.IsCopying();
  status.is_blocked_by_damage = sync_.IsBlockedByDamage();
  // Its prefix may pass the floor before that is durable, and must not count as complete (P1).
  if (floor_task_.IsRunning()) status.is_partial = 1;
  const ShardContext& context = replica_.GetContext();
  const StatusTrailer fields{.disk_latency = context.store.GetStats().backlog_write_latency,
                             .has_queued_record = HasQueuedRecord(),
                             .write_behind_bytes = context.GetWriteBehindBytes()};
  SendNotification(channel, kStatus,
                   {.body = status, .trailer = EncodeStatusTrailer(fields), .is_urgent = true});
}

}  // namespace cleat
