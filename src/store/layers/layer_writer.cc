#include "store/layers/layer_writer.h"

#include <algorithm>
#include <map>
#include <utility>

#include "base/blocks.h"
#include "base/test_hooks.h"
#include "store/damage_tracker.h"
#include "store/replica/metadata_writer.h"
#include "store/replica/replica_image.h"
#include "store/transfer/damaged_run_restorer.h"

namespace cleat {
namespace {

// A snapshot never changes, so each intact byte of any replica is right. Returns nothing unless the
// fragments of `run` have a byte that `view` lacks.
Task<std::optional<ImportedRun>> MergeSnapshotFragments(const ChunkView& view, ImportedRun run) {
  const Result<BlockFragments> local = co_await view.ReadFragments(run.range.offset);
  if (!local.ok()) co_return std::nullopt;
  const auto merged = std::make_shared<BlockFragments>(*local);
  for (const ByteRange missing : local->ListMissingRanges()) {
    for (const ByteRange intact : run.fragments->ListIntactRanges()) {
      if (!intact.Overlaps(missing)) continue;
      const ByteRange part = intact.Intersect(missing);
      merged->SetBytes(part.offset, run.fragments->ViewBlock().substr(
                                        part.offset - run.range.offset, part.length));
    }
  }
  if (merged->intact_bits == local->intact_bits) co_return std::nullopt;
  if (merged->ListMissingRanges().empty()) {
    co_return ImportedRun{{run.range, run.seq, /*has_data=*/true},
                          Buffer::CopyFrom(merged->ViewBlock())};
  }
  run.fragments = merged;
  co_return run;
}

}  // namespace

LayerWriter::LayerWriter(const ReplicaParts& parts, SlotReclaimer& reclaimer)
    : context_(parts.context),
      metadata_(parts.metadata),
      damage_(parts.damage),
      image_(parts.image),
      reclaimer_(reclaimer),
      layers_(metadata_.GetNext().layers) {}

Task<Status> LayerWriter::RecoverLayers() {
  Status failure;
  bool has_used_copy = false;
  for (const Layer& layer : layers_.frozen) {
    if (layer.update_count == 0) continue;
    Image& image = image_.GetStack().GetImage(layer.number);
    const Result<bool> is_intact =
        co_await image.LoadSummary(layer.summary_slot_index, layer.summary_crc, layer.update_count);
    if (!is_intact.ok() && context_.rebuilds_summaries)
      co_await image.RebuildSummary(layer.update_count);
    image_.GetStack().AddFrozenPages(image);
    if (failure.ok()) failure = is_intact.status();
    has_used_copy |= is_intact.ok() && !*is_intact;
  }
  if (failure.ok() && has_used_copy) std::ignore = co_await ScrubSummaries();
  co_return failure;
}

Task<Status> LayerWriter::ScrubSummaries() {
  std::vector<LayerNumber> numbers;
  numbers.reserve(layers_.frozen.size());
  for (const Layer& layer : layers_.frozen) numbers.push_back(layer.number);
  Status failure;
  for (const LayerNumber number : numbers) {
    const Semaphore::Permit lock = co_await AcquireLock();
    const Status status = co_await ScrubSummary(number);
    if (failure.ok()) failure = status;
  }
  co_return failure;
}

Task<Status> LayerWriter::ScrubSummary(LayerNumber number) {
  const std::vector<Layer>& durable = metadata_.GetDurable().layers.frozen;
  const auto layer = std::ranges::find(layers_.frozen, number, &Layer::number);
  // The other slot may be needed until the metadata is saved.
  if (!metadata_.CheckUsable().ok() || damage_.GetState().is_damaged ||
      layer == layers_.frozen.end() || layer->update_count == 0 ||
      std::ranges::find(durable, *layer) == durable.end()) {
    co_return Status();
  }
  const Status status = co_await image_.GetStack().GetImage(number).RepairSummary(
      layer->summary_slot_index, layer->summary_crc);
  if (status.code() != StatusCode::kCorruptData) co_return HandleWriteResult(status);
  damage_.MarkImageUnusable(status);
  co_return status;
}

bool LayerWriter::MarkDeletedLayers(const SnapshotTable& snapshots) {
  bool has_changed = false;
  for (Layer& layer : layers_.frozen) {
    if (layer.IsDeleted() || layer.cut.last_id > snapshots.GetLatestId() ||
        snapshots.HasLiveSnapshot(layer.cut.first_id, layer.cut.last_id)) {
      continue;
    }
    image_.SetLayerCut(layer, {});
    has_changed = true;
  }
  return has_changed;
}

Task<Status> LayerWriter::ApplyCut(SnapshotCut cut) {
  CLEAT_CHECK(image_.IsLocked() && cut.last_id > layers_.frozen_id);
  cut.first_id = std::max(cut.first_id, layers_.frozen_id + 1);
  if (metadata_.GetNext().image_valid_at > cut.last_seq) {
    // A source sends later blocks only if these snapshots are deleted.
    CLEAT_COVER("store_dropped_cut");
  } else if (image_.GetBlocks().HasContents() || layers_.frozen.empty()) {
    CLEAT_CO_RETURN_IF_ERROR(co_await FreezeHead(cut));
  } else {
    Layer& last = layers_.frozen.back();
    if (!last.IsDeleted()) {
      cut.first_id = last.cut.first_id;
      cut.first_seq = last.cut.first_seq;
    }
    image_.SetLayerCut(last, cut);
  }
  layers_.frozen_id = cut.last_id;
  co_return Status();
}

Task<Status> LayerWriter::FreezeHead(SnapshotCut cut) {
  ReplicaMetadata& next = metadata_.GetNext();
  CLEAT_CHECK(image_.IsLocked());
  CLEAT_CO_RETURN_IF_ERROR(co_await reclaimer_.FreeAllBlocks());
  Image& head = image_.GetBlocks();
  Layer layer{.number = head.GetNumber(), .is_updating = next.is_updating_image};
  if (head.HasContents()) {
    // An image of an earlier release gets the table ID that a repair of a shared layer needs.
    if (head.GetSummary().table_id == 0) head.CountUpdate();
    const Result<uint32_t> crc =
        co_await head.StoreSummary(layer.summary_slot_index, /*writes_copy=*/true);
    CLEAT_CO_RETURN_IF_ERROR(HandleWriteResult(crc.status()));
    layer.summary_crc = *crc;
    layer.update_count = head.GetSummary().update_count;
  }
  CLEAT_COVER("store_froze_layer");
  image_.SetLayerCut(layers_.frozen.emplace_back(layer), cut);
  layers_.head_number = ++layers_.last_number;
  next.image = {};
  next.is_updating_image = false;
  image_.PushImage(layers_.head_number, {}, /*was_interrupted=*/false);
  co_return Status();
}

std::shared_ptr<Image> LayerWriter::UnfreezeLastLayer() {
  ReplicaMetadata& next = metadata_.GetNext();
  const Layer layer = layers_.frozen.back();
  CLEAT_CHECK(image_.IsLocked() && layer.IsDeleted() && !image_.GetBlocks().HasContents());
  CLEAT_COVER("store_unfroze_layer");
  layers_.frozen.pop_back();
  std::shared_ptr<Image> head =
      image_.GetStack().RemoveImage(std::exchange(layers_.head_number, layer.number));
  next.image = image_.GetBlocks().GetSummary();
  next.is_updating_image = layer.is_updating;
  return head;
}

std::shared_ptr<Image> LayerWriter::RemoveLayer(LayerNumber number) {
  CLEAT_CHECK(!image_.GetStack().GetImage(number).HasContents());
  std::erase_if(layers_.frozen, [number](const Layer& layer) { return layer.number == number; });
  return image_.GetStack().RemoveImage(number);
}

Status LayerWriter::HandleWriteResult(const Status& status) {
  if (!status.ok() && !IsRetryableWriteError(status) && !metadata_.IsDeleted()) {
    context_.log.Fail(status);
  }
  CLEAT_RETURN_IF_ERROR(metadata_.CheckUsable());
  return status;
}

Task<Status> LayerWriter::StoreSummary(Image& image) {
  const uint32_t slot_index = 1 - layers_.GetLayer(image.GetNumber()).summary_slot_index;
  const Result<uint32_t> crc = co_await image.StoreSummary(slot_index, /*writes_copy=*/false);
  CLEAT_CO_RETURN_IF_ERROR(HandleWriteResult(crc.status()));
  Layer& layer = layers_.GetLayer(image.GetNumber());
  layer.summary_slot_index = slot_index;
  layer.summary_crc = *crc;
  co_return Status();
}

Task<Status> LayerWriter::UpdateLayer(Image& image, const RangeSet& written, bool replaces_blocks,
                                      absl::FunctionRef<Task<Status>(ImageUpdate&)> write) {
  ImageUpdate update(image, image_.GetStack().GetReaders(), WorkClass::kRepair);
  for (const ByteRange range : written.GetRanges()) {
    update.MarkWritten(range);
    if (replaces_blocks) update.MarkReplaced(range);
  }
  // Y8. Every replica that shares the file accepts pages of its present generation, and must still
  // find its stored summary.
  const bool is_shared = image.IsShared();
  CLEAT_CHECK(!is_shared || replaces_blocks);
  if (!is_shared) image.CountUpdate();
  layers_.GetLayer(image.GetNumber()).update_count = image.GetSummary().update_count;
  layers_.GetLayer(image.GetNumber()).is_updating = true;
  CLEAT_CO_RETURN_IF_ERROR(co_await metadata_.SaveNext(/*is_requested=*/false));
  co_await image_.WaitForEarlierReads();
  Status status = co_await update.Begin();
  if (status.ok()) status = co_await write(update);
  if (status.ok()) status = co_await update.Commit();
  damage_.AddDamage(update.GetDamage().GetRanges());
  if (!status.ok()) update.Abort();
  CLEAT_CO_RETURN_IF_ERROR(HandleWriteResult(status));
  if (!is_shared) CLEAT_CO_RETURN_IF_ERROR(co_await StoreSummary(image));
  layers_.GetLayer(image.GetNumber()).is_updating = false;
  co_return Status();
}

Task<Status> LayerWriter::RepairSnapshot(SnapshotId id, ImageBlocks blocks,
                                         DamagedRunRestorer* matcher) {
  const Semaphore::Permit lock = co_await AcquireLock();
  CLEAT_CO_ASSIGN_OR_RETURN(std::vector<ImportedRun> runs,
                            co_await DecodeBlocks(context_.images.scheduler, blocks));
  CLEAT_CO_RETURN_IF_ERROR(metadata_.CheckUsable());
  const Layer* layer = layers_.FindSnapshot(id);
  if (layer == nullptr || (matcher == nullptr && !blocks.cut.Contains(id))) {
    co_return Status(StatusCode::kNotFound, "a replica of chunk {} has no snapshot {}",
                     metadata_.GetChunk(), id);
  }
  Image& image = image_.GetStack().GetImage(layer->number);
  const ChunkView view = image_.MakeLayerView(*layer, {WorkClass::kRepair});
  if (matcher != nullptr) runs = co_await matcher->SelectMatchingBlocks(view, runs);
  std::map<LayerNumber, std::vector<ImportedRun>> repairs;
  for (const ImportedRun& run : runs) {
    if (run.fragments) {
      if (const std::optional<ImportedRun> merged = co_await MergeSnapshotFragments(view, run)) {
        const Image* owner = co_await image.FindBlockOwner(run.range.offset);
        repairs[owner->GetNumber()].push_back(*merged);
      }
    }
    if (run.is_damaged) continue;
    for (uint64_t offset = run.range.offset; offset < run.range.end(); offset += kBlockBytes) {
      if (!image.IsSpanMapped(offset)) continue;  // A shared layer cannot map another span.
      const ByteRange block{offset, kBlockBytes};
      const Buffer data =
          run.has_data ? run.data.Slice(offset - run.range.offset, kBlockBytes) : Buffer();
      CLEAT_CO_ASSIGN_OR_RETURN(const VerifiedBytes local, co_await view.Read(block));
      const std::string_view bytes = local.bytes.view();
      if (local.corrupt_ranges.empty() && (run.has_data ? bytes == data.view() : IsAllZeros(bytes)))
        continue;
      const Image* owner = co_await image.FindBlockOwner(offset);
      repairs[owner->GetNumber()].push_back({{block, run.seq, run.has_data}, data});
    }
  }
  for (const auto& [number, damaged_blocks] : repairs) {
    CLEAT_CO_RETURN_IF_ERROR(
        co_await RepairLayer(image_.GetStack().GetImage(number), damaged_blocks));
  }
  co_return Status();
}

Task<Status> LayerWriter::RepairLayer(Image& image, const std::vector<ImportedRun>& blocks) {
  CLEAT_COVER("store_repaired_layer");
  RangeSet written;
  for (const ImportedRun& block : blocks) written.Insert(block.range);
  const auto write = [&](ImageUpdate& update) {
    return ImportBlocks(blocks, update, UpdateMode::kInPlace);
  };
  CLEAT_CO_RETURN_IF_ERROR(co_await UpdateLayer(image, written, /*replaces_blocks=*/true, write));
  CLEAT_CO_RETURN_IF_ERROR(co_await metadata_.SaveNext(/*is_requested=*/false));
  std::ignore = co_await ScrubSummary(image.GetNumber());
  co_return Status();
}

}  // namespace cleat
