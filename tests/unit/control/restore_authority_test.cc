// Restored or empty metadata must not be the reason to delete, erase, drain or replace anything.

#include <gmock/gmock.h>

#include "store/store_files.h"
#include "unit/control/restore_fixture.h"

namespace cleat {
namespace {

using testing::HasSubstr;
using testing::Not;

bool HasImage(const TestNode& node) {
  return std::ranges::any_of(node.machine->GetDrive().ListFileNames(),
                             [](const std::string& name) { return name.ends_with(".image"); });
}

// After the backup, the chunk moves to three new nodes, which are stopped during the restore. The
// first three nodes have lost their disks, so nothing that runs knows of the new ones.
class LateNodesRestoreTest : public RestoreTest {
 protected:
  void SetUp() override {
    options_.balance_interval = 1h;
    StartWithVolume(3, 3);
    backup_ = BackUp();
    for (const char* name : {"node0", "node1", "node2"}) ReplaceNode(name);
    ASSERT_TRUE(WriteToEachChunk("new").ok());
    simulation_.RunFor(5s);
    for (TestNode& node : nodes_) node.machine->LosePower();
    LoseEtcd();
    ASSERT_TRUE(Restore(backup_).ok());
    for (size_t index = 0; index < 3; ++index) {
      nodes_[index].ReplaceDisk();
      StartNode(nodes_[index]);
    }
    simulation_.RunFor(20s);
    ASSERT_EQ(ForceRecovery().chunks_size(), 1);
    ASSERT_TRUE(WaitUntilHealthy());
  }

  void StartLateNodes() {
    for (size_t index = 3; index < nodes_.size(); ++index) StartNode(nodes_[index]);
  }

  void ExpectRetainedReplicas() {
    simulation_.RunFor(30s);
    for (const char* name : {"node0-next", "node1-next", "node2-next"}) {
      EXPECT_THAT(GetStatusText(), HasSubstr(fmt::format("{} started too late", name)));
      EXPECT_THAT(ListReplicaNodes(), Not(testing::Contains(name)));
    }
  }

  proto::RestoreRequest backup_;
};

TEST_F(LateNodesRestoreTest, ReplicasOfAChunkThatWasCreatedAgainAreRetained) {
  StartLateNodes();
  ExpectRetainedReplicas();
}

TEST_F(LateNodesRestoreTest, RepairDoesNotOverwriteThemBeforeTheyAreReported) {
  proto::DrainNodeRequest drain;
  drain.set_name("node0");
  StartLateNodes();
  ASSERT_TRUE(WaitUntil([&] { return Call(kDrainNode, drain).ok(); }));
  for (int count = 0; count < 3; ++count) {
    TestController& leader = GetLeader();
    leader.machine->CrashProcesses();
    simulation_.RunFor(10s);
    StartController(static_cast<size_t>(&leader - controllers_.data()));
  }
  ExpectRetainedReplicas();
}

TEST_F(LateNodesRestoreTest, SecondRestoreDoesNotExplainThem) {
  proto::RestoreRequest backup = BackUp();
  backup.set_overwrite(true);
  ASSERT_TRUE(Restore(backup).ok());
  ASSERT_TRUE(WaitUntilHealthy());
  StartLateNodes();
  ExpectRetainedReplicas();
}

TEST_F(LateNodesRestoreTest, DamagedStoreWithARetainedReplicaIsNotErased) {
  StartLateNodes();
  ExpectRetainedReplicas();
  TestNode& node = nodes_[3];
  node.machine->LosePower();
  node.machine->GetDrive().FindFile(GetLogFileName(0))->Truncate(0);
  StartNode(node);
  simulation_.RunFor(60s);
  EXPECT_THAT(GetStatusText(), HasSubstr("it is kept until it is emptied"));
}

// Volume "v" is created after the backup, and has been checkpointed.
class LaterVolumeRestoreTest : public RestoreTest {
 protected:
  void CreateVolumeAndRestore(size_t node_count) {
    options_.balance_interval = 1h;
    StartCluster(node_count, 3);
    const proto::RestoreRequest backup = BackUp();
    volume_name_ = fmt::format("recovered-{}", CreateVolume("v", 1)->volume_id());
    OpenWriter();
    ASSERT_TRUE(WriteToEachChunk("old").ok());
    simulation_.RunFor(5s);
    members_ = ListReplicaNodes();
    for (TestNode& node : nodes_) node.machine->LosePower();
    LoseEtcd();
    ASSERT_TRUE(Restore(backup).ok());
  }

