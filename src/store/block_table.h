#pragma once

// The table at the start of an image file: the slot, checksum and last-modified seq of each block.

#include <array>
#include <cstdint>
#include <span>
#include <string_view>

#include "base/buffer.h"
#include "base/ids.h"
#include "base/product_limits.h"
#include "io/disk.h"

namespace cleat {

inline constexpr uint64_t kBlocksPerTableSector = 32;
inline constexpr uint64_t kBlocksPerSeq = 4;
inline constexpr uint64_t kSectorsPerTablePage = kBlockBytes / kSectorBytes;
// The bytes of the chunk that one page of the table describes.
inline constexpr uint64_t kTablePageSpanBytes =
    kSectorsPerTablePage * kBlocksPerTableSector * kBlockBytes;
inline constexpr uint64_t kTablePageCount = kChunkBytes / kTablePageSpanBytes;

// The index of a block-sized part of the image file, from 1.
using Slot = uint32_t;
inline constexpr Slot kHoleSlot = 0;
inline constexpr Slot kDamagedSlot = UINT32_MAX;
// Twice what a chunk needs when every run of 4 slots has only one block.
inline constexpr Slot kMaxSlotCount = 8 * kChunkBytes / kBlockBytes;

constexpr bool IsDataSlot(Slot slot) { return slot != kHoleSlot && slot < kMaxSlotCount; }
constexpr uint64_t GetFileOffset(Slot slot) { return (kTablePageCount + slot - 1) * kBlockBytes; }

struct BlockEntry {
  Slot slot = kHoleSlot;
  uint32_t crc = 0;
};

// Returns how many of `blocks`, from the first, are holes, are damaged, or are in consecutive
// slots.
size_t CountContiguousBlocks(std::span<const BlockEntry> blocks);

// One page of the table. Each sector has its own checksum, so a torn write leaves every block's
// entry wholly old or wholly new. Methods take offsets in the chunk, within the page's span.
class TablePage {
 public:
  // `image_id` and `page_index` are part of the checksums. The blocks of a sector that fails its
  // checksum are damaged, and count as modified after every seq.
  void Decode(std::string_view bytes, uint64_t image_id, uint64_t page_index);
  // Writes kBlockBytes to `output`.
  void Encode(uint64_t image_id, uint64_t page_index, char* output) const;

  BlockEntry GetBlock(uint64_t offset) const { return GetSector(offset).blocks[GetIndex(offset)]; }
  bool HasData(uint64_t offset) const { return GetBlock(offset).slot != kHoleSlot; }
  // No record after this seq changed the block.
  Seq GetSeq(uint64_t offset) const {
    return GetSector(offset).seqs[GetIndex(offset) / kBlocksPerSeq];
  }
  // The block's seq only rises.
  void SetBlock(uint64_t offset, BlockEntry block, Seq seq);

  // Blocks that are not holes.
  uint64_t CountAllocatedBlocks() const;
  bool HadDamagedSector() const { return had_damaged_sector_; }

 private:
  struct Sector {
    uint32_t crc = 0;  // Of the rest of the sector.
    uint32_t version = 0;
    uint64_t image_id = 0;
    uint64_t sector_index = 0;
    std::array<uint64_t, 21> reserved{};
    std::array<Seq, kBlocksPerTableSector / kBlocksPerSeq> seqs{};
    std::array<BlockEntry, kBlocksPerTableSector> blocks{};
  };
  static_assert(sizeof(Sector) == kSectorBytes);

  static uint32_t ComputeSectorCrc(const Sector& sector);
  static size_t GetIndex(uint64_t offset) { return offset / kBlockBytes % kBlocksPerTableSector; }
  static size_t GetSectorIndex(uint64_t offset) {
    return offset % kTablePageSpanBytes / (kBlocksPerTableSector * kBlockBytes);
  }
  const Sector& GetSector(uint64_t offset) const { return sectors_[GetSectorIndex(offset)]; }

  std::array<Sector, kSectorsPerTablePage> sectors_{};
  bool had_damaged_sector_ = false;
};

}  // namespace cleat
