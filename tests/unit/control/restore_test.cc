// Backup and restore of the metadata.

#include <gmock/gmock.h>

#include "chunkserver/node/record_archive.h"
#include "controller/metadata_keys.h"
#include "rpc/chunk_record.h"
#include "rpc/routing_methods.h"
#include "unit/control/test_cluster.h"

namespace cleat {
namespace {

using testing::HasSubstr;

class RestoreTest : public ClusterTest {
 protected:
  proto::RestoreRequest BackUp() {
    proto::RestoreRequest request;
    const proto::BackupPage page = *Call(kBackUpMetadata, {});
    EXPECT_FALSE(page.has_next());
    *request.mutable_entries() = page.entries();
    request.set_is_last_page(true);
    return request;
  }

  Status Restore(proto::RestoreRequest request) {
    request.set_request_token(simulation_.GetEventCount());
    request.set_unix_time_seconds(1'800'000'000 + simulation_.GetTime() / 1s);
    const Status status = Call(kRestoreMetadata, request).status();
    simulation_.RunFor(100ms);
    return status;
  }

  void ReplaceNode(const std::string& name) {
    StartNode(AddNode(name + "-next", GetNode(name).rack));
    simulation_.RunFor(1s);
    ASSERT_TRUE(DrainNode(name));
  }
};

TEST_F(RestoreTest, NoEpochOrIdIsReusedAndLaterVolumesAreRecovered) {
  StartWithVolume(3, 3, 2);
  const proto::RestoreRequest backup = BackUp();
  proto::ResizeVolumeRequest resize;
  resize.set_name("v");
  resize.set_size_bytes(4 * kChunkBytes);
  ASSERT_TRUE(Call(kResizeVolume, resize).ok());
  const uint64_t later_id = CreateVolume("later", 3)->volume_id();
  OpenWriter("later");
  ASSERT_TRUE(WriteToEachChunk("late").ok());
  OpenWriter();
  ASSERT_TRUE(WriteToEachChunk("new").ok());
  const WriterEpoch writer_epoch = volume_->GetWriterEpoch();
  simulation_.RunFor(2s);
  nodes_[0].machine->LosePower();
  simulation_.RunFor(2s);
  const uint64_t epoch = std::ranges::max(ListEpochs());

  LoseEtcd();
  ASSERT_TRUE(Restore(backup).ok());
  StartNode(nodes_[0]);
  simulation_.RunFor(5s);
  ASSERT_TRUE(WaitUntilHealthy());
  EXPECT_THAT(ListEpochs(), testing::AllOf(testing::SizeIs(4), testing::Each(testing::Gt(epoch))));
  EXPECT_GT(CreateVolume("latest", 1)->volume_id(), later_id);
  OpenWriter();
  EXPECT_GT(volume_->GetWriterEpoch(), writer_epoch);
  EXPECT_TRUE(EachChunkContains("new"));
  OpenWriter(fmt::format("recovered-{}", later_id));
  EXPECT_EQ(volume_->GetSizeBytes(), 3 * kChunkBytes);
  EXPECT_TRUE(EachChunkContains("late"));
}

// The backup lacks the revocation of `caller_`'s credential.
class RevocationRestoreTest : public RestoreTest {
 protected:
  static constexpr uint64_t kRevokedId = 77;

  void SetUp() override {
    StartWithVolume(3, 3);
    backup_ = BackUp();
    proto::RevokeCredentialRequest request;
    request.set_credential_id(kRevokedId);
    ASSERT_TRUE(Call(kRevokeCredential, request).ok());
    simulation_.RunFor(2s);
  }

  void StopNodes() {
    for (TestNode& node : nodes_) node.machine->LosePower();
  }

  void ExpectRevoked() {
    EXPECT_EQ(Call(kListVolumes, {}, &caller_).status().code(), StatusCode::kPermissionDenied);
    EXPECT_THAT(Call(kListRevokedCredentials, {})->credential_ids(),
                testing::ElementsAre(kRevokedId));
  }

