// The balancing of primaries (K314, K316).

#include <gmock/gmock.h>

#include "unit/control/test_cluster.h"

namespace cleat {
namespace {

class BalancerTest : public ClusterTest {
 protected:
  void StartWithVolumes(size_t node_count, size_t rack_count, int volume_count,
                        uint64_t chunk_count) {
    StartCluster(node_count, rack_count);
    for (int index = 0; index < volume_count; ++index) {
      ASSERT_TRUE(CreateVolume(fmt::format("v{}", index), chunk_count).ok());
    }
    ASSERT_TRUE(WaitUntilHealthy());
  }

  void RestartNodes(const std::vector<size_t>& indexes) {
    for (const size_t index : indexes) nodes_[index].machine->CrashProcesses();
    simulation_.RunFor(3s);
    for (const size_t index : indexes) StartNode(nodes_[index]);
    ASSERT_TRUE(WaitUntilHealthy());
  }

  int GetMaxPrimaryCount(const std::string& volume_name) {
    std::map<std::string, int> counts;
    int max_count = 0;
    const proto::VolumeInfo info = DescribeVolume(volume_name);
    for (const proto::ChunkInfo& chunk : info.chunks()) {
      max_count = std::max(max_count, ++counts[chunk.primary()]);
    }
    return max_count;
  }
};

TEST_F(BalancerTest, ReturningNodeGetsPrimariesOfManyVolumes) {
  StartWithVolumes(6, 3, 8, 24);
  RestartNodes({0});
  simulation_.RunFor(40s);
  EXPECT_NEAR(DescribeNode("node0").primary_count(), 32, 4);
  for (int index = 0; index < 8; ++index)
    EXPECT_LE(GetMaxPrimaryCount(fmt::format("v{}", index)), 8);
}

TEST_F(BalancerTest, NewNodeGetsOnlyAShareOfANewVolumesPrimaries) {
  StartWithVolumes(9, 3, 1, 180);
  StartNode(AddNode("new", "rack0"));
  simulation_.RunFor(3s);
  ASSERT_TRUE(CreateVolume("db", 20).ok());
  EXPECT_LE(GetMaxPrimaryCount("db"), 3);
  simulation_.RunFor(40s);
  EXPECT_LE(GetMaxPrimaryCount("db"), 5);
}

TEST_F(BalancerTest, ReturnOfARackTakesNoMoreHandoversThanItsLossTookFailovers) {
  StartWithVolumes(30, 10, 75, 20);
  RestartNodes({0, 10, 20});
  simulation_.RunFor(40s);
  const proto::ClusterStatus status = GetClusterStatus();
  EXPECT_LE(status.handover_count(), status.failover_count());
  for (const TestNode& node : nodes_) EXPECT_NEAR(DescribeNode(node.name).primary_count(), 50, 8);
}

TEST_F(BalancerTest, PlannedHandoversKeepTheClusterHealthy) {
  StartWithVolumes(3, 3, 1, 300);
  RestartNodes({0});
  for (const Duration end_time = simulation_.GetTime() + 25s; simulation_.GetTime() < end_time;) {
    ASSERT_TRUE(GetClusterStatus().healthy()) << GetStatusText();
    simulation_.RunFor(2ms);
  }
  EXPECT_GT(GetClusterStatus().handover_count(), 80);
}

TEST_F(BalancerTest, HandoverThatDoesNotFinishIsAnOutage) {
  StartWithVolume(4, 4);
  proto::DrainNodeRequest request;
  request.set_name(GetPrimary().name);
  for (TestNode& node : nodes_) node.machine->GetDrive().GetOptions().latency.usual = {20s, 21s};
  ASSERT_TRUE(Call(kDrainNode, request).ok());
  EXPECT_TRUE(WaitUntil([&] { return GetClusterStatus().unavailable_chunk_count() == 1; }, 4s));
}

}  // namespace
}  // namespace cleat
