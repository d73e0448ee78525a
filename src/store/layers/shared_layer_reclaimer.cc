#include "store/layers/shared_layer_reclaimer.h"

#include <algorithm>
#include <utility>

#include "base/test_hooks.h"

namespace cleat {

void SharedLayerReclaimer::ScheduleFreeing() {
  if (is_freeing_ || !context_.merges_layers || !std::exchange(context_.has_layer_changes, false))
    return;
  is_freeing_ = true;
  context_.tasks.Add(FreeAllFiles());
}

Task<> SharedLayerReclaimer::FreeAllFiles() {
  std::vector<std::shared_ptr<LocalReplica>> replicas;
  for (const auto& [chunk, replica] : replicas_) {
    if (replica->GetImageStack().CountSharedLayers() != 0) replicas.push_back(replica);
  }
  absl::btree_map<std::string, SharedFile> files;
  for (const std::shared_ptr<LocalReplica>& replica : replicas) {
    co_await context_.images.scheduler.WaitForSlice(WorkClass::kRepair);
    for (const auto [image, viewer] : replica->ListHiddenLayers()) {
      SharedFile& file = files[image->GetFileName()];
      file.sharers.push_back(replica);
      file.expected_sharer_count = image->CountSharers();
      file.viewer_names.insert(viewer->GetFileName());
    }
  }
  absl::erase_if(freed_files_, [&](const auto& entry) { return !files.contains(entry.first); });
  for (const auto& [name, file] : files) {
    if (file.sharers.size() != file.expected_sharer_count) continue;
    FreedFile& freed = freed_files_[name];
    if (freed.viewer_names.empty() || !std::ranges::includes(file.viewer_names, freed.viewer_names))
      freed = {file.viewer_names};
    if (freed.is_finished) continue;
    // With a further viewer, the rest of the pass may free less.
    freed.viewer_names = file.viewer_names;
    freed.is_finished = (co_await FreeFile(name, file, freed.progress)).ok();
    context_.has_layer_changes |= !freed.is_finished;
  }
  is_freeing_ = false;
}

Task<Status> SharedLayerReclaimer::LockSharers(const std::string& name, const SharedFile& file,
                                               std::vector<Semaphore::Permit>& locks,
                                               LayersByViewer& layers_by_viewer) {
  // No sharer can then be cloned, or give up the file so that another merges into it.
  locks.clear();
  layers_by_viewer.clear();
  for (const auto& replica : file.sharers) locks.push_back(co_await replica->LockLayers());
  for (const auto& replica : file.sharers) {
    co_await context_.images.scheduler.WaitForSlice(WorkClass::kRepair);
    const std::vector<HiddenLayer> layers = replica->ListHiddenLayers();
    const auto layer = std::ranges::find_if(
        layers, [&](const HiddenLayer& other) { return other.image->GetFileName() == name; });
    if (layer == layers.end() || layer->image->CountSharers() != file.sharers.size()) {
      co_return Status(StatusCode::kConflict, "the sharers of {} have changed", name);
    }
    layers_by_viewer.emplace(layer->viewer->GetFileName(), *layer);
    co_await replica->GetImageStack().GetReaders().WaitForEarlierOperations();
  }
  co_return Status();
}

Task<Status> SharedLayerReclaimer::FreeFile(const std::string& name, const SharedFile& file,
                                            FreeingProgress& progress) {
  std::vector<Semaphore::Permit> locks;
  LayersByViewer layers_by_viewer;
  const auto relock = [&] { return LockSharers(name, file, locks, layers_by_viewer); };
  CLEAT_CO_RETURN_IF_ERROR(co_await relock());
  Image& image = *layers_by_viewer.begin()->second.image;
  if (image.CountUsedBytes() == 0) co_return Status();
  // NOLINTNEXTLINE(cppcoreguidelines-avoid-capturing-lambda-coroutines): it outlives its calls.
  const auto select = [&](const RangeSet& spans, RangeSet& data) -> Task<Status> {
    for (const auto& [viewer_name, layer] : layers_by_viewer) {
      data = IntersectRanges(data, co_await ListHiddenBlocks(*layer.image, *layer.viewer, spans));
      if (data.IsEmpty()) co_return Status();
    }
    CLEAT_COVER("store_freed_blocks_of_shared_layer");
    co_return Status();
  };
  CLEAT_CO_RETURN_IF_ERROR(co_await FreeSelectedBlocks(image, select, relock, progress));
  image.RaiseFreedBytes(progress.freed_bytes);
  for (const auto& replica : file.sharers) replica->RefreshState();
  co_return Status();
}

}  // namespace cleat