  proto::RestoreRequest backup_;
  TestCaller& caller_ = ConnectAs({.role = Role::kAdministrator, .credential_id = kRevokedId});
};

TEST_F(RevocationRestoreTest, RunningChunkserversSupplyItBeforeTheRestore) {
  LoseEtcd();
  simulation_.RunFor(3s);
  EXPECT_EQ(Call(kListVolumes, {}, &caller_).status().code(), StatusCode::kPermissionDenied);
  StopNodes();
  ASSERT_TRUE(Restore(backup_).ok());
  ExpectRevoked();
}

TEST_F(RevocationRestoreTest, StandbySuppliesIt) {
  StopNodes();
  GetLeader().machine->CrashProcesses();
  etcds_.back().ReplaceContents({});
  simulation_.RunFor(10s);
  ASSERT_TRUE(Restore(backup_).ok());
  ExpectRevoked();
}

TEST_F(RevocationRestoreTest, OneDiskSuppliesItAfterEveryProcessRestarted) {
  StopNodes();
  LoseEtcd();
  ASSERT_TRUE(Restore(backup_).ok());
  StartNode(nodes_[0]);
  simulation_.RunFor(3s);
  StopNodes();
  for (TestController& controller : controllers_) controller.machine->CrashProcesses();
  StartControllers();
  ExpectRevoked();
}

TEST_F(RestoreTest, EmptyEtcdDoesNotReportOpenVolumeAsDeleted) {
  StartWithVolume(3, 3);
  const proto::RestoreRequest backup = BackUp();
  LoseEtcd();
  proto::GetRoutesRequest request;
  request.set_volume_id(1);
  EXPECT_NE(Call(kGetRoutes, request).status().code(), StatusCode::kNotFound);
  ASSERT_TRUE(Restore(backup).ok());
  EXPECT_TRUE(Call(kGetRoutes, request).ok());
}

TEST_F(RestoreTest, RunningStandbysReloadAReplacedEtcd) {
  StartWithVolume(3, 3);
  const proto::RestoreRequest backup = BackUp();
  for (int index = 0; index < 20; ++index)
    ASSERT_TRUE(CreateVolume(fmt::format("a{}", index), 1).ok());
  const Revision old_revision = etcds_.back().GetContents().GetRevision();
  etcds_.back().ReplaceContents({});
  simulation_.RunFor(10s);
  ASSERT_TRUE(Restore(backup).ok());
  ASSERT_TRUE(WaitUntilHealthy());
  for (int index = 0; etcds_.back().GetContents().GetRevision() < old_revision + 10; ++index) {
    ASSERT_TRUE(CreateVolume(fmt::format("b{}", index), 1).ok());
  }
  const std::string expected = Call(kListVolumes, {})->DebugString();
  for (int standby_count = 2; standby_count > 0; --standby_count) {
    GetLeader().machine->CrashProcesses();
    EXPECT_EQ(Call(kListVolumes, {})->DebugString(), expected);
  }
}

TEST_F(RestoreTest, StandbyThatMissedTheReplacementOfEtcdReloads) {
  StartWithVolume(3, 3);
  const proto::RestoreRequest backup = BackUp();
  for (int index = 0; index < 20; ++index) {
    ASSERT_TRUE(CreateVolume(fmt::format("a{}", index), 1).ok());
  }
  const TestController& standby = controllers_[&GetLeader() == &controllers_[0] ? 1 : 0];
  SimulatedEtcd& etcd = etcds_.back();
  const Revision old_revision = etcd.GetContents().GetRevision();
  etcd.SetReachable(standby.machine->GetName(), false);
  etcd.ReplaceContents({});
  simulation_.RunFor(10s);
  ASSERT_TRUE(Restore(backup).ok());
  ASSERT_TRUE(WaitUntilHealthy());
  // Each creation writes the cluster key, so the standby's comparison of its revision holds.
  for (int index = 0; etcd.GetContents().GetRevision() < old_revision + 10; ++index) {
    ASSERT_TRUE(CreateVolume(fmt::format("b{}", index), 1).ok());
  }
  const std::string expected = Call(kListVolumes, {})->DebugString();
  simulation_.RunFor(10s);
  etcd.SetReachable(standby.machine->GetName(), true);
  for (const TestController& other : controllers_) {
    if (&other != &standby) other.machine->CrashProcesses();
  }
  EXPECT_EQ(Call(kListVolumes, {})->DebugString(), expected);
}

TEST_F(RestoreTest, RunningLeaderDoesNotWriteToAnEtcdSnapshot) {
  StartWithVolume(3, 3);
  ASSERT_TRUE(CreateVolume("other", 1).ok());
  simulation_.RunFor(5s);
  const RevisionStore snapshot = etcds_.back().GetContents();
  OpenWriter();
  nodes_[0].machine->LosePower();
  StartNode(nodes_[0]);
  simulation_.RunFor(5s);
  etcds_.back().SetAvailable(false);
  simulation_.RunFor(10s);
  etcds_.back().ReplaceContents(snapshot);
  etcds_.back().SetAvailable(true);
  // It would store a version above that of any node, in keys that equal the snapshot's.
  EXPECT_FALSE(CreateVolume("later", 1).ok());
  EXPECT_THAT(GetStatusText(), HasSubstr("the metadata is older"));
}

TEST_F(RestoreTest, WriterThatOpensBeforeAGrownChunkReturnsFencesIt) {
  StartWithVolume(6, 3);
  const std::set<std::string> first_members = ListReplicaNodes();
  proto::RestoreRequest backup = BackUp();
  backup.set_overwrite(true);
  proto::ResizeVolumeRequest resize;
  resize.set_name("v");
  resize.set_size_bytes(2 * kChunkBytes);
  ASSERT_TRUE(Call(kResizeVolume, resize).ok());
  const auto write_second_chunk = [this](Volume& handle) {
    return simulation_.RunUntilDone(handle.Write(kChunkBytes, Buffer::CopyFrom("x"), 30s)).code();
  };
  ASSERT_EQ(write_second_chunk(*volume_), StatusCode::kOk);
  simulation_.RunFor(2s);
  for (TestNode& node : nodes_) {
    if (!first_members.contains(node.name)) node.machine->LosePower();
  }
  ASSERT_TRUE(Restore(backup).ok());
  const std::unique_ptr<Volume> old_writer = std::move(volume_);
  OpenWriter();
  ASSERT_EQ(volume_->GetSizeBytes(), kChunkBytes);

  for (TestNode& node : nodes_) {
    if (!first_members.contains(node.name)) StartNode(node);
  }
  simulation_.RunFor(15s);
  EXPECT_EQ(write_second_chunk(*old_writer), StatusCode::kFenced);
  EXPECT_EQ(write_second_chunk(*volume_), StatusCode::kOk);
}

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
    rolled_back_node.machine->GetDrive().RestoreSnapshot(snapshots_[&rolled_back_node]);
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
      node->machine->GetDrive().Wipe();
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
    node.machine->GetDrive().RestoreSnapshot(snapshots_[&node]);
    StartNode(node);
  }

