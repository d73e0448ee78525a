#include "replication/primary_health.h"

#include <utility>

#include "base/test_hooks.h"
#include "base/tuning.h"

namespace cleat {

bool PrimaryHealth::StallDetector::IsStalled(bool expects_change, uint64_t value, Instant now,
                                             Duration min_timeout) {
  if (std::exchange(value_, value) != value || !expects_change) since_.reset();
  if (expects_change && !since_) since_ = now;
  return since_ && now - *since_ >= std::max(timeout_, min_timeout);
}

Status PrimaryHealth::CheckProgress(const Sample& sample, Instant now) {
  const bool awaits_local_log = local_queue_wait_.IsStalled(
      sample.local_contiguous_seq < sample.last_seq, sample.local_contiguous_seq, now);
  has_queued_record_ =
      (awaits_local_log && sample.is_store_advancing) || sample.is_queued_at_backup;
  if (commit_stall_.IsStalled(sample.has_uncommitted, sample.commit_count, now) &&
      !sample.has_responsive_backup) {
    return {StatusCode::kUnavailable, "no backup answers"};
  }
  if (local_stall_.IsStalled(sample.local_contiguous_seq < sample.stable_seq,
                             sample.local_contiguous_seq, now) &&
      !sample.is_store_advancing) {
    return {StatusCode::kUnavailable, "the local disk makes no progress"};
  }
  // The delay limits the rate of new epochs if reads fail on every replica.
  if (!sample.read_failure.ok() && now - start_time_ >= kMinServingTime) {
    CLEAT_COVER("primary_released_after_failed_read");
    return {StatusCode::kUnavailable, "a local read failed: {}", sample.read_failure};
  }
  // A backup can go on copying from a disk whose writes hang.
  if (disk_stall_.IsStalled(sample.has_uncommitted || sample.lacks_log_space, sample.commit_count,
                            now) &&
      sample.has_stalled_disk) {
    return {StatusCode::kUnavailable, "the local disk has stalled"};
  }
  const Duration min_timeout = 2 * std::min(sample.disk_latency, kDiskStallTimeout);
  // The disk may hang although no log write shows it. A backup that catches up from this disk shows
  // that it works (C5).
  if (sample.has_stalled_read ||
      checkpoint_stall_.IsStalled(sample.awaits_checkpoint, sample.checkpoint_progress, now,
                                  min_timeout) ||
      write_stall_.IsStalled((sample.has_uncommitted || sample.lacks_log_space) &&
                                 !sample.awaits_full_backup && !has_queued_record_,
                             sample.commit_count + sample.backup_progress, now, min_timeout)) {
    return {StatusCode::kUnavailable, "reads or writes make no progress"};
  }
  if (confirm_stall_.IsStalled(sample.has_unconfirmed_read, sample.confirmed_round, now)) {
    return {StatusCode::kUnavailable, "no backup confirms reads"};
  }
  if (support_stall_.IsStalled(sample.lacks_support, 0, now)) {
    return {StatusCode::kUnavailable, "no backup supports the lease"};
  }
  return {};
}

}  // namespace cleat