  std::string volume_name_;
  std::set<std::string> members_;
};

TEST_F(LaterVolumeRestoreTest, DrainWaitsForTheReportAndThenMovesTheReplica) {
  CreateVolumeAndRestore(6);
  const std::string name = *members_.begin();
  proto::DrainNodeRequest drain;
  drain.set_name(name);
  EXPECT_FALSE(Call(kDrainNode, drain)->done());
  simulation_.RunFor(30s);
  EXPECT_FALSE(Call(kDrainNode, drain)->done());
  EXPECT_EQ(DescribeNode(name).state(), "draining");
  for (TestNode& node : nodes_) StartNode(node);
  ASSERT_TRUE(DrainNode(name));
  EXPECT_THAT(ListReplicaNodes(volume_name_),
              testing::AllOf(testing::SizeIs(3), Not(testing::Contains(name))));
}

TEST_F(LaterVolumeRestoreTest, RemovalOfRunningNodesMovesTheirReplicas) {
  CreateVolumeAndRestore(6);
  for (TestNode& node : nodes_) StartNode(node);
  simulation_.RunFor(2s);
  for (const std::string& name : members_) {
    RemoveNode(name);
    ASSERT_TRUE(WaitUntil([&] { return DescribeNode(name).name().empty(); }));
    GetNode(name).machine->LosePower();
  }
  ASSERT_TRUE(WaitUntilHealthy());
  OpenWriter(volume_name_);
  EXPECT_TRUE(EachChunkContains("old"));
}

TEST_F(LaterVolumeRestoreTest, DamagedNodeIsErasedOnlyOnceTheOtherReplicasServe) {
  CreateVolumeAndRestore(3);
  nodes_[0].machine->GetDrive().FindFile(GetLogFileName(0))->Truncate(0);
  StartNode(nodes_[0]);
  simulation_.RunFor(60s);
  EXPECT_EQ(DescribeNode("node0").disk_state(), "failed");
  EXPECT_TRUE(HasImage(nodes_[0]));

  for (const size_t index : {1, 2}) StartNode(nodes_[index]);
  AbandonLostMember(volume_name_);
  ASSERT_TRUE(WaitUntilHealthy());
  EXPECT_TRUE(EachChunkContains("old"));
}

TEST_F(LaterVolumeRestoreTest, BackupIsDeficientUntilTheChunksAreVerified) {
  CreateVolumeAndRestore(3);
  EXPECT_THAT(Call(kBackUpMetadata, {})->deficiency(), HasSubstr("has not reported"));
  for (TestNode& node : nodes_) StartNode(node);
  simulation_.RunFor(3s);
  EXPECT_THAT(Call(kBackUpMetadata, {})->deficiency(), HasSubstr("not verified"));
  ASSERT_TRUE(WaitUntilHealthy());
  EXPECT_EQ(Call(kBackUpMetadata, {})->deficiency(), "");
}

TEST_F(RestoreTest, MemberWithADamagedStoreDoesNotBlockVerification) {
  StartWithVolume(3, 3);
  const proto::RestoreRequest backup = BackUp();
  nodes_[0].machine->LosePower();
  nodes_[0].machine->GetDrive().FindFile(GetLogFileName(0))->Truncate(0);
  LoseEtcd();
  ASSERT_TRUE(Restore(backup).ok());
  StartNode(nodes_[0]);
  ASSERT_TRUE(WaitUntilHealthy());
  EXPECT_TRUE(EachChunkContains("old"));
}

TEST_F(RestoreTest, NodeThatStartsOnAnEmptyEtcdWaitsForTheRestore) {
  StartWithVolume(3, 3);
  const proto::RestoreRequest backup = BackUp();
  nodes_[0].machine->LosePower();
  LoseEtcd();
  StartNode(nodes_[0]);
  simulation_.RunFor(30s);
  EXPECT_TRUE(nodes_[0].fatal_error.ok()) << nodes_[0].fatal_error.message();
  ASSERT_TRUE(Restore(backup).ok());
  EXPECT_TRUE(WaitUntilHealthy());
}

TEST_F(RestoreTest, EmptyEtcdIsNotBackedUp) {
  StartWithVolume(3, 3);
  for (TestNode& node : nodes_) node.machine->LosePower();
  LoseEtcd();
  EXPECT_THAT(Call(kBackUpMetadata, {}).status().message(), HasSubstr("cleat metadata restore"));
}

// The first backup is of an earlier installation on the same machines.
class TwoClustersRestoreTest : public RestoreTest {
 protected:
  void SetUp() override {
    StartWithVolume(3, 3);
    other_backup_ = BackUp();
    volume_.reset();
    for (TestNode& node : nodes_) node.machine->LosePower();
    LoseEtcd();
    for (TestNode& node : nodes_) {
      node.ReplaceDisk();
      StartNode(node);
    }
    simulation_.RunFor(10s);
    ASSERT_TRUE(CreateVolume("own", 1).ok());
    ASSERT_TRUE(WaitUntilHealthy());
    own_backup_ = BackUp();
    other_backup_.set_overwrite(true);
    own_backup_.set_overwrite(true);
  }

