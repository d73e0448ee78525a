// Nodes whose state or disk differs from the one in a restored backup.

#include <gmock/gmock.h>

#include "unit/control/restore_fixture.h"

namespace cleat {
namespace {

// Nodes 3 to 5 get the second chunk of the volume, after the backup.
class NodeHistoryRestoreTest : public RestoreTest {
 protected:
  void SetUp() override {
    options_.balance_interval = 1h;
    StartWithVolume(3, 3);
    ASSERT_TRUE(CreateVolume("other", 4).ok());
    for (const std::string index : {"0", "1", "2"}) {
      late_nodes_.push_back(&AddNode("late" + index, "rack" + index));
    }
    RestartLateNodes();
  }

  void RestartLateNodes() {
    for (TestNode* node : late_nodes_) {
      node->machine->LosePower();
      StartNode(*node);
    }
    simulation_.RunFor(5s);
  }

  void ExchangeLateDisks() {
    for (TestNode* node : late_nodes_) {
      node->machine->LosePower();
      SimulatedDrive& drive = node->machine->GetDrive();
      node->ReplaceDisk(std::exchange(other_disks_[node->name], drive.TakeSnapshot()));
    }
    RestartLateNodes();
  }

  void GrowVolumeAndRestore(const proto::RestoreRequest& backup) {
    proto::ResizeVolumeRequest resize;
    resize.set_name("v");
    resize.set_size_bytes(2 * kChunkBytes);
    ASSERT_TRUE(Call(kResizeVolume, resize).ok());
    ASSERT_THAT(DescribeVolume().chunks(1).replicas(), testing::Each(testing::StartsWith("late")));
    OpenWriter();
    ASSERT_TRUE(WriteToEachChunk("new").ok());
    simulation_.RunFor(3s);
    for (TestNode* node : late_nodes_) node->machine->LosePower();
    LoseEtcd();
    ASSERT_TRUE(Restore(backup).ok());
  }

  void ExpectNewData() {
    ASSERT_TRUE(WaitUntilHealthy());
    OpenWriter();
    ASSERT_EQ(volume_->GetSizeBytes(), 2 * kChunkBytes);
    EXPECT_TRUE(EachChunkContains("new"));
  }

  std::vector<TestNode*> late_nodes_;
  std::map<std::string, DriveSnapshot> other_disks_;
};

TEST_F(NodeHistoryRestoreTest, NodesThatRejoinedAfterTheBackupAreAwaited) {
  for (const TestNode* node : late_nodes_) RemoveNode(node->name);
  simulation_.RunFor(2s);
  const proto::RestoreRequest backup = BackUp();
  RestartLateNodes();
  GrowVolumeAndRestore(backup);
  simulation_.RunFor(30s);
  EXPECT_THAT(GetStatusText(), testing::HasSubstr("start node late"));
  RestartLateNodes();
  ExpectNewData();
}

TEST_F(NodeHistoryRestoreTest, NodeWhoseRemovalWasCancelledAfterTheBackupIsAwaited) {
  late_nodes_[0]->machine->LosePower();  // No other node could take the replicas.
  simulation_.RunFor(5s);
  proto::RemoveNodeRequest removal;
  removal.set_name("node0");
  removal.set_request_token(1);
  ASSERT_TRUE(Call(kRemoveNode, removal).ok());
  const proto::RestoreRequest backup = BackUp();
  proto::DrainNodeRequest cancellation;
  cancellation.set_name("node0");
  cancellation.set_cancel(true);
  ASSERT_TRUE(Call(kDrainNode, cancellation).ok());
  simulation_.RunFor(3s);
  nodes_[0].machine->LosePower();
  StartNode(*late_nodes_[0]);
  LoseEtcd();
  ASSERT_TRUE(Restore(backup).ok());
  simulation_.RunFor(30s);
  EXPECT_THAT(GetStatusText(), testing::HasSubstr("start node node0"));
}

TEST_F(NodeHistoryRestoreTest, DirectoriesFromBeforeTheBackupDoNotStandForTheRealDisks) {
  ExchangeLateDisks();
  ExchangeLateDisks();
  GrowVolumeAndRestore(BackUp());
  ExchangeLateDisks();
  simulation_.RunFor(30s);
  ExchangeLateDisks();
  ExpectNewData();
}

TEST_F(RestoreTest, NewNodeDoesNotDelayTheChunksOfARemovedOne) {
  StartWithVolume(3, 3);
  const proto::RestoreRequest backup = BackUp();
  simulation_.RunFor(3s);
  nodes_[2].machine->LosePower();
  LoseEtcd();
  ASSERT_TRUE(Restore(backup).ok());
  StartNode(AddNode("new", nodes_[2].rack));
  simulation_.RunFor(5s);
  RemoveNode("node2");
  ASSERT_TRUE(WaitUntilHealthy());
  EXPECT_TRUE(EachChunkContains("old"));
}

TEST_F(RestoreTest, CopiedDirectoryThatHasCaughtUpStillVotes) {
  StartWithVolume(3, 3);
  nodes_[0].machine->LosePower();
  SimulatedDrive& drive = nodes_[0].machine->GetDrive();
  drive.RestoreCopy(drive.TakeSnapshot());
  StartNode(nodes_[0]);
  ASSERT_TRUE(WriteToEachChunk("new").ok());
  simulation_.RunFor(10s);
  ASSERT_TRUE(WaitUntilHealthy());
  const proto::RestoreRequest backup = BackUp();
  nodes_[2].machine->LosePower();
  LoseEtcd();
  ASSERT_TRUE(Restore(backup).ok());
  RemoveNode("node2");
  simulation_.RunFor(20s);
  EXPECT_TRUE(EachChunkContains("new"));
}

// After the first restore, a new disk gets the boot count that the later backup has for another.
TEST_F(RestoreTest, ProcessIsNotTakenForAnotherWithItsBootCount) {
  StartWithVolume(3, 3);
  std::array<proto::RestoreRequest, 2> backups = {BackUp()};
  nodes_[0].machine->LosePower();
  StartNode(nodes_[0]);
  simulation_.RunFor(5s);
  backups[1] = BackUp();
  nodes_[0].machine->LosePower();
  nodes_[0].ReplaceDisk();
  for (proto::RestoreRequest& backup : backups) backup.set_overwrite(true);
  ASSERT_TRUE(Restore(backups[0]).ok());
  StartNode(nodes_[0]);
  simulation_.RunFor(5s);
  ASSERT_EQ(DescribeNode("node0").boot_count(), 2);
  ASSERT_TRUE(Restore(backups[1]).ok());
  simulation_.RunFor(5s);
  EXPECT_EQ(nodes_[0].fatal_error.code(), StatusCode::kFenced);
  nodes_[0].machine->LosePower();
  StartNode(nodes_[0]);
  ASSERT_TRUE(WaitUntilHealthy());
  EXPECT_TRUE(EachChunkContains("old"));
}

}  // namespace
}  // namespace cleat
