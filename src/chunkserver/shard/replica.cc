#include "chunkserver/shard/replica.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <deque>

#include "base/check.h"
#include "base/test_hooks.h"

namespace cleat {
namespace {

// Brings DamageTracker::ListDamagedRecords up to date for the records of `headers`.
Task<> ReadRecords(RecordLog& log, const std::vector<RecordHeader>& headers) {
  constexpr size_t kMaxConcurrentReads = 128;
  std::deque<Task<Result<Record>>> reads;
  for (auto unread = headers.begin(); unread != headers.end() || !reads.empty();
       reads.pop_front()) {
    for (; unread != headers.end() && reads.size() < kMaxConcurrentReads; ++unread) {
      reads.push_back(log.ReadRecord(unread->epoch, unread->seq));
    }
    co_await reads.front().WaitUntilDone();
  }
}

// A checkpoint may have been taken in an epoch that never served.
Floor RefineEpoch(Floor stable, Floor complete_prefix) {
  if (complete_prefix.seq == 0 || complete_prefix.seq < stable.seq) return stable;
  return {stable.seq, std::min(stable.epoch, complete_prefix.epoch)};
}

// Whether `copied`, which is the image's or the open copy's, may have a record that `fork` has
// lost.
bool IsBeyondFork(const ReplicaState& state, Floor copied, const HistoryFork& fork) {
  return state.started_epoch < fork.epoch && fork.Excludes(copied);
}

}  // namespace

Replica::Replica(ShardContext& context, ChunkId chunk, std::shared_ptr<StoredReplica> stored,
                 Callback<> on_sealed)
    : context_(context),
      chunk_(chunk),
      stored_(std::move(stored)),
      on_sealed_(std::move(on_sealed)),
      sealed_epoch_(GetState().sealed_epoch) {
  if (ReplicaHints hints = stored_->GetHints(); hints.scrub_time == 0) {
    hints.scrub_time = context_.GetWallTime().count();
    stored_->SetHints(hints);
  }
}

void Replica::SetCompletePrefix(Floor prefix) {
  ReplicaHints hints = stored_->GetHints();
  hints.complete_prefix = prefix;
  stored_->SetHints(hints);
}

Duration Replica::GetScrubDelay() const {
  const Duration interval = std::max<Duration>(context_.options.scrub_interval, 1ms);
  const Duration now = context_.GetWallTime();
  const Duration last_time(stored_->GetHints().scrub_time);
  if (last_time > now) return {};  // The clock has been set back.
  // Fibonacci hashing spreads the chunks over the interval.
  const uint64_t hash = (chunk_.volume.value * 4099 + chunk_.index) * 0x9e3779b97f4a7c15;
  const auto phase = std::chrono::duration_cast<Duration>(interval * std::ldexp(hash, -64));
  const Duration since_phase = ((last_time - phase) % interval + interval) % interval;
  return std::max(interval - since_phase - (now - last_time), Duration());
}

void Replica::RecordScrubStep(ByteRange range) {
  ReplicaHints hints = stored_->GetHints();
  if (range.offset > hints.scrub_offset) return;
  hints.scrub_offset = std::max(hints.scrub_offset, range.end());
  if (range.end() == kChunkBytes) {
    hints.scrub_offset = 0;
    hints.scrub_time = context_.GetWallTime().count();
  }
  stored_->SetHints(hints);
}

Status Replica::CheckEpoch(Epoch epoch) const {
  if (epoch == sealed_epoch_) return {};
  return {StatusCode::kStaleEpoch, "chunk {} has sealed epoch {}, not {}", chunk_, sealed_epoch_,
          epoch};
}

Task<Status> Replica::Seal(Epoch epoch) {
  if (epoch > sealed_epoch_) {
    sealed_epoch_ = epoch;
    on_sealed_();
    // Peers may need these records. The new primary lifts the limit.
    stored_->GetCheckpointer().SetRetainedSeq(GetState().checkpoint_seq);
  }
  CLEAT_CO_RETURN_IF_ERROR(CheckEpoch(epoch));
  CLEAT_CO_RETURN_IF_ERROR(co_await stored_->GetRecordLog().Seal(epoch));
  CLEAT_CHECK(GetState().sealed_epoch >= epoch);  // R1: the seal is durable before any reply.
  co_return CheckEpoch(epoch);
}

LogSummary Replica::SummarizeLog() const {
  const ReplicaState& state = GetState();
  const Floor base = state.IsPartial() ? state.floor
                                       : RefineEpoch({state.checkpoint_seq, state.stable_epoch},
                                                     GetCompletePrefix());
  return {.started_epoch = state.started_epoch,
          .checkpoint_seq = base.seq,
          .records = GetRecordLog().ListRecords(),
          .stable_epoch = base.epoch,
          .final_seq = state.IsPartial() ? 0 : std::min(GetStableSeq(), state.contiguous_seq),
          .forks = GetRecordLog().GetForks()};
}

Floor Replica::GetImagePrefix() const {
  return UnitePrefixes({GetState().last_image_seq, GetState().stable_epoch},
                       stored_->GetBlockTransfer().GetPendingPrefix());
}

Epoch Replica::GetSourceEpoch() const {
  Floor stable = UnitePrefixes(GetCheckpointer().GetStablePrefix(), GetImagePrefix());
  stable.epoch = std::max(stable.epoch, served_epoch_);
  // Combined forks also exclude records of their own log.
  const bool is_excluded = std::ranges::any_of(
      GetRecordLog().GetForks(), [&](const HistoryFork& fork) { return fork.Excludes(stable); });
  return is_excluded ? GetState().started_epoch : stable.epoch;
}

Status Replica::CheckHistory(const MergedLog& log) {
  // The complete prefix also covers the blocks that a repair has copied.
  const std::array prefixes = {
      RefineEpoch(GetCheckpointer().GetStablePrefix(), GetCompletePrefix()), GetState().floor,
      GetCompletePrefix()};
  for (const HistoryFork& fork : log.forks) {
    const auto prefix =
        std::ranges::find_if(prefixes, [&](Floor stable) { return fork.Excludes(stable); });
    const bool has_diverged =
        prefix != prefixes.end() || IsBeyondFork(GetState(), GetImagePrefix(), fork);
    if (fork.replica_id != GetId() || !has_diverged) continue;
    const Floor stable = prefix != prefixes.end() ? *prefix : GetImagePrefix();
    CLEAT_COVER("replica_of_other_history_refused_start");
    return {StatusCode::kStaleEpoch,
            "seq {} was stable in epoch {}, but the merge of epoch {} lacks some of those records "
            "after a rollback of another member",
            stable.seq, stable.epoch, fork.epoch};
  }
  // A member of the merge may have been told of records that it never received.
  if (std::ranges::any_of(log.forks, [this](const HistoryFork& fork) {
        return fork.Excludes(GetCompletePrefix());
      })) {
    ForgetCompletePrefix();
  }
  return {};
}

bool Replica::HasDivergedCopy(const MergedLog& log) const {
  const ReplicaState& state = GetState();
  if (!state.copy) return false;
  // A merge adds no fork for the replicas in it, and that of the third may have been removed since.
  const bool has_missed_merge =
      std::max(state.stable_epoch, state.started_epoch) < log.merged_epoch &&
      std::ranges::count(checked_epochs_, log.merged_epoch) == 0;
  return has_missed_merge || std::ranges::any_of(log.forks, [&](const HistoryFork& fork) {
           return IsBeyondFork(state, {state.copy->last_seq, state.stable_epoch}, fork);
         });
}

void Replica::Retire(const Status& cause) {
  if (GetState().is_damaged) return;
  stored_->GetDamageTracker().Retire(cause);
  context_.events.on_report_changed();
}

bool Replica::IsStartedEpochUnserved() const {
  const Epoch epoch = GetState().started_epoch;
  return served_epoch_ < first_unserved_epoch_ && first_unserved_epoch_ <= epoch &&
         std::ranges::count(primary_epochs_, epoch) > 0;
}

void Replica::RecordStartAsPrimary(const MergedLog& log) {
  const Epoch started_epoch = GetState().started_epoch;
  const bool is_continued = IsStartedEpochUnserved() && log.merged_epoch <= started_epoch;
  if (!is_continued) first_unserved_epoch_ = log.epoch;
  primary_epochs_ = {log.epoch, is_continued ? started_epoch : 0};
}

uint32_t Replica::CountUnservedEpochs() const {
  if (!HasDamagedImage() || !IsStartedEpochUnserved()) return 0;
  return std::min<uint64_t>(GetState().started_epoch - first_unserved_epoch_ + 1, UINT32_MAX);
}

Task<LogRuns> Replica::ListDispensableRecords() const {
  LogRuns runs;
  if (!HasDamagedImage()) co_return runs;
  const Seq stable_seq = std::max(GetStableSeq(), GetCompletePrefix().seq);
  std::vector<RecordHeader> headers;
  std::pair<WriterEpoch, RequestId> completed_below;
  for (const LogRun& run :
       ClipRuns(stored_->GetRecordLog().ListRecords(), stable_seq + 1, kMaxSeq)) {
    for (Seq seq = run.first_seq; seq <= run.last_seq; ++seq) {
      const RecordHeader header = *stored_->GetRecordLog().FindHeader(run.epoch, seq);
      completed_below = std::max(completed_below, {header.writer_epoch, header.completed_below});
      const auto overlaps = [&](ByteRange range) { return range.Overlaps(header.range); };
      if (std::ranges::any_of(GetState().damage.GetRanges(), overlaps)) headers.push_back(header);
    }
  }
  std::erase_if(headers, [&](const RecordHeader& header) {
    return std::pair(header.writer_epoch, header.request_id) < completed_below;
  });
  // The seal must not time out. A record that is not read by then keeps its last result.
  const Task<> reads = ReadRecords(GetRecordLog(), headers);
  co_await WaitWithTimeout(context_.runtime.clock, reads, kStallTimeout / 4);
  const LogRuns damaged = stored_->GetDamageTracker().ListDamagedRecords();
  for (const RecordHeader& header : headers) {
    if (FindEpoch(damaged, header.seq) == header.epoch) {
      AppendRun(runs, {header.seq, header.seq, header.epoch});
    }
  }
  co_return runs;
}

void Replica::SetCheckpointLimits(CheckpointLimits limits) {
  stored_->GetCheckpointer().SetRetainedSeq(limits.retained_seq);
  RaiseStableSeq(limits.stable_seq);
}

void Replica::RaiseStableSeq(Seq seq, Epoch epoch) {
  if (seq > GetStableSeq()) stored_->GetCheckpointer().SetStableSeq(seq, epoch);
}

Task<Status> Replica::ChangeImage(Callback<Task<Status>(BlockTransfer&)> operation) {
  Semaphore::Permit permit = co_await image_lock_.Acquire();
  const Promise<Status> result;
  image_change_ =
      FinishImageChange(std::move(permit), operation(stored_->GetBlockTransfer()), result);
  co_return co_await result.GetTask();
}

Task<> Replica::FinishImageChange(Semaphore::Permit permit, Task<Status> operation,
                                  Promise<Status> result) {
  result.Set(co_await operation);
  permit.reset();
}

}  // namespace cleat
