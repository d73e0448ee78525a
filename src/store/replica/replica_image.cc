#include "store/replica/replica_image.h"

#include <algorithm>
#include <utility>

#include "base/tuning.h"
#include "store/damage_tracker.h"
#include "store/replica/metadata_writer.h"
#include "store/replica/record_index.h"
#include "store/replica/replica_context.h"
#include "store/replica/replica_owner.h"
#include "store/store_files.h"

namespace cleat {

ReplicaImage::ReplicaImage(const ReplicaParts& parts, std::string file_stem)
    : context_(parts.context),
      owner_(parts.owner),
      metadata_(parts.metadata),
      records_(parts.records),
      damage_(parts.damage),
      file_stem_(std::move(file_stem)) {
  ReplicaMetadata& next = metadata_.GetNext();
  for (Layer& layer : next.layers.frozen) {
    PushImage(layer.number, {}, layer.is_updating);  // LayerWriter loads its summary.
    SetLayerCut(layer, layer.cut);
  }
  PushImage(next.layers.head_number, next.image, next.is_updating_image);
}

void ReplicaImage::PushImage(LayerNumber number, ImageSummary summary, bool was_interrupted) {
  const LayerOrigin* origin = metadata_.GetNext().layers.FindOrigin(number);
  stack_.PushHead(std::make_shared<Image>(
      context_.images, stack_, origin != nullptr ? origin->image_id : metadata_.GetImageId(),
      number, GetImageFileName(origin != nullptr ? origin->file_stem : file_stem_, number),
      std::move(summary), was_interrupted));
}

void ReplicaImage::SetLayerCut(Layer& layer, SnapshotCut cut) {
  layer.cut = cut;
  // A merge moves later blocks into a deleted layer.
  stack_.GetImage(layer.number).SetMaxSeq(layer.IsDeleted() ? kUnknownSeq : cut.first_seq);
}

ChunkView ReplicaImage::MakeLayerView(const Layer& layer, DiskFlow flow) {
  static const ExtentMap kNoRecords;
  return {stack_.GetImage(layer.number), layer.cut.first_seq, context_.log, kNoRecords, flow};
}

Seq ReplicaImage::GetSeq() const {
  return std::max(metadata_.GetDurable().checkpoint.seq, metadata_.GetNext().applying_seq);
}

void ReplicaImage::UpdateChangeTracking() {
  const ReplicaMetadata& next = metadata_.GetNext();
  std::optional<BlockChangeTracker>& tracker = stack_.GetChangeTracker();
  if (!next.hints.IsUnverified()) {
    tracker.reset();
  } else if (!tracker) {
    tracker.emplace(std::max({next.checkpoint.seq, next.applying_seq, next.image_valid_at}));
  }
}

void ReplicaImage::SetApplying(std::shared_ptr<const CheckpointOverlay> overlay, Seq seq) {
  ReplicaMetadata& next = metadata_.GetNext();
  CLEAT_CHECK(is_locked_);
  applying_ = std::move(overlay);
  next.applying_seq = std::max(next.applying_seq, seq);
}

void ReplicaImage::RebuildApplying() {
  applying_.reset();
  const Seq applying_seq = metadata_.GetNext().applying_seq;
  if (applying_seq <= metadata_.GetDurable().checkpoint.seq) return;
  auto overlay = std::make_shared<CheckpointOverlay>();
  records_.ForEachLive([&](const std::shared_ptr<LoggedRecord>& record) {
    if (record->header.seq <= applying_seq) overlay->Insert(record);
  });
  if (!overlay->extents.IsEmpty()) applying_ = std::move(overlay);
}

ChunkView ReplicaImage::MakeView(const ExtentMap& overlay, DiskFlow flow) {
  const ReplicaMetadata& next = metadata_.GetNext();
  return {GetBlocks(), std::max(next.checkpoint.seq, next.image_valid_at), context_.log, overlay,
          flow};
}

Task<Status> ReplicaImage::CollectOverlay(ByteRange range, Seq seq, CheckpointOverlay& overlay) {
  const ReplicaMetadata& durable = metadata_.GetDurable();
  const Epoch started_epoch = durable.started_epoch;
  for (Seq next_seq = durable.checkpoint.seq + 1; next_seq <= seq; ++next_seq) {
    const std::shared_ptr<LoggedRecord> record = records_.GetLive(next_seq);
    if (!record || durable.started_epoch != started_epoch) {
      co_return Status(StatusCode::kConflict, "an epoch started during the scan");
    }
    if (record->header.range.Overlaps(range)) overlay.Insert(record);
    if (next_seq % kItemsPerSlice == 0)
      co_await context_.images.scheduler.WaitForSlice(WorkClass::kRepair);
  }
  co_return Status();
}

Task<ReplicaImage::Lock> ReplicaImage::AcquireLock() {
  while (is_locked_) {
    const CheckpointScheduler::Urgency urgency = context_.scheduler.SuspendPacing();
    co_await owner_.WaitForChange();
  }
  is_locked_ = true;
  co_return Lock(this, [this, owner = owner_.shared_from_this()](void*) {
    is_locked_ = false;
    owner->WakeWaiters();
  });
}

Task<Status> ReplicaImage::BeginUpdate(ImageUpdate& update, bool is_requested) {
  ReplicaMetadata& next = metadata_.GetNext();
  CLEAT_CHECK(is_locked_);
  next.is_updating_image = true;
  GetBlocks().CountUpdate();
  next.image = GetBlocks().GetSummary();
  CLEAT_CO_RETURN_IF_ERROR(co_await metadata_.SaveNext(is_requested));
  co_await WaitForEarlierReads();
  CLEAT_CO_RETURN_IF_ERROR(metadata_.CheckUsable());
  const Task<Status> begun = update.Begin();
  // Paced checkpoints may hold the table pages that a copy needs.
  CheckpointScheduler::Urgency urgency;
  if (is_requested && !begun.IsDone()) urgency = context_.scheduler.SuspendPacing();
  co_return co_await begun;
}

Status ReplicaImage::FinishUpdate(ImageUpdate& update, const Status& status,
                                  std::span<const ByteRange> written) {
  ReplicaMetadata& next = metadata_.GetNext();
  CLEAT_CHECK(is_locked_ && next.is_updating_image);
  // Y5. A snapshot may keep the damaged block, so only a digest of every layer clears it then.
  const bool clears_damage =
      status.ok() && std::ranges::all_of(next.layers.frozen, &Layer::IsDeleted);
  damage_.ReplaceDamage(clears_damage ? written : written.first(0), update.GetDamage().GetRanges());
  if (!update.HasReadError()) update_errors_ = {};
  if (status.ok()) {
    next.image = GetBlocks().GetSummary();
    next.is_updating_image = false;
    return status;
  }
  update.Abort();
  // No repair has helped, and the records would fill the log that all replicas share.
  const bool blocks_checkpoints = (applying_ || next.copy_target) && !damage_.IsRetired();
  if (update.HasReadError() && blocks_checkpoints) {
    const bool may_be_bad_sector = GetBlocks().TrackBadSectors();
    if (update_errors_.AddError(context_.images.clock.Now()) && !may_be_bad_sector)
      damage_.Retire(status);
  }
  if (!IsRetryableWriteError(status) && !metadata_.IsDeleted()) context_.log.Fail(status);
  CLEAT_RETURN_IF_ERROR(metadata_.CheckUsable());
  return status;
}

}  // namespace cleat
