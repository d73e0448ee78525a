// The refusal of a directory that is not a node's disk, and `cleat node replace-disk`.

#include <gmock/gmock.h>

#include "rpc/heartbeat_methods.h"
#include "simulation/harness/message_decoding.h"
#include "store/store_files.h"
#include "unit/control/restore_fixture.h"

namespace cleat {
namespace {

using testing::HasSubstr;
using testing::Not;

class ReplaceDiskTest : public RestoreTest {
 protected:
  // Restarts `node` on `directory` without any command. Returns the directory that it had.
  DriveSnapshot RestartOnDirectory(TestNode& node, const DriveSnapshot& directory = {}) {
    node.machine->LosePower();
    DriveSnapshot previous = node.machine->GetDrive().TakeSnapshot();
    node.machine->GetDrive().RestoreSnapshot(directory);
    StartNode(node);
    simulation_.RunFor(5s);
    return previous;
  }

  Status RunReplaceDisk(const TestNode& node) {
    return simulation_.RunUntilDone(StartReplaceDiskCall(node.name)).status();
  }

  bool IsRefused(const TestNode& node) {
    const std::string advice = fmt::format("`cleat node replace-disk {}` if this", node.name);
    return DescribeNode(node.name).state() != "up" && node.fatal_error.ok() &&
           GetStatusText().find(advice) != std::string::npos;
  }

