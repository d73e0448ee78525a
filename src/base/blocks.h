#pragma once

#include <cstring>
#include <string_view>

#include "base/buffer.h"
#include "base/byte_range.h"
#include "base/units.h"

namespace cleat {

constexpr ByteRange WidenToBlocks(ByteRange range) {
  return ByteRange::FromBounds(AlignDown(range.offset, kBlockBytes),
                               AlignUp(range.end(), kBlockBytes));
}

// Aligned for direct I/O.
inline Buffer AllocateZeros(size_t size) {
  Buffer zeros = Buffer::AllocateAligned(size);
  std::memset(zeros.data(), 0, size);
  return zeros;
}

// `bytes` is not empty.
inline bool IsAllZeros(std::string_view bytes) {
  return bytes.front() == 0 && bytes.substr(1) == bytes.substr(0, bytes.size() - 1);
}

}  // namespace cleat
