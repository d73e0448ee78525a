// Rolled-back disks that a restore hides.

#include <gmock/gmock.h>

#include "controller/metadata/metadata_keys.h"
#include "rpc/routing_methods.h"
#include "simulation/harness/message_decoding.h"
#include "store/store_files.h"
#include "unit/control/restore_fixture.h"

namespace cleat {
namespace {

using testing::HasSubstr;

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
    nodes_[0].ReplaceDisk(snapshot);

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
  RemoveNode("node0");
  StartNode(nodes_[1]);
  StartNode(nodes_[2]);
  simulation_.RunFor(30s);
  StartNode(nodes_[0]);
  simulation_.RunFor(30s);
  StartNode(nodes_[2]);
  EXPECT_TRUE(EachChunkContains("new"));
}

TEST_F(RollbackRestoreTest, RemovalOfTheThirdMemberNeedsAForcedRecovery) {
  for (TestNode& node : nodes_) StartNode(node);
  simulation_.RunFor(30s);
  RemoveNode("node2");
  EXPECT_FALSE(simulation_.RunUntilDone(volume_->Read({0, 3}, 60s)).ok());
  EXPECT_THAT(GetStatusText(),
              HasSubstr("`cleat volume force-recover v --accept-data-loss --merge-only`"));

  ASSERT_EQ(ForceRecovery().chunks_size(), 1);
  EXPECT_TRUE(WaitUntil([&] { return GetClusterStatus().degraded_chunk_count() == 1; }));
  EXPECT_EQ(WriteToEachChunk("bad").code(), StatusCode::kFenced);

  // The abandoned replica has a write that the new history lacks, so it must not vote again.
  OpenWriter();
  nodes_[0].machine->LosePower();
  StartNode(nodes_[2]);
  EXPECT_FALSE(simulation_.RunUntilDone(volume_->Write(3, Buffer::CopyFrom("x"), 30s)).ok());
  StartNode(nodes_[0]);
  EXPECT_TRUE(EachChunkContains("old"));
}

class MergeOnlyRecoveryTest : public RollbackRestoreTest {
 protected:
  // Removes node2, and returns the request that merges the logs of node0 and node1.
  proto::ForceRecoveryRequest PlanMerge() {
    for (TestNode& node : nodes_) StartNode(node);
    simulation_.RunFor(30s);
    RemoveNode("node2");
    simulation_.RunFor(60s);
    proto::ForceRecoveryRequest request;
    request.set_name("v");
    const proto::ForcedRecoveryPlan plan = *Call(kForceMerge, request);
    EXPECT_EQ(plan.chunks_size(), 1);
    request.set_volume_id(plan.volume_id());
    request.add_chunk_indexes(0);
    return request;
  }
};

TEST_F(MergeOnlyRecoveryTest, ChunkWithTwoReplicasIsMerged) {
  ASSERT_TRUE(Call(kForceMerge, PlanMerge()).ok());
  EXPECT_TRUE(WaitUntil([&] { return GetClusterStatus().degraded_chunk_count() == 1; }));
}

// K326.
TEST_F(MergeOnlyRecoveryTest, ChunkThatLosesSecondReplicaAfterPlanIsNotForced) {
  proto::ForceRecoveryRequest request = PlanMerge();
  nodes_[1].machine->LosePower();
  for (const size_t index : {1, 2}) {
    StartNode(AddNode(nodes_[index].name + "-next", nodes_[index].rack));
  }
  simulation_.RunFor(5s);
  RemoveNode("node1");
  simulation_.RunFor(15s);
  const uint64_t epoch = DescribeFirstChunk().epoch();

  EXPECT_THAT(Call(kForceMerge, request).status().message(),
              HasSubstr("chunk 0 no longer has two replicas"));
  EXPECT_EQ(DescribeFirstChunk().epoch(), epoch);
  proto::ForceRecoveryRequest listing = request;
  listing.clear_chunk_indexes();
  EXPECT_EQ(Call(kForceMerge, listing)->chunks_size(), 0);

  // Without the restriction, the same request forces the chunk.
  ASSERT_TRUE(Call(kForceRecovery, request).ok());
  EXPECT_GT(DescribeFirstChunk().epoch(), epoch);
}

TEST_F(RestoreTest, ForcedRecoveryAfterTheLossOfOneMemberMergesBothOtherLogs) {
  StartWithVolume(3, 3);
  const proto::RestoreRequest backup = BackUp();
  nodes_[1].machine->LosePower();
  ASSERT_TRUE(WriteToEachChunk("new").ok());
  for (TestNode& node : nodes_) node.machine->LosePower();
  LoseEtcd();
  ASSERT_TRUE(Restore(backup).ok());
  RemoveNode("node0");
  for (const size_t index : {1, 2}) StartNode(nodes_[index]);
  AbandonLostMember();
  EXPECT_TRUE(EachChunkContains("new"));
}

TEST_F(RestoreTest, MembersThatHaveNotRestartedSinceTheBackupNeedNoThirdLog) {
  StartWithVolume(3, 3);
  nodes_[1].machine->LosePower();
  StartNode(nodes_[1]);
  simulation_.RunFor(5s);
  const proto::RestoreRequest backup = BackUp();
  ASSERT_TRUE(WriteToEachChunk("new").ok());
  nodes_[0].machine->LosePower();
  LoseEtcd();
  ASSERT_TRUE(Restore(backup).ok());
  RemoveNode("node0");
  EXPECT_TRUE(EachChunkContains("new"));
}

// Only the two new members know of the forced recovery. The other three agree with the backup.
class HiddenForkRestoreTest : public RestoreTest {
 protected:
  explicit HiddenForkRestoreTest(bool keeps_writer = false) : keeps_writer_(keeps_writer) {}

