#pragma once

// The stored format of the log (docs/internals/storage.md).

#include <absl/container/inlined_vector.h>

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "base/blocks.h"
#include "base/status.h"
#include "base/units.h"
#include "io/disk.h"

namespace cleat {

// The first version of the log, and that of overflow files.
inline constexpr uint32_t kStoreFormatVersion = 1;
// The version in the superblock of a log whose metadata entries may have a floor. A program that
// knows no floors would take such a replica for damaged, and must refuse the store instead.
inline constexpr uint32_t kFloorLogVersion = 2;
// The version of a log that has replaced those of several shards (log_migration.h).
inline constexpr uint32_t kMergedLogVersion = 3;
// The version of a log whose newer blocks have SectorCrcs.
inline constexpr uint32_t kSectorCrcLogVersion = 4;
// The version of a log whose images may have table IDs. Every log that a store opens gets it.
inline constexpr uint32_t kLogVersion = 5;

// Stored twice at the start of the log file. It fits one sector, so each copy changes atomically.
struct Superblock {
  uint64_t shard_index = 0;
  uint64_t log_bytes = 0;            // Size of the superblocks and the ring.
  uint64_t write_count = 0;          // The copy with the higher count is the newer one.
  uint64_t generation = 0;           // Rises with every recovery.
  uint64_t generation_position = 0;  // Blocks from here on are valid only in `generation`.
  uint64_t tail_position = 0;        // Recovery starts here.
  uint64_t durable_position = 0;     // Every batch below was durable.
  // Follow the ring and are never written, so no write restores the size of a truncated file.
  uint64_t guard_bytes = 0;
  uint64_t allows_floors = 0;        // Selects kFloorLogVersion. Later versions ignore it.
  uint64_t merged_log_count = 0;     // If not zero, selects kMergedLogVersion.
  uint64_t has_sector_crcs = 0;      // Selects kSectorCrcLogVersion, whatever the above say.
  uint64_t sector_crc_position = 0;  // Blocks below it were written by an earlier version.
  uint64_t allows_table_ids = 0;     // Selects kLogVersion, whatever the above say.

  // Returns the offset of the batch's data in the block at `position`.
  uint64_t GetBlockDataOffset(uint64_t position) const;
};

inline constexpr uint64_t kSuperblockBytes = 2 * kBlockBytes;

Buffer EncodeSuperblock(const Superblock& superblock);
// Returns the newer intact copy. Fails with kCorruptData or kUnsupportedVersion.
Result<Superblock> DecodeSuperblock(std::string_view bytes);

// Starts every block of the log, so a payload byte is never where recovery looks for a header.
struct LogBlockHeader {
  uint32_t crc = 0;  // Covers the rest of the block.
  uint32_t generation = 0;
  uint64_t position = 0;  // Offset in the unbounded log, which tells laps apart.
  uint32_t index_in_batch = 0;
  uint32_t batch_block_count = 0;
};

// One checksum for each sector of a block but the first. Those of the contents that a block has
// overwritten follow its LogBlockHeader, so that recovery can tell a torn write from damage. The
// value for a sector that the write does not change is inverted.
using SectorCrcs = std::array<uint32_t, kBlockBytes / kSectorBytes - 1>;

SectorCrcs ComputeSectorCrcs(std::string_view block);

// The SectorCrcs of what each block of the ring holds. Threads may use different blocks at once.
class SectorCrcTable {
 public:
  explicit SectorCrcTable(uint64_t capacity_bytes) : crcs_(capacity_bytes / kBlockBytes) {}

  SectorCrcs& GetCrcs(uint64_t position) { return crcs_[position / kBlockBytes % crcs_.size()]; }

 private:
  std::vector<SectorCrcs> crcs_;
};

inline constexpr uint64_t kLogBlockDataOffset = sizeof(LogBlockHeader) + sizeof(SectorCrcs);
inline constexpr uint64_t kLogBlockDataBytes = kBlockBytes - kLogBlockDataOffset;

// The data of a batch's blocks, concatenated, is a BatchHeader, then an EntryHeader and a
// descriptor for each entry (the directory), and then the entries' payloads.
struct BatchHeader {
  uint64_t durable_position = 0;  // Every batch below was durable when this one was submitted.
  uint32_t directory_bytes = 0;
  // Shows that the directory is intact in a block whose payload is not. Zero before version 4.
  uint32_t directory_crc = 0;
};

struct EntryHeader {
  uint32_t descriptor_bytes = 0;
  uint32_t payload_bytes : 31 = 0;
  uint32_t is_payload_lost : 1 = 0;  // It was damaged when it was copied forward.
};

// Returns the log space taken by a batch whose entries, headers included, total `entry_bytes`.
uint64_t GetBatchBytes(uint64_t entry_bytes);

// Does not validate the block.
LogBlockHeader ParseLogBlockHeader(std::string_view block);
bool HasValidLogChecksum(std::string_view block);
// Returns whether `header` is that of a block that no lap, or only an earlier one, has written.
bool IsUnusedLogBlock(const LogBlockHeader& header, uint64_t position, uint64_t capacity_bytes);
// Returns whether a sector still holds what the write of the block's first sector was to replace.
bool HasUnwrittenSector(std::string_view block);
// Makes `block` a batch without entries. Only its first sector changes, so its write cannot tear.
void ConvertToEmptyBatch(std::span<char> block, uint64_t generation, uint64_t position);

// Splits the data of one batch into blocks, a few at a time.
class BatchEncoder {
 public:
  using Parts = absl::InlinedVector<Buffer, 5>;

  // Updates `sector_crcs`, which may be null if no recovery can see a torn write of the batch.
  BatchEncoder(uint64_t generation, uint64_t position, Parts parts,
               std::shared_ptr<SectorCrcTable> sector_crcs = nullptr);

  uint64_t CountRemainingBlocks() const {
    return header_.batch_block_count - header_.index_in_batch;
  }
  bool IsDone() const { return CountRemainingBlocks() == 0; }
  // Returns the position of the next block.
  uint64_t GetPosition() const { return header_.position; }
  Buffer EncodeBlocks(uint64_t max_block_count);

  // The steps of EncodeBlocks. A copy of the encoder can fill the blocks that this one skips.
  Buffer AllocateBlocks(uint64_t max_block_count) const;
  void FillBlocks(const Buffer& blocks);
  void SkipBlocks(const Buffer& blocks);

 private:
  // Removes up to `max_bytes` from the current part.
  std::string_view TakeData(size_t max_bytes);
  void FillBlock(std::span<char> data);
  // Returns the SectorCrcs to store in `block`, which is the next one.
  SectorCrcs ExchangeSectorCrcs(std::string_view block);

  std::shared_ptr<SectorCrcTable> sector_crcs_;
  LogBlockHeader header_;
  Parts parts_;
  size_t part_index_ = 0;
  size_t part_offset_ = 0;
};

}  // namespace cleat
