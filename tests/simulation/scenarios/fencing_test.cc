#include "base/crc32c.h"
#include "rpc/client_messages.h"
#include "simulation/scenarios/scenario_test.h"

namespace cleat {
namespace {

using FencingTest = ScenarioTest;

TEST_F(FencingTest, EveryChunkOfTheLargestVolumeRefusesTheOldWriter) {
  StartCluster({.chunkserver_count = 6, .has_several_disks = true}, 1, 4 * kKiB, kMaxVolumeBytes);
  RecordedClient& old_writer = OpenClient(AccessMode::kWriter);
  ASSERT_TRUE(IsOk(cluster->RunTask(old_writer.Write({0, 1}))));
  const WriterEpoch old_epoch = GetVolumeInfo().volume().writer_epoch();
  OpenClient(AccessMode::kWriter);

  // The fences are durable, so they survive this.
  for (Node* node : cluster->ListNodes(NodeKind::kChunkserver)) {
    node->machine.LosePower();
    cluster->StartNode(*node);
  }
  simulation.RunFor(1s);
  WaitUntilHealthy();

  // The client library stops at the first refusal, so these requests do not go through it.
  const Buffer payload = Buffer::CopyFrom("stale");
  for (uint64_t index = 0; index < kMaxVolumeBytes / kChunkBytes; ++index) {
    const WriteRequest request = {.chunk = {volume->id, index},
                                  .range = {0, payload.size()},
                                  .writer_epoch = old_epoch,
                                  .request_id = 1000,
                                  .completed_below = 1000,
                                  .payload_crc = ComputeCrc32c(payload.view())};
    const Status status =
        cluster->RunTask(GetAdministrator().CallPrimary(request.chunk, kWrite, {request, payload}))
            .status();
    ASSERT_EQ(status.code(), StatusCode::kFenced) << "chunk " << index << ": " << status.message();
  }
  EXPECT_EQ(cluster->RunTask(old_writer.Write({0, 1})).code(), StatusCode::kFenced);
  CheckContents();
}

}  // namespace
}  // namespace cleat
