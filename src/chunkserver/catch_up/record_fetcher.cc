#include "chunkserver/catch_up/record_fetcher.h"

#include "base/test_hooks.h"
#include "base/tuning.h"
#include "chunkserver/catch_up/peer_service.h"
#include "rpc/disk_latency.h"
#include "scheduling/cost_model.h"

namespace cleat {
namespace {

bool HasRoomFor(const Store& store, const Record& record, bool uses_reserve) {
  return uses_reserve ? store.HasReserveFor(record.payload.size())
                      : store.CheckCapacity(record.payload.size(), /*extends_prefix=*/false).ok();
}

Task<Status> AppendRecord(RecordLog& log, Record record, Semaphore::Permit /*permit*/) {
  co_return co_await log.Append(std::move(record));
}

// Appends the first records, as many as the log has room for, with or without its reserve. Unless
// `session` is urgent, they yield to the records of other chunks, whose quorums may need this disk.
Task<Status> AppendRecords(const SyncSession& session, std::vector<Record> records,
                           bool uses_reserve) {
  Replica& replica = session.GetReplica();
  std::vector<Task<Status>> appends;
  appends.reserve(records.size());
  for (Record& record : records) {
    Semaphore::Permit permit;
    if (!session.IsUrgent()) {
      record.work_class = WorkClass::kRepair;
      permit =
          co_await replica.GetContext().catch_up_window.Acquire(GetCost(record.payload.size()));
    }
    if (!HasRoomFor(replica.GetContext().store, record, uses_reserve)) break;
    appends.push_back(AppendRecord(replica.GetRecordLog(), std::move(record), std::move(permit)));
  }
  if (appends.empty()) {
    const bool is_full = replica.GetContext().store.IsLowOnSpace();
    co_return Status(is_full ? StatusCode::kNoSpace : StatusCode::kUnavailable,
                     "the log's reserve is full");
  }
  if (CLEAT_MUTATION("start_before_durable")) co_return Status();
  for (const Task<Status>& append : appends) CLEAT_CO_RETURN_IF_ERROR(co_await append);
  co_return Status();
}

Task<Status> WaitForLogSpace(SyncSession& session, uint64_t payload_bytes) {
  const Replica& replica = session.GetReplica();
  const ShardContext& context = replica.GetContext();
  const Instant deadline = context.Now() + kTransferTimeout;
  for (uint64_t written_bytes = context.store.GetStats().image_bytes_written;;) {
    const Status capacity = context.store.RequestCapacity(
        replica.GetChunk(), payload_bytes, /*extends_prefix=*/true, LogPriority::kRequired);
    if (capacity.code() != StatusCode::kUnavailable || context.Now() >= deadline) {
      co_return capacity;
    }
    co_await Sleep(context.runtime.clock, kConditionPollInterval);
    const uint64_t previous_bytes =
        std::exchange(written_bytes, context.store.GetStats().image_bytes_written);
    if (written_bytes != previous_bytes) session.RecordStep();  // Checkpoints free space.
  }
}

}  // namespace

LogRuns ListAbsentRecords(const RecordLog& log, const LogRuns& runs) {
  LogRuns absent;
  size_t count = 0;
  for (const LogRun& run : runs) {
    for (Seq seq = run.first_seq; seq <= run.last_seq; ++seq) {
      if (log.FindRecord(run.epoch, seq) != RecordPresence::kAbsent) continue;
      AppendRun(absent, {seq, seq, run.epoch});
      if (++count == kMaxFetchRecords) return absent;
    }
  }
  return absent;
}

Task<Result<std::vector<Record>>> FetchRecords(SyncSession& session, LogRuns runs) {
  const Store& store = session.GetReplica().GetContext().store;
  Status failure(StatusCode::kNotFound);
  for (const SyncSource& source : session.ListSources()) {
    const auto response = co_await session.CallSource(
        source, kFetch,
        {.body = session.GetAddress(source),
         .payload = EncodeDiskLatency(store.GetStats().log_write_latency),
         .trailer = Buffer::CopyFrom(ViewArrayBytes<LogRun>(runs))});
    if (!response.ok()) {
      if (response.status().code() != StatusCode::kNotFound) failure = response.status();
      continue;
    }
    CLEAT_CO_ASSIGN_OR_RETURN(std::vector<Record> records, DecodeRecords(*response));
    for (const Record& record : records) {
      if (record.header.chunk != session.GetReplica().GetChunk() ||
          FindEpoch(runs, record.header.seq) != record.header.epoch) {
        co_return Status(StatusCode::kInvalidArgument, "the source sent another record");
      }
    }
    co_return records;
  }
  co_return failure;
}

// Records that wait for a start cannot be checkpointed. If they filled the log, two replicas could
// each wait for the space that the other's start would free.
Task<Status> StageRecords(const SyncSession& session, std::vector<Record> records) {
  Replica& replica = session.GetReplica();
  const bool fits = HasRoomFor(replica.GetContext().store, records.front(), /*uses_reserve=*/false);
  if (!fits && std::ranges::none_of(records, &Record::is_payload_lost)) {
    const Status status = co_await replica.GetStored().GetOverflowLog().StageOutsideLog(records);
    if (status.code() != StatusCode::kNoSpace) co_return status;
  }
  co_return co_await AppendRecords(session, std::move(records), /*uses_reserve=*/!fits);
}

Task<Status> LogFetchedRecords(SyncSession& session, std::vector<Record> records) {
  Replica& replica = session.GetReplica();
  if (!replica.GetContext()
           .store.CheckCapacity(records.front().payload.size(), /*extends_prefix=*/true)
           .ok() &&
      replica.GetStored().GetOverflowLog().CanAppendOutsideLog(records.front()) &&
      (co_await replica.GetStored().GetOverflowLog().AppendOutsideLog(records)).ok()) {
    co_return Status();
  }
  CLEAT_CO_RETURN_IF_ERROR(co_await WaitForLogSpace(session, records.front().payload.size()));
  co_return co_await AppendRecords(session, std::move(records), /*uses_reserve=*/true);
}

}  // namespace cleat
