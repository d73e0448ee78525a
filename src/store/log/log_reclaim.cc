// Log space reuse: advancing the tail, copying needed entries forward (C2), and the idle marker.
//
// Copy-forward cannot deadlock. Appends always leave `max_batch_bytes` free, and one step moves
// whole batches into a single batch that is no larger than they were, nor than that reserve.

#include <algorithm>
#include <utility>

#include "base/test_hooks.h"
#include "base/tuning.h"
#include "store/log/log.h"

namespace cleat {

uint64_t Log::GetDurablePosition() const {
  return unfinished_batches_.empty() ? head_position_ : unfinished_batches_.front()->position;
}

uint64_t Log::FindOldestPosition() {
  for (; !batches_.empty(); batches_.pop_front()) {
    const Batch& batch = batches_.front();
    if (!batch.is_durable || batch.entry_count > 0 || batch.reader_count > 0) return batch.position;
  }
  return head_position_;
}

bool Log::IsWaitingForSpace() const {
  return foreground_lane_.is_waiting_for_space || metadata_lane_.is_waiting_for_space ||
         backlog_lane_.is_waiting_for_space;
}

bool Log::NeedsSuperblock() {
  const uint64_t unused_bytes = FindOldestPosition() - file_.GetSuperblock().tail_position;
  const bool is_short = IsWaitingForSpace() || GetUsedBytes() > limits_.record_limit_bytes;
  return needs_idle_marker_ || unused_bytes >= limits_.capacity_bytes / 16 ||
         (unused_bytes > 0 && is_short);
}

bool Log::NeedsCopyForward() {
  const uint64_t span_bytes = head_position_ - FindOldestPosition();
  const uint64_t garbage_bytes = span_bytes - std::min(span_bytes, submitted_bytes_);
  if (IsWaitingForSpace()) return garbage_bytes >= limits_.capacity_bytes / 32;
  // A log that is mostly live is about to be checkpointed, and copying would only delay that.
  return span_bytes > limits_.admission_limit_bytes && garbage_bytes >= span_bytes / 2;
}

void Log::ScheduleReclaim() {
  if (is_reclaiming_ || !failure_.ok() || !(NeedsSuperblock() || NeedsCopyForward())) return;
  is_reclaiming_ = true;
  tasks_.Add(Reclaim());
}

void Log::StartIdleTimer() {
  if (idle_timer_.IsPending()) return;
  idle_timer_.Start(kIdleMarkerDelay, [this, durable_position = GetDurablePosition()] {
    if (GetDurablePosition() != durable_position) return StartIdleTimer();
    needs_idle_marker_ = file_.GetSuperblock().durable_position < durable_position;
    ScheduleReclaim();
  });
}

Task<> Log::Reclaim() {
  co_await runtime_.executor.Yield();
  for (bool has_copied = false; failure_.ok();) {
    if (NeedsSuperblock()) {
      // The two take turns: on a slow disk, an idle marker is due after every superblock.
      if (!has_copied && NeedsCopyForward() &&
          FindOldestPosition() - file_.GetSuperblock().tail_position <
              limits_.capacity_bytes / 16) {
        has_copied = true;
        std::ignore = co_await CopyForward();
        continue;
      }
      has_copied = false;
      needs_idle_marker_ = false;
      Superblock superblock = file_.GetSuperblock();
      superblock.tail_position = FindOldestPosition();
      superblock.durable_position = GetDurablePosition();
      const Status status =
          co_await RepeatWhileFull([&] { return file_.WriteSuperblock(superblock); });
      if (!status.ok()) Fail(status);
      superblock_written_.NotifyAll();
      // Submission sets it again if the space is still not enough.
      for (Lane* lane : {&foreground_lane_, &metadata_lane_, &backlog_lane_})
        lane->is_waiting_for_space = false;
      ScheduleSubmission();
      co_await runtime_.executor.Yield();
    } else if (!NeedsCopyForward() || !co_await CopyForward()) {
      break;
    } else {
      has_copied = true;
    }
  }
  is_reclaiming_ = false;
}

std::vector<Log::BatchItem> Log::SelectOldestEntries() const {
  const uint64_t max_batch_bytes =
      std::min(limits_.max_batch_bytes, limits_.capacity_bytes - GetUsedBytes());
  // A step is up to three disk round trips in series.
  const uint64_t step_bytes = IsWaitingForSpace() ? kUrgentBatchBytes : limits_.group_commit_bytes;
  std::vector<BatchItem> items;
  uint64_t entry_bytes = 0;
  for (size_t index = 0; index < std::min(batches_.size(), kMaxReclaimStepBatches); ++index) {
    const Batch& batch = batches_[index];
    // Moving the entries behind a batch that must stay would free nothing.
    bool must_stay = !batch.is_durable || (batch.entry_count == 0 && batch.reader_count > 0);
    const size_t earlier_count = items.size();
    for (const std::shared_ptr<LogEntry>& entry : batch.entries) {
      if (entry->batch_ != &batch) continue;
      must_stay |= entry->is_superseded_;
      entry_bytes += entry->GetEncodedBytes();
      items.push_back({entry});
    }
    if (must_stay || GetBatchBytes(entry_bytes) > max_batch_bytes) {
      items.resize(earlier_count);
      break;
    }
    if (entry_bytes >= step_bytes) break;
  }
  return items;
}

// Returns false, without suspending, if nothing can move now.
Task<bool> Log::CopyForward() {
  std::vector<BatchItem> candidates = SelectOldestEntries();
  if (candidates.empty()) co_return false;
  std::vector<Task<Result<Buffer>>> reads;
  reads.reserve(candidates.size());
  for (const BatchItem& item : candidates) {
    reads.push_back(ReadPayload(*item.entry, {0, item.entry->payload_bytes_}));
  }
  for (const Task<Result<Buffer>>& read : reads) co_await read.WaitUntilDone();

  std::vector<BatchItem> items;
  uint64_t entry_bytes = 0;
  for (size_t index = 0; index < candidates.size(); ++index) {
    const std::shared_ptr<LogEntry>& entry = candidates[index].entry;
    if (entry->is_released_) continue;
    if (entry->is_superseded_) co_return true;
    Result<Buffer> payload = reads[index].TakeResult();
    if (payload.status().code() == StatusCode::kCorruptData) {
      // It stays marked, so that only its own replica is affected.
      CLEAT_COVER("store_copied_damaged_entry_forward");
      entry->is_damaged_ = true;
      payload = AllocateZeros(entry->payload_bytes_);
    }
    if (payload.status().code() == StatusCode::kIoError &&
        !copy_errors_.AddError(runtime_.clock.Now())) {
      CLEAT_COVER("store_retried_copy_forward");
      co_await Sleep(runtime_.clock, kSharedRetryDelay);
      co_return true;
    }
    if (!payload.ok()) Fail(payload.status());
    if (!failure_.ok()) co_return true;
    entry_bytes += entry->GetEncodedBytes();
    items.push_back({entry, *std::move(payload)});
  }
  if (!items.empty() && GetUsedBytes() + GetBatchBytes(entry_bytes) <= limits_.capacity_bytes) {
    CLEAT_COVER("store_copied_entries_forward");
    copy_errors_ = {};
    co_await WriteBatch(std::move(items), /*is_requested=*/false, /*lane=*/nullptr);
  }
  co_return true;
}

}  // namespace cleat
