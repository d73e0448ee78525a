// Replicas from before a restore whose history their chunk has. None may be retained.

#include <gmock/gmock.h>

#include "store/store_files.h"
#include "unit/control/restore_fixture.h"

namespace cleat {
namespace {

// Only "node0-next", the newest member, shows that the chunk has had the present membership.
class ObsoleteReplicaRestoreTest : public RestoreTest {
 protected:
  void SetUp() override {
    options_.balance_interval = 1h;
    StartWithVolume(3, 3);
    ReplaceNode("node0");
    StartNode(AddNode("spare", "rack0"));
    simulation_.RunFor(5s);
  }

  TestNode& GetNewestMember() { return GetNode("node0-next"); }

  void RestoreCurrentMetadata() {
    proto::RestoreRequest backup = BackUp();
    backup.set_overwrite(true);
    ASSERT_TRUE(Restore(backup).ok());
  }

  // The reboot lets the controller detect a rollback to the snapshot.
  DriveSnapshot TakeSnapshotAndReboot(TestNode& node) {
    node.machine->LosePower();
    DriveSnapshot snapshot = node.machine->GetDrive().TakeSnapshot();
    StartNode(node);
    simulation_.RunFor(5s);
    return snapshot;
  }

  void RestartControllers() {
    for (TestController& controller : controllers_) controller.machine->CrashProcesses();
    StartControllers();
  }

  void RestartWithTruncatedLog(TestNode& node) {
    node.machine->LosePower();
    node.machine->GetDrive().FindFile(GetLogFileName(0))->Truncate(0);
    StartNode(node);
  }

  void ExpectNothingRetained() {
    simulation_.RunFor(30s);
    EXPECT_THAT(GetStatusText(), testing::Not(testing::ContainsRegex("too late|damaged store")));
    EXPECT_EQ(GetClusterStatus().live_node_count(), nodes_.size());
    OpenWriter();
    EXPECT_TRUE(EachChunkContains("old"));
  }
};

TEST_F(ObsoleteReplicaRestoreTest, RolledBackMemberThatIsRebuiltElsewhereIsNotRetained) {
  TestNode& node = GetNewestMember();
  const DriveSnapshot snapshot = TakeSnapshotAndReboot(node);
  node.machine->LosePower();
  node.ReplaceDisk(snapshot);
  RestoreCurrentMetadata();
  StartNode(node);
  ASSERT_TRUE(DrainNode(node.name));
  RestartControllers();
  ExpectNothingRetained();

  RestoreCurrentMetadata();
  ASSERT_TRUE(WaitUntilHealthy());
  RestartWithTruncatedLog(node);
  RestartControllers();
  ExpectNothingRetained();
}

TEST_F(ObsoleteReplicaRestoreTest, LaterLeaderErasesTheDamagedStoreOfAReplacedMember) {
  TestNode& node = GetNewestMember();
  node.machine->LosePower();
  RestoreCurrentMetadata();
  RestartWithTruncatedLog(node);
  simulation_.RunFor(5s);
  node.machine->LosePower();
  proto::DrainNodeRequest drain;
  drain.set_name(node.name);
  ASSERT_TRUE(Call(kDrainNode, drain).ok());
  ASSERT_TRUE(WaitUntil([&] { return ListReplicaNodes().contains("spare"); }));
  RestartControllers();
  StartNode(node);
  ExpectNothingRetained();
}

TEST_F(ObsoleteReplicaRestoreTest, MemberThatWasRemovedForTheVerificationIsNotRetained) {
  TestNode& node = GetNewestMember();
  node.machine->LosePower();
  RestoreCurrentMetadata();
  RemoveNode(node.name);
  ASSERT_TRUE(WaitUntil([&] { return DescribeNode(node.name).name().empty(); }));
  RestartControllers();
  StartNode(node);
  ExpectNothingRetained();
}

TEST_F(ObsoleteReplicaRestoreTest, MemberThatWasReplacedBetweenTwoRestoresIsNotRetained) {
  TestNode& node = GetNewestMember();
  RestoreCurrentMetadata();
  ASSERT_TRUE(WaitUntilHealthy());
  simulation_.RunFor(1s);
  node.machine->LosePower();
  ASSERT_TRUE(DrainNode(node.name));
  RestoreCurrentMetadata();
  StartNode(node);
  ExpectNothingRetained();
}

TEST_F(ObsoleteReplicaRestoreTest, LearnerThatHasNotSavedItsRecordIsNotRetained) {
  TestNode& learner = GetNode("spare");
  learner.machine->GetDrive().SetFilter([](const DiskOperation& operation) {
    return operation.file_name.starts_with("chunk-records");
  });
  proto::DrainNodeRequest drain;
  drain.set_name(GetNewestMember().name);
  proto::RestoreRequest backup = BackUp();
  backup.set_overwrite(true);
  ASSERT_TRUE(Call(kDrainNode, drain).ok());
  simulation_.RunFor(2s);
  learner.machine->LosePower();
  learner.machine->GetDrive().SetFilter(nullptr);
  for (const char* suffix : {"chunk-records", "chunk-records.copy"})
    learner.machine->GetDrive().DeleteFiles(suffix);
  ASSERT_TRUE(Restore(backup).ok());
  StartNode(learner);
  ExpectNothingRetained();
}

}  // namespace
}  // namespace cleat
