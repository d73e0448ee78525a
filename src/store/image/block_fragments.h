#pragma once

// The intact bytes of a damaged block (V5), and their encoding in the block's two slots.

#include <array>
#include <limits>
#include <optional>
#include <vector>

#include "store/image/block_table.h"

namespace cleat {

// Tells which copies of a block have the bytes that its fragments lack.
struct BlockBase {
  std::optional<ExpectedChecksum> FindChecksum() const;

  // No later record that the fragments reflect has changed those bytes.
  Seq seq = std::numeric_limits<Seq>::max();
  ExpectedChecksum checksum{0, 0, 0};  // Of a block that has them. All zero if unknown.
};

// Ranges are in the chunk, and within the block.
struct BlockFragments {
  // `slots` is the result of Encode. The bytes of a sector that is damaged, or outside
  // `generations`, are missing, and the base is then the undamaged fragments.
  static BlockFragments Decode(std::string_view slots, uint64_t image_id, uint64_t offset,
                               GenerationRange generations);
  // Returns the primary slot and then the alternate one. Each sector is valid by itself, so a torn
  // overwrite leaves every byte in its old or its new version.
  Buffer Encode(uint64_t image_id, PageGeneration generation) const;

  // Covers the bytes and which are intact. If all are, it is that of the block, and verified.
  ExpectedChecksum ComputeChecksum() const;
  void SetBytes(uint64_t first_offset, std::string_view data);
  void MarkMissing(ByteRange range);
  bool Contains(ByteRange range) const;
  // Both ascend.
  std::vector<ByteRange> ListIntactRanges() const;
  std::vector<ByteRange> ListMissingRanges() const;
  // Returns the whole block, with the missing bytes from `base_block`.
  Buffer MergeWith(std::string_view base_block) const;
  // Missing bytes are zero.
  std::string_view ViewBlock() const { return {bytes.data(), bytes.size()}; }

  uint64_t offset = 0;
  BlockBase base;
  std::array<uint8_t, kBlockBytes / 8> intact_bits{};
  std::array<char, kBlockBytes> bytes{};
};

}  // namespace cleat