  void ExpectRealDisksToSupplyTheWrite() {
    ExpectUnverified("node1-next");
    MountRealDisk(*primary_);
    MountRealDisk(nodes_[3]);
    OpenWriter();
    EXPECT_TRUE(EachChunkContains("new"));
  }

  void RemoveNode(const std::string& name) {
    proto::RemoveNodeRequest removal;
    removal.set_name(name);
    ASSERT_TRUE(Call(kRemoveNode, removal).ok());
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
  OpenWriter();
  EXPECT_TRUE(EachChunkContains("old"));
}

TEST_F(RestoreTest, VerificationWaitsForTheDisksOfNodesThatNoRecordNames) {
  StartWithVolume(3, 3);
  const proto::RestoreRequest backup = BackUp();
  for (const size_t index : {0, 1}) nodes_[index].machine->LosePower();
  for (const size_t index : {0, 1}) {
    StartNode(AddNode(nodes_[index].name + "-next", nodes_[index].rack));
    proto::RemoveNodeRequest removal;
    removal.set_name(nodes_[index].name);
    simulation_.RunFor(5s);
    ASSERT_TRUE(Call(kRemoveNode, removal).ok());
  }
  proto::ForceRecoveryRequest recovery;
  recovery.set_name("v");
  recovery.set_volume_id(Call(kForceRecovery, recovery)->volume_id());
  recovery.add_chunk_indexes(0);
  ASSERT_TRUE(Call(kForceRecovery, recovery).ok());
  OpenWriter();
  ASSERT_TRUE(WriteToEachChunk("new").ok());
  std::map<size_t, DriveSnapshot> real_disks;
  for (const size_t index : {2, 3, 4}) {
    nodes_[index].machine->LosePower();
    real_disks[index] = nodes_[index].machine->GetDrive().TakeSnapshot();
    nodes_[index].machine->GetDrive().Wipe();
  }

  LoseEtcd();
  ASSERT_TRUE(Restore(backup).ok());
  for (TestNode& node : nodes_) StartNode(node);
  simulation_.RunFor(30s);
  EXPECT_EQ(DescribeFirstChunk().primary(), "");
  for (const auto& [index, disk] : real_disks) {
    nodes_[index].machine->LosePower();
    nodes_[index].machine->GetDrive().RestoreSnapshot(disk);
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
    node->machine->GetDrive().Wipe();
  }
  LoseEtcd();
  ASSERT_TRUE(Restore(backup).ok());
  for (TestNode* node : {&other, &nodes_[3]}) StartNode(*node);
  for (TestNode* node : {&other, &nodes_[3]}) {
    simulation_.RunFor(20s);
    proto::RemoveNodeRequest removal;
    removal.set_name(node->name);
    ASSERT_TRUE(Call(kRemoveNode, removal).ok());
  }
  EXPECT_TRUE(EachChunkContains("old"));
}

TEST_F(RestoreTest, OneEmptyDirectoryAndLaterNodesDelayNoVerification) {
  StartWithVolume(3, 3);
  const proto::RestoreRequest backup = BackUp();
  for (const char* name : {"later0", "later1"}) StartNode(AddNode(name, nodes_[0].rack));
  simulation_.RunFor(2s);
  for (TestNode& node : nodes_) node.machine->LosePower();
  nodes_[1].machine->GetDrive().Wipe();
  LoseEtcd();
  ASSERT_TRUE(Restore(backup).ok());
  for (TestNode& node : nodes_) StartNode(node);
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
  EXPECT_THAT(GetStatusText(),
              testing::ContainsRegex("unknown-[0-9a-f]+ has been down for 1?[0-9]s"));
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

class RollbackRestoreTest : public RestoreTest {
 protected:
  // Leaves all nodes stopped: node0 rolled back, and node1 lagging.
  void SetUp() override {
    StartWithVolume(3, 3);
    const proto::RestoreRequest backup = BackUp();
    // A boot after the backup, so that the restored boot count does not expose the rollback.
    nodes_[0].machine->LosePower();
    StartNode(nodes_[0]);
    simulation_.RunFor(5s);
    ASSERT_TRUE(WaitUntilHealthy());
    const DriveSnapshot snapshot = nodes_[0].machine->GetDrive().TakeSnapshot();
    nodes_[1].machine->LosePower();
    ASSERT_TRUE(WriteToEachChunk("new").ok());
    for (TestNode& node : nodes_) node.machine->LosePower();
    nodes_[0].machine->GetDrive().RestoreSnapshot(snapshot);

    // Only node2 has "new". It reports its replica, and stops before any recovery can seal it.
    LoseEtcd();
    ASSERT_TRUE(Restore(backup).ok());
    etcds_.back().SetCommitObserver([this, has_stopped = false](const Transaction& commit) mutable {
      const bool verifies_chunk = std::ranges::any_of(
          commit.puts, [](const auto& put) { return put.key.starts_with(kChunkKeyPrefix); });
      if (!verifies_chunk || std::exchange(has_stopped, true)) return;
      simulation_.Schedule(0s, [this] { nodes_[2].machine->LosePower(); });
    });
  }
};

TEST_F(RollbackRestoreTest, RolledBackMemberAndLaggingMemberAreNoQuorum) {
  for (TestNode& node : nodes_) StartNode(node);
  simulation_.RunFor(60s);
  EXPECT_THAT(GetStatusText(), HasSubstr("start node node2"));
  StartNode(nodes_[2]);
  ASSERT_TRUE(WaitUntilHealthy());
  EXPECT_TRUE(EachChunkContains("new"));

  // From now on, two members suffice again.
  simulation_.RunFor(1s);
  GetNode(DescribeFirstChunk().primary()).machine->LosePower();
  EXPECT_TRUE(EachChunkContains("new"));
}

TEST_F(RollbackRestoreTest, RemovedMemberThatReturnsReplacesNoOther) {
  proto::RemoveNodeRequest removal;
  removal.set_name("node0");
  ASSERT_TRUE(Call(kRemoveNode, removal).ok());
  StartNode(nodes_[1]);
  StartNode(nodes_[2]);
  simulation_.RunFor(30s);
  StartNode(nodes_[0]);
  simulation_.RunFor(30s);
  StartNode(nodes_[2]);
  EXPECT_TRUE(EachChunkContains("new"));
}

TEST_F(RollbackRestoreTest, MemberThatStopsAfterVerificationCanBeRemoved) {
  for (TestNode& node : nodes_) StartNode(node);
  simulation_.RunFor(30s);
  proto::RemoveNodeRequest removal;
  removal.set_name("node2");
  ASSERT_TRUE(Call(kRemoveNode, removal).ok());
  EXPECT_TRUE(WaitUntil([&] { return GetClusterStatus().degraded_chunk_count() == 1; }));
}

TEST_F(RestoreTest, RemovingALostNodeUnblocksVerification) {
  StartWithVolume(3, 3);
  const proto::RestoreRequest backup = BackUp();
  nodes_[0].machine->LosePower();
  LoseEtcd();
  ASSERT_TRUE(Restore(backup).ok());
  proto::RemoveNodeRequest removal;
  removal.set_name("node0");
  ASSERT_TRUE(Call(kRemoveNode, removal).ok());
  EXPECT_TRUE(WaitUntil([&] { return GetClusterStatus().degraded_chunk_count() == 1; }));
  EXPECT_TRUE(EachChunkContains("old"));
}

TEST_F(RestoreTest, InvalidBackupChangesNothing) {
  StartWithVolume(3, 3);
  proto::RestoreRequest backup = BackUp();
  EXPECT_EQ(Restore(backup).code(), StatusCode::kAlreadyExists);
  backup.set_overwrite(true);
  backup.mutable_entries()->rbegin()->mutable_value()->pop_back();
  EXPECT_EQ(Restore(backup).code(), StatusCode::kCorruptData);
  backup.clear_entries();
  EXPECT_EQ(Restore(backup).code(), StatusCode::kCorruptData);
  EXPECT_TRUE(GetClusterStatus().healthy());
  EXPECT_EQ(DescribeFirstChunk().epoch(), 1);
}

TEST_F(RestoreTest, InterruptedRestoreCanBeRepeated) {
  StartWithVolume(3, 3, 4);
  proto::RestoreRequest backup = BackUp();
  backup.set_overwrite(true);
  TestController& leader = GetLeader();
  etcds_.back().SetCommitObserver([this, &leader](const Transaction&) {
    simulation_.Schedule(0s, [&leader] { leader.machine->CrashProcesses(); });
  });
  ASSERT_TRUE(Restore(backup).ok());
  EXPECT_FALSE(leader.process->IsRunning());
  EXPECT_TRUE(WaitUntilHealthy());
  EXPECT_TRUE(EachChunkContains("old"));
}

TEST_F(RestoreTest, UnfinishedRestoreDoesNotReportVolumeAsAbsent) {
  StartWithVolume(3, 3);
  proto::RestoreRequest backup = BackUp();
  backup.set_overwrite(true);
  backup.set_request_token(1);
  TestController& leader = GetLeader();
  etcds_.back().SetCommitObserver([this, &leader](const Transaction&) {
    simulation_.Schedule(0s, [&leader] { leader.machine->CrashProcesses(); });
  });
  TestCaller& caller = ConnectAs({.role = Role::kAdministrator});
  const auto restore = caller.controllers.Call(kRestoreMetadata, backup, 200ms, 200ms);
  simulation_.RunFor(10s);
  ASSERT_FALSE(leader.process->IsRunning());
  proto::OpenVolumeRequest open;
  open.set_name("v");
  EXPECT_THAT(Call(kOpenVolume, open).status().message(), HasSubstr("restore"));
}

TEST_F(RestoreTest, RolledBackEtcdIsFrozenUntilARestore) {
  StartWithVolume(3, 3);
  proto::RestoreRequest backup = BackUp();
  for (int count = 0; count < 5; ++count) OpenWriter();
  simulation_.RunFor(1s);  // The nodes learn the version from their next heartbeat.

  // As `etcdctl snapshot restore` would.
  for (TestController& controller : controllers_) controller.machine->CrashProcesses();
  Transaction snapshot;
  for (const auto& entry : backup.entries()) snapshot.puts.push_back({entry.key(), entry.value()});
  MetadataStore& store =
      etcds_.emplace_back(simulation_).Connect(simulation_.AddMachine("etcdctl").StartProcess());
  ASSERT_TRUE(simulation_.RunUntilDone(store.Commit(snapshot)).ok());
  StartControllers();
  simulation_.RunFor(5s);
  EXPECT_THAT(GetStatusText(), HasSubstr("cleat metadata restore"));
  EXPECT_FALSE(CreateVolume("other", 1).ok());

  backup.set_overwrite(true);
  ASSERT_TRUE(Restore(backup).ok());
  EXPECT_TRUE(WaitUntilHealthy());
  EXPECT_TRUE(EachChunkContains("old"));
}

}  // namespace
}  // namespace cleat