  void ExpectHealthyCluster(std::string_view text) {
    ASSERT_TRUE(WaitUntil([&] { return GetClusterStatus().live_node_count() == nodes_.size(); }));
    ASSERT_TRUE(WaitUntilHealthy());
    EXPECT_THAT(GetStatusText(), Not(HasSubstr("replace-disk")));
    EXPECT_TRUE(EachChunkContains(text));
  }
};

TEST_F(ReplaceDiskTest, RefusedNodeProceedsAfterTheCommand) {
  StartWithVolume(3, 3);
  RestartOnDirectory(nodes_[0]);
  EXPECT_TRUE(IsRefused(nodes_[0]));
  RestartOnDirectory(nodes_[0], nodes_[0].machine->GetDrive().TakeSnapshot());
  EXPECT_TRUE(IsRefused(nodes_[0]));
  ASSERT_TRUE(RunReplaceDisk(nodes_[0]).ok());
  ExpectHealthyCluster("old");
}

// K336
TEST_F(ReplaceDiskTest, NodeJoinsBesideOneOfThreeControllers) {
  StartWithVolume(3, 3);
  for (const size_t index : {0, 1}) controllers_[index].machine->CrashProcesses();
  RestartOnDirectory(nodes_[0]);
  EXPECT_TRUE(WaitUntil([&] { return IsRefused(nodes_[0]); })) << GetStatusText();
  ASSERT_TRUE(RunReplaceDisk(nodes_[0]).ok());
  EXPECT_TRUE(WaitUntil([&] { return DescribeNode("node0").state() == "up"; }))
      << "the node waited for a second controller";
}

// K336, which tests/simulation/open_bugs.txt runs as an expected failure.
TEST_F(ReplaceDiskTest, DISABLED_NewNodeJoinsBesideOneOfThreeControllers) {
  StartWithVolume(3, 3);
  for (const size_t index : {0, 1}) controllers_[index].machine->CrashProcesses();
  StartNode(AddNode("node3", "rack0"));
  EXPECT_TRUE(WaitUntil([&] { return GetClusterStatus().live_node_count() == 4; }))
      << "the new node waited for a second controller";
}

TEST_F(ReplaceDiskTest, StaleCopyIsRefusedAndTheDiskReturnsWithoutCommand) {
  StartWithVolume(3, 3);
  const DriveSnapshot stale_copy = nodes_[0].machine->GetDrive().TakeSnapshot();
  ASSERT_TRUE(WriteToEachChunk("new").ok());
  simulation_.RunFor(1s);
  // The copy first has an old log position, and then an old boot count too.
  for (int round = 0; round < 2; ++round) {
    const DriveSnapshot disk = RestartOnDirectory(nodes_[0], stale_copy);
    EXPECT_TRUE(IsRefused(nodes_[0]));
    RestartOnDirectory(nodes_[0], disk);
    ExpectHealthyCluster("new");
  }
  RestartOnDirectory(nodes_[0], stale_copy);
  ASSERT_TRUE(RunReplaceDisk(nodes_[0]).ok());
  ExpectHealthyCluster("new");
}

TEST_F(ReplaceDiskTest, DiskThatARestoreHasAdmittedIsNotRefusedLater) {
  StartWithVolume(3, 3);
  proto::RestoreRequest backup = BackUp();
  backup.set_overwrite(true);
  const auto restart = [&] {
    RestartOnDirectory(nodes_[0], nodes_[0].machine->GetDrive().TakeDurableSnapshot());
  };
  restart();
  const DriveSnapshot stale_copy = nodes_[0].machine->GetDrive().TakeSnapshot();
  for (int count = 0; count < 50; ++count) ASSERT_TRUE(WriteToEachChunk("new").ok());
  simulation_.RunFor(1s);
  nodes_[0].machine->LosePower();
  // So node1 keeps the log position that it has seen, until the new leader has asked for it.
  simulation_.GetNetwork().SetFilter([](const auto&, const NetworkPort& to, const Message& sent) {
    const auto response = MatchResponse(sent, kHeartbeat);
    return to.machine == "node1" && response ? FilterAction::kDrop : FilterAction::kDeliver;
  });
  ASSERT_TRUE(Restore(backup).ok());
  RestartOnDirectory(nodes_[0], stale_copy);
  simulation_.GetNetwork().SetFilter(nullptr);
  ASSERT_EQ(DescribeNode("node0").state(), "up");
  restart();
  EXPECT_FALSE(IsRefused(nodes_[0])) << "the admitted disk was refused";
}

TEST_F(ReplaceDiskTest, StaleCopyWithoutLogIsRefused) {
  StartWithVolume(3, 3);
  DriveSnapshot stale_copy = nodes_[0].machine->GetDrive().TakeSnapshot();
  ASSERT_EQ(stale_copy.erase(GetLogFileName(0)), 1);
  nodes_[0].machine->LosePower();
  StartNode(nodes_[0]);
  simulation_.RunFor(5s);
  RestartOnDirectory(nodes_[0], stale_copy);
  EXPECT_TRUE(IsRefused(nodes_[0]));
}

TEST_F(ReplaceDiskTest, RepeatedCommandBeforeTheStartOutlastsTheLeaderAndAdmitsOneDirectory) {
  StartWithVolume(3, 3);
  nodes_[0].machine->LosePower();
  ASSERT_TRUE(RunReplaceDisk(nodes_[0]).ok());
  ASSERT_TRUE(RunReplaceDisk(nodes_[0]).ok());
  GetLeader().machine->CrashProcesses();
  simulation_.RunFor(15s);
  RestartOnDirectory(nodes_[0]);
  ExpectHealthyCluster("old");
  RestartOnDirectory(nodes_[0]);
  EXPECT_TRUE(IsRefused(nodes_[0]));
}

TEST_F(ReplaceDiskTest, CommandForRunningNodeChangesNothing) {
  StartWithVolume(3, 3);
  EXPECT_THAT(RunReplaceDisk(nodes_[0]).message(), HasSubstr("running on a working disk"));
  RestartOnDirectory(nodes_[0]);
  EXPECT_TRUE(IsRefused(nodes_[0]));
}

TEST_F(ReplaceDiskTest, DelayedDuplicateOfTheRequestAdmitsNothing) {
  StartWithVolume(3, 3);
  proto::ReplaceDiskRequest request;
  request.set_name("node0");
  request.set_request_token(1);
  for (const bool is_duplicate : {false, true}) {
    nodes_[0].machine->LosePower();
    ASSERT_TRUE(Call(kReplaceDisk, request).ok());
    RestartOnDirectory(nodes_[0]);
    EXPECT_EQ(IsRefused(nodes_[0]), is_duplicate);
  }
}

TEST_F(ReplaceDiskTest, ReturnFromPartitionCancelsTheCommand) {
  StartWithVolume(3, 3);
  Isolate("node0", /*from_controllers=*/true, /*from_nodes=*/true);
  ASSERT_TRUE(RunReplaceDisk(nodes_[0]).ok());
  simulation_.GetNetwork().HealAllPartitions();
  simulation_.RunFor(5s);
  RestartOnDirectory(nodes_[0]);
  EXPECT_TRUE(IsRefused(nodes_[0]));
}

TEST_F(ReplaceDiskTest, StartOnTheOldDiskCancelsTheCommandAndKeepsItsReplicas) {
  StartWithVolume(3, 3);
  for (TestNode& node : nodes_) node.machine->LosePower();
  for (const TestNode& node : nodes_) ASSERT_TRUE(RunReplaceDisk(node).ok());
  for (TestNode& node : nodes_) StartNode(node);
  simulation_.RunFor(5s);
  ExpectHealthyCluster("old");
  RestartOnDirectory(nodes_[0]);
  EXPECT_TRUE(IsRefused(nodes_[0]));
}

TEST_F(ReplaceDiskTest, CommandIsAcceptedWhileTheNodeReportsItsFailedDisk) {
  StartWithVolume(3, 3);
  DriveOptions& drive = nodes_[0].machine->GetDrive().GetOptions();
  drive.write_error_probability = 1;
  ASSERT_TRUE(WriteToEachChunk("new").ok());
  ASSERT_TRUE(WaitUntil([&] { return DescribeNode("node0").disk_state() == "failed"; }));
  EXPECT_THAT(GetStatusText(), HasSubstr("`cleat node replace-disk node0`"));
  ASSERT_TRUE(RunReplaceDisk(nodes_[0]).ok());
  simulation_.RunFor(5s);
  drive.write_error_probability = 0;
  RestartOnDirectory(nodes_[0]);
  ExpectHealthyCluster("new");
}

TEST_F(ReplaceDiskTest, ReplacedDiskIsRefusedOnceItsReplicasAreRebuilt) {
  StartWithVolume(3, 3);
  const DriveSnapshot old_disk = RestartOnDirectory(nodes_[0]);
  ASSERT_TRUE(RunReplaceDisk(nodes_[0]).ok());
  ExpectHealthyCluster("old");
  const DriveSnapshot new_disk = RestartOnDirectory(nodes_[0], old_disk);
  EXPECT_TRUE(IsRefused(nodes_[0]));
  ASSERT_TRUE(WriteToEachChunk("new").ok());
  RestartOnDirectory(nodes_[0], new_disk);
  ExpectHealthyCluster("new");
}

TEST_F(ReplaceDiskTest, LateMountsLoseNoWriteToOldOrNewChunks) {
  StartWithVolume(6, 6, 4);
  std::vector<DriveSnapshot> disks;
  for (const size_t index : {0, 1, 2}) {
    disks.push_back(RestartOnDirectory(nodes_[index]));
    ASSERT_TRUE(WaitUntilHealthy(options_.rebuild_delay + 60s));
  }
  ASSERT_TRUE(WriteToEachChunk("new").ok());
  ASSERT_TRUE(CreateVolume("w", 10).ok());
  simulation_.RunFor(5min);  // For the balancer.
  OpenWriter("w");
  ASSERT_TRUE(WriteToEachChunk("new").ok());
  for (const size_t index : {0, 1, 2}) {
    EXPECT_EQ(DescribeNode(nodes_[index].name).replica_count(), 0);
    nodes_[index].machine->LosePower();
  }
  for (const size_t index : {0, 1, 2}) RestartOnDirectory(nodes_[index], disks[index]);
  ExpectHealthyCluster("new");
  OpenWriter("v");
  EXPECT_TRUE(EachChunkContains("new"));
}

TEST_F(ReplaceDiskTest, NodeWithoutReplicasIsRefusedEvenAfterItsRemoval) {
  StartCluster(3, 3);
  RestartOnDirectory(nodes_[0]);
  EXPECT_TRUE(IsRefused(nodes_[0]));
  proto::RemoveNodeRequest removal;
  removal.set_name("node0");
  ASSERT_TRUE(WaitUntil([&] { return Call(kRemoveNode, removal)->done(); }));
  RestartOnDirectory(nodes_[0]);
  EXPECT_TRUE(IsRefused(nodes_[0]));
  EXPECT_EQ(CreateVolume("v", 1).status().code(), StatusCode::kConflict);
  ASSERT_TRUE(RunReplaceDisk(nodes_[0]).ok());
  EXPECT_TRUE(WaitUntil([&] { return CreateVolume("v", 1).ok(); }));
}

TEST_F(ReplaceDiskTest, RestoreNeitherRevivesTheCommandNorRefusesTheAdmittedDisk) {
  StartWithVolume(3, 3);
  nodes_[0].machine->LosePower();
  ASSERT_TRUE(RunReplaceDisk(nodes_[0]).ok());
  proto::RestoreRequest backup = BackUp();
  backup.set_overwrite(true);
  RestartOnDirectory(nodes_[0]);
  ExpectHealthyCluster("old");
  const DriveSnapshot admitted_disk = RestartOnDirectory(nodes_[0]);
  ASSERT_TRUE(Restore(backup).ok());
  simulation_.RunFor(20s);
  EXPECT_TRUE(IsRefused(nodes_[0]));
  RestartOnDirectory(nodes_[0], admitted_disk);
  ASSERT_TRUE(WaitUntilHealthy());
  OpenWriter();
  ExpectHealthyCluster("old");
}

}  // namespace
}  // namespace cleat
