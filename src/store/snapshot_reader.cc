#include "store/snapshot_reader.h"

#include <algorithm>

#include "base/blocks.h"
#include "base/test_hooks.h"
#include "store/checkpointer.h"
#include "store/damage_tracker.h"
#include "store/replica/metadata_writer.h"
#include "store/replica/replica_image.h"
#include "store/transfer/block_digest.h"

namespace cleat {
namespace {

constexpr size_t kMaxListedRuns = 8192;
constexpr uint64_t kMaxListedDataBytes = kMaxListedRuns * kBlockBytes;
// A read without the layer scans the replica's records, so it first waits this long for the layer.
constexpr Duration kMaxCutWait = 100ms;

void AppendChange(std::vector<SnapshotChanges::Run>& runs, const BlockRun& run) {
  if (!runs.empty() && runs.back().range.end() == run.range.offset &&
      runs.back().has_data == run.has_data) {
    runs.back().range.length += run.range.length;
  } else {
    runs.push_back({run.range, run.has_data});
  }
}

Status ValidateScan(SnapshotId id, SnapshotId base_id, ByteRange range) {
  if (base_id < id) return ValidateChunkRange(range);
  return {StatusCode::kInvalidArgument, "base snapshot {} is not older than snapshot {}", base_id,
          id};
}

// Appends the runs of `changes.range`.
Task<Status> ScanImage(Image& image, ChangeFilter filter, SnapshotChanges& changes) {
  const TablePages pinned_pages = co_await image.ReloadTablePages(changes.range);
  for (uint64_t offset = changes.range.offset; offset < changes.range.end();
       offset = GetTableSpan(offset).end()) {
    if (!image.IsSpanMapped(offset)) continue;
    CLEAT_CO_ASSIGN_OR_RETURN(
        const std::vector<BlockRun> runs,
        co_await image.ListChangedRuns(changes.range.Intersect(GetTableSpan(offset)), filter));
    for (const BlockRun& run : runs) AppendChange(changes.runs, run);
  }
  co_return Status();
}

// Returns the start of `below`, after the records of `view` from `first_seq` on.
SnapshotChanges OverlayChanges(const SnapshotChanges& below, const ChunkView& view, Seq first_seq,
                               bool includes_holes) {
  SnapshotChanges changes{below.range};
  auto lower = below.runs.begin();
  uint64_t offset = below.range.offset;
  for (size_t run_count = 0; offset < below.range.end() && run_count < kMaxListedRuns;
       ++run_count) {
    const std::optional<OverlayRun> upper = view.FindOverlayRun(offset);
    const ByteRange rest = ByteRange::FromBounds(offset, below.range.end());
    while (lower != below.runs.end() && lower->range.end() <= offset) ++lower;
    const ByteRange gap = rest.Intersect({0, upper ? upper->range.offset : kChunkBytes});
    if (lower != below.runs.end() && !gap.empty() && lower->range.Overlaps(gap)) {
      AppendChange(changes.runs,
                   {.range = lower->range.Intersect(gap), .has_data = lower->has_data});
      offset = changes.runs.back().range.end();
    } else if (upper && upper->range.Overlaps(rest)) {
      if (upper->seq >= first_seq && (upper->has_data || includes_holes))
        AppendChange(changes.runs,
                     {.range = upper->range.Intersect(rest), .has_data = upper->has_data});
      offset = upper->range.Intersect(rest).end();
    } else {
      offset = rest.end();
    }
  }
  changes.range = ByteRange::FromBounds(below.range.offset, offset);
  return changes;
}

}  // namespace

SnapshotReader::SnapshotReader(const ReplicaParts& parts, Checkpointer& checkpointer)
    : owner_(parts.owner),
      metadata_(parts.metadata),
      records_(parts.records),
      damage_(parts.damage),
      image_(parts.image),
      checkpointer_(checkpointer) {}

std::vector<SnapshotId> SnapshotReader::ListSnapshots() const {
  const ReplicaMetadata& next = metadata_.GetNext();
  const auto live_ids = next.checkpoint.request_table.GetSnapshots().ListLiveIds();
  std::vector<SnapshotId> ids;
  for (const Layer& layer : next.layers.frozen) {
    const auto live =
        std::ranges::lower_bound(live_ids, layer.cut.first_id, {}, &SnapshotIdRange::last);
    if (live == live_ids.end() || live->first > layer.cut.last_id) continue;
    ids.push_back(std::max(live->first, layer.cut.first_id));
  }
  return ids;
}

SnapshotId SnapshotReader::GetLastListedId() const {
  return metadata_.GetNext().checkpoint.request_table.GetSnapshots().GetLatestId();
}

std::optional<Seq> SnapshotReader::FindFinalCut(SnapshotId id) const {
  std::optional<Seq> cut_seq;
  records_.ForEachLive([&](const std::shared_ptr<LoggedRecord>& record) {
    if (!cut_seq && record->header.snapshot_id >= id) cut_seq = record->header.seq;
  });
  return cut_seq <= records_.GetFinalSeq() ? cut_seq : std::nullopt;
}

Task<Status> SnapshotReader::WaitForCut(SnapshotId id) {
  const LayerList& layers = metadata_.GetNext().layers;
  CLEAT_CO_RETURN_IF_ERROR(metadata_.CheckUsable());
  if (id <= layers.frozen_id) co_return Status();
  if (const std::optional<Seq> cut_seq = FindFinalCut(id)) {
    CLEAT_CO_RETURN_IF_ERROR(co_await checkpointer_.CheckpointThrough(*cut_seq));
  }
  if (id <= layers.frozen_id) co_return metadata_.CheckUsable();
  co_return Status(StatusCode::kUnavailable, "chunk {} has not checkpointed snapshot {} yet",
                   metadata_.GetChunk(), id);
}

Result<Layer> SnapshotReader::FindLayer(SnapshotId id) const {
  CLEAT_RETURN_IF_ERROR(metadata_.CheckUsable());
  if (const Layer* layer = metadata_.GetNext().layers.FindSnapshot(id)) return *layer;
  return Status(StatusCode::kNotFound, "chunk {} has no snapshot {}", metadata_.GetChunk(), id);
}

Task<Result<Buffer>> SnapshotReader::Read(SnapshotId id, ByteRange range, WorkClass work_class) {
  return owner_.Detach(ReadLayer(id, range, work_class));
}

Task<Result<Buffer>> SnapshotReader::ReadLayer(SnapshotId id, ByteRange range,
                                               WorkClass work_class) {
  CLEAT_CO_RETURN_IF_ERROR(ValidateChunkRange(range));
  const Task<Status> cut = WaitForCut(id);
  co_await WaitWithTimeout(image_.GetBlocks().GetClock(), cut, kMaxCutWait);
  if (auto bytes = co_await ReadBeforeCut(id, range, work_class)) co_return *std::move(bytes);
  CLEAT_CO_RETURN_IF_ERROR(co_await cut);
  CLEAT_CO_ASSIGN_OR_RETURN(const Layer layer, FindLayer(id));
  if (range.empty()) co_return Buffer();
  const OperationBarrier::Token token = image_.BeginRead();
  const ChunkView view = image_.MakeLayerView(layer, {work_class, metadata_.GetChunk().volume});
  CLEAT_CO_ASSIGN_OR_RETURN(VerifiedBytes read, co_await view.Read(range));
  CLEAT_CO_RETURN_IF_ERROR(damage_.CheckRead(read.corrupt_ranges));
  co_return std::move(read.bytes);
}

std::optional<Seq> SnapshotReader::FindCutAboveHead(SnapshotId id) const {
  const ReplicaMetadata& next = metadata_.GetNext();
  if (id <= next.layers.frozen_id || !metadata_.CheckUsable().ok()) return std::nullopt;
  const std::optional<Seq> cut_seq = FindFinalCut(id);
  if (!cut_seq || next.copy_target || next.floor.seq != 0 ||
      *cut_seq <= std::max({image_.GetSeq(), next.checkpoint.seq, next.image_valid_at})) {
    return std::nullopt;
  }
  return cut_seq;
}

Task<std::optional<Buffer>> SnapshotReader::ReadBeforeCut(SnapshotId id, ByteRange range,
                                                          WorkClass work_class) {
  const std::optional<Seq> cut_seq = FindCutAboveHead(id);
  if (!cut_seq || range.empty()) co_return std::nullopt;
  const OperationBarrier::Token token = image_.BeginRead();
  CheckpointOverlay overlay;
  if (!(co_await image_.CollectOverlay(range, *cut_seq - 1, overlay)).ok()) co_return std::nullopt;
  const ChunkView view =
      image_.MakeView(overlay.extents, {work_class, metadata_.GetChunk().volume});
  Result<VerifiedBytes> read = co_await view.Read(range);
  if (!read.ok() || !damage_.CheckRead(read->corrupt_ranges).ok()) co_return std::nullopt;
  CLEAT_COVER("store_read_snapshot_before_its_checkpoint");
  co_return std::move(read->bytes);
}

ByteRange SnapshotReader::ClipToDataBytes(ByteRange range, uint64_t max_data_bytes) const {
  const uint64_t span_count = std::max<uint64_t>(max_data_bytes / GetTableSpan(0).length, 1);
  return image_.GetBlocks().ClipToMappedSpans(range, span_count);
}

Task<Result<SnapshotChanges>> SnapshotReader::ListChanges(SnapshotId id, SnapshotId base_id,
                                                          ByteRange range) {
  return owner_.Detach(ScanChanges(id, base_id, range));
}

Task<Result<SnapshotChanges>> SnapshotReader::ScanChanges(SnapshotId id, SnapshotId base_id,
                                                          ByteRange range) {
  CLEAT_CO_RETURN_IF_ERROR(ValidateScan(id, base_id, range));
  const Task<Status> cut = WaitForCut(id);
  co_await WaitWithTimeout(image_.GetBlocks().GetClock(), cut, kMaxCutWait);
  if (auto changes = co_await ScanBeforeCut(id, base_id, range)) co_return *std::move(changes);
  CLEAT_CO_RETURN_IF_ERROR(co_await cut);
  co_return co_await ScanLayers(id, base_id, range, kMaxListedDataBytes);
}

Task<std::optional<SnapshotChanges>> SnapshotReader::ScanBeforeCut(SnapshotId id,
                                                                   SnapshotId base_id,
                                                                   ByteRange range) {
  const bool is_base_frozen = base_id <= metadata_.GetNext().layers.frozen_id;
  const std::optional<Seq> cut_seq = FindCutAboveHead(id);
  const std::optional<Seq> first_seq = is_base_frozen ? 0 : FindCutAboveHead(base_id);
  if (!cut_seq || !first_seq) co_return std::nullopt;
  const OperationBarrier::Token token = image_.BeginRead();
  SnapshotChanges changes{ClipToDataBytes(WidenToBlocks(range), kMaxListedDataBytes)};
  CheckpointOverlay overlay;
  if (!(co_await image_.CollectOverlay(changes.range, *cut_seq - 1, overlay)).ok())
    co_return std::nullopt;
  const ChunkView view = image_.MakeView(overlay.extents, {WorkClass::kRepair});
  if (is_base_frozen) {
    const Result<ChangeFilter> filter = MakeChangeFilter(base_id);
    if (!filter.ok() || !(co_await ScanImage(image_.GetBlocks(), *filter, changes)).ok())
      co_return std::nullopt;
  }
  CLEAT_COVER("store_listed_changes_before_their_checkpoint");
  co_return OverlayChanges(changes, view, *first_seq, /*includes_holes=*/base_id != 0);
}

Result<ChangeFilter> SnapshotReader::MakeChangeFilter(SnapshotId base_id) const {
  if (base_id == 0) return ChangeFilter();
  CLEAT_ASSIGN_OR_RETURN(const Layer base, FindLayer(base_id));
  return ChangeFilter{image_.GetStack().GetNextNumber(base.number), base.cut.first_seq};
}

Task<Result<SnapshotChanges>> SnapshotReader::ScanLayers(SnapshotId id, SnapshotId base_id,
                                                         ByteRange range, uint64_t max_data_bytes) {
  CLEAT_CO_RETURN_IF_ERROR(ValidateScan(id, base_id, range));
  CLEAT_CO_RETURN_IF_ERROR(co_await WaitForCut(id));
  CLEAT_CO_ASSIGN_OR_RETURN(const Layer layer, FindLayer(id));
  CLEAT_CO_ASSIGN_OR_RETURN(const ChangeFilter filter, MakeChangeFilter(base_id));
  if (filter.first_number > layer.number) co_return SnapshotChanges{WidenToBlocks(range)};
  const OperationBarrier::Token token = image_.BeginRead();
  SnapshotChanges changes{ClipToDataBytes(WidenToBlocks(range), max_data_bytes)};
  CLEAT_CO_RETURN_IF_ERROR(
      co_await ScanImage(image_.GetStack().GetImage(layer.number), filter, changes));
  co_return changes;
}

Task<Result<RangeDigest>> SnapshotReader::ComputeDigest(SnapshotId id, SnapshotId base_id,
                                                        ByteRange range, uint64_t max_read_bytes) {
  return owner_.Detach(DigestChanges(id, base_id, range, max_read_bytes));
}

Task<Result<RangeDigest>> SnapshotReader::DigestChanges(SnapshotId id, SnapshotId base_id,
                                                        ByteRange range, uint64_t max_read_bytes) {
  CLEAT_CO_ASSIGN_OR_RETURN(const SnapshotChanges changes,
                            co_await ScanLayers(id, base_id, range, max_read_bytes));
  std::vector<ByteRange> ranges(changes.runs.size());
  std::ranges::transform(changes.runs, ranges.begin(), &SnapshotChanges::Run::range);
  RangeDigest digest{.range = changes.range};
  for (const SnapshotId snapshot_id : {base_id, id}) {
    if (snapshot_id == 0) continue;
    CLEAT_CO_ASSIGN_OR_RETURN(const Layer layer, FindLayer(snapshot_id));
    const OperationBarrier::Token token = image_.BeginRead();
    const ChunkView view = image_.MakeLayerView(layer, {WorkClass::kRepair});
    digest.digest = -digest.digest;
    CLEAT_CO_RETURN_IF_ERROR(co_await AddToDigest(view, ranges, digest));
  }
  damage_.AddDamage(digest.corrupt_ranges);
  digest.has_recent_read_error = digest.has_read_error && !damage_.AddScanError();
  co_return digest;
}

}  // namespace cleat
