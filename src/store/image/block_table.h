#pragma once

// The table at the start of an image file: the state, checksum and last-modified seq of each block.

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>

#include "base/buffer.h"
#include "base/ids.h"
#include "base/product_limits.h"
#include "base/status.h"
#include "io/disk.h"

namespace cleat {

// Of table sectors. Those of version 1 have the image's ID instead of a table ID, and no pair seq.
inline constexpr uint32_t kImageVersion = 2;

inline constexpr uint64_t kBlocksPerTableSector = 64;
inline constexpr uint64_t kBlocksPerSeq = 4;
inline constexpr uint64_t kSectorsPerTablePage = kBlockBytes / kSectorBytes;
// The bytes of the chunk that one page of the table describes.
inline constexpr uint64_t kTablePageSpanBytes =
    kSectorsPerTablePage * kBlocksPerTableSector * kBlockBytes;
inline constexpr uint64_t kTablePageCount = kChunkBytes / kTablePageSpanBytes;

enum class BlockState : uint8_t {
  kHole = 0,
  kPrimarySlot = 1,
  kAlternateSlot = 2,
  kDamaged = 3,
  kFragmented = 4,  // The slots hold BlockFragments. The entry's checksum is their generation.
  kInherited = 5,   // A lower layer has the block. The entry's checksum is that layer's number.
};

// Orders the images of one replica. The first has zero, and a number is never given to another.
using LayerNumber = uint32_t;

constexpr bool IsAllocated(BlockState state) {
  return state != BlockState::kHole && state != BlockState::kInherited;
}

// Returns where the block at chunk `offset` is in the image file, if it is in `slot`.
constexpr uint64_t GetFileOffset(uint64_t offset, BlockState slot) {
  constexpr uint64_t kTableBytes = kTablePageCount * kBlockBytes;
  return kTableBytes + (slot == BlockState::kAlternateSlot ? kChunkBytes : 0) + offset;
}

// The last block follows the slots and is never written, so no write restores the size of a
// truncated file.
inline constexpr uint64_t kImageFileBytes =
    GetFileOffset(kChunkBytes, BlockState::kAlternateSlot) + kBlockBytes;

// A frozen layer stores its summary in one of two slots, which follow that block.
inline constexpr uint64_t kSummarySlotBytes = 64 * kKiB;
constexpr uint64_t GetSummaryOffset(uint32_t slot_index) {
  return kImageFileBytes + slot_index * kSummarySlotBytes;
}
// See ReserveSummarySlots.
inline constexpr uint64_t kReservedSummaryBytes = 2 * kBlockBytes;
inline constexpr uint64_t kLayerFileBytes = GetSummaryOffset(1) + kReservedSummaryBytes;

// The number of the image's update that wrote a table page, modulo 2^32. It is zero in the pages of
// logs before version 4.
using PageGeneration = uint32_t;
// An update rewrites ImageSummary::witness_page_index if that is this many generations old.
inline constexpr PageGeneration kWitnessInterval = 32;
// A witness that is less far behind has only missed one write.
inline constexpr int32_t kMaxWitnessLag = 2 * kWitnessInterval;

// The generations that the sectors of an up-to-date page may have: that of its last committed
// update, and those of later ones, which may have been interrupted.
struct GenerationRange {
  bool Contains(uint64_t generation) const {
    return static_cast<PageGeneration>(generation - first) <= last - first;
  }

  PageGeneration first = 0;
  PageGeneration last = 0;
};

// Later than every seq.
inline constexpr Seq kUnknownSeq = UINT64_MAX;

// Identifies the sectors of one image's table.
struct TableIds {
  uint64_t table_id = 0;
  std::optional<uint64_t> version1_id;  // Absent if no sector has version 1.
};

// A hash that is no CRC. All blocks that end with their own CRC32C have the same CRC32C.
uint64_t HashBlock(std::string_view block, uint64_t offset);

// What the table holds to verify one block.
struct BlockChecksum {
  // `crc` is the CRC32C that `block` had when it was received. `offset` is in the chunk.
  static BlockChecksum Compute(std::string_view block, uint32_t crc, uint64_t offset);
  bool Matches(std::string_view block, uint64_t offset) const;
  // `crc` is the present CRC32C of `block`.
  bool Matches(std::string_view block, uint32_t crc, uint64_t offset) const;

  uint32_t value = 0;
  bool has_hash = false;  // Logs before version 4 had images with the CRC32C alone.
};

// The checksum in a damaged block's entry. A copy that matches it is good.
struct ExpectedChecksum {
  BlockChecksum GetChecksum() const { return {value, has_hash != 0}; }

  uint32_t value = 0;
  uint16_t has_hash = 1;
  // The entry is intact, so a copy that does not match is outdated.
  uint16_t is_verified = 1;
};

// See TablePage::SetMergedSeq. Each is zero if there is none.
struct MergedSeqs {
  Seq block_seq = 0;
  Seq sector_seq = 0;
};

// One page of the table. Each sector has its own checksum, so a torn write leaves every block's
// entry wholly old or wholly new. Methods take offsets in the chunk, within the page's span.
class TablePage {
 public:
  // Returns the table ID in the first intact sector of kImageVersion.
  static std::optional<uint64_t> FindTableId(std::string_view bytes);

