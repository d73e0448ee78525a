#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <deque>
#include <list>
#include <memory>
#include <string>
#include <vector>

#include "base/callback.h"
#include "base/crc32c.h"
#include "base/synchronization.h"
#include "base/task_group.h"
#include "io/runtime.h"
#include "store/disk_scheduler.h"
#include "store/log/log_file.h"
#include "store/log/log_limits.h"
#include "store/log/log_recovery.h"
#include "store/read_error_streak.h"

namespace cleat {

// Something that the log keeps until it is released.
class LogEntry {
 public:
  // `descriptor` stays in memory and is returned by recovery. `payload` is only cached. Its
  // `block_crcs` are computed if they are empty.
  LogEntry(std::string descriptor, Buffer payload, BlockCrcs block_crcs = {});

  std::string_view GetDescriptor() const { return descriptor_; }
  uint64_t GetPayloadBytes() const { return payload_bytes_; }
  // In a batch.
  uint64_t GetEncodedBytes() const {
    return sizeof(EntryHeader) + descriptor_.size() + payload_bytes_;
  }
  // Both are empty if the payload is not cached. The bytes have not been verified.
  const Buffer& GetCachedPayload() const { return payload_; }
  const BlockCrcs& GetBlockCrcs() const { return block_crcs_; }
  bool IsDamaged() const { return is_damaged_; }
  // Before it is appended: the payload's bytes have no meaning.
  void MarkDamaged() { is_damaged_ = true; }

 private:
  friend class Log;
  struct Batch;

  // Verifies the blocks of the cached payload that overlap `range`.
  bool IsCacheIntact(ByteRange range) const;

  std::string descriptor_;
  Buffer payload_;
  BlockCrcs block_crcs_;
  uint32_t payload_bytes_;
  uint32_t payload_offset_ = 0;  // In the data of `batch_`.
  Batch* batch_ = nullptr;       // Set while the entry is durable and not released.
  std::list<LogEntry*>::iterator cache_position_;  // Valid if `batch_` and `payload_` are set.
  bool is_submitted_ = false;
  bool is_superseded_ = false;  // Its successor has a position, so it must not move past that.
  bool is_released_ = false;
  bool is_damaged_ = false;
};

struct LogEntry::Batch {
  uint64_t position = 0;
  bool is_durable = false;
  uint32_t entry_count = 0;  // Entries not yet released or copied forward.
  uint32_t reader_count = 0;
  absl::InlinedVector<std::shared_ptr<LogEntry>, 1> entries;
};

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
  uint64_t GetWrittenBytes() const { return written_bytes_; }
  // Includes the age of a write that is in progress, or has stalled before it reached the disk.
  Duration GetWriteLatency() const;
  // The typical wait of one backlog batch for its turn on the disk, whatever is queued behind it.
  Duration GetBacklogTurnDelay() const { return backlog_turn_delay_; }
  // Estimates how long the entries that wait for a write will take to be submitted.
  Duration GetQueueDelay() const;

 private:
  using Batch = LogEntry::Batch;

  struct Lane {
    uint64_t limit_bytes = 0;
    size_t write_count = 0;
    uint64_t write_bytes = 0;  // The size of the batches in progress.
    bool is_waiting_for_space = false;
    std::deque<LogAppend> queue;
  };

  // An entry of a batch that is being written.
  struct BatchItem {
    std::shared_ptr<LogEntry> entry;
    Buffer payload;
    uint32_t payload_offset = 0;
  };

  void AccountAppend(const LogAppend& append);
  void ScheduleSubmission();
  Task<> SubmitAfterYield();
  void RefillBacklogLane();
  bool CanStartBatch(const Lane& lane, bool is_full) const;
  void SubmitLane(Lane& lane);
  Task<> WriteAppends(Lane& lane, size_t append_count, uint64_t batch_bytes);
  // Takes the next position before it first suspends. Moves the entries there on success.
  Task<> WriteBatch(std::vector<BatchItem> items, bool is_requested, const Lane* lane);
  Task<Status> WriteBlocks(BatchEncoder& encoder, uint64_t batch_bytes, const Lane* lane);
  Task<Status> EncodeAndWrite(BatchEncoder encoder, Buffer blocks,
                              std::list<Instant>::iterator queue_time);
  Task<Status> WriteTimed(uint64_t position, Buffer blocks);
  // A copy-on-write file system may lack space for an overwrite, which is then repeated.
  Task<Status> RepeatWhileFull(Callback<Task<Status>()> write);
  void Attach(const std::shared_ptr<LogEntry>& entry, Batch& batch, uint32_t payload_offset);
  void Detach(LogEntry& entry);
  void AddToCache(LogEntry& entry);
  void DropPayload(LogEntry& entry);
  Task<Result<Buffer>> ReadFromBatch(Batch& batch, ByteRange data_range);

  // In log_reclaim.cc.
  uint64_t GetDurablePosition() const;
  uint64_t FindOldestPosition();
  uint64_t GetUsedBytes() const { return head_position_ - file_.GetSuperblock().tail_position; }
  bool IsWaitingForSpace() const;
  bool NeedsSuperblock();
  bool NeedsCopyForward();
  void ScheduleReclaim();
  void StartIdleTimer();
  Task<> Reclaim();
  std::vector<BatchItem> SelectOldestEntries() const;
  Task<bool> CopyForward();

  Runtime& runtime_;
  DiskScheduler& disk_;
  LogFile file_;
  const LogLimits limits_;
  const uint64_t cache_limit_bytes_;
  Callback<> on_failure_;
  Status failure_;

  Lane metadata_lane_;
  Lane foreground_lane_;
  Lane backlog_lane_;  // Its queue holds the next batch, which is taken from `backlog_`.
  FairQueue<std::pair<VolumeId, bool>, LogAppend> backlog_;  // By volume, and whether it is bulk.
  std::deque<Batch> batches_;              // From the oldest that is still needed.
  std::deque<Batch*> unfinished_batches_;  // From the oldest that is not durable.
  std::list<LogEntry*> cached_entries_;    // Oldest first.
  std::list<Instant> write_start_times_;   // Oldest first.
  std::list<Instant> write_queue_times_;  // Of writes that have not reached the disk. Oldest first.

  uint64_t head_position_;
  uint64_t requested_position_;
  uint64_t live_bytes_ = 0;
  uint64_t submitted_bytes_ = 0;  // The part of `live_bytes_` that has a position.
  uint64_t queued_bytes_ = 0;
  uint64_t writing_bytes_ = 0;  // The part of `queued_bytes_` that has a position.
  uint64_t cached_bytes_ = 0;
  uint64_t appended_bytes_ = 0;
  uint64_t appended_cost_ = 0;
  uint64_t written_bytes_ = 0;
  Duration average_latency_{};
  Duration backlog_turn_delay_{};
  Instant last_completion_time_;
  ReadErrorStreak copy_errors_;
  bool is_submission_scheduled_ = false;
  bool is_backlog_batch_waiting_ = false;  // For the DiskScheduler to start its first write.
  bool is_reclaiming_ = false;
  bool needs_idle_marker_ = false;
  Condition superblock_written_;  // Or the log has failed.

  Timer idle_timer_;
  TaskGroup tasks_;
};

}  // namespace cleat
