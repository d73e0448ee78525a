#include "store/layers/layer_merger.h"

#include <algorithm>
#include <utility>

#include "base/test_hooks.h"
#include "base/tuning.h"
#include "store/damage_tracker.h"
#include "store/replica/metadata_writer.h"
#include "store/replica/replica_image.h"

namespace cleat {
namespace {

constexpr uint64_t kMergeStepBytes = 16 * kMiB;
constexpr uint64_t kMaxSpansPerMergeStep = 256;
// Each round merges what was checkpointed during the previous one. A chunk that is written too fast
// for that to end would otherwise write every block twice.
constexpr uint32_t kMaxHeadRounds = 3;
constexpr Duration kHeadRoundPause = 60s;

bool HasDeletedLayer(std::span<const Layer> layers) {
  return std::ranges::any_of(layers, &Layer::IsDeleted);
}

// An unfinished merge comes first.
auto SelectDeletedLayer(std::span<const Layer> layers) {
  const auto unfinished = std::ranges::find_if(layers, [&](const Layer& layer) {
    return layer.IsDeleted() && layer.is_updating && &layer != &layers.back();
  });
  return unfinished != layers.end() ? unfinished : std::ranges::find_if(layers, &Layer::IsDeleted);
}

// A damaged block keeps its intact bytes and its expected checksum.
Task<Status> MoveBlocks(Image& source, ImageUpdate& update, ByteRange range, Seq seq,
                        bool may_be_hidden) {
  CLEAT_CO_ASSIGN_OR_RETURN(VerifiedBytes blocks, co_await source.Read(range));
  if (may_be_hidden && !blocks.corrupt_ranges.empty()) {
    co_return Status(StatusCode::kUnavailable, "the head may hide the invalid block at offset {}",
                     blocks.corrupt_ranges.front().offset);
  }
  if (blocks.has_read_error) co_return update.FailOnReadError(range);
  if (blocks.corrupt_ranges.empty()) {
    co_return co_await update.WriteBlocks(range.offset, std::move(blocks), seq,
                                          UpdateMode::kInPlace);
  }
  if (range.length == kBlockBytes) {
    const Result<BlockFragments> fragments = co_await source.ReadFragments(range.offset);
    if (!fragments.ok()) co_return update.FailOnReadError(range);
    co_return co_await update.WriteFragments(*fragments, seq);
  }
  for (uint64_t offset = range.offset; offset < range.end(); offset += kBlockBytes) {
    CLEAT_CO_RETURN_IF_ERROR(
        co_await MoveBlocks(source, update, {offset, kBlockBytes}, seq, may_be_hidden));
  }
  co_return Status();
}

// Returns the start of `range` that is wholly inside or wholly outside `ranges`.
ByteRange ClipAtBoundary(ByteRange range, const RangeSet& ranges) {
  const auto next = std::ranges::upper_bound(ranges.GetRanges(), range.offset, {}, &ByteRange::end);
  if (next == ranges.GetRanges().end()) return range;
  return range.Intersect({0, next->offset > range.offset ? next->offset : next->end()});
}

Task<Status> MoveRuns(Image& source, const std::vector<BlockRun>& runs, const HiddenBlocks& hidden,
                      ImageUpdate& update) {
  TaskWindow moves;
  Status status;
  for (const BlockRun& run : runs) {
    if (!status.ok() || moves.HasFailed()) break;
    // An earlier merge may have marked these as hidden, if it could not read its table page.
    if (!run.has_data && run.seq == 0) {
      status = co_await update.DiscardBlocks(run.range, run.seq);
      continue;
    }
    if (run.has_unreadable_page && !hidden.ranges.Contains(run.range)) {
      status = update.FailOnReadError(run.range);
      continue;
    }
    for (ByteRange rest = run.range; !rest.empty() && !moves.HasFailed();) {
      const uint64_t max_bytes =
          run.has_data ? update.GetScheduler().LimitOperationBytes(kMaxRunBytes) : rest.length;
      ByteRange part = rest.Intersect({rest.offset, max_bytes});
      if (run.has_data) part = ClipAtBoundary(part, hidden.ranges);
      const bool is_moved = run.has_data && !hidden.ranges.Contains(part);
      co_await update.Schedule(moves, is_moved ? part.length : 0, [&] {
        if (is_moved) return MoveBlocks(source, update, part, run.seq, !hidden.is_complete);
        return run.has_data ? update.MarkHidden(part, run.seq)
                            : update.DiscardBlocks(part, run.seq);
      });
      rest = ByteRange::FromBounds(part.end(), rest.end());
    }
  }
  CLEAT_CO_RETURN_IF_ERROR(co_await moves.Drain());
  co_return status;
}

}  // namespace

LayerMerger::LayerMerger(const ReplicaParts& parts, LayerWriter& writer)
    : context_(parts.context),
      owner_(parts.owner),
      metadata_(parts.metadata),
      damage_(parts.damage),
      image_(parts.image),
      writer_(writer),
      layers_(metadata_.GetNext().layers),
      finder_(parts) {}

std::span<const Layer> LayerMerger::GetUnsharedLayers() const {
  return std::span(layers_.frozen).subspan(image_.GetStack().CountSharedLayers());
}

void LayerMerger::ScheduleMerge() {
  if (!HasDeletedLayer(metadata_.GetDurable().layers.frozen) || !context_.merges_layers ||
      !HasDeletedLayer(GetUnsharedLayers()) || std::exchange(is_merging_, true))
    return;
  std::ignore = owner_.Detach(RunMerges());
}

Task<Status> LayerMerger::RunMerges() {
  while (true) {
    co_await context_.images.scheduler.WaitForSlice(WorkClass::kRepair);
    if (!metadata_.CheckUsable().ok() || damage_.GetState().is_damaged ||
        !HasDeletedLayer(GetUnsharedLayers())) {
      break;
    }
    // One replica at a time, so that a round ends before the replica's next checkpoint.
    Semaphore::Permit turn = co_await context_.merges.Acquire();
    Status status;
    while (status.ok() && HasDeletedLayer(GetUnsharedLayers())) status = co_await RunNextStep();
    turn.reset();
    if (!status.ok()) co_await Sleep(context_.images.clock, kDiskRetryDelay);
  }
  is_merging_ = false;
  co_return Status();
}

Task<Status> LayerMerger::RunNextStep() {
  Semaphore::Permit lock = co_await writer_.AcquireLock();
  CLEAT_CO_RETURN_IF_ERROR(metadata_.CheckUsable());
  const std::span<const Layer> unshared = GetUnsharedLayers();
  const auto deleted = SelectDeletedLayer(unshared);
  if (deleted == unshared.end()) co_return Status();
  Image& lower = image_.GetStack().GetImage(deleted->number);
  if (!lower.HasContents()) {
    co_return co_await SaveAndRemoveFile(writer_.RemoveLayer(deleted->number));
  }
  if (std::next(deleted) == unshared.end()) co_return co_await MergeHead();
  Image& upper = image_.GetStack().GetImage(std::next(deleted)->number);
  const size_t span_count = upper.GetSummary().page_generations.size();
  const Status status = co_await MoveNextSpans(lower, upper);
  if (status.ok()) {
    max_span_count_ = std::min(16 * max_span_count_, kMaxSpansPerMergeStep);
    failed_span_count_ = 0;
    co_return status;
  }
  includes_head_ = true;
  co_await FreeHiddenBlocks(lock);
  // On a full disk, another span may free the space that this one lacks.
  max_span_count_ = 1;
  if (++failed_span_count_ < std::min<uint64_t>(span_count, kItemsPerSlice)) co_return Status();
  failed_span_count_ = 0;
  co_return status;
}

Task<Status> LayerMerger::MergeHead() {
  // AcquireLock would suspend the pacing of the checkpoint in progress.
  if (image_.IsLocked()) co_return Status(StatusCode::kUnavailable, "the image is being updated");
  const ReplicaImage::Lock lock = co_await image_.AcquireLock();
  if (!layers_.frozen.back().IsDeleted()) co_return Status();
  if (!image_.GetBlocks().HasContents()) {
    head_round_count_ = 0;
    co_return co_await SaveAndRemoveFile(writer_.UnfreezeLastLayer());
  }
  const Instant now = context_.images.clock.Now();
  if (std::exchange(head_round_id_, layers_.frozen_id) != layers_.frozen_id ||
      now >= next_head_round_time_ || context_.scheduler.LacksSpace()) {
    head_round_count_ = 0;
  }
  if (head_round_count_ == kMaxHeadRounds) {
    co_return Status(StatusCode::kUnavailable, "the head is written faster than it is merged");
  }
  CLEAT_CO_RETURN_IF_ERROR(co_await writer_.FreezeHead({}));
  ++head_round_count_;
  next_head_round_time_ = now + kHeadRoundPause;
  co_return co_await metadata_.SaveNext(/*is_requested=*/false);
}

Task<Result<LayerMerger::Step>> LayerMerger::PlanStep(Image& upper) {
  if (upper.FindOwnSpan(next_offset_).empty()) next_offset_ = 0;
  Step step;
  for (uint64_t span_count = 0; span_count < max_span_count_ && step.data_bytes < kMergeStepBytes;
       ++span_count) {
    const ByteRange span = upper.FindOwnSpan(next_offset_);
    if (span.empty()) break;
    next_offset_ = span.end();
    co_await context_.images.scheduler.WaitForSlice(WorkClass::kRepair);
    CLEAT_CO_ASSIGN_OR_RETURN(
        const std::vector<BlockRun> runs,
        co_await upper.ListChangedRuns(span, {upper.GetNumber(), 0, /*includes_unwritten=*/true}));
    for (const BlockRun& run : runs) step.data_bytes += run.has_data ? run.range.length : 0;
    std::ranges::copy(runs, std::back_inserter(step.runs));
    step.spans.Insert(span);
    step.range = EncloseRanges(step.range, span);
  }
  co_return step;
}

Task<Status> LayerMerger::MoveNextSpans(Image& lower, Image& upper) {
  CLEAT_CO_ASSIGN_OR_RETURN(const Step step, co_await PlanStep(upper));
  CLEAT_CO_ASSIGN_OR_RETURN(const HiddenBlocks hidden,
                            co_await finder_.FindHiddenBlocks(upper, step.spans, includes_head_));
  const auto write = [&](ImageUpdate& update) {
    return MoveRuns(upper, step.runs, hidden, update);
  };
  Status status = co_await writer_.UpdateLayer(lower, step.spans, /*replaces_blocks=*/false, write);
  layers_.GetLayer(lower.GetNumber()).is_updating = true;
  if (status.code() == StatusCode::kNoSpace) {
    // This frees as much as the step would have, and needs no space.
    CLEAT_COVER("store_freed_hidden_blocks");
    for (const BlockRun& run : step.runs) {
      // An unreadable page may inherit blocks from `lower`.
      if (run.has_unreadable_page || (!run.has_data && run.seq == 0)) continue;
      CLEAT_CO_RETURN_IF_ERROR(co_await lower.FreeBlocks(run.range));
    }
  }
  CLEAT_CO_RETURN_IF_ERROR(status);
  co_await upper.UnmapSpans(step.range, step.data_bytes);
  if (!upper.HasContents()) {
    CLEAT_COVER("store_merged_layer");
    next_offset_ = 0;
    includes_head_ = false;
    Layer& merged = layers_.GetLayer(lower.GetNumber());
    merged.is_updating = false;
    image_.SetLayerCut(merged, layers_.GetLayer(upper.GetNumber()).cut);
    CLEAT_CO_RETURN_IF_ERROR(co_await SaveAndRemoveFile(writer_.RemoveLayer(upper.GetNumber())));
    std::ignore = co_await writer_.ScrubSummary(lower.GetNumber());
    co_return Status();
  }
  // After a failure the stored summary still maps the spans, so their blocks must stay.
  status = co_await writer_.StoreSummary(upper);
  CLEAT_CO_RETURN_IF_ERROR(co_await metadata_.SaveNext(/*is_requested=*/false));
  CLEAT_CO_RETURN_IF_ERROR(status);
  co_return co_await upper.FreeBlocks(step.range);
}

Task<> LayerMerger::FreeHiddenBlocks(Semaphore::Permit& lock) {
  std::vector<LayerNumber> numbers;
  for (const Layer& layer : GetUnsharedLayers()) {
    if (layer.IsDeleted()) numbers.push_back(layer.number);
  }
  const ReplicaMetadata& next = metadata_.GetNext();
  std::vector<uint64_t> state = {next.applying_seq, next.checkpoint.seq, next.copy_offset};
  state.insert(state.end(), numbers.begin(), numbers.end());
  if (state == std::exchange(freed_state_, state)) co_return;
  for (const LayerNumber number : numbers) {
    Image& layer = image_.GetStack().GetImage(number);
    // NOLINTNEXTLINE(cppcoreguidelines-avoid-capturing-lambda-coroutines): it outlives its calls.
    const auto relock = [&]() -> Task<Status> {
      lock.reset();
      lock = co_await writer_.AcquireLock();
      if (layer.IsShared()) co_return Status(StatusCode::kConflict, "the layer has been cloned");
      co_return metadata_.CheckUsable();
    };
    if (!metadata_.CheckUsable().ok() || layer.IsShared()) continue;
    const auto select = [&](const RangeSet& spans, RangeSet& data) {
      return finder_.SelectHiddenBlocks(layer, spans, data);
    };
    FreeingProgress progress;
    if (!(co_await FreeSelectedBlocks(layer, select, relock, progress)).ok()) freed_state_.clear();
  }
}

Task<Status> LayerMerger::SaveAndRemoveFile(std::shared_ptr<Image> image) {
  const Status status = co_await metadata_.SaveNext(/*is_requested=*/false);
  co_await image_.WaitForEarlierReads();
  CLEAT_CO_RETURN_IF_ERROR(status);
  co_return co_await image->RemoveFile();
}

}  // namespace cleat
