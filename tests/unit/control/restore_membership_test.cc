// Verification of restored chunks whose members or disks changed after the backup.

#include <gmock/gmock.h>

#include "chunkserver/node/record_archive.h"
#include "controller/metadata/metadata_keys.h"
#include "rpc/chunk_record.h"
#include "unit/control/restore_fixture.h"

namespace cleat {
namespace {

using testing::HasSubstr;

TEST_F(RestoreTest, StaleMembersDoNotServe) {
  StartWithVolume(3, 3);
  const proto::RestoreRequest backup = BackUp();
  // These two keep replicas that hold "old", and that the backup lists as a quorum.
  for (const char* name : {"node0", "node1"}) {
    GetNode(name).machine->LosePower();
    ReplaceNode(name);
  }
  ASSERT_TRUE(WriteToEachChunk("new").ok());
  for (TestNode& node : nodes_) node.machine->LosePower();

  LoseEtcd();
  ASSERT_TRUE(Restore(backup).ok());
  StartNode(nodes_[0]);
  StartNode(nodes_[1]);
  simulation_.RunFor(30s);
  EXPECT_EQ(DescribeFirstChunk().primary(), "");
  EXPECT_THAT(GetStatusText(), HasSubstr("start node node2"));
  for (size_t index = 2; index < nodes_.size(); ++index) StartNode(nodes_[index]);
  ASSERT_TRUE(WaitUntilHealthy());
  EXPECT_THAT(ListReplicaNodes(), testing::ElementsAre("node0-next", "node1-next", "node2"));
  EXPECT_TRUE(EachChunkContains("new"));
}

// Membership changes that a rollback of one disk and a stale backup could hide together.
class PromotionRestoreTest : public RestoreTest {
 protected:
  void SetUp() override { StartWithVolume(3, 3); }

  void TakeBackupAndSnapshots() {
    backup_ = BackUp();
    // A boot after the backup, so that the restored boot count does not expose the rollback.
    for (TestNode& node : nodes_) {
      node.machine->LosePower();
      StartNode(node);
    }
    simulation_.RunFor(15s);
    ASSERT_TRUE(WaitUntilHealthy());
    for (TestNode& node : nodes_) snapshots_[&node] = node.machine->GetDrive().TakeSnapshot();
  }

  void StartReplacingNode1() {
    StartNode(AddNode("node1-next", nodes_[1].rack));
    simulation_.RunFor(1s);
    proto::DrainNodeRequest drain;
    drain.set_name("node1");
    ASSERT_TRUE(Call(kDrainNode, drain).ok());
  }

  // The backup that stays a member stops before it can receive the promoted membership.
  void StopBackupAtPromotion(const std::function<void()>& on_promotion = [] {}) {
    etcds_.back().SetCommitObserver([this, on_promotion](const Transaction& commit) {
      for (const auto& put : commit.puts) {
        if (primary_ != nullptr || !put.key.starts_with(kChunkKeyPrefix)) continue;
        const ChunkRecord record = DecodeChunkRecords(put.value)->front();
        if (record.learner_phase != LearnerPhase::kPromoting) continue;
        const size_t index =
            record.replicas[record.primary_index].node == ComputeNodeId("node0") ? 0 : 2;
        primary_ = &nodes_[index];
        simulation_.Schedule(0s, [this, index] { nodes_[2 - index].machine->LosePower(); });
        on_promotion();
      }
    });
  }

  static void HoldRecordSaves(TestNode& node) {
    node.machine->GetDrive().SetFilter([](const DiskOperation& operation) {
      return operation.file_name.starts_with(kRecordArchiveFileName);
    });
  }

  static void ReleaseRecordSaves(TestNode& node) {
    node.machine->GetDrive().SetFilter(nullptr);
    node.machine->GetDrive().ReleaseHeldOperations();
  }

  // The chunk must not serve from the first three nodes alone, which lack the last write.
  void CheckRestoreAfterRollback(TestNode& rolled_back_node) {
    ASSERT_TRUE(WriteToEachChunk("new").ok());
    for (TestNode& node : nodes_) node.machine->LosePower();
    rolled_back_node.ReplaceDisk(snapshots_[&rolled_back_node]);
    LoseEtcd();
    ASSERT_TRUE(Restore(backup_).ok());
    for (size_t index = 0; index < 3; ++index) StartNode(nodes_[index]);
    simulation_.RunFor(30s);
    EXPECT_EQ(DescribeFirstChunk().primary(), "");
    for (size_t index = 3; index < nodes_.size(); ++index) StartNode(nodes_[index]);
    ASSERT_TRUE(WaitUntilHealthy());
    EXPECT_TRUE(EachChunkContains("new"));
  }

