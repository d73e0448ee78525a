#pragma once

#include <absl/functional/function_ref.h>

#include "base/range_set.h"
#include "store/image/image.h"
#include "store/replica/replica_parts.h"

namespace cleat {

// Y6. A block of a deleted layer is *hidden* once neither a live snapshot nor the present contents
// can reach it, and stays so. It may be freed or torn, so nothing may read it.
struct HiddenBlocks {
  RangeSet ranges;
  bool is_complete = true;  // Otherwise the head may hide more.
};

RangeSet IntersectRanges(const RangeSet& first, const RangeSet& second);
// See Image::CollectHiddenBlocks. The Task must be awaited.
Task<RangeSet> ListHiddenBlocks(const Image& layer, Image& viewer, const RangeSet& spans);

struct FreeingProgress {
  uint64_t offset = 0;
  uint64_t freed_bytes = 0;  // Below `offset`.
};

// Punches out data of `layer` from `progress` on, a few spans at a time. `select` reduces the data
// of those spans to what may be freed. The pass may take minutes, so it regularly calls `relock`,
// which lets others take the caller's locks. It continues after a lack of space, and then fails.
// The Task must be awaited.
Task<Status> FreeSelectedBlocks(
    Image& layer, absl::FunctionRef<Task<Status>(const RangeSet& spans, RangeSet& data)> select,
    absl::FunctionRef<Task<Status>()> relock, FreeingProgress& progress);

// For one replica. The caller holds LayerWriter::AcquireLock, and awaits each Task.
class HiddenBlockFinder {
 public:
  explicit HiddenBlockFinder(const ReplicaParts& parts)
      : context_(parts.context), metadata_(parts.metadata), image_(parts.image) {}

  // The result holds after a crash once the next metadata is saved. With `includes_head`, it waits
  // for the checkpoint in progress.
  Task<Result<HiddenBlocks>> FindHiddenBlocks(const Image& layer, const RangeSet& spans,
                                              bool includes_head);
  // Reduces `data` to its hidden blocks, with those that the head hides. No read is using them on
  // completion, nor will after a crash.
  Task<Status> SelectHiddenBlocks(const Image& layer, const RangeSet& spans, RangeSet& data);

 private:
  // Adds the blocks that the repetition of an unfinished checkpoint replaces wholly.
  Task<> AddReplayedBlocks(const RangeSet& spans, RangeSet& hidden);

  ReplicaContext& context_;
  ReplicaMetadataWriter& metadata_;
  ReplicaImage& image_;
};

}  // namespace cleat
