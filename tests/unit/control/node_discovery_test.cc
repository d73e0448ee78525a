// Requests that reach a new leader before the nodes' first reports (K1086 to K1088).

#include <gmock/gmock.h>

#include "client/snapshot_requests.h"
#include "controller/metadata/metadata_keys.h"
#include "rpc/heartbeat_methods.h"
#include "rpc/snapshot_methods.h"
#include "simulation/harness/message_decoding.h"
#include "unit/control/test_cluster.h"

namespace cleat {
namespace {

class NodeDiscoveryTest : public ClusterTest {
 protected:
  void SetUp() override {
    StartWithVolume(3, 3);
    ASSERT_TRUE(TakeSnapshot("mon").ok());
    simulation_.RunFor(15s);
  }

  Status TakeSnapshot(const std::string& name) {
    return simulation_
        .RunUntilDone(CreateSnapshot(administrator_->controllers, "v", name,
                                     simulation_.GetEventCount(), 0, /*timeout=*/30s))
        .status();
  }

  void RestartControllers() {
    for (TestController& controller : controllers_) controller.machine->CrashProcesses();
    StartControllers();
    GetClusterStatus();
  }

  // Returns once the other nodes have reached a new leader. Node `name` follows after `delay`.
  void ElectLeaderWithLateNode(const std::string& name, Duration delay = 500ms) {
    simulation_.GetNetwork().SetFilter([name](const auto& from, const auto&, const Message& sent) {
      const bool is_late = from.machine == name && MatchMessage(sent, kHeartbeat);
      return is_late ? FilterAction::kHold : FilterAction::kDeliver;
    });
    RestartControllers();
    ASSERT_TRUE(
        WaitUntil([&] { return GetClusterStatus().live_node_count() == nodes_.size() - 1; }));
    release_ = ReleaseHeartbeats(delay);
  }

  Task<> ReleaseHeartbeats(Duration delay) {
    co_await Sleep(administrator_->controllers.GetClock(), delay);
    simulation_.GetNetwork().SetFilter(nullptr);
    simulation_.GetNetwork().ReleaseHeldMessages();
  }

  Task<Result<proto::VolumeSummary>> StartClone() {
    return CloneVolume(administrator_->controllers, "v", "mon", "clone", {}, 1, 60s);
  }

