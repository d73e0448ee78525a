#include "store/checkpointer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "store/checkpoint/checkpoint_writer.h"
#include "store/damage_tracker.h"
#include "store/replica/metadata_writer.h"
#include "store/replica/record_index.h"
#include "store/replica/record_spiller.h"
#include "store/replica/replica_context.h"
#include "store/replica/replica_image.h"
#include "store/replica/replica_owner.h"

namespace cleat {

Checkpointer::Checkpointer(const ReplicaParts& parts, CheckpointWriter& writer,
                           RecordSpiller& spiller)
    : context_(parts.context),
      owner_(parts.owner),
      metadata_(parts.metadata),
      records_(parts.records),
      damage_(parts.damage),
      image_(parts.image),
      writer_(writer),
      spiller_(spiller) {}

Seq Checkpointer::GetStableSeq() const { return records_.GetStableSeq(); }
Seq Checkpointer::GetLastDiscardSeq() const { return records_.GetLastDiscardSeq(); }
uint64_t Checkpointer::GetImageId() const { return metadata_.GetImageId(); }
uint64_t Checkpointer::GetLogCharge() const { return records_.GetCharge(); }

std::shared_ptr<CheckpointSource> Checkpointer::GetSharedPointer() {
  return {owner_.shared_from_this(), static_cast<CheckpointSource*>(this)};
}

Floor Checkpointer::GetStablePrefix() const {
  const ReplicaMetadata& next = metadata_.GetNext();
  return {std::max({GetStableSeq(), next.applying_seq, next.checkpoint.seq}),
          std::max(next.stable_epoch, writer_.GetStableEpoch())};
}

bool Checkpointer::IsAtCut() const { return !writer_.FindNextCut().IsEmpty(); }

void Checkpointer::UpdateSchedule() {
  const Seq deletion_seq = records_.GetLastDeletionSeq();
  if (std::exchange(applied_deletion_seq_, deletion_seq) != deletion_seq) writer_.ApplyDeletions();
  context_.scheduler.Update(*this);
}

void Checkpointer::SetStableSeq(Seq seq, Epoch epoch) {
  writer_.SetStableEpoch(
      std::max(writer_.GetStableEpoch(), std::min(epoch, metadata_.GetNext().sealed_epoch)));
  records_.SetStableSeq(seq);
  UpdateSchedule();
  spiller_.ScheduleSpill();
}

void Checkpointer::SetRetainedSeq(Seq seq) {
  if (std::exchange(retained_seq_, seq) != seq) UpdateSchedule();
}

void Checkpointer::OverrideRetention() {
  required_seq_ = records_.GetFinalSeq();
  UpdateSchedule();
}

void Checkpointer::RequireDiscards() {
  required_seq_ = std::max(required_seq_, std::min(GetLastDiscardSeq(), records_.GetFinalSeq()));
  UpdateSchedule();
}

Seq Checkpointer::GetCheckpointLimit() const {
  const ReplicaMetadata& next = metadata_.GetNext();
  return std::min(records_.GetFinalSeq(), std::max({retained_seq_, required_seq_, next.applying_seq,
                                                    next.image_valid_at, next.overflow_seq}));
}

CheckpointSource::Need Checkpointer::GetCheckpointNeed() const {
  const ReplicaMetadata& durable = metadata_.GetDurable();
  const ReplicaMetadata& next = metadata_.GetNext();
  const Seq checkpoint_seq = durable.checkpoint.seq;
  if (metadata_.IsDeleted() || damage_.IsRetired() || next.copy_target ||
      next.floor.seq > durable.floor.seq || records_.GetFinalSeq() <= checkpoint_seq) {
    return Need::kNone;
  }
  if (GetCheckpointLimit() <= checkpoint_seq) return Need::kRetained;
  const bool is_awaited =
      checkpoint_seq < std::max({required_seq_, next.image_valid_at, next.overflow_seq});
  return is_awaited ? Need::kUrgent : Need::kEventual;
}

Task<Result<Checkpoint>> Checkpointer::CheckpointThrough(Seq last_seq) {
  return owner_.Detach(WaitForCheckpoint(last_seq));
}

Task<Result<Checkpoint>> Checkpointer::WaitForCheckpoint(Seq last_seq) {
  const ReplicaMetadata& durable = metadata_.GetDurable();
  const ReplicaMetadata& next = metadata_.GetNext();
  const Seq seq = std::min(last_seq, records_.GetFinalSeq());
  const uint64_t failed_count = failed_checkpoint_count_;
  if (!next.copy_target) {
    required_seq_ = std::clamp(required_seq_, seq, records_.GetFinalSeq());
    UpdateSchedule();
  }
  while (metadata_.CheckUsable().ok() &&
         durable.checkpoint.seq < std::min(seq, records_.GetFinalSeq()) && !next.copy_target &&
         required_seq_ >= seq && failed_checkpoint_count_ == failed_count) {
    co_await owner_.WaitForChange();
  }
  CLEAT_CO_RETURN_IF_ERROR(metadata_.CheckUsable());
  co_return durable.checkpoint;
}

Task<Status> Checkpointer::RunCheckpoint(uint64_t max_charge, bool is_retry) {
  const ReplicaImage::Lock lock = co_await image_.AcquireLock();
  if (!metadata_.CheckUsable().ok() || GetCheckpointNeed() < Need::kEventual) co_return Status();
  // The frozen cut may become durable before the checkpoint.
  if (IsAtCut()) metadata_.GetNext().stable_epoch = GetStablePrefix().epoch;
  const Status status =
      co_await writer_.WriteCheckpoint(GetCheckpointLimit(), max_charge, is_retry);
  if (status.ok() || !metadata_.CheckUsable().ok()) co_return Status();
  if (failed_checkpoint_count_++ == 0) {
    spdlog::warn("the checkpoint of chunk {} will be retried: {}", metadata_.GetChunk(), status);
  }
  co_return status;
}

}  // namespace cleat
