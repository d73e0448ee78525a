#include "store/log/log.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "base/test_hooks.h"

namespace cleat {
namespace {

// With this many foreground writes in progress, only a full batch starts another.
constexpr size_t kMaxPartialBatches = 8;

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
    LogBatch& batch = ring_.AddRecoveredBatch(source.position, source.generation);
    for (RecoveredEntry& found : std::exchange(source.entries, {})) {
      auto entry = std::make_shared<LogEntry>(found.descriptor, Buffer());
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
    if (!is_bulk && append.flow.work_class != WorkClass::kRepair) {
      floods_.RecordBacklogWrite(append.flow.volume, runtime_.clock.Now());
    }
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
    const uint64_t max_bytes = &lane == &backlog_lane_
                                   ? disk_.LimitOperationBytes(limits_.group_commit_bytes)
                                   : limits_.group_commit_bytes;
    size_t append_count = 0;
    uint64_t entry_bytes = 0;
    uint64_t charge = 0;
    for (const LogAppend& append : lane.queue) {
      const uint64_t total_bytes = entry_bytes + append.entry->GetEncodedBytes();
      charge += GetCharge(*append.entry);
      if (append_count > 0 && total_bytes > max_bytes) break;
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
  std::vector<LogAppend, FreeListAllocator<LogAppend>> appends(
      std::move_iterator(lane.queue.begin()), std::move_iterator(end));
  lane.queue.erase(lane.queue.begin(), end);
  BatchItems items;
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
  const Instant start_time = runtime_.clock.Now();
  if (is_foreground) disk_.BeginForegroundWrite(start_time);
  co_await WriteBatch(std::move(items), is_requested, &lane);
  if (is_foreground) EndForegroundWrite(appends, start_time);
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

void Log::EndForegroundWrite(std::span<const LogAppend> appends, Instant start_time) {
  const auto is_commit = [&](const LogAppend& append) {
    return !floods_.IsFlooding(append.flow.volume, start_time);
  };
  // Foreground records that saturate the disk are a flood too.
  if (start_time >= excess_foreground_time_ + kIdlePeriod &&
      std::ranges::any_of(appends, is_commit)) {
    disk_.RecordCommit(start_time, runtime_.clock.Now());
  }
  disk_.EndForegroundWrite();
}

Task<> Log::WriteBatch(BatchItems items, bool is_requested, const Lane* lane) {
  BatchHeader header{.durable_position = ring_.GetDurablePosition()};
  for (const BatchItem& item : items) {
    header.directory_bytes += sizeof(EntryHeader) + item.entry->descriptor_.size();
  }
  uint64_t data_bytes = sizeof(header) + header.directory_bytes;
  BatchEncoder::Parts parts;
  parts.reserve(items.size() + 1);
  char* directory = parts.emplace_back(Buffer::Allocate(data_bytes)).data() + sizeof(header);
  const auto add_to_directory = [&](std::string_view bytes) {
    directory += bytes.copy(directory, bytes.size());
  };
  for (BatchItem& item : items) {
    const LogEntry& entry = *item.entry;
    add_to_directory(ViewBytes(EntryHeader{static_cast<uint32_t>(entry.descriptor_.size()),
                                           entry.payload_bytes_, entry.is_damaged_}));
    add_to_directory(entry.GetDescriptor());
    item.payload_offset = static_cast<uint32_t>(data_bytes);
    data_bytes += item.payload.size();
    parts.push_back(std::move(item.payload));
  }
  header.directory_crc = ComputeCrc32c(parts.front().view().substr(sizeof(header)));
  std::ranges::copy(ViewBytes(header), parts.front().data());

  const uint64_t batch_bytes = GetBatchBytes(data_bytes - sizeof(header));
  LogBatch& batch = ring_.BeginBatch(batch_bytes, static_cast<uint32_t>(GetGeneration()));
  CLEAT_CHECK(GetUsedBytes() <= limits_.capacity_bytes);
  while (batch.position <= cleared_position_ && cleared_position_ < batch.position + batch_bytes) {
    co_await block_cleared_.Wait();
  }
  BatchEncoding encoding{
      .encoder = {GetGeneration(), batch.position, std::move(parts), file_.GetSectorCrcs()}};
  for (const BatchItem& item : items) {
    if (std::exchange(item.entry->needs_image_checksums_, false)) {
      encoding.unhashed_entries.push_back(item.entry);
    }
  }
  const Status status = co_await StartWrites(encoding, lane);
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

Task<Status> Log::StartWrites(BatchEncoding& encoding, const Lane* lane) {
  if (lane == &backlog_lane_) {
    is_backlog_batch_waiting_ = true;
    const auto start_next_batch = [this, start_time = runtime_.clock.Now()] {
      backlog_turn_delay_ += (runtime_.clock.Now() - start_time - backlog_turn_delay_) / 4;
      is_backlog_batch_waiting_ = false;
      SubmitLane(backlog_lane_);
      reclaimer_.ScheduleReclaim();
    };
    return writer_.WriteInBackground(encoding, WorkClass::kReplication, start_next_batch);
  }
  if (lane == &foreground_lane_ && disk_.AreCheckpointsOverdue() &&
      lane->write_bytes > kMaxUnqueuedForegroundBytes) {
    excess_foreground_time_ = runtime_.clock.Now();
    return writer_.WriteInBackground(encoding, WorkClass::kForeground, nullptr);
  }
  return writer_.WriteAtOnce(encoding);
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
  const Status status = co_await writer_.WriteSuperblock(superblock);
  if (!status.ok()) Fail(status);
  // Submission sets it again if the space is still not enough.
  for (Lane* lane : {&foreground_lane_, &metadata_lane_, &backlog_lane_})
    lane->is_waiting_for_space = false;
  ScheduleSubmission();
}

Task<Status> Log::ClearUnusedBlock(uint64_t position) {
  CLEAT_CHECK(position < GetSuperblock().tail_position + limits_.capacity_bytes);
  if (position < ring_.GetHeadPosition() || !failure_.ok()) co_return failure_;
  cleared_position_ = position;
  const Status status = co_await file_.ClearBlock(position);
  if (!status.ok() && status.code() != StatusCode::kNoSpace) Fail(status);
  cleared_position_ = UINT64_MAX;
  block_cleared_.NotifyAll();
  co_return status;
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
  entry.older_cached_ = std::exchange(newest_cached_, &entry);
  (entry.older_cached_ != nullptr ? entry.older_cached_->newer_cached_ : oldest_cached_) = &entry;
  cached_bytes_ += entry.payload_bytes_;
  while (cached_bytes_ > cache_limit_bytes_) DropPayload(*oldest_cached_);
}

void Log::RemoveFromCache(LogEntry& entry) {
  LogEntry* const older = std::exchange(entry.older_cached_, nullptr);
  LogEntry* const newer = std::exchange(entry.newer_cached_, nullptr);
  (older != nullptr ? older->newer_cached_ : oldest_cached_) = newer;
  (newer != nullptr ? newer->older_cached_ : newest_cached_) = older;
  cached_bytes_ -= entry.payload_bytes_;
}

void Log::RenewCachedPayload(LogEntry& entry) {
  if (entry.batch_ == nullptr || entry.payload_.empty()) return;
  RemoveFromCache(entry);
  AddToCache(entry);
}

void Log::DropPayload(LogEntry& entry) {
  if (entry.payload_.empty()) return;
  RemoveFromCache(entry);
  entry.payload_ = {};
  entry.block_crcs_.clear();
  entry.image_checksums_.clear();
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
  const Status status =
      co_await file_.ReadBatchData(batch.position, batch.generation, data_range, payload.data());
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
