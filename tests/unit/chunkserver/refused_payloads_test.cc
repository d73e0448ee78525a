#include "chunkserver/shard/refused_payloads.h"

#include <gtest/gtest.h>

#include "support/simulation.h"

namespace cleat {
namespace {

TEST(RefusedPayloadsTest, FloodOfOneVolumeEvictsOnlyItsOwnPayloads) {
  constexpr ChunkId kQuietChunk{VolumeId{1}, 0};
  constexpr ChunkId kFloodedChunk{VolumeId{2}, 0};
  constexpr RequestId kFloodCount = 2 * kMaxQueueBytes / kMiB;
  Simulation simulation;
  RefusedPayloads payloads(simulation.AddMachine("node").StartProcess().GetRuntime().clock);
  Record record{.payload = Buffer::Allocate(kMiB)};
  record.header.writer_epoch = 1;
  for (RequestId id = 0; id <= kFloodCount; ++id) {
    record.header.chunk = id == 0 ? kQuietChunk : kFloodedChunk;
    record.header.request_id = id;
    payloads.AddPayload(record);
  }
  EXPECT_EQ(payloads.FindPayload(kQuietChunk, 1, 0).size(), kMiB);
  EXPECT_TRUE(payloads.FindPayload(kFloodedChunk, 1, 1).empty());
  EXPECT_EQ(payloads.FindPayload(kFloodedChunk, 1, kFloodCount).size(), kMiB);
}

}  // namespace
}  // namespace cleat
