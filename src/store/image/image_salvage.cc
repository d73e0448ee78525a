#include "store/image/image_salvage.h"

#include <limits>

#include "store/image/image_id.h"

namespace cleat {
namespace {

BlockFragments ReadImageFragments(FileBlockReader read_block, uint64_t image_id, uint64_t offset,
                                  PageGeneration generation) {
  std::string slots;
  for (const BlockState slot : {BlockState::kPrimarySlot, BlockState::kAlternateSlot}) {
    std::string block;
    read_block(GetFileOffset(offset, slot), block);  // Unread sectors fail their CRC.
    slots += block;
  }
  return BlockFragments::Decode(slots, image_id, offset, {generation, generation + INT32_MAX});
}

}  // namespace

Status SalvageImageBlocks(FileBlockReader read_block, uint64_t image_id, bool has_lower_layer,
                          const SalvageOutput& output) {
  constexpr GenerationRange kAnyGeneration{0, std::numeric_limits<PageGeneration>::max()};
  TableIds ids{.version1_id = image_id};
  std::string block;
  for (uint64_t page_index = 0; page_index < kTablePageCount; ++page_index) {
    const ByteRange span{page_index * kTablePageSpanBytes, kTablePageSpanBytes};
    const bool is_read = read_block(page_index * kBlockBytes, block);
    if (is_read && block.find_first_not_of('\0') == std::string::npos) continue;
    // Only the log has the random half of the table ID.
    if (const auto id = TablePage::FindTableId(block);
        id && ids.table_id == 0 && *id == MakeTableId(image_id, *id)) {
      ids.table_id = *id;
    }
    TablePage table;
    if (!is_read || !table.Decode(block, ids, page_index, kAnyGeneration).ok()) {
      CLEAT_RETURN_IF_ERROR(output.WriteDamage(span));
      continue;
    }
    for (uint64_t offset = span.offset; offset < span.end(); offset += kBlockBytes) {
      const BlockState state = table.GetState(offset);
      if (has_lower_layer && state != BlockState::kInherited && table.GetSeq(offset) != 0) {
        CLEAT_RETURN_IF_ERROR(output.ResetRange({offset, kBlockBytes}));
      }
      if (!IsAllocated(state)) continue;
      if (state == BlockState::kFragmented) {
        CLEAT_RETURN_IF_ERROR(output.WriteFragments(
            ReadImageFragments(read_block, image_id, offset, table.GetChecksum(offset).value)));
        continue;
      }
      const bool is_intact = state != BlockState::kDamaged &&
                             read_block(GetFileOffset(offset, state), block) &&
                             table.GetChecksum(offset).Matches(block, offset);
      CLEAT_RETURN_IF_ERROR(is_intact ? output.WriteRange({offset, kBlockBytes}, block)
                                      : output.WriteDamage({offset, kBlockBytes}));
    }
  }
  return {};
}

}  // namespace cleat
