#include "simulation/harness/workload.h"
#include "simulation/scenarios/scenario_test.h"

namespace cleat {
namespace {

class ReplacementTest : public ScenarioTest {
 protected:
  // Applies `replace` to each original member in turn, under checked load.
  void ReplaceEveryMember(size_t chunkserver_count, absl::FunctionRef<void(Node&)> replace) {
    StartCluster({.chunkserver_count = chunkserver_count,
                  .rack_count = chunkserver_count,
                  .controller = {.rebuild_delay = 2s, .rack_rebuild_delay = 2s}},
                 /*cell_count=*/500, /*cell_bytes=*/3000);
    workload.emplace(*cluster, *volume,
                     WorkloadOptions{.reader_count = 5, .mean_write_interval = 5ms});
    for (Node* node : FindMembers()) {
      const uint64_t acknowledgment_count = volume->history.GetAcknowledgmentCount();
      simulation.RunFor(1s);
      ASSERT_GT(volume->history.GetAcknowledgmentCount(), acknowledgment_count + 100);
      workload->StartBurst();
      replace(*node);
      WaitUntilHealthy();
      original_members.push_back(node);
    }
    workload->Stop();
    ASSERT_TRUE(IsOk(cluster->RunTask(workload->FindWriter()->ResolveWrites(60s))));
    CheckContents();
  }

  bool IsMember(const Node& node) { return std::ranges::count(FindMembers(), &node) > 0; }

  void WaitUntilRemoved(const Node& node) {
    for (int count = 0; count < 600 && IsMember(node); ++count) simulation.RunFor(100ms);
    ASSERT_FALSE(IsMember(node));
  }

  std::optional<Workload> workload;
  std::vector<Node*> original_members;
};

TEST_F(ReplacementTest, WritesSurviveDrainOfEveryMember) {
  ReplaceEveryMember(6, [&](Node& node) {
    ASSERT_TRUE(
        IsOk(cluster->RunTask(GetAdministrator().SetDraining(node.GetName(), true)).status()));
    WaitUntilRemoved(node);
  });
  for (const Node* node : original_members) EXPECT_FALSE(IsMember(*node));
}

TEST_F(ReplacementTest, WritesSurviveLossOfEveryMember) {
  ReplaceEveryMember(6, [&](Node& node) {
    node.machine.LosePower();
    node.ReplaceDisk();
    WaitUntilRemoved(node);
  });
}

TEST_F(ReplacementTest, WritesSurviveWipeOfEveryDriveOfThreeMachines) {
  ReplaceEveryMember(3, [&](Node& node) {
    node.machine.LosePower();
    node.ReplaceDisk();
    cluster->StartNode(node);
    ASSERT_TRUE(cluster->RunUntil([&] { return node.is_ready; }, 60s));
  });
}

}  // namespace
}  // namespace cleat
