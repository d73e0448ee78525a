#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <string_view>

namespace cleat {

// Returns the CRC32C of `bytes`, continuing from the checksum of any preceding bytes.
uint32_t ComputeCrc32c(std::string_view bytes, uint32_t preceding_crc = 0);

// Returns the checksum of some bytes followed by one block of kBlockBytes.
uint32_t CombineCrcs(uint32_t preceding_crc, uint32_t block_crc);

// The CRC32C of each kBlockBytes of some bytes. The last block may be shorter.
using BlockCrcs = absl::InlinedVector<uint32_t, 4>;

// Of the first `block_crcs.size()` blocks of a payload.
struct PayloadChecksums {
  uint32_t crc = 0;
  BlockCrcs block_crcs;
};

// As ComputeCrc32c. In the same pass, appends the checksums of the blocks to `block_crcs`.
uint32_t ComputeBlockCrcs(std::string_view bytes, BlockCrcs& block_crcs,
                          uint32_t preceding_crc = 0);

}  // namespace cleat
