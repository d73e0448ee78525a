// Nodes that start on an empty directory, and later on an earlier disk again (M2, M3).

#include <gmock/gmock.h>

#include "chunkserver/node/checked_file.h"
#include "rpc/heartbeat_methods.h"
#include "unit/control/test_cluster.h"

namespace cleat {
namespace {

using testing::HasSubstr;

class DiskHistoryTest : public ClusterTest {
 protected:
  // Restarts `node` on `disk`, which the administrator admits, and returns the disk that it had.
  DriveSnapshot MountDisk(TestNode& node, const DriveSnapshot& disk) {
    node.machine->LosePower();
    DriveSnapshot previous = node.machine->GetDrive().TakeSnapshot();
    node.ReplaceDisk(disk);
    StartNode(node);
    return previous;
  }

  // Exchanges the disks of the first nodes with `disks`, all at the same time.
  void ExchangeDisks(std::vector<DriveSnapshot>& disks) {
    for (size_t index = 0; index < disks.size(); ++index) {
      disks[index] = MountDisk(nodes_[index], disks[index]);
    }
    simulation_.RunFor(5s);
  }

  // Leaves "new" on node0 and node1 only. Returns node0's disk from before that write.
  DriveSnapshot WriteWithoutNode2() {
    nodes_[2].machine->LosePower();
    simulation_.RunFor(2s);
    DriveSnapshot snapshot = nodes_[0].machine->GetDrive().TakeSnapshot();
    EXPECT_TRUE(WriteToEachChunk("new").ok());
    simulation_.RunFor(250ms);
    return snapshot;
  }

  void ReplaceLeader() {
    TestController& leader = GetLeader();
    leader.machine->CrashProcesses();
    StartController(&leader - controllers_.data());
    simulation_.RunFor(15s);
  }

  int CountRecoverableChunks() {
    proto::ForceRecoveryRequest request;
    request.set_name("v");
    return Call(kForceRecovery, request)->chunks_size();
  }

