// What an image knows about the last change of blocks whose table entries are destroyed (K293).

#include <gtest/gtest.h>

#include "store/image/image_summary.h"

namespace cleat {
namespace {

TEST(SeqBoundTest, DamagedSectorTakesItsSeqFromItsPairOrElseFromThePage) {
  constexpr uint64_t kSectorSpanBytes = kBlocksPerTableSector * kBlockBytes;
  constexpr Seq kPageSeq = 99;
  TablePage page;
  for (uint64_t index = 0; index < kSectorsPerTablePage; ++index) {
    page.SetBlock(index * kSectorSpanBytes, BlockState::kHole, {}, 10 + index);
  }
  for (uint32_t damage_mask = 0; damage_mask < 1 << kSectorsPerTablePage; ++damage_mask) {
    const auto is_damaged = [damage_mask](uint64_t index) {
      return (damage_mask >> index & 1) != 0;
    };
    std::string bytes(kBlockBytes, '\0');
    page.Encode(/*table_id=*/7, /*page_index=*/0, /*generation=*/1, bytes.data());
    for (uint64_t index = 0; index < kSectorsPerTablePage; ++index) {
      if (is_damaged(index)) bytes.replace(index * kSectorBytes, kSectorBytes, kSectorBytes, '\0');
    }
    TablePage decoded;
    ASSERT_TRUE(decoded.Decode(bytes, {.table_id = 7}, 0, {1, 1}, kPageSeq).ok());
    for (uint64_t index = 0; index < kSectorsPerTablePage; ++index) {
      EXPECT_EQ(decoded.GetSeq(index * kSectorSpanBytes),
                is_damaged(index) && is_damaged((index + 4) % 8) ? kPageSeq : 10 + index);
    }
  }
}

TEST(SeqBoundTest, BoundIsNeverLowAndKeepsAThirdOfAPagesAge) {
  constexpr uint64_t kUpdateCount = 2000;
  ImageSummary image;
  while (image.update_count < kUpdateCount) {
    ++image.update_count;
    image.RecordPageWrite(image.update_count, image.update_count);
  }
  std::string bytes;
  AppendSeqBounds(image, bytes);
  image.seq_bounds.clear();
  std::string_view rest = bytes;
  ASSERT_TRUE(ConsumeSeqBounds(rest, image) && rest.empty());
  for (uint64_t index = 1; index <= kUpdateCount; ++index) {
    ASSERT_GE(image.GetSeqBound(index), index);
    ASSERT_LE(image.GetSeqBound(index), (index + 2 * kUpdateCount) / 3);
  }
}

TEST(SeqBoundTest, PagesOfAnEarlierReleaseHaveNoBoundUntilTheyAreRewritten) {
  ImageSummary image{.mapped_pages = {0b11}, .page_generations = {0, 3}, .update_count = 4};
  EXPECT_EQ(image.GetSeqBound(0), kUnknownSeq);
  image.RecordPageWrite(0, 50);
  EXPECT_EQ(image.GetSeqBound(0), 50);
  EXPECT_EQ(image.GetSeqBound(1), kUnknownSeq);
}

}  // namespace
}  // namespace cleat
