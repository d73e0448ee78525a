#include "store/record_log.h"

#include <algorithm>
#include <utility>

#include "base/test_hooks.h"
#include "store/damage_tracker.h"
#include "store/replica/metadata_writer.h"
#include "store/replica/record_index.h"
#include "store/replica/replica_context.h"
#include "store/replica/replica_owner.h"

namespace cleat {

struct PendingAppend : FreeListAllocated {
  std::shared_ptr<ReplicaOwner> owner;
  std::shared_ptr<LoggedRecord> record;
  OperationBarrier::Token token;
  absl::InlinedVector<Promise<Status>, 1> waiters;  // The callers of Append.
  std::optional<WorkClass> work_class;              // Set by StartAppend.
};

RecordLog::RecordLog(const ReplicaParts& parts)
    : context_(parts.context),
      owner_(parts.owner),
      metadata_(parts.metadata),
      records_(parts.records),
      damage_(parts.damage) {}

Task<Status> RecordLog::Append(Record record) {
  const Result<PendingAppend*> append = FindOrStartAppend(record);
  if (!append.ok() || *append == nullptr) return MakeCompletedTask(append.status());
  return (*append)->waiters.emplace_back().GetTask();
}

RecordPresence RecordLog::StartAppend(Record record) {
  const Result<PendingAppend*> append = FindOrStartAppend(record);
  if (!append.ok()) return RecordPresence::kAbsent;
  if (*append == nullptr) return RecordPresence::kDurable;
  (*append)->work_class = record.work_class;
  return RecordPresence::kPending;
}

Result<PendingAppend*> RecordLog::FindOrStartAppend(Record& record) {
  const RecordHeader& header = record.header;
  CLEAT_RETURN_IF_ERROR(metadata_.CheckUsable());
  CLEAT_RETURN_IF_ERROR(context_.log.GetLimits().CheckPayloadBytes(record.payload.size()));
  if (header.seq <= metadata_.GetDurable().GetBaseSeq())
    return static_cast<PendingAppend*>(nullptr);
  CLEAT_CHECK(record.payload.size() == header.GetPayloadBytes());
  if (const std::shared_ptr<LoggedRecord> earlier = records_.Find(header.epoch, header.seq)) {
    CLEAT_CHECK(earlier->is_durable == (earlier->pending == nullptr));
    return earlier->pending;
  }
  auto entry = MakeRecordEntry(metadata_.GetImageId(), record);
  if (record.is_payload_lost) {
    entry->MarkDamaged();
    damage_.AddDamage({&header.range, 1});
  }
  auto append = std::make_unique<PendingAppend>();
  append->owner = owner_.shared_from_this();
  append->record = std::make_shared<LoggedRecord>(header, entry);
  append->token = metadata_.BeginLogWrite();
  PendingAppend* const result = append->record->pending = append.get();
  records_.Add(append->record);
  metadata_.CountAppendedBytes(header.GetPayloadBytes());
  context_.log.AppendRecord(
      {.entry = std::move(entry),
       .flow = {record.work_class, metadata_.GetChunk().volume},
       .on_completion = [this, append = std::move(append)](const Status& status) {
         CompleteAppend(*append, status);
       }});
  return result;
}

void RecordLog::CompleteAppend(PendingAppend& append, const Status& result) {
  append.record->is_durable = result.ok();
  append.record->pending = nullptr;
  records_.AdvancePrefix();
  owner_.RefreshPrefix();
  const Status status = metadata_.CheckUsable();
  for (const Promise<Status>& waiter : append.waiters) waiter.Set(status);
  if (status.ok() && append.work_class && on_durable_) {
    on_durable_(append.record->header, *append.work_class);
  }
}

Task<Status> RecordLog::Seal(Epoch epoch) {
  if (metadata_.CheckUsable().ok() && epoch > metadata_.GetNext().sealed_epoch) {
    metadata_.GetNext().sealed_epoch = epoch;
    records_.DropStaged([this](const LoggedRecord& record) {
      return record.is_durable && !record.IsLive(metadata_.GetNext());
    });
    // WaitForEarlierWrites covers it.
    std::ignore = metadata_.SaveNext(/*is_requested=*/true);
  }
  return owner_.Detach(WaitForEarlierWrites());
}

Task<Status> RecordLog::WaitForEarlierWrites() {
  co_await metadata_.WaitForEarlierLogWrites();
  co_return metadata_.CheckUsable();
}

Task<Status> RecordLog::Start(Epoch epoch, LogRuns runs, Seq last_seq, HistoryForks forks) {
  ReplicaMetadata& next = metadata_.GetNext();
  if (Status status = metadata_.CheckUsable(); !status.ok())
    return MakeCompletedTask(std::move(status));
  const Seq first_seq = next.GetBaseSeq() + 1;
  for (Seq seq = first_seq; seq <= last_seq; ++seq) {
    const std::optional<Epoch> record_epoch = FindEpoch(runs, seq);
    if (record_epoch && FindRecord(*record_epoch, seq) == RecordPresence::kDurable) continue;
    if (CLEAT_MUTATION("start_before_durable")) continue;
    return MakeCompletedTask(Status(StatusCode::kConflict,
                                    "cannot start epoch {}: record {} is not durable", epoch, seq));
  }
  if (!CLEAT_MUTATION("keep_stable_seq_at_start")) records_.ClampStableSeq();
  next.started_epoch = epoch;
  next.started_runs = ClipRuns(runs, first_seq, last_seq);
  if (next.floor.seq != 0) {
    const Seq kept_seq = std::min(next.applying_seq, next.floor.seq);
    next.started_runs = UniteRuns(ClipRuns(ListRecords(), 1, kept_seq), next.started_runs);
  }
  next.started_last_seq = last_seq;
  next.forks = std::move(forks);
  next.overflow_seq = last_seq > next.checkpoint.seq ? std::min(next.overflow_seq, last_seq) : 0;
  return metadata_.SaveNext(/*is_requested=*/true);
}

const HistoryForks& RecordLog::GetForks() const { return metadata_.GetDurable().forks; }

void RecordLog::RemoveForks(ReplicaId replica_id) {
  const auto is_removed = [&](const HistoryFork& fork) { return fork.replica_id == replica_id; };
  if (std::erase_if(metadata_.GetNext().forks, is_removed) == 0) return;
  std::ignore = metadata_.SaveNext(/*is_requested=*/false);
}

Task<Status> RecordLog::RaiseFloor(Floor floor) { return owner_.Detach(SaveFloor(floor)); }

Task<Status> RecordLog::SaveFloor(Floor floor) {
  ReplicaMetadata& next = metadata_.GetNext();
  // A seal waits for it, so that its reply is the replica's final state in the earlier epochs.
  const OperationBarrier::Token token = metadata_.BeginLogWrite();
  if (floor.seq > next.GetBaseSeq()) next.floor = floor;
  co_return co_await metadata_.SaveNext(/*is_requested=*/true);
}

RecordPresence RecordLog::FindRecord(Epoch epoch, Seq seq) const {
  const std::shared_ptr<LoggedRecord> record = records_.Find(epoch, seq);
  if (!record) return RecordPresence::kAbsent;
  return record->is_durable ? RecordPresence::kDurable : RecordPresence::kPending;
}

std::optional<RecordHeader> RecordLog::FindHeader(Epoch epoch, Seq seq) const {
  const std::shared_ptr<LoggedRecord> record = records_.FindLive(epoch, seq);
  return record ? std::optional(record->header) : std::nullopt;
}

std::vector<RecordHeader> RecordLog::ListHeaders(const LogRuns& runs) const {
  std::vector<RecordHeader> headers;
  for (const LogRun& run : runs) {
    for (Seq seq = run.first_seq; seq <= run.last_seq; ++seq) {
      if (const auto record = records_.Find(run.epoch, seq)) headers.push_back(record->header);
    }
  }
  return headers;
}

const RequestTable& RecordLog::GetCheckpointRequestTable() const {
  return metadata_.GetDurable().checkpoint.request_table;
}

LogRuns RecordLog::ListRecords() const {
  LogRuns runs;
  records_.ForEachLive([&](const std::shared_ptr<LoggedRecord>& record) {
    const RecordHeader& header = record->header;
    if (record->is_durable) AppendRun(runs, {header.seq, header.seq, header.epoch});
  });
  return runs;
}

uint64_t RecordLog::GetBytesPastPrefix() const { return records_.GetBytesPastPrefix(); }

RequestTable RecordLog::BuildRequestTable() const {
  RequestTable table = GetCheckpointRequestTable();
  records_.ForEachLive([&](const std::shared_ptr<LoggedRecord>& record) {
    if (record->is_durable) table.Apply(record->header);
  });
  return table;
}

SnapshotTable RecordLog::BuildSnapshotTable(Seq seq) const {
  SnapshotTable table = metadata_.GetDurable().checkpoint.request_table.GetSnapshots();
  records_.ForEachLive([&](const std::shared_ptr<LoggedRecord>& record) {
    if (record->header.seq <= seq) table.Apply(record->header);
  });
  return table;
}

Task<Result<Record>> RecordLog::ReadRecord(Epoch epoch, Seq seq) {
  Status status = metadata_.CheckUsable();
  std::shared_ptr<LoggedRecord> record = records_.FindLive(epoch, seq);
  if (status.ok() && !record) {
    status = {StatusCode::kNotFound, "record {} of epoch {} is not in the log", seq, epoch};
  }
  if (!status.ok()) return MakeCompletedTask<Result<Record>>(std::move(status));
  return owner_.Detach(LoadRecord(std::move(record)));
}

Task<Result<Record>> RecordLog::LoadRecord(std::shared_ptr<LoggedRecord> record) {
  Result<Buffer> payload =
      co_await record->ReadPayload(context_.log, {0, record->header.GetPayloadBytes()});
  record->has_failed_read = !payload.ok();
  if (payload.status().code() == StatusCode::kCorruptData)
    damage_.AddDamage({&record->header.range, 1});
  CLEAT_CO_RETURN_IF_ERROR(payload);
  co_return Record{record->header, *std::move(payload)};
}

}  // namespace cleat
