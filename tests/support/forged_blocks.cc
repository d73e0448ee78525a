#include "support/forged_blocks.h"

#include "base/check.h"
#include "base/crc32c.h"
#include "store/image/block_table.h"

namespace cleat {
namespace {

std::string EncodeChecksum(std::string_view block, uint64_t offset) {
  const uint32_t value = BlockChecksum::Compute(block, ComputeCrc32c(block), offset).value;
  return std::string(ViewBytes(value));
}

void ForgeBlock(FileContents& image, uint64_t block_index, std::string_view new_contents) {
  const uint64_t offset =
      (block_index * kBlockBytes - GetFileOffset(0, BlockState::kPrimarySlot)) % kChunkBytes;
  const uint64_t page_index = offset / kTablePageSpanBytes;
  std::string page(image.GetBlock(page_index).data.view());
  const size_t entry = page.find(EncodeChecksum(image.GetBlock(block_index).data.view(), offset));
  CLEAT_CHECK(entry != std::string::npos);
  page.replace(entry, sizeof(uint32_t), EncodeChecksum(new_contents, offset));
  // A sector begins with the CRC of its other bytes.
  const size_t sector = entry / kSectorBytes * kSectorBytes;
  const uint32_t crc = ComputeCrc32c(page.substr(sector + sizeof(crc), kSectorBytes - sizeof(crc)));
  page.replace(sector, sizeof(crc), ViewBytes(crc));
  image.SetBlock(page_index, FileBlock::CopyFrom(page.data()), /*durable=*/true);
  image.SetBlock(block_index, FileBlock::CopyFrom(new_contents.data()), /*durable=*/true);
}

}  // namespace

size_t ForgeImageBlocks(SimulatedDrive& drive, std::string_view contents,
                        std::string_view new_contents) {
  CLEAT_CHECK(new_contents.size() == kBlockBytes);
  size_t block_count = 0;
  for (const auto& [name, file] : drive.TakeSnapshot()) {
    for (const uint64_t index : file.ListNonzeroBlocks()) {
      if (!name.ends_with(".image") || file.GetBlock(index).data.view() != contents) continue;
      ForgeBlock(*drive.FindFile(name), index, new_contents);
      ++block_count;
    }
  }
  return block_count;
}

}  // namespace cleat
