#include "store/layers/layer_list.h"

#include <algorithm>

#include "store/log/run_encoding.h"

namespace cleat {
namespace {

// Each Visit function passes every field to `visit`, with a base. The encoding is a varint of each
// difference.
void VisitCut(auto& cut, const SnapshotCut& previous, auto& visit) {
  visit(cut.first_id, previous.last_id);
  visit(cut.last_id, cut.first_id);
  visit(cut.first_seq, previous.last_seq);
  visit(cut.last_seq, cut.first_seq);
}

void VisitLayerList(auto& layers, auto visit) {
  visit(layers.head_number, 0);
  visit(layers.last_number, layers.head_number);
  visit(layers.frozen_id, 0);
  visit(layers.copied_seq, 0);
  VisitCut(layers.copy_cut, {}, visit);
  for (Layer previous; auto& layer : layers.frozen) {
    visit(layer.number, previous.number);
    VisitCut(layer.cut, previous.cut, visit);
    visit(layer.update_count, 0);
    visit(layer.summary_crc, 0);
    visit(layer.summary_slot_index, 0);
    visit(layer.is_updating, 0);
    previous = layer;
  }
}

}  // namespace

const Layer* LayerList::FindSnapshot(SnapshotId id) const {
  const Layer* layer = FindSnapshotAfter(id - 1);
  return layer != nullptr && layer->cut.Contains(id) ? layer : nullptr;
}

const Layer* LayerList::FindSnapshotAfter(SnapshotId id) const {
  const auto found =
      std::ranges::find_if(frozen, [id](const Layer& layer) { return layer.cut.last_id > id; });
  return found == frozen.end() ? nullptr : &*found;
}

const LayerOrigin* LayerList::FindOrigin(LayerNumber number) const {
  const auto found = std::ranges::lower_bound(origins, number, {}, &LayerOrigin::last_number);
  return found == origins.end() ? nullptr : &*found;
}

Layer& LayerList::GetLayer(LayerNumber number) {
  const auto found = std::ranges::find(frozen, number, &Layer::number);
  CLEAT_CHECK(found != frozen.end());
  return *found;
}

LayerList MakeCloneLayers(const LayerList& source, const LayerOrigin& origin) {
  LayerList clone;
  for (Layer layer : source.frozen) {
    if (layer.number > origin.last_number || layer.update_count == 0) continue;
    layer.cut = {};
    clone.frozen.push_back(layer);
    clone.head_number = clone.last_number = layer.number + 1;
    const LayerOrigin* inherited = source.FindOrigin(layer.number);
    const LayerOrigin& creator = inherited != nullptr ? *inherited : origin;
    if (clone.origins.empty() || clone.origins.back().image_id != creator.image_id) {
      clone.origins.push_back(creator);
    }
    clone.origins.back().last_number = layer.number;
  }
  return clone;
}

void AppendLayerList(const LayerList& layers, std::string& bytes) {
  AppendVarint(layers.frozen.size(), bytes);
  VisitLayerList(layers, [&](uint64_t value, uint64_t base) { AppendVarint(value - base, bytes); });
}

bool ConsumeLayerList(std::string_view& bytes, LayerList& layers) {
  const std::optional<uint64_t> layer_count = ConsumeVarint(bytes);
  if (!layer_count || *layer_count > bytes.size()) return false;
  layers.frozen.resize(*layer_count);
  bool is_valid = true;
  VisitLayerList(layers, [&]<typename Field>(Field& value, uint64_t base) {
    const std::optional<uint64_t> difference = ConsumeVarint(bytes);
    is_valid &= difference.has_value();
    value = static_cast<Field>(base + difference.value_or(0));
  });
  uint64_t min_number = 0;
  for (const Layer& layer : layers.frozen) {
    is_valid &= layer.number >= min_number && layer.summary_slot_index < 2;
    min_number = uint64_t{layer.number} + 1;
  }
  return is_valid && layers.head_number >= min_number && layers.last_number >= layers.head_number;
}

void AppendLayerOrigins(const LayerList& layers, std::string& bytes) {
  AppendVarint(layers.origins.size(), bytes);
  for (const LayerOrigin& origin : layers.origins) {
    AppendVarint(origin.last_number, bytes);
    AppendVarint(origin.image_id, bytes);
    AppendVarint(origin.file_stem.size(), bytes);
    bytes += origin.file_stem;
  }
}

bool ConsumeLayerOrigins(std::string_view& bytes, LayerList& layers) {
  const std::optional<uint64_t> origin_count = ConsumeVarint(bytes);
  if (!origin_count) return false;
  for (uint64_t min_number = 0; layers.origins.size() < *origin_count;) {
    const std::optional<uint64_t> last_number = ConsumeVarint(bytes);
    const std::optional<uint64_t> image_id = ConsumeVarint(bytes);
    const std::optional<uint64_t> stem_bytes = ConsumeVarint(bytes);
    if (!last_number || !image_id || !stem_bytes || *stem_bytes > bytes.size() ||
        *last_number < min_number || *last_number >= layers.last_number) {
      return false;
    }
    const std::string_view stem = bytes.substr(0, *stem_bytes);
    if (stem.find('/') != std::string_view::npos) return false;
    layers.origins.push_back(
        {static_cast<LayerNumber>(*last_number), *image_id, std::string(stem)});
    bytes.remove_prefix(stem.size());
    min_number = *last_number + 1;
  }
  return true;
}

}  // namespace cleat
