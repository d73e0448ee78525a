#include "store/replica/local_replica.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/test_hooks.h"

namespace cleat {

LocalReplica::LocalReplica(ReplicaContext& context, ReplicaMetadata metadata,
                           std::shared_ptr<LogEntry> metadata_entry, std::string file_name)
    : context_(context),
      durable_(std::move(metadata)),
      next_(durable_),
      metadata_entry_(std::move(metadata_entry)),
      records_(context.log, durable_, context.totals),
      image_(context.images, durable_.image_id, std::move(file_name), durable_.image,
             durable_.is_updating_image),
      is_created_(metadata_entry_ != nullptr) {}

void LocalReplica::RecoverRecord(LoggedRecord record) {
  const RecordHeader& header = record.header;
  if (header.seq > durable_.checkpoint.seq && record.IsLive(durable_)) {
    const std::shared_ptr<LoggedRecord> earlier = records_.GetLive(header.seq);
    if (!earlier) {
      records_.Add(std::make_shared<LoggedRecord>(std::move(record)));
      return;
    }
    // It was copied forward, and the tail had not advanced yet.
    if (record.entry && !record.IsDamaged() && earlier->header == header) {
      std::swap(earlier->entry, record.entry);
    }
  }
  record.Release(context_.log);
}

Status LocalReplica::CheckRecoveredParts(bool has_image_file) const {
  if (image_.HasContents() && !has_image_file) {
    return {StatusCode::kCorruptData, "its image file {} is missing", image_.GetFileName()};
  }
  if (durable_.has_request_table_file && !request_table_file_) {
    return {StatusCode::kCorruptData, "the overflow file of its request table is missing"};
  }
  if (records_.GetContiguousSeq() < std::max(durable_.started_last_seq, durable_.overflow_seq)) {
    return {StatusCode::kCorruptData, "record {} is missing", records_.GetContiguousSeq() + 1};
  }
  for (Seq seq = durable_.checkpoint.seq + 1; seq <= durable_.applying_seq; ++seq) {
    if (!records_.GetLive(seq)) return {StatusCode::kCorruptData, "record {} is missing", seq};
  }
  return {};
}

void LocalReplica::FinishRecovery(bool has_image_file) {
  records_.AdvancePrefix();
  if (const Status status = CheckRecoveredParts(has_image_file); !status.ok()) Retire(status);
  CheckpointOverlay applying;
  std::vector<ByteRange> damaged;
  records_.ForEachLive([&](const std::shared_ptr<LoggedRecord>& record) {
    // Its identity is intact, so it stays in the log, and its blocks are repaired like any others.
    if (record->IsDamaged()) damaged.push_back(record->header.range);
    if (record->header.seq <= durable_.applying_seq) applying.Insert(record);
  });
  if (!applying.extents.IsEmpty()) {
    CLEAT_COVER("store_recovered_interrupted_checkpoint");
    applying_ = std::make_shared<CheckpointOverlay>(std::move(applying));
  }
  if (!damaged.empty()) CLEAT_COVER("store_recovered_damaged_record");
  state_.damage = durable_.damage;
  AddDamage(damaged);
  RefreshState();
}

Task<Status> LocalReplica::CheckImageVersion() {
  const Status status = co_await image_.CheckVersion();
  if (status.code() != StatusCode::kCorruptData) co_return status;
  Retire(status);
  co_return Status();
}

Task<> LocalReplica::CheckImageFile() {
  if (state_.is_damaged) co_return ScheduleSpill();
  const Status status = co_await image_.CheckFile();
  if (status.ok() || is_deleted_) co_return;
  spdlog::error("the image of chunk {} is unusable: {}", durable_.chunk, status);
  state_.is_damaged = true;
}

Status LocalReplica::CheckUsable() const {
  CLEAT_RETURN_IF_ERROR(context_.log.GetFailure());
  if (!is_deleted_) return {};
  return {StatusCode::kNotFound, "the replica of chunk {} was deleted", durable_.chunk};
}

void LocalReplica::RefreshState() {
  state_ = {.replica_id = durable_.replica_id,
            .sealed_epoch = durable_.sealed_epoch,
            .started_epoch = durable_.started_epoch,
            .checkpoint_seq = durable_.checkpoint.seq,
            .stable_epoch = durable_.stable_epoch,
            .image_valid_at = durable_.image_valid_at,
            .floor = durable_.floor,
            .contiguous_seq = records_.GetContiguousSeq(),
            .allocated_bytes = durable_.image.allocated_bytes,
            .is_damaged = state_.is_damaged,
            .damage = std::move(state_.damage),
            .damage_discovery_count = state_.damage_discovery_count};
  if (durable_.copy_target) state_.copy = {durable_.copy_target->seq, durable_.copy_offset};
  context_.scheduler.Update(shared_from_this());
  UpdateContextTotals();
  ScheduleSpill();
  ScheduleFreeing();
}

void LocalReplica::UpdateContextTotals() {
  const uint64_t charge = metadata_entry_ ? context_.log.GetCharge(*metadata_entry_) : 0;
  context_.metadata_charge += charge - std::exchange(metadata_charge_, charge);
  if (is_deleted_ || (!next_.copy_target && next_.floor.seq == 0)) copy_source_bytes_ = 0;
  const uint64_t growth_bytes =
      copy_source_bytes_ - std::min(copy_source_bytes_, durable_.image.allocated_bytes);
  context_.copy_growth_bytes += growth_bytes - std::exchange(copy_growth_bytes_, growth_bytes);
}

Task<Status> LocalReplica::SaveMetadata(bool is_requested) {
  if (Status status = CheckUsable(); !status.ok()) return MakeCompletedTask(std::move(status));
  auto entry = std::make_shared<LogEntry>(EncodeDescriptor(next_), Buffer());
  bytes_since_metadata_ = 0;
  const Promise<Status> promise;
  context_.log.AppendMetadata(
      {.entry = entry,
       .predecessor = std::exchange(metadata_entry_, entry),
       .is_requested = is_requested,
       .on_completion = [self = shared_from_this(), metadata = next_, promise,
                         token = log_writes_.BeginOperation()](const Status& status) mutable {
         if (status.ok()) self->InstallMetadata(std::move(metadata));
         promise.Set(status);
       }});
  return promise.GetTask();
}

void LocalReplica::InstallMetadata(ReplicaMetadata metadata) {
  const bool has_new_log = metadata.floor.seq > durable_.floor.seq ||
                           metadata.started_epoch != durable_.started_epoch ||
                           metadata.started_last_seq != durable_.started_last_seq ||
                           metadata.started_runs != durable_.started_runs;
  durable_ = std::move(metadata);
  is_created_ = true;
  if (has_new_log) {
    records_.Reclassify();
    records_.DropStaged([this](const LoggedRecord& record) { return !record.IsLive(next_); });
  }
  records_.AdvancePrefix();
  RefreshState();
  changed_.NotifyAll();
}

void LocalReplica::SetHints(const ReplicaHints& hints) {
  // After a restart, a lagging member fetches the records above the stored `complete_prefix`.
  constexpr uint64_t kSaveIntervalBytes = 8 * kMiB;
  const ReplicaHints previous = std::exchange(next_.hints, hints);
  // A later epoch's start may have stored zero, and an idle chunk logs no further metadata.
  if ((previous.complete_prefix.seq == 0 && hints.complete_prefix.seq != 0 &&
       hints.complete_prefix.epoch > 1) ||
      (previous.scrub_time != 0 && previous.scrub_time != hints.scrub_time) ||
      bytes_since_metadata_ >= kSaveIntervalBytes) {
    std::ignore = SaveMetadata(/*is_requested=*/false);
  }
}

Task<Status> LocalReplica::SetIdentity(ReplicaId replica_id, Epoch sealed_epoch) {
  next_.replica_id = replica_id;
  next_.sealed_epoch = std::max(next_.sealed_epoch, sealed_epoch);
  return SaveMetadata(/*is_requested=*/true);
}

Task<Status> LocalReplica::Delete() { return Detach(LogDeletion()); }

Task<Status> LocalReplica::LogDeletion() {
  CLEAT_CO_RETURN_IF_ERROR(CheckUsable());
  is_deleted_ = true;
  context_.scheduler.Update(shared_from_this());
  changed_.NotifyAll();
  const auto entry =
      std::make_shared<LogEntry>(EncodeDescriptor(DeletionDescriptor{GetImageId()}), Buffer());
  const Promise<Status> logged;
  context_.log.AppendMetadata(
      {.entry = entry,
       .predecessor = std::move(metadata_entry_),
       .on_completion = [logged](const Status& status) { logged.Set(status); }});
  UpdateContextTotals();
  CLEAT_CO_RETURN_IF_ERROR(co_await logged.GetTask());
  // Every metadata entry is before it, so the tail cannot pass it and leave one behind.
  context_.log.Release(*entry);
  const ImageLock lock = co_await LockImage();
  co_await reads_.WaitForEarlierOperations();
  records_.DropAll();
  applying_.reset();
  if (request_table_file_) request_table_file_->Release();
  co_return co_await image_.RemoveFile();
}

Task<Status> LocalReplica::Append(Record record) {
  const RecordHeader& header = record.header;
  Status status = CheckUsable();
  if (status.ok()) status = context_.log.GetLimits().CheckPayloadBytes(record.payload.size());
  if (!status.ok() || header.seq <= durable_.GetBaseSeq()) return MakeCompletedTask(status);
  CLEAT_CHECK(record.payload.size() == header.GetPayloadBytes());
  std::shared_ptr<LoggedRecord> logged = records_.Find(header.epoch, header.seq);
  if (logged && logged->is_durable) return MakeCompletedTask(status);
  if (logged) return logged->waiters.emplace_back().GetTask();

  auto entry = std::make_shared<LogEntry>(EncodeDescriptor(RecordDescriptor{GetImageId(), header}),
                                          std::move(record.payload), std::move(record.block_crcs));
  if (record.is_payload_lost) {
    entry->MarkDamaged();
    AddDamage({&header.range, 1});
  }
  logged = std::make_shared<LoggedRecord>(LoggedRecord{header, entry});
  records_.Add(logged);
  bytes_since_metadata_ += header.GetPayloadBytes();
  context_.log.AppendRecord(
      {.entry = std::move(entry),
       .flow = {record.work_class, durable_.chunk.volume},
       .on_completion = [self = shared_from_this(), logged,
                         token = log_writes_.BeginOperation()](const Status& result) {
         logged->is_durable = result.ok();
         self->records_.AdvancePrefix();
         self->RefreshState();
         for (const Promise<Status>& waiter : std::exchange(logged->waiters, {})) {
           waiter.Set(self->CheckUsable());
         }
       }});
  return logged->waiters.emplace_back().GetTask();
}

Task<Status> LocalReplica::Seal(Epoch epoch) {
  if (CheckUsable().ok() && epoch > next_.sealed_epoch) {
    next_.sealed_epoch = epoch;
    records_.DropStaged(
        [this](const LoggedRecord& record) { return record.is_durable && !record.IsLive(next_); });
    // WaitForEarlierWrites covers it.
    std::ignore = SaveMetadata(/*is_requested=*/true);
  }
  return Detach(WaitForEarlierWrites());
}

Task<Status> LocalReplica::WaitForEarlierWrites() {
  co_await log_writes_.WaitForEarlierOperations();
  co_return CheckUsable();
}

Task<Status> LocalReplica::Start(Epoch epoch, LogRuns runs, Seq last_seq) {
  if (Status status = CheckUsable(); !status.ok()) return MakeCompletedTask(std::move(status));
  const Seq first_seq = next_.GetBaseSeq() + 1;
  for (Seq seq = first_seq; seq <= last_seq; ++seq) {
    const std::optional<Epoch> record_epoch = FindEpoch(runs, seq);
    if (record_epoch && FindRecord(*record_epoch, seq) == RecordPresence::kDurable) continue;
    if (CLEAT_MUTATION("start_before_durable")) continue;
    return MakeCompletedTask(Status(StatusCode::kConflict,
                                    "cannot start epoch {}: record {} is not durable", epoch, seq));
  }
  if (!CLEAT_MUTATION("keep_stable_seq_at_start")) records_.ClampStableSeq();
  next_.started_epoch = epoch;
  next_.started_runs = ClipRuns(runs, first_seq, last_seq);
  if (next_.floor.seq != 0) {
    const Seq kept_seq = std::min(next_.applying_seq, next_.floor.seq);
    next_.started_runs = UniteRuns(ClipRuns(ListRecords(), 1, kept_seq), next_.started_runs);
  }
  next_.started_last_seq = last_seq;
  next_.overflow_seq = last_seq > next_.checkpoint.seq ? std::min(next_.overflow_seq, last_seq) : 0;
  return SaveMetadata(/*is_requested=*/true);
}

Task<Status> LocalReplica::RaiseFloor(Floor floor) { return Detach(SaveFloor(floor)); }

Task<Status> LocalReplica::SaveFloor(Floor floor) {
  // A seal waits for it, so that its reply is the replica's final state in the earlier epochs.
  const OperationBarrier::Token token = log_writes_.BeginOperation();
  if (floor.seq > next_.GetBaseSeq()) next_.floor = floor;
  co_return co_await SaveMetadata(/*is_requested=*/true);
}

RecordPresence LocalReplica::FindRecord(Epoch epoch, Seq seq) const {
  const std::shared_ptr<LoggedRecord> record = records_.Find(epoch, seq);
  if (!record) return RecordPresence::kAbsent;
  return record->is_durable ? RecordPresence::kDurable : RecordPresence::kPending;
}

std::optional<RecordHeader> LocalReplica::FindHeader(Epoch epoch, Seq seq) const {
  const std::shared_ptr<LoggedRecord> record = records_.FindLive(epoch, seq);
  return record ? std::optional(record->header) : std::nullopt;
}

LogRuns LocalReplica::ListRecords() const {
  LogRuns runs;
  records_.ForEachLive([&](const std::shared_ptr<LoggedRecord>& record) {
    const RecordHeader& header = record->header;
    if (record->is_durable) AppendRun(runs, {header.seq, header.seq, header.epoch});
  });
  return runs;
}

RequestTable LocalReplica::BuildRequestTable() const {
  RequestTable table = durable_.checkpoint.request_table;
  records_.ForEachLive([&](const std::shared_ptr<LoggedRecord>& record) {
    if (record->is_durable) table.Apply(record->header);
  });
  return table;
}

Task<Result<Record>> LocalReplica::ReadRecord(Epoch epoch, Seq seq) {
  Status status = CheckUsable();
  std::shared_ptr<LoggedRecord> record = records_.FindLive(epoch, seq);
  if (status.ok() && !record) {
    status = {StatusCode::kNotFound, "record {} of epoch {} is not in the log", seq, epoch};
  }
  if (!status.ok()) return MakeCompletedTask<Result<Record>>(std::move(status));
  return Detach(LoadRecord(std::move(record)));
}

Task<Result<Record>> LocalReplica::LoadRecord(std::shared_ptr<LoggedRecord> record) {
  Result<Buffer> payload =
      co_await record->ReadPayload(context_.log, {0, record->header.GetPayloadBytes()});
  record->has_failed_read = !payload.ok();
  if (payload.status().code() == StatusCode::kCorruptData) AddDamage({&record->header.range, 1});
  CLEAT_CO_RETURN_IF_ERROR(payload);
  co_return Record{record->header, *std::move(payload)};
}

}  // namespace cleat
