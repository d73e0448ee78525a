#include <gtest/gtest.h>

#include "base/buffer.h"
#include "base/byte_range.h"
#include "base/crc32c.h"

namespace cleat {
namespace {

TEST(Crc32cTest, MatchesStandardCheckValue) {
  EXPECT_EQ(ComputeCrc32c("123456789"), 0xe3069283U);
  EXPECT_EQ(ComputeCrc32c("6789", ComputeCrc32c("12345")), 0xe3069283U);
}

TEST(Crc32cTest, BlockChecksumsCombineToTheChecksumOfAllBytes) {
  std::string blocks;
  for (int number = 0; blocks.size() < 3 * kBlockBytes; ++number) blocks += std::to_string(number);
  blocks.resize(3 * kBlockBytes - 1);
  BlockCrcs crcs;
  EXPECT_EQ(ComputeBlockCrcs(blocks, crcs, ComputeCrc32c("prefix")),
            ComputeCrc32c("prefix" + blocks));
  ASSERT_EQ(crcs.size(), 3U);
  for (size_t index = 0; index < crcs.size(); ++index) {
    EXPECT_EQ(crcs[index], ComputeCrc32c(blocks.substr(index * kBlockBytes, kBlockBytes)));
  }
}

TEST(BufferTest, SliceOutlivesItsParent) {
  const Buffer slice = Buffer::CopyFrom("abcdef").Slice(2, 3);
  EXPECT_EQ(slice.view(), "cde");
}

TEST(BufferTest, AlignedAllocationStartsAtBlockBoundary) {
  EXPECT_EQ(reinterpret_cast<uintptr_t>(Buffer::AllocateAligned(10).data()) % kBlockBytes, 0U);
}

TEST(BufferTest, LargeBlockIsReusedOnlyAfterItsLastSliceIsDestroyed) {
  constexpr size_t kSize = 32 << 20;
  Buffer slice = Buffer::Allocate(kSize).Slice(0, 1);
  slice.data()[0] = 'a';
  const Buffer other = Buffer::Allocate(kSize);
  other.data()[0] = 'b';
  EXPECT_EQ(slice.view(), "a");
  const char* address = std::exchange(slice, {}).data();
  EXPECT_EQ(Buffer::Allocate(kSize - 1).data(), address);
}

TEST(ByteRangeTest, OverflowingRangeDoesNotFit) {
  EXPECT_FALSE((ByteRange{UINT64_MAX, 2}.FitsWithin(100)));
  EXPECT_FALSE((ByteRange{2, UINT64_MAX}.FitsWithin(100)));
  EXPECT_TRUE((ByteRange{2, 98}.FitsWithin(100)));
}

}  // namespace
}  // namespace cleat
