// Nodes that only some of the cluster reaches. Durations are in simulated time.

#include <gmock/gmock.h>

#include "controller/metadata/metadata_keys.h"
#include "rpc/heartbeat_methods.h"
#include "rpc/metadata.pb.h"
#include "rpc/startup_relay.h"
#include "unit/control/test_cluster.h"

namespace cleat {
namespace {

using testing::HasSubstr;
using PartialPartitionTest = ClusterTest;

TEST_F(PartialPartitionTest, PrimaryThatGetsNoHeartbeatResponseIsReplaced) {
  StartWithVolume(3, 3);
  const std::string primary = GetPrimary().name;
  for (const TestController& controller : controllers_) {
    simulation_.GetNetwork().Partition(controller.machine->GetName(), primary);
  }
  simulation_.RunFor(10s);
  EXPECT_LT(MeasureWrite(), 5s);
  EXPECT_EQ(DescribeNode(primary).state(), "down");
  simulation_.GetNetwork().HealAllPartitions();
  EXPECT_TRUE(WaitUntilHealthy(3s));
}

TEST_F(PartialPartitionTest, ChangesOfLeaderDoNotExtendAnExpiredLease) {
  StartWithVolume(3, 3);
  Isolate(GetPrimary().name, /*from_controllers=*/true, /*from_nodes=*/false);
  for (int count = 1; count <= 5; ++count) {
    TestController& leader = GetLeader();
    simulation_.RunUntilDone(leader.controller->Resign());
    leader.machine->CrashProcesses();
    StartController(&leader - controllers_.data());
    simulation_.RunFor(2700ms);
    // The lease lasts for 8.5 to 9.5 s after the partition.
    EXPECT_EQ(DescribeFirstChunk().epoch(), count <= 3 ? 1 : 2) << count;
  }
}

TEST_F(PartialPartitionTest, IdlePrimaryThatReachesOnlyTheControllersIsReplaced) {
  StartWithVolume(3, 3);
  const std::string primary = GetPrimary().name;
  Isolate(GetBackup().name, /*from_controllers=*/true, /*from_nodes=*/false);
  Isolate(primary, /*from_controllers=*/false, /*from_nodes=*/true);
  CutLink(primary, "client");
  EXPECT_LT(MeasureWrite(), 6s);
}

TEST_F(PartialPartitionTest, BackupStartsThroughAPeerAndGetsNoGrant) {
  StartWithVolume(3, 3, 6);
  nodes_[0].machine->LosePower();
  nodes_[1].machine->LosePower();
  simulation_.RunFor(20s);
  Isolate("node1", /*from_controllers=*/true, /*from_nodes=*/false);
  StartNode(nodes_[1]);
  EXPECT_LT(MeasureWrite(), 12s);
  EXPECT_EQ(DescribeNode("node2").primary_count(), 6);
  simulation_.GetNetwork().HealAllPartitions();
  StartNode(nodes_[0]);
  EXPECT_TRUE(WaitUntilHealthy());
}

TEST_F(PartialPartitionTest, WitnessThatStopsDuringAProbeMakesNoNodeUnreachable) {
  StartCluster(3, 3);
  simulation_.RunFor(20s);
  nodes_[0].machine->CrashProcesses();
  nodes_[1].machine->CrashProcesses();
  nodes_[2].process->Pause();
  StartNode(nodes_[0]);
  simulation_.RunFor(300ms);
  nodes_[2].machine->CrashProcesses();
  for (int step = 0; step < 30; ++step) {
    simulation_.RunFor(50ms);
    ASSERT_THAT(GetClusterStatus().DebugString(), testing::Not(testing::HasSubstr("cannot reach")));
  }
}

TEST_F(PartialPartitionTest, PeerCannotSendAHeartbeatForANode) {
  StartCluster(3, 3);
  TestCaller& peer = ConnectAs({.role = Role::kChunkserver, .name = "node0", .credential_id = 9});
  proto::SealedMessage message;
  message.set_node_id(ComputeNodeId("node1").value);
  const Buffer header = EncodeHeader({.method_id = kHeartbeat.id, .kind = MessageKind::kRequest},
                                     proto::HeartbeatRequest());
  message.set_sealed_header(SealHeader(std::string(kRelayKeyBytes, 'k'), header.view(),
                                       nodes_[0].process->GetRuntime().random));
  EXPECT_THAT(Call(kRelaySealedMessage, message, &peer).status().message(), HasSubstr("relay key"));
}

TEST_F(PartialPartitionTest, SealedHeaderCannotBeChangedOrReflected) {
  StartCluster(1, 1);
  const std::string key(kRelayKeyBytes, 'k');
  const Buffer header = EncodeHeader({.kind = MessageKind::kRequest}, "secret", "");
  const std::string sealed = SealHeader(key, header.view(), nodes_[0].process->GetRuntime().random);
  EXPECT_THAT(sealed, testing::Not(HasSubstr("secret")));
  EXPECT_EQ(UnsealHeader(key, sealed, MessageKind::kRequest).value_or(Buffer()).view(),
            header.view());
  EXPECT_FALSE(UnsealHeader(key, sealed, MessageKind::kResponse));
  for (size_t index = 0; index < sealed.size(); ++index) {
    std::string changed = sealed;
    changed[index] ^= 1;
    EXPECT_FALSE(UnsealHeader(key, changed, MessageKind::kRequest)) << index;
    EXPECT_FALSE(UnsealHeader(key, sealed.substr(0, index), MessageKind::kRequest)) << index;
  }
}

TEST_F(PartialPartitionTest, NewChunksAvoidNodesThatHaveJustJoinedAndAreUnreachable) {
  StartWithVolume(3, 3);
  for (const std::string index : {"0", "1"}) {
    for (const char* other : {"node0", "node1", "node2"}) CutLink("new" + index, other);
    StartNode(AddNode("new" + index, "rack" + index));
  }
  ASSERT_TRUE(WaitUntil([&] { return GetClusterStatus().live_node_count() == 5; }));
  ASSERT_TRUE(CreateVolume("during", 12).ok());
  EXPECT_THAT(ListReplicaNodes("during"), testing::ElementsAre("node0", "node1", "node2"));
  EXPECT_THAT(GetStatusText(), HasSubstr("new0:1 and the other nodes cannot reach each other"));
  simulation_.GetNetwork().HealAllPartitions();
  simulation_.RunFor(3s);
  ASSERT_TRUE(CreateVolume("after", 12).ok());
  EXPECT_THAT(ListReplicaNodes("after"), testing::IsSupersetOf({"new0", "new1"}));
}

TEST_F(PartialPartitionTest, InterruptedResizeIsFinishedWithARackDown) {
  StartWithVolume(3, 3);
  TestController& leader = GetLeader();
  bool is_size_stored = false;
  etcds_.back().SetCommitObserver([&](const Transaction& transaction) {
    for (const Put& put : transaction.puts) {
      proto::VolumeRecord volume;
      is_size_stored |= put.key.starts_with(kVolumeKeyPrefix) &&
                        volume.ParseFromString(put.value) && volume.size_bytes() > kChunkBytes;
    }
  });
  proto::ResizeVolumeRequest request;
  request.set_name("v");
  request.set_size_bytes(3 * kChunkBytes);
  const auto resize = administrator_->controllers.Call(kResizeVolume, request, 1s);
  ASSERT_TRUE(simulation_.RunUntil([&] { return is_size_stored; }, 10s));
  leader.machine->LosePower();
  nodes_[0].machine->LosePower();
  etcds_.back().SetCommitObserver([](const Transaction&) {});
  simulation_.RunFor(10s);
  ASSERT_EQ(GetClusterStatus().unavailable_chunk_count(), 0);
  OpenWriter();
  MeasureWrite();
  StartNode(nodes_[0]);
  EXPECT_TRUE(WaitUntilHealthy());
  nodes_[1].machine->LosePower();
  EXPECT_TRUE(EachChunkContains("new"));
}

TEST_F(PartialPartitionTest, ResizeIsRefusedIfItsChunksWouldHaveNoQuorum) {
  StartWithVolume(3, 3);
  for (const TestNode& node : nodes_)
    Isolate(node.name, /*from_controllers=*/false, /*from_nodes=*/true);
  simulation_.RunFor(10s);
  proto::ResizeVolumeRequest request;
  request.set_name("v");
  request.set_size_bytes(2 * kChunkBytes);
  EXPECT_THAT(Call(kResizeVolume, request).status().message(), HasSubstr("needs reachable nodes"));
}

TEST_F(PartialPartitionTest, ShortTermsDoNotExtendAnExpiredLease) {
  StartWithVolume(3, 3);
  Isolate(GetPrimary().name, /*from_controllers=*/true, /*from_nodes=*/false);
  const Duration deadline = simulation_.GetTime() + options_.lease_duration + 3s;
  while (simulation_.GetTime() < deadline) {
    TestController& leader = GetLeader();
    simulation_.RunFor(800ms);
    simulation_.RunUntilDone(leader.controller->Resign());
    leader.machine->CrashProcesses();
    StartController(&leader - controllers_.data());
  }
  EXPECT_EQ(DescribeFirstChunk().epoch(), 2);
}

TEST_F(PartialPartitionTest, UnansweredProbesDoNotMakeANodeReachable) {
  StartWithVolume(3, 3);
  for (const char* other : {"node0", "node1", "node2"}) CutLink("new", other);
  StartNode(AddNode("new", "rack0"));
  const auto is_unreachable = [&] {
    return GetStatusText().find("new:1 and the other nodes cannot reach") != std::string::npos;
  };
  ASSERT_TRUE(WaitUntil(is_unreachable));
  // Of a controller's messages to the nodes, only probes have an address.
  simulation_.GetNetwork().SetFilter(
      [](const NetworkPort& from, const NetworkPort& to, const Message& message) {
        const bool is_probe =
            from.machine.starts_with("controller") && to.machine[0] == 'n' &&
            (std::string(message.header.view()) += message.payload.view()).find(":1") !=
                std::string::npos;
        return is_probe ? FilterAction::kDrop : FilterAction::kDeliver;
      });
  EXPECT_FALSE(WaitUntil(std::not_fn(is_unreachable), 10s));
}

TEST_F(PartialPartitionTest, RequestedHandoverDoesNotExtendAnInheritedLease) {
  StartWithVolume(3, 3);
  const std::string primary = GetPrimary().name;
  CutLink(primary, "client");
  const Task<Status> write = volume_->Write(0, Buffer::CopyFrom("new"), 60s);
  simulation_.RunFor(1s);
  Isolate(primary, /*from_controllers=*/true, /*from_nodes=*/false);
  simulation_.RunFor(8s);
  simulation_.RunUntilDone(GetLeader().controller->Resign());
  simulation_.RunFor(6s);
  EXPECT_TRUE(write.IsDone());
}

TEST_F(PartialPartitionTest, EarlierOutageOfTheWriterDoesNotPreventAHandover) {
  StartWithVolume(3, 3);
  for (const TestNode& node : nodes_) CutLink(node.name, "client");
  std::ignore = WriteToEachChunk("new", 9s);
  simulation_.GetNetwork().HealAllPartitions();
  ASSERT_TRUE(WriteToEachChunk("new").ok());
  simulation_.RunFor(70s);  // The client leaves its relay.
  const std::string primary = GetPrimary().name, first = GetBackup(0).name,
                    second = GetBackup(1).name;
  CutLink(primary, first);
  for (const std::string& name : {primary, second}) CutLink(name, "client");
  EXPECT_LT(MeasureWrite(), 15s);
}

TEST_F(PartialPartitionTest, PrimariesMoveToTheMemberThatReachesBothOthers) {
  StartWithVolume(3, 3, 6);
  CutLink("node0", "node1");
  MeasureLongestWrite(10s);
  EXPECT_TRUE(GetClusterStatus().healthy());
  const std::vector<uint64_t> epochs = ListEpochs();
  MeasureLongestWrite(60s);
  EXPECT_EQ(ListEpochs(), epochs);
}

TEST_F(PartialPartitionTest, PrimariesMoveToTheMemberThatReachesTheOnlyTarget) {
  options_.rebuild_delay = 3s;
  StartWithVolume(4, 4, 12);
  CutLink("node0", "node1");
  nodes_[2].machine->LosePower();
  simulation_.RunFor(5s);
  EXPECT_TRUE(WaitUntil([&] { return GetClusterStatus().degraded_chunk_count() == 0; }, 25s));
}

TEST_F(PartialPartitionTest, PrimaryMovesToTheMemberThatReachesTheLearner) {
  options_.rebuild_delay = 3s;
  StartWithVolume(3, 3);
  CutLink(GetPrimary().name, "spare");
  StartNode(AddNode("spare", "spare"));
  GetBackup().machine->LosePower();
  simulation_.RunFor(5s);
  EXPECT_TRUE(WaitUntilHealthy(25s));
}

TEST_F(PartialPartitionTest, StandbysThatDoNotReachTheLeaderNameANewPrimary) {
  StartWithVolume(3, 3);
  TestNode& primary = GetPrimary();
  const std::string leader = GetLeader().machine->GetName();
  Isolate(leader, /*from_controllers=*/true, /*from_nodes=*/false);
  CutLink(leader, "client");
  primary.machine->LosePower();
  EXPECT_LT(MeasureWrite(), 5s);
}

TEST_F(PartialPartitionTest, WriterUsesRelaysWhileHandoversAreQueued) {
  StartWithVolume(3, 3, 600);
  etcds_.back().GetOptions().latency.usual = {200ms, 200ms};
  CutLink("node0", "client");
  EXPECT_LT(MeasureWrite(), 6s);
}

TEST_F(PartialPartitionTest, StandbysThatDoNotReachTheLeaderNameRelays) {
  StartWithVolume(3, 3);
  const std::string leader = GetLeader().machine->GetName();
  CutLink(GetPrimary().name, "client");
  CutLink(GetBackup().name, "client");
  Isolate(leader, /*from_controllers=*/true, /*from_nodes=*/false);
  CutLink(leader, "client");
  EXPECT_LT(MeasureLongestWrite(150s), 10s);
}

}  // namespace
}  // namespace cleat
