// Changes to the image. Each is bracketed by two metadata entries: the first announces it, so that
// recovery knows what may be torn, and the second records the result.

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/test_hooks.h"
#include "base/tuning.h"
#include "store/replica/local_replica.h"
#include "store/transfer/block_encoding.h"

namespace cleat {
namespace {

// Returns the blocks of `damage` that `overlay` changes.
std::vector<ByteRange> ListOverwrittenRanges(const ExtentMap& overlay, const RangeSet& damage) {
  std::vector<ByteRange> ranges;
  for (const ByteRange range : damage.GetRanges()) {
    for (const Extent& extent : overlay.FindAll(range)) {
      ranges.push_back(WidenToBlocks(extent.range));
    }
  }
  return ranges;
}

}  // namespace

Task<LocalReplica::ImageLock> LocalReplica::LockImage() {
  while (is_image_locked_) {
    const CheckpointScheduler::Urgency urgency = context_.scheduler.SuspendPacing();
    co_await changed_.Wait();
  }
  is_image_locked_ = true;
  co_return ImageLock(this, [self = shared_from_this()](void*) {
    self->is_image_locked_ = false;
    self->changed_.NotifyAll();
  });
}

void LocalReplica::SetStableSeq(Seq seq) {
  stable_epoch_ = next_.sealed_epoch;
  records_.SetStableSeq(seq);
  context_.scheduler.Update(shared_from_this());
  ScheduleSpill();
}

void LocalReplica::SetRetainedSeq(Seq seq) {
  if (std::exchange(retained_seq_, seq) != seq) context_.scheduler.Update(shared_from_this());
}

void LocalReplica::OverrideRetention() {
  required_seq_ = records_.GetFinalSeq();
  context_.scheduler.Update(shared_from_this());
}

void LocalReplica::RequireDiscards() {
  required_seq_ = std::max(required_seq_, std::min(GetLastDiscardSeq(), records_.GetFinalSeq()));
  context_.scheduler.Update(shared_from_this());
}

Seq LocalReplica::GetCheckpointLimit() const {
  return std::min(records_.GetFinalSeq(),
                  std::max({retained_seq_, required_seq_, next_.applying_seq, next_.image_valid_at,
                            next_.overflow_seq}));
}

CheckpointSource::Need LocalReplica::GetCheckpointNeed() const {
  const Seq checkpoint_seq = durable_.checkpoint.seq;
  if (is_deleted_ || is_retired_ || next_.copy_target || next_.floor.seq > durable_.floor.seq ||
      records_.GetFinalSeq() <= checkpoint_seq) {
    return Need::kNone;
  }
  if (GetCheckpointLimit() <= checkpoint_seq) return Need::kRetained;
  const bool is_awaited =
      checkpoint_seq < std::max({required_seq_, next_.image_valid_at, next_.overflow_seq});
  return is_awaited ? Need::kUrgent : Need::kEventual;
}

Task<Result<Checkpoint>> LocalReplica::CheckpointThrough(Seq last_seq) {
  return Detach(WaitForCheckpoint(last_seq));
}

Task<Result<Checkpoint>> LocalReplica::WaitForCheckpoint(Seq last_seq) {
  const Seq seq = std::min(last_seq, records_.GetFinalSeq());
  const uint64_t failed_count = failed_checkpoint_count_;
  if (!next_.copy_target) {
    required_seq_ = std::clamp(required_seq_, seq, records_.GetFinalSeq());
    context_.scheduler.Update(shared_from_this());
  }
  while (CheckUsable().ok() && durable_.checkpoint.seq < std::min(seq, records_.GetFinalSeq()) &&
         !next_.copy_target && required_seq_ >= seq && failed_checkpoint_count_ == failed_count) {
    co_await changed_.Wait();
  }
  CLEAT_CO_RETURN_IF_ERROR(CheckUsable());
  co_return durable_.checkpoint;
}

bool LocalReplica::ShouldMergeGenerations() const {
  constexpr size_t kMaxGenerationChanges = 32;
  return context_.metadata_charge > context_.log.GetLimits().GetMaxMetadataCharge() / 2 &&
         image_.GetSummary().CountGenerationChanges() > kMaxGenerationChanges;
}

Task<Status> LocalReplica::RunCheckpoint(uint64_t max_charge, bool is_retry) {
  const ImageLock lock = co_await LockImage();
  if (!CheckUsable().ok() || GetCheckpointNeed() < Need::kEventual) co_return Status();
  ImageUpdate update(image_, reads_, WorkClass::kCheckpoint);
  // The log is freed only at the end. A retry may need the disk space for its writes.
  update.AllowDeferredPunches([&log = context_.log, is_retry] {
    return !is_retry && log.GetLiveBytes() > log.GetLimits().admission_limit_bytes / 4;
  });
  if (!is_retry && ShouldMergeGenerations()) update.MarkTableRewritten();
  auto overlay = std::make_shared<CheckpointOverlay>();
  // An interrupted checkpoint is repeated whole: a shorter one could read a block that it tore.
  const Seq min_seq = std::max(next_.applying_seq, is_retry ? GetLastDiscardSeq() : 0);
  // A digest has cleared the damage, so a later record may overwrite the unreadable block.
  if (!update_errors_.IsEmpty() && state_.damage.IsEmpty()) max_charge = UINT64_MAX;
  Checkpoint checkpoint = co_await CollectRecords(max_charge, min_seq, *overlay, update);
  // A floor that was raised meanwhile releases the other records.
  if (next_.floor.seq != 0 && checkpoint.seq > next_.applying_seq) co_return Status();
  next_.stable_epoch = std::max(next_.stable_epoch, stable_epoch_);
  Status status;
  if (!overlay->extents.IsEmpty()) {
    applying_ = overlay;
    next_.applying_seq = std::max(next_.applying_seq, checkpoint.seq);
    status = co_await BeginUpdate(update, /*is_requested=*/false);
    // A damaged record becomes damaged blocks, which can be repaired.
    const ChunkView view = MakeView(overlay->extents, {WorkClass::kCheckpoint});
    if (status.ok())
      status = co_await ApplyOverlay(view, update, context_.scheduler.GetSubmissionLock());
    if (status.ok()) status = co_await update.Commit();
    if (status.ok()) co_await context_.scheduler.WaitForRound();
    status = FinishUpdate(update, status, ListOverwrittenRanges(overlay->extents, state_.damage));
  }
  overlay.reset();  // Otherwise it would keep the records, and then free them all in one slice.
  if (status.ok()) {
    auto table_file = co_await StoreRequestTable(checkpoint);
    if (next_.unfreed.range.empty()) next_.unfreed.changed_after = next_.checkpoint.seq;
    next_.unfreed.range = EncloseRanges(next_.unfreed.range, update.GetDeferredRange());
    next_freeing_range_ = EncloseRanges(next_freeing_range_, update.GetDeferredRange());
    status = co_await InstallCheckpoint(std::move(checkpoint), std::move(table_file),
                                        /*is_requested=*/false);
  }
  if (status.ok() || !CheckUsable().ok()) co_return Status();
  if (failed_checkpoint_count_++ == 0) {
    spdlog::warn("the checkpoint of chunk {} will be retried: {}", durable_.chunk, status);
  }
  co_return status;
}

Task<Checkpoint> LocalReplica::CollectRecords(uint64_t max_charge, Seq min_seq,
                                              CheckpointOverlay& overlay, ImageUpdate& update) {
  Checkpoint checkpoint = next_.checkpoint;
  const Seq limit_seq = GetCheckpointLimit();
  // Records in files arrive faster than a small log could pass them on.
  if (next_.overflow_seq != 0) max_charge = std::max(max_charge, kMaxRequestBytes);
  for (uint64_t charge = 0; checkpoint.seq < std::min(limit_seq, records_.GetFinalSeq()) &&
                            (charge < max_charge || checkpoint.seq < min_seq);) {
    if (checkpoint.seq % kPrefetchedRecordCount == 0) records_.PrefetchAfter(checkpoint.seq);
    const std::shared_ptr<LoggedRecord> record = records_.GetLive(++checkpoint.seq);
    CLEAT_CHECK(record != nullptr);  // P3: only a partial replica lacks a final record.
    const RecordHeader& header = record->header;
    checkpoint.request_table.Apply(header);
    overlay.Insert(record);
    if (header.type == RecordType::kWrite) update.MarkWritten(header.range);
    if (header.type == RecordType::kDiscard) update.MarkDiscarded(header.range);
    charge += record->GetCharge(context_.log) + record->GetOverflowCharge();
    if (checkpoint.seq % kItemsPerSlice == 0) co_await update.WaitForSlice();
  }
  co_return checkpoint;
}

Task<Status> LocalReplica::BeginUpdate(ImageUpdate& update, bool is_requested) {
  next_.is_updating_image = true;
  image_.CountUpdate();
  next_.image = image_.GetSummary();
  CLEAT_CO_RETURN_IF_ERROR(co_await SaveMetadata(is_requested));
  co_await reads_.WaitForEarlierOperations();
  CLEAT_CO_RETURN_IF_ERROR(CheckUsable());
  const Task<Status> begun = update.Begin();
  // Paced checkpoints may hold the table pages that a copy needs.
  CheckpointScheduler::Urgency urgency;
  if (is_requested && !begun.IsDone()) urgency = context_.scheduler.SuspendPacing();
  co_return co_await begun;
}

// `status` is the result of the changes and of their Commit. The caller saves the metadata.
Status LocalReplica::FinishUpdate(ImageUpdate& update, const Status& status,
                                  std::span<const ByteRange> written) {
  ReplaceDamage(status.ok() ? written : written.first(0), update.GetDamage().GetRanges());
  if (!update.HasReadError()) update_errors_ = {};
  if (status.ok()) {
    next_.image = image_.GetSummary();
    next_.is_updating_image = false;
    return status;
  }
  update.Abort();
  // No repair has helped, and the records would fill the log that all replicas share.
  const bool blocks_checkpoints = (applying_ || next_.copy_target) && !is_retired_;
  if (update.HasReadError() && blocks_checkpoints) {
    const bool may_be_bad_sector = image_.TrackBadSectors();
    if (update_errors_.AddError(context_.images.clock.Now()) && !may_be_bad_sector) Retire(status);
  }
  if (!IsRetryable(status) && !is_deleted_) context_.log.Fail(status);
  CLEAT_RETURN_IF_ERROR(CheckUsable());
  return status;
}

Task<Status> LocalReplica::InstallCheckpoint(Checkpoint checkpoint,
                                             std::shared_ptr<OverflowFile> table_file,
                                             bool is_requested) {
  const Seq seq = checkpoint.seq;
  next_.checkpoint = std::move(checkpoint);
  if (seq >= next_.floor.seq || CLEAT_MUTATION("any_copy_clears_floor")) next_.floor = {};
  if (seq >= next_.overflow_seq) next_.overflow_seq = 0;
  next_.has_request_table_file = table_file != nullptr;
  const auto old_file = std::exchange(request_table_file_, std::move(table_file));
  CLEAT_CO_RETURN_IF_ERROR(co_await SaveMetadata(is_requested));
  if (old_file) old_file->Release();
  if (applying_) {
    // Only a copy's target can be below it.
    auto rest = std::make_shared<CheckpointOverlay>();
    for (Seq next_seq = seq + 1; next_seq <= next_.applying_seq; ++next_seq) {
      if (const auto record = records_.GetLive(next_seq)) rest->Insert(record);
    }
    applying_ = rest->extents.IsEmpty() ? nullptr : std::move(rest);
  }
  co_await reads_.WaitForEarlierOperations();
  do {
    co_await image_.GetScheduler().WaitForSlice(WorkClass::kCheckpoint);
  } while (records_.DropCheckpointed(seq, kItemsPerSlice));
  co_return Status();
}

void LocalReplica::ScheduleFreeing() {
  if (durable_.unfreed.range.empty() || is_retired_ || std::exchange(is_freeing_, true)) return;
  std::ignore = Detach(RunFreeing());
}

Task<Status> LocalReplica::RunFreeing() {
  while (CheckUsable().ok() && !is_retired_ && !next_.unfreed.range.empty()) {
    co_await image_.GetScheduler().WaitForSlice(WorkClass::kRepair);
    if (!(co_await FreeNextBlocks()).ok()) co_await Sleep(image_.GetClock(), kDiskRetryDelay);
  }
  is_freeing_ = false;
  co_return Status();
}

Task<Status> LocalReplica::FreeNextBlocks() {
  const ImageLock lock = co_await LockImage();
  ImageUpdate update(image_, reads_, WorkClass::kRepair);
  Status status = co_await BeginUpdate(update, /*is_requested=*/false);
  if (freeing_range_.empty()) {
    freeing_range_ = next_.unfreed.range;
    next_freeing_range_ = {};
  }
  ByteRange rest = freeing_range_;
  TaskWindow loads;
  for (uint64_t block_count = 0;
       status.ok() && !rest.empty() && block_count < kMaxBlocksPerPunch;) {
    const uint64_t index = rest.offset / kTablePageSpanBytes;
    rest = ByteRange::FromBounds((index + 1) * kTablePageSpanBytes, rest.end());
    if (!image_.IsMapped(index)) continue;
    block_count += kTablePageSpanBytes / kBlockBytes;
    co_await update.Schedule(loads, kBlockBytes, [&] {
      return update.FreeUnusedSlots(index, next_.unfreed.changed_after);
    });
  }
  if (status.ok()) status = co_await loads.Drain();
  if (status.ok()) status = co_await update.Commit();
  // Otherwise a power loss could undo punches that the metadata no longer lists.
  if (status.ok()) status = co_await update.Sync();
  CLEAT_CO_RETURN_IF_ERROR(FinishUpdate(update, status, {}));
  freeing_range_ = rest;
  next_.unfreed.range = EncloseRanges(rest, next_freeing_range_);
  co_return co_await SaveMetadata(/*is_requested=*/false);
}

Task<Status> LocalReplica::UpgradeNextPages() {
  const ImageLock lock = co_await LockImage();
  if (!NeedsImageUpgrade()) co_return Status();
  ImageUpdate update(image_, reads_, WorkClass::kRepair);
  Status status = co_await BeginUpdate(update, /*is_requested=*/false);
  if (status.ok()) status = co_await update.UpgradeNextPages();
  if (status.ok()) status = co_await update.Commit();
  CLEAT_CO_RETURN_IF_ERROR(FinishUpdate(update, status, {}));
  co_return co_await SaveMetadata(/*is_requested=*/false);
}

Task<Status> LocalReplica::BeginCopy(Checkpoint target) {
  return Detach(SetCopyTarget(std::move(target)));
}

void LocalReplica::SetCopySourceBytes(uint64_t allocated_bytes) {
  copy_source_bytes_ = std::min(allocated_bytes, kChunkBytes);
  UpdateContextTotals();
}

Task<Status> LocalReplica::AbortCopy() { return Detach(SetCopyTarget(std::nullopt)); }

Task<Status> LocalReplica::SetCopyTarget(std::optional<Checkpoint> target) {
  const ImageLock lock = co_await LockImage();
  CLEAT_CO_RETURN_IF_ERROR(CheckUsable());
  if (!target && !next_.copy_target) co_return Status();
  if (target && target->seq <= next_.checkpoint.seq) {
    co_return Status(StatusCode::kConflict, "checkpoint {} has reached the copy's target {}",
                     next_.checkpoint.seq, target->seq);
  }
  next_.copy_target = std::move(target);
  next_.copy_offset = 0;
  co_return co_await SaveMetadata(/*is_requested=*/true);
}

Task<Status> LocalReplica::WriteImageBatch(std::vector<ImageBlocks> batch) {
  return Detach(ImportImage(std::move(batch), ImportFilter::kAll));
}

Task<Status> LocalReplica::WriteIntactBlocks(std::vector<ImageBlocks> batch) {
  return Detach(ImportImage(std::move(batch), ImportFilter::kIntact));
}

Task<Status> LocalReplica::WriteHoles(ImageBlocks blocks) {
  return Detach(ImportImage({std::move(blocks)}, ImportFilter::kHoles));
}

Task<Status> LocalReplica::ImportImage(std::vector<ImageBlocks> batch, ImportFilter filter) {
  const bool omits_data = filter == ImportFilter::kHoles;
  const ImageLock lock = co_await LockImage();
  CLEAT_CO_RETURN_IF_ERROR(CheckUsable());
  std::vector<ImportedRun> runs;
  Seq valid_at = 0;
  DamageScope scope = DamageScope::kOutdatedOrHole;
  for (const ImageBlocks& blocks : batch) {
    CLEAT_CHECK(runs.empty() || runs.back().range.end() <= blocks.range.offset);
    CLEAT_CO_ASSIGN_OR_RETURN(std::vector<ImportedRun> decoded,
                              co_await DecodeBlocks(image_.GetScheduler(), blocks));
    const Seq min_seq = next_.copy_target ? next_.copy_target->seq : GetImageSeq();
    if (blocks.checkpoint_seq < min_seq) {
      co_return Status(StatusCode::kConflict, "blocks of checkpoint {} are older than seq {}",
                       blocks.checkpoint_seq, min_seq);
    }
    std::ranges::move(decoded, std::back_inserter(runs));
    valid_at = std::max(valid_at, blocks.valid_at);
    scope = std::max(scope, blocks.damage_scope);
  }
  if (omits_data) {
    std::erase_if(runs, [](const ImportedRun& run) { return run.has_data; });
    if (runs.empty() || !image_.HasContents()) co_return Status();
  }
  co_await RestoreLoggedBlocks(runs, valid_at);
  CLEAT_CO_RETURN_IF_ERROR(co_await RestoreDamagedRuns(
      runs, filter == ImportFilter::kAll ? std::optional(scope) : std::nullopt));
  if (filter == ImportFilter::kIntact && runs.empty()) co_return Status();
  next_.image_valid_at = std::max(next_.image_valid_at, valid_at);
  if (!runs.empty()) {
    const auto is_repair = [this](const ImportedRun& run) {
      return state_.damage.Contains(run.range);
    };
    Status status = co_await WriteRuns(runs, omits_data, UpdateMode::kAtomic);
    // A damaged block has no version to keep, and its own slot needs no space.
    if (status.code() == StatusCode::kNoSpace && !next_.copy_target &&
        std::ranges::all_of(runs, is_repair)) {
      status = co_await WriteRuns(runs, omits_data, UpdateMode::kInPlace);
    }
    CLEAT_CO_RETURN_IF_ERROR(status);
  }
  for (const ImageBlocks& blocks : batch) {
    if (next_.copy_target && filter == ImportFilter::kAll &&
        blocks.range.offset <= next_.copy_offset) {
      next_.copy_offset = std::max(next_.copy_offset, blocks.range.end());
    }
  }
  co_return co_await SaveMetadata(/*is_requested=*/true);
}

Task<Status> LocalReplica::WriteRuns(const std::vector<ImportedRun>& runs, bool omits_data,
                                     UpdateMode mode) {
  ImageUpdate update(image_, reads_, WorkClass::kRepair);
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
  Status status = co_await BeginUpdate(update, /*is_requested=*/true);
  if (status.ok()) status = co_await ImportBlocks(runs, update, mode);
  if (status.ok()) status = co_await update.Commit();
  co_return FinishUpdate(update, status, replaced.GetRanges());
}

Task<Status> LocalReplica::FinishCopy() { return Detach(InstallCopyTarget()); }

Task<Status> LocalReplica::InstallCopyTarget() {
  const ImageLock lock = co_await LockImage();
  CLEAT_CO_RETURN_IF_ERROR(CheckUsable());
  if (!next_.copy_target) co_return Status(StatusCode::kConflict, "no copy is in progress");
  auto table_file = co_await StoreRequestTable(*next_.copy_target);
  next_.copy_offset = 0;
  next_.stable_epoch = next_.sealed_epoch;
  co_return co_await InstallCheckpoint(*std::exchange(next_.copy_target, {}), std::move(table_file),
                                       /*is_requested=*/true);
}

}  // namespace cleat
