#include "store/checkpoint/checkpoint_writer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/blocks.h"
#include "base/test_hooks.h"
#include "base/tuning.h"
#include "store/checkpoint/overlay_application.h"
#include "store/damage_tracker.h"
#include "store/replica/metadata_writer.h"
#include "store/replica/overflow_creation.h"
#include "store/replica/record_index.h"
#include "store/replica/replica_context.h"
#include "store/replica/replica_image.h"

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

// Otherwise a full cache would evict these, which are the oldest, just before they are written.
Task<> RenewCachedPayloads(const ExtentMap& overlay, Log& log, ImageUpdate& update) {
  size_t extent_count = 0;
  for (const Extent* extent = overlay.FindNext(0); extent != nullptr;
       extent = overlay.FindNext(extent->range.end())) {
    if (extent->record->entry) log.RenewCachedPayload(*extent->record->entry);
    if (++extent_count % kItemsPerSlice == 0) co_await update.WaitForSlice();
  }
}

// Other checkpoints share the free space.
uint64_t ChooseStepBlockCount(Disk& disk) {
  constexpr uint64_t kMinStepBlockCount = 64;
  const Result<DiskSpace> space = disk.GetSpace();
  return std::max(kMinStepBlockCount, space.ok() ? space->available_bytes / kBlockBytes / 4 : 0);
}

}  // namespace

CheckpointWriter::CheckpointWriter(const ReplicaParts& parts, SlotReclaimer& reclaimer,
                                   LayerWriter& layers)
    : context_(parts.context),
      metadata_(parts.metadata),
      records_(parts.records),
      damage_(parts.damage),
      image_(parts.image),
      reclaimer_(reclaimer),
      layers_(layers) {}

SnapshotCut CheckpointWriter::FindNextCut() const {
  const ReplicaMetadata& next = metadata_.GetNext();
  const Seq seq = next.checkpoint.seq;
  if (seq >= records_.GetFinalSeq()) return {};
  const SnapshotId id = records_.GetLive(seq + 1)->header.snapshot_id;
  if (id <= next.layers.frozen_id) return {};
  return {next.layers.frozen_id + 1, id, seq, seq};
}

SnapshotTable CheckpointWriter::BuildSnapshotTable() const {
  SnapshotTable snapshots = metadata_.GetNext().checkpoint.request_table.GetSnapshots();
  snapshots.Merge(records_.GetFinalDeletions());
  return snapshots;
}

void CheckpointWriter::ApplyDeletions() {
  if (!layers_.MarkDeletedLayers(BuildSnapshotTable())) return;
  CLEAT_COVER("store_deleted_layer_before_checkpoint");
  std::ignore = metadata_.SaveNext(/*is_requested=*/false);
}

void CheckpointWriter::SkipDeletedCuts() {
  ReplicaMetadata& next = metadata_.GetNext();
  if (records_.GetLastDeletionSeq() <= next.checkpoint.seq) return;
  const SnapshotTable snapshots = BuildSnapshotTable();
  const std::vector<SnapshotIdRange> live_ids = snapshots.ListLiveIds();
  SnapshotId& frozen_id = next.layers.frozen_id;
  const auto live = std::ranges::upper_bound(live_ids, frozen_id, {}, &SnapshotIdRange::last);
  frozen_id =
      std::max(frozen_id, live == live_ids.end() ? snapshots.GetLatestId() : live->first - 1);
}

bool CheckpointWriter::ShouldMergeGenerations() const {
  constexpr size_t kMaxGenerationChanges = 32;
  return context_.metadata_charge > context_.log.GetLimits().GetMaxMetadataCharge() / 2 &&
         image_.GetBlocks().GetSummary().CountGenerationChanges() > kMaxGenerationChanges;
}