  proto::RestoreRequest other_backup_;
  proto::RestoreRequest own_backup_;
};

TEST_F(TwoClustersRestoreTest, BackupOfAnotherClusterIsRefused) {
  EXPECT_THAT(Restore(other_backup_).message(), HasSubstr("which has volumes"));
  EXPECT_TRUE(GetClusterStatus().healthy());
  LoseEtcd();
  simulation_.RunFor(10s);
  EXPECT_THAT(Restore(other_backup_).message(), HasSubstr("the chunkservers that connect"));
  ASSERT_TRUE(Restore(own_backup_).ok());
  EXPECT_TRUE(WaitUntilHealthy());
}

TEST_F(TwoClustersRestoreTest, RunningClusterIsNotReplacedAfterItsLastVolumeIsDeleted) {
  proto::DeleteVolumeRequest deletion;
  deletion.set_name("own");
  ASSERT_TRUE(Call(kDeleteVolume, deletion).ok());
  for (TestNode& node : nodes_) {
    ASSERT_THAT(Restore(other_backup_).message(), HasSubstr("whose chunkservers are running"));
    node.machine->LosePower();
    simulation_.RunFor(10s);
  }
  EXPECT_TRUE(Restore(other_backup_).ok());
}

TEST_F(TwoClustersRestoreTest, NewDisksPreventARestoreOnlyOnThreeRacks) {
  for (TestNode& node : nodes_) node.machine->LosePower();
  LoseEtcd();
  for (TestNode& node : nodes_) {
    node.ReplaceDisk();
    StartNode(node);
  }
  simulation_.RunFor(10s);
  ASSERT_THAT(Restore(own_backup_).message(), HasSubstr("whose chunkservers are running"));
  nodes_[0].machine->LosePower();
  simulation_.RunFor(10s);
  EXPECT_TRUE(Restore(own_backup_).ok());
}

TEST_F(TwoClustersRestoreTest, RestoreOfTheWrongFileCanBeCorrected) {
  for (TestNode& node : nodes_) node.machine->LosePower();
  LoseEtcd();
  ASSERT_TRUE(Restore(other_backup_).ok());
  ASSERT_TRUE(Restore(own_backup_).ok());
  for (TestNode& node : nodes_) StartNode(node);
  EXPECT_TRUE(WaitUntilHealthy());
}

// node0 moves to a fourth rack after the backup.
class RackMoveRestoreTest : public RestoreTest {
 protected:
  void SetUp() override {
    options_.balance_interval = 1h;
    StartWithVolume(3, 3);
    backup_ = BackUp();
    ReplaceNode("node0");
    RestartNode0OnRack("fourth");
    proto::DrainNodeRequest drain;
    drain.set_name("node0");
    drain.set_cancel(true);
    ASSERT_TRUE(Call(kDrainNode, drain).ok());
    ASSERT_TRUE(DrainNode("node1"));
    ASSERT_THAT(ListReplicaNodes(), testing::ElementsAre("node0", "node0-next", "node2"));
    LoseEtcd();
  }

  void RestartNode0OnRack(const std::string& rack) {
    nodes_[0].machine->LosePower();
    nodes_[0].rack = rack;
    StartNode(nodes_[0]);
    simulation_.RunFor(5s);
  }

  proto::RestoreRequest backup_;
};

TEST_F(RackMoveRestoreTest, NodeRegistersOnItsNewRack) {
  ASSERT_TRUE(Restore(backup_).ok());
  ASSERT_TRUE(WaitUntilHealthy());
  EXPECT_EQ(DescribeNode("node0").rack(), "fourth");
  EXPECT_TRUE(EachChunkContains("old"));

  simulation_.RunFor(1s);
  RestartNode0OnRack("fifth");
  EXPECT_THAT(nodes_[0].fatal_error.message(), HasSubstr("drain it before it moves"));
}

TEST_F(RackMoveRestoreTest, MembersOnOneRackAreReportedAndMoved) {
  nodes_[0].machine->LosePower();
  ASSERT_TRUE(Restore(backup_).ok());
  RestartNode0OnRack("rack0");
  nodes_[1].machine->LosePower();
  ASSERT_TRUE(WaitUntilHealthy());
  EXPECT_THAT(GetStatusText(), HasSubstr("are both on rack rack0"));
  StartNode(nodes_[1]);
  EXPECT_TRUE(WaitUntil([&] { return ListReplicaNodes().contains("node1"); }));
  EXPECT_THAT(ListReplicaNodes(), testing::Contains("node2"));
  EXPECT_THAT(GetStatusText(), Not(HasSubstr("are both on rack")));
}

}  // namespace
}  // namespace cleat
