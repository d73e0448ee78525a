// Clusters whose disks are full. Each log has 8 MiB, and a disk with less free space is low.

#include "unit/control/test_cluster.h"

namespace cleat {
namespace {

class FullDiskTest : public ClusterTest {
 protected:
  static void SetFreeBytes(TestNode& node, uint64_t free_bytes) {
    SimulatedDrive& drive = node.machine->GetDrive();
    drive.GetOptions().capacity_bytes = drive.GetUsedBytes() + free_bytes;
  }

  static uint64_t GetUsedBytes(const TestNode& node) {
    return node.machine->GetDrive().GetUsedBytes();
  }

  // Slowly enough that each disk's sample of its free space is current.
  Status WriteRange(ByteRange range) {
    const Buffer data = Buffer::CopyFrom(std::string(256 * kKiB, 'x'));
    for (uint64_t offset = range.offset; offset < range.end(); offset += data.size()) {
      CLEAT_RETURN_IF_ERROR(simulation_.RunUntilDone(volume_->Write(offset, data, 15s)));
      simulation_.RunFor(30ms);
    }
    return {};
  }

  Status DiscardRange(ByteRange range) {
    return simulation_.RunUntilDone(volume_->Discard(range, 15s));
  }

  bool WaitUntilFreed(const TestNode& node) {
    return WaitUntil([&] { return GetUsedBytes(node) < 12 * kMiB; }, 15s);
  }
};

TEST_F(FullDiskTest, AbsentMemberRetainsNoDiscard) {
  StartWithVolume(3, 3);
  ASSERT_EQ(WriteRange({kMiB, 16 * kMiB}).message(), "ok");
  simulation_.RunFor(1s);
  for (TestNode& node : nodes_) SetFreeBytes(node, kMiB);
  simulation_.RunFor(3s);
  TestNode& absent = GetBackup();
  absent.machine->LosePower();
  ASSERT_EQ(DiscardRange({kMiB, 16 * kMiB}).message(), "ok");
  for (const TestNode& node : nodes_) EXPECT_TRUE(&node == &absent || WaitUntilFreed(node));
  EXPECT_TRUE(EachChunkContains("old"));
}

TEST_F(FullDiskTest, LaggingReplicaFreesWhatWasDiscardedAfterItsGap) {
  StartWithVolume(3, 3);
  TestNode& backup = GetBackup();
  SetFreeBytes(backup, 16 * kMiB);
  ASSERT_EQ(WriteRange({8 * kMiB, 40 * kMiB}).message(), "ok");
  ASSERT_EQ(WriteRange({0, 2 * kMiB}).message(), "ok");
  ASSERT_EQ(DiscardRange({8 * kMiB, 40 * kMiB}).message(), "ok");
  EXPECT_TRUE(WaitUntilFreed(backup));
  ASSERT_TRUE(WaitUntilHealthy());
  GetPrimary().machine->LosePower();
  EXPECT_TRUE(EachChunkContains(std::string(2 * kMiB, 'x')));
}

TEST_F(FullDiskTest, LaggingReplicaCommitsDiscardWithoutThirdMember) {
  StartWithVolume(3, 3);
  TestNode& backup = GetBackup(0);
  SetFreeBytes(backup, 16 * kMiB);
  ASSERT_EQ(WriteRange({8 * kMiB, 40 * kMiB}).message(), "ok");
  GetBackup(1).machine->LosePower();
  ASSERT_EQ(DiscardRange({8 * kMiB, 40 * kMiB}).message(), "ok");
  EXPECT_TRUE(WaitUntilFreed(backup));
  EXPECT_EQ(WriteToEachChunk("new").message(), "ok");
}

TEST_F(FullDiskTest, LaggingReplicaStartsEpochOfRestartedMember) {
  StartWithVolume(3, 3);
  TestNode& full = GetBackup(0);
  TestNode& restarted = GetBackup(1);
  SetFreeBytes(full, 16 * kMiB);
  ASSERT_EQ(WriteRange({8 * kMiB, 40 * kMiB}).message(), "ok");
  simulation_.RunFor(2s);
  GetPrimary().machine->LosePower();
  restarted.machine->LosePower();
  StartNode(restarted);
  EXPECT_TRUE(EachChunkContains("old"));
  ASSERT_EQ(DiscardRange({8 * kMiB, 40 * kMiB}).message(), "ok");
  EXPECT_TRUE(WaitUntilFreed(full));
}

TEST_F(FullDiskTest, RebuildTakesOnlyTheSpaceThatIsFree) {
  options_.rebuild_delay = options_.rack_rebuild_delay = 2s;
  StartWithVolume(4, 4, 8);
  for (uint64_t index = 0; index < 8; ++index) {
    ASSERT_EQ(WriteRange({index * kChunkBytes + kMiB, 8 * kMiB}).message(), "ok");
  }
  simulation_.RunFor(10s);
  for (TestNode& node : nodes_) SetFreeBytes(node, 32 * kMiB);
  nodes_[3].machine->LosePower();
  simulation_.RunFor(20s);
  for (const std::string name : {"node0", "node1", "node2"}) {
    EXPECT_EQ(DescribeNode(name).disk_state(), "ok");
    EXPECT_EQ(DescribeNode(name).replica_count(), 7);
  }
  EXPECT_EQ(WriteToEachChunk("new").message(), "ok");
}

// The controller's size of the chunk omits the last writes when the copy begins.
TEST_F(FullDiskTest, DrainRightAfterBulkWriteLeavesItsTargetFreeSpace) {
  StartWithVolume(3, 3);
  TestNode& target = AddNode("node3", "rack2");
  StartNode(target);
  ASSERT_EQ(WriteRange({kMiB, 16 * kMiB}).message(), "ok");
  simulation_.RunFor(1s);
  SetFreeBytes(target, 28 * kMiB);
  ASSERT_TRUE(WaitUntil([&] { return DescribeFirstChunk().allocated_bytes() >= 12 * kMiB; }));
  const Buffer data = Buffer::CopyFrom(std::string(256 * kKiB, 'x'));
  for (uint64_t offset = 17 * kMiB; offset < 23 * kMiB; offset += data.size()) {
    ASSERT_TRUE(simulation_.RunUntilDone(volume_->Write(offset, data, 15s)).ok());
  }
  EXPECT_FALSE(DrainNode("node2"));
  EXPECT_EQ(DescribeNode("node3").disk_state(), "ok");
  EXPECT_TRUE(WaitUntilHealthy());
  SetFreeBytes(target, kGiB);
  EXPECT_TRUE(DrainNode("node2"));
}

TEST_F(FullDiskTest, ReplicaReturnsToDrainedNodeIfItsTargetFills) {
  StartWithVolume(3, 3);
  TestNode& target = AddNode("node3", "rack2");
  StartNode(target);
  ASSERT_TRUE(WaitUntil([&] { return GetClusterStatus().live_node_count() == 4; }));
  ASSERT_TRUE(DrainNode("node2"));
  SetFreeBytes(target, 16 * kMiB);
  ASSERT_EQ(WriteRange({8 * kMiB, 40 * kMiB}).message(), "ok");
  simulation_.RunFor(5s);
  EXPECT_TRUE(WaitUntilHealthy());
  EXPECT_EQ(DescribeNode("node2").state(), "draining");
  SetFreeBytes(target, kGiB);
  EXPECT_TRUE(DrainNode("node2"));
  EXPECT_TRUE(EachChunkContains("old"));
}

TEST_F(FullDiskTest, NewNodesReplaceLaggingMemberAndDeadOne) {
  options_.rebuild_delay = options_.rack_rebuild_delay = 2s;
  StartWithVolume(3, 3);
  TestNode& full = GetBackup(0);
  TestNode& dead = GetBackup(1);
  SetFreeBytes(full, 16 * kMiB);
  ASSERT_EQ(WriteRange({8 * kMiB, 40 * kMiB}).message(), "ok");
  dead.machine->LosePower();
  ASSERT_EQ(DiscardRange({kGiB, kMiB}).message(), "ok");
  StartNode(AddNode("node3", full.rack));
  StartNode(AddNode("node4", dead.rack));
  const std::set<std::string> expected = {GetPrimary().name, "node3", "node4"};
  ASSERT_TRUE(WaitUntil([&] { return ListReplicaNodes() == expected; }));
  EXPECT_TRUE(EachChunkContains("old"));
  EXPECT_EQ(WriteToEachChunk("new").message(), "ok");
}

TEST_F(FullDiskTest, DamagedReplicaMakesRoomForItsRebuild) {
  StartWithVolume(3, 3);
  ASSERT_EQ(WriteRange({kMiB, 16 * kMiB}).message(), "ok");
  simulation_.RunFor(10s);
  TestNode& backup = GetBackup();
  SetFreeBytes(backup, 14 * kMiB);
  SimulatedDrive& drive = backup.machine->GetDrive();
  const std::vector<std::string> names = drive.ListFileNames();
  const std::string image =
      *std::ranges::find_if(names, [](const auto& name) { return name.ends_with(".image"); });
  drive.FindFile(image)->Truncate(kGiB);
  EXPECT_TRUE(WaitUntil([&] { return drive.FindFile(image) == nullptr; }));
  EXPECT_TRUE(WaitUntilHealthy());
}

TEST_F(FullDiskTest, VolumeBeyondWhatTheLogsHoldIsRefused) {
  StartWithVolume(3, 3);
  ASSERT_EQ(CreateVolume("first", 3000).status().message(), "ok");
  EXPECT_EQ(CreateVolume("second", 3000).status().code(), StatusCode::kNoSpace);
  EXPECT_TRUE(WaitUntilHealthy());
}

}  // namespace
}  // namespace cleat