  proto::RestoreRequest backup_;
  std::map<const TestNode*, DriveSnapshot> snapshots_;
  TestNode* primary_ = nullptr;
};

TEST_F(PromotionRestoreTest, VerificationWaitsForALearnerWhosePromotionNoOldMemberReports) {
  TakeBackupAndSnapshots();
  StopBackupAtPromotion();
  StartReplacingNode1();
  simulation_.RunFor(10s);
  ASSERT_THAT(ListReplicaNodes(), testing::ElementsAre("node0", "node1-next", "node2"));
  CheckRestoreAfterRollback(*primary_);
}

// Only the primary and the promoted learner know the membership that has the last write.
class EmptyDirectoryRestoreTest : public PromotionRestoreTest {
 protected:
  void SetUp() override {
    PromotionRestoreTest::SetUp();
    TakeBackupAndSnapshots();
    StopBackupAtPromotion();
    StartReplacingNode1();
    simulation_.RunFor(10s);
    ASSERT_THAT(ListReplicaNodes(), testing::ElementsAre("node0", "node1-next", "node2"));
    ASSERT_TRUE(WriteToEachChunk("new").ok());
    for (TestNode& node : nodes_) node.machine->LosePower();
    for (TestNode* node : {primary_, &nodes_[3]}) {
      snapshots_[node] = node->machine->GetDrive().TakeSnapshot();
      node->ReplaceDisk();
    }
  }

  void RestoreAndStartNodes() {
    LoseEtcd();
    ASSERT_TRUE(Restore(backup_).ok());
    for (TestNode& node : nodes_) StartNode(node);
  }

  void ExpectUnverified(const std::string& node_name) {
    simulation_.RunFor(30s);
    EXPECT_EQ(DescribeFirstChunk().primary(), "");
    EXPECT_THAT(GetStatusText(),
                testing::ContainsRegex("may have later writes: [^;]*" + node_name));
  }

  void MountRealDisk(TestNode& node) {
    node.machine->LosePower();
    node.ReplaceDisk(snapshots_[&node]);
    StartNode(node);
  }

