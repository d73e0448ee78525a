// Rebuilds, bad disks, drains and balancing (M1 to M3).

#include <gmock/gmock.h>

#include "unit/control/test_cluster.h"

namespace cleat {
namespace {

using testing::HasSubstr;

class RepairTest : public ClusterTest {
 protected:
  // Shows that `node` has the data: it must be part of every quorum.
  void ExpectDataWithout(TestNode& node, std::string_view text) {
    node.machine->LosePower();
    EXPECT_TRUE(EachChunkContains(text));
  }

  // Writes "new" to the primary and one backup, and then rolls that backup back.
  void RollBackAfterWrite(TestNode& rolled_back, TestNode& lagging, Duration delay) {
    lagging.machine->LosePower();
    const DriveSnapshot snapshot = rolled_back.machine->GetDrive().TakeSnapshot();
    ASSERT_TRUE(WriteToEachChunk("new").ok());
    simulation_.RunFor(delay);
    rolled_back.machine->LosePower();
    rolled_back.ReplaceDisk(snapshot);
  }

  void ExpectRolledBackDiskDoesNotVote(TestNode& current, TestNode& rolled_back,
                                       TestNode& lagging) {
    current.machine->LosePower();
    StartNode(lagging);
    simulation_.RunFor(5s);
    EXPECT_FALSE(simulation_.RunUntilDone(volume_->Read({0, 3}, 20s)).ok());
    StartNode(current);
    EXPECT_TRUE(WaitUntilHealthy());
    EXPECT_TRUE(rolled_back.fatal_error.ok());
    ExpectDataWithout(current, "new");
  }
};

TEST_F(RepairTest, EachOfThreeIdleDisksIsWipedAndRebuilt) {
  StartWithVolume(3, 3, 40);
  for (TestNode& node : nodes_) {
    node.machine->LosePower();
    node.ReplaceDisk();
    StartNode(node);
    simulation_.RunFor(1s);
    ASSERT_TRUE(WaitUntilHealthy(10s));
  }
  EXPECT_TRUE(EachChunkContains("old"));
}

TEST_F(RepairTest, PeersWitnessARollbackWithinOneBoot) {
  StartWithVolume(3, 3);
  TestNode &current = GetPrimary(), &rolled_back = GetBackup(0), &lagging = GetBackup(1);
  Isolate(rolled_back.name, /*from_controllers=*/true, /*from_nodes=*/false);
  RollBackAfterWrite(rolled_back, lagging, 250ms);
  simulation_.GetNetwork().HealAllPartitions();
  StartNode(rolled_back);
  simulation_.RunFor(2s);
  ExpectRolledBackDiskDoesNotVote(current, rolled_back, lagging);
}

TEST_F(RepairTest, StoredPositionRevealsARollbackToALaterLeader) {
  StartWithVolume(3, 3);
  TestNode &current = GetPrimary(), &rolled_back = GetBackup(0), &lagging = GetBackup(1);
  RollBackAfterWrite(rolled_back, lagging, 250ms);
  simulation_.RunFor(5s);
  current.machine->LosePower();
  GetLeader().machine->LosePower();
  StartNode(rolled_back);
  ExpectRolledBackDiskDoesNotVote(current, rolled_back, lagging);
}

TEST_F(RepairTest, RollbackToAnEarlierBootIsDetectedAfterRestartsWithoutAController) {
  StartWithVolume(3, 3);
  TestNode& node = GetBackup();
  node.machine->LosePower();
  const DriveSnapshot snapshot = node.machine->GetDrive().TakeSnapshot();
  StartNode(node);
  simulation_.RunFor(2s);
  node.machine->LosePower();
  node.ReplaceDisk(snapshot);
  Isolate(node.name, /*from_controllers=*/true, /*from_nodes=*/false);
  for (int restart = 0; restart < 3; ++restart) {
    node.machine->LosePower();
    StartNode(node);
    simulation_.RunFor(1s);
  }
  simulation_.GetNetwork().HealAllPartitions();
  EXPECT_TRUE(WaitUntilHealthy());
  EXPECT_EQ(DescribeFirstChunk().epoch(), 2) << "the replica was not replaced";
}

TEST_F(RepairTest, CrashesDuringStartUpAreNotMistakenForARollback) {
  StartWithVolume(3, 3);
  TestNode& node = GetBackup();
  for (Duration uptime = 0us; uptime < 30ms; uptime += 300us) {
    node.machine->LosePower();
    StartNode(node);
    simulation_.RunFor(uptime);
  }
  EXPECT_TRUE(WaitUntilHealthy());
  EXPECT_EQ(DescribeFirstChunk().epoch(), 1);
}

TEST_F(RepairTest, DamagedDirectoryIsErasedOnlyOnceTwoOtherCopiesExist) {
  StartWithVolume(3, 3);
  TestNode &damaged = GetBackup(0), &absent = GetBackup(1);
  damaged.machine->LosePower();
  absent.machine->LosePower();
  damaged.machine->GetDrive().CorruptByte("identity", 20);
  const uint64_t used_bytes = damaged.machine->GetDrive().GetUsedBytes();
  StartNode(damaged);
  simulation_.RunFor(20s);
  EXPECT_THAT(GetStatusText(), HasSubstr(damaged.name + " has a damaged store"));
  EXPECT_EQ(damaged.machine->GetDrive().GetUsedBytes(), used_bytes);
  StartNode(absent);
  EXPECT_TRUE(WaitUntilHealthy());
  ExpectDataWithout(absent, "old");
}

TEST_F(RepairTest, DamagedDirectoryIsKeptIfAnotherMemberHasJustDied) {
  StartWithVolume(3, 3);
  TestNode &damaged = GetBackup(0), &other_backup = GetBackup(1), &primary = GetPrimary();
  // No member is left to report the others as silent.
  for (TestNode& node : nodes_) node.machine->LosePower();
  damaged.machine->GetDrive().CorruptByte("identity", 20);
  StartNode(damaged);
  simulation_.RunFor(20s);
  EXPECT_THAT(GetStatusText(), HasSubstr(damaged.name + " has a damaged store"));
  for (TestNode* node : {&primary, &other_backup}) StartNode(*node);
  EXPECT_TRUE(WaitUntilHealthy());
}

TEST_F(RepairTest, AbsentNodeIsRebuiltAfterTheDelayAndEmptiedOnReturn) {
  options_.rebuild_delay = 30s;
  options_.balance_interval = 1h;
  StartWithVolume(12, 4, 48);
  nodes_[0].machine->LosePower();
  simulation_.RunFor(25s);
  EXPECT_TRUE(ListReplicaNodes().contains("node0"));
  EXPECT_THAT(GetStatusText(), HasSubstr("node0 has been down"));
  EXPECT_TRUE(WaitUntilHealthy(15s));
  const proto::VolumeInfo info = DescribeVolume();
  for (const proto::ChunkInfo& chunk : info.chunks()) {
    std::set<std::string> racks;
    for (const std::string& name : chunk.replicas()) racks.insert(GetNode(name).rack);
    EXPECT_EQ(racks.size(), 3);
  }
  StartNode(nodes_[0]);
  simulation_.RunFor(10s);
  EXPECT_THAT(nodes_[0].machine->GetDrive().ListFileNames(),
              testing::Each(testing::Not(HasSubstr(".image"))));
  EXPECT_TRUE(EachChunkContains("old"));
}

TEST_F(RepairTest, RackThatLeavesAndReturnsOneNodeAtATimeCausesNoCopy) {
  options_.rebuild_delay = 10s;
  StartWithVolume(8, 4, 16);
  const uint64_t replica_count = DescribeNode("node4").replica_count();
  nodes_[0].machine->LosePower();
  nodes_[4].machine->LosePower();
  EXPECT_TRUE(WriteToEachChunk("new", 3s).ok());
  simulation_.RunFor(40s);
  StartNode(nodes_[0]);
  simulation_.RunFor(5s);
  EXPECT_EQ(DescribeNode("node4").replica_count(), replica_count);
  StartNode(nodes_[4]);
  EXPECT_TRUE(WaitUntilHealthy(5s));
}

TEST_F(RepairTest, FailedDiskIsReplacedAtOnce) {
  StartWithVolume(4, 4);
  TestNode& primary = GetPrimary();
  primary.machine->GetDrive().GetOptions().write_error_probability = 1;
  EXPECT_TRUE(WriteToEachChunk("new").ok());
  EXPECT_TRUE(WaitUntil([&] { return !ListReplicaNodes().contains(primary.name); }, 5s));
  EXPECT_TRUE(WaitUntilHealthy());
  EXPECT_THAT(GetStatusText(), HasSubstr(primary.name + " has a failed disk"));
  EXPECT_TRUE(EachChunkContains("new"));
}

TEST_F(RepairTest, SlowDiskLosesItsPrimaries) {
  StartWithVolume(3, 3, 6);
  nodes_[0].machine->GetDrive().GetOptions().latency.usual = {50ms, 51ms};
  EXPECT_TRUE(WaitUntil(
      [&] { return WriteToEachChunk("new").ok() && DescribeNode("node0").primary_count() == 0; },
      6s));
  EXPECT_THAT(GetStatusText(), HasSubstr("node0 has a slow disk"));
}

TEST_F(RepairTest, PausesAreNotBlamedOnTheDisk) {
  StartWithVolume(3, 3, 6);
  for (int count = 0; count < 30; ++count) {
    std::vector<Task<Status>> writes;
    writes.reserve(6);
    for (uint64_t index = 0; index < 6; ++index) {
      writes.push_back(volume_->Write(index * kChunkBytes, Buffer::CopyFrom("new")));
    }
    simulation_.RunFor(200us);
    nodes_[0].process->Pause();
    simulation_.RunFor(300ms);
    nodes_[0].process->Resume();
    simulation_.RunFor(300ms);
  }
  EXPECT_EQ(DescribeNode("node0").disk_state(), "ok");
  EXPECT_EQ(DescribeNode("node0").slowness_cause(), "cpu");
  EXPECT_EQ(GetClusterStatus().handover_count(), 2);
  EXPECT_EQ(GetClusterStatus().failover_count(), 0);
}

TEST_F(RepairTest, ChunksLeaveAFullDisk) {
  StartWithVolume(4, 4);
  TestNode& primary = GetPrimary();
  SimulatedDrive& drive = primary.machine->GetDrive();
  drive.GetOptions().capacity_bytes = drive.GetUsedBytes() + kMiB;
  const std::string data(kMiB / 4, 'x');
  for (int index = 0; index < 64; ++index) ASSERT_TRUE(WriteToEachChunk(data).ok());
  EXPECT_TRUE(WaitUntil([&] { return !ListReplicaNodes().contains(primary.name); }));
  EXPECT_EQ(DescribeNode(primary.name).disk_state(), "full");
  EXPECT_TRUE(EachChunkContains(data));
}

TEST_F(RepairTest, DrainNeedsAThirdRackAndSurvivesLeaderFailures) {
  StartWithVolume(3, 3, 64);
  proto::DrainNodeRequest request;
  request.set_name("node0");
  EXPECT_EQ(Call(kDrainNode, request).status().code(), StatusCode::kConflict);
  StartNode(AddNode("node3", "rack0"));
  simulation_.RunFor(1s);
  EXPECT_EQ(Call(kDrainNode, request)->remaining_replica_count(), 64);
  for (const Duration delay : {9ms, 17ms, 26ms}) {
    TestController& leader = GetLeader();
    simulation_.RunFor(delay);
    leader.machine->CrashProcesses();
    StartController(&leader - controllers_.data());
  }
  EXPECT_TRUE(DrainNode("node0"));
  EXPECT_EQ(DescribeNode("node0").state(), "drained");
  nodes_[0].machine->LosePower();
  ExpectDataWithout(nodes_[1], "old");
}

TEST_F(RepairTest, RemovingADeadNodeRebuildsAtOnce) {
  StartWithVolume(4, 4, 8);
  nodes_[0].machine->LosePower();
  proto::RemoveNodeRequest request;
  request.set_name("node0");
  request.set_request_token(7);
  EXPECT_TRUE(WaitUntil([&] { return Call(kRemoveNode, request)->done(); }, 10s));
  EXPECT_EQ(GetClusterStatus().node_count(), 3);
  EXPECT_TRUE(WaitUntilHealthy());
}

TEST_F(RepairTest, LearnerThatThePrimaryCannotReachIsReplaced) {
  StartWithVolume(3, 3);
  const TestNode& leaving = GetBackup();
  for (const char* name : {"unreachable", "reachable"}) {
    StartNode(AddNode(name, leaving.rack));
    simulation_.RunFor(1s);
  }
  Isolate("unreachable", /*from_controllers=*/false, /*from_nodes=*/true);
  EXPECT_TRUE(DrainNode(leaving.name));
  EXPECT_TRUE(ListReplicaNodes().contains("reachable"));
}

TEST_F(RepairTest, NewNodesGetTheirShareAndBalancingThenStops) {
  StartWithVolume(3, 3, 60);
  for (int index = 3; index < 6; ++index) {
    StartNode(AddNode(fmt::format("node{}", index), fmt::format("rack{}", index % 3)));
  }
  simulation_.RunFor(60s);
  for (const TestNode& node : nodes_) {
    EXPECT_NEAR(DescribeNode(node.name).replica_count(), 30, 2) << node.name;
    EXPECT_NEAR(DescribeNode(node.name).primary_count(), 10, 1) << node.name;
  }
  const uint64_t transaction_count = GetClusterStatus().transaction_count();
  simulation_.RunFor(60s);
  EXPECT_EQ(GetClusterStatus().transaction_count(), transaction_count);
  EXPECT_TRUE(EachChunkContains("old"));
}

TEST_F(RepairTest, BusyPrimariesAreSpreadAndThenStay) {
  options_.balance_interval = 1s;
  StartWithVolume(3, 3, 9);
  std::vector<uint64_t> busy_indexes;
  const proto::VolumeInfo info = DescribeVolume();
  for (const proto::ChunkInfo& chunk : info.chunks()) {
    if (chunk.primary() == "node0") busy_indexes.push_back(chunk.index());
  }
  ASSERT_EQ(busy_indexes.size(), 3);
  const auto apply_load = [&](Duration duration) {
    for (const Duration end = simulation_.GetTime() + duration; simulation_.GetTime() < end;) {
      for (const uint64_t index : busy_indexes) {
        ASSERT_TRUE(simulation_.RunUntilDone(volume_->Read({index * kChunkBytes, 3})).ok());
      }
    }
  };
  apply_load(20s);
  std::set<std::string> primaries;
  for (const uint64_t index : busy_indexes) {
    primaries.insert(DescribeVolume().chunks(static_cast<int>(index)).primary());
  }
  EXPECT_EQ(primaries.size(), 3);
  const std::vector<uint64_t> epochs = ListEpochs();
  apply_load(10s);
  EXPECT_EQ(ListEpochs(), epochs);
}

}  // namespace
}  // namespace cleat
