#pragma once

#include <map>
#include <string>

#include "client/volume.h"
#include "io/clock.h"
#include "support/scheduler.h"

namespace cleat::cleatfs {

// The contents of a volume, shared by its writers and readers.
struct FakeStorage {
  std::string bytes;
  WriterEpoch writer_epoch = 0;
  uint64_t payload_bytes = 0;  // Counts writes only.
  uint64_t max_write_bytes = 0;
  uint64_t read_count = 0;
  uint64_t read_bytes = 0;    // Of readers only.
  Duration reader_latency{};  // Added to each of their reads.
  uint64_t write_count = 0;   // With discards.
  uint64_t serial_write_count = 0;
  ByteRange full_range;       // Writes that overlap it report kNoSpace, and stay incomplete.
  ByteRange stalled_range;    // Writes that overlap it wait.
  bool reports_full = false;  // The result of IsChunkFull.
  std::map<const Volume*, std::string> reader_states;
  bool knows_all_readers = true;
  uint64_t size_request_count = 0;
  bool answers_recovery_checks = true;
  WriterEpoch recovery_epoch = 0;  // Of the last forced recovery.
};

// Promises no more than Volume does: each request is atomic, and only overlapping writes are
// ordered. Destroying it is a crash: each incomplete write is applied or lost.
class FakeVolume : public Volume {
 public:
  FakeVolume(Scheduler& scheduler, FakeStorage& storage, bool is_writer);
  ~FakeVolume() override;

  VolumeId GetId() const override { return {}; }
  WriterEpoch GetWriterEpoch() const override { return writer_epoch_; }
  WriterEpoch GetObservedWriterEpoch() const override { return observed_writer_epoch_; }
  uint64_t GetSizeBytes() const override { return size_bytes_; }
  Task<Status> RefreshSize(Duration timeout) override;
  RequestId GetNextRequestId() const override { return next_request_id_; }
  Task<Status> Write(uint64_t offset, Buffer data, Duration timeout, WriteOptions options) override;
  Task<Status> Discard(ByteRange range, Duration timeout) override;
  Task<Status> Retry(RequestId request_id, Duration timeout) override;
  Task<bool> IsChunkFull(uint64_t /*chunk_index*/) override { co_return storage_.reports_full; }
  Task<Status> CheckNoForcedRecovery(Duration timeout) override;
  Task<Result<Buffer>> Read(ByteRange range, Duration timeout) override;
  Task<Result<LeadingRun>> FindLeadingRun(ByteRange range) override {
    co_await WaitForLatency();
    co_return LeadingRun{range.length};
  }

  Task<Status> PublishReaderState(std::string state) override;
  Task<Result<ReaderStateList>> ListReaderStates() override;

 private:
  struct PendingWrite {
    ByteRange range;
    Buffer data;  // Empty for a discard.
  };

  Task<Status> StartRequest(PendingWrite write);
  // Applies the request, after the earlier ones that it overlaps.
  void ApplyRequest(RequestId request_id);
  Task<> WaitForLatency();

  Scheduler& scheduler_;
  FakeStorage& storage_;
  const WriterEpoch writer_epoch_;
  WriterEpoch observed_writer_epoch_ = 0;
  const WriterEpoch open_epoch_ = storage_.writer_epoch;
  uint64_t size_bytes_;
  RequestId next_request_id_ = 1;
  std::map<RequestId, PendingWrite> pending_writes_;
};

class SchedulerClock : public Clock {
 public:
  explicit SchedulerClock(Scheduler& scheduler) : scheduler_(scheduler) {}

  Instant Now() const override { return Instant(scheduler_.GetTime()); }
  TimerId Schedule(Duration delay, Callback<> callback) override {
    events_.push_back(scheduler_.Schedule(delay, std::move(callback)));
    return events_.size();
  }
  void Cancel(TimerId id) override { scheduler_.Cancel(events_.at(id - 1)); }

 private:
  Scheduler& scheduler_;
  std::vector<Scheduler::EventId> events_;
};

}  // namespace cleat::cleatfs
