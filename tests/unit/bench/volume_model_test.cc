#include "cli/bench/volume_model.h"

#include <gmock/gmock.h>

#include <random>
#include <set>

#include "base/product_limits.h"
#include "cli/bench/data_pattern.h"

namespace cleat::bench {
namespace {

class VolumeModelTest : public ::testing::Test {
 protected:
  struct Write {
    VolumeModel::Version version;
    std::string data;
  };

  Write BeginWrite(uint64_t offset, size_t length) {
    Write write{.data = std::string(length, '\0')};
    write.version = model.BeginWrite({offset, length});
    FillPattern(model.GetKey(write.version), offset, write.data);
    return write;
  }
  std::string CompleteWrite(uint64_t offset, size_t length) {
    const Write write = BeginWrite(offset, length);
    model.AcknowledgeWrite(write.version);
    return write.data;
  }
  bool IsAllowed(uint64_t offset, const std::string& data) {
    return model.FinishRead(model.BeginRead(), offset, data).ok();
  }

  VolumeModel model{1};
};

TEST_F(VolumeModelTest, UnwrittenBytesAreZero) {
  EXPECT_TRUE(IsAllowed(5, std::string(100, '\0')));
  EXPECT_FALSE(IsAllowed(5, std::string(99, '\0') + 'x'));
}

TEST_F(VolumeModelTest, RejectsStaleAndMisplacedData) {
  const std::string first = CompleteWrite(0, 8192);
  const std::string second = CompleteWrite(0, 8192);
  EXPECT_TRUE(IsAllowed(0, second));
  EXPECT_FALSE(IsAllowed(0, first));
  EXPECT_FALSE(IsAllowed(0, second.substr(4096)));
}

TEST_F(VolumeModelTest, UnalignedRewriteIsByteExact) {
  const std::string first = CompleteWrite(1001, 700);
  const std::string second = CompleteWrite(1698, 515);
  EXPECT_TRUE(IsAllowed(1000, '\0' + first.substr(0, 697) + second + '\0'));
  EXPECT_FALSE(IsAllowed(1001, first + second.substr(3)));
}

TEST_F(VolumeModelTest, ConcurrentWritesMayBeVisibleOrAbsent) {
  const std::string stale = CompleteWrite(0, 64);
  const std::string acknowledged = CompleteWrite(0, 64);
  const Write before_read = BeginWrite(0, 64);
  std::array<VolumeModel::ReadToken, 4> reads{};
  for (auto& read : reads) read = model.BeginRead();
  model.AcknowledgeWrite(before_read.version);
  const std::string during_read = CompleteWrite(0, 64);
  EXPECT_FALSE(IsAllowed(0, before_read.data));
  EXPECT_TRUE(model.FinishRead(reads[0], 0, acknowledged).ok());
  EXPECT_TRUE(model.FinishRead(reads[1], 0, before_read.data).ok());
  EXPECT_TRUE(model.FinishRead(reads[2], 0, during_read).ok());
  EXPECT_FALSE(model.FinishRead(reads[3], 0, stale).ok());
}

TEST_F(VolumeModelTest, IssueOrderDecidesBetweenOverlappingWrites) {
  const Write first = BeginWrite(0, 64);
  const std::string second = CompleteWrite(0, 64);
  EXPECT_FALSE(IsAllowed(0, first.data));
  model.AcknowledgeWrite(first.version);
  EXPECT_FALSE(IsAllowed(0, first.data));
  EXPECT_TRUE(IsAllowed(0, second));
}

TEST_F(VolumeModelTest, RejectsTornWrite) {
  const std::string left = CompleteWrite(0, 64);
  const std::string right = CompleteWrite(64, 64);
  const std::string pending = BeginWrite(0, 128).data;
  EXPECT_TRUE(IsAllowed(0, left + right));
  EXPECT_TRUE(IsAllowed(0, pending));
  EXPECT_FALSE(IsAllowed(0, pending.substr(0, 64) + right));
  EXPECT_FALSE(IsAllowed(0, pending.substr(0, 10) + left.substr(10) + right));
}

TEST_F(VolumeModelTest, WriteAcrossChunksHasTwoAtomicParts) {
  const std::string pending = BeginWrite(kChunkBytes - 64, 128).data;
  EXPECT_TRUE(IsAllowed(kChunkBytes - 64, pending.substr(0, 64) + std::string(64, '\0')));
  EXPECT_FALSE(IsAllowed(kChunkBytes - 64, pending.substr(0, 60) + std::string(68, '\0')));
}

// Segments of one byte often equal another version by chance.
TEST_F(VolumeModelTest, AcceptsEveryPrefixOfTinyOverlappingWrites) {
  std::minstd_rand random(1);
  std::vector<std::string> images{std::string(48, '\0')};
  for (int round = 0; round < 2000; ++round) {
    std::vector<VolumeModel::Version> pending;
    for (int count = 0; count < 6; ++count) {
      const uint64_t offset = random() % 32;
      const Write write = BeginWrite(offset, 1 + random() % 16);
      pending.push_back(write.version);
      images.push_back(std::string(images.back()).replace(offset, write.data.size(), write.data));
    }
    for (const std::string& image : images) ASSERT_TRUE(IsAllowed(0, image));
    for (const auto version : pending) model.AcknowledgeWrite(version);
    ASSERT_EQ(IsAllowed(0, images.front()), images.front() == images.back());
    images = {images.back()};
  }
}

TEST(DataPatternTest, WordsDoNotRepeatAndBytesAreUniform) {
  std::string data(kMiB, '\0');
  FillPattern(DeriveKey(1, 1), 0, std::span(data).first(kMiB / 2));
  FillPattern(DeriveKey(1, 2), 0, std::span(data).last(kMiB / 2));
  std::set<std::string_view> words;
  for (size_t offset = 0; offset < kMiB; offset += 8) words.emplace(&data[offset], 8);
  EXPECT_EQ(words.size(), kMiB / 8);
  std::array<int, 256> counts{};
  for (const char byte : data) ++counts[static_cast<unsigned char>(byte)];
  for (const int count : counts) EXPECT_NEAR(count, 4096, 400);
}

}  // namespace
}  // namespace cleat::bench
