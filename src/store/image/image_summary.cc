#include "store/image/image_summary.h"

#include <algorithm>
#include <bit>

#include "store/log/run_encoding.h"

namespace cleat {
namespace {

struct SummaryHeader {
  uint64_t allocated_bytes = 0;
  uint64_t table_id = 0;
  uint32_t bitmap_word_count = 0;
  uint32_t has_version1_pages = 0;
};

// Merges the two adjacent bounds that together span the fewest updates for their age.
void MergeSeqBounds(std::vector<SeqBound>& bounds) {
  const auto compute_relative_span = [&bounds](auto bound) {
    const uint64_t start = std::prev(bound)->update_count;
    return static_cast<double>(std::next(bound)->update_count - start) /
           static_cast<double>(bounds.back().update_count - start);
  };
  auto merged = std::next(bounds.begin());
  for (auto bound = merged; bound != std::prev(bounds.end()); ++bound) {
    if (compute_relative_span(bound) < compute_relative_span(merged)) merged = bound;
  }
  std::next(merged)->seq = std::max(std::next(merged)->seq, merged->seq);
  bounds.erase(merged);
}

}  // namespace

Seq ImageSummary::GetSeqBound(uint64_t page_index) const {
  const auto [first, last] = GetGenerations(page_index);
  const auto bound = std::ranges::lower_bound(seq_bounds, update_count - (last - first), {},
                                              &SeqBound::update_count);
  return bound == seq_bounds.end() ? kUnknownSeq : bound->seq;
}

void ImageSummary::RecordPageWrite(uint64_t page_index, Seq highest_seq) {
  CLEAT_CHECK(update_count > 0);
  // An earlier release wrote those pages.
  if (seq_bounds.empty() && !mapped_pages.empty()) seq_bounds = {{update_count - 1, kUnknownSeq}};
  if (seq_bounds.empty() || seq_bounds.back().update_count != update_count) {
    seq_bounds.push_back({update_count});
  }
  seq_bounds.back().seq = std::max(seq_bounds.back().seq, highest_seq);
  if (seq_bounds.size() > kMaxSeqBounds) MergeSeqBounds(seq_bounds);

  auto generation =
      std::next(page_generations.begin(), static_cast<ptrdiff_t>(CountMappedPages(page_index)));
  if (!IsMapped(page_index)) {
    generation = page_generations.emplace(generation);
    mapped_pages.resize(std::max<size_t>(mapped_pages.size(), page_index / 64 + 1));
    mapped_pages[page_index / 64] |= uint64_t{1} << page_index % 64;
  }
  *generation = update_count;
}

void ImageSummary::UnmapPage(uint64_t page_index) {
  page_generations.erase(
      std::next(page_generations.begin(), static_cast<ptrdiff_t>(CountMappedPages(page_index))));
  mapped_pages[page_index / 64] &= ~(uint64_t{1} << page_index % 64);
  if (page_generations.empty()) mapped_pages.clear();
}

size_t ImageSummary::CountGenerationChanges() const {
  size_t change_count = 0;
  for (size_t index = 1; index < page_generations.size(); ++index) {
    if (page_generations[index] != page_generations[index - 1]) ++change_count;
  }
  return change_count;
}

uint64_t ImageSummary::FindMappedPage(uint64_t first_index) const {
  for (uint64_t index = first_index; index < mapped_pages.size() * 64; ++index) {
    if (IsMapped(index)) return index;
  }
  return kTablePageCount;
}

size_t ImageSummary::CountMappedPages(uint64_t end_index) const {
  size_t page_count = 0;
  for (size_t index = 0; index < mapped_pages.size() && index * 64 < end_index; ++index) {
    const uint64_t bit_count = std::min<uint64_t>(64, end_index - index * 64);
    page_count += std::popcount(mapped_pages[index] << (64 - bit_count));
  }
  return page_count;
}

std::string EncodeSummary(const ImageSummary& image) {
  std::string bytes(ViewBytes(SummaryHeader{image.allocated_bytes, image.table_id,
                                            static_cast<uint32_t>(image.mapped_pages.size()),
                                            image.has_version1_pages}));
  AppendImageFields(image, bytes);
  AppendGenerationRuns(image, bytes);
  AppendSeqBounds(image, bytes);
  return bytes;
}

std::optional<ImageSummary> DecodeSummary(std::string_view bytes) {
  const auto header = ConsumeStruct<SummaryHeader>(bytes);
  if (!header) return std::nullopt;
  ImageSummary image{.allocated_bytes = header->allocated_bytes,
                     .table_id = header->table_id,
                     .has_version1_pages = header->has_version1_pages != 0};
  if (!ConsumeImageFields(bytes, header->bitmap_word_count, image)) return std::nullopt;
  image.page_generations.resize(image.CountMappedPages(UINT64_MAX));
  if (!ConsumeGenerationRuns(bytes, image) || !ConsumeSeqBounds(bytes, image)) return std::nullopt;
  return image;
}

// The update count, the witness page, and the bitmap without its zero words. Before each eight
// words, a byte tells which of them are present.
void AppendImageFields(const ImageSummary& image, std::string& bytes) {
  bytes += ViewBytes(image.update_count);
  bytes += ViewBytes(static_cast<uint16_t>(image.witness_page_index));
  size_t mask_offset = 0;
  for (size_t index = 0; index < image.mapped_pages.size(); ++index) {
    if (index % 8 == 0) mask_offset = (bytes += '\0').size() - 1;
    if (image.mapped_pages[index] == 0) continue;
    bytes[mask_offset] = static_cast<char>(bytes[mask_offset] | 1 << index % 8);
    bytes += ViewBytes(image.mapped_pages[index]);
  }
}

bool ConsumeImageFields(std::string_view& bytes, size_t word_count, ImageSummary& image) {
  const auto update_count = ConsumeStruct<uint64_t>(bytes);
  const auto witness_page_index = ConsumeStruct<uint16_t>(bytes);
  if (!update_count || !witness_page_index) return false;
  image.update_count = *update_count;
  image.witness_page_index = *witness_page_index;
  std::optional<uint8_t> mask;
  for (size_t index = 0; index < word_count; ++index) {
    if (index % 8 == 0) mask = ConsumeStruct<uint8_t>(bytes);
    if (!mask) return false;
    const auto word = (*mask >> index % 8 & 1) != 0 ? ConsumeStruct<uint64_t>(bytes) : 0;
    if (!word) return false;
    image.mapped_pages.push_back(*word);
  }
  return image.witness_page_index < kTablePageCount;
}

// The count, and each bound's difference to the previous one.
void AppendSeqBounds(const ImageSummary& image, std::string& bytes) {
  AppendVarint(image.seq_bounds.size(), bytes);
  for (SeqBound previous; const SeqBound bound : image.seq_bounds) {
    AppendVarint(bound.update_count - previous.update_count, bytes);
    AppendVarint(bound.seq - previous.seq, bytes);
    previous = bound;
  }
}

bool ConsumeSeqBounds(std::string_view& bytes, ImageSummary& image) {
  const std::optional<uint64_t> count = ConsumeVarint(bytes);
  if (!count || *count > kMaxSeqBounds) return false;
  for (SeqBound bound; image.seq_bounds.size() < *count; image.seq_bounds.push_back(bound)) {
    const std::optional<uint64_t> update_difference = ConsumeVarint(bytes);
    const std::optional<uint64_t> seq_difference = ConsumeVarint(bytes);
    if (!update_difference || !seq_difference) return false;
    bound = {bound.update_count + *update_difference, bound.seq + *seq_difference};
  }
  return true;
}

// The age of each generation, in updates.
void AppendGenerationRuns(const ImageSummary& image, std::string& bytes) {
  std::vector<uint64_t> ages(image.page_generations.size());
  std::ranges::transform(image.page_generations, ages.begin(), [&](PageGeneration generation) {
    return static_cast<PageGeneration>(image.update_count - generation);
  });
  AppendRuns(ages, bytes);
}

bool ConsumeGenerationRuns(std::string_view& bytes, ImageSummary& image) {
  std::vector<uint64_t> ages(image.page_generations.size());
  if (!ConsumeRuns(bytes, ages)) return false;
  std::ranges::transform(ages, image.page_generations.begin(),
                         [&](uint64_t age) { return image.update_count - age; });
  return true;
}

}  // namespace cleat
