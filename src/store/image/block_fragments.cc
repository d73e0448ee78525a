#include "store/image/block_fragments.h"

#include <algorithm>

#include "base/crc32c.h"
#include "store/image/image_id.h"

namespace cleat {
namespace {

constexpr size_t kFragmentBytesPerSector = kSectorBytes / 2;

struct FragmentSector {
  uint32_t crc = 0;  // Covers the rest of the sector.
  PageGeneration generation = 0;
  uint64_t image_id = 0;
  uint64_t offset = 0;  // Of `bytes` in the chunk.
  BlockBase base;
  std::array<uint8_t, kFragmentBytesPerSector / 8> intact_bits{};
  ExpectedChecksum checksum{0, 0, 0};  // Of the fragments of all sectors.
  std::array<char, 176> reserved{};
  std::array<char, kFragmentBytesPerSector> bytes{};
};
static_assert(sizeof(FragmentSector) == kSectorBytes);

uint32_t ComputeFragmentCrc(const FragmentSector& sector) {
  return ComputeCrc32c(ViewBytes(sector).substr(sizeof(sector.crc)));
}

bool IsIntactByte(const BlockFragments& fragments, size_t index) {
  return (fragments.intact_bits[index / 8] >> index % 8 & 1) != 0;
}

std::vector<ByteRange> ListByteRanges(const BlockFragments& fragments, bool is_intact) {
  std::vector<ByteRange> ranges;
  for (size_t index = 0; index < kBlockBytes; ++index) {
    if (IsIntactByte(fragments, index) != is_intact) continue;
    const uint64_t offset = fragments.offset + index;
    if (ranges.empty() || ranges.back().end() != offset) ranges.push_back({offset});
    ++ranges.back().length;
  }
  return ranges;
}

}  // namespace

std::optional<ExpectedChecksum> BlockBase::FindChecksum() const {
  if (checksum.value == 0 && checksum.has_hash == 0) return std::nullopt;
  return checksum;
}

BlockFragments BlockFragments::Decode(std::string_view slots, uint64_t image_id, uint64_t offset,
                                      GenerationRange generations) {
  BlockFragments fragments{offset};
  bool has_damaged_sector = false;
  BlockBase undamaged;
  for (size_t index = 0; index < kBlockBytes; index += kFragmentBytesPerSector) {
    FragmentSector sector = ConsumeStruct<FragmentSector>(slots).value_or(FragmentSector());
    if (sector.crc != ComputeFragmentCrc(sector) || sector.image_id != GetImageFileId(image_id) ||
        sector.offset != offset + index || !generations.Contains(sector.generation)) {
      sector = {};
      has_damaged_sector = true;
    } else {
      undamaged.checksum = sector.checksum;
    }
    std::ranges::copy(sector.intact_bits, &fragments.intact_bits[index / 8]);
    std::ranges::copy(sector.bytes, &fragments.bytes[index]);
    if (index == 0) fragments.base = sector.base;
    if (ViewBytes(sector.base) != ViewBytes(fragments.base)) {
      fragments.base = {.seq = std::max(fragments.base.seq, sector.base.seq)};
    }
  }
  if (has_damaged_sector) fragments.base = undamaged;
  return fragments;
}

Buffer BlockFragments::Encode(uint64_t image_id, PageGeneration generation) const {
  Buffer slots = Buffer::AllocateAligned(2 * kBlockBytes);
  char* output = slots.data();
  const ExpectedChecksum checksum = ComputeChecksum();
  for (size_t index = 0; index < kBlockBytes; index += kFragmentBytesPerSector) {
    FragmentSector sector{0, generation, GetImageFileId(image_id), offset + index, base};
    std::copy_n(&intact_bits[index / 8], sector.intact_bits.size(), sector.intact_bits.begin());
    std::copy_n(&bytes[index], sector.bytes.size(), sector.bytes.begin());
    sector.checksum = checksum;
    sector.crc = ComputeFragmentCrc(sector);
    output = std::ranges::copy(ViewBytes(sector), output).out;
  }
  return slots;
}

ExpectedChecksum BlockFragments::ComputeChecksum() const {
  const uint32_t value =
      BlockChecksum::Compute(ViewBlock(), ComputeCrc32c(ViewBlock()), offset).value;
  if (Contains({offset, kBlockBytes})) return {value};
  return {.value = ComputeCrc32c(ViewBytes(intact_bits), value), .is_verified = 0};
}

void BlockFragments::SetBytes(uint64_t first_offset, std::string_view data) {
  for (size_t index = first_offset - offset; const char byte : data) {
    intact_bits[index / 8] |= 1 << index % 8;
    bytes[index++] = byte;
  }
}

void BlockFragments::MarkMissing(ByteRange range) {
  for (size_t index = range.offset - offset; index < range.end() - offset; ++index) {
    intact_bits[index / 8] &= ~(1 << index % 8);
    bytes[index] = 0;
  }
}

bool BlockFragments::Contains(ByteRange range) const {
  for (size_t index = range.offset - offset; index < range.end() - offset; ++index) {
    if (!IsIntactByte(*this, index)) return false;
  }
  return true;
}

std::vector<ByteRange> BlockFragments::ListIntactRanges() const {
  return ListByteRanges(*this, /*is_intact=*/true);
}

std::vector<ByteRange> BlockFragments::ListMissingRanges() const {
  return ListByteRanges(*this, /*is_intact=*/false);
}

Buffer BlockFragments::MergeWith(std::string_view base_block) const {
  Buffer block = Buffer::AllocateAligned(kBlockBytes);
  for (size_t index = 0; index < kBlockBytes; ++index) {
    block.data()[index] = IsIntactByte(*this, index) ? bytes[index] : base_block[index];
  }
  return block;
}

}  // namespace cleat
