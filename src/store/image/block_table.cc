#include "store/image/block_table.h"

#include <xxhash.h>
#ifdef __x86_64__
#include <xxh_x86dispatch.h>  // Selects AVX2 or AVX-512 at run time, instead of SSE2.
#endif

#include <algorithm>
#include <span>
#include <utility>
#include <vector>

#include "base/crc32c.h"
#include "base/test_hooks.h"

namespace cleat {

uint64_t HashBlock(std::string_view block, uint64_t offset) {
  return XXH3_64bits_withSeed(block.data(), block.size(), offset);
}

BlockChecksum BlockChecksum::Compute(std::string_view block, uint32_t crc, uint64_t offset) {
  return {crc ^ static_cast<uint32_t>(HashBlock(block, offset)), /*has_hash=*/true};
}

bool BlockChecksum::Matches(std::string_view block, uint64_t offset) const {
  return Matches(block, ComputeCrc32c(block), offset);
}

bool BlockChecksum::Matches(std::string_view block, uint32_t crc, uint64_t offset) const {
  return value == (has_hash ? Compute(block, crc, offset).value : crc);
}

uint32_t TablePage::ComputeSectorCrc(const Sector& sector) {
  return ComputeCrc32c(ViewBytes(sector).substr(sizeof(sector.crc)));
}

void TablePage::SalvageEntries(const Sector& damaged, bool is_corrected, Sector& sector) {
  for (size_t index = 0; index < kBlocksPerTableSector; ++index) {
    const uint64_t bit = uint64_t{1} << index;
    const BlockState state = damaged.states[index];
    // A destroyed entry looks like that of a hole.
    if (damaged.crcs[index] == 0 && !(is_corrected && state == BlockState::kHole)) continue;
    const bool has_no_slot = state == BlockState::kDamaged || state == BlockState::kFragmented;
    if (has_no_slot && (damaged.hashed_blocks & bit) == 0) continue;
    sector.crcs[index] = damaged.crcs[index];
    sector.hashed_blocks |= bit;
  }
  sector.lost_entries = is_corrected ? damaged.lost_entries | ~damaged.hashed_blocks : UINT64_MAX;
}

// At this length, CRC32C tells one flipped bit from up to four others.
bool TablePage::CorrectFlippedBit(Sector& sector) {
  for (std::byte& byte : std::as_writable_bytes(std::span(&sector, 1))) {
    for (int bit = 0; bit < 8; ++bit) {
      byte ^= std::byte{1} << bit;
      if (sector.crc == ComputeSectorCrc(sector)) return true;
      byte ^= std::byte{1} << bit;
    }
  }
  return false;
}

void TablePage::MarkAllDamaged() {
  for (Sector& sector : sectors_) sector.states.fill(BlockState::kDamaged);
}

void TablePage::InheritBlocks(const TablePage& lower, LayerNumber lower_number) {
  for (size_t sector_index = 0; sector_index < kSectorsPerTablePage; ++sector_index) {
    const Sector& source = lower.sectors_[sector_index];
    Sector& sector = sectors_[sector_index];
    sector.seqs = source.seqs;
    for (size_t index = 0; index < kBlocksPerTableSector; ++index) {
      const BlockState state = source.states[index];
      if (state == BlockState::kHole) continue;
      sector.states[index] = BlockState::kInherited;
      sector.crcs[index] = state == BlockState::kInherited ? source.crcs[index] : lower_number;
    }
  }
}

std::optional<uint64_t> TablePage::FindTableId(std::string_view bytes) {
  while (const std::optional<Sector> sector = ConsumeStruct<Sector>(bytes)) {
    if (sector->version == kImageVersion && sector->crc == ComputeSectorCrc(*sector))
      return sector->id;
  }
  return std::nullopt;
}

Status TablePage::Decode(std::string_view bytes, const TableIds& ids, uint64_t page_index,
                         GenerationRange generations, Seq page_seq) {
  std::array<Seq, kSectorsPerTablePage> sector_seqs{};
  sector_seqs.fill(page_seq);
  std::vector<size_t> damaged_indices;
  is_foreign_ = true;
  for (size_t index = 0; index < kSectorsPerTablePage; ++index) {
    const uint64_t sector_index = page_index * kSectorsPerTablePage + index;
    Sector& sector = sectors_[index];
    sector = *ConsumeStruct<Sector>(bytes);
    const bool has_valid_crc = sector.crc == ComputeSectorCrc(sector);
    const bool is_own = has_valid_crc && sector.HasId(ids);
    is_foreign_ &= has_valid_crc && !is_own;
    if (is_own && !sector.HasKnownVersion()) {
      return {StatusCode::kUnsupportedVersion,
              "image format version {} is not supported; this program reads versions 1 to {}",
              sector.version, kImageVersion};
    }
    if (is_own) generation_ = std::max(generation_.value_or(0), sector.generation);
    const bool has_own_index = sector.sector_index == sector_index;
    if (is_own && has_own_index && generations.Contains(sector.generation)) {
      if (sector.version != 1) {
        sector_seqs[GetPairedIndex(index)] = Seq{sector.pair_seq_high} << 32 | sector.pair_seq_low;
      }
      continue;
    }
    CLEAT_COVER("store_found_damaged_table_sector");
    had_damaged_sector_ = true;
    Sector damaged = std::exchange(sector, {});
    sector.states.fill(BlockState::kDamaged);
    damaged_indices.push_back(index);
    // Beside a sector that has missed a write, the slots may have missed it too.
    const bool is_garbled =
        !has_valid_crc && (damaged.HasId(ids) || (damaged.HasKnownVersion() && has_own_index));
    if (!is_garbled) continue;
    const bool is_corrected =
        CorrectFlippedBit(damaged) && damaged.sector_index == sector_index && damaged.HasId(ids);
    if (generations.Contains(damaged.generation)) SalvageEntries(damaged, is_corrected, sector);
  }
  for (const size_t index : damaged_indices) sectors_[index].seqs.fill(sector_seqs[index]);
  return {};
}

void TablePage::Encode(uint64_t table_id, uint64_t page_index, PageGeneration generation,
                       char* output) const {
  CLEAT_CHECK(table_id != 0);
  for (size_t index = 0; index < kSectorsPerTablePage; ++index) {
    Sector sector = sectors_[index];
    const Seq pair_seq = std::ranges::max(sectors_[GetPairedIndex(index)].seqs);
    sector.version = kImageVersion;
    sector.id = table_id;
    sector.sector_index = static_cast<uint32_t>(page_index * kSectorsPerTablePage + index);
    sector.generation = generation;
    sector.pair_seq_high = static_cast<uint32_t>(pair_seq >> 32);
    sector.pair_seq_low = static_cast<uint32_t>(pair_seq);
    sector.crc = ComputeSectorCrc(sector);
    output = std::ranges::copy(ViewBytes(sector), output).out;
  }
}

BlockChecksum TablePage::GetChecksum(uint64_t offset) const {
  const Sector& sector = GetSector(offset);
  const size_t index = GetIndex(offset);
  return {sector.crcs[index], (sector.hashed_blocks >> index & 1) != 0};
}

Seq TablePage::GetHighestSeq() const {
  Seq seq = 0;
  for (const Sector& sector : sectors_) seq = std::max(seq, std::ranges::max(sector.seqs));
  return seq;
}

void TablePage::SetBlock(uint64_t offset, BlockState state, BlockChecksum checksum, Seq seq) {
  Sector& sector = sectors_[GetSectorIndex(offset)];
  const size_t index = GetIndex(offset);
  sector.states[index] = state;
  sector.crcs[index] = checksum.value;
  const uint64_t bit = uint64_t{1} << index;
  sector.lost_entries &= ~bit;
  sector.merged_blocks &= ~bit;
  sector.hashed_blocks = (sector.hashed_blocks & ~bit) | (checksum.has_hash ? bit : 0);
  Seq& last_modified = sector.seqs[index / kBlocksPerSeq];
  last_modified = std::max(last_modified, seq);
}

void TablePage::SetMergedSeq(uint64_t offset, Seq seq) {
  Sector& sector = sectors_[GetSectorIndex(offset)];
  if (std::exchange(sector.merged_seq, seq) != seq) sector.merged_blocks = 0;
  sector.merged_blocks |= uint64_t{1} << GetIndex(offset);
}

MergedSeqs TablePage::GetMergedSeqs(uint64_t offset) const {
  const Sector& sector = GetSector(offset);
  return {(sector.merged_blocks >> GetIndex(offset) & 1) != 0 ? sector.merged_seq : 0,
          sector.merged_seq};
}

uint64_t TablePage::CountAllocatedBlocks() const {
  uint64_t block_count = 0;
  for (const Sector& sector : sectors_) {
    block_count += std::ranges::count_if(sector.states, IsAllocated);
  }
  return block_count;
}

}  // namespace cleat
