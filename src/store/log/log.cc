#include "store/log/log.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "base/concurrency.h"
#include "base/test_hooks.h"

namespace cleat {
namespace {

// One write holds a 512 KiB record. A larger one is encoded and written in several.
constexpr uint64_t kMaxBlocksPerWrite = 130;
// With this many foreground writes in progress, only a full batch starts another.
constexpr size_t kMaxPartialBatches = 8;
constexpr Duration kLatencySampleLifetime = 2s;

}  // namespace

Log::Log(Runtime& runtime, DiskScheduler& disk, LogFile file, uint64_t cache_bytes,
         std::vector<RecoveredBatch> batches, std::vector<std::shared_ptr<LogEntry>>& recovered,
         Callback<> on_failure)
    : runtime_(runtime),
      disk_(disk),
      file_(std::move(file)),
      limits_(file_.GetCapacity()),
      cache_limit_bytes_(cache_bytes),
      on_failure_(std::move(on_failure)),
      metadata_lane_{.limit_bytes = limits_.metadata_limit_bytes},
      foreground_lane_{.limit_bytes = limits_.record_limit_bytes},
      backlog_lane_{.limit_bytes = limits_.record_limit_bytes},
      ring_(GetSuperblock().durable_position),
      requested_position_(ring_.GetHeadPosition()) {
  for (RecoveredBatch& source : batches) {
    LogBatch& batch = ring_.AddRecoveredBatch(source.position);
    for (RecoveredEntry& found : std::exchange(source.entries, {})) {
      auto entry = std::make_shared<LogEntry>(std::move(found.descriptor), Buffer());
      entry->payload_bytes_ = found.payload_bytes;
      entry->is_damaged_ = found.is_payload_damaged;
      entry->is_submitted_ = true;
      live_bytes_ += GetCharge(*entry);
      Attach(entry, batch, found.payload_offset);
      recovered.push_back(std::move(entry));
    }
  }
  submitted_bytes_ = live_bytes_;
}

uint64_t Log::GetCharge(const LogEntry& entry) const {
  return limits_.GetCharge(entry.GetEncodedBytes());
}

void Log::AppendRecord(LogAppend append) {
  // A record that is written alone takes whole blocks, and one in a full batch takes its charge.
  appended_bytes_ += std::max<uint64_t>(GetCharge(*append.entry), kBlockBytes);
  appended_cost_ += GetCost(append.entry->payload_bytes_);
  AccountAppend(append);
  const bool is_bulk = append.entry->payload_bytes_ > kMaxSmallPayloadBytes;
  if (append.flow.work_class == WorkClass::kForeground && !is_bulk) {
    foreground_lane_.queue.push_back(std::move(append));
  } else {
    const std::pair key(append.flow.volume, is_bulk);
    backlog_.PushBack(key, kDiskQuantumCost, std::move(append));
  }
  ScheduleSubmission();
}

void Log::AppendMetadata(LogAppend append) {
  AccountAppend(append);
  metadata_lane_.queue.push_back(std::move(append));
  ScheduleSubmission();
}

void Log::AccountAppend(const LogAppend& append) {
  CLEAT_CHECK(failure_.ok());
  CLEAT_CHECK(GetBatchBytes(append.entry->GetEncodedBytes()) <= limits_.max_batch_bytes);
  live_bytes_ += GetCharge(*append.entry);
  queued_bytes_ += append.entry->GetEncodedBytes();
}

void Log::ScheduleSubmission() {
  const bool has_appends = !metadata_lane_.queue.empty() || !foreground_lane_.queue.empty() ||
                           !backlog_lane_.queue.empty() || !backlog_.IsEmpty();
  if (has_appends && !std::exchange(is_submission_scheduled_, true)) tasks_.Add(SubmitAfterYield());
}

Task<> Log::SubmitAfterYield() {
  co_await runtime_.executor.Yield();
  is_submission_scheduled_ = false;
  for (Lane* lane : {&foreground_lane_, &metadata_lane_, &backlog_lane_}) SubmitLane(*lane);
  reclaimer_.ScheduleReclaim();
}

void Log::RefillBacklogLane() {
  uint64_t entry_bytes = 0;
  for (const LogAppend& append : backlog_lane_.queue)
    entry_bytes += append.entry->GetEncodedBytes();
  while (!backlog_.IsEmpty() && (entry_bytes <= limits_.group_commit_bytes || !failure_.ok())) {
    const LogEntry& entry = *backlog_lane_.queue.emplace_back(backlog_.Pop()).entry;
    backlog_.Charge(static_cast<int64_t>(entry.GetEncodedBytes()));
    entry_bytes += entry.GetEncodedBytes();
  }
}

bool Log::CanStartBatch(const Lane& lane, bool is_full) const {
  if (&lane == &metadata_lane_) return lane.write_count == 0;
  if (lane.write_bytes >= limits_.max_batch_bytes) return false;  // See GetMaxUnfinishedBytes.
  if (&lane == &backlog_lane_) return !is_backlog_batch_waiting_;
  return is_full || lane.write_count < kMaxPartialBatches;
}

void Log::SubmitLane(Lane& lane) {
  lane.is_waiting_for_space = false;
  if (&lane == &backlog_lane_) RefillBacklogLane();
  while (!failure_.ok() && !lane.queue.empty()) {
    LogAppend append = std::move(lane.queue.front());
    lane.queue.pop_front();
    queued_bytes_ -= append.entry->GetEncodedBytes();
    append.on_completion(failure_);
  }
  while (!lane.queue.empty() && CanStartBatch(lane, /*is_full=*/true)) {
    const bool is_metadata = &lane == &metadata_lane_;
    size_t append_count = 0;
    uint64_t entry_bytes = 0;
    uint64_t charge = 0;
    for (const LogAppend& append : lane.queue) {
      const uint64_t total_bytes = entry_bytes + append.entry->GetEncodedBytes();
      charge += GetCharge(*append.entry);
      if (append_count > 0 && total_bytes > limits_.group_commit_bytes) break;
      if (GetUsedBytes() + GetBatchBytes(total_bytes) > lane.limit_bytes) break;
      if (!is_metadata && submitted_bytes_ + charge > lane.limit_bytes) break;
      entry_bytes = total_bytes;
      ++append_count;
    }
    if (append_count == 0) {
      CLEAT_COVER("store_append_waited_for_log_space");
      lane.is_waiting_for_space = true;
      return;
    }
    if (!CanStartBatch(lane, /*is_full=*/append_count < lane.queue.size())) return;
    tasks_.Add(WriteAppends(lane, append_count, GetBatchBytes(entry_bytes)));
  }
}

Task<> Log::WriteAppends(Lane& lane, size_t append_count, uint64_t batch_bytes) {
  const auto end = lane.queue.begin() + static_cast<ptrdiff_t>(append_count);
  std::vector<LogAppend> appends(std::move_iterator(lane.queue.begin()), std::move_iterator(end));
  lane.queue.erase(lane.queue.begin(), end);
  std::vector<BatchItem> items;
  items.reserve(append_count);
  bool is_requested = false;
  for (const LogAppend& append : appends) {
    LogEntry& entry = *append.entry;
    entry.is_submitted_ = true;
    writing_bytes_ += entry.GetEncodedBytes();
    if (!entry.is_released_) submitted_bytes_ += GetCharge(entry);
    if (append.predecessor) append.predecessor->is_superseded_ = true;
    is_requested |= append.is_requested;
    items.push_back({append.entry, entry.payload_});
  }
  ++lane.write_count;
  lane.write_bytes += batch_bytes;
  const bool is_foreground = &lane == &foreground_lane_;
  if (is_foreground) disk_.BeginForegroundWrite();
  co_await WriteBatch(std::move(items), is_requested, &lane);
  if (is_foreground) disk_.EndForegroundWrite();
  lane.write_bytes -= batch_bytes;
  --lane.write_count;
  for (LogAppend& append : appends) {
    queued_bytes_ -= append.entry->GetEncodedBytes();
    writing_bytes_ -= append.entry->GetEncodedBytes();
    if (append.predecessor) Release(*append.predecessor);
    append.on_completion(failure_);
  }
  ScheduleSubmission();
}

Task<> Log::WriteBatch(std::vector<BatchItem> items, bool is_requested, const Lane* lane) {
  BatchHeader header{.durable_position = ring_.GetDurablePosition()};
  for (const BatchItem& item : items) {
    header.directory_bytes += sizeof(EntryHeader) + item.entry->descriptor_.size();
  }
  uint64_t data_bytes = sizeof(header) + header.directory_bytes;
  std::vector<Buffer> parts;
  parts.reserve(items.size() + 1);
  char* directory = parts.emplace_back(Buffer::Allocate(data_bytes)).data() + sizeof(header);
  const auto add_to_directory = [&](std::string_view bytes) {
    directory += bytes.copy(directory, bytes.size());
  };
  for (BatchItem& item : items) {
    const LogEntry& entry = *item.entry;
    add_to_directory(ViewBytes(EntryHeader{static_cast<uint32_t>(entry.descriptor_.size()),
                                           entry.payload_bytes_, entry.is_damaged_}));
    add_to_directory(entry.descriptor_);
    item.payload_offset = static_cast<uint32_t>(data_bytes);
    data_bytes += item.payload.size();
    parts.push_back(std::move(item.payload));
  }
  header.directory_crc = ComputeCrc32c(parts.front().view().substr(sizeof(header)));
  std::ranges::copy(ViewBytes(header), parts.front().data());

  const uint64_t batch_bytes = GetBatchBytes(data_bytes - sizeof(header));
  LogBatch& batch = ring_.BeginBatch(batch_bytes);
  CLEAT_CHECK(GetUsedBytes() <= limits_.capacity_bytes);
  BatchEncoder encoder(GetGeneration(), batch.position, std::move(parts), file_.GetSectorCrcs());
  const Status status = co_await WriteBlocks(encoder, batch_bytes, lane);
  if (!status.ok()) Fail(status);
  if (!failure_.ok()) co_return;

  ring_.MarkDurable(batch);
  // Stays within a durable batch, so that the head after a restart is never lower.
  if (is_requested) requested_position_ = std::max(requested_position_, batch.position) + 1;
  for (const BatchItem& item : items) {
    if (!item.entry->is_released_) Attach(item.entry, batch, item.payload_offset);
  }
  reclaimer_.StartIdleTimer();
  reclaimer_.ScheduleReclaim();
}

Task<Status> Log::WriteBlocks(BatchEncoder& encoder, uint64_t batch_bytes, const Lane* lane) {
  constexpr uint64_t kMaxWriteBytes = kMaxBlocksPerWrite * kBlockBytes;
  TaskWindow writes;
  const bool is_backlog = lane == &backlog_lane_;
  const bool is_excess_foreground = lane == &foreground_lane_ && disk_.AreCheckpointsOverdue() &&
                                    lane->write_bytes > kMaxUnqueuedForegroundBytes;
  is_backlog_batch_waiting_ |= is_backlog;
  const Instant start_time = is_backlog ? runtime_.clock.Now() : Instant();
  for (uint64_t offset = 0; offset < batch_bytes && !writes.HasFailed(); offset += kMaxWriteBytes) {
    const auto queue_time =
        write_queue_times_.insert(write_queue_times_.end(), runtime_.clock.Now());
    DiskScheduler::Permit permit;
    // Only copy-forward has a batch of several writes outside the backlog.
    if (is_backlog || is_excess_foreground || offset > 0) {
      permit = co_await disk_.Acquire(
          {is_excess_foreground ? WorkClass::kForeground : WorkClass::kReplication},
          std::min(batch_bytes - offset, kMaxWriteBytes));
    }
    Task<Status> write;
    if (is_backlog) {
      const Buffer blocks = encoder.AllocateBlocks(kMaxBlocksPerWrite);
      write = EncodeAndWrite(encoder, blocks, queue_time);
      encoder.SkipBlocks(blocks);
    } else {
      write_queue_times_.erase(queue_time);
      const uint64_t position = encoder.GetPosition();
      write = WriteTimed(position, encoder.EncodeBlocks(kMaxBlocksPerWrite));
    }
    writes.Add(permit ? disk_.Track(std::move(permit), std::move(write)) : std::move(write));
    if (is_backlog && offset == 0) {
      backlog_turn_delay_ += (runtime_.clock.Now() - start_time - backlog_turn_delay_) / 4;
      is_backlog_batch_waiting_ = false;
      SubmitLane(backlog_lane_);
      reclaimer_.ScheduleReclaim();
    }
  }
  co_return co_await writes.Drain();
}

Task<Status> Log::EncodeAndWrite(BatchEncoder encoder, Buffer blocks,
                                 std::list<Instant>::iterator queue_time) {
  const uint64_t position = encoder.GetPosition();
  co_await runtime_.executor.RunBulkWork(
      blocks.size(),
      [encoder = std::move(encoder), blocks]() mutable { encoder.FillBlocks(blocks); });
  write_queue_times_.erase(queue_time);
  co_return co_await WriteTimed(position, std::move(blocks));
}

Task<Status> Log::WriteTimed(uint64_t position, Buffer blocks) {
  const auto start_time = write_start_times_.insert(write_start_times_.end(), runtime_.clock.Now());
  written_bytes_ += blocks.size();
  const Status status = co_await RepeatWhileFull([&] { return file_.Write(position, blocks); });
  const Instant now = runtime_.clock.Now();
  // Weighs a sample by the time that it stands for, so that the average spans about a second.
  const double weight =
      std::min((now - last_completion_time_) / std::chrono::duration<double>(0.5), 0.5);
  const auto change = (now - *start_time - average_latency_) * weight;
  average_latency_ += std::chrono::round<Duration>(change);
  last_completion_time_ = now;
  write_start_times_.erase(start_time);
  co_return status;
}

bool Log::IsWaitingForSpace() const {
  return foreground_lane_.is_waiting_for_space || metadata_lane_.is_waiting_for_space ||
         backlog_lane_.is_waiting_for_space;
}

Task<> Log::AdvanceTail(uint64_t tail_position) {
  Superblock superblock = GetSuperblock();
  CLEAT_CHECK(superblock.tail_position <= tail_position &&
              tail_position <= ring_.GetDurablePosition());
  superblock.tail_position = tail_position;
  superblock.durable_position = ring_.GetDurablePosition();
  const Status status = co_await RepeatWhileFull([&] { return file_.WriteSuperblock(superblock); });
  if (!status.ok()) Fail(status);
  // Submission sets it again if the space is still not enough.
  for (Lane* lane : {&foreground_lane_, &metadata_lane_, &backlog_lane_})
    lane->is_waiting_for_space = false;
  ScheduleSubmission();
}

Task<Status> Log::RepeatWhileFull(Callback<Task<Status>()> write) {
  while (true) {
    const Status status = co_await write();
    if (status.code() != StatusCode::kNoSpace || !failure_.ok()) co_return status;
    CLEAT_COVER("store_repeated_log_write");
    co_await Sleep(runtime_.clock, kSharedRetryDelay);
  }
}

Duration Log::GetWriteLatency() const {
  const Instant now = runtime_.clock.Now();
  const bool is_recent = now - last_completion_time_ < kLatencySampleLifetime;
  Duration latency = is_recent ? average_latency_ : Duration();
  if (!write_start_times_.empty()) latency = std::max(latency, now - write_start_times_.front());
  // A shorter wait for a turn or for encoding is ordinary load, and says nothing about the disk.
  if (!write_queue_times_.empty() && now - write_queue_times_.front() >= kStallTimeout) {
    latency = std::max(latency, now - write_queue_times_.front());
  }
  return latency;
}

Duration Log::GetQueueDelay() const {
  const uint64_t round_bytes = std::max(writing_bytes_, limits_.group_commit_bytes);
  return GetWriteLatency() * static_cast<int64_t>((queued_bytes_ - writing_bytes_) / round_bytes);
}

void Log::Attach(const std::shared_ptr<LogEntry>& entry, LogBatch& batch, uint32_t payload_offset) {
  const bool is_new = entry->batch_ == nullptr;
  if (!is_new) Detach(*entry);
  entry->batch_ = &batch;
  entry->payload_offset_ = payload_offset;
  batch.entries.push_back(entry);
  ++batch.entry_count;
  if (is_new && !entry->payload_.empty()) AddToCache(*entry);
}

void Log::Detach(LogEntry& entry) {
  LogBatch& batch = *std::exchange(entry.batch_, nullptr);
  CLEAT_CHECK(batch.is_durable && batch.entry_count > 0);
  if (--batch.entry_count == 0) batch.entries.clear();
}

void Log::AddToCache(LogEntry& entry) {
  entry.cache_position_ = cached_entries_.insert(cached_entries_.end(), &entry);
  cached_bytes_ += entry.payload_bytes_;
  while (cached_bytes_ > cache_limit_bytes_) DropPayload(*cached_entries_.front());
}

void Log::DropPayload(LogEntry& entry) {
  if (entry.payload_.empty()) return;
  cached_entries_.erase(entry.cache_position_);
  cached_bytes_ -= entry.payload_bytes_;
  entry.payload_ = {};
  entry.block_crcs_.clear();
}

void Log::Release(LogEntry& entry) {
  if (std::exchange(entry.is_released_, true)) return;
  CLEAT_CHECK(live_bytes_ >= GetCharge(entry) && live_bytes_ >= submitted_bytes_);
  live_bytes_ -= GetCharge(entry);
  if (entry.is_submitted_) submitted_bytes_ -= GetCharge(entry);
  if (entry.batch_ != nullptr) {
    DropPayload(entry);
    Detach(entry);
  }
  if (IsWaitingForSpace()) ScheduleSubmission();
  reclaimer_.ScheduleReclaim();
}

Task<Result<Buffer>> Log::ReadPayload(const LogEntry& entry, ByteRange range) {
  // The log's copy is no substitute for a damaged cached one: it may have been encoded from that.
  if (entry.is_damaged_ || (!entry.payload_.empty() && !entry.IsCacheIntact(range))) {
    return MakeCompletedTask<Result<Buffer>>(
        Status(StatusCode::kCorruptData, "the payload of a log record is damaged"));
  }
  if (range.empty() || !entry.payload_.empty()) {
    return MakeCompletedTask<Result<Buffer>>(entry.payload_.Slice(range.offset, range.length));
  }
  if (entry.batch_ == nullptr) {
    return MakeCompletedTask<Result<Buffer>>(
        Status(StatusCode::kConflict, "a log record was voided while it was being read"));
  }
  return ReadFromBatch(*entry.batch_, {entry.payload_offset_ + range.offset, range.length});
}

Task<Result<Buffer>> Log::ReadFromBatch(LogBatch& batch, ByteRange data_range) {
  CLEAT_COVER("store_read_payload_from_log");
  ++batch.reader_count;
  Buffer payload = Buffer::AllocateAligned(data_range.length);
  const Status status = co_await file_.ReadBatchData(batch.position, data_range, payload.data());
  --batch.reader_count;
  reclaimer_.ScheduleReclaim();
  if (!status.ok()) co_return status;
  co_return payload;
}

void Log::Fail(const Status& cause) {
  if (!failure_.ok()) return;
  CLEAT_COVER("store_failed");
  failure_ = Status(StatusCode::kIoError, "the store is out of service: {}", cause);
  reclaimer_.CancelIdleTimer();
  ScheduleSubmission();
  on_failure_();
}

}  // namespace cleat
