// Sizes, deletions, forced recoveries and nodes that came after the backup.

#include <gmock/gmock.h>

#include "unit/control/restore_fixture.h"

namespace cleat {
namespace {

using testing::HasSubstr;

class SummaryRestoreTest : public RestoreTest {
 protected:
  SummaryRestoreTest() { options_.balance_interval = 1h; }

  Status Resize(uint64_t size_bytes) {
    proto::ResizeVolumeRequest request;
    request.set_name("v");
    request.set_size_bytes(size_bytes);
    return Call(kResizeVolume, request).status();
  }

  Result<std::unique_ptr<Volume>> OpenReader() {
    return simulation_.RunUntilDone(client_->OpenVolume("v", AccessMode::kReader));
  }

  // No process survives, so only the disks know what the backup lacks.
  void RestoreAfterPowerLoss(const proto::RestoreRequest& backup) {
    for (TestNode& node : nodes_) node.machine->LosePower();
    LoseEtcd();
    ASSERT_TRUE(Restore(backup).ok());
  }

  void StartNodes(std::initializer_list<size_t> indexes) {
    for (const size_t index : indexes) StartNode(nodes_[index]);
  }
};

// The volume has 1.25 chunks in the backup.
class PartialChunkRestoreTest : public SummaryRestoreTest {
 protected:
  static constexpr uint64_t kOldBytes = kChunkBytes + kChunkBytes / 4;
  static constexpr uint64_t kNewBytes = kChunkBytes + kChunkBytes / 2;

  void SetUp() override {
    StartWithVolume(3, 3);
    ASSERT_TRUE(Resize(kOldBytes).ok());
    ASSERT_TRUE(WaitUntilHealthy());
    backup_ = BackUp();
  }

  void GrowAndWrite(uint64_t size_bytes) {
    ASSERT_TRUE(Resize(size_bytes).ok());
    ASSERT_TRUE(
        simulation_.RunUntilDone(volume_->Write(size_bytes - 3, Buffer::CopyFrom("end"))).ok());
  }

  void ExpectSizeAndWrite(Volume& reader, uint64_t size_bytes) {
    const Result<Buffer> data = simulation_.RunUntilDone(reader.Read({size_bytes - 3, 3}, 60s));
    ASSERT_TRUE(data.ok()) << data.status().message();
    EXPECT_EQ(data->view(), "end");
    EXPECT_EQ(reader.GetSizeBytes(), size_bytes);
  }

