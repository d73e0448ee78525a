#pragma once

#include "store/image/image_update.h"
#include "store/replica/chunk_view.h"

namespace cleat {

// Writes the view's overlay into its image. Discards go first, so that they free space on a full
// disk. `submission_lock` is shared by all checkpoints: interleaving them would finish each late,
// after its payloads have left the cache.
Task<Status> ApplyOverlay(const ChunkView& view, ImageUpdate& update, Semaphore& submission_lock);

}  // namespace cleat
