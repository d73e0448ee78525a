#include "base/range_set.h"

#include <gtest/gtest.h>

#include <bitset>

#include "support/random.h"

namespace cleat {
namespace {

constexpr size_t kUniverseBytes = 64;

std::vector<ByteRange> ListRuns(const std::bitset<kUniverseBytes>& bytes) {
  std::vector<ByteRange> runs;
  for (size_t offset = 0; offset < kUniverseBytes; ++offset) {
    if (!bytes[offset]) continue;
    if (runs.empty() || runs.back().end() != offset) runs.push_back({offset, 0});
    ++runs.back().length;
  }
  return runs;
}

TEST(RangeSetTest, AgreesWithBitset) {
  Random random(1);
  RangeSet set;
  std::bitset<kUniverseBytes> expected;
  for (int step = 0; step < 10'000; ++step) {
    const ByteRange range =
        ByteRange{random.DrawIndex(kUniverseBytes), random.DrawIndex(12)}.Intersect(
            {0, kUniverseBytes});
    const bool inserts = random.DrawBool();
    bool was_contained = true;
    for (size_t offset = range.offset; offset < range.end(); ++offset) {
      was_contained = was_contained && expected[offset];
      expected[offset] = inserts;
    }
    ASSERT_EQ(set.Contains(range), was_contained);
    inserts ? set.Insert(range) : set.Erase(range);
    ASSERT_EQ(set.GetRanges(), ListRuns(expected));
  }
}

TEST(RangeSetTest, CoarsenFillsTheSmallestGaps) {
  RangeSet set;
  for (const uint64_t offset : {0, 2, 10, 13, 30}) set.Insert({offset, 1});
  set.Coarsen(3);
  EXPECT_EQ(set.GetRanges(), (std::vector<ByteRange>{{0, 3}, {10, 4}, {30, 1}}));
}

}  // namespace
}  // namespace cleat