  proto::RestoreRequest backup_;
};

TEST_F(PartialChunkRestoreTest, ResizeWithinTheLastChunkSurvives) {
  GrowAndWrite(kNewBytes);
  RestoreAfterPowerLoss(backup_);
  EXPECT_THAT(OpenReader().status().message(), HasSubstr("may be larger"));
  StartNodes({0, 1, 2});
  ExpectSizeAndWrite(**OpenReader(), kNewBytes);
}

TEST_F(PartialChunkRestoreTest, ResizeThatAddsAChunkIsNotRoundedUp) {
  GrowAndWrite(kNewBytes + kChunkBytes);
  simulation_.RunFor(2s);
  RestoreAfterPowerLoss(backup_);
  StartNodes({0, 1, 2});
  ExpectSizeAndWrite(**OpenReader(), kNewBytes + kChunkBytes);
}

TEST_F(PartialChunkRestoreTest, ReaderFromBeforeTheResizeWaitsForTheSize) {
  const std::unique_ptr<Volume> reader = *OpenReader();
  GrowAndWrite(kNewBytes);
  RestoreAfterPowerLoss(backup_);
  EXPECT_EQ(simulation_.RunUntilDone(reader->Read({kOldBytes, 3}, 5s)).status().code(),
            StatusCode::kTimeout);
  StartNodes({0, 1, 2});
  ExpectSizeAndWrite(*reader, kNewBytes);
}

TEST_F(PartialChunkRestoreTest, SizeSurvivesTwoRestoresOfTheSameBackup) {
  GrowAndWrite(kNewBytes);
  for (int count = 0; count < 2; ++count) {
    RestoreAfterPowerLoss(backup_);
    StartNodes({0, 1, 2});
    simulation_.RunFor(3s);
  }
  ExpectSizeAndWrite(**OpenReader(), kNewBytes);
}

TEST_F(PartialChunkRestoreTest, ResizeTakesEffectOnlyAfterTwoMembersHaveSavedIt) {
  for (const size_t index : {0, 1}) {
    nodes_[index].machine->GetDrive().SetFilter([](const DiskOperation& operation) {
      return operation.file_name.find(".summary") != std::string::npos;
    });
  }
  EXPECT_THAT(Resize(kNewBytes).message(), HasSubstr("must save the new size"));
  EXPECT_EQ(DescribeVolume().volume().size_bytes(), kOldBytes);
  nodes_[0].machine->GetDrive().SetFilter(nullptr);
  nodes_[0].machine->GetDrive().ReleaseHeldOperations();
  EXPECT_TRUE(Resize(kNewBytes).ok());
}

TEST_F(SummaryRestoreTest, GrownVolumeWaitsForNodesThatJoinedAfterTheBackup) {
  StartWithVolume(3, 3);
  const proto::RestoreRequest backup = BackUp();
  for (size_t index = 0; index < 3; ++index)
    StartNode(AddNode(fmt::format("later{}", index), nodes_[index].rack));
  simulation_.RunFor(2s);
  ASSERT_TRUE(Resize(2 * kChunkBytes).ok());
  ASSERT_THAT(DescribeVolume().chunks(1).replicas(), testing::Each(testing::StartsWith("later")));
  OpenWriter();
  ASSERT_TRUE(WriteToEachChunk("two").ok());
  simulation_.RunFor(2s);
  RestoreAfterPowerLoss(backup);
  StartNodes({0, 1, 2});
  simulation_.RunFor(30s);
  EXPECT_THAT(GetStatusText(), HasSubstr("volume v had 20GiB before the restore"));
  EXPECT_THAT(Resize(2 * kChunkBytes).message(), HasSubstr("node later"));
  EXPECT_THAT(OpenReader().status().message(), HasSubstr("start node later"));
  StartNodes({3, 4, 5});
  OpenWriter();
  EXPECT_EQ(volume_->GetSizeBytes(), 2 * kChunkBytes);
  EXPECT_TRUE(EachChunkContains("two"));
}

TEST_F(SummaryRestoreTest, ResizeThatEtcdNeverStoredNeedsNoForcedRecovery) {
  StartWithVolume(3, 3);
  const proto::RestoreRequest backup = BackUp();
  nodes_[0].machine->LosePower();
  nodes_[0].ReplaceDisk();
  StartNode(nodes_[0]);
  simulation_.RunFor(20s);
  ASSERT_TRUE(WaitUntilHealthy());
  etcds_.back().SetAvailable(false);
  proto::ResizeVolumeRequest resize;
  resize.set_name("v");
  resize.set_size_bytes(2 * kChunkBytes);
  ASSERT_FALSE(
      simulation_.RunUntilDone(administrator_->controllers.Call(kResizeVolume, resize, 1s)).ok());
  RestoreAfterPowerLoss(backup);
  StartNodes({0, 1, 2});
  simulation_.RunFor(30s);
  ASSERT_TRUE(WaitUntilHealthy());
  OpenWriter();
  EXPECT_TRUE(WriteToEachChunk("new").ok());
}

TEST_F(SummaryRestoreTest, GrownChunkWhoseNodesAreLostDoesNotReturnEmpty) {
  StartWithVolume(6, 3);
  const proto::RestoreRequest backup = BackUp();
  const std::set<std::string> first_members = ListReplicaNodes();
  ASSERT_TRUE(Resize(2 * kChunkBytes).ok());
  simulation_.RunFor(2s);
  RestoreAfterPowerLoss(backup);
  for (TestNode& node : nodes_) {
    first_members.contains(node.name) ? StartNode(node) : RemoveNode(node.name);
  }
  simulation_.RunFor(30s);
  EXPECT_THAT(GetStatusText(), HasSubstr("restored chunk 1 of v has fewer than two"));
}

TEST_F(SummaryRestoreTest, DeletedVolumeIsNotServedFromTheReplicasOfStoppedNodes) {
  StartWithVolume(4, 4);
  const proto::RestoreRequest backup = BackUp();
  for (const std::string& name : ListReplicaNodes()) GetNode(name).machine->LosePower();
  proto::DeleteVolumeRequest deletion;
  deletion.set_name("v");
  deletion.set_force(true);
  ASSERT_TRUE(Call(kDeleteVolume, deletion).ok());
  simulation_.RunFor(2s);
  // The second time, every node has a summary from after the first restore.
  for (int count = 0; count < 2; ++count) {
    RestoreAfterPowerLoss(backup);
    StartNodes({0, 1, 2, 3});
    simulation_.RunFor(60s);
    EXPECT_EQ(DescribeFirstChunk().primary(), "");
    EXPECT_THAT(GetStatusText(), HasSubstr("volume v was deleted after the backup"));
  }
  ASSERT_TRUE(Call(kDeleteVolume, deletion).ok());
  EXPECT_TRUE(WaitUntilHealthy());
}

TEST_F(SummaryRestoreTest, DeletionOutlastsTheRestoreOfABackupThatLacksTheVolume) {
  StartCluster(4, 4);
  const proto::RestoreRequest older_backup = BackUp();
  const uint64_t id = CreateVolume("v", 1)->volume_id();
  ASSERT_TRUE(WaitUntilHealthy());
  simulation_.RunFor(3s);
  const proto::RestoreRequest newer_backup = BackUp();
  for (const std::string& name : ListReplicaNodes()) GetNode(name).machine->LosePower();
  proto::DeleteVolumeRequest deletion;
  deletion.set_name("v");
  deletion.set_force(true);
  ASSERT_TRUE(Call(kDeleteVolume, deletion).ok());
  simulation_.RunFor(2s);
  for (const auto& [backup, name] : {std::pair(older_backup, fmt::format("recovered-{}", id)),
                                     std::pair(newer_backup, std::string("v"))}) {
    RestoreAfterPowerLoss(backup);
    StartNodes({0, 1, 2, 3});
    simulation_.RunFor(60s);
    EXPECT_EQ(DescribeVolume(name).chunks(0).primary(), "");
    EXPECT_THAT(GetStatusText(), HasSubstr(fmt::format("volume {} was deleted", name)));
  }
}

TEST_F(SummaryRestoreTest, DiskOfARehearsedRestoreMarksNoVolumeAsDeleted) {
  StartWithVolume(3, 3);
  const proto::RestoreRequest backup = BackUp();
  RestoreAfterPowerLoss(backup);
  StartNode(AddNode("rehearsal", "rack0"));
  proto::DeleteVolumeRequest deletion;
  deletion.set_name("v");
  deletion.set_force(true);
  ASSERT_TRUE(Call(kDeleteVolume, deletion).ok());
  simulation_.RunFor(10s);
  RestoreAfterPowerLoss(backup);
  StartNodes({0, 1, 2, 3});
  ASSERT_TRUE(WaitUntilHealthy());
  EXPECT_TRUE(EachChunkContains("old"));
}

// K1111, K1084. The parameter is the time from the rehearsal to the restore.
class RehearsalTimeTest : public SummaryRestoreTest,
                          public testing::WithParamInterface<Duration> {};

INSTANTIATE_TEST_SUITE_P(, RehearsalTimeTest, testing::Values(900ms, -2min));

TEST_P(RehearsalTimeTest, RehearsedDeletionIsIgnored) {
  static std::chrono::system_clock::time_point wall_time;
  wall_time = std::chrono::system_clock::time_point(1'800'000'500s);
  options_.get_wall_time = [] { return wall_time; };
  StartWithVolume(3, 3);
  proto::RestoreRequest backup = BackUp();
  RestoreAfterPowerLoss(backup);
  proto::DeleteVolumeRequest deletion;
  deletion.set_name("v");
  deletion.set_force(true);
  ASSERT_TRUE(Call(kDeleteVolume, deletion).ok());
  const proto::ClusterSummary rehearsal = *Call(kGetDeletionSummary, {});
  backup.add_recovery_summaries(rehearsal.SerializeAsString());
  wall_time += GetParam();
  RestoreAfterPowerLoss(backup);
  EXPECT_NE(Call(kGetDeletionSummary, {})->own_restore_version(), rehearsal.own_restore_version());
  StartNodes({0, 1, 2});
  ASSERT_TRUE(WaitUntilHealthy()) << GetStatusText();
  EXPECT_TRUE(EachChunkContains("old"));
}

// K1042. The first restore tells every disk the rehearsal's restore version.
TEST_F(SummaryRestoreTest, RehearsedDeletionIsIgnoredByASecondRestore) {
  StartWithVolume(3, 3);
  proto::RestoreRequest backup = BackUp();
  RestoreAfterPowerLoss(backup);
  proto::DeleteVolumeRequest deletion;
  deletion.set_name("v");
  deletion.set_force(true);
  ASSERT_TRUE(Call(kDeleteVolume, deletion).ok());
  const auto summary = Call(kGetDeletionSummary, {});
  ASSERT_TRUE(summary.ok());
  backup.add_recovery_summaries(summary->SerializeAsString());
  simulation_.RunFor(10s);  // Without a wall clock, a restore version has whole seconds.
  for (const int restore_count : {1, 2}) {
    SCOPED_TRACE(restore_count);
    RestoreAfterPowerLoss(backup);
    StartNodes({0, 1, 2});
    ASSERT_TRUE(WaitUntilHealthy());
    simulation_.RunFor(2s);
    ASSERT_THAT(GetStatusText(), testing::Not(HasSubstr("was deleted")));
    EXPECT_TRUE(EachChunkContains("old"));
  }
}

// K8. The old disks have seen the first restore, and only the later one has seen the deletion.
TEST_F(SummaryRestoreTest, DiskFromAfterAConfirmedRestoreRevealsADeletion) {
  StartWithVolume(3, 3);
  const proto::RestoreRequest backup = BackUp();
  RestoreAfterPowerLoss(backup);
  StartNode(AddNode("later", "rack0"));
  StartNodes({0, 1, 2});
  ASSERT_TRUE(WaitUntilHealthy());
  simulation_.RunFor(2s);
  for (const size_t index : {0, 1, 2}) nodes_[index].machine->LosePower();
  proto::DeleteVolumeRequest deletion;
  deletion.set_name("v");
  deletion.set_force(true);
  ASSERT_TRUE(Call(kDeleteVolume, deletion).ok());
  simulation_.RunFor(2s);
  RestoreAfterPowerLoss(backup);
  StartNodes({3});
  simulation_.RunFor(2s);
  StartNodes({0, 1, 2});
  simulation_.RunFor(60s);
  EXPECT_EQ(DescribeFirstChunk().primary(), "");
  EXPECT_THAT(GetStatusText(), HasSubstr("volume v was deleted after the backup"));
}

TEST_F(SummaryRestoreTest, SizeOnDisksFromAfterTheFirstRestoreOutlastsASecond) {
  StartWithVolume(3, 3);
  proto::ResizeVolumeRequest resize;
  resize.set_name("v");
  resize.set_size_bytes(12 * kGiB);
  ASSERT_TRUE(Call(kResizeVolume, resize).ok());
  const proto::RestoreRequest backup = BackUp();
  LoseEtcd();
  ASSERT_TRUE(Restore(backup).ok());
  for (TestNode& node : nodes_) {
    ASSERT_TRUE(WaitUntilHealthy());
    node.machine->LosePower();
    node.ReplaceDisk();
    StartNode(node);
    simulation_.RunFor(5s);
  }
  resize.set_size_bytes(15 * kGiB);
  ASSERT_TRUE(Call(kResizeVolume, resize).ok());
  LoseEtcd();
  ASSERT_TRUE(Restore(backup).ok());
  ASSERT_TRUE(WaitUntilHealthy());
  EXPECT_EQ(DescribeVolume().volume().size_bytes(), 15 * kGiB);
}

TEST_F(SummaryRestoreTest, ChunkThatAForcedRecoveryCreatedEmptyOutlastsASecondRestore) {
  StartWithVolume(7, 3);
  const proto::RestoreRequest backup = BackUp();
  const std::set<std::string> old_members = ListReplicaNodes();
  RestoreAfterPowerLoss(backup);
  for (TestNode& node : nodes_) {
    old_members.contains(node.name) ? RemoveNode(node.name) : StartNode(node);
  }
  simulation_.RunFor(20s);
  ASSERT_EQ(ForceRecovery().chunks_size(), 1);
  OpenWriter();
  ASSERT_TRUE(WriteToEachChunk("new").ok());
  simulation_.RunFor(3s);
  const std::set<std::string> new_members = ListReplicaNodes();
  RestoreAfterPowerLoss(backup);
  for (TestNode& node : nodes_) {
    if (!new_members.contains(node.name)) StartNode(node);
  }
  simulation_.RunFor(60s);
  EXPECT_EQ(DescribeFirstChunk().primary(), "");
  for (const std::string& name : new_members) StartNode(GetNode(name));
  OpenWriter();
  EXPECT_TRUE(EachChunkContains("new"));
}

TEST_F(SummaryRestoreTest, ChunkWaitsForLaterNodesIfAMemberHasDeletedItsReplica) {
  StartWithVolume(3, 3);
  const proto::RestoreRequest backup = BackUp();
  for (const char* name : {"node0", "node1"}) {
    GetNode(name).machine->LosePower();
    ReplaceNode(name);
  }
  ReplaceNode("node2");
  ASSERT_TRUE(WriteToEachChunk("new").ok());
  simulation_.RunFor(5s);
  RestoreAfterPowerLoss(backup);
  StartNodes({0, 1, 2});
  simulation_.RunFor(60s);
  EXPECT_EQ(DescribeFirstChunk().primary(), "");
  EXPECT_THAT(GetStatusText(), testing::ContainsRegex("start node node.-next"));
  StartNodes({3, 4, 5});
  EXPECT_TRUE(EachChunkContains("new"));
}

TEST_F(SummaryRestoreTest, NodeThatWasRemovedAfterTheBackupStaysRemovedUntilItRestarts) {
  StartWithVolume(3, 3);
  StartNode(AddNode("spare", nodes_[0].rack));
  simulation_.RunFor(2s);
  const proto::RestoreRequest backup = BackUp();
  RemoveNode("node0");
  ASSERT_TRUE(WaitUntil([&] { return DescribeNode("node0").name().empty(); }));
  LoseEtcd();
  ASSERT_TRUE(Restore(backup).ok());
  ASSERT_TRUE(WaitUntilHealthy());
  simulation_.RunFor(2s);
  EXPECT_EQ(DescribeNode("node0").name(), "");
  nodes_[0].machine->LosePower();
  StartNode(nodes_[0]);
  EXPECT_TRUE(WaitUntil([&] { return DescribeNode("node0").state() == "up"; }));
}

// The three old members agree with the backup, because the survivor of a forced recovery is rolled
// back. Its two new members are stopped.
class WitnessedForkRestoreTest : public SummaryRestoreTest {
 protected:
  void ForkAndRollBack() {
    backup_ = BackUp();
    nodes_[2].machine->LosePower();
    const DriveSnapshot snapshot = nodes_[2].machine->GetDrive().TakeSnapshot();
    StartNode(nodes_[2]);
    simulation_.RunFor(5s);
    ForkHistory();
    ASSERT_TRUE(WaitUntilHealthy());
    simulation_.RunFor(2s);
    proto::ForceRecoveryRequest listing;
    listing.set_name("v");
    recovery_summary_ = Call(kForceRecovery, listing)->cluster_summary();
    for (TestNode& node : nodes_) node.machine->LosePower();
    nodes_[2].ReplaceDisk(snapshot);
  }

  // On an empty etcd, and more often than a controller has summaries.
  void RestartOnlyController(size_t index) {
    etcds_.emplace_back(simulation_);
    for (int count = 0; count < 10; ++count) {
      for (TestController& controller : controllers_) controller.machine->LosePower();
      StartController(index);
      simulation_.RunFor(2s);
    }
  }

  void ExpectChunkToWaitForTheNewMembers() {
    ASSERT_TRUE(Restore(backup_).ok());
    for (TestNode& node : nodes_) {
      if (!node.name.ends_with("-next")) StartNode(node);
    }
    simulation_.RunFor(60s);
    EXPECT_EQ(DescribeFirstChunk().primary(), "");
    EXPECT_THAT(GetStatusText(), testing::ContainsRegex("start node node.-next"));
    for (const char* name : {"node0-next", "node1-next"}) StartNode(GetNode(name));
    AbandonLostMember();  // The rolled-back survivor.
    EXPECT_TRUE(EachChunkContains("new"));
  }

  proto::RestoreRequest backup_;
  std::string recovery_summary_;  // What the command saves.
};

TEST_F(WitnessedForkRestoreTest, AdministratorsSummaryRevealsIt) {
  StartWithVolume(3, 3);
  ForkAndRollBack();
  LoseEtcd();
  backup_.add_recovery_summaries(recovery_summary_);
  ExpectChunkToWaitForTheNewMembers();
}

// K1110. Each disk of a large cluster adds a boot to the summary.
TEST_F(WitnessedForkRestoreTest, SummaryThatExceedsATransactionRevealsIt) {
  StartWithVolume(3, 3);
  ForkAndRollBack();
  LoseEtcd();
  proto::ClusterSummary other_nodes;
  while (std::cmp_less(other_nodes.boots_size() * sizeof(uint64_t), kMaxTransactionBytes)) {
    other_nodes.add_boots()->set_node_id(other_nodes.boots_size());
  }
  backup_.add_recovery_summaries(other_nodes.SerializeAsString() + recovery_summary_);
  ExpectChunkToWaitForTheNewMembers();
}

TEST_F(WitnessedForkRestoreTest, AnyOtherNodeRevealsIt) {
  StartWithVolume(3, 3);
  StartNode(AddNode("witness", nodes_[2].rack));
  simulation_.RunFor(2s);
  ForkAndRollBack();
  LoseEtcd();
  ExpectChunkToWaitForTheNewMembers();
}

// K8
TEST_F(WitnessedForkRestoreTest, NodeWithADamagedStoreRevealsIt) {
  StartWithVolume(3, 3);
  TestNode& witness = AddNode("witness", nodes_[2].rack);
  StartNode(witness);
  simulation_.RunFor(2s);
  ForkAndRollBack();
  LoseEtcd();
  witness.machine->GetDrive().CorruptByte("identity", 20);
  ASSERT_TRUE(Restore(backup_).ok());
  StartNodes({0, 1, 2, 3});
  simulation_.RunFor(60s);
  EXPECT_EQ(DescribeFirstChunk().primary(), "");
  EXPECT_THAT(GetStatusText(), testing::ContainsRegex("start node node.-next"));
}

// K8. The controller stops again before it has found the leader of the restored metadata.
TEST_F(WitnessedForkRestoreTest, ControllersSummaryInTheRequestRevealsIt) {
  has_controller_disks_ = true;
  StartWithVolume(3, 3);
  ForkAndRollBack();
  RestartOnlyController(0);
  GetClusterStatus();  // Connects to the new process.
  const auto list = simulation_.RunUntilDone(administrator_->rpc.Call(
      administrator_->controllers.GetChannels()[0], kListKeptSummaries, {}, 5s));
  ASSERT_TRUE(list.ok());
  *backup_.mutable_recovery_summaries() = list->body.summaries();
  has_controller_disks_ = false;
  LoseEtcd();
  ExpectChunkToWaitForTheNewMembers();
}

TEST_F(WitnessedForkRestoreTest, FormerLeaderRevealsIt) {
  StartWithVolume(3, 3);
  ForkAndRollBack();
  const TestController& leader = GetLeader();
  for (TestController& controller : controllers_) {
    if (&controller != &leader) controller.machine->CrashProcesses();
  }
  etcds_.back().ReplaceContents({});
  simulation_.RunFor(10s);
  ExpectChunkToWaitForTheNewMembers();
}

TEST_F(WitnessedForkRestoreTest, FormerStandbyRevealsIt) {
  StartWithVolume(3, 3);
  ForkAndRollBack();
  GetLeader().machine->CrashProcesses();
  etcds_.back().ReplaceContents({});
  simulation_.RunFor(10s);
  ExpectChunkToWaitForTheNewMembers();
}

TEST_F(WitnessedForkRestoreTest, RestartedLeaderRevealsIt) {
  has_controller_disks_ = true;
  StartWithVolume(3, 3);
  ForkAndRollBack();
  RestartOnlyController(&GetLeader() - controllers_.data());
  ExpectChunkToWaitForTheNewMembers();
}

TEST_F(WitnessedForkRestoreTest, RestartedStandbyRevealsIt) {
  has_controller_disks_ = true;
  StartWithVolume(3, 3);
  ForkAndRollBack();
  RestartOnlyController((&GetLeader() - controllers_.data() + 1) % controllers_.size());
  ExpectChunkToWaitForTheNewMembers();
}

TEST_F(WitnessedForkRestoreTest, StandbyRevealsItToALeaderOnANewMachine) {
  has_controller_disks_ = true;
  StartWithVolume(3, 3);
  ForkAndRollBack();
  controllers_[0].machine->LosePower();
  controllers_[0].summary_file.clear();
  RestartOnlyController(0);
  StartController(1);
  ExpectChunkToWaitForTheNewMembers();
  EXPECT_EQ(&GetLeader(), controllers_.data());
}

TEST_F(SummaryRestoreTest, ResizeAfterACompleteRestoreNeedsNoNodeThatIsDown) {
  StartWithVolume(4, 4);
  RestoreAfterPowerLoss(BackUp());
  StartNodes({0, 1, 2, 3});
  ASSERT_TRUE(WaitUntilHealthy());
  simulation_.RunFor(2s);
  nodes_[3].machine->LosePower();
  GetLeader().machine->CrashProcesses();
  simulation_.RunFor(20s);
  EXPECT_EQ(Resize(2 * kChunkBytes).message(), "ok");
}

TEST_F(SummaryRestoreTest, ResizeJustAfterAnElectionNeedsNoRemovedNode) {
  StartWithVolume(4, 4);
  RestoreAfterPowerLoss(BackUp());
  StartNodes({0, 1, 2});
  RemoveNode("node3");
  AbandonLostMember();
  ASSERT_TRUE(WaitUntilHealthy());
  GetLeader().machine->CrashProcesses();
  EXPECT_EQ(Resize(2 * kChunkBytes).message(), "ok");
}

TEST_F(SummaryRestoreTest, SavedSummaryKeepsADeletionAcrossASecondRestoreOfOneBackup) {
  has_controller_disks_ = true;
  StartWithVolume(3, 3);
  const proto::RestoreRequest backup = BackUp();
  RestoreAfterPowerLoss(backup);
  StartNodes({0, 1, 2});
  ASSERT_TRUE(WaitUntilHealthy());
  for (TestNode& node : nodes_) node.machine->LosePower();
  proto::DeleteVolumeRequest deletion;
  deletion.set_name("v");
  deletion.set_volume_id(volume_->GetId().value);
  deletion.set_force(true);
  ASSERT_TRUE(Call(kDeleteVolume, deletion).ok());
  simulation_.RunFor(2s);
  RestoreAfterPowerLoss(backup);
  StartNodes({0, 1, 2});
  simulation_.RunFor(30s);
  EXPECT_THAT(GetStatusText(), HasSubstr("deleted after the backup"));
}

TEST_F(SummaryRestoreTest, SizeQueriesWaitForTheNodes) {
  StartWithVolume(3, 3);
  const proto::RestoreRequest backup = BackUp();
  ASSERT_TRUE(Resize(2 * kChunkBytes).ok());
  RestoreAfterPowerLoss(backup);
  EXPECT_EQ(simulation_.RunUntilDone(volume_->RefreshSize(5s)).code(), StatusCode::kTimeout);
  EXPECT_FALSE(Resize(kChunkBytes).ok());
  StartNodes({0, 1, 2});
  EXPECT_TRUE(simulation_.RunUntilDone(volume_->RefreshSize(30s)).ok());
  EXPECT_EQ(volume_->GetSizeBytes(), 2 * kChunkBytes);
}

}  // namespace
}  // namespace cleat
