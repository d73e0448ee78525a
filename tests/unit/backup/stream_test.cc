#include <gmock/gmock.h>

#include "base/product_limits.h"
#include "unit/backup/stream_codec.h"

namespace cleat::backup {
namespace {

using testing::HasSubstr;

StreamContents MakeContents() {
  return {{{"tuesday", 7}, {"monday", 5}, kMaxVolumeBytes},
          {{{3, 5}, Buffer::CopyFrom("first")},
           {{8, 30 * kTiB}},
           {{kMaxVolumeBytes - 4, 4}, Buffer::CopyFrom("last")}}};
}

Status GetDecodingStatus(std::string bytes) {
  StreamContents contents;
  return DecodeStream(std::move(bytes), contents);
}

TEST(SnapshotStreamTest, RoundTripPreservesHeaderAndExtents) {
  const StreamContents expected = MakeContents();
  StreamContents actual;
  ASSERT_TRUE(DecodeStream(EncodeStream(expected), actual).ok());
  EXPECT_EQ(actual.header, expected.header);
  EXPECT_TRUE(std::ranges::equal(
      actual.extents, expected.extents, [](const Extent& first, const Extent& second) {
        return first.range == second.range && first.data.view() == second.data.view();
      }));
}

TEST(SnapshotStreamTest, RefusesEveryTruncation) {
  const std::string stream = EncodeStream(MakeContents());
  for (size_t size = 0; size < stream.size(); ++size) {
    EXPECT_EQ(GetDecodingStatus(stream.substr(0, size)).message(),
              fmt::format("the stream is truncated after {} bytes", size));
  }
}

TEST(SnapshotStreamTest, RefusesEveryFlippedBit) {
  const std::string stream = EncodeStream(MakeContents());
  for (size_t bit = 0; bit < stream.size() * 8; ++bit) {
    std::string damaged = stream;
    damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ (1 << bit % 8));
    EXPECT_THAT(std::string(GetDecodingStatus(damaged).message()),
                HasSubstr(bit < 64 ? "is not a stream" : "a checksum does not match"));
  }
}

TEST(SnapshotStreamTest, RefusesTheRemovalOfAnyRange) {
  const std::string stream = EncodeStream(MakeContents());
  for (size_t offset = stream.size() - 140; offset < stream.size(); ++offset) {
    for (size_t length = 1; offset + length <= stream.size(); ++length) {
      EXPECT_FALSE(GetDecodingStatus(std::string(stream).erase(offset, length)).ok());
    }
  }
}

TEST(SnapshotStreamTest, RefusesConcatenatedStreams) {
  const std::string stream = EncodeStream(MakeContents());
  EXPECT_THAT(std::string(GetDecodingStatus(stream + stream).message()),
              HasSubstr("bytes follow the end record"));
}

TEST(SnapshotStreamTest, RefusesAnExtentBeyondTheVolume) {
  StreamContents contents = MakeContents();
  --contents.header.size_bytes;
  EXPECT_THAT(std::string(GetDecodingStatus(EncodeStream(contents)).message()),
              HasSubstr("invalid type or range"));
}

TEST(SnapshotStreamTest, RefusesAnInvalidName) {
  StreamContents contents = MakeContents();
  contents.header.snapshot.name = "\x1b[2J";
  EXPECT_THAT(std::string(GetDecodingStatus(EncodeStream(contents)).message()),
              HasSubstr("invalid size or snapshot"));
}

}  // namespace
}  // namespace cleat::backup