  Task<> release_;
};

TEST_F(NodeDiscoveryTest, DiskOfRunningNodeIsNotReplaced) {
  ElectLeaderWithLateNode("node0");
  EXPECT_THAT(simulation_.RunUntilDone(StartReplaceDiskCall("node0")).status().message(),
              testing::HasSubstr("is running on a working disk"));
}

// K1193. The node's heartbeats soon go through a peer.
TEST_F(NodeDiscoveryTest, DiskOfNodeThatFindsTheLeaderSlowlyIsNotReplaced) {
  ElectLeaderWithLateNode("node0", /*delay=*/6s);
  EXPECT_THAT(simulation_.RunUntilDone(StartReplaceDiskCall("node0")).status().message(),
              testing::HasSubstr("is running on a working disk"));
}

// K1193.
TEST_F(NodeDiscoveryTest, NodeThatFindsTheLeaderSlowlyIsNotDeclaredLost) {
  StartNode(AddNode("spare", nodes_[0].rack));
  simulation_.RunFor(2s);
  bool is_declared_lost = false;
  etcds_.back().SetCommitObserver([&](const Transaction& transaction) {
    for (const Put& put : transaction.puts) {
      proto::NodeRecord record;
      is_declared_lost |= put.key.starts_with(kNodeKeyPrefix) &&
                          record.ParseFromString(put.value) && record.is_declared_lost();
    }
  });
  ElectLeaderWithLateNode("node0", /*delay=*/6s);
  proto::RemoveNodeRequest request;
  request.set_name("node0");
  EXPECT_TRUE(Call(kRemoveNode, request).ok());
  etcds_.back().SetCommitObserver(nullptr);
  EXPECT_FALSE(is_declared_lost);
}

// K1320.
TEST_F(NodeDiscoveryTest, CreationWaitsForNodeThatFindsTheLeaderSlowly) {
  ElectLeaderWithLateNode("node0", /*delay=*/6s);
  proto::CreateVolumeRequest creation;
  creation.set_name("new");
  creation.set_size_bytes(kChunkBytes);
  creation.set_request_token(1);
  EXPECT_TRUE(Call(kCreateVolume, creation).ok());
}

// K1320.
TEST_F(NodeDiscoveryTest, DISABLED_NodeThatFindsTheLeaderSlowlyIsListedAsUp) {
  ElectLeaderWithLateNode("node0", /*delay=*/6s);
  const std::string state = DescribeNode("node0").state();
  ASSERT_THAT(state, testing::AnyOf("up", "down"));
  EXPECT_EQ(state, "up") << "the running node was listed as down";
}

// K1453.
TEST_F(NodeDiscoveryTest, StoppedNodeWithoutPeersDelaysQueriesOnlyBriefly) {
  TestNode& spare = AddNode("spare", "spare");
  StartNode(spare);
  simulation_.RunFor(2s);
  spare.machine->LosePower();
  simulation_.RunFor(5s);
  RestartControllers();
  const Duration start_time = simulation_.GetTime();
  DescribeVolume();
  EXPECT_LT(simulation_.GetTime() - start_time, 3s);
}

TEST_F(NodeDiscoveryTest, DiskOfNodeThatNoPeerHearsIsReplacedSoon) {
  nodes_[0].machine->LosePower();
  simulation_.RunFor(5s);
  RestartControllers();
  const Duration start_time = simulation_.GetTime();
  EXPECT_TRUE(simulation_.RunUntilDone(StartReplaceDiskCall("node0")).ok());
  EXPECT_LT(simulation_.GetTime() - start_time, 3s);
}

// K1086.
TEST_F(NodeDiscoveryTest, StatusDoesNotCallAnUnreportedNodeDown) {
  ElectLeaderWithLateNode("node0");
  EXPECT_THAT(GetStatusText(), testing::HasSubstr("node0 has not reported to the new leader"));
}

// K1086.
TEST_F(NodeDiscoveryTest, ImportGetsTheReserveOfTheDisks) {
  proto::CreateVolumeRequest creation;
  creation.set_name("target");
  creation.set_size_bytes(kChunkBytes);
  creation.set_request_token(1);
  ASSERT_TRUE(Call(kCreateVolume, creation).ok());
  proto::CreateSnapshotRequest guard;
  guard.set_volume_name("target");
  guard.set_name(std::string(kImportSnapshotName));
  guard.set_identity(1);
  guard.mutable_import_claim()->set_guard_identity(1);
  ASSERT_TRUE(Call(kCreateSnapshot, guard).ok());
  simulation_.GetNetwork().SetFilter([](const auto&, const auto&, const Message& sent) {
    return MatchMessage(sent, kHeartbeat) ? FilterAction::kHold : FilterAction::kDeliver;
  });
  RestartControllers();
  release_ = ReleaseHeartbeats(500ms);
  proto::ListSnapshotsRequest request;
  request.set_volume_name("target");
  EXPECT_GT(Call(kListSnapshots, request)->reserve_bytes(), 0);
}

TEST_F(NodeDiscoveryTest, FullDiskRefusesSnapshot) {
  const TestNode& backup = GetBackup();
  SimulatedDrive& drive = backup.machine->GetDrive();
  drive.GetOptions().capacity_bytes = drive.GetUsedBytes() + kMiB;
  ASSERT_TRUE(WaitUntil([&] { return DescribeNode(backup.name).disk_state() == "full"; }));
  ElectLeaderWithLateNode(backup.name);
  EXPECT_EQ(TakeSnapshot("tue").code(), StatusCode::kNoSpace);
}

TEST_F(NodeDiscoveryTest, RunningNodeIsListedAsUp) {
  ElectLeaderWithLateNode("node0");
  EXPECT_EQ(DescribeNode("node0").state(), "up");
}

TEST_F(NodeDiscoveryTest, VolumeIsDescribedWithAllReports) {
  const uint64_t allocated_bytes = DescribeFirstChunk().allocated_bytes();
  ASSERT_GT(allocated_bytes, 0);
  ElectLeaderWithLateNode(GetPrimary().name);
  const proto::VolumeInfo info = DescribeVolume();
  EXPECT_EQ(info.chunks(0).allocated_bytes(), allocated_bytes);
  EXPECT_TRUE(info.chunks(0).healthy());
}

TEST_F(NodeDiscoveryTest, UnreportedSizeIsMarked) {
  EXPECT_FALSE(DescribeVolume().may_lack_allocated_bytes());
  for (TestNode& node : nodes_) node.machine->LosePower();
  RestartControllers();
  EXPECT_TRUE(DescribeVolume().may_lack_allocated_bytes());
}

// The parameter is whether the earlier leader has stored the clone.
class CloneDiscoveryTest : public NodeDiscoveryTest, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(, CloneDiscoveryTest, testing::Bool());

TEST_P(CloneDiscoveryTest, EveryRunningMemberClonesItsReplica) {
  const std::string backup_name = GetBackup().name;
  std::optional<ChunkRecord> record;
  bool is_stored = false;
  etcds_.back().SetCommitObserver([&](const Transaction& transaction) {
    for (const Put& put : transaction.puts) {
      is_stored |= put.key.starts_with(kVolumeKeyPrefix);
      if (!put.key.starts_with(kChunkKeyPrefix) || record) continue;
      const ChunkRecord stored = DecodeChunkRecords(put.value)->front();
      if (stored.chunk.volume != volume_->GetId()) record = stored;
    }
  });
  if (GetParam()) {
    const auto call = StartClone();
    ASSERT_TRUE(simulation_.RunUntil([&] { return is_stored; }, 30s));
  }
  ElectLeaderWithLateNode(backup_name);
  EXPECT_TRUE(simulation_.RunUntilDone(StartClone()).ok());
  etcds_.back().SetCommitObserver(nullptr);
  ASSERT_TRUE(record.has_value());
  EXPECT_EQ(std::ranges::count_if(record->replicas, &ReplicaRecord::IsCloned), kReplicaCount);
}

TEST_F(NodeDiscoveryTest, StoppedNodeDelaysOnlyCommandsAndOnlyBriefly) {
  GetBackup().machine->LosePower();
  RestartControllers();
  const Duration start_time = simulation_.GetTime();
  OpenWriter();
  EXPECT_TRUE(WriteToEachChunk("new").ok());
  EXPECT_LT(simulation_.GetTime() - start_time, 2s);
  DescribeVolume();
  EXPECT_LT(simulation_.GetTime() - start_time, 3s);
}

TEST_F(NodeDiscoveryTest, NodeThatStopsAfterItsReportDelaysNothing) {
  RestartControllers();
  GetBackup().machine->CrashProcesses();
  simulation_.RunFor(100ms);
  const Duration start_time = simulation_.GetTime();
  DescribeVolume();
  EXPECT_LT(simulation_.GetTime() - start_time, 100ms);
}

}  // namespace
}  // namespace cleat