  void ExpectRealDisksToSupplyTheWrite() {
    ExpectUnverified("node1-next");
    MountRealDisk(*primary_);
    MountRealDisk(nodes_[3]);
    OpenWriter();
    EXPECT_TRUE(EachChunkContains("new"));
  }
};

TEST_F(EmptyDirectoryRestoreTest, VerificationWaitsForTheRealDisks) {
  RestoreAndStartNodes();
  ExpectRealDisksToSupplyTheWrite();
}

TEST_F(EmptyDirectoryRestoreTest, DirectoriesThatRegisteredBeforeTheRestoreAreNoEvidence) {
  for (TestNode* node : {primary_, &nodes_[3]}) StartNode(*node);
  simulation_.RunFor(5s);
  backup_.set_overwrite(true);
  ASSERT_TRUE(Restore(backup_).ok());
  for (size_t index = 0; index < 3; ++index) {
    if (&nodes_[index] != primary_) StartNode(nodes_[index]);
  }
  ExpectRealDisksToSupplyTheWrite();
}

TEST_F(EmptyDirectoryRestoreTest, StatusStopsNamingTheNodesOnceTheChunkIsVerified) {
  RestoreAndStartNodes();
  ExpectUnverified("node1-next");
  // The first recovery cannot finish, so the chunk still counts as restored.
  nodes_[1].machine->GetDrive().SetFilter([](const DiskOperation&) { return true; });
  RemoveNode(primary_->name);
  RemoveNode("node1-next");
  simulation_.RunFor(700ms);
  EXPECT_THAT(GetStatusText(),
              testing::AllOf(HasSubstr("were restored"), testing::Not(HasSubstr("later writes"))));
}

TEST_F(EmptyDirectoryRestoreTest, EachNodeMustBeExcused) {
  RestoreAndStartNodes();
  ExpectUnverified(primary_->name);
  RemoveNode(primary_->name);
  ExpectUnverified("node1-next");
  RemoveNode("node1-next");
  AbandonLostMember();
  EXPECT_TRUE(EachChunkContains("old"));
}

TEST_F(RestoreTest, VerificationWaitsForTheDisksOfNodesThatNoRecordNames) {
  StartWithVolume(3, 3);
  const proto::RestoreRequest backup = BackUp();
  ForkHistory();
  std::map<size_t, DriveSnapshot> real_disks;
  for (const size_t index : {2, 3, 4}) {
    nodes_[index].machine->LosePower();
    real_disks[index] = nodes_[index].machine->GetDrive().TakeSnapshot();
    nodes_[index].ReplaceDisk();
  }

  LoseEtcd();
  ASSERT_TRUE(Restore(backup).ok());
  for (TestNode& node : nodes_) StartNode(node);
  simulation_.RunFor(30s);
  EXPECT_EQ(DescribeFirstChunk().primary(), "");
  for (const auto& [index, disk] : real_disks) {
    nodes_[index].machine->LosePower();
    nodes_[index].ReplaceDisk(disk);
    StartNode(nodes_[index]);
  }
  OpenWriter();
  EXPECT_TRUE(EachChunkContains("new"));
}

TEST_F(RestoreTest, NodeThatIsNoMemberCanBeExcusedOnTheLastThreeRacks) {
  options_.balance_interval = 1h;
  StartWithVolume(3, 3);
  StartNode(AddNode("node3", "fourth"));
  simulation_.RunFor(2s);
  ASSERT_TRUE(CreateVolume("w", 1).ok());
  ASSERT_TRUE(WaitUntilHealthy());
  const std::set<std::string> members = ListReplicaNodes("w");
  ASSERT_TRUE(members.contains("node3"));
  TestNode& other = *std::ranges::find_if(
      nodes_, [&](const TestNode& node) { return !members.contains(node.name); });
  const proto::RestoreRequest backup = BackUp();
  simulation_.RunFor(2s);
  for (TestNode* node : {&other, &nodes_[3]}) {
    node->machine->LosePower();
    node->ReplaceDisk();
  }
  LoseEtcd();
  ASSERT_TRUE(Restore(backup).ok());
  for (TestNode* node : {&other, &nodes_[3]}) StartNode(*node);
  for (TestNode* node : {&other, &nodes_[3]}) {
    simulation_.RunFor(20s);
    RemoveNode(node->name);
  }
  EXPECT_TRUE(EachChunkContains("old"));
}

TEST_F(RestoreTest, OneEmptyDirectoryAndLaterNodesDelayNoVerification) {
  StartWithVolume(3, 3);
  const proto::RestoreRequest backup = BackUp();
  for (const char* name : {"later0", "later1"}) StartNode(AddNode(name, nodes_[0].rack));
  simulation_.RunFor(2s);
  for (TestNode& node : nodes_) node.machine->LosePower();
  nodes_[1].ReplaceDisk();
  LoseEtcd();
  ASSERT_TRUE(Restore(backup).ok());
  for (TestNode& node : nodes_) StartNode(node);
  AbandonLostMember();
  EXPECT_TRUE(WaitUntilHealthy());
}

TEST_F(RestoreTest, DowntimeOfAnUnknownNodeCountsFromTheRestore) {
  StartWithVolume(3, 3);
  const proto::RestoreRequest backup = BackUp();
  ReplaceNode("node0");
  GetNode("node0-next").machine->LosePower();
  simulation_.RunFor(200s);
  LoseEtcd();
  ASSERT_TRUE(Restore(backup).ok());
  simulation_.RunFor(10s);
  EXPECT_THAT(GetStatusText(), testing::ContainsRegex("node0-next has been down for 1?[0-9]s"));
}

TEST_F(PromotionRestoreTest, PromotionWaitsUntilTheMembersThatStayHaveSavedTheLearner) {
  simulation_.RunFor(2s);
  HoldRecordSaves(nodes_[2]);
  StartReplacingNode1();
  simulation_.RunFor(10s);
  EXPECT_THAT(ListReplicaNodes(), testing::Contains("node1"));
  EXPECT_TRUE(WriteToEachChunk("meanwhile").ok());
  ReleaseRecordSaves(nodes_[2]);
  simulation_.RunFor(300ms);
  EXPECT_THAT(ListReplicaNodes(), testing::ElementsAre("node0", "node1-next", "node2"));
}

TEST_F(PromotionRestoreTest, PromotedLearnerVotesOnlyAfterSavingItsPromotion) {
  TakeBackupAndSnapshots();
  StopBackupAtPromotion([this] { HoldRecordSaves(GetNode("node1-next")); });
  StartReplacingNode1();
  simulation_.RunFor(10s);
  ASSERT_THAT(ListReplicaNodes(), testing::ElementsAre("node0", "node1-next", "node2"));
  EXPECT_FALSE(WriteToEachChunk("early").ok());
  ReleaseRecordSaves(GetNode("node1-next"));
  CheckRestoreAfterRollback(*primary_);
}

TEST_F(PromotionRestoreTest, FullDiskOfAMemberThatStaysDoesNotStopAPromotion) {
  simulation_.RunFor(2s);
  SimulatedDrive& drive = nodes_[2].machine->GetDrive();
  drive.GetOptions().capacity_bytes = drive.GetUsedBytes();
  StartReplacingNode1();
  simulation_.RunFor(10s);
  EXPECT_THAT(ListReplicaNodes(), testing::ElementsAre("node0", "node1-next", "node2"));
}

TEST_F(PromotionRestoreTest, VerificationWaitsForEveryNodeIfAMemberLacksItsReplica) {
  for (const size_t index : {0, 1}) {
    StartNode(AddNode(nodes_[index].name + "-next", nodes_[index].rack));
  }
  simulation_.RunFor(1s);
  TakeBackupAndSnapshots();
  // node0 keeps the backup's membership. node1 deletes its replica, and then its record.
  nodes_[0].machine->LosePower();
  ASSERT_TRUE(DrainNode("node0"));
  ASSERT_TRUE(DrainNode("node1"));
  simulation_.RunFor(15s);
  CheckRestoreAfterRollback(nodes_[2]);
}

TEST_F(RestoreTest, RemovingALostNodeUnblocksVerification) {
  StartWithVolume(3, 3);
  const proto::RestoreRequest backup = BackUp();
  nodes_[0].machine->LosePower();
  LoseEtcd();
  ASSERT_TRUE(Restore(backup).ok());
  RemoveNode("node0");
  EXPECT_TRUE(WaitUntil([&] { return GetClusterStatus().degraded_chunk_count() == 1; }));
  EXPECT_TRUE(EachChunkContains("old"));
}

}  // namespace
}  // namespace cleat
