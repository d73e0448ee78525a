#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/concurrency.h"
#include "store/image/block_change_tracker.h"
#include "store/image/block_table.h"

namespace cleat {

class Image;

// The images of one replica in order of their numbers: the frozen layers, and then the head.
// Not thread-safe.
class ImageStack {
 public:
  const std::vector<std::shared_ptr<Image>>& GetImages() const { return images_; }
  Image& GetHead() const { return *images_.back(); }
  // Returns the image with that number, or the one into which it was merged.
  Image& GetImage(LayerNumber number) const;
  // `number` is that of a frozen layer.
  LayerNumber GetNextNumber(LayerNumber number) const;
  // Y2. Returns the newest image through `max_number` that has the table page, or null.
  Image* FindPageOwner(uint64_t page_index, LayerNumber max_number) const;
  // Y8. Counts the layers through the newest one whose file another replica has too.
  size_t CountSharedLayers() const;
  // Covers every read of the images.
  OperationBarrier& GetReaders() { return readers_; }
  // Covers every update of the images, if it is set. See ReplicaImage::UpdateChangeTracking.
  std::optional<BlockChangeTracker>& GetChangeTracker() { return change_tracker_; }

  // The previous head, if any, becomes a frozen layer.
  void PushHead(std::shared_ptr<Image> image);
  // Call when the summary of a frozen layer has been loaded.
  void AddFrozenPages(const Image& image);
  // Earlier reads may still use the result. The head is removed only if it has no contents.
  std::shared_ptr<Image> RemoveImage(LayerNumber number);

 private:
  // Counts the images whose number is at most `max_number`.
  size_t CountImages(LayerNumber max_number) const;

  std::vector<std::shared_ptr<Image>> images_;
  // A bit for each table page that a frozen layer has or had, so that holes need no search.
  std::vector<uint64_t> frozen_pages_;
  OperationBarrier readers_;
  std::optional<BlockChangeTracker> change_tracker_;
};

}  // namespace cleat
