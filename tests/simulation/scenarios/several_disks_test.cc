#include <gmock/gmock.h>

#include "rpc/node_name.h"
#include "simulation/harness/workload.h"
#include "simulation/scenarios/scenario_test.h"

namespace cleat {
namespace {

// Three chunkservers with two disks each, under checked load.
class SeveralDisksTest : public ScenarioTest {
 protected:
  void SetUp() override {
    StartCluster(
        {.chunkserver_count = 6, .has_several_disks = true, .controller = {.rebuild_delay = 2s}},
        /*cell_count=*/200, 4 * kKiB, 6 * kChunkBytes);
    workload.emplace(*cluster, *volume, WorkloadOptions{.mean_write_interval = 10ms});
    ExpectProgress();
  }

  void ExpectProgress() {
    const uint64_t count = volume->history.GetAcknowledgmentCount();
    EXPECT_TRUE(cluster->RunUntil(
        [&] { return volume->history.GetAcknowledgmentCount() > count + 100; }, 30s));
  }

  void FinishAndCheck() {
    WaitUntilHealthy();
    workload->Stop();
    ASSERT_TRUE(IsOk(cluster->RunTask(workload->FindWriter()->ResolveWrites(60s))));
    CheckContents();
    const proto::VolumeInfo info = GetVolumeInfo();
    for (const proto::ChunkInfo& chunk : info.chunks()) {
      std::set<std::string_view> chunkservers;
      for (const std::string& name : chunk.replicas())
        chunkservers.insert(GetChunkserverName(name));
      EXPECT_EQ(chunkservers.size(), kReplicaCount);
    }
  }

  Node& FindOtherDisk(const Node& node) {
    const std::string_view name = GetChunkserverName(node.GetName());
    return *cluster->FindNode(GetNodeName(name, name == node.GetName() ? 1 : 0));
  }

  std::optional<Workload> workload;
};

TEST_F(SeveralDisksTest, ReplicasOfFailedDiskMoveToTheOtherDisk) {
  Node& failed = FindPrimary();
  failed.machine.GetDrive().GetOptions().write_error_probability = 1;
  const auto is_moved = [&] { return std::ranges::count(FindMembers(), &FindOtherDisk(failed)); };
  for (int count = 0; count < 600 && !is_moved(); ++count) simulation.RunFor(100ms);
  EXPECT_TRUE(is_moved());
  ExpectProgress();
  FinishAndCheck();
}

TEST_F(SeveralDisksTest, WritesSurvivePowerLossOfChunkserverThatReturnsWithOneDiskEmpty) {
  Node& first = FindPrimary();
  Node& second = FindOtherDisk(first);
  workload->StartBurst();
  for (Node* node : {&first, &second}) node->machine.LosePower();
  ExpectProgress();
  first.ReplaceDisk();
  for (Node* node : {&first, &second}) cluster->StartNode(*node);
  ASSERT_TRUE(cluster->RunUntil([&] { return first.is_ready && second.is_ready; }, 60s));
  FinishAndCheck();
}

TEST_F(SeveralDisksTest, OnlyChunkserverOfRackIsRebuiltAfterTheNodeDelay) {
  const Node& spare = cluster->AddChunkserver(/*rack_index=*/3);
  WaitUntilHealthy();
  Node& first = FindPrimary();
  ASSERT_NE(&first, &spare);
  for (Node* node : {&first, &FindOtherDisk(first)}) node->machine.LosePower();
  const auto is_member = [&] { return std::ranges::count(FindMembers(), &first) > 0; };
  for (int count = 0; count < 300 && is_member(); ++count) simulation.RunFor(100ms);
  EXPECT_FALSE(is_member());
  FinishAndCheck();
}

TEST_F(SeveralDisksTest, EmptyDiskCannotJoinAnotherRackThanTheOtherDisk) {
  Node& node = *cluster->FindNode("server0/1");
  const auto is_drained = [&] {
    const auto progress = cluster->RunTask(GetAdministrator().SetDraining(node.GetName(), true));
    return progress.ok() && progress->done();
  };
  for (int count = 0; count < 600 && !is_drained(); ++count) simulation.RunFor(100ms);
  node.machine.CrashProcesses();
  node.rack = "rack1";
  cluster->StartNode(node);
  ASSERT_TRUE(cluster->RunUntil([&] { return !node.IsRunning(); }, 60s));
  EXPECT_THAT(std::string(node.fatal_error.message()),
              testing::HasSubstr("node server0 of the same chunkserver is on rack rack0"));
  FinishAndCheck();
}

TEST(NodeNameTest, CredentialCoversOnlyTheDisksOfItsChunkserver) {
  const PeerIdentity peer = {.role = Role::kChunkserver, .name = "s1"};
  for (const char* name : {"s1", "s1/1", "s1/63"}) {
    EXPECT_TRUE(CanActAsNode(peer, ComputeNodeId(name))) << name;
    EXPECT_TRUE(IsOk(ValidateNodeName(name)));
  }
  for (const char* name : {"s2", "s2/1", "s11", "s1/0", "s1/64"}) {
    EXPECT_FALSE(CanActAsNode(peer, ComputeNodeId(name))) << name;
  }
  for (const char* name : {"/1", "s1/", "s1/0", "s1/01", "s1/64", "s1/1/1"}) {
    EXPECT_FALSE(ValidateNodeName(name).ok()) << name;
  }
}

}  // namespace
}  // namespace cleat
