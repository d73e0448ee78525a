#pragma once

#include "store/chunk_reader.h"
#include "store/replica/chunk_view.h"

namespace cleat {

// Adds the contents and the damage of the block-aligned `ranges` to `digest`.
Task<Status> AddToDigest(const ChunkView& view, const std::vector<ByteRange>& ranges,
                         RangeDigest& digest);
// See ChunkReader::ComputeDigest. `range` is block-aligned.
Task<Result<RangeDigest>> DigestBlocks(const ChunkView& view, ByteRange range,
                                       uint64_t max_read_bytes);

}  // namespace cleat
