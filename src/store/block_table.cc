#include "store/block_table.h"

#include <algorithm>
#include <limits>

#include "base/crc32c.h"
#include "base/test_hooks.h"
#include "store/image_id.h"
#include "store/log_format.h"

namespace cleat {

uint32_t TablePage::ComputeSectorCrc(const Sector& sector) {
  return ComputeCrc32c(ViewBytes(sector).substr(sizeof(sector.crc)));
}

void TablePage::Decode(std::string_view bytes, uint64_t image_id, uint64_t page_index) {
  uint64_t sector_index = page_index * kSectorsPerTablePage;
  for (Sector& sector : sectors_) {
    sector = *ConsumeStruct<Sector>(bytes);
    const bool is_intact =
        sector.version == kStoreFormatVersion && sector.image_id == GetImageFileId(image_id) &&
        sector.sector_index == sector_index && sector.crc == ComputeSectorCrc(sector);
    ++sector_index;
    if (is_intact) continue;
    CLEAT_COVER("store_found_damaged_table_sector");
    had_damaged_sector_ = true;
    sector = {};
    sector.states.fill(BlockState::kDamaged);
    sector.seqs.fill(std::numeric_limits<Seq>::max());
  }
}

void TablePage::Encode(uint64_t image_id, uint64_t page_index, char* output) const {
  uint64_t sector_index = page_index * kSectorsPerTablePage;
  for (Sector sector : sectors_) {
    sector.version = kStoreFormatVersion;
    sector.image_id = GetImageFileId(image_id);
    sector.sector_index = sector_index++;
    sector.crc = ComputeSectorCrc(sector);
    output = std::ranges::copy(ViewBytes(sector), output).out;
  }
}

void TablePage::SetBlock(uint64_t offset, BlockState state, uint32_t crc, Seq seq) {
  Sector& sector = sectors_[GetSectorIndex(offset)];
  const size_t index = GetIndex(offset);
  sector.states[index] = state;
  sector.crcs[index] = crc;
  Seq& last_modified = sector.seqs[index / kBlocksPerSeq];
  last_modified = std::max(last_modified, seq);
}

uint64_t TablePage::CountAllocatedBlocks() const {
  uint64_t block_count = 0;
  for (const Sector& sector : sectors_) {
    block_count += kBlocksPerTableSector - std::ranges::count(sector.states, BlockState::kHole);
  }
  return block_count;
}

}  // namespace cleat
