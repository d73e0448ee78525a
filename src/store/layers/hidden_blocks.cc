#include "store/layers/hidden_blocks.h"

#include <algorithm>

#include "base/test_hooks.h"
#include "base/tuning.h"
#include "store/replica/metadata_writer.h"
#include "store/replica/replica_image.h"

namespace cleat {

RangeSet IntersectRanges(const RangeSet& first, const RangeSet& second) {
  RangeSet common;
  const std::vector<ByteRange>& others = second.GetRanges();
  for (const ByteRange range : first.GetRanges()) {
    for (auto other = std::ranges::upper_bound(others, range.offset, {}, &ByteRange::end);
         other != others.end() && other->offset < range.end(); ++other) {
      common.Insert(range.Intersect(*other));
    }
  }
  return common;
}

Task<RangeSet> ListHiddenBlocks(const Image& layer, Image& viewer, const RangeSet& spans) {
  RangeSet hidden;
  for (const ByteRange range : spans.GetRanges()) {
    for (uint64_t offset = range.offset; offset < range.end(); offset += kTablePageSpanBytes) {
      co_await layer.GetScheduler().WaitForSlice(WorkClass::kRepair);
      co_await viewer.CollectHiddenBlocks(layer, GetTableSpan(offset), hidden);
    }
  }
  co_return hidden;
}

Task<Status> FreeSelectedBlocks(
    Image& layer, absl::FunctionRef<Task<Status>(const RangeSet& spans, RangeSet& data)> select,
    absl::FunctionRef<Task<Status>()> relock, FreeingProgress& progress) {
  constexpr Duration kMaxLockDuration = 100ms;
  Instant lock_time = layer.GetClock().Now();
  // NOLINTNEXTLINE(cppcoreguidelines-avoid-capturing-lambda-coroutines): it outlives its calls.
  const auto relock_if_due = [&]() -> Task<Status> {
    if (layer.GetClock().Now() < lock_time + kMaxLockDuration) co_return Status();
    CLEAT_CO_RETURN_IF_ERROR(co_await relock());
    lock_time = layer.GetClock().Now();
    co_return Status();
  };
  Status failure;
  for (ByteRange span = layer.FindOwnSpan(progress.offset); !span.empty();) {
    CLEAT_CO_RETURN_IF_ERROR(co_await relock_if_due());
    RangeSet spans;
    RangeSet data;
    for (size_t count = 0; count < kItemsPerSlice && !span.empty(); ++count) {
      co_await layer.GetScheduler().WaitForSlice(WorkClass::kRepair);
      CLEAT_CO_ASSIGN_OR_RETURN(const std::vector<BlockRun> runs,
                                co_await layer.ListChangedRuns(span, {layer.GetNumber()}));
      for (const BlockRun& run : runs) data.Insert(run.range);
      spans.Insert(span);
      span = layer.FindOwnSpan(span.end());
    }
    data.Erase({0, progress.offset});
    CLEAT_CO_RETURN_IF_ERROR(co_await select(spans, data));
    for (const ByteRange range : data.GetRanges()) {
      const Status status = co_await layer.FreeBlocks(range);
      if (status.code() != StatusCode::kNoSpace) CLEAT_CO_RETURN_IF_ERROR(status);
      if (!status.ok()) failure = status;
      if (failure.ok()) progress = {range.end(), progress.freed_bytes + range.length};
      CLEAT_CO_RETURN_IF_ERROR(co_await relock_if_due());
    }
    if (failure.ok()) progress.offset = spans.GetRanges().back().end();
  }
  co_return failure;
}

Task<Result<HiddenBlocks>> HiddenBlockFinder::FindHiddenBlocks(const Image& layer,
                                                               const RangeSet& spans,
                                                               bool includes_head) {
  const std::vector<Layer>& frozen = metadata_.GetNext().layers.frozen;
  const auto find_live_layer = [&] {
    return std::ranges::find_if(frozen, [&](const Layer& other) {
      return other.number >= layer.GetNumber() && !other.IsDeleted();
    });
  };
  // An update keeps the head's cached table ahead of its file.
  ReplicaImage::Lock lock;
  if (includes_head && find_live_layer() == frozen.end()) lock = co_await image_.AcquireLock();
  const auto live = find_live_layer();
  const bool uses_head = lock && live == frozen.end();
  HiddenBlocks hidden{.is_complete = uses_head || live != frozen.end()};
  const LayerNumber last_number = (live != frozen.end() ? *live : frozen.back()).number;
  Image& viewer = uses_head ? image_.GetBlocks() : image_.GetStack().GetImage(last_number);
  if (&viewer == &layer) co_return hidden;
  if (uses_head) {
    const Status status = co_await viewer.SyncIfInterrupted();
    if (status.code() == StatusCode::kIoError) context_.log.Fail(status);
    CLEAT_CO_RETURN_IF_ERROR(status);
  }
  hidden.ranges = co_await ListHiddenBlocks(layer, viewer, spans);
  if (uses_head) co_await AddReplayedBlocks(spans, hidden.ranges);
  co_return hidden;
}

Task<Status> HiddenBlockFinder::SelectHiddenBlocks(const Image& layer, const RangeSet& spans,
                                                   RangeSet& data) {
  CLEAT_CO_ASSIGN_OR_RETURN(const HiddenBlocks hidden,
                            co_await FindHiddenBlocks(layer, spans, /*includes_head=*/true));
  data = IntersectRanges(data, hidden.ranges);
  if (data.IsEmpty()) co_return Status();
  CLEAT_COVER("store_selected_hidden_blocks");
  CLEAT_CO_RETURN_IF_ERROR(co_await metadata_.SaveNext(/*is_requested=*/false));
  co_await image_.WaitForEarlierReads();
  co_return Status();
}

Task<> HiddenBlockFinder::AddReplayedBlocks(const RangeSet& spans, RangeSet& hidden) {
  const ReplicaMetadata& next = metadata_.GetNext();
  const std::shared_ptr<const CheckpointOverlay> overlay = image_.GetApplying();
  // The records through `copied_seq` are not written again.
  if (!overlay || next.layers.copied_seq > next.checkpoint.seq) co_return;
  const ChunkView view = image_.MakeView(overlay->extents, {WorkClass::kRepair});
  // A copy replaces the checkpoint, and does not return to the blocks that it has written.
  const uint64_t min_offset = next.copy_target ? next.copy_offset : 0;
  size_t run_count = 0;
  for (const ByteRange span_range : spans.GetRanges()) {
    const ByteRange range = span_range.Intersect(ByteRange::FromBounds(min_offset, kChunkBytes));
    if (range.empty()) continue;
    for (auto run = view.FindOverlayRun(range.offset); run && run->range.offset < range.end();
         run = view.FindOverlayRun(run->range.end())) {
      if (run->is_covered || !run->has_data) hidden.Insert(run->range.Intersect(range));
      if (++run_count % kItemsPerSlice == 0) {
        co_await context_.images.scheduler.WaitForSlice(WorkClass::kRepair);
      }
    }
  }
}

}  // namespace cleat
