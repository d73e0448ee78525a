#include "chunkserver/primary/follower_link.h"

#include <algorithm>

#include "base/test_hooks.h"
#include "base/tuning.h"
#include "replication/commit_tracker.h"
#include "rpc/disk_latency.h"

namespace cleat {

FollowerLink::FollowerLink(const Replica& primary, Epoch epoch, Member member, bool is_voter)
    : primary_(primary),
      context_(primary.GetContext()),
      member_(std::move(member)),
      is_voter_(is_voter),
      address_{primary.GetChunk(), member_.replica_id, epoch},
      lanes_(context_.lanes.GetLanes(member_.endpoint)),
      needed_seq_(primary.GetState().checkpoint_seq),
      candidate_time_(context_.Now()),
      append_time_(candidate_time_) {}

void FollowerLink::UpdateMember(Member member) {
  if (member.endpoint != member_.endpoint) lanes_ = context_.lanes.GetLanes(member.endpoint);
  if (member.boot_count != member_.boot_count) next_probe_time_ = Instant::min();
  member_ = std::move(member);
  UpdateInSync(context_.Now());
}

bool FollowerLink::IsAvailable(Instant now) const {
  return IsInSync() && IsResponsive(now) && !IsLost() &&
         member_.support_expiry->load() >= now - kStallTimeout;
}

bool FollowerLink::IsCongested(Lane lane, Instant now) {
  LaneMonitor& monitor = lanes_->GetMonitor(lane);
  if (monitor.GetDelay(now) <= kCongestedLaneDelay) return false;
  monitor.RequestBarrier(now);  // The earlier ones may be lost.
  return true;
}

uint64_t FollowerLink::CountSentBytes() const {
  uint64_t bytes = GetChannel(Lane::kRepair)->SampleTransfer().acknowledged_bytes;
  for (const Lane lane : MonitoredLanes::kAppendLanes) {
    bytes += GetChannel(lane)->SampleTransfer().acknowledged_bytes;
  }
  return bytes;
}

bool FollowerLink::HandleStatus(const Packet<StatusMessage>& message, Instant now) {
  const StatusMessage& status = message.body;
  if (status.boot_count < status_.boot_count) return false;
  disk_latency_ = DecodeDiskLatency(message.trailer);
  StatusTrailer fields;
  message.trailer.view().copy(reinterpret_cast<char*>(&fields), sizeof(fields));
  has_queued_record_ = fields.has_queued_record != 0;
  write_behind_bytes_ = fields.write_behind_bytes;
  reported_seq_ = status.contiguous_seq;
  const StatusMessage previous = std::exchange(status_, status);
  if (status.boot_count == previous.boot_count) {
    // Messages of one process may be reordered.
    status_.started_epoch = std::max(status.started_epoch, previous.started_epoch);
    status_.can_vote = std::max(status.can_vote, previous.can_vote);
    status_.is_unconfirmed = status.is_unconfirmed & previous.is_unconfirmed;
    status_.stable_seq = std::max(status.stable_seq, previous.stable_seq);
    status_.contiguous_seq =
        std::max(status.started_epoch == address_.epoch ? status.contiguous_seq : 0,
                 previous.contiguous_seq);
  } else if (!HasStarted()) {
    status_.contiguous_seq = 0;
  }
  if (status.started_epoch == address_.epoch &&
      (status.is_partial == 0 || CLEAT_MUTATION("partial_counts_as_complete"))) {
    floorless_seq_ = std::max(floorless_seq_, status.contiguous_seq);
  }
  if (!IsResponsive(now) || status.is_partial > previous.is_partial) next_probe_time_ = now;
  // However quick its restart, a new process is in sync only once it has caught up.
  if (status.boot_count != previous.boot_count) {
    if (IsInSync()) context_.events.on_report_changed();
    progress_ = {};
  }
  progress_.RecordAnswer();
  if (timed_seq_ != 0 &&
      (status.durable_seq == timed_seq_ || status_.contiguous_seq >= timed_seq_)) {
    context_.metrics.follower_latency.Record(now - timed_since_);
    timed_seq_ = 0;
  }
  RaiseNeededSeq(status_.contiguous_seq);
  UpdateInSync(now);
  const bool has_advanced = status_.sync_step_count != previous.sync_step_count;
  auto end = outstanding_.begin();
  for (; end != outstanding_.end() && (has_advanced || end->seq <= status_.contiguous_seq); ++end) {
    outstanding_bytes_ -= end->bytes;
  }
  outstanding_.erase(outstanding_.begin(), end);
  return has_advanced;
}

void FollowerLink::AddOutstandingPayload(const RecordHeader& header, Instant now) {
  if (header.GetPayloadBytes() == 0) return;
  outstanding_.push_back({header.seq, header.GetPayloadBytes(), now});
  outstanding_bytes_ += header.GetPayloadBytes();
}

void FollowerLink::SendAppend(const Record& record, Lane lane, CheckpointLimits limits,
                              Instant now) {
  Channel& channel = *GetChannel(lane);
  // The status may be somewhat out of date, so the follower has the last word on the distance.
  if (!HasStarted() || !IsResponsive(now) || channel.GetQueuedBytes() > kMaxQueueBytes ||
      record.header.seq > status_.contiguous_seq + 2 * kMaxRecordsPastPrefix) {
    return;
  }
  sent_complete_seq_ = GetCompleteSeq();
  SendNotification(channel, kAppend,
                   {.body = {address_, limits, record.header, sent_complete_seq_},
                    .payload = record.payload,
                    .is_urgent = record.is_urgent});
  if (lane == Lane::kForeground) GetPiggybackQueue().HandleAppend(now);
  last_sent_seqs_[static_cast<size_t>(lane)] = record.header.seq;
  append_time_ = now;
  if (timed_seq_ == 0) std::tie(timed_seq_, timed_since_) = std::pair(record.header.seq, now);
  sent_retained_seq_ = limits.retained_seq;
  progress_.ExpectAnswer(now);
}

bool FollowerLink::Poll(Seq last_seq, CheckpointLimits limits, Instant now) {
  last_seq_at_poll_ = last_seq;
  if (rejoin_target_.boot_count != status_.boot_count) {
    rejoin_target_ = {status_.boot_count, last_seq};
  }
  AdvanceExpectedSeq(last_seq, now);
  UpdateInSync(now);
  // Appends carry the checkpoint limits. A probe does so once they have ceased.
  const bool has_new_limits =
      !KnowsLimits(limits) &&
      (now - append_time_ >= kIdlePeriod || sent_rejoin_boot_count_ != status_.boot_count);
  const bool is_silent = progress_.GetSilence(now) >= kMaxProbeInterval;
  // A probe waits behind the records and blocks that the follower's shard is fetching.
  LaneMonitor& repair_lane = lanes_->GetMonitor(Lane::kRepair);
  if (progress_.GetSilence(now) >= kLateReplyTime) repair_lane.SampleQueue(now);
  if (std::exchange(repair_step_count_, repair_lane.GetQueueStepCount()) !=
          repair_lane.GetQueueStepCount() &&
      progress_.GetSilence(now) > 0ns && IsResponsive(now)) {
    progress_.RecordAnswer();
    progress_.ExpectAnswer(now);
  }
  const bool is_due = !IsConfirmed() || status_.contiguous_seq < expected_seq_ || has_new_limits ||
                      status_.is_low_on_space != 0 || !IsInSync() || is_silent;
  if (!is_due || now < next_probe_time_) return false;
  progress_.ExpectAnswer(now);
  // A partial replica logs records while it copies, and only probes show it the gaps.
  const bool is_waiting = (status_.is_copying != 0 && !IsPartial()) || status_.is_low_on_space != 0;
  const Duration interval = is_waiting ? kPromptReplyTime : progress_.GetSilence(now) / 4;
  const Duration round_trip = lanes_->GetMonitor(Lane::kForeground).GetRoundTrip(now);
  next_probe_time_ = now + std::min(std::max(interval, round_trip / 2), kMaxProbeInterval);
  return true;
}

Buffer FollowerLink::EncodeFloorTerms(FloorTerms terms, const HistoryForks& forks) const {
  const bool lists_damage = terms.offer_beside_damage.seq != 0;
  // A follower ignores `offer` if any range follows.
  if (!lists_damage && !forks.empty()) terms.offer_beside_damage = terms.offer;
  std::string bytes(ViewBytes(terms));
  bytes += ViewArrayBytes<ByteRange>(EncodeForkRanges(forks));
  if (lists_damage) bytes += ViewArrayBytes<ByteRange>(primary_.GetState().damage.GetRanges());
  return Buffer::CopyFrom(bytes);
}

void FollowerLink::SendProbe(CheckpointLimits limits, bool is_urgent, FloorTerms terms) {
  terms.complete_seq = sent_complete_seq_ = GetCompleteSeq();
  SendNotification(*GetChannel(Lane::kRepair), kProbe,
                   {{address_, primary_.GetId(), limits, expected_seq_, is_urgent},
                    EncodeFloorTerms(terms),
                    Buffer::CopyFrom(ViewBytes(rejoin_target_))});
  sent_rejoin_boot_count_ = rejoin_target_.boot_count;
  sent_retained_seq_ = limits.retained_seq;
}

bool FollowerLink::IsSettled(Seq last_seq, CheckpointLimits limits) const {
  // Only Poll counts the progress of the fetches that precede an unanswered probe.
  if (GetChannel(Lane::kRepair)->GetQueuedBytes() > kMinPrimarySendRate * (kStallTimeout / 1s) &&
      progress_.GetSilence(context_.Now()) > 0ns) {
    return false;
  }
  return IsInSync() && status_.contiguous_seq >= last_seq && KnowsLimits(limits) &&
         status_.is_low_on_space == 0;
}

Seq FollowerLink::GetCompleteSeq() const {
  const Floor prefix = primary_.GetCompletePrefix();
  return prefix.epoch == address_.epoch && MayTakeFloor() ? prefix.seq : 0;
}

bool FollowerLink::KnowsLimits(CheckpointLimits limits) const {
  return status_.stable_seq >= limits.stable_seq && sent_retained_seq_ >= limits.retained_seq &&
         sent_complete_seq_ >= GetCompleteSeq() && sent_rejoin_boot_count_ == status_.boot_count;
}

// A follower that fetched records which are only queued would double the load on its slow path.
void FollowerLink::AdvanceExpectedSeq(Seq last_seq, Instant now) {
  bool is_queued = false;
  for (const Lane lane : MonitoredLanes::kAppendLanes) {
    const Seq sent_seq = std::min(last_sent_seqs_[static_cast<size_t>(lane)], candidate_seq_);
    LaneMonitor& monitor = lanes_->GetMonitor(lane);
    if (sent_seq <= std::max(expected_seq_, status_.contiguous_seq) ||
        monitor.IsDrainedThrough(candidate_time_)) {
      continue;
    }
    is_queued = true;
    const Duration delay = std::clamp(4 * GetProbeLatency(), kBarrierDelay, kLateReplyTime);
    if (now - candidate_time_ >= delay) monitor.RequestBarrier(now);
  }
  if (is_queued) return;
  expected_seq_ = std::exchange(candidate_seq_, last_seq);
  candidate_time_ = now;
}

void FollowerLink::UpdateInSync(Instant now) {
  const bool was_in_sync = IsInSync();
  // A follower does not lag behind records that no member has made durable.
  const Seq durable_seq = std::max(primary_.GetState().contiguous_seq, primary_.GetStableSeq());
  // M5. A merge with an unconfirmed follower needs a witness, so it tolerates no failure yet.
  progress_.UpdateState(IsConfirmed() && !IsPartial() && status_.is_unconfirmed == 0,
                        status_.contiguous_seq, std::min(last_seq_at_poll_, durable_seq), now);
  if (IsInSync() == was_in_sync) return;
  if (IsInSync()) copy_round_count_ = 0;
  context_.events.on_report_changed();
}

}  // namespace cleat
