#pragma once

#include <cstdint>
#include <list>

#include "base/callback.h"
#include "io/runtime.h"
#include "store/disk_scheduler.h"
#include "store/log/log_entry.h"
#include "store/log/log_file.h"

namespace cleat {

// All work on the payloads of one batch, so that only one thread has to load them into its cache.
struct BatchEncoding : FreeListAllocated {
  // As BatchEncoder::FillBlocks. After the last block, it computes the entries' image checksums.
  void FillBlocks(const Buffer& blocks);

  BatchEncoder encoder;
  absl::InlinedVector<std::shared_ptr<LogEntry>, 4> unhashed_entries;
};

// Encodes and writes the batches of a log, and measures their latency. Each write is durable on
// completion. Not thread-safe.
class BatchWriter {
 public:
  // `failure` is the log's. Once it is set, no write is repeated.
  BatchWriter(Runtime& runtime, DiskScheduler& disk, LogFile& file, const Status& failure)
      : runtime_(runtime), disk_(disk), file_(file), failure_(failure) {}
  BatchWriter(const BatchWriter&) = delete;

  // Starts one write, unless the batch is too large for that, as only copy-forward's can be.
  // `encoding` is consumed, and outlives the Task, here and below.
  Task<Status> WriteAtOnce(BatchEncoding& encoding);
  // Each write waits for the DiskScheduler. `on_start`, if any, runs once the first has its turn.
  Task<Status> WriteInBackground(BatchEncoding& encoding, WorkClass work_class,
                                 Callback<> on_start);
  Task<Status> WriteSuperblock(Superblock superblock);

  uint64_t GetWrittenBytes() const { return written_bytes_; }
  // Includes the age of a write that is in progress, or has stalled before it reached the disk.
  Duration GetWriteLatency() const;
  // The same, with the last write in place of the average.
  Duration GetCurrentWriteLatency() const;

 private:
  using TimeList = std::list<Instant, FreeListAllocator<Instant>>;  // Oldest first.

  Task<Status> EncodeAndWrite(BatchEncoding encoding, Buffer blocks, TimeList::iterator queue_time);
  Task<Status> WriteBlocks(uint64_t position, Buffer blocks, Durability durability,
                           BufferProcessor fill = nullptr);
  // A copy-on-write file system may lack space for an overwrite.
  bool ShouldRepeat(const Status& status) const;
  Duration GetOldestWriteAge(Instant now) const;

  Runtime& runtime_;
  DiskScheduler& disk_;
  LogFile& file_;
  const Status& failure_;
  TimeList write_start_times_;
  TimeList write_queue_times_;  // Of writes that have not reached the disk.
  uint64_t written_bytes_ = 0;
  Duration last_latency_{};
  Duration average_latency_{};
  Instant last_completion_time_;
};

}  // namespace cleat
