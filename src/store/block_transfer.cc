#include "store/block_transfer.h"

#include <algorithm>
#include <utility>

#include "base/blocks.h"
#include "base/test_hooks.h"
#include "store/checkpoint/checkpoint_writer.h"
#include "store/damage_tracker.h"
#include "store/replica/metadata_writer.h"
#include "store/replica/record_index.h"
#include "store/replica/replica_context.h"
#include "store/replica/replica_image.h"
#include "store/replica/replica_owner.h"
#include "store/transfer/damaged_run_restorer.h"

namespace cleat {
namespace {

// Whether the copy in progress must freeze `cut`. A later one is frozen by a checkpoint.
bool PrecedesCopyTarget(const SnapshotCut& cut, const ReplicaMetadata& metadata) {
  return !cut.IsEmpty() && metadata.copy_target && cut.first_seq < metadata.copy_target->seq;
}

}  // namespace

ByteRange GetTableRepairRange(uint64_t offset) { return GetTableSpan(offset); }

BlockTransfer::BlockTransfer(const ReplicaParts& parts, CheckpointWriter& checkpoints,
                             LayerWriter& layers, DamagedRunRestorer& restorer)
    : context_(parts.context),
      owner_(parts.owner),
      metadata_(parts.metadata),
      records_(parts.records),
      damage_(parts.damage),
      image_(parts.image),
      checkpoints_(checkpoints),
      layers_(layers),
      restorer_(restorer) {}

Task<Result<ImageBlocks>> BlockTransfer::ReadImage(ByteRange range,
                                                   std::optional<Seq> changed_after,
                                                   uint64_t max_read_bytes, DamagePolicy policy,
                                                   Seq min_seq, SnapshotId frozen_id) {
  return owner_.Detach(
      ExportImage(range, changed_after, max_read_bytes, policy, min_seq, frozen_id));
}

Task<Result<ImageBlocks>> BlockTransfer::ExportImage(ByteRange range,
                                                     std::optional<Seq> changed_after,
                                                     uint64_t max_read_bytes, DamagePolicy policy,
                                                     Seq min_seq, SnapshotId frozen_id) {
  const ReplicaMetadata& next = metadata_.GetNext();
  CLEAT_CO_RETURN_IF_ERROR(metadata_.CheckUsable());
  CLEAT_CO_RETURN_IF_ERROR(ValidateChunkRange(range));
  const OperationBarrier::Token token = image_.BeginRead();
  const Layer* layer = next.layers.FindSnapshotAfter(frozen_id);
  const Seq seq = std::max(image_.GetSeq(), min_seq);
  ImageBlocks blocks{.range = WidenToBlocks(range),
                     .checkpoint_seq = seq,
                     .valid_at = std::max(seq, next.image_valid_at)};
  std::shared_ptr<const CheckpointOverlay> overlay = image_.GetApplying();
  if (!overlay || layer != nullptr) overlay = std::make_shared<CheckpointOverlay>();
  if (layer != nullptr) {
    blocks.cut = layer->cut;
    blocks.checkpoint_seq = layer->cut.last_seq;
    blocks.valid_at = layer->cut.first_seq;
  } else if (seq > image_.GetSeq()) {
    if (seq > records_.GetFinalSeq() || next.copy_target) {
      co_return Status(StatusCode::kConflict, "seq {} cannot be checkpointed yet", seq);
    }
    // Y3 also holds for a cut that is not frozen yet.
    const SnapshotId max_id = std::max(frozen_id, next.layers.frozen_id);
    for (blocks.checkpoint_seq = image_.GetSeq(); blocks.checkpoint_seq < seq;
         ++blocks.checkpoint_seq) {
      if (records_.GetLive(blocks.checkpoint_seq + 1)->header.snapshot_id > max_id) break;
    }
    blocks.valid_at = std::max(blocks.checkpoint_seq, next.image_valid_at);
    const auto extended = std::make_shared<CheckpointOverlay>();
    CLEAT_CO_RETURN_IF_ERROR(
        co_await image_.CollectOverlay(blocks.range, blocks.checkpoint_seq, *extended));
    overlay = extended;
  }
  const ChunkView view = layer != nullptr ? image_.MakeLayerView(*layer, {WorkClass::kRepair})
                                          : image_.MakeView(overlay->extents, {WorkClass::kRepair});
  const ReplicaHints hints = next.hints;
  CLEAT_CO_ASSIGN_OR_RETURN(
      ExportedBlocks exported,
      co_await ExportBlocks(view, *overlay, blocks, changed_after, max_read_bytes, policy));
  // A scrub or an import may have changed the origins during the reads.
  exported.blocks.origins = hints.GetOrigins(exported.blocks.range);
  exported.blocks.origins.Add(next.hints.GetOrigins(exported.blocks.range));
  if (!exported.blocks.origins.IsEmpty()) ++unverified_export_count_;
  if (exported.damage.IsEmpty()) co_return std::move(exported.blocks);
  damage_.AddDamage(exported.damage.GetRanges());
  if (policy == DamagePolicy::kMark && (!exported.has_read_error || damage_.AddExportError())) {
    CLEAT_COVER("store_exported_damaged_blocks");
    co_return std::move(exported.blocks);
  }
  co_return Status(StatusCode::kCorruptData, "the block at offset {} is damaged",
                   exported.damage.GetRanges().front().offset);
}

Task<Status> BlockTransfer::BeginCopy(Checkpoint target, Epoch stable_epoch) {
  return owner_.Detach(
      SetCopyTarget(std::move(target), std::min(stable_epoch, metadata_.GetNext().sealed_epoch)));
}

void BlockTransfer::SetCopySourceBytes(uint64_t allocated_bytes) {
  // The layers that are already copied need no more space, and each pass adds at most one chunk.
  for (const Layer& layer : metadata_.GetNext().layers.frozen) {
    const Image& image = image_.GetStack().GetImage(layer.number);
    allocated_bytes -= std::min(allocated_bytes, image.CountUsedBytes());
  }
  copy_source_bytes_ = std::min(allocated_bytes, kChunkBytes);
  UpdateCopyGrowth();
}

void BlockTransfer::UpdateCopyGrowth() {
  const ReplicaMetadata& next = metadata_.GetNext();
  if (metadata_.IsDeleted() || (!next.copy_target && next.floor.seq == 0)) copy_source_bytes_ = 0;
  const uint64_t growth_bytes =
      copy_source_bytes_ -
      std::min(copy_source_bytes_, metadata_.GetDurable().image.allocated_bytes);
  context_.copy_growth_bytes += growth_bytes - std::exchange(copy_growth_bytes_, growth_bytes);
}

Task<Status> BlockTransfer::AbortCopy() { return owner_.Detach(SetCopyTarget(std::nullopt, 0)); }

Floor BlockTransfer::GetPendingPrefix() const {
  Floor result;
  for (const Floor prefix : pending_prefixes_) result = UnitePrefixes(result, prefix);
  return result;
}

Task<Status> BlockTransfer::TrackPendingPrefix(Floor prefix, Task<Status> operation) {
  const auto entry = pending_prefixes_.insert(pending_prefixes_.end(), prefix);
  const Status status = co_await operation;
  pending_prefixes_.erase(entry);
  co_return status;
}

SnapshotTable BlockTransfer::BuildSnapshotTable() const {
  return checkpoints_.BuildSnapshotTable();
}

Task<Status> BlockTransfer::ApplyDeletions(const SnapshotTable& snapshots) {
  if (!layers_.MarkDeletedLayers(snapshots)) return MakeCompletedTask(Status());
  return metadata_.SaveNext(/*is_requested=*/false);
}

Task<Status> BlockTransfer::SetCopyTarget(std::optional<Checkpoint> target, Epoch stable_epoch) {
  ReplicaMetadata& next = metadata_.GetNext();
  const ReplicaImage::Lock lock = co_await image_.AcquireLock();
  CLEAT_CO_RETURN_IF_ERROR(metadata_.CheckUsable());
  if (!target && !next.copy_target) co_return Status();
  if (target && target->seq <= next.checkpoint.seq) {
    co_return Status(StatusCode::kConflict, "checkpoint {} has reached the copy's target {}",
                     next.checkpoint.seq, target->seq);
  }
  // The copy may need the space of these layers.
  if (target) layers_.MarkDeletedLayers(target->request_table.GetSnapshots());
  next.stable_epoch = std::max(next.stable_epoch, stable_epoch);
  next.layers.copy_cut = {};
  next.copy_target = std::move(target);
  next.copy_offset = 0;
  co_return co_await metadata_.SaveNext(/*is_requested=*/true);
}

Task<Status> BlockTransfer::WriteImageBatch(std::vector<ImageBlocks> batch) {
  return StartImport(std::move(batch), ImportFilter::kAll);
}

Task<Status> BlockTransfer::WriteIntactBlocks(std::vector<ImageBlocks> batch) {
  return StartImport(std::move(batch), ImportFilter::kIntact);
}

Task<Status> BlockTransfer::WriteMatchingBlocks(ImageBlocks blocks, SnapshotId id) {
  if (id != 0) return owner_.Detach(layers_.RepairSnapshot(id, std::move(blocks), &restorer_));
  return owner_.Detach(ImportMatchingBlocks(std::move(blocks)));
}

Task<Status> BlockTransfer::WriteHoles(ImageBlocks blocks) {
  return StartImport({std::move(blocks)}, ImportFilter::kHoles);
}

Task<Status> BlockTransfer::RepairSnapshot(SnapshotId id, ImageBlocks blocks) {
  metadata_.GetNext().hints.AddOrigins(blocks.origins, blocks.range.offset);
  return owner_.Detach(layers_.RepairSnapshot(id, std::move(blocks)));
}

Status BlockTransfer::CheckAge(const ImageBlocks& blocks) const {
  const ReplicaMetadata& next = metadata_.GetNext();
  if (!blocks.cut.IsEmpty() && blocks.cut.last_id <= next.layers.frozen_id) {
    return {StatusCode::kConflict, "snapshot {} is frozen already", blocks.cut.last_id};
  }
  const bool needs_target = next.copy_target && !PrecedesCopyTarget(blocks.cut, next);
  const Seq min_seq = needs_target ? next.copy_target->seq : image_.GetSeq();
  if (blocks.checkpoint_seq >= min_seq) return {};
  return {StatusCode::kConflict, "blocks of checkpoint {} are older than seq {}",
          blocks.checkpoint_seq, min_seq};
}

Task<Status> BlockTransfer::StartImport(std::vector<ImageBlocks> batch, ImportFilter filter) {
  Floor prefix;
  for (const ImageBlocks& blocks : batch) {
    prefix = UnitePrefixes(prefix, {blocks.valid_at, blocks.stable_epoch});
  }
  prefix.epoch = std::min(prefix.epoch, metadata_.GetNext().sealed_epoch);
  return owner_.Detach(
      TrackPendingPrefix(prefix, ImportImage(std::move(batch), filter, prefix.epoch)));
}

Task<Status> BlockTransfer::ImportImage(std::vector<ImageBlocks> batch, ImportFilter filter,
                                        Epoch stable_epoch) {
  ReplicaMetadata& next = metadata_.GetNext();
  const bool omits_data = filter == ImportFilter::kHoles;
  const ReplicaImage::Lock lock = co_await image_.AcquireLock();
  CLEAT_CO_RETURN_IF_ERROR(metadata_.CheckUsable());
  std::vector<ImportedRun> runs;
  Seq valid_at = 0;
  DamageScope scope = DamageScope::kOutdatedOrHole;
  for (const ImageBlocks& blocks : batch) {
    CLEAT_CHECK(runs.empty() || runs.back().range.end() <= blocks.range.offset);
    CLEAT_CO_ASSIGN_OR_RETURN(std::vector<ImportedRun> decoded,
                              co_await DecodeBlocks(context_.images.scheduler, blocks));
    CLEAT_CO_RETURN_IF_ERROR(CheckAge(blocks));
    // Also without a run, since an outdated source omits blocks that have changed.
    next.hints.AddOrigins(blocks.origins, blocks.range.offset);
    if (blocks.checkpoint_seq < next.layers.copied_seq) {
      if (next.copy_target) continue;  // A copied layer has later blocks.
      co_return Status(StatusCode::kConflict, "blocks of checkpoint {} are older than a layer",
                       blocks.checkpoint_seq);
    }
    std::ranges::move(decoded, std::back_inserter(runs));
    valid_at = std::max(valid_at, blocks.valid_at);
    scope = std::max(scope, blocks.damage_scope);
  }
  if (omits_data) {
    std::erase_if(runs, [](const ImportedRun& run) { return run.has_data; });
    if (runs.empty() || !image_.GetBlocks().HasContents()) co_return Status();
  }
  co_await restorer_.RestoreLoggedBlocks(runs, valid_at);
  CLEAT_CO_RETURN_IF_ERROR(co_await restorer_.RestoreDamagedRuns(
      runs, filter == ImportFilter::kAll ? std::optional(scope) : std::nullopt));
  if (filter == ImportFilter::kIntact && runs.empty()) co_return Status();
  if (next.copy_target || valid_at > next.image_valid_at) {
    next.stable_epoch = std::max(next.stable_epoch, stable_epoch);
  }
  next.image_valid_at = std::max(next.image_valid_at, valid_at);
  for (LayerList& layers = next.layers; const ImageBlocks& blocks : batch) {
    if (PrecedesCopyTarget(blocks.cut, next) &&
        (layers.copy_cut.IsEmpty() || blocks.cut.last_id < layers.copy_cut.last_id)) {
      layers.copy_cut = blocks.cut;
    }
  }
  if (!runs.empty()) {
    const auto is_repair = [this](const ImportedRun& run) {
      return damage_.GetRanges().Contains(run.range);
    };
    Status status = co_await WriteRuns(runs, omits_data, UpdateMode::kAtomic);
    // A damaged block has no version to keep, and its own slot needs no space.
    if (status.code() == StatusCode::kNoSpace && !next.copy_target &&
        std::ranges::all_of(runs, is_repair)) {
      status = co_await WriteRuns(runs, omits_data, UpdateMode::kInPlace);
    }
    CLEAT_CO_RETURN_IF_ERROR(status);
  }
  for (const ImageBlocks& blocks : batch) {
    if (next.copy_target && filter == ImportFilter::kAll &&
        blocks.range.offset <= next.copy_offset) {
      next.copy_offset = std::max(next.copy_offset, blocks.range.end());
    }
  }
  co_return co_await metadata_.SaveNext(/*is_requested=*/true);
}

Task<Status> BlockTransfer::ImportMatchingBlocks(ImageBlocks blocks) {
  CLEAT_CO_ASSIGN_OR_RETURN(const std::vector<ImportedRun> candidates,
                            co_await DecodeBlocks(context_.images.scheduler, blocks));
  const ReplicaImage::Lock lock = co_await image_.AcquireLock();
  CLEAT_CO_RETURN_IF_ERROR(metadata_.CheckUsable());
  const std::vector<ImportedRun> runs = co_await restorer_.SelectMatchingBlocks(candidates);
  if (runs.empty()) co_return Status();
  CLEAT_COVER("store_repaired_by_checksum");
  CLEAT_CO_RETURN_IF_ERROR(co_await WriteRuns(runs, /*omits_data=*/false, UpdateMode::kInPlace));
  co_return co_await metadata_.SaveNext(/*is_requested=*/true);
}

Task<Status> BlockTransfer::WriteRuns(const std::vector<ImportedRun>& runs, bool omits_data,
                                      UpdateMode mode) {
  ImageUpdate update = image_.MakeUpdate(WorkClass::kRepair);
  RangeSet replaced;
  for (const ImportedRun& run : runs) {
    if (run.has_data || (run.seq > 0 && !omits_data)) update.MarkWritten(run.range);
    if (!run.has_data) update.MarkDiscarded(run.range);
    // A failed update may have left blocks there that the table does not list.
    if (!run.has_data && run.seq > 0 && run.range.length >= kMaxRunBytes) {
      update.FreeAtCommit(run.range);
    }
    if (!run.is_damaged) replaced.Insert(run.range);
  }
  for (const ByteRange range : replaced.GetRanges()) update.MarkReplaced(range);
  Status status = co_await image_.BeginUpdate(update, /*is_requested=*/true);
  if (status.ok()) status = co_await ImportBlocks(runs, update, mode);
  if (status.ok()) status = co_await update.Commit();
  co_return image_.FinishUpdate(update, status, replaced.GetRanges());
}

Task<Status> BlockTransfer::FinishCopy() {
  const ReplicaMetadata& next = metadata_.GetNext();
  const Floor prefix{next.layers.copy_cut.GetCutSeq(), next.stable_epoch};
  return owner_.Detach(TrackPendingPrefix(prefix, InstallCopyTarget()));
}

Task<Status> BlockTransfer::InstallCopyTarget() {
  ReplicaMetadata& next = metadata_.GetNext();
  const ReplicaImage::Lock lock = co_await image_.AcquireLock();
  CLEAT_CO_RETURN_IF_ERROR(metadata_.CheckUsable());
  if (!next.copy_target) co_return Status(StatusCode::kConflict, "no copy is in progress");
  if (const SnapshotCut cut = next.layers.copy_cut; !cut.IsEmpty()) {
    CLEAT_COVER("store_copied_layer");
    CLEAT_CO_RETURN_IF_ERROR(co_await layers_.ApplyCut(cut));
    next.layers.copied_seq = cut.first_seq;
    next.layers.copy_cut = {};
    next.copy_offset = 0;
    co_return co_await metadata_.SaveNext(/*is_requested=*/true);
  }
  auto table_file = co_await checkpoints_.StoreRequestTable(*next.copy_target);
  next.copy_offset = 0;
  co_return co_await checkpoints_.InstallCheckpoint(*std::exchange(next.copy_target, {}),
                                                    std::move(table_file),
                                                    /*is_requested=*/true);
}

}  // namespace cleat
