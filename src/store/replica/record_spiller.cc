#include "store/replica/record_spiller.h"

#include <algorithm>
#include <utility>

#include "base/test_hooks.h"
#include "base/tuning.h"
#include "store/damage_tracker.h"
#include "store/replica/metadata_writer.h"
#include "store/replica/overflow_creation.h"
#include "store/replica/record_index.h"
#include "store/replica/replica_context.h"
#include "store/replica/replica_owner.h"

namespace cleat {

RecordSpiller::RecordSpiller(const ReplicaParts& parts, RecordLog& record_log)
    : context_(parts.context),
      owner_(parts.owner),
      metadata_(parts.metadata),
      records_(parts.records),
      damage_(parts.damage),
      record_log_(record_log) {}

void RecordSpiller::RecordLogExtension() { has_extended_log_ = metadata_.GetNext().floor.seq == 0; }

// A retired replica neither checkpoints nor learns what is stable, and may wait long for its
// deletion.
Seq RecordSpiller::GetSpillLimit() const {
  return damage_.IsRetired() ? records_.GetContiguousSeq() : records_.GetStablePrefixSeq();
}

bool RecordSpiller::ShouldSpill() const {
  const ReplicaMetadata& next = metadata_.GetNext();
  // After the copy, the records in files are checkpointed first, and the log would fill meanwhile.
  if (!damage_.IsRetired() && next.floor.seq == 0 && (next.overflow_seq == 0 || has_extended_log_))
    return false;
  return metadata_.CheckUsable().ok() &&
         context_.log.GetLiveBytes() > context_.log.GetLimits().gap_admission_limit_bytes / 2 &&
         context_.totals.overflow_charge < kMaxOverflowCharge &&
         std::max(spilled_seq_, next.GetBaseSeq()) < GetSpillLimit();
}

void RecordSpiller::ScheduleSpill() {
  if (is_spilling_ || !ShouldSpill()) return;
  is_spilling_ = true;
  std::ignore = owner_.Detach(RunSpills());
}

Task<Status> RecordSpiller::RunSpills() {
  Clock& clock = context_.images.clock;
  co_await context_.images.scheduler.WaitForSlice(WorkClass::kCheckpoint);
  while (ShouldSpill()) {
    const uint64_t discovery_count = damage_.GetState().damage_discovery_count;
    const Result<Seq> seq = co_await SpillRecords(
        std::max(spilled_seq_, metadata_.GetNext().GetBaseSeq()), GetSpillLimit());
    if (seq.ok()) {
      spilled_seq_ = *seq;
    } else if (damage_.GetState().damage_discovery_count == discovery_count) {
      co_await Sleep(clock, kDiskRetryDelay);
    }
  }
  is_spilling_ = false;
  co_return Status();
}

void RecordSpiller::SpillIfStalled() {
  const Seq stable_seq = records_.GetStablePrefixSeq();
  if (std::exchange(polled_stable_seq_, stable_seq) != stable_seq ||
      stable_seq == records_.GetContiguousSeq() || damage_.IsRetired() ||
      std::exchange(is_spilling_, true)) {
    return;
  }
  std::ignore = owner_.Detach(SpillUnstableRecords());
}

Task<Status> RecordSpiller::SpillUnstableRecords() {
  const Seq stable_seq = records_.GetStablePrefixSeq();
  for (Result<Seq> seq = stable_seq; seq.ok() && metadata_.CheckUsable().ok() &&
                                     records_.GetStablePrefixSeq() == stable_seq &&
                                     context_.totals.overflow_charge < kMaxOverflowCharge;) {
    const Seq last_seq = std::max(*seq, metadata_.GetNext().GetBaseSeq());
    if (last_seq >= records_.GetContiguousSeq()) break;
    seq = co_await SpillRecords(last_seq, records_.GetContiguousSeq());
  }
  is_spilling_ = false;
  ScheduleSpill();
  co_return Status();
}

Task<Result<Seq>> RecordSpiller::SpillRecords(Seq last_seq, Seq limit_seq) {
  const ReplicaMetadata& durable = metadata_.GetDurable();
  ReplicaMetadata& next = metadata_.GetNext();
  const bool is_stable = limit_seq <= records_.GetStablePrefixSeq();
  const std::pair start(durable.started_epoch, durable.started_last_seq);
  const uint64_t capacity_bytes = context_.log.GetLimits().capacity_bytes;
  CLEAT_CO_ASSIGN_OR_RETURN(const DiskSpace space, context_.images.disk.GetSpace());
  // Only the end of the copy releases the files, so they must leave it and the checkpoints room.
  // Other records block other chunks, until the disk is low and their writes are refused anyway.
  const uint64_t kept_bytes =
      is_stable && !damage_.IsRetired() ? capacity_bytes + context_.copy_growth_bytes : 0;
  if (space.available_bytes < capacity_bytes + kept_bytes) co_return Status(StatusCode::kNoSpace);

  const uint64_t file_charge = std::min(kUrgentBatchBytes, capacity_bytes / 16);
  std::vector<Task<Result<std::shared_ptr<OverflowFile>>>> writes;
  while (writes.size() < kMaxConcurrentSpillFiles && last_seq < limit_seq) {
    std::vector<RecordIndex::RecordPointer> records;
    for (uint64_t charge = 0; charge < file_charge && last_seq < limit_seq;) {
      RecordIndex::RecordPointer record = records_.GetLive(++last_seq);
      // An overflow file cannot hold a lost payload.
      if (!record->entry || record->IsDamaged()) continue;
      if (record->has_failed_read && damage_.GetRanges().Contains(record->header.range)) continue;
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
  if (!is_stable && start != std::pair(next.started_epoch, next.started_last_seq)) {
    status = Status(StatusCode::kConflict, "an epoch started during the spill");
  }
  if (status.ok() && !CLEAT_MUTATION("spill_without_metadata")) {
    if (!is_stable) CLEAT_COVER("store_spilled_unstable_records");
    if (!is_stable && next.overflow_seq == 0) RecordLogExtension();
    if (last_seq > next.checkpoint.seq) next.overflow_seq = std::max(next.overflow_seq, last_seq);
    status = co_await metadata_.SaveNext(/*is_requested=*/false);
  }
  if (status.ok()) status = metadata_.CheckUsable();
  for (const LoggedRecord& copy : copies) {
    if (!status.ok() || !records_.MoveToOverflowFile(copy)) copy.Release(context_.log);
  }
  CLEAT_CO_RETURN_IF_ERROR(status);
  CLEAT_COVER("store_spilled_records");
  co_return last_seq;
}

Task<Result<std::shared_ptr<OverflowFile>>> RecordSpiller::CopyToOverflowFile(
    std::vector<RecordIndex::RecordPointer> logged_records) {
  const Semaphore::Permit permit = co_await context_.spill_files.Acquire();
  co_await context_.images.scheduler.WaitForSlice(WorkClass::kCheckpoint);
  std::vector<Task<Result<Record>>> reads;
  reads.reserve(logged_records.size());
  for (const RecordIndex::RecordPointer& record : logged_records) {
    reads.push_back(record_log_.LoadRecord(record));
  }
  for (const Task<Result<Record>>& read : reads) co_await read.WaitUntilDone();
  std::vector<Record> records;
  for (Task<Result<Record>>& read : reads) {
    CLEAT_CO_ASSIGN_OR_RETURN(Record record, read.TakeResult());
    records.push_back(std::move(record));
  }
  co_return co_await CreateOverflowFile(context_, metadata_, std::move(records));
}

}  // namespace cleat