  void SetUp() override {
    StartWithVolume(3, 3);
    const proto::RestoreRequest backup = BackUp();
    nodes_[2].machine->LosePower();
    StartNode(nodes_[2]);
    simulation_.RunFor(5s);
    const DriveSnapshot snapshot = nodes_[2].machine->GetDrive().TakeSnapshot();
    ForkHistory();
    ASSERT_TRUE(WaitUntilHealthy());
    if (!keeps_writer_) {
      volume_.reset();
      simulation_.RunFor(1s);
    }
    for (TestNode& node : nodes_) node.machine->LosePower();
    nodes_[2].ReplaceDisk(snapshot);
    LoseEtcd();
    ASSERT_TRUE(Restore(backup).ok());
    for (const size_t index : {0, 1, 2}) StartNode(nodes_[index]);
  }

  void StartNewMembersAfter(Duration delay) {
    simulation_.RunFor(delay);
    for (const size_t index : {3, 4}) StartNode(nodes_[index]);
  }

  bool keeps_writer_;
};

// K8. The writer from after the forced recovery still runs.
class HiddenForkBesideWriterTest : public HiddenForkRestoreTest {
 protected:
  HiddenForkBesideWriterTest() : HiddenForkRestoreTest(/*keeps_writer=*/true) {}
};

TEST_F(HiddenForkBesideWriterTest, ChunkWaitsForTheNewMembersAlsoAfterTheWriterHasEnded) {
  simulation_.RunFor(30s);
  volume_.reset();
  GetLeader().machine->LosePower();
  simulation_.RunFor(30s);
  ASSERT_EQ(DescribeFirstChunk().primary(), "");
  EXPECT_THAT(GetStatusText(), HasSubstr("a writer has used volume v after a forced recovery"));
  StartNewMembersAfter(0s);
  OpenWriter();
  EXPECT_TRUE(EachChunkContains("new"));
}

TEST_F(HiddenForkBesideWriterTest, ForcedRecoveryAcceptsTheEarlierHistory) {
  simulation_.RunFor(30s);
  ASSERT_EQ(ForceRecovery().chunks_size(), 1);
  EXPECT_EQ(WriteToEachChunk("end").code(), StatusCode::kFenced);
  OpenWriter();
  EXPECT_TRUE(EachChunkContains("old"));
}

TEST_F(HiddenForkRestoreTest, NewMembersThatReportLastRevealIt) {
  StartNewMembersAfter(5s);
  OpenWriter();
  EXPECT_TRUE(EachChunkContains("new"));
}

TEST_F(HiddenForkRestoreTest, NewMembersThatStartAfterVerificationKeepTheirReplicas) {
  StartNewMembersAfter(30s);
  proto::DrainNodeRequest drain;
  drain.set_name("node0");
  simulation_.RunFor(5s);
  ASSERT_TRUE(Call(kDrainNode, drain).ok());
  simulation_.RunFor(60s);
  EXPECT_THAT(GetStatusText(), testing::AllOf(HasSubstr("node0-next started too late"),
                                              HasSubstr("node1-next started too late")));
}

TEST_F(HiddenForkRestoreTest, ReplacementOfTheOldMembersDeletesNoLateReplica) {
  StartNewMembersAfter(30s);
  for (const size_t index : {0, 1}) {
    nodes_[index].machine->LosePower();
    nodes_[index].ReplaceDisk();
    StartNode(nodes_[index]);
    simulation_.RunFor(20s);
    ASSERT_TRUE(WaitUntilHealthy());
  }
  EXPECT_THAT(GetStatusText(), testing::AllOf(HasSubstr("node0-next started too late"),
                                              HasSubstr("node1-next started too late")));
}

// K924. Two members have restarted before the backup, and have not been in a merge since.
TEST_F(RestoreTest, StatusNamesTheForcedRecoveryOfARestoredChunkWithoutWitness) {
  StartWithVolume(3, 3);
  for (TestNode& node : nodes_) node.machine->LosePower();
  CutLink("node0", "node1");
  for (const size_t index : {0, 1}) StartNode(nodes_[index]);
  simulation_.RunFor(5s);
  const proto::RestoreRequest backup = BackUp();
  LoseEtcd();
  ASSERT_TRUE(Restore(backup).ok());
  simulation_.GetNetwork().HealAllPartitions();
  nodes_[2].machine->GetDrive().FindFile("shard-0.log")->Truncate(0);
  StartNode(nodes_[2]);
  ASSERT_NO_FATAL_FAILURE(AbandonLostMember());
  EXPECT_TRUE(EachChunkContains("old"));
}

TEST_F(RestoreTest, MergeOfTheOldMembersIsRefusedWhileALaterHistoryIsRetained) {
  StartWithVolume(3, 3);
  const proto::RestoreRequest backup = BackUp();
  ForkHistory();
  ASSERT_TRUE(WaitUntilHealthy());
  volume_.reset();  // It would reveal the forced recovery.
  simulation_.RunFor(1s);
  for (TestNode& node : nodes_) node.machine->LosePower();
  LoseEtcd();
  ASSERT_TRUE(Restore(backup).ok());
  RemoveNode("node2");
  for (const size_t index : {0, 1}) StartNode(nodes_[index]);
  simulation_.RunFor(30s);
  ASSERT_THAT(GetStatusText(), HasSubstr("has lost its replica on node node2"));
  for (const size_t index : {3, 4}) StartNode(nodes_[index]);
  simulation_.RunFor(10s);

  proto::ForceRecoveryRequest request;
  request.set_name("v");
  request.set_volume_id(Call(kForceRecovery, request)->volume_id());
  request.add_chunk_indexes(0);
  for (const size_t index : {3, 4}) {
    ASSERT_THAT(Call(kForceRecovery, request).status().message(),
                HasSubstr("-next to give them up"));
    request.add_discarded_nodes(nodes_[index].name);
  }
  ASSERT_TRUE(Call(kForceRecovery, request).ok());
  OpenWriter();
  EXPECT_TRUE(EachChunkContains("old"));
}

TEST_F(RestoreTest, EarlierMemberThatStartsAfterVerificationDeletesItsReplica) {
  options_.balance_interval = 1h;
  StartWithVolume(3, 3);
  simulation_.RunFor(2s);
  nodes_[0].machine->LosePower();
  ReplaceNode("node0");
  const proto::RestoreRequest backup = BackUp();
  LoseEtcd();
  ASSERT_TRUE(Restore(backup).ok());
  RemoveNode("node0");
  ASSERT_TRUE(WaitUntilHealthy());
  const uint64_t used_bytes = nodes_[0].machine->GetDrive().GetUsedBytes();
  StartNode(nodes_[0]);
  simulation_.RunFor(30s);
  EXPECT_THAT(GetStatusText(), testing::Not(HasSubstr("too late")));
  EXPECT_LT(nodes_[0].machine->GetDrive().GetUsedBytes(), used_bytes);
}

// K1410. Only the last member shows that the chunk has had the previous one. It is rolled back to
// before it joined, so the verification gives it a new replica.
TEST_F(RestoreTest, EarlierMemberIsExplainedByAMemberThatWasRolledBack) {
  options_.balance_interval = 1h;
  StartWithVolume(3, 3);
  const proto::RestoreRequest backup = BackUp();
  ReplaceNode("node0");
  ASSERT_TRUE(WaitUntilHealthy());
  simulation_.RunFor(2s);
  TestNode& earlier_member = GetNode("node0-next");
  earlier_member.machine->LosePower();
  TestNode& last_member = AddNode("last", earlier_member.rack);
  StartNode(last_member);
  simulation_.RunFor(2s);
  const DriveSnapshot empty_disk = last_member.machine->GetDrive().TakeSnapshot();
  ASSERT_TRUE(DrainNode(earlier_member.name));
  simulation_.RunFor(5s);
  volume_.reset();
  simulation_.RunFor(1s);
  for (TestNode& node : nodes_) node.machine->LosePower();
  last_member.machine->GetDrive().RestoreSnapshot(empty_disk);
  LoseEtcd();
  ASSERT_TRUE(Restore(backup).ok());
  for (TestNode& node : nodes_) StartNode(node);
  simulation_.RunFor(60s);
  ASSERT_NE(DescribeFirstChunk().primary(), "") << GetStatusText();
  EXPECT_THAT(GetStatusText(), testing::Not(HasSubstr("too late")));
}

// K1411, which tests/simulation/open_bugs.txt runs as an expected failure. A learner crashes before
// it has saved the chunk's record, and its copy is cancelled.
TEST_F(RestoreTest, DISABLED_LearnerWithoutASavedRecordIsNotRetained) {
  options_.balance_interval = 1h;
  StartWithVolume(3, 3);
  TestNode& primary = GetPrimary();
  primary.machine->CrashProcesses();  // A replica of epoch 1 needs no record.
  StartNode(primary);
  ASSERT_TRUE(WriteToEachChunk("new").ok());
  ASSERT_TRUE(WaitUntilHealthy());
  TestNode& learner = AddNode("learner", nodes_[0].rack);
  StartNode(learner);
  simulation_.RunFor(2s);
  SimulatedDrive& drive = learner.machine->GetDrive();
  drive.SetFilter([](const DiskOperation& operation) {
    return operation.type == DiskOperationType::kWrite &&
           operation.file_name.starts_with("chunk-records");
  });
  proto::DrainNodeRequest drain;
  drain.set_name("node0");
  ASSERT_TRUE(Call(kDrainNode, drain).ok());
  simulation_.RunFor(3s);
  ASSERT_GT(drive.GetHeldOperationCount(), 0);
  learner.machine->LosePower();
  drive.SetFilter(nullptr);
  drain.set_cancel(true);
  ASSERT_TRUE(Call(kDrainNode, drain).ok());
  simulation_.RunFor(5s);
  const proto::RestoreRequest backup = BackUp();
  LoseEtcd();
  ASSERT_TRUE(Restore(backup).ok());
  StartNode(learner);
  simulation_.RunFor(60s);
  ASSERT_NE(DescribeFirstChunk().primary(), "");
  EXPECT_THAT(GetStatusText(), testing::Not(HasSubstr("too late"))) << "the learner is retained";
}

// The chunk of a volume that was deleted after the backup stays unverified, so a disk that the
// metadata does not know is admitted.
TEST_F(RestoreTest, OldCopyOfAnErasedDiskDoesNotVote) {
  options_.balance_interval = 1h;
  StartWithVolume(3, 3);
  for (const TestNode& node : {nodes_[0], nodes_[1], nodes_[2]}) {
    StartNode(AddNode(node.name + "-other", node.rack));
  }
  simulation_.RunFor(2s);
  ASSERT_TRUE(CreateVolume("deleted", 1).ok());
  ASSERT_TRUE(WaitUntilHealthy());
  proto::RestoreRequest backup = BackUp();
  backup.set_overwrite(true);
  proto::DeleteVolumeRequest deletion;
  deletion.set_name("deleted");
  ASSERT_TRUE(Call(kDeleteVolume, deletion).ok());
  simulation_.RunFor(5s);
  ASSERT_TRUE(Restore(backup).ok());
  OpenWriter();
  simulation_.RunFor(5s);

  TestNode &primary = GetPrimary(), &erased = GetBackup(0), &lagging = GetBackup(1);
  const DriveSnapshot old_copy = erased.machine->GetDrive().TakeSnapshot();
  erased.machine->LosePower();
  erased.machine->GetDrive().FindFile(GetLogFileName(0))->Truncate(0);
  // No rebuild finishes, so the chunk's record keeps naming the erased disk.
  for (size_t index = 3; index < nodes_.size(); ++index) nodes_[index].machine->LosePower();
  Isolate(erased.name, /*from_controllers=*/false, /*from_nodes=*/true);
  StartNode(erased);
  ASSERT_TRUE(WaitUntil([&] { return DescribeNode(erased.name).state() == "up"; }));
  simulation_.RunFor(2s);
  for (TestNode* node : {&erased, &primary}) node->machine->LosePower();
  simulation_.GetNetwork().HealAllPartitions();
  erased.ReplaceDisk(old_copy);
  StartNode(erased);
  EXPECT_FALSE(simulation_.RunUntilDone(volume_->Read({0, 3}, 30s)).ok()) << lagging.name;
  EXPECT_THAT(GetStatusText(), testing::Not(HasSubstr("has started on another disk")));
}

TEST_F(RestoreTest, RollbackKeepsTheWriteOfAnUnlistedWriter) {
  StartWithVolume(3, 3);
  volume_.reset();
  simulation_.RunFor(1s);
  const proto::RestoreRequest backup = BackUp();
  OpenWriter();
  simulation_.GetNetwork().SetFilter([](const auto&, const auto&, const Message& message) {
    return MatchMessage(message, kReportUse) ? FilterAction::kDrop : FilterAction::kDeliver;
  });
  LoseEtcd();
  ASSERT_TRUE(Restore(backup).ok());
  ASSERT_TRUE(WaitUntilHealthy());

  TestNode &primary = GetPrimary(), &rolled_back = GetBackup(0), &lagging = GetBackup(1);
  lagging.machine->LosePower();
  simulation_.RunFor(2s);
  const DriveSnapshot snapshot = rolled_back.machine->GetDrive().TakeSnapshot();
  ASSERT_TRUE(WriteToEachChunk("new").ok());
  for (TestNode& node : nodes_) node.machine->LosePower();
  rolled_back.machine->GetDrive().RestoreSnapshot(snapshot);
  for (TestNode* node : {&rolled_back, &lagging}) StartNode(*node);
  simulation_.RunFor(40s);
  StartNode(primary);
  EXPECT_TRUE(EachChunkContains("new"));
}

}  // namespace
}  // namespace cleat