Task<Status> CheckpointWriter::WriteCheckpoint(Seq limit_seq, uint64_t max_charge, bool is_retry) {
  ReplicaMetadata& next = metadata_.GetNext();
  CLEAT_CHECK(limit_seq <= records_.GetFinalSeq() && !next.copy_target);
  image_.UpdateChangeTracking();
  SkipDeletedCuts();
  if (const SnapshotCut cut = FindNextCut(); !cut.IsEmpty()) {
    CLEAT_CO_RETURN_IF_ERROR(co_await layers_.ApplyCut(cut));
    ApplyDeletions();  // Of this snapshot, if its marker has become final meanwhile.
    SkipDeletedCuts();
  }
  ImageUpdate update = image_.MakeUpdate(WorkClass::kCheckpoint);
  // The log is freed only at the end. A retry may need the disk space for its writes.
  update.AllowDeferredPunches([&log = context_.log, is_retry] {
    return !is_retry && log.GetLiveBytes() > log.GetLimits().admission_limit_bytes / 4;
  });
  if (!is_retry && ShouldMergeGenerations()) update.MarkTableRewritten();
  auto overlay = std::make_shared<CheckpointOverlay>();
  // An interrupted checkpoint is repeated whole: a shorter one could read a block that it tore.
  const Seq min_seq = std::max(next.applying_seq, is_retry ? records_.GetLastDiscardSeq() : 0);
  // A digest has cleared the damage, so a later record may overwrite the unreadable block.
  if (image_.HasUpdateErrors() && damage_.GetRanges().IsEmpty()) max_charge = UINT64_MAX;
  Checkpoint checkpoint = co_await CollectRecords(max_charge, min_seq, limit_seq, *overlay, update);
  // A floor that was raised meanwhile releases the other records.
  if (next.floor.seq != 0 && checkpoint.seq > next.applying_seq) co_return Status();
  next.stable_epoch = std::max(next.stable_epoch, stable_epoch_);
  Status status;
  if (!overlay->extents.IsEmpty()) {
    image_.SetApplying(overlay, checkpoint.seq);
    status = co_await UpdateImage(overlay->extents, update, is_retry);
  }
  if (status.ok()) {
    auto table_file = co_await StoreRequestTable(checkpoint);
    reclaimer_.AddDeferredRange(update.GetDeferredRange());
    status = co_await InstallCheckpoint(std::move(checkpoint), std::move(table_file),
                                        /*is_requested=*/false);
  }
  // Its destructor would free all records in one slice.
  while (overlay.use_count() == 1 && !overlay->extents.IsEmpty()) {
    overlay->extents.PrefetchAfter(0);
    overlay->extents.EraseFirst(kItemsPerSlice);
    if (!overlay->extents.IsEmpty()) co_await update.WaitForSlice();
  }
  co_return status;
}

// A partly covered block has two slots until the commit. So a retry commits in steps that fit the
// free space, and each step frees the slots that the next one takes.
Task<Status> CheckpointWriter::UpdateImage(const ExtentMap& overlay, ImageUpdate& update,
                                           bool is_retry) {
  for (uint64_t offset = 0; offset < kChunkBytes;) {
    Status status = co_await image_.BeginUpdate(update, /*is_requested=*/false);
    co_await update.WaitForSlice();  // One log write resumes all checkpoints of a round.
    if (offset == 0 && context_.log.IsCacheNearlyFull())
      co_await RenewCachedPayloads(overlay, context_.log, update);
    // A damaged record becomes damaged blocks, which can be repaired.
    const ChunkView view = image_.MakeView(overlay, {WorkClass::kCheckpoint});
    if (status.ok()) {
      const uint64_t block_count =
          is_retry ? ChooseStepBlockCount(context_.images.disk) : UINT64_MAX;
      const Result<uint64_t> end = co_await ApplyOverlay(
          view, update, context_.scheduler.GetSubmissionLock(), offset, block_count);
      status = end.status();
      if (end.ok()) offset = *end;
    }
    if (status.ok()) status = co_await update.Commit();
    if (status.ok()) co_await context_.scheduler.WaitForRound();
    std::vector<ByteRange> written;
    if (offset == kChunkBytes) written = ListOverwrittenRanges(overlay, damage_.GetRanges());
    CLEAT_CO_RETURN_IF_ERROR(image_.FinishUpdate(update, status, written));
  }
  co_return Status();
}

Task<Checkpoint> CheckpointWriter::CollectRecords(uint64_t max_charge, Seq min_seq, Seq limit_seq,
                                                  CheckpointOverlay& overlay, ImageUpdate& update) {
  const ReplicaMetadata& next = metadata_.GetNext();
  Checkpoint checkpoint = next.checkpoint;
  // Records in files arrive faster than a small log could pass them on.
  if (next.overflow_seq != 0) max_charge = std::max(max_charge, kMaxRequestBytes);
  for (uint64_t charge = 0; checkpoint.seq < std::min(limit_seq, records_.GetFinalSeq()) &&
                            (charge < max_charge || checkpoint.seq < min_seq);) {
    if (checkpoint.seq % kPrefetchedRecordCount == 0) records_.PrefetchAfter(checkpoint.seq);
    const std::shared_ptr<LoggedRecord> record = records_.GetLive(checkpoint.seq + 1);
    CLEAT_CHECK(record != nullptr);  // P3: only a partial replica lacks a final record.
    const RecordHeader& header = record->header;
    if (header.snapshot_id > next.layers.frozen_id) break;  // Y1
    ++checkpoint.seq;
    checkpoint.request_table.Apply(header);
    // A copied layer has the earlier ones. In the head, their low seq would hide them from copies.
    if (header.seq > next.layers.copied_seq) {
      overlay.Insert(record);
      if (header.type == RecordType::kWrite) update.MarkWritten(header.range);
      if (header.type == RecordType::kDiscard) update.MarkDiscarded(header.range);
    }
    charge += record->GetCharge(context_.log) + record->GetOverflowCharge();
    if (checkpoint.seq % kItemsPerSlice == 0) co_await update.WaitForSlice();
  }
  co_return checkpoint;
}

