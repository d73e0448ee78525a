#include "store/replica/local_replica.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/test_hooks.h"

namespace cleat {

LocalReplica::LocalReplica(ReplicaContext& context, ReplicaMetadata metadata,
                           std::shared_ptr<LogEntry> metadata_entry, std::string file_stem)
    : ReplicaOwner(context.tasks),
      context_(context),
      metadata_(context, *this, std::move(metadata), std::move(metadata_entry)),
      image_(GetParts(), std::move(file_stem)) {}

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
    return {StatusCode::kCorruptData, "its image file {} is missing",
            image_.GetBlocks().GetFileName()};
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

void LocalReplica::FinishRecovery(absl::btree_set<std::string>& files) {
  const bool has_image_file = files.contains(image_.GetBlocks().GetFileName());
  for (const auto& image : image_.GetStack().GetImages()) files.erase(image->GetFileName());
  records_.AdvancePrefix();
  if (const Status status = CheckRecoveredParts(has_image_file); !status.ok()) {
    damage_.Retire(status);
  }
  image_.RebuildApplying();
  if (image_.GetApplying()) CLEAT_COVER("store_recovered_interrupted_checkpoint");
  if (ReplicaMetadata& next = metadata_.GetNext();
      next.image.has_version1_pages || next.hints.scrub_time == kOverdueScrubTime) {
    next.hints.AddOrigins(ImageOrigins(next.replica_id), 0);  // The upgrade saves it.
  }
  image_.UpdateChangeTracking();
  damage_.RecoverDamage();
  RefreshState();
}

Task<Status> LocalReplica::RecoverImages() {
  Status status = co_await layers_.RecoverLayers();
  if (status.ok()) status = co_await image_.GetBlocks().CheckVersion();
  if (status.code() != StatusCode::kCorruptData && status.code() != StatusCode::kIoError) {
    co_return status;
  }
  damage_.Retire(status);
  co_return Status();
}

Task<> LocalReplica::CheckImageFile(size_t call_count) {
  if (state_.is_damaged) co_return spiller_.ScheduleSpill();
  merger_.ScheduleMerge();  // The other replicas that shared its layers may have been deleted.
  // Successive calls rotate through the layers.
  const std::vector<std::shared_ptr<Image>>& images = image_.GetStack().GetImages();
  std::vector<std::shared_ptr<Image>> checked_images(1, images.back());
  while ((checked_images.size() - 1) * call_count < images.size() - 1) {
    checked_images.push_back(images[++file_check_count_ % (images.size() - 1)]);
  }
  for (const std::shared_ptr<Image>& image : checked_images) {
    const Status status = co_await image->CheckFile();
    if (!status.ok() && !metadata_.IsDeleted()) damage_.MarkImageUnusable(status);
  }
}

Task<Status> LocalReplica::RunFileScrub() {
  if (std::exchange(is_scrubbing_files_, true)) {
    co_return Status(StatusCode::kUnavailable, "chunk {} is being scrubbed", metadata_.GetChunk());
  }
  const Status summary_status = co_await layers_.ScrubSummaries();
  const Status table_status = co_await checkpoints_.ScrubRequestTable();
  is_scrubbing_files_ = false;
  co_return summary_status.ok() ? table_status : summary_status;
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
  state_.layer_table_bytes = 0;
  for (const auto& image : image_.GetStack().GetImages()) {
    if (image->GetNumber() >= durable.layers.head_number) break;
    state_.allocated_bytes += image->CountUsedBytes();
    state_.layer_table_bytes += image->GetSummary().page_generations.size() * kBlockBytes;
  }
  state_.frozen_id = durable.layers.frozen_id;
  state_.copied_seq = std::max(durable.checkpoint.seq, durable.layers.copied_seq);
  state_.last_cut_seq = 0;
  state_.last_image_seq = std::max(state_.copied_seq, durable.image_valid_at);
  for (const Layer& layer : durable.layers.frozen) {
    state_.last_cut_seq = std::max(state_.last_cut_seq, layer.cut.last_seq);
    state_.last_image_seq = std::max(state_.last_image_seq, layer.cut.GetCutSeq());
  }
  state_.copy.reset();
  if (durable.copy_target) {
    const Seq target_seq = durable.copy_target->seq;
    state_.copy = {target_seq, durable.copy_offset,
                   std::max(target_seq, durable.layers.copy_cut.GetCutSeq())};
  }
  metadata_.UpdateCharge();
  transfer_.UpdateCopyGrowth();
  RefreshPrefix();
  CLEAT_CHECK(state_.contiguous_seq >= durable.GetBaseSeq());
  reclaimer_.ScheduleFreeing();
  merger_.ScheduleMerge();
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

std::vector<HiddenLayer> LocalReplica::ListHiddenLayers() {
  std::vector<HiddenLayer> layers;
  if (state_.is_damaged || metadata_.IsDeleted()) return layers;
  Image* viewer = nullptr;
  for (const Layer& layer : std::views::reverse(metadata_.GetDurable().layers.frozen)) {
    // A merge has removed it, and not saved that yet.
    if (layer.number < image_.GetStack().GetImages().front()->GetNumber()) break;
    Image& image = image_.GetStack().GetImage(layer.number);
    if (viewer == nullptr || !layer.IsDeleted()) {
      viewer = &image;
    } else if (image.IsShared() && image.GetNumber() == layer.number) {
      layers.push_back({&image, viewer});
    }
  }
  return layers;
}

Task<Result<CloneBase>> LocalReplica::LockCloneBase(SnapshotId id) {
  CLEAT_CO_RETURN_IF_ERROR(co_await snapshots_.WaitForCut(id));
  Semaphore::Permit lock = co_await layers_.AcquireLock();
  // Otherwise a crash could make a layer the head again, or name its other summary slot.
  CLEAT_CO_RETURN_IF_ERROR(co_await metadata_.SaveNext(/*is_requested=*/false));
  CLEAT_CO_RETURN_IF_ERROR(metadata_.CheckUsable());
  const LayerList& layers = metadata_.GetDurable().layers;
  const Layer* layer = layers.FindSnapshot(id);
  // A layer's range of IDs can include a deleted one, whose contents it need not have.
  if (layer == nullptr || state_.is_damaged ||
      !record_log_.BuildRequestTable().HasLiveSnapshot(id, id)) {
    co_return Status(StatusCode::kNotFound, "a replica of chunk {} has no snapshot {}",
                     metadata_.GetChunk(), id);
  }
  co_return CloneBase{
      std::move(lock),
      MakeCloneLayers(layers, {layer->number, metadata_.GetImageId(), image_.GetFileStem()}),
      layer->cut.last_seq};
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
  const Semaphore::Permit layer_lock = co_await layers_.AcquireLock();
  const ReplicaImage::Lock lock = co_await image_.AcquireLock();
  co_await image_.WaitForEarlierReads();
  records_.DropAll();
  image_.RebuildApplying();
  checkpoints_.ReleaseRequestTableFile();
  for (const std::shared_ptr<Image>& image : image_.GetStack().GetImages()) {
    context_.has_layer_changes |= image->IsShared();
    CLEAT_CO_RETURN_IF_ERROR(co_await image->RemoveFile());
  }
  co_return Status();
}

}  // namespace cleat
