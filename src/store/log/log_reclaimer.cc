#include "store/log/log_reclaimer.h"

#include <algorithm>
#include <utility>

#include "base/test_hooks.h"
#include "base/tuning.h"
#include "store/log/log.h"

namespace cleat {

LogReclaimer::LogReclaimer(Runtime& runtime, Log& log, BatchRing& ring)
    : runtime_(runtime),
      log_(log),
      ring_(ring),
      limits_(log.GetLimits()),
      idle_timer_(runtime.clock) {}

uint64_t LogReclaimer::CountUnusedBytes() {
  return ring_.FindOldestPosition() - log_.GetSuperblock().tail_position;
}

bool LogReclaimer::NeedsSuperblock() {
  const uint64_t unused_bytes = CountUnusedBytes();
  const bool is_short =
      log_.IsWaitingForSpace() || log_.GetUsedBytes() > limits_.record_limit_bytes;
  const bool reaches_requested_tail =
      log_.GetSuperblock().tail_position < requested_tail_position_ &&
      ring_.FindOldestPosition() >= requested_tail_position_;
  return needs_idle_marker_ || is_superblock_requested_ || reaches_requested_tail ||
         unused_bytes >= limits_.capacity_bytes / 16 || (unused_bytes > 0 && is_short);
}

bool LogReclaimer::NeedsCopyForward() {
  return ring_.FindOldestPosition() < requested_tail_position_ || NeedsCopiesForSpace();
}

bool LogReclaimer::NeedsCopiesForSpace() {
  const uint64_t span_bytes = ring_.GetHeadPosition() - ring_.FindOldestPosition();
  const uint64_t garbage_bytes = span_bytes - std::min(span_bytes, log_.GetSubmittedBytes());
  if (log_.IsWaitingForSpace()) return garbage_bytes >= limits_.capacity_bytes / 32;
  // A log that is mostly live is about to be checkpointed, and copying would only delay that.
  return span_bytes > limits_.admission_limit_bytes && garbage_bytes >= span_bytes / 2;
}

void LogReclaimer::ScheduleReclaim() {
  if (is_reclaiming_ || !log_.GetFailure().ok() || !(NeedsSuperblock() || NeedsCopyForward()))
    return;
  is_reclaiming_ = true;
  tasks_.Add(Reclaim());
}

void LogReclaimer::RequestSuperblock() {
  is_superblock_requested_ = true;
  ScheduleReclaim();
}

void LogReclaimer::RequestTail(uint64_t position) {
  CLEAT_CHECK(position <= ring_.GetHeadPosition());
  requested_tail_position_ = position;
  ScheduleReclaim();
}

void LogReclaimer::StartIdleTimer() {
  if (idle_timer_.IsPending()) return;
  idle_timer_.Start(kIdleMarkerDelay, [this, durable_position = ring_.GetDurablePosition()] {
    if (ring_.GetDurablePosition() != durable_position) return StartIdleTimer();
    needs_idle_marker_ = log_.GetSuperblock().durable_position < durable_position;
    ScheduleReclaim();
  });
}

Task<> LogReclaimer::Reclaim() {
  co_await runtime_.executor.Yield();
  for (bool has_copied = false; log_.GetFailure().ok();) {
    if (NeedsSuperblock()) {
      // The two take turns: on a slow disk, an idle marker is due after every superblock.
      if (!has_copied && NeedsCopyForward() && CountUnusedBytes() < limits_.capacity_bytes / 16) {
        has_copied = true;
        std::ignore = co_await CopyForward();
        continue;
      }
      has_copied = false;
      needs_idle_marker_ = is_superblock_requested_ = false;
      co_await log_.AdvanceTail(ring_.FindOldestPosition());
      co_await runtime_.executor.Yield();
    } else if (!NeedsCopyForward() || !co_await CopyForward()) {
      break;
    } else {
      has_copied = true;
    }
  }
  is_reclaiming_ = false;
}

// Returns false, without suspending, if nothing can move now.
Task<bool> LogReclaimer::CopyForward() {
  const uint64_t max_batch_bytes =
      std::min(limits_.max_batch_bytes, limits_.capacity_bytes - log_.GetUsedBytes());
  // A step is up to three disk round trips in series.
  const uint64_t step_bytes =
      log_.IsWaitingForSpace() ? kUrgentBatchBytes : limits_.group_commit_bytes;
  BatchItems candidates = ring_.SelectOldestEntries(step_bytes, max_batch_bytes);
  if (candidates.empty()) co_return false;
  std::vector<Task<Result<Buffer>>> reads;
  reads.reserve(candidates.size());
  for (const BatchItem& item : candidates) {
    reads.push_back(log_.ReadPayload(*item.entry, {0, item.entry->GetPayloadBytes()}));
  }
  for (const Task<Result<Buffer>>& read : reads) co_await read.WaitUntilDone();

  BatchItems items;
  uint64_t entry_bytes = 0;
  for (size_t index = 0; index < candidates.size(); ++index) {
    const std::shared_ptr<LogEntry>& entry = candidates[index].entry;
    if (entry->IsReleased()) continue;
    if (entry->IsSuperseded()) co_return true;
    Result<Buffer> payload = reads[index].TakeResult();
    if (payload.status().code() == StatusCode::kCorruptData) {
      // It stays marked, so that only its own replica is affected.
      CLEAT_COVER("store_copied_damaged_entry_forward");
      entry->MarkDamaged();
      payload = AllocateZeros(entry->GetPayloadBytes());
    }
    if (payload.status().code() == StatusCode::kIoError && !NeedsCopiesForSpace()) {
      requested_tail_position_ = 0;
      co_return true;
    }
    if (payload.status().code() == StatusCode::kIoError &&
        !copy_errors_.AddError(runtime_.clock.Now())) {
      CLEAT_COVER("store_retried_copy_forward");
      co_await Sleep(runtime_.clock, kSharedRetryDelay);
      co_return true;
    }
    if (!payload.ok()) log_.Fail(payload.status());
    if (!log_.GetFailure().ok()) co_return true;
    entry_bytes += entry->GetEncodedBytes();
    items.push_back({entry, *std::move(payload)});
  }
  if (!items.empty() &&
      log_.GetUsedBytes() + GetBatchBytes(entry_bytes) <= limits_.capacity_bytes) {
    CLEAT_COVER("store_copied_entries_forward");
    copy_errors_ = {};
    co_await log_.WriteCopies(std::move(items));
  }
  co_return true;
}

}  // namespace cleat
