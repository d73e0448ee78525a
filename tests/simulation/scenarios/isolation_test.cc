#include "simulation/scenarios/scenario_test.h"

namespace cleat {
namespace {

// A flood at depth 64 on one chunk, and a light writer on another volume.
class IsolationTest : public ScenarioTest {
 protected:
  void SetUp() override {
    StartCluster({.store = {.log_bytes = 64 * kMiB}}, /*cell_count=*/1);
    for (Node* node : FindMembers())
      node->machine.GetDrive().GetOptions().latency.usual = {3ms, 3ms};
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

  // Returns the flood's writes in 300 ms, after 200 ms. `neighbor`, if any, writes every 10 ms.
  size_t MeasureFlood(RecordedClient* neighbor) {
    for (int step = 0; step < 50; ++step) {
      if (step == 20) flood_write_count = 0;
      const Task<Status> write = neighbor != nullptr ? neighbor->Write({0, 1}) : Task<Status>();
      simulation.RunFor(10ms);
      EXPECT_FALSE(write.IsRunning());
    }
    return flood_write_count;
  }

  size_t flood_write_count = 0;
  std::optional<Client> client;
  std::unique_ptr<Volume> flood;
  std::vector<Task<>> loops;
};

TEST_F(IsolationTest, DelaysAtABackupSlowTheFloodOnlyWhileItHasANeighbor) {
  RecordedClient& neighbor = OpenClient(AccessMode::kWriter);
  while (loops.size() < 64) loops.push_back(RepeatFloodWrite(loops.size() * kBlockBytes));
  const size_t undisturbed_count = MeasureFlood(&neighbor);
  simulation.RunFor(200ms);  // The shards forget the neighbor.

  const auto info = cluster->RunTask(GetAdministrator().GetVolume("flood"));
  ASSERT_TRUE(IsOk(info.status()));
  const std::vector<Node*> nodes = FindMembers();
  Node* backup = nodes[nodes[0]->GetName() == info->chunks(0).primary() ? 1 : 0];
  backup->machine.GetDrive().GetOptions().latency.usual = {8ms, 8ms};
  EXPECT_GT(MeasureFlood(nullptr), undisturbed_count * 3 / 4);
  EXPECT_LT(MeasureFlood(&neighbor), undisturbed_count / 2);
}

}  // namespace
}  // namespace cleat
