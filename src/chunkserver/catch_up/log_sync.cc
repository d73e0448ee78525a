#include "chunkserver/catch_up/log_sync.h"

#include "base/test_hooks.h"
#include "base/tuning.h"
#include "chunkserver/catch_up/peer_service.h"
#include "chunkserver/catch_up/record_fetcher.h"

namespace cleat {
namespace {

std::vector<Record> MakeNoops(ChunkId chunk, const MergedLog& log, const LogRuns& absent) {
  std::vector<Record> noops;
  for (const LogRun& run : ClipRuns(absent, 1, log.last_seq)) {
    for (Seq seq = run.first_seq; run.epoch == log.epoch && seq <= run.last_seq; ++seq) {
      noops.push_back({{.chunk = chunk, .epoch = log.epoch, .seq = seq}});
    }
  }
  return noops;
}

// The primary may have admitted a record while this replica's limit was unknown. A start needs it
// even if it is not stable, and stages it in an overflow file.
bool CanStore(const Replica& replica, const Record& record, bool is_staged) {
  return record.payload.size() <= replica.GetContext().max_payload_bytes ||
         (is_staged && !record.is_payload_lost);
}

}  // namespace

Task<Status> LogSync::StartEpoch(MergedLog log, StartOptions options) {
  StoredReplica& stored = replica_.GetStored();
  is_starting_ = true;
  // The seal also waits for the appends of any cancelled attempt.
  CLEAT_CO_RETURN_IF_ERROR(co_await replica_.Seal(session_.GetEpoch()));
  if (!stored.GetState().IsPartial() || !log.forks.empty()) {
    CLEAT_CO_RETURN_IF_ERROR(co_await WaitForImageChanges());
  }
  if (replica_.HasDivergedCopy(log)) {
    CLEAT_COVER("copy_of_other_history_aborted");
    CLEAT_CO_RETURN_IF_ERROR(co_await copier_.AbortCopy());
  }
  replica_.RecordCheckedLog(log);
  for (; stored.GetState().started_epoch < session_.GetEpoch(); session_.RecordStep()) {
    // C4. A follower that has copied past the merged log is in the state of one that started first
    // and copied afterwards. Only after its start can it log new records while it copies (P7).
    const bool has_passed_log = stored.GetState().checkpoint_seq > log.last_seq;
    const Seq image_valid_at =
        options.ignores_image_valid_at || has_passed_log ? 0 : stored.GetState().image_valid_at;
    StartPlan plan =
        PlanStart(log, replica_.SummarizeLog(),
                  std::max(image_valid_at, log.last_seq + options.repeated_write_count));
    const LogRuns absent = ListAbsentRecords(stored.GetRecordLog(), plan.missing);
    if (stored.GetState().IsPartial() && (plan.needs_copy || !options.allows_floor)) {
      CLEAT_CO_RETURN_IF_ERROR(co_await CopyTowardsFloor());
    } else if (plan.needs_copy) {
      CLEAT_CO_RETURN_IF_ERROR(co_await copier_.CopyImage());
    } else if (std::vector<Record> noops = MakeNoops(replica_.GetChunk(), log, absent);
               !noops.empty()) {
      CLEAT_CO_RETURN_IF_ERROR(co_await StageRecords(session_, std::move(noops)));
    } else if (!absent.empty()) {
      CLEAT_COVER("start_fetched_records");
      CLEAT_CO_RETURN_IF_ERROR(co_await ObtainRecords(absent, /*is_staged=*/true));
    } else if (HasOpenCopy()) {
      CLEAT_CO_RETURN_IF_ERROR(co_await copier_.AbortCopy());
    } else if (options.only_stages) {
      co_return Status();
    } else {
      CLEAT_CO_RETURN_IF_ERROR(co_await stored.GetRecordLog().Start(
          session_.GetEpoch(), std::move(plan.records), plan.last_seq, log.forks));
    }
  }
  replica_.ResetDeclinedGrantCount();
  co_return Status();
}

Task<Status> LogSync::StageNewRecords(std::vector<Record> records) {
  for (;; session_.RecordStep()) {
    std::erase_if(records, [this](const Record& record) {
      return replica_.GetRecordLog().FindRecord(record.header.epoch, record.header.seq) !=
             RecordPresence::kAbsent;
    });
    if (records.empty()) co_return Status();
    std::vector<Record> batch;  // It must fit one overflow file.
    uint64_t payload_bytes = 0;
    for (const Record& record : records) {
      if (batch.size() == kMaxFetchRecords || payload_bytes >= kMaxRequestBytes / 2) break;
      payload_bytes += batch.emplace_back(record).payload.size();
    }
    CLEAT_CO_RETURN_IF_ERROR(co_await StageRecords(session_, std::move(batch)));
  }
}

Task<> LogSync::RepairRecords() {
  if (!replica_.HasDamagedImage()) co_return;
  const Store& store = replica_.GetContext().store;
  for (const LogRun& run : replica_.GetStored().GetDamageTracker().ListDamagedRecords()) {
    for (Seq seq = run.first_seq; seq <= run.last_seq; ++seq) {
      auto records = co_await FetchRecords(session_, LogRuns(1, {seq, seq, run.epoch}));
      const StatusCode code = records.status().code();
      if (code == StatusCode::kNotFound || code == StatusCode::kCorruptData) continue;
      if (!records.ok() || !store.HasReserveFor(records->front().payload.size())) co_return;
      const Status status = co_await replica_.GetStored().GetDamageTracker().ReplaceDamagedRecord(
          std::move(records->front()));
      if (status.ok()) session_.RecordStep();
    }
  }
}

Task<Status> LogSync::FetchNext(Seq first_seq, Seq last_seq) {
  // Everything above the start of the epoch has the epoch's identity.
  const LogRuns absent =
      ListAbsentRecords(replica_.GetRecordLog(), {{first_seq, last_seq, session_.GetEpoch()}});
  if (absent.empty()) co_return HasOpenCopy() ? co_await copier_.AbortCopy() : Status();
  CLEAT_COVER("follower_fetched_records");
  co_return co_await ObtainRecords(absent, /*is_staged=*/false);
}

Task<Status> LogSync::ObtainRecords(LogRuns missing, bool is_staged) {
  if (CopiesInBackground()) {
    co_return co_await ObtainRecordsAboveFloor(std::move(missing), is_staged);
  }
  Store& store = replica_.GetContext().store;
  if (replica_.GetState().copy) {
    CLEAT_COVER("copy_resumed");
    if ((co_await copier_.CopyImage()).ok()) co_return Status();
  }
  const Seq first_missing_seq = missing.front().first_seq;
  Semaphore::Permit permit = co_await session_.GetBudget().fetches.Acquire();
  Result<std::vector<Record>> records = co_await FetchRecords(session_, std::move(missing));
  permit.reset();
  if (records.status().code() == StatusCode::kNotFound) {
    // The record may have arrived meanwhile, which allowed the source to checkpoint it.
    const bool has_arrived = !is_staged && replica_.GetState().contiguous_seq >= first_missing_seq;
    co_return has_arrived ? Status() : co_await copier_.CopyImage();
  }
  CLEAT_CO_RETURN_IF_ERROR(records);
  if (!CanStore(replica_, records->front(), is_staged)) co_return co_await copier_.CopyImage();
  // Staged records must fill neither the log nor the disk: blocks replace the stable ones.
  if (is_staged && replica_.GetContext().Now() >= next_copy_for_space_time_ &&
      !store.CheckCapacity(records->front().payload.size(), /*extends_prefix=*/false).ok()) {
    CLEAT_COVER("copy_instead_of_staging");
    if ((co_await copier_.CopyImage()).ok()) co_return Status();
    next_copy_for_space_time_ = replica_.GetContext().Now() + kStateRefreshInterval;
  }
  if (replica_.GetState().copy) CLEAT_CO_RETURN_IF_ERROR(co_await copier_.AbortCopy());
  co_return co_await StoreRecords(*std::move(records), is_staged);
}

Task<Status> LogSync::ObtainRecordsAboveFloor(LogRuns missing, bool is_staged) {
  ShardContext& context = replica_.GetContext();
  Semaphore& fetches = session_.IsUrgent() ? session_.GetBudget().fetches : context.partial_fetches;
  Semaphore::Permit permit = co_await fetches.Acquire();
  Status status;
  std::vector<Record> records;
  for (uint64_t payload_bytes = 0;
       status.ok() && !missing.empty() &&
       payload_bytes < std::min(kUrgentBatchBytes, context.max_payload_bytes);) {
    Result<std::vector<Record>> fetched = co_await FetchRecords(session_, missing);
    status = fetched.status();
    if (!status.ok()) break;
    missing = ClipRuns(missing, fetched->back().header.seq + 1, UINT64_MAX);
    for (Record& record : *fetched) {
      if (!CanStore(replica_, record, is_staged)) status = Status(StatusCode::kNotFound);
      if (!status.ok()) break;
      payload_bytes += record.payload.size();
      records.push_back(std::move(record));
    }
  }
  permit.reset();
  if (records.empty()) {
    // After the start, the background copy covers the records that cannot be fetched.
    const bool needs_copy = is_staged && status.code() == StatusCode::kNotFound;
    co_return needs_copy ? co_await CopyTowardsFloor() : status;
  }
  co_return co_await StoreRecords(std::move(records), is_staged);
}

Task<Status> LogSync::StoreRecords(std::vector<Record> records, bool is_staged) {
  if (!MayLogPayloads()) {
    const auto has_payload = [](const Record& record) { return !record.payload.empty(); };
    records.erase(std::ranges::find_if(records, has_payload), records.end());
    if (records.empty()) co_return Status(StatusCode::kNoSpace, "the disk is full");
  }
  const Task<Status> stored = is_staged ? StageRecords(session_, std::move(records))
                                        : LogFetchedRecords(session_, std::move(records));
  CLEAT_CO_RETURN_IF_ERROR(co_await stored);
  session_.RecordStep();
  co_return Status();
}

Task<> LogSync::PrepareRetry(StatusCode failure) {
  Clock& clock = replica_.GetContext().runtime.clock;
  if (failure == StatusCode::kNoSpace) co_await copier_.CopyHoles();
  const Instant deadline = clock.Now() + kDiskRetryDelay;
  do {
    co_await Sleep(clock, kTransientRetryDelay);
  } while (failure == StatusCode::kNoSpace && !is_awaited_ && clock.Now() < deadline);
}

void LogSync::CompleteImage() {
  if (!background_copy_.IsRunning()) background_copy_ = CopyUntilComplete();
}

Task<> LogSync::CopyUntilComplete() {
  while (replica_.GetState().IsPartial()) {
    const Status status = co_await CopyTowardsFloor();
    if (!status.ok()) co_await PrepareRetry(status.code());
  }
  CLEAT_COVER("partial_replica_completed");
}

Task<Status> LogSync::CopyTowardsFloor() {
  CLEAT_CO_RETURN_IF_ERROR(co_await WaitForImageChanges());
  const Floor floor = replica_.GetState().floor;
  if (floor.seq == 0) co_return Status();
  if (!replica_.GetState().copy) {
    // A source may not know that the floor is stable. This request makes it checkpoint that far.
    for (const SyncSource& source : session_.ListSources()) {
      const auto response = co_await session_.CallSource(
          source, kReadImage,
          {.body = {.address = session_.GetAddress(source),
                    .range = {0, kBlockBytes},
                    .min_checkpoint_seq = floor.seq,
                    .changed_after = UINT64_MAX},
           .trailer = EncodeReceiverState({}, /*frozen_id=*/0, floor.epoch)});
      if (response.ok()) break;
    }
  }
  co_return co_await copier_.CopyImage();
}

// A cancelled task may have left one in progress.
Task<Status> LogSync::WaitForImageChanges() {
  return replica_.ChangeImage([](BlockTransfer&) { return MakeCompletedTask(Status()); });
}

}  // namespace cleat
