#pragma once

#include <absl/container/inlined_vector.h>

#include "base/byte_range.h"
#include "base/product_limits.h"
#include "base/status.h"

namespace cleat {

// The part of a request that lies in one chunk.
struct ChunkPart {
  uint64_t chunk_index = 0;
  ByteRange range;              // Relative to the chunk.
  uint64_t request_offset = 0;  // The offset of its first byte in the request.
};

// `range` lies within kMaxVolumeBytes. An empty range has no parts.
inline absl::InlinedVector<ChunkPart, 2> SplitIntoParts(ByteRange range) {
  absl::InlinedVector<ChunkPart, 2> parts;
  for (uint64_t offset = range.offset; offset < range.end();) {
    const uint64_t chunk_offset = offset % kChunkBytes;
    const uint64_t length = std::min(range.end() - offset, kChunkBytes - chunk_offset);
    parts.push_back({offset / kChunkBytes, {chunk_offset, length}, offset - range.offset});
    offset += length;
  }
  return parts;
}

inline Status CheckPayloadSize(uint64_t payload_bytes) {
  if (payload_bytes <= kMaxRequestBytes) return {};
  return {StatusCode::kTooLarge, "length {} exceeds the limit of {} bytes for one request",
          payload_bytes, kMaxRequestBytes};
}

inline Status MakeOutOfRangeError(ByteRange range, uint64_t size_bytes) {
  return {StatusCode::kOutOfRange, "offset {} with length {} exceeds the volume's {} bytes",
          range.offset, range.length, size_bytes};
}

}  // namespace cleat