  bool IsReadable() { return simulation_.RunUntilDone(volume_->Read({0, 3}, 20s)).ok(); }
};

TEST_F(DiskHistoryTest, AllDisksReturnSeveralTimesUnderChangingLeaders) {
  StartWithVolume(3, 3, 4);
  std::vector<DriveSnapshot> disks(3);
  for (const char* text : {"one", "two", "six"}) {
    ASSERT_TRUE(WriteToEachChunk(text).ok());
    ExchangeDisks(disks);
    ReplaceLeader();
    EXPECT_THAT(GetStatusText(), HasSubstr("node1 has started on another disk"));
    ExchangeDisks(disks);
    ASSERT_TRUE(WaitUntilHealthy());
    EXPECT_TRUE(EachChunkContains(text));
  }
}

// By the return of the third disk, its replica may be rebuilt, partly or wholly, on the empty one.
TEST_F(DiskHistoryTest, AllDisksReturnOneAtATime) {
  StartWithVolume(3, 3);
  for (const Duration interval : {0ms, 300ms, 1500ms, 10'000ms}) {
    const std::string text = fmt::format("after {} ms", interval / 1ms);
    ASSERT_TRUE(WriteToEachChunk(text).ok());
    std::vector<DriveSnapshot> disks(3);
    ExchangeDisks(disks);
    for (size_t index = 0; index < disks.size(); ++index) {
      MountDisk(nodes_[index], disks[index]);
      simulation_.RunFor(interval);
    }
    ASSERT_TRUE(WaitUntil([&] { return GetClusterStatus().live_node_count() == nodes_.size(); }));
    simulation_.RunFor(5s);
    ASSERT_TRUE(WaitUntilHealthy());
    EXPECT_TRUE(EachChunkContains(text));
  }
}

TEST_F(DiskHistoryTest, ClusterWithoutVolumesIsReformattedOneNodeAtATime) {
  StartCluster(3, 3);
  simulation_.RunFor(5s);
  for (TestNode& node : nodes_) {
    MountDisk(node, {});
    simulation_.RunFor(2s);
  }
  EXPECT_TRUE(CreateVolume("v", 1).ok());
  EXPECT_TRUE(WaitUntilHealthy());
}

TEST_F(DiskHistoryTest, DisksThatWereRebuiltInTurnTakeNewChunks) {
  StartWithVolume(3, 3);
  for (TestNode& node : nodes_) {
    MountDisk(node, {});
    simulation_.RunFor(2s);
    ASSERT_TRUE(WaitUntilHealthy());
  }
  EXPECT_TRUE(CreateVolume("w", 1).ok());
  EXPECT_TRUE(WaitUntilHealthy());
}

TEST_F(DiskHistoryTest, ClusterWithoutVolumesIsEmptiedInPlaceAllAtOnce) {
  StartCluster(3, 3);
  simulation_.RunFor(5s);
  for (TestNode& node : nodes_) node.machine->LosePower();
  simulation_.RunFor(5s);
  for (TestNode& node : nodes_) {
    node.ReplaceDisk();
    StartNode(node);
  }
  simulation_.RunFor(5s);
  EXPECT_TRUE(CreateVolume("v", 1).ok());
}

TEST_F(DiskHistoryTest, OutdatedDirectoriesThatReturnTogetherDestroyNothing) {
  StartWithVolume(3, 3);
  std::vector<DriveSnapshot> disks;
  for (const size_t index : {0, 1}) {
    disks.push_back(MountDisk(nodes_[index], {}));
    simulation_.RunFor(5s);
    ASSERT_TRUE(WaitUntilHealthy());
  }
  nodes_[2].machine->LosePower();
  ASSERT_TRUE(WriteToEachChunk("new").ok());
  ExchangeDisks(disks);
  StartNode(nodes_[2]);
  EXPECT_FALSE(IsReadable());  // No attached disk has "new".
  EXPECT_THAT(GetStatusText(), HasSubstr("node0 has started on another disk"));
  MountDisk(nodes_[0], disks[0]);
  EXPECT_TRUE(EachChunkContains("new"));
  EXPECT_TRUE(WaitUntilHealthy());
}

TEST_F(DiskHistoryTest, DisksReturnAfterManyEmptyDirectories) {
  StartWithVolume(3, 3);
  std::vector<DriveSnapshot> disks(3);
  ExchangeDisks(disks);
  for (int count = 0; count < 12; ++count) {
    std::vector<DriveSnapshot> empty_disks(3);
    ExchangeDisks(empty_disks);
  }
  ExchangeDisks(disks);
  EXPECT_TRUE(EachChunkContains("old"));
}

TEST_F(DiskHistoryTest, WriteOnTwoReturningDisksNeedsNoForcedRecovery) {
  StartWithVolume(3, 3);
  WriteWithoutNode2();
  std::vector<DriveSnapshot> disks(2);
  ExchangeDisks(disks);
  StartNode(nodes_[2]);
  simulation_.RunFor(5s);
  EXPECT_EQ(CountRecoverableChunks(), 1);

  // The administrator has stopped the nodes to mount their disks.
  for (const size_t index : {0, 1}) nodes_[index].machine->LosePower();
  simulation_.RunFor(5s);
  EXPECT_EQ(CountRecoverableChunks(), 0);

  ExchangeDisks(disks);
  EXPECT_EQ(CountRecoverableChunks(), 0);
  EXPECT_TRUE(EachChunkContains("new"));
}

TEST_F(DiskHistoryTest, DamagedStoreBesideWipedMemberNeedsAForcedRecovery) {
  StartWithVolume(3, 3);
  for (const size_t index : {0, 1}) nodes_[index].machine->LosePower();
  nodes_[1].machine->GetDrive().CorruptByte("identity", 20);
  MountDisk(nodes_[0], {});
  StartNode(nodes_[1]);
  simulation_.RunFor(10s);
  EXPECT_EQ(CountRecoverableChunks(), 1);
}

TEST_F(DiskHistoryTest, RolledBackFormerDiskDoesNotVoteAndTheWholeOneDoes) {
  StartWithVolume(3, 3);
  const DriveSnapshot rolled_back = WriteWithoutNode2();
  const DriveSnapshot whole = MountDisk(nodes_[0], {});
  simulation_.RunFor(5s);
  nodes_[1].machine->LosePower();
  ReplaceLeader();
  StartNode(nodes_[2]);
  MountDisk(nodes_[0], rolled_back);
  EXPECT_FALSE(IsReadable());
  MountDisk(nodes_[0], whole);
  EXPECT_TRUE(EachChunkContains("new"));
}

TEST_F(DiskHistoryTest, PeerThatWasUnreachableRevealsTheRollbackOfAFormerDisk) {
  StartWithVolume(3, 3);
  const DriveSnapshot rolled_back = WriteWithoutNode2();
  Isolate("node1", /*from_controllers=*/true, /*from_nodes=*/true);
  MountDisk(nodes_[0], {});
  simulation_.RunFor(5s);
  nodes_[0].machine->LosePower();
  simulation_.GetNetwork().HealAllPartitions();
  simulation_.RunFor(5s);
  MountDisk(nodes_[0], rolled_back);
  simulation_.RunFor(5s);
  nodes_[1].machine->LosePower();
  StartNode(nodes_[2]);
  EXPECT_FALSE(IsReadable());
}

TEST_F(DiskHistoryTest, FormerDiskFromAnEarlierBootDoesNotVote) {
  StartWithVolume(3, 3);
  for (const size_t index : {0, 1}) nodes_[index].machine->LosePower();
  const DriveSnapshot earlier = nodes_[0].machine->GetDrive().TakeSnapshot();
  StartNode(nodes_[0]);
  Isolate("node0", /*from_controllers=*/false, /*from_nodes=*/true);
  simulation_.RunFor(5s);
  MountDisk(nodes_[0], {});
  simulation_.RunFor(5s);
  simulation_.GetNetwork().HealAllPartitions();
  MountDisk(nodes_[0], earlier);
  EXPECT_FALSE(IsReadable());
}

TEST_F(DiskHistoryTest, DiskReturnsWhileTheEmptyDirectoryIsALearner) {
  StartWithVolume(3, 3);
  Isolate("node0", /*from_controllers=*/false, /*from_nodes=*/true);
  simulation_.RunFor(2s);
  const DriveSnapshot disk = MountDisk(nodes_[0], {});
  ASSERT_TRUE(WaitUntil([&] { return GetClusterStatus().moving_chunk_count() == 1; }));
  ASSERT_TRUE(WriteToEachChunk("new").ok());
  nodes_[1].machine->LosePower();
  MountDisk(nodes_[0], disk);
  simulation_.GetNetwork().HealAllPartitions();
  EXPECT_TRUE(EachChunkContains("new"));
  StartNode(nodes_[1]);
  EXPECT_TRUE(WaitUntilHealthy());
}

TEST_F(DiskHistoryTest, OnlyTheDiskThatIsAMemberVotes) {
  StartWithVolume(3, 3);
  const DriveSnapshot first = MountDisk(nodes_[0], {});
  simulation_.RunFor(2s);
  ASSERT_TRUE(WaitUntilHealthy());
  WriteWithoutNode2();
  nodes_[1].machine->LosePower();
  const DriveSnapshot second = MountDisk(nodes_[0], first);
  StartNode(nodes_[2]);
  EXPECT_FALSE(IsReadable());
  MountDisk(nodes_[0], second);
  EXPECT_TRUE(EachChunkContains("new"));
}

TEST_F(DiskHistoryTest, DisksThatTheBackupDoesNotKnowReturnAfterARestore) {
  StartWithVolume(3, 3);
  const proto::BackupPage backup = *Call(kBackUpMetadata, {});
  for (TestNode& node : nodes_) {
    MountDisk(node, {});
    simulation_.RunFor(2s);
    ASSERT_TRUE(WaitUntilHealthy());
  }
  ASSERT_TRUE(WriteToEachChunk("new").ok());
  for (TestNode& node : nodes_) node.machine->LosePower();
  proto::RestoreRequest request;
  *request.mutable_entries() = backup.entries();
  request.set_request_token(1);
  request.set_unix_time_seconds(1'000'000);
  request.set_overwrite(true);
  request.set_is_last_page(true);
  for (const TestNode& node : nodes_) request.add_node_names(node.name);
  ASSERT_TRUE(Call(kRestoreMetadata, request).ok());
  std::vector<DriveSnapshot> disks(3);
  ExchangeDisks(disks);
  ExchangeDisks(disks);
  ASSERT_TRUE(WaitUntilHealthy());
  OpenWriter();
  EXPECT_TRUE(EachChunkContains("new"));
}

TEST_F(DiskHistoryTest, RollbackIsDetectedAfterAllProcessesHaveStoppedTogether) {
  StartWithVolume(3, 3);
  const DriveSnapshot rolled_back = WriteWithoutNode2();
  simulation_.RunFor(2s);
  for (TestController& controller : controllers_) controller.machine->LosePower();
  for (TestNode& node : nodes_) node.machine->LosePower();
  for (size_t index = 0; index < controllers_.size(); ++index) StartController(index);
  MountDisk(nodes_[0], rolled_back);
  StartNode(nodes_[2]);
  EXPECT_FALSE(IsReadable());
  StartNode(nodes_[1]);
  EXPECT_TRUE(EachChunkContains("new"));
}

TEST_F(DiskHistoryTest, RollbackOfANodeWithoutHeartbeatsIsDetected) {
  StartWithVolume(3, 3);
  TestNode& primary = GetPrimary();
  TestNode& isolated = GetBackup();
  TestNode& lagging = *std::ranges::find_if(
      nodes_, [&](const TestNode& node) { return &node != &primary && &node != &isolated; });
  Isolate(isolated.name, /*from_controllers=*/true, /*from_nodes=*/false);
  lagging.machine->LosePower();
  simulation_.RunFor(10s);
  const DriveSnapshot snapshot = isolated.machine->GetDrive().TakeSnapshot();
  ASSERT_TRUE(WriteToEachChunk("new").ok());
  simulation_.RunFor(2s);
  for (TestNode& node : nodes_) node.machine->LosePower();
  simulation_.GetNetwork().HealAllPartitions();
  MountDisk(isolated, snapshot);
  StartNode(lagging);
  EXPECT_FALSE(IsReadable());
  StartNode(primary);
  EXPECT_TRUE(EachChunkContains("new"));
}

TEST_F(DiskHistoryTest, MemberThatCrashesAfterEachRegistrationDelaysNoGrant) {
  StartWithVolume(3, 3);
  for (TestNode& node : nodes_) node.machine->LosePower();
  TestCaller& caller = ConnectAs({.role = Role::kChunkserver, .name = "node2", .credential_id = 9});
  const auto identity = simulation_.RunUntilDone(
      ReadCheckedFile(nodes_[2].machine->StartProcess({}).GetDisk(), "identity"));
  proto::RegisterRequest request;
  request.set_supports_snapshots(true);
  ASSERT_TRUE(request.mutable_identity()->ParseFromString(*identity));
  request.set_rack(nodes_[2].rack);
  request.set_address("node2:1");
  request.add_positions(kTiB);
  const Task<Status> write = volume_->Write(0, Buffer::CopyFrom("new"), 60s);
  for (uint64_t boot_count = 2; boot_count < 9; ++boot_count) {
    request.mutable_identity()->set_registered_boot_count(boot_count - 1);
    request.mutable_identity()->set_boot_count(boot_count);
    request.set_process_token(boot_count);
    ASSERT_EQ(Call(kRegister, request, &caller)->reset_boot_count(), 0);
    for (const size_t index : {0, 1}) {
      if (boot_count == 2) StartNode(nodes_[index]);
    }
    simulation_.RunFor(1500ms);
  }
  EXPECT_TRUE(write.IsDone());
}

// Release 0.1.0 takes any response without `reset_boot_count` as an admission.
TEST_F(DiskHistoryTest, EarlierReleaseKeepsItsFormerDiskAndErasedDiskIsForgotten) {
  StartControllers();
  TestCaller& caller = ConnectAs({.role = Role::kChunkserver, .name = "n", .credential_id = 9});
  uint64_t process_token = 0;
  const auto register_disk = [&](uint64_t disk_id, uint64_t boot_count,
                                 uint64_t registered_boot_count, uint64_t erased_disk_id = 0) {
    proto::RegisterRequest request;
    request.set_supports_snapshots(true);
    proto::DiskIdentity& identity = *request.mutable_identity();
    identity.set_node_name("n");
    identity.set_disk_id(disk_id);
    identity.set_shard_count(1);
    identity.set_boot_count(boot_count);
    identity.set_registered_boot_count(registered_boot_count);
    request.set_rack("r");
    request.set_address("n:1");
    request.set_process_token(++process_token);
    request.set_is_new_disk(registered_boot_count == 0);
    request.set_erased_disk_id(erased_disk_id);
    request.add_positions(0);
    EXPECT_EQ(simulation_.RunUntilDone(StartReplaceDiskCall("n")).ok(), boot_count > 1);
    return Call(kRegister, request, &caller);
  };
  ASSERT_EQ(register_disk(1, 1, 0)->reset_boot_count(), 0);
  ASSERT_EQ(register_disk(2, 2, 0)->reset_boot_count(), 0);
  EXPECT_THAT(register_disk(1, 2, 1).status().message(), HasSubstr("keep the disk"));
  EXPECT_EQ(register_disk(1, 3, 1)->reset_boot_count(), 0);
  ASSERT_EQ(register_disk(3, 4, 0, /*erased_disk_id=*/1)->reset_boot_count(), 0);
  EXPECT_NE(register_disk(1, 5, 3)->reset_boot_count(), 0);
}

}  // namespace
}  // namespace cleat
