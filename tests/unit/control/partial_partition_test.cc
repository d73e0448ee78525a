// Nodes that only some of the cluster reaches. Durations are in simulated time.

#include <gmock/gmock.h>

#include "unit/control/test_cluster.h"

namespace cleat {
namespace {

using testing::HasSubstr;
using PartialPartitionTest = ClusterTest;

TEST_F(PartialPartitionTest, PrimaryThatGetsNoHeartbeatResponseIsReplaced) {
  StartWithVolume(3, 3);
  const std::string primary = GetPrimary().name;
  for (const TestController& controller : controllers_) {
    simulation_.GetNetwork().Partition(controller.machine->GetName(), primary);
  }
  simulation_.RunFor(10s);
  EXPECT_LT(MeasureWrite(), 5s);
  EXPECT_EQ(DescribeNode(primary).state(), "down");
  simulation_.GetNetwork().HealAllPartitions();
  EXPECT_TRUE(WaitUntilHealthy(3s));
}

TEST_F(PartialPartitionTest, ChangesOfLeaderDoNotExtendAnExpiredLease) {
  StartWithVolume(3, 3);
  Isolate(GetPrimary().name, /*from_controllers=*/true, /*from_nodes=*/false);
  for (int count = 1; count <= 5; ++count) {
    TestController& leader = GetLeader();
    simulation_.RunUntilDone(leader.controller->Resign());
    leader.machine->CrashProcesses();
    StartController(&leader - controllers_.data());
    simulation_.RunFor(2700ms);
    // The lease lasts for 8.5 to 9.5 s after the partition.
    EXPECT_EQ(DescribeFirstChunk().epoch(), count <= 3 ? 1 : 2) << count;
  }
}

TEST_F(PartialPartitionTest, IdlePrimaryThatReachesOnlyTheControllersIsReplaced) {
  StartWithVolume(3, 3);
  const std::string primary = GetPrimary().name;
  Isolate(GetBackup().name, /*from_controllers=*/true, /*from_nodes=*/false);
  Isolate(primary, /*from_controllers=*/false, /*from_nodes=*/true);
  CutLink(primary, "client");
  EXPECT_LT(MeasureWrite(), 6s);
}

TEST_F(PartialPartitionTest, NewChunksAvoidNodesThatHaveJustJoinedAndAreUnreachable) {
  StartWithVolume(3, 3);
  for (const std::string index : {"0", "1"}) {
    for (const char* other : {"node0", "node1", "node2"}) CutLink("new" + index, other);
    StartNode(AddNode("new" + index, "rack" + index));
  }
  ASSERT_TRUE(WaitUntil([&] { return GetClusterStatus().live_node_count() == 5; }));
  ASSERT_TRUE(CreateVolume("during", 12).ok());
  EXPECT_THAT(ListReplicaNodes("during"), testing::ElementsAre("node0", "node1", "node2"));
  EXPECT_THAT(GetStatusText(), HasSubstr("new0:1 and the other nodes cannot reach each other"));
  simulation_.GetNetwork().HealAllPartitions();
  simulation_.RunFor(3s);
  ASSERT_TRUE(CreateVolume("after", 12).ok());
  EXPECT_THAT(ListReplicaNodes("after"), testing::IsSupersetOf({"new0", "new1"}));
}

TEST_F(PartialPartitionTest, ResizeIsRefusedIfItsChunksWouldHaveNoQuorum) {
  StartWithVolume(3, 3);
  for (const TestNode& node : nodes_)
    Isolate(node.name, /*from_controllers=*/false, /*from_nodes=*/true);
  simulation_.RunFor(10s);
  proto::ResizeVolumeRequest request;
  request.set_name("v");
  request.set_size_bytes(2 * kChunkBytes);
  EXPECT_THAT(Call(kResizeVolume, request).status().message(), HasSubstr("needs reachable nodes"));
}

}  // namespace
}  // namespace cleat
