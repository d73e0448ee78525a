// Reads, digests and block exports. Each holds a token of `reads_`: a checkpoint or a copy waits
// for the earlier tokens before it overwrites blocks, and again before it drops records.

#include <algorithm>
#include <utility>

#include "base/test_hooks.h"
#include "store/replica/local_replica.h"
#include "store/transfer/block_encoding.h"

namespace cleat {
namespace {

Status ValidateRange(ByteRange range) {
  if (range.FitsWithin(kChunkBytes)) return {};
  return {StatusCode::kOutOfRange, "offset {} and length {} exceed the chunk size {}", range.offset,
          range.length, kChunkBytes};
}

bool HasWrite(const ExtentMap* overlay, ByteRange range) {
  const Extent* extent = overlay == nullptr ? nullptr : overlay->FindNext(range.offset);
  while (extent != nullptr && extent->range.Overlaps(range) && extent->IsDiscard()) {
    extent = overlay->FindNext(extent->range.end());
  }
  return extent != nullptr && extent->range.Overlaps(range);
}

}  // namespace

void LocalReplica::Publish(Seq seq) {
  if (seq <= durable_.checkpoint.seq || !CheckUsable().ok()) return;
  const std::shared_ptr<LoggedRecord> record = records_.GetLive(seq);
  CLEAT_CHECK(record != nullptr);
  records_.Publish(record);
}

void LocalReplica::PublishAll() {
  records_.ForEachLive(
      [this](const std::shared_ptr<LoggedRecord>& record) { records_.Publish(record); });
}

ChunkView LocalReplica::MakeView(const ExtentMap& overlay, DiskFlow flow) {
  return {image_, std::max(next_.checkpoint.seq, next_.image_valid_at), context_.log, overlay,
          flow};
}

Task<Result<Buffer>> LocalReplica::Read(ByteRange range, WorkClass work_class) {
  return Detach(ReadPublished(range, work_class));
}

Result<LeadingRun> LocalReplica::FindLeadingRun(ByteRange range) const {
  CLEAT_RETURN_IF_ERROR(ValidateRange(range));
  CLEAT_RETURN_IF_ERROR(CheckUsable());
  const auto is_hole = [this](uint64_t page_index) {
    const ByteRange span{page_index * kTablePageSpanBytes, kTablePageSpanBytes};
    return !image_.IsMapped(page_index) && !HasWrite(&records_.GetPublished(), span) &&
           !HasWrite(FindApplyingExtents(), span);
  };
  uint64_t page_index = range.offset / kTablePageSpanBytes;
  const bool starts_with_hole = is_hole(page_index);
  do {
    ++page_index;
  } while (page_index * kTablePageSpanBytes < range.end() &&
           is_hole(page_index) == starts_with_hole);
  return LeadingRun{range.Intersect({0, page_index * kTablePageSpanBytes}).length,
                    starts_with_hole};
}

Task<Result<Buffer>> LocalReplica::ReadPublished(ByteRange range, WorkClass work_class) {
  CLEAT_CO_RETURN_IF_ERROR(ValidateRange(range));
  while (CheckUsable().ok() && GetImageSeq() < durable_.image_valid_at) {
    CLEAT_COVER("store_read_waited_for_whole_image");
    co_await changed_.Wait();
  }
  CLEAT_CO_RETURN_IF_ERROR(CheckUsable());
  if (range.empty()) co_return Buffer();
  const OperationBarrier::Token token = reads_.BeginOperation();
  ExtentMap overlay;
  for (const ExtentMap* source : {&records_.GetPublished(), FindApplyingExtents()}) {
    if (source == nullptr) continue;
    for (const Extent& extent : source->FindAll(range)) {
      if (extent.GetSeq() > durable_.checkpoint.seq) overlay.Insert(extent);
    }
  }
  const ChunkView view = MakeView(overlay, {work_class, durable_.chunk.volume});
  CLEAT_CO_ASSIGN_OR_RETURN(VerifiedBytes read, co_await view.Read(range));
  if (read.corrupt_ranges.empty()) co_return std::move(read.bytes);
  // A failed sync may have undone writes under this read. That is a failed disk, not a bad block.
  CLEAT_CO_RETURN_IF_ERROR(CheckUsable());
  CLEAT_COVER("store_read_found_corruption");
  AddDamage(read.corrupt_ranges);
  co_return Status(StatusCode::kCorruptData, "chunk {} is damaged at offset {}", durable_.chunk,
                   read.corrupt_ranges.front().offset);
}

Task<Status> LocalReplica::CollectOverlay(ByteRange range, Seq seq, CheckpointOverlay& overlay) {
  const Epoch started_epoch = durable_.started_epoch;
  for (Seq next_seq = durable_.checkpoint.seq + 1; next_seq <= seq; ++next_seq) {
    const std::shared_ptr<LoggedRecord> record = records_.GetLive(next_seq);
    if (!record || durable_.started_epoch != started_epoch) {
      co_return Status(StatusCode::kConflict, "an epoch started during the scan");
    }
    if (record->header.range.Overlaps(range)) overlay.Insert(record);
    if (next_seq % kItemsPerSlice == 0)
      co_await image_.GetScheduler().WaitForSlice(WorkClass::kRepair);
  }
  co_return Status();
}

Task<Result<RangeDigest>> LocalReplica::ComputeDigest(ByteRange range, Seq seq,
                                                      uint64_t max_read_bytes) {
  return Detach(DigestAt(range, seq, max_read_bytes));
}

Task<Result<RangeDigest>> LocalReplica::DigestAt(ByteRange range, Seq seq,
                                                 uint64_t max_read_bytes) {
  CLEAT_CO_RETURN_IF_ERROR(CheckUsable());
  CLEAT_CO_RETURN_IF_ERROR(ValidateRange(range));
  range = WidenToBlocks(range);
  const Seq min_seq = std::max({GetImageSeq(), next_.checkpoint.seq, next_.image_valid_at});
  if (seq < min_seq || seq > records_.GetContiguousSeq()) {
    co_return Status(StatusCode::kConflict, "seq {} is outside the replica's range of {} to {}",
                     seq, min_seq, records_.GetContiguousSeq());
  }
  const OperationBarrier::Token token = reads_.BeginOperation();
  CheckpointOverlay overlay;
  CLEAT_CO_RETURN_IF_ERROR(co_await CollectOverlay(range, seq, overlay));
  const ChunkView view = MakeView(overlay.extents, {WorkClass::kRepair});
  CLEAT_CO_ASSIGN_OR_RETURN(RangeDigest digest, co_await DigestBlocks(view, range, max_read_bytes));
  ReplaceDamage({&digest.range, 1}, digest.corrupt_ranges);
  digest.has_recent_read_error =
      digest.has_read_error && !scan_errors_.AddError(context_.images.clock.Now());
  co_return digest;
}

Task<Result<ImageBlocks>> LocalReplica::ReadImage(ByteRange range, std::optional<Seq> changed_after,
                                                  uint64_t max_read_bytes, DamagePolicy policy,
                                                  Seq min_seq) {
  return Detach(ExportImage(range, changed_after, max_read_bytes, policy, min_seq));
}

Task<Result<ImageBlocks>> LocalReplica::ExportImage(ByteRange range,
                                                    std::optional<Seq> changed_after,
                                                    uint64_t max_read_bytes, DamagePolicy policy,
                                                    Seq min_seq) {
  CLEAT_CO_RETURN_IF_ERROR(CheckUsable());
  CLEAT_CO_RETURN_IF_ERROR(ValidateRange(range));
  const OperationBarrier::Token token = reads_.BeginOperation();
  const Seq seq = std::max(GetImageSeq(), min_seq);
  const ImageBlocks blocks{.range = WidenToBlocks(range),
                           .checkpoint_seq = seq,
                           .valid_at = std::max(seq, next_.image_valid_at)};
  std::shared_ptr<const CheckpointOverlay> overlay =
      applying_ ? applying_ : std::make_shared<CheckpointOverlay>();
  if (seq > GetImageSeq()) {
    if (seq > records_.GetFinalSeq() || next_.copy_target) {
      co_return Status(StatusCode::kConflict, "seq {} cannot be checkpointed yet", seq);
    }
    const auto extended = std::make_shared<CheckpointOverlay>();
    CLEAT_CO_RETURN_IF_ERROR(co_await CollectOverlay(blocks.range, seq, *extended));
    overlay = extended;
  }
  const ChunkView view = MakeView(overlay->extents, {WorkClass::kRepair});
  CLEAT_CO_ASSIGN_OR_RETURN(
      ExportedBlocks exported,
      co_await ExportBlocks(view, *overlay, blocks, changed_after, max_read_bytes, policy));
  if (exported.damage.IsEmpty()) co_return std::move(exported.blocks);
  AddDamage(exported.damage.GetRanges());
  if (policy == DamagePolicy::kMark && exported.has_read_error) {
    has_bad_sector_ |= scan_errors_.AddError(context_.images.clock.Now());
  }
  if (policy == DamagePolicy::kMark && (!exported.has_read_error || has_bad_sector_)) {
    CLEAT_COVER("store_exported_damaged_blocks");
    co_return std::move(exported.blocks);
  }
  co_return Status(StatusCode::kCorruptData, "the block at offset {} is damaged",
                   exported.damage.GetRanges().front().offset);
}

}  // namespace cleat
