// A disk that is rolled back together with the metadata.

#include "unit/control/restore_fixture.h"

namespace cleat {
namespace {

class RestoredBootCountTest : public RestoreTest {
 protected:
  // Only node1, which is down, still has the write of "new".
  void SetUp() override {
    StartWithVolume(3, 3);
    const proto::RestoreRequest backup = BackUp();
    nodes_[0].machine->LosePower();
    const DriveSnapshot snapshot = nodes_[0].machine->GetDrive().TakeSnapshot();
    StartNode(nodes_[0]);
    simulation_.RunFor(5s);
    nodes_[2].machine->LosePower();
    ASSERT_TRUE(WriteToEachChunk("new").ok());
    for (const size_t index : {0, 1}) nodes_[index].machine->LosePower();
    nodes_[0].ReplaceDisk(snapshot);
    LoseEtcd();
    ASSERT_TRUE(Restore(backup).ok());
    // The witness's summary is replaced, and another leader hears the rolled-back node.
    StartNode(nodes_[2]);
    simulation_.RunFor(5s);
    GetLeader().machine->CrashProcesses();
    StartNode(nodes_[0]);
    simulation_.RunFor(10s);
  }
};

TEST_F(RestoredBootCountTest, RolledBackDiskDoesNotVoteAfterTheRemovalOfAnotherMember) {
  RemoveNode("node1");
  EXPECT_FALSE(simulation_.RunUntilDone(volume_->Read({0, 3}, 40s)).ok());
  StartNode(AddNode("node3", nodes_[1].rack));
  simulation_.RunFor(5s);
  ASSERT_EQ(ForceRecovery().chunks_size(), 1);
  OpenWriter();
  EXPECT_TRUE(EachChunkContains("old"));
}

TEST_F(RestoredBootCountTest, RolledBackDiskIsRebuiltFromTheOtherMembers) {
  StartNode(nodes_[1]);
  AbandonLostMember();
  EXPECT_TRUE(EachChunkContains("new"));
  EXPECT_TRUE(WaitUntilHealthy());
}

using RestoredPositionTest = RestoreTest;

TEST_F(RestoredPositionTest, ControllerRevealsRollbackWithinABoot) {
  StartWithVolume(3, 3);
  const proto::RestoreRequest backup = BackUp();
  const DriveSnapshot snapshot = nodes_[0].machine->GetDrive().TakeSnapshot();
  nodes_[2].machine->LosePower();
  ASSERT_TRUE(WriteToEachChunk("new").ok());
  simulation_.RunFor(3s);
  for (const size_t index : {0, 1}) nodes_[index].machine->LosePower();
  proto::RestoreRequest request = backup;
  request.set_overwrite(true);
  ASSERT_TRUE(Restore(request).ok());
  nodes_[0].ReplaceDisk(snapshot);
  const DriveSnapshot unmounted = nodes_[1].machine->GetDrive().TakeSnapshot();
  nodes_[1].ReplaceDisk();
  for (TestNode& node : nodes_) StartNode(node);
  simulation_.RunFor(30s);
  nodes_[1].machine->LosePower();
  nodes_[1].ReplaceDisk(unmounted);
  StartNode(nodes_[1]);
  AbandonLostMember();
  EXPECT_TRUE(EachChunkContains("new"));
  EXPECT_TRUE(WaitUntilHealthy());
}

}  // namespace
}  // namespace cleat
