#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <span>
#include <vector>

#include "base/callback.h"
#include "base/synchronization.h"
#include "base/task_group.h"
#include "io/runtime.h"
#include "scheduling/flood_detector.h"
#include "store/disk_scheduler.h"
#include "store/log/batch_writer.h"
#include "store/log/log_file.h"
#include "store/log/log_limits.h"
#include "store/log/log_reclaimer.h"
#include "store/log/log_recovery.h"

namespace cleat {

struct LogAppend {
  std::shared_ptr<LogEntry> entry;
  // Released once `entry` is durable. Recovery never finds it after `entry`.
  std::shared_ptr<LogEntry> predecessor;
  DiskFlow flow;
  bool is_requested = true;  // Whether it raises StoreStats::position.
  // Runs once, never inline, when the entry is durable or the log has failed.
  Callback<void(const Status&)> on_completion;
};

// A circular write-ahead log with group commit and several writes in progress. It reclaims its own
// space: entries that are still needed at the tail are copied forward. Not thread-safe.
class Log {
 public:
  // `recovered` receives the entries of `batches` in order. The caller releases those it does not
  // need. `on_failure` runs once, inline, when the log fails.
  Log(Runtime& runtime, DiskScheduler& disk, LogFile file, uint64_t cache_bytes,
      std::vector<RecoveredBatch> batches, std::vector<std::shared_ptr<LogEntry>>& recovered,
      Callback<> on_failure);
  Log(const Log&) = delete;

  // Both wait for space, and require that the log has not failed. Records become durable in any
  // order. Metadata entries become durable, and complete, in the order of the calls.
  void AppendRecord(LogAppend append);
  void AppendMetadata(LogAppend append);
  // Recovery may still return a released entry. Idempotent.
  void Release(LogEntry& entry);

  // `range` is relative to the payload. Fails with kCorruptData, or with kConflict if the entry was
  // released before the call. The Task must be awaited.
  Task<Result<Buffer>> ReadPayload(const LogEntry& entry, ByteRange range);

  bool IsCacheNearlyFull() const { return cached_bytes_ > cache_limit_bytes_ / 8 * 7; }
  // Makes the payload, if it is cached, the last to be evicted.
  void RenewCachedPayload(LogEntry& entry);
  Task<Status> CheckFileSize() { return file_.CheckSize(); }

  // Takes the log out of service. Only the first cause is kept.
  void Fail(const Status& cause);
  const Status& GetFailure() const { return failure_; }

  const LogLimits& GetLimits() const { return limits_; }
  uint64_t GetCharge(const LogEntry& entry) const;
  bool IsMerged() const { return file_.GetSuperblock().merged_log_count != 0; }
  uint64_t GetGeneration() const { return file_.GetSuperblock().generation; }
  uint64_t GetRequestedPosition() const { return requested_position_; }
  // Total charge of the entries that are not released.
  uint64_t GetLiveBytes() const { return live_bytes_; }
  // Whether a record of `payload_bytes` would wait for the tail to advance.
  bool NeedsReclaimFor(uint64_t payload_bytes) const {
    return GetUsedBytes() + GetBatchBytes(queued_bytes_ - writing_bytes_ + payload_bytes) >
           limits_.record_limit_bytes;
  }
  uint64_t GetQueuedBytes() const { return queued_bytes_; }
  // Rises by about the size of each record. Measures the age of records.
  uint64_t GetAppendedBytes() const { return appended_bytes_; }
  // The total GetCost of the records.
  uint64_t GetAppendedCost() const { return appended_cost_; }
  uint64_t GetWrittenBytes() const { return writer_.GetWrittenBytes(); }
  Duration GetWriteLatency() const { return writer_.GetWriteLatency(); }
  Duration GetCurrentWriteLatency() const { return writer_.GetCurrentWriteLatency(); }
  // The typical wait of one backlog batch for its turn on the disk, whatever is queued behind it.
  Duration GetBacklogTurnDelay() const { return backlog_turn_delay_; }
  // Estimates how long the entries that wait for a write will take to be submitted.
  Duration GetQueueDelay() const;

  // ---- Only for the LogReclaimer

