#include "chunkserver/catch_up/image_prefetcher.h"

#include <gtest/gtest.h>

#include <vector>

namespace cleat {
namespace {

constexpr uint64_t kMaxReadBytes = 64 * kKiB;

// A source whose image has data in `extents`, which are in order.
Task<Result<ImagePrefetcher::Step>> ReadExtents(const std::vector<ByteRange>& extents,
                                                ByteRange range, uint64_t max_read_bytes) {
  uint64_t data_bytes = 0;
  for (const ByteRange extent : extents) {
    const ByteRange part = extent.Intersect(range);
    const uint64_t length = std::min(part.length, max_read_bytes - data_bytes);
    data_bytes += length;
    if (data_bytes < max_read_bytes) continue;
    range = ByteRange::FromBounds(range.offset, part.offset + length);
    break;
  }
  co_return ImagePrefetcher::Step{{.range = range, .encoded = Buffer::Allocate(data_bytes)}};
}

TEST(ImagePrefetcherTest, StepsTileTheChunkAndFewAreRepeated) {
  const std::vector<ByteRange> extents = {
      {0, 4 * kMiB}, {kGiB, 4 * kMiB}, {5 * kGiB, kBlockBytes}, {kChunkBytes - kMiB, kMiB}};
  size_t request_count = 0;
  ImagePrefetcher prefetcher(0, kMaxReadBytes, [&](ByteRange range) {
    ++request_count;
    return ReadExtents(extents, range, kMaxReadBytes);
  });
  uint64_t offset = 0;
  size_t step_count = 0;
  for (; !prefetcher.IsFinished(); ++step_count) {
    const Result<ImagePrefetcher::Step> step = prefetcher.ReadNext().TakeResult();
    ASSERT_TRUE(step.ok());
    ASSERT_EQ(step->blocks.range.offset, offset);
    offset = step->blocks.range.end();
  }
  EXPECT_EQ(offset, kChunkBytes);
  EXPECT_LT(step_count, 400);
  EXPECT_LT(request_count - step_count, 20);
}

TEST(ImagePrefetcherTest, StepOfAnotherRangeIsRejected) {
  ImagePrefetcher prefetcher(kMiB, kMaxReadBytes,
                             [](ByteRange) { return ReadExtents({}, {0, kMiB}, kMaxReadBytes); });
  EXPECT_EQ(prefetcher.ReadNext().TakeResult().status().code(), StatusCode::kInvalidArgument);
}

}  // namespace
}  // namespace cleat
