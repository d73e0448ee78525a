#include "rpc/verify_findings.h"

#include <gtest/gtest.h>

namespace cleat {
namespace {

// K1082
TEST(VerifyFindingsTest, OnlyOffsetsInTheChunkAreConverted) {
  const ChunkId chunk{{7}, 1};
  EXPECT_EQ(ConvertToVolumeOffsets(chunk,
                                   "a replica of chunk 7.1 is damaged at offset 4096; replicas of "
                                   "chunk 7.1 differ in bytes 0 to 8192"),
            "a replica of chunk 7.1 is damaged at offset 10737422336; replicas of chunk 7.1 differ "
            "in bytes 10737418240 to 10737426432");
  const std::string current = "a range of 4096 bytes is damaged at offset 10737422336; chunk 7.1 ";
  EXPECT_EQ(ConvertToVolumeOffsets(chunk, current), current);
}

}  // namespace
}  // namespace cleat
