#include "store/chunk_reader.h"

#include <algorithm>
#include <utility>

#include "base/blocks.h"
#include "base/test_hooks.h"
#include "store/damage_tracker.h"
#include "store/replica/metadata_writer.h"
#include "store/replica/record_index.h"
#include "store/replica/replica_image.h"
#include "store/replica/replica_owner.h"
#include "store/transfer/block_digest.h"

namespace cleat {
namespace {

bool HasWrite(const ExtentMap* overlay, ByteRange range) {
  const Extent* extent = overlay == nullptr ? nullptr : overlay->FindNext(range.offset);
  while (extent != nullptr && extent->range.Overlaps(range) && extent->IsDiscard()) {
    extent = overlay->FindNext(extent->range.end());
  }
  return extent != nullptr && extent->range.Overlaps(range);
}

}  // namespace

ChunkReader::ChunkReader(const ReplicaParts& parts)
    : owner_(parts.owner),
      metadata_(parts.metadata),
      records_(parts.records),
      damage_(parts.damage),
      image_(parts.image) {}

void ChunkReader::Publish(Seq seq) {
  if (seq <= metadata_.GetDurable().checkpoint.seq || !metadata_.CheckUsable().ok()) return;
  const std::shared_ptr<LoggedRecord> record = records_.GetLive(seq);
  CLEAT_CHECK(record != nullptr);
  records_.Publish(record);
}

void ChunkReader::PublishAll() {
  records_.ForEachLive(
      [this](const std::shared_ptr<LoggedRecord>& record) { records_.Publish(record); });
}

Task<Result<Buffer>> ChunkReader::Read(ByteRange range) {
  CLEAT_CO_ASSIGN_OR_RETURN(ReadBytes read, co_await Read(range, WorkClass::kForeground));
  co_return std::move(read.bytes);
}

Task<Result<ReadBytes>> ChunkReader::Read(ByteRange range, WorkClass work_class) {
  return owner_.Detach(ReadPublished(range, work_class));
}

Task<Result<ReadBytes>> ChunkReader::ReadPublished(ByteRange range, WorkClass work_class) {
  const ReplicaMetadata& durable = metadata_.GetDurable();
  CLEAT_CO_RETURN_IF_ERROR(ValidateChunkRange(range));
  while (metadata_.CheckUsable().ok() && image_.GetSeq() < durable.image_valid_at) {
    CLEAT_COVER("store_read_waited_for_whole_image");
    co_await owner_.WaitForChange();
  }
  CLEAT_CO_RETURN_IF_ERROR(metadata_.CheckUsable());
  if (range.empty()) co_return ReadBytes();
  const OperationBarrier::Token token = image_.BeginRead();
  ExtentMap overlay;
  for (const ExtentMap* source : {&records_.GetPublished(), image_.FindApplyingExtents()}) {
    if (source == nullptr) continue;
    for (const Extent& extent : source->FindAll(range)) {
      if (extent.GetSeq() > durable.checkpoint.seq) overlay.Insert(extent);
    }
  }
  const ChunkView view = image_.MakeView(overlay, {work_class, metadata_.GetChunk().volume});
  CLEAT_CO_ASSIGN_OR_RETURN(VerifiedBytes read, co_await view.Read(range));
  if (read.corrupt_ranges.empty()) co_return ReadBytes{std::move(read.bytes), read.crc};
  co_return damage_.CheckRead(read.corrupt_ranges);
}

Result<LeadingRun> ChunkReader::FindLeadingRun(ByteRange range) const {
  CLEAT_RETURN_IF_ERROR(ValidateChunkRange(range));
  CLEAT_RETURN_IF_ERROR(metadata_.CheckUsable());
  return image_.GetBlocks().FindLeadingSpans(range, [this](ByteRange span) {
    return HasWrite(&records_.GetPublished(), span) || HasWrite(image_.FindApplyingExtents(), span);
  });
}

Task<Result<RangeDigest>> ChunkReader::ComputeDigest(ByteRange range, Seq seq,
                                                     uint64_t max_read_bytes) {
  return owner_.Detach(DigestAt(range, seq, max_read_bytes));
}

Task<Result<std::vector<ByteRange>>> ChunkReader::FindSnapshotDamage(ByteRange range) {
  std::vector<ByteRange> ranges;
  for (const ByteRange damaged : damage_.GetRanges().GetRanges()) {
    if (damaged.Overlaps(range)) ranges.push_back(damaged.Intersect(range));
  }
  RangeDigest digest;
  for (SnapshotId id = 0; !ranges.empty();) {
    const Layer* layer = metadata_.GetNext().layers.FindSnapshotAfter(id);
    if (layer == nullptr) break;
    id = layer->cut.last_id;
    const ChunkView view = image_.MakeLayerView(*layer, {WorkClass::kRepair});
    CLEAT_CO_RETURN_IF_ERROR(co_await AddToDigest(view, ranges, digest));
  }
  co_return digest.corrupt_ranges;
}

Task<Result<RangeDigest>> ChunkReader::DigestAt(ByteRange range, Seq seq, uint64_t max_read_bytes) {
  const ReplicaMetadata& next = metadata_.GetNext();
  CLEAT_CO_RETURN_IF_ERROR(metadata_.CheckUsable());
  CLEAT_CO_RETURN_IF_ERROR(ValidateChunkRange(range));
  range = WidenToBlocks(range);
  const Seq min_seq = std::max({image_.GetSeq(), next.checkpoint.seq, next.image_valid_at});
  if (seq < min_seq || seq > records_.GetContiguousSeq()) {
    co_return Status(StatusCode::kConflict, "seq {} is outside the replica's range of {} to {}",
                     seq, min_seq, records_.GetContiguousSeq());
  }
  if (range.offset == 0) std::ignore = owner_.ScrubFiles();  // So `volume verify` covers them too.
  const OperationBarrier::Token token = image_.BeginRead();
  CheckpointOverlay overlay;
  CLEAT_CO_RETURN_IF_ERROR(co_await image_.CollectOverlay(range, seq, overlay));
  const ChunkView view = image_.MakeView(overlay.extents, {WorkClass::kRepair});
  CLEAT_CO_ASSIGN_OR_RETURN(RangeDigest digest, co_await DigestBlocks(view, range, max_read_bytes));
  CLEAT_CO_ASSIGN_OR_RETURN(std::vector<ByteRange> damaged,
                            co_await FindSnapshotDamage(digest.range));
  std::ranges::copy(digest.corrupt_ranges, std::back_inserter(damaged));
  damage_.ReplaceDamage({&digest.range, 1}, damaged);
  digest.has_recent_read_error = digest.has_read_error && !damage_.AddScanError();
  co_return digest;
}

}  // namespace cleat
