#include "store/image/image_salvage.h"

#include <limits>

#include "store/image/image.h"
#include "store/image/image_id.h"

namespace cleat {
namespace {

bool IsUnwrittenPage(std::string_view page) {
  return page.find_first_not_of('\0') == std::string_view::npos;
}

// Only the summary has the random half of the table ID. Returns zero if `page` does not show it.
uint64_t FindOwnTableId(std::string_view page, uint64_t image_id) {
  const std::optional<uint64_t> id = TablePage::FindTableId(page);
  return id && *id == MakeTableId(image_id, *id) ? *id : 0;
}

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

Task<> Image::RebuildSummary(uint64_t update_count) {
  ImageSummary summary{.mapped_pages = std::vector<uint64_t>(kTablePageCount / 64),
                       .update_count = update_count,
                       .has_version1_pages = true};
  for (uint64_t index = 0; index < kTablePageCount; ++index) {
    const Result<Buffer> page = co_await ReadFile({index * kBlockBytes, kBlockBytes});
    if (page.ok() && IsUnwrittenPage(page->view())) continue;
    summary.mapped_pages[index / 64] |= uint64_t{1} << index % 64;
    summary.page_generations.push_back(0);
    if (page.ok() && summary.table_id == 0) summary.table_id = FindOwnTableId(page->view(), id_);
  }
  // A layer has at least one page, so this table is lost, and every page stays damaged.
  if (!summary.page_generations.empty()) summary_ = std::move(summary);
}

Result<SalvagedLayer> SalvageImageBlocks(FileBlockReader read_block, uint64_t image_id,
                                         const RangeSet& lower_spans, const SalvageOutput& output) {
  constexpr GenerationRange kAnyGeneration{0, std::numeric_limits<PageGeneration>::max()};
  TableIds ids{.version1_id = image_id};
  SalvagedLayer layer;
  std::string block;
  for (uint64_t page_index = 0; page_index < kTablePageCount; ++page_index) {
    const ByteRange span{page_index * kTablePageSpanBytes, kTablePageSpanBytes};
    const bool is_read = read_block(page_index * kBlockBytes, block);
    if (is_read && IsUnwrittenPage(block)) continue;
    layer.spans.Insert(span);
    if (ids.table_id == 0) ids.table_id = FindOwnTableId(block, image_id);
    TablePage table;
    if (!is_read || !table.Decode(block, ids, page_index, kAnyGeneration).ok()) {
      layer.replaced.Insert(span);
      CLEAT_RETURN_IF_ERROR(output.WriteDamage(span));
      continue;
    }
    RangeSet replaced;
    for (uint64_t offset = span.offset; offset < span.end(); offset += kBlockBytes) {
      if (table.GetState(offset) != BlockState::kInherited) {
        replaced.Insert({offset, kBlockBytes});
      } else if (!lower_spans.Contains(span)) {
        CLEAT_RETURN_IF_ERROR(output.WriteDamage({offset, kBlockBytes}));
      }
    }
    for (const ByteRange range : replaced.GetRanges()) {
      layer.replaced.Insert(range);
      if (lower_spans.Contains(span)) CLEAT_RETURN_IF_ERROR(output.ResetRange(range));
    }
    for (uint64_t offset = span.offset; offset < span.end(); offset += kBlockBytes) {
      const BlockState state = table.GetState(offset);
      if (table.GetSeq(offset) != kUnknownSeq)
        layer.highest_seq = std::max(layer.highest_seq, table.GetSeq(offset));
      if (!IsAllocated(state)) continue;
      layer.allocated.Insert({offset, kBlockBytes});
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
  return layer;
}

}  // namespace cleat