Task<Status> CheckpointWriter::InstallCheckpoint(Checkpoint checkpoint,
                                                 std::shared_ptr<OverflowFile> table_file,
                                                 bool is_requested) {
  ReplicaMetadata& next = metadata_.GetNext();
  CLEAT_CHECK(image_.IsLocked());
  const Seq seq = checkpoint.seq;
  next.checkpoint = std::move(checkpoint);
  // A copy omits the cuts of deleted snapshots.
  next.layers.frozen_id =
      std::max(next.layers.frozen_id, next.checkpoint.request_table.GetSnapshots().GetLatestId());
  if (!next.layers.frozen.empty()) layers_.MarkDeletedLayers(BuildSnapshotTable());
  if (seq >= next.floor.seq || CLEAT_MUTATION("any_copy_clears_floor")) next.floor = {};
  if (seq >= next.overflow_seq) next.overflow_seq = 0;
  CLEAT_CO_RETURN_IF_ERROR(co_await SaveWithRequestTable(std::move(table_file), is_requested));
  image_.RebuildApplying();
  co_await image_.WaitForEarlierReads();
  do {
    co_await context_.images.scheduler.WaitForSlice(WorkClass::kCheckpoint);
  } while (records_.DropCheckpointed(seq, kItemsPerSlice));
  co_return Status();
}

Task<Status> CheckpointWriter::SaveWithRequestTable(std::shared_ptr<OverflowFile> table_file,
                                                    bool is_requested) {
  metadata_.GetNext().has_request_table_file = table_file != nullptr;
  const auto old_file = std::exchange(request_table_file_, std::move(table_file));
  CLEAT_CO_RETURN_IF_ERROR(co_await metadata_.SaveNext(is_requested));
  if (old_file) old_file->Release();
  co_return Status();
}

Task<Status> CheckpointWriter::ScrubRequestTable() {
  const std::shared_ptr<OverflowFile> file = request_table_file_;
  if (!file) co_return Status();
  const Status status = co_await file->Verify();
  if (status.ok()) co_return status;
  const ReplicaImage::Lock lock = co_await image_.AcquireLock();
  if (file != request_table_file_ || !metadata_.CheckUsable().ok()) co_return Status();
  CLEAT_COVER("store_repaired_request_table");
  spdlog::warn("the request table of chunk {} is rewritten: {}", metadata_.GetChunk(), status);
  auto table_file = co_await StoreRequestTable(metadata_.GetNext().checkpoint);
  co_return co_await SaveWithRequestTable(std::move(table_file), /*is_requested=*/false);
}

// The table is the payload of a record of epoch zero, which is never live.
Task<std::shared_ptr<OverflowFile>> CheckpointWriter::StoreRequestTable(
    const Checkpoint& checkpoint) {
  constexpr size_t kMaxSmallTableBytes = 64;
  if (context_.metadata_charge <= context_.log.GetLimits().GetMaxMetadataCharge() / 4 ||
      CountEncodedBytes(checkpoint.request_table) <= kMaxSmallTableBytes) {
    co_return nullptr;
  }
  const Buffer payload = Buffer::CopyFrom(checkpoint.request_table.Encode());
  const RecordHeader header{.chunk = metadata_.GetChunk(),
                            .seq = checkpoint.seq,
                            .range = {0, payload.size()},
                            .request_id = metadata_.GetImageId(),
                            .type = RecordType::kWrite};
  const auto file =
      co_await CreateOverflowFile(context_, metadata_, std::vector<Record>(1, {header, payload}));
  co_return file.ok() ? *file : nullptr;
}

Task<> CheckpointWriter::RecoverRequestTable(LoggedRecord record) {
  const ReplicaMetadata& durable = metadata_.GetDurable();
  const RecordHeader& header = record.header;
  if (!durable.has_request_table_file || request_table_file_ ||
      header.seq != durable.checkpoint.seq || header.request_id != metadata_.GetImageId()) {
    co_return record.Release(context_.log);
  }
  const Result<Buffer> payload = co_await record.ReadPayload(context_.log, header.range);
  const auto table = payload.ok() ? RequestTable::Decode(payload->view()) : std::nullopt;
  if (!table) co_return;
  metadata_.SetRecoveredRequestTable(*table);
  request_table_file_ = record.overflow_file;
}

void CheckpointWriter::ReleaseRequestTableFile() {
  if (request_table_file_) std::exchange(request_table_file_, nullptr)->Release();
}

}  // namespace cleat
