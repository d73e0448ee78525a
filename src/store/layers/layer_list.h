#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "store/image/block_table.h"
#include "store/snapshot_cut.h"

namespace cleat {

// A frozen image. Its summary is in its own file, because state entries are logged too often.
struct Layer {
  // The layer then only holds blocks for those above it, until it is merged (Y6).
  bool IsDeleted() const { return cut.IsEmpty(); }
  bool operator==(const Layer&) const = default;

  LayerNumber number = 0;
  SnapshotCut cut;
  // See ImageSummary. Zero if the layer has no contents, and so no file.
  uint64_t update_count = 0;
  uint32_t summary_crc = 0;
  uint32_t summary_slot_index = 0;
  // As ReplicaMetadata::is_updating_image. It stays set between the steps of a merge into the
  // layer.
  bool is_updating = false;
};

// The replica that created the files of a clone's images through `last_number` (Y8).
struct LayerOrigin {
  bool operator==(const LayerOrigin&) const = default;

  LayerNumber last_number = 0;
  uint64_t image_id = 0;
  std::string file_stem;
};

// What a replica's metadata holds of its snapshots.
struct LayerList {
  // Each returns null if there is none.
  const Layer* FindSnapshot(SnapshotId id) const;
  const Layer* FindSnapshotAfter(SnapshotId id) const;
  const LayerOrigin* FindOrigin(LayerNumber number) const;
  // It exists.
  Layer& GetLayer(LayerNumber number);
  bool operator==(const LayerList&) const = default;

  std::vector<Layer> frozen;  // Oldest first.
  LayerNumber head_number = 0;
  LayerNumber last_number = 0;  // The highest that was ever used.
  SnapshotId frozen_id = 0;     // See ReplicaState.
  // A copy has made the image reflect every record through this seq, even above the checkpoint.
  Seq copied_seq = 0;
  SnapshotCut copy_cut;  // The lowest of the blocks in the current pass of the copy (Y3).
  std::vector<LayerOrigin> origins;  // Ascending. Later images are the replica's own.
};

// Y8. Returns the list of a clone of `source`, through its layer `origin.last_number`. `origin`
// describes the replica of `source`.
LayerList MakeCloneLayers(const LayerList& source, const LayerOrigin& origin);

void AppendLayerList(const LayerList& layers, std::string& bytes);
// Returns false if `bytes` is malformed.
bool ConsumeLayerList(std::string_view& bytes, LayerList& layers);
// The same for `layers.origins`, which those two omit.
void AppendLayerOrigins(const LayerList& layers, std::string& bytes);
bool ConsumeLayerOrigins(std::string_view& bytes, LayerList& layers);

}  // namespace cleat
