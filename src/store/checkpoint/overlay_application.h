#pragma once

#include "store/image/image_update.h"
#include "store/replica/chunk_view.h"

namespace cleat {

// Writes the view's overlay into its image. Discards go first, so that they free space on a full
// disk. `submission_lock` is shared by all checkpoints: interleaving them would finish each late,
// after its payloads have left the cache.
//
// Writes the data from `offset` on, until it has merged `max_merged_block_count` partly covered
// blocks. Returns the offset for the next call, or kChunkBytes. The call with zero has all
// discards.
Task<Result<uint64_t>> ApplyOverlay(const ChunkView& view, ImageUpdate& update,
                                    Semaphore& submission_lock, uint64_t offset,
                                    uint64_t max_merged_block_count);

}  // namespace cleat