  // A sector is damaged if it fails its checksum, has another ID or index, or has missed a write,
  // as its generation shows. Its blocks are kDamaged. They get their seq from the paired sector, or
  // `page_seq` if that is damaged too. Fails with kUnsupportedVersion.
  Status Decode(std::string_view bytes, const TableIds& ids, uint64_t page_index,
                GenerationRange generations, Seq page_seq = kUnknownSeq);
  // For a new page that replaces an unreadable one: no block is a hole until SetBlock says so.
  void MarkAllDamaged();
  // Y2. For a new page: takes the holes, the seq values and the owners of `lower`, the page of
  // layer `lower_number`.
  void InheritBlocks(const TablePage& lower, LayerNumber lower_number);
  // Writes kBlockBytes to `output`.
  void Encode(uint64_t table_id, uint64_t page_index, PageGeneration generation,
              char* output) const;

  BlockState GetState(uint64_t offset) const { return GetSector(offset).states[GetIndex(offset)]; }
  BlockChecksum GetChecksum(uint64_t offset) const;
  // The block is kInherited.
  LayerNumber GetOwner(uint64_t offset) const { return GetChecksum(offset).value; }
  // Whether the block is kDamaged only because its sector failed its checksum, and has not been
  // written since. Its slots then hold its contents. If the sector was still recognizable, the
  // block's checksum has `has_hash`, and the unverified value of its entry, or zero for a hole.
  bool HasLostEntry(uint64_t offset) const {
    return (GetSector(offset).lost_entries >> GetIndex(offset) & 1) != 0;
  }
  // No record after this seq changed the block.
  Seq GetSeq(uint64_t offset) const {
    return GetSector(offset).seqs[GetIndex(offset) / kBlocksPerSeq];
  }
  Seq GetHighestSeq() const;
  // The block's seq only rises.
  void SetBlock(uint64_t offset, BlockState state, BlockChecksum checksum, Seq seq);
  // Records that the block reflects every record through `seq`, until SetBlock. A sector does so
  // for one seq at a time.
  void SetMergedSeq(uint64_t offset, Seq seq);
  MergedSeqs GetMergedSeqs(uint64_t offset) const;

  // Blocks that are neither holes nor inherited.
  uint64_t CountAllocatedBlocks() const;
  // The highest of the sectors that passed their checksums in Decode.
  std::optional<PageGeneration> GetGeneration() const { return generation_; }
  bool HadDamagedSector() const { return had_damaged_sector_; }
  // Whether every sector passed its checksum in Decode, and had another ID.
  bool IsForeign() const { return is_foreign_; }

 private:
  struct Sector {
    bool HasId(const TableIds& ids) const {
      return id != 0 && (id == ids.table_id || id == ids.version1_id);
    }
    bool HasKnownVersion() const { return version == 1 || version == kImageVersion; }

    uint32_t crc = 0;  // Covers the rest of the sector.
    uint32_t version = 0;
    uint64_t id = 0;
    uint32_t sector_index = 0;
    uint32_t pair_seq_high = 0;  // The highest seq in the paired sector, in two halves.
    PageGeneration generation = 0;
    uint32_t pair_seq_low = 0;
    uint64_t hashed_blocks = 0;  // A bit for each block: BlockChecksum::has_hash.
    uint64_t lost_entries = 0;   // A bit for each block: see HasLostEntry.
    uint64_t merged_blocks = 0;  // A bit for each block to which `merged_seq` applies.
    Seq merged_seq = 0;
    std::array<BlockState, kBlocksPerTableSector> states{};
    std::array<Seq, kBlocksPerTableSector / kBlocksPerSeq> seqs{};
    std::array<uint32_t, kBlocksPerTableSector> crcs{};
  };
  static_assert(sizeof(Sector) == kSectorBytes);

  static uint32_t ComputeSectorCrc(const Sector& sector);
  // Returns whether one flipped bit explains the wrong checksum. Otherwise it changes nothing.
  static bool CorrectFlippedBit(Sector& sector);
  // See HasLostEntry.
  static void SalvageEntries(const Sector& damaged, bool is_corrected, Sector& sector);
  // Half a page away, since damage tends to be contiguous.
  static size_t GetPairedIndex(size_t index) { return index ^ kSectorsPerTablePage / 2; }
  static size_t GetIndex(uint64_t offset) { return offset / kBlockBytes % kBlocksPerTableSector; }
  static size_t GetSectorIndex(uint64_t offset) {
    return offset % kTablePageSpanBytes / (kBlocksPerTableSector * kBlockBytes);
  }
  const Sector& GetSector(uint64_t offset) const { return sectors_[GetSectorIndex(offset)]; }

  std::array<Sector, kSectorsPerTablePage> sectors_{};
  bool had_damaged_sector_ = false;
  bool is_foreign_ = false;
  std::optional<PageGeneration> generation_;
};

}  // namespace cleat
