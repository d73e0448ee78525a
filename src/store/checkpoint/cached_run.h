#pragma once

#include <optional>

#include "store/image/image.h"
#include "store/replica/extent_map.h"

namespace cleat {

// Whole blocks that cached payloads cover. It shares only those payloads with the store, so another
// thread may assemble the blocks.
class CachedRun {
 public:
  // Returns nothing unless every byte of the block-aligned `range` is in a cached payload.
  static std::optional<CachedRun> Find(const ExtentMap& overlay, ByteRange range);

  // The payload bytes that AssembleBlocks reads.
  uint64_t GetWorkBytes() const { return is_aligned_ ? unhashed_bytes_ : range_.length; }
  // Returns nothing if a payload that it has to copy fails its checksum.
  std::optional<ChecksummedBlocks> AssembleBlocks() const;

 private:
  struct Part {
    Buffer blocks;    // Those of the payload that contain `range`. The last may be short.
    ByteRange range;  // In `blocks`.
    BlockCrcs checksums;
    bool has_hashes = false;  // See BlockChecksum.
  };

  ChecksummedBlocks ReuseBlocks() const;
  std::optional<ChecksummedBlocks> CopyBlocks() const;

  ByteRange range_;
  absl::InlinedVector<Part, 2> parts_;
  bool is_aligned_ = true;  // Each block of the run is a block of a payload.
  uint64_t unhashed_bytes_ = 0;
};

}  // namespace cleat
