#include "store/log/log_format.h"

#include <algorithm>
#include <cstring>
#include <functional>
#include <utility>

#include "base/crc32c.h"
#include "base/units.h"

namespace cleat {
namespace {

constexpr uint64_t kSuperblockMagic = 0x474f4c5441454c43;  // "CLEATLOG"
// Every version checksums this many bytes, so that damage and a newer version can be told apart.
constexpr size_t kSuperblockChecksumBytes = 496;

// The CRC32C of these four bytes is zero, so as a prefix they change no checksum.
constexpr uint32_t kNeutralCrcPrefix = 0x9be09bab;

struct SuperblockPrefix {
  uint64_t magic = kSuperblockMagic;
  uint32_t crc = 0;
  uint32_t version = kStoreFormatVersion;
};

uint32_t ComputeSuperblockCrc(const char* copy) {
  return ComputeCrc32c({copy + offsetof(SuperblockPrefix, version), kSuperblockChecksumBytes});
}

uint32_t GetLogVersion(const Superblock& superblock) {
  if (superblock.allows_table_ids != 0) return kLogVersion;
  if (superblock.has_sector_crcs != 0) return kSectorCrcLogVersion;
  if (superblock.merged_log_count != 0) return kMergedLogVersion;
  return superblock.allows_floors != 0 ? kFloorLogVersion : kStoreFormatVersion;
}

uint64_t CountBlocks(uint64_t data_bytes) {
  return AlignUp(data_bytes, kLogBlockDataBytes) / kLogBlockDataBytes;
}

}  // namespace

uint64_t Superblock::GetBlockDataOffset(uint64_t position) const {
  return has_sector_crcs != 0 && position >= sector_crc_position ? kLogBlockDataOffset
                                                                 : sizeof(LogBlockHeader);
}

Buffer EncodeSuperblock(const Superblock& superblock) {
  Buffer buffer = AllocateZeros(kSuperblockBytes);
  char* copy = buffer.data();
  const SuperblockPrefix prefix{.version = GetLogVersion(superblock)};
  std::memcpy(copy, &prefix, sizeof(prefix));
  std::memcpy(copy + sizeof(prefix), &superblock, sizeof(superblock));
  const uint32_t crc = ComputeSuperblockCrc(copy);
  std::memcpy(copy + offsetof(SuperblockPrefix, crc), &crc, sizeof(crc));
  std::memcpy(copy + kBlockBytes, copy, kBlockBytes);
  return buffer;
}

Result<Superblock> DecodeSuperblock(std::string_view bytes) {
  std::optional<Superblock> newest;
  for (size_t offset = 0; offset < kSuperblockBytes; offset += kBlockBytes) {
    std::string_view copy = bytes.substr(offset, kBlockBytes);
    const uint32_t crc = ComputeSuperblockCrc(copy.data());
    const SuperblockPrefix prefix = *ConsumeStruct<SuperblockPrefix>(copy);
    if (prefix.magic != kSuperblockMagic || prefix.crc != crc) continue;
    if (prefix.version < kStoreFormatVersion || prefix.version > kLogVersion) {
      return Status(
          StatusCode::kUnsupportedVersion,
          "store format version {} is not supported; this program reads versions {} to {}",
          prefix.version, kStoreFormatVersion, kLogVersion);
    }
    const Superblock superblock = *ConsumeStruct<Superblock>(copy);
    if (!newest || superblock.write_count > newest->write_count) newest = superblock;
  }
  if (!newest) return Status(StatusCode::kCorruptData, "both superblock copies are damaged");
  return *newest;
}

uint64_t GetBatchBytes(uint64_t entry_bytes) {
  return CountBlocks(sizeof(BatchHeader) + entry_bytes) * kBlockBytes;
}

LogBlockHeader ParseLogBlockHeader(std::string_view block) {
  return *ConsumeStruct<LogBlockHeader>(block);
}

bool HasValidLogChecksum(std::string_view block) {
  return ParseLogBlockHeader(block).crc == ComputeCrc32c(block.substr(sizeof(LogBlockHeader::crc)));
}

bool IsUnusedLogBlock(const LogBlockHeader& header, uint64_t position, uint64_t capacity_bytes) {
  if (header.generation == 0) return position < capacity_bytes && header.position == 0;
  return header.position < position && (position - header.position) % capacity_bytes == 0;
}

SectorCrcs ComputeSectorCrcs(std::string_view block) {
  SectorCrcs crcs;
  for (size_t index = 0; index < crcs.size(); ++index) {
    crcs[index] = ComputeCrc32c(block.substr((index + 1) * kSectorBytes, kSectorBytes));
  }
  return crcs;
}

bool HasUnwrittenSector(std::string_view block) {
  std::string_view stored = block.substr(sizeof(LogBlockHeader));
  return !std::ranges::equal(*ConsumeStruct<SectorCrcs>(stored), ComputeSectorCrcs(block),
                             std::not_equal_to());
}

void ConvertToEmptyBatch(std::span<char> block, uint64_t generation, uint64_t position) {
  // In the layout of each version, zeros after the header are a BatchHeader without a directory.
  std::ranges::fill(block.first(kSectorBytes), 0);
  LogBlockHeader header{.crc = kNeutralCrcPrefix,
                        .generation = static_cast<uint32_t>(generation),
                        .position = position,
                        .batch_block_count = 1};
  std::memcpy(block.data(), &header, sizeof(header));
  header.crc = ComputeCrc32c({block.data(), block.size()});
  std::memcpy(block.data(), &header, sizeof(header));
}

BatchEncoder::BatchEncoder(uint64_t generation, uint64_t position, Parts parts,
                           std::shared_ptr<SectorCrcTable> sector_crcs)
    : sector_crcs_(std::move(sector_crcs)), parts_(std::move(parts)) {
  uint64_t data_bytes = 0;
  for (const Buffer& part : parts_) data_bytes += part.size();
  header_ = {.crc = kNeutralCrcPrefix,
             .generation = static_cast<uint32_t>(generation),
             .position = position,
             .batch_block_count = static_cast<uint32_t>(CountBlocks(data_bytes))};
}

Buffer BatchEncoder::EncodeBlocks(uint64_t max_block_count) {
  Buffer blocks = AllocateBlocks(max_block_count);
  FillBlocks(blocks);
  return blocks;
}

Buffer BatchEncoder::AllocateBlocks(uint64_t max_block_count) const {
  const uint64_t block_count = std::min(max_block_count, CountRemainingBlocks());
  // With few distinct sizes, the memory of a recent batch is reused while it is in the cache.
  const uint64_t allocated_count = block_count > 8 ? AlignUp(block_count, 8) : block_count;
  return Buffer::AllocateAligned(allocated_count * kBlockBytes).Slice(0, block_count * kBlockBytes);
}

void BatchEncoder::FillBlocks(const Buffer& blocks) {
  for (size_t offset = 0; offset < blocks.size(); offset += kBlockBytes) {
    char* block = blocks.data() + offset;
    std::memcpy(block, &header_, sizeof(header_));
    FillBlock({block + kLogBlockDataOffset, kLogBlockDataBytes});
    const SectorCrcs old_crcs = ExchangeSectorCrcs({block, kBlockBytes});
    std::memcpy(block + sizeof(header_), &old_crcs, sizeof(old_crcs));
    // A whole aligned block takes half as long as its last 4,092 bytes.
    const uint32_t crc = ComputeCrc32c({block, kBlockBytes});
    std::memcpy(block, &crc, sizeof(crc));
    header_.position += kBlockBytes;
    ++header_.index_in_batch;
  }
}

SectorCrcs BatchEncoder::ExchangeSectorCrcs(std::string_view block) {
  if (!sector_crcs_) return {};
  const SectorCrcs new_crcs = ComputeSectorCrcs(block);
  SectorCrcs old_crcs = std::exchange(sector_crcs_->GetCrcs(header_.position), new_crcs);
  for (size_t index = 0; index < old_crcs.size(); ++index) {
    if (old_crcs[index] == new_crcs[index]) old_crcs[index] = ~old_crcs[index];
  }
  return old_crcs;
}

void BatchEncoder::SkipBlocks(const Buffer& blocks) {
  const size_t block_count = blocks.size() / kBlockBytes;
  header_.position += blocks.size();
  header_.index_in_batch += block_count;
  size_t data_bytes = block_count * kLogBlockDataBytes;
  while (data_bytes > 0 && part_index_ < parts_.size()) data_bytes -= TakeData(data_bytes).size();
}

std::string_view BatchEncoder::TakeData(size_t max_bytes) {
  const Buffer& part = parts_[part_index_];
  const std::string_view data = part.view().substr(part_offset_, max_bytes);
  part_offset_ += data.size();
  if (part_offset_ == part.size()) {
    ++part_index_;
    part_offset_ = 0;
  }
  return data;
}

void BatchEncoder::FillBlock(std::span<char> data) {
  while (!data.empty() && part_index_ < parts_.size()) {
    data = data.subspan(TakeData(data.size()).copy(data.data(), data.size()));
  }
  std::ranges::fill(data, 0);
}

}  // namespace cleat