  const Superblock& GetSuperblock() const { return file_.GetSuperblock(); }
  uint64_t GetUsedBytes() const { return ring_.GetHeadPosition() - GetSuperblock().tail_position; }
  // The part of GetLiveBytes that has a position.
  uint64_t GetSubmittedBytes() const { return submitted_bytes_; }
  bool IsWaitingForSpace() const;
  // Writes a superblock, and then submits the appends that lacked space.
  Task<> AdvanceTail(uint64_t tail_position);
  // Moves the entries to a new batch. The caller has checked that it fits.
  Task<> WriteCopies(BatchItems items) {
    return WriteBatch(std::move(items), /*is_requested=*/false, /*lane=*/nullptr);
  }

  // ---- Only for the LogScrubber

  LogFile& GetFile() { return file_; }
  const BatchRing& GetRing() const { return ring_; }
  LogReclaimer& GetReclaimer() { return reclaimer_; }
  // See LogFile::ClearBlock. Does nothing if the head has passed `position`, which is less than a
  // lap after the tail. One at a time, and the Task must be awaited.
  Task<Status> ClearUnusedBlock(uint64_t position);

 private:
  struct Lane {
    uint64_t limit_bytes = 0;
    size_t write_count = 0;
    uint64_t write_bytes = 0;  // The size of the batches in progress.
    bool is_waiting_for_space = false;
    std::deque<LogAppend, FreeListAllocator<LogAppend>> queue;
  };

  void AccountAppend(const LogAppend& append);
  void ScheduleSubmission();
  Task<> SubmitAfterYield();
  void RefillBacklogLane();
  bool CanStartBatch(const Lane& lane, bool is_full) const;
  void SubmitLane(Lane& lane);
  Task<> WriteAppends(Lane& lane, size_t append_count, uint64_t batch_bytes);
  // Takes the next position before it first suspends. Moves the entries there on success.
  Task<> WriteBatch(BatchItems items, bool is_requested, const Lane* lane);
  Task<Status> StartWrites(BatchEncoding& encoding, const Lane* lane);
  void EndForegroundWrite(std::span<const LogAppend> appends, Instant start_time);
  void Attach(const std::shared_ptr<LogEntry>& entry, LogBatch& batch, uint32_t payload_offset);
  void Detach(LogEntry& entry);
  void AddToCache(LogEntry& entry);
  void RemoveFromCache(LogEntry& entry);
  void DropPayload(LogEntry& entry);
  Task<Result<Buffer>> ReadFromBatch(LogBatch& batch, ByteRange data_range);

  Runtime& runtime_;
  DiskScheduler& disk_;
  LogFile file_;
  const LogLimits limits_;
  const uint64_t cache_limit_bytes_;
  Callback<> on_failure_;
  Status failure_;
  BatchWriter writer_{runtime_, disk_, file_, failure_};
  FloodDetector floods_;

  Lane metadata_lane_;
  Lane foreground_lane_;
  Lane backlog_lane_;  // Its queue holds the next batch, which is taken from `backlog_`.
  FairQueue<std::pair<VolumeId, bool>, LogAppend> backlog_;  // By volume, and whether it is bulk.
  BatchRing ring_;
  LogEntry* oldest_cached_ = nullptr;
  LogEntry* newest_cached_ = nullptr;
  uint64_t requested_position_;
  uint64_t live_bytes_ = 0;
  uint64_t submitted_bytes_ = 0;
  uint64_t queued_bytes_ = 0;
  uint64_t writing_bytes_ = 0;  // The part of `queued_bytes_` that has a position.
  uint64_t cached_bytes_ = 0;
  uint64_t appended_bytes_ = 0;
  uint64_t appended_cost_ = 0;
  Duration backlog_turn_delay_{};
  Instant excess_foreground_time_ = Instant::min();  // When such a write last had to queue.
  bool is_submission_scheduled_ = false;
  bool is_backlog_batch_waiting_ = false;   // For the DiskScheduler to start its first write.
  uint64_t cleared_position_ = UINT64_MAX;  // Of the ClearUnusedBlock in progress.
  Condition block_cleared_;

  LogReclaimer reclaimer_{runtime_, *this, ring_};
  TaskGroup tasks_;
};

}  // namespace cleat
