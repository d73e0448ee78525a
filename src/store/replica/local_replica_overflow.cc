// Records outside the log: those that wait for a start (R3), those of a partial replica (P6),
// those that a small log has no room for (C7), and those of a chunk that commits nothing.

#include <algorithm>
#include <utility>

#include "base/test_hooks.h"
#include "base/tuning.h"
#include "store/replica/local_replica.h"

namespace cleat {
namespace {

// Bounds the overflow files that extend a log which is too small for the largest request.
constexpr uint64_t kMaxExtensionCharge = 8 * kMaxRequestBytes;

}  // namespace

Task<Result<std::shared_ptr<OverflowFile>>> LocalReplica::CreateOverflowFile(
    std::vector<Record> records) {
  CLEAT_CO_RETURN_IF_ERROR(CheckUsable());
  CLEAT_COVER("store_wrote_overflow_file");
  std::string name =
      fmt::format("{}{:x}-{:x}{}", context_.file_prefix, context_.log.GetGeneration(),
                  ++context_.overflow_file_count, kOverflowFileSuffix);
  auto file =
      co_await OverflowFile::Create(context_.images.disk, std::move(name), std::move(records));
  if (!file.ok() && !IsRetryable(file.status())) context_.log.Fail(file.status());
  co_return file;
}

// The table is the payload of a record of epoch zero, which is never live.
Task<std::shared_ptr<OverflowFile>> LocalReplica::StoreRequestTable(const Checkpoint& checkpoint) {
  constexpr size_t kMaxSmallTableBytes = 64;
  if (context_.metadata_charge <= context_.log.GetLimits().GetMaxMetadataCharge() / 4 ||
      CountEncodedBytes(checkpoint.request_table) <= kMaxSmallTableBytes) {
    co_return nullptr;
  }
  const Buffer payload = Buffer::CopyFrom(checkpoint.request_table.Encode());
  const RecordHeader header{.chunk = durable_.chunk,
                            .seq = checkpoint.seq,
                            .range = {0, payload.size()},
                            .request_id = GetImageId(),
                            .type = RecordType::kWrite};
  const auto file = co_await CreateOverflowFile(std::vector<Record>(1, {header, payload}));
  co_return file.ok() ? *file : nullptr;
}

Task<> LocalReplica::RecoverOverflowRecord(LoggedRecord record) {
  const RecordHeader& header = record.header;
  if (header.epoch != 0) co_return RecoverRecord(std::move(record));
  if (!durable_.has_request_table_file || request_table_file_ ||
      header.seq != durable_.checkpoint.seq || header.request_id != GetImageId()) {
    co_return record.Release(context_.log);
  }
  const Result<Buffer> payload = co_await record.ReadPayload(context_.log, header.range);
  const auto table = payload.ok() ? RequestTable::Decode(payload->view()) : std::nullopt;
  if (!table) co_return;
  next_.checkpoint.request_table = durable_.checkpoint.request_table = *table;
  request_table_file_ = record.overflow_file;
}

Task<Status> LocalReplica::StageOutsideLog(std::vector<Record> records) {
  return Detach(StageInOverflowFile(std::move(records)));
}

Task<Status> LocalReplica::StageInOverflowFile(std::vector<Record> records) {
  const OperationBarrier::Token token = log_writes_.BeginOperation();
  CLEAT_CO_ASSIGN_OR_RETURN(const auto file, co_await CreateOverflowFile(std::move(records)));
  AddOverflowRecords(file);
  co_return CheckUsable();
}

void LocalReplica::AddOverflowRecords(const std::shared_ptr<OverflowFile>& file) {
  for (LoggedRecord& record : ListOverflowRecords(file)) {
    const RecordHeader& header = record.header;
    if (is_deleted_ || header.seq <= durable_.GetBaseSeq() ||
        records_.Find(header.epoch, header.seq)) {
      record.Release(context_.log);
    } else {
      records_.Add(std::make_shared<LoggedRecord>(std::move(record)));
    }
  }
}

bool LocalReplica::CanAppendOutsideLog(const Record& record) const {
  return record.header.seq == records_.GetContiguousSeq() + 1 && !record.is_payload_lost &&
         CanExtendLog();
}

bool LocalReplica::ShouldBypassLog(uint64_t payload_bytes) const {
  const Log& log = context_.log;
  return (payload_bytes > log.GetLimits().max_payload_bytes / 2 ||
          log.NeedsReclaimFor(payload_bytes)) &&
         log.GetWriteLatency() >= kPromptReplyTime && CanExtendLog();
}

bool LocalReplica::CanExtendLog() const {
  if (context_.log.GetLimits().max_payload_bytes == kMaxRequestBytes ||
      context_.totals.overflow_charge >= kMaxExtensionCharge || context_.scheduler.IsStalled()) {
    return false;
  }
  const Result<DiskSpace> space = context_.images.disk.GetSpace();
  return space.ok() && space->available_bytes >= 2 * kMaxExtensionCharge;
}

Task<Status> LocalReplica::AppendOutsideLog(std::vector<Record> records) {
  return Detach(AppendToOverflowFile(std::move(records)));
}

Task<Status> LocalReplica::AppendToOverflowFile(std::vector<Record> records) {
  // A seal, and so any start, waits for it.
  const OperationBarrier::Token token = log_writes_.BeginOperation();
  const Epoch epoch = durable_.started_epoch;
  Seq last_seq = records_.GetContiguousSeq();
  uint64_t file_bytes = 0;
  std::vector<Record> selected;
  for (Record& record : records) {
    CLEAT_CHECK(record.header.epoch == epoch && epoch == next_.sealed_epoch);
    while (FindRecord(epoch, last_seq + 1) == RecordPresence::kDurable) ++last_seq;
    if (record.header.seq != last_seq + 1 || record.is_payload_lost) continue;
    ++last_seq;
    file_bytes += sizeof(RecordHeader) + record.payload.size();
    selected.push_back(std::move(record));
    if (file_bytes >= kMaxRequestBytes / 2) break;
  }
  CLEAT_CO_ASSIGN_OR_RETURN(const auto file, co_await CreateOverflowFile(std::move(selected)));
  // Recovery takes the records for live, and notices their loss, only once a metadata entry covers
  // them.
  if (last_seq > next_.checkpoint.seq) next_.overflow_seq = std::max(next_.overflow_seq, last_seq);
  has_extended_log_ = next_.floor.seq == 0;
  std::ignore = co_await SaveMetadata(/*is_requested=*/true);
  // A record that has reached the log meanwhile needs its copy in the file until it is durable.
  const auto is_pending = [&](const OverflowFile::Entry& entry) {
    return FindRecord(epoch, entry.header.seq) == RecordPresence::kPending;
  };
  while (CheckUsable().ok() && std::ranges::any_of(file->GetEntries(), is_pending)) {
    co_await Sleep(context_.images.clock, kRequestTickInterval);
  }
  CLEAT_CO_RETURN_IF_ERROR(context_.log.GetFailure());
  CLEAT_COVER("store_appended_outside_log");
  AddOverflowRecords(file);
  records_.AdvancePrefix();
  RefreshState();
  co_return CheckUsable();
}

// A retired replica neither checkpoints nor learns what is stable, and may wait long for its
// deletion.
Seq LocalReplica::GetSpillLimit() const {
  return is_retired_ ? records_.GetContiguousSeq() : records_.GetStablePrefixSeq();
}

bool LocalReplica::ShouldSpill() const {
  // After the copy, the records in files are checkpointed first, and the log would fill meanwhile.
  if (!is_retired_ && next_.floor.seq == 0 && (next_.overflow_seq == 0 || has_extended_log_))
    return false;
  return CheckUsable().ok() &&
         context_.log.GetLiveBytes() > context_.log.GetLimits().gap_admission_limit_bytes / 2 &&
         context_.totals.overflow_charge < kMaxOverflowCharge &&
         std::max(spilled_seq_, next_.GetBaseSeq()) < GetSpillLimit();
}

void LocalReplica::ScheduleSpill() {
  if (is_spilling_ || !ShouldSpill()) return;
  is_spilling_ = true;
  std::ignore = Detach(RunSpills());
}

Task<Status> LocalReplica::RunSpills() {
  Clock& clock = context_.images.clock;
  co_await image_.GetScheduler().WaitForSlice(WorkClass::kCheckpoint);
  while (ShouldSpill()) {
    const uint64_t discovery_count = state_.damage_discovery_count;
    const Result<Seq> seq =
        co_await SpillRecords(std::max(spilled_seq_, next_.GetBaseSeq()), GetSpillLimit());
    if (seq.ok()) {
      spilled_seq_ = *seq;
    } else if (state_.damage_discovery_count == discovery_count) {
      co_await Sleep(clock, kDiskRetryDelay);
    }
  }
  is_spilling_ = false;
  co_return Status();
}

void LocalReplica::SpillIfStalled() {
  const Seq stable_seq = records_.GetStablePrefixSeq();
  if (std::exchange(polled_stable_seq_, stable_seq) != stable_seq ||
      stable_seq == records_.GetContiguousSeq() || is_retired_ ||
      std::exchange(is_spilling_, true)) {
    return;
  }
  std::ignore = Detach(SpillUnstableRecords());
}

Task<Status> LocalReplica::SpillUnstableRecords() {
  const Seq stable_seq = records_.GetStablePrefixSeq();
  for (Result<Seq> seq = stable_seq; seq.ok() && CheckUsable().ok() &&
                                     records_.GetStablePrefixSeq() == stable_seq &&
                                     context_.totals.overflow_charge < kMaxOverflowCharge;) {
    const Seq last_seq = std::max(*seq, next_.GetBaseSeq());
    if (last_seq >= records_.GetContiguousSeq()) break;
    seq = co_await SpillRecords(last_seq, records_.GetContiguousSeq());
  }
  is_spilling_ = false;
  ScheduleSpill();
  co_return Status();
}

Task<Result<Seq>> LocalReplica::SpillRecords(Seq last_seq, Seq limit_seq) {
  const bool is_stable = limit_seq <= records_.GetStablePrefixSeq();
  const std::pair start(durable_.started_epoch, durable_.started_last_seq);
  const uint64_t capacity_bytes = context_.log.GetLimits().capacity_bytes;
  CLEAT_CO_ASSIGN_OR_RETURN(const DiskSpace space, context_.images.disk.GetSpace());
  // Only the end of the copy releases the files, so they must leave it and the checkpoints room.
  // Other records block other chunks, until the disk is low and their writes are refused anyway.
  const uint64_t kept_bytes =
      is_stable && !is_retired_ ? capacity_bytes + context_.copy_growth_bytes : 0;
  if (space.available_bytes < capacity_bytes + kept_bytes) co_return Status(StatusCode::kNoSpace);

  const uint64_t file_charge = std::min(kUrgentBatchBytes, capacity_bytes / 16);
  std::vector<Task<Result<std::shared_ptr<OverflowFile>>>> writes;
  while (writes.size() < kMaxConcurrentSpillFiles && last_seq < limit_seq) {
    std::vector<RecordIndex::RecordPointer> records;
    for (uint64_t charge = 0; charge < file_charge && last_seq < limit_seq;) {
      RecordIndex::RecordPointer record = records_.GetLive(++last_seq);
      // An overflow file cannot hold a lost payload.
      if (!record->entry || record->IsDamaged()) continue;
      if (record->has_failed_read && state_.damage.Contains(record->header.range)) continue;
      charge += record->GetCharge(context_.log);
      records.push_back(std::move(record));
    }
    if (!records.empty()) writes.push_back(CopyToOverflowFile(std::move(records)));
  }
  if (writes.empty() && !is_stable) co_return last_seq;

  Status status;
  std::vector<LoggedRecord> copies;
  for (const auto& write : writes) {
    const Result<std::shared_ptr<OverflowFile>> file = co_await write;
    if (file.ok()) {
      std::ranges::move(ListOverflowRecords(*file), std::back_inserter(copies));
    } else {
      status = file.status();
    }
  }
  // A start may have voided these records. One that follows the metadata lowers `overflow_seq`.
  if (!is_stable && start != std::pair(next_.started_epoch, next_.started_last_seq)) {
    status = Status(StatusCode::kConflict, "an epoch started during the spill");
  }
  if (status.ok() && !CLEAT_MUTATION("spill_without_metadata")) {
    if (!is_stable) CLEAT_COVER("store_spilled_unstable_records");
    if (!is_stable && next_.overflow_seq == 0) has_extended_log_ = next_.floor.seq == 0;
    if (last_seq > next_.checkpoint.seq)
      next_.overflow_seq = std::max(next_.overflow_seq, last_seq);
    status = co_await SaveMetadata(/*is_requested=*/false);
  }
  if (status.ok()) status = CheckUsable();
  for (const LoggedRecord& copy : copies) {
    if (!status.ok() || !records_.MoveToOverflowFile(copy)) copy.Release(context_.log);
  }
  CLEAT_CO_RETURN_IF_ERROR(status);
  CLEAT_COVER("store_spilled_records");
  co_return last_seq;
}

Task<Result<std::shared_ptr<OverflowFile>>> LocalReplica::CopyToOverflowFile(
    std::vector<RecordIndex::RecordPointer> logged_records) {
  const Semaphore::Permit permit = co_await context_.spill_files.Acquire();
  co_await image_.GetScheduler().WaitForSlice(WorkClass::kCheckpoint);
  std::vector<Task<Result<Record>>> reads;
  reads.reserve(logged_records.size());
  for (const RecordIndex::RecordPointer& record : logged_records) {
    reads.push_back(LoadRecord(record));
  }
  for (const Task<Result<Record>>& read : reads) co_await read.WaitUntilDone();
  std::vector<Record> records;
  for (Task<Result<Record>>& read : reads) {
    CLEAT_CO_ASSIGN_OR_RETURN(Record record, read.TakeResult());
    records.push_back(std::move(record));
  }
  co_return co_await CreateOverflowFile(std::move(records));
}

}  // namespace cleat
