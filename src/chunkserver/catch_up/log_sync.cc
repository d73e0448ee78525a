#include "chunkserver/catch_up/log_sync.h"

#include <absl/cleanup/cleanup.h>

#include "base/test_hooks.h"
#include "chunkserver/catch_up/peer_service.h"

namespace cleat {
namespace {

constexpr Duration kTransferTimeout = 2s;
constexpr Duration kSilenceTimeout = 2s;
constexpr Duration kSilencePollInterval = 500ms;
constexpr size_t kMaxRecordsPerStep = 512;
constexpr uint32_t kBackgroundCopyStepBytes = 512 * kKiB;
constexpr ImagePrefetcher::Limits kUrgentCopyLimits = {.max_read_bytes = 8 * kMiB, .depth = 3};
// Of ShardContext::urgent_transfers, of which a fetch takes one.
constexpr uint64_t kUrgentCopyStepUnits = 4;

// Returns the first records of `runs` that are not logged, staged or pending.
LogRuns ListAbsent(const StoredReplica& stored, const LogRuns& runs) {
  LogRuns absent;
  size_t count = 0;
  for (const LogRun& run : runs) {
    for (Seq seq = run.first_seq; seq <= run.last_seq; ++seq) {
      if (stored.FindRecord(run.epoch, seq) != RecordPresence::kAbsent) continue;
      AppendRun(absent, {seq, seq, run.epoch});
      if (++count == kMaxRecordsPerStep) return absent;
    }
  }
  return absent;
}

bool HasRoomFor(const Store& store, const Record& record, bool uses_reserve) {
  return uses_reserve ? store.HasReserveFor(record.payload.size())
                      : store.CheckCapacity(record.payload.size(), /*extends_prefix=*/false).ok();
}

// Appends the first records, as many as the log has room for, with or without its reserve.
Task<Status> AppendRecords(Replica& replica, std::vector<Record> records, bool uses_reserve) {
  std::vector<Task<Status>> appends;
  appends.reserve(records.size());
  for (Record& record : records) {
    if (!HasRoomFor(replica.GetContext().store, record, uses_reserve)) break;
    appends.push_back(replica.GetStored().Append(std::move(record)));
  }
  if (appends.empty()) co_return Status(StatusCode::kUnavailable, "the log's reserve is full");
  if (CLEAT_MUTATION("start_before_durable")) co_return Status();
  for (const Task<Status>& append : appends) CLEAT_CO_RETURN_IF_ERROR(co_await append);
  co_return Status();
}

// Records that wait for a start cannot be checkpointed. If they filled the log, two replicas could
// each wait for the space that the other's start would free.
Task<Status> StageRecords(Replica& replica, std::vector<Record> records) {
  const bool fits = HasRoomFor(replica.GetContext().store, records.front(), /*uses_reserve=*/false);
  if (!fits) {
    const Status status = co_await replica.GetStored().StageOutsideLog(records);
    if (status.code() != StatusCode::kNoSpace) co_return status;
  }
  co_return co_await AppendRecords(replica, std::move(records), /*uses_reserve=*/!fits);
}

std::vector<Record> MakeNoops(ChunkId chunk, const MergedLog& log, const LogRuns& absent) {
  std::vector<Record> noops;
  for (const LogRun& run : ClipRuns(absent, 1, log.last_seq)) {
    for (Seq seq = run.first_seq; run.epoch == log.epoch && seq <= run.last_seq; ++seq) {
      noops.push_back({{.chunk = chunk, .epoch = log.epoch, .seq = seq}});
    }
  }
  return noops;
}

}  // namespace

bool SyncSource::IsSilent(Instant now) const {
  return support_expiry && support_expiry->load() < now - kSilenceTimeout;
}

template <typename Request, typename Body>
Task<Result<Packet<Body>>> LogSync::CallSource(const SyncSource& source,
                                               Method<Request, Body> method,
                                               std::type_identity_t<Packet<Request>> request) {
  ShardContext& context = replica_.GetContext();
  Task<Result<Packet<Body>>> call = context.rpc.Call(source.channel, method, std::move(request),
                                                     replica_.ScaleSyncTimeout(kTransferTimeout));
  while (source.support_expiry && !call.IsDone()) {
    co_await WaitWithTimeout(context.runtime.clock, call, kSilencePollInterval);
    if (call.IsDone() || !source.IsSilent(context.Now())) continue;
    co_return Status(StatusCode::kUnavailable, "the source's machine does not answer pings");
  }
  Result<Packet<Body>> response = co_await call;
  if (response.status().code() == StatusCode::kTimeout) replica_.DoubleSyncTimeouts();
  co_return response;
}

Task<Status> LogSync::StartEpoch(MergedLog log, bool ignores_image_valid_at) {
  StoredReplica& stored = replica_.GetStored();
  is_starting_ = true;
  // The seal also waits for the appends of any cancelled attempt.
  CLEAT_CO_RETURN_IF_ERROR(co_await replica_.Seal(epoch_));
  CLEAT_CO_RETURN_IF_ERROR(
      co_await replica_.ChangeImage([](StoredReplica&) { return MakeCompletedTask(Status()); }));
  // Only a step that succeeds counts as progress, so that a dead source ends the epoch.
  for (; stored.GetState().started_epoch < epoch_; ++step_count_) {
    const Seq image_valid_at = ignores_image_valid_at ? 0 : stored.GetState().image_valid_at;
    StartPlan plan = PlanStart(log, replica_.SummarizeLog(), image_valid_at);
    const LogRuns absent = ListAbsent(stored, plan.missing);
    if (plan.needs_copy) {
      CLEAT_CO_RETURN_IF_ERROR(co_await CopyImage());
    } else if (std::vector<Record> noops = MakeNoops(replica_.GetChunk(), log, absent);
               !noops.empty()) {
      CLEAT_CO_RETURN_IF_ERROR(co_await StageRecords(replica_, std::move(noops)));
    } else if (!absent.empty()) {
      CLEAT_COVER("start_fetched_records");
      CLEAT_CO_RETURN_IF_ERROR(co_await ObtainRecords(absent, /*is_staged=*/true));
    } else if (stored.GetState().copy) {
      CLEAT_CO_RETURN_IF_ERROR(co_await AbortCopy());
    } else {
      CLEAT_CO_RETURN_IF_ERROR(
          co_await stored.Start(epoch_, std::move(plan.records), plan.last_seq));
    }
  }
  co_return Status();
}

Task<Status> LogSync::FetchNext(Seq first_seq, Seq last_seq) {
  // Everything above the start of the epoch has the epoch's identity.
  const LogRuns absent = ListAbsent(replica_.GetStored(), {{first_seq, last_seq, epoch_}});
  if (absent.empty()) co_return replica_.GetState().copy ? co_await AbortCopy() : Status();
  CLEAT_COVER("follower_fetched_records");
  co_return co_await ObtainRecords(absent, /*is_staged=*/false);
}

Task<Status> LogSync::ObtainRecords(LogRuns missing, bool is_staged) {
  Store& store = replica_.GetContext().store;
  if (replica_.GetState().copy) {
    CLEAT_COVER("copy_resumed");
    if ((co_await CopyImage()).ok()) co_return Status();
  }
  // Staged records must not fill the log: blocks take their place as far as they are stable.
  if (is_staged && !store.CheckCapacity(0, /*extends_prefix=*/false).ok() &&
      !std::exchange(has_copied_for_space_, true)) {
    CLEAT_COVER("copy_instead_of_staging");
    if ((co_await CopyImage()).ok()) co_return Status();
  }

  const Seq first_missing_seq = missing.front().first_seq;
  const Seq last_missing_seq = missing.back().last_seq;
  Semaphore::Permit permit = co_await AcquireTransfer(/*urgent_units=*/1);
  Result<std::vector<Record>> records = co_await FetchRecords(std::move(missing));
  permit.reset();
  if (records.status().code() == StatusCode::kNotFound) {
    // The record may have arrived meanwhile, which allowed the source to checkpoint it.
    const bool has_arrived = !is_staged && replica_.GetState().contiguous_seq >= first_missing_seq;
    co_return has_arrived ? Status() : co_await CopyImage();
  }
  CLEAT_CO_RETURN_IF_ERROR(records);
  // The primary admitted it while this replica's limit was unknown.
  if (records->front().payload.size() > replica_.GetContext().max_payload_bytes) {
    co_return co_await CopyImage();
  }
  if (records->back().header.seq == last_missing_seq) copy_round_count_ = 0;
  if (replica_.GetState().copy) CLEAT_CO_RETURN_IF_ERROR(co_await AbortCopy());
  if (is_staged) {
    CLEAT_CO_RETURN_IF_ERROR(co_await StageRecords(replica_, *std::move(records)));
  } else {
    CLEAT_CO_RETURN_IF_ERROR(co_await WaitForLogSpace(records->front().payload.size()));
    CLEAT_CO_RETURN_IF_ERROR(
        co_await AppendRecords(replica_, *std::move(records), /*uses_reserve=*/true));
  }
  ++step_count_;
  co_return Status();
}

Task<Result<std::vector<Record>>> LogSync::FetchRecords(LogRuns runs) {
  Status failure(StatusCode::kNotFound);
  for (const SyncSource& source : std::vector(sources_)) {
    const auto response = co_await CallSource(
        source, kFetch,
        {.body = GetAddress(source), .trailer = Buffer::CopyFrom(ViewArrayBytes<LogRun>(runs))});
    if (!response.ok()) {
      if (response.status().code() != StatusCode::kNotFound) failure = response.status();
      continue;
    }
    CLEAT_CO_ASSIGN_OR_RETURN(std::vector<Record> records, DecodeRecords(*response));
    for (const Record& record : records) {
      if (record.header.chunk != replica_.GetChunk() ||
          FindEpoch(runs, record.header.seq) != record.header.epoch) {
        co_return Status(StatusCode::kInvalidArgument, "the source sent another record");
      }
    }
    co_return records;
  }
  co_return failure;
}

Task<Status> LogSync::WaitForLogSpace(uint64_t payload_bytes) {
  ShardContext& context = replica_.GetContext();
  const Instant deadline = context.Now() + kTransferTimeout;
  while (true) {
    const Status capacity = context.store.CheckCapacity(payload_bytes, /*extends_prefix=*/true);
    if (capacity.code() != StatusCode::kUnavailable || context.Now() >= deadline) {
      co_return capacity;
    }
    co_await Sleep(context.runtime.clock, 1ms);
  }
}

Task<Status> LogSync::CopyImage() {
  is_copying_ = true;
  const absl::Cleanup finish = [this] { is_copying_ = false; };
  Status status(StatusCode::kUnavailable, "no replica can be the source of a copy");
  for (const SyncSource& source : std::vector(sources_)) {
    status = replica_.GetState().copy ? Status() : co_await BeginCopy(source);
    if (status.ok()) status = co_await CopyBlocks(source);
    if (status.ok()) {
      CLEAT_COVER("copy_finished");
      ++copy_round_count_;
      co_return status;
    }
  }
  // No source has reached the target of the interrupted copy.
  if (status.code() == StatusCode::kConflict && replica_.GetState().copy) {
    CLEAT_CO_RETURN_IF_ERROR(co_await AbortCopy());
  }
  co_return status;
}

Task<Status> LogSync::BeginCopy(SyncSource source) {
  CLEAT_CO_ASSIGN_OR_RETURN(
      const Packet<BeginCopyResponse> response,
      co_await CallSource(source, kBeginCopy, {{GetAddress(source), replica_.GetId()}}));
  std::optional<RequestTable> requests = RequestTable::Decode(response.payload.view());
  if (!requests) co_return Status(StatusCode::kInvalidArgument, "malformed request table");
  if (CLEAT_MUTATION("copy_without_request_table")) {
    requests = RequestTable(requests->GetWriterEpoch());
  }
  CLEAT_CO_RETURN_IF_ERROR(co_await replica_.ChangeImage([&](StoredReplica& stored) {
    return stored.BeginCopy({response.body.checkpoint_seq, *std::move(requests)});
  }));
  ++step_count_;
  co_return Status();
}

Task<Status> LogSync::CopyBlocks(SyncSource source) {
  const std::optional<CopyProgress> progress = replica_.GetState().copy;
  if (!progress) co_return Status(StatusCode::kConflict, "the copy has ended");
  const ReadImageRequest request{.address = GetAddress(source),
                                 .min_checkpoint_seq = progress->target_seq,
                                 .changed_after = replica_.GetState().checkpoint_seq};
  ImagePrefetcher prefetcher(progress->next_offset, [&](ByteRange range, uint32_t max_read_bytes) {
    ReadImageRequest step_request = request;
    step_request.range = range;
    step_request.max_read_bytes = max_read_bytes;
    return ReadBlocks(source, step_request);
  });
  while (!prefetcher.IsFinished()) {
    CLEAT_CO_ASSIGN_OR_RETURN(ImagePrefetcher::Step step,
                              co_await prefetcher.ReadNext(GetCopyLimits()));
    CLEAT_CO_RETURN_IF_ERROR(co_await replica_.ChangeImage(
        [&](StoredReplica& stored) { return stored.WriteImage(std::move(step.blocks)); }));
    ++step_count_;
  }
  if (CLEAT_MUTATION("copy_takes_final_checkpoint") && (co_await BeginCopy(source)).ok()) {
    CLEAT_CO_ASSIGN_OR_RETURN(
        ImagePrefetcher::Step step,
        co_await ReadBlocks(source, {.address = request.address,
                                     .range = {0, kChunkBytes},
                                     .min_checkpoint_seq = replica_.GetState().copy->target_seq,
                                     .changed_after = UINT64_MAX,
                                     .max_read_bytes = kBackgroundCopyStepBytes}));
    CLEAT_CO_RETURN_IF_ERROR(co_await replica_.GetStored().WriteImage(std::move(step.blocks)));
  }
  co_return co_await replica_.ChangeImage(&StoredReplica::FinishCopy);
}

ImagePrefetcher::Limits LogSync::GetCopyLimits() const {
  if (is_urgent_) return kUrgentCopyLimits;
  // Small steps delay foreground writes less, but cannot reach the rates of later rounds.
  return {.max_read_bytes = kBackgroundCopyStepBytes << std::min(copy_round_count_, 3U)};
}

Task<Result<ImagePrefetcher::Step>> LogSync::ReadBlocks(SyncSource source,
                                                        ReadImageRequest request) {
  ShardContext& context = replica_.GetContext();
  Semaphore::Permit permit = co_await AcquireTransfer(kUrgentCopyStepUnits);
  Result<Packet<ImageHeader>> response = co_await CallSource(source, kReadImage, {request});
  CLEAT_CO_RETURN_IF_ERROR(response);
  context.metrics.copied_bytes += response->payload.size();
  if (!is_urgent_) {
    permit.reset();
    // Each further round may go twice as fast, so the copy overtakes any write rate.
    const uint64_t charged_bytes = response->payload.size() >> std::min(copy_round_count_, 16U);
    co_await context.copy_rate.Consume(charged_bytes * 100 /
                                       (100 + context.extra_copy_rate_percent));
  }
  CLEAT_CO_ASSIGN_OR_RETURN(ImageBlocks blocks,
                            DecodeImage(response->body, std::move(response->payload)));
  co_return ImagePrefetcher::Step{std::move(blocks), std::move(permit)};
}

Task<Status> LogSync::AbortCopy() {
  CLEAT_COVER("copy_aborted");
  return replica_.ChangeImage(&StoredReplica::AbortCopy);
}

Task<Semaphore::Permit> LogSync::AcquireTransfer(uint64_t urgent_units) {
  ShardContext& context = replica_.GetContext();
  return is_urgent_ ? context.urgent_transfers.Acquire(urgent_units)
                    : context.background_transfers.Acquire();
}

ReplicaAddress LogSync::GetAddress(const SyncSource& source) const {
  return {replica_.GetChunk(), source.replica_id, epoch_};
}

}  // namespace cleat
