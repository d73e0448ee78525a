#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "store/image/block_table.h"

namespace cleat {

// No page has a block above `seq` if it was last written by an update through `update_count`, and
// after that of the previous bound.
struct SeqBound {
  uint64_t update_count = 0;
  Seq seq = 0;
};

inline constexpr size_t kMaxSeqBounds = 16;

// What a replica's metadata holds of its image.
struct ImageSummary {
  bool IsMapped(uint64_t page_index) const {
    return page_index / 64 < mapped_pages.size() &&
           (mapped_pages[page_index / 64] >> page_index % 64 & 1) != 0;
  }
  // The page is mapped.
  GenerationRange GetGenerations(uint64_t page_index) const {
    return {page_generations[CountMappedPages(page_index)],
            static_cast<PageGeneration>(update_count)};
  }
  // No committed update has put a higher seq in the page, which is mapped.
  Seq GetSeqBound(uint64_t page_index) const;
  // Maps the page, with the generation of the current update.
  void RecordPageWrite(uint64_t page_index, Seq highest_seq);
  // The page is mapped.
  void UnmapPage(uint64_t page_index);
  // Counts the mapped pages whose generation differs from that of the previous one.
  size_t CountGenerationChanges() const;
  // Returns the first mapped page from `first_index` on, or kTablePageCount if there is none.
  uint64_t FindMappedPage(uint64_t first_index) const;
  // Counts the mapped pages below `end_index`.
  size_t CountMappedPages(uint64_t end_index) const;

  uint64_t allocated_bytes = 0;
  // A bit per table page that has been written. The span of any other page is a hole, whatever the
  // file holds, so zeros in a written page are damage and never mistaken for holes.
  std::vector<uint64_t> mapped_pages;
  // Of each mapped page, in order. A table sector of an earlier generation has missed a write.
  std::vector<PageGeneration> page_generations;
  // Ascending by update. Recent updates have one each, and older ones share them.
  std::vector<SeqBound> seq_bounds;
  // Of the updates that have begun. It is durable before they write, so no two share a generation.
  uint64_t update_count = 0;
  // A page that always has a recent generation, so that one read shows whether the whole file is an
  // old copy. It need not be mapped before the first committed update.
  uint64_t witness_page_index = 0;
  uint64_t table_id = 0;  // See MakeTableId. Zero until the first update of kImageVersion begins.
  bool has_version1_pages = false;
};

// For the file of a frozen layer.
std::string EncodeSummary(const ImageSummary& image);
std::optional<ImageSummary> DecodeSummary(std::string_view bytes);

// The parts of its encoding. A Consume function returns false if `bytes` is malformed.
void AppendImageFields(const ImageSummary& image, std::string& bytes);
bool ConsumeImageFields(std::string_view& bytes, size_t word_count, ImageSummary& image);
void AppendSeqBounds(const ImageSummary& image, std::string& bytes);
bool ConsumeSeqBounds(std::string_view& bytes, ImageSummary& image);
void AppendGenerationRuns(const ImageSummary& image, std::string& bytes);
// `image.page_generations` has its final size.
bool ConsumeGenerationRuns(std::string_view& bytes, ImageSummary& image);

// Blocks whose unused slots may still have space: those in `range` that changed after the seq.
struct UnfreedBlocks {
  ByteRange range;
  Seq changed_after = 0;
};

}  // namespace cleat
