#include "store/replica/local_replica.h"

#include <algorithm>
#include <utility>

#include "base/test_hooks.h"

namespace cleat {

LocalReplica::LocalReplica(ReplicaContext& context, ReplicaMetadata metadata,
                           std::shared_ptr<LogEntry> metadata_entry, std::string file_name)
    : ReplicaOwner(context.tasks),
      context_(context),
      metadata_(context, *this, std::move(metadata), std::move(metadata_entry)),
      image_(GetParts(), std::move(file_name)) {}

void LocalReplica::RecoverRecord(LoggedRecord record) {
  const ReplicaMetadata& durable = metadata_.GetDurable();
  const RecordHeader& header = record.header;
  if (header.seq > durable.checkpoint.seq && record.IsLive(durable)) {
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

Task<> LocalReplica::RecoverOverflowRecord(LoggedRecord record) {
  if (record.header.epoch != 0) co_return RecoverRecord(std::move(record));
  co_await checkpoints_.RecoverRequestTable(std::move(record));
}

Status LocalReplica::CheckRecoveredParts(bool has_image_file) {
  const ReplicaMetadata& durable = metadata_.GetDurable();
  if (image_.GetBlocks().HasContents() && !has_image_file) {
    return {StatusCode::kCorruptData, "its image file {} is missing", GetFileName()};
  }
  if (durable.has_request_table_file && !checkpoints_.HasRequestTableFile()) {
    return {StatusCode::kCorruptData, "the overflow file of its request table is missing"};
  }
  if (records_.GetContiguousSeq() < std::max(durable.started_last_seq, durable.overflow_seq)) {
    return {StatusCode::kCorruptData, "record {} is missing", records_.GetContiguousSeq() + 1};
  }
  for (Seq seq = durable.checkpoint.seq + 1; seq <= durable.applying_seq; ++seq) {
    if (!records_.GetLive(seq)) return {StatusCode::kCorruptData, "record {} is missing", seq};
  }
  return {};
}

void LocalReplica::FinishRecovery(bool has_image_file) {
  records_.AdvancePrefix();
  if (const Status status = CheckRecoveredParts(has_image_file); !status.ok()) {
    damage_.Retire(status);
  }
  image_.RebuildApplying();
  if (image_.GetApplying()) CLEAT_COVER("store_recovered_interrupted_checkpoint");
  damage_.RecoverDamage();
  RefreshState();
}

Task<Status> LocalReplica::CheckImageVersion() {
  const Status status = co_await image_.GetBlocks().CheckVersion();
  if (status.code() != StatusCode::kCorruptData) co_return status;
  damage_.Retire(status);
  co_return Status();
}

Task<> LocalReplica::CheckImageFile() {
  if (state_.is_damaged) co_return spiller_.ScheduleSpill();
  const Status status = co_await image_.GetBlocks().CheckFile();
  if (!status.ok() && !metadata_.IsDeleted()) damage_.MarkImageUnusable(status);
}

void LocalReplica::RefreshState() {
  const ReplicaMetadata& durable = metadata_.GetDurable();
  state_.replica_id = durable.replica_id;
  state_.sealed_epoch = durable.sealed_epoch;
  state_.started_epoch = durable.started_epoch;
  state_.checkpoint_seq = durable.checkpoint.seq;
  state_.stable_epoch = durable.stable_epoch;
  state_.image_valid_at = durable.image_valid_at;
  state_.floor = durable.floor;
  state_.allocated_bytes = durable.image.allocated_bytes;
  state_.copy.reset();
  if (durable.copy_target) state_.copy = {durable.copy_target->seq, durable.copy_offset};
  metadata_.UpdateCharge();
  transfer_.UpdateCopyGrowth();
  RefreshPrefix();
  CLEAT_CHECK(state_.contiguous_seq >= durable.GetBaseSeq());
  reclaimer_.ScheduleFreeing();
}

void LocalReplica::RefreshPrefix() {
  state_.contiguous_seq = records_.GetContiguousSeq();
  checkpointer_.UpdateSchedule();
  spiller_.ScheduleSpill();
}

void LocalReplica::HandleSavedMetadata(bool has_new_log) {
  if (has_new_log) {
    records_.Reclassify();
    records_.DropStaged(
        [this](const LoggedRecord& record) { return !record.IsLive(metadata_.GetNext()); });
  }
  records_.AdvancePrefix();
  RefreshState();
  WakeWaiters();
}

Task<Status> LocalReplica::SetIdentity(ReplicaId replica_id, Epoch sealed_epoch) {
  ReplicaMetadata& next = metadata_.GetNext();
  next.replica_id = replica_id;
  next.sealed_epoch = std::max(next.sealed_epoch, sealed_epoch);
  return metadata_.SaveNext(/*is_requested=*/true);
}

Task<Status> LocalReplica::LogDeletion() {
  CLEAT_CO_RETURN_IF_ERROR(metadata_.CheckUsable());
  metadata_.MarkDeleted();
  checkpointer_.UpdateSchedule();
  transfer_.UpdateCopyGrowth();
  WakeWaiters();
  const auto entry = std::make_shared<LogEntry>(
      EncodeDescriptor(DeletionDescriptor{metadata_.GetImageId()}), Buffer());
  CLEAT_CO_RETURN_IF_ERROR(co_await metadata_.AppendDeletion(entry));
  // Every metadata entry is before it, so the tail cannot pass it and leave one behind.
  context_.log.Release(*entry);
  const ReplicaImage::Lock lock = co_await image_.AcquireLock();
  co_await image_.WaitForEarlierReads();
  records_.DropAll();
  image_.RebuildApplying();
  checkpoints_.ReleaseRequestTableFile();
  co_return co_await image_.GetBlocks().RemoveFile();
}

}  // namespace cleat
