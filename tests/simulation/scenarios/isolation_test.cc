#include "simulation/scenarios/scenario_test.h"

namespace cleat {
namespace {

// A flood at depth 64 on one chunk, and a light writer on another volume.
class IsolationTest : public ScenarioTest {
 protected:
  void SetUp() override {
    StartCluster({.store = {.log_bytes = 64 * kMiB}}, /*cell_count=*/1);
    for (Node* node : FindMembers())
      node->machine.GetDrive().GetOptions().latency.usual = {2ms, 2ms};
    ASSERT_TRUE(
        IsOk(cluster->RunTask(GetAdministrator().CreateVolume("flood", kChunkBytes)).status()));
    client.emplace(cluster->AddClientNode().machine.StartProcess().GetRuntime(),
                   cluster->GetControllerAddresses());
    auto opened = cluster->RunTask(client->OpenVolume("flood", AccessMode::kWriter));
    ASSERT_TRUE(IsOk(opened.status()));
    flood = *std::move(opened);
  }

  Task<> RepeatFloodWrite(uint64_t offset) {
    for (;; ++flood_write_count) {
      EXPECT_TRUE(IsOk(co_await flood->Write(offset, Buffer::CopyFrom("flood"))));
    }
  }

  static Task<> RepeatRead(Volume& handle) {
    for (;;) EXPECT_TRUE(IsOk((co_await handle.Read({0, 1})).status()));
  }

  Task<> RepeatNeighborWrite(RecordedClient& neighbor) {
    for (;;) {
      const Duration start_time = simulation.GetTime();
      EXPECT_TRUE(IsOk(co_await neighbor.Write({0, 1})));
      EXPECT_LE(simulation.GetTime() - start_time, 10ms);
    }
  }

  // Returns the flood's writes per second, after 300 ms.
  double MeasureFlood() {
    simulation.RunFor(300ms);
    flood_write_count = 0;
    simulation.RunFor(100ms);
    return 10 * flood_write_count;
  }

  double flood_write_count = 0;
  std::optional<Client> client;
  std::unique_ptr<Volume> flood;
  std::vector<Task<>> loops;
};

TEST_F(IsolationTest, FloodKeepsItsRateBesideANeighbor) {
  RecordedClient& neighbor = OpenClient(AccessMode::kWriter);
  while (loops.size() < 64) loops.push_back(RepeatFloodWrite(loops.size() * kBlockBytes));
  EXPECT_GT(MeasureFlood(), 10'000);
  loops.push_back(RepeatNeighborWrite(neighbor));
  EXPECT_GT(MeasureFlood(), 10'000);
  loops.pop_back();
  EXPECT_GT(MeasureFlood(), 10'000);
}

TEST_F(IsolationTest, FloodsDoNotPaceEachOther) {
  auto other = cluster->RunTask(client->OpenVolume("volume", AccessMode::kReader));
  ASSERT_TRUE(IsOk(other.status()));
  while (loops.size() < 64) loops.push_back(RepeatFloodWrite(loops.size() * kBlockBytes));
  while (loops.size() < 80) loops.push_back(RepeatRead(**other));
  EXPECT_GT(MeasureFlood(), 10'000);
  loops.clear();
}

}  // namespace
}  // namespace cleat
