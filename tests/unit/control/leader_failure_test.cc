// A leader that holds its key, and that nodes or clients cannot use. Durations are in simulated
// time.

#include <gmock/gmock.h>

#include "rpc/routing_methods.h"
#include "unit/control/test_cluster.h"

namespace cleat {
namespace {

using testing::HasSubstr;

class LeaderFailureTest : public ClusterTest {
 protected:
  void SetUp() override {
    StartWithVolume(6, 3, 12);
    simulation_.RunFor(5s);
    leader_ = &GetLeader();
    leader_name_ = leader_->machine->GetName();
    epochs_ = ListEpochs();
    etcds_.back().SetCommitObserver([this](const Transaction& transaction) {
      election_count_ += std::ranges::count(transaction.puts, "leader", &Put::key);
    });
  }

  TestController* leader_ = nullptr;
  std::string leader_name_;
  std::vector<uint64_t> epochs_;
  size_t election_count_ = 0;
};

TEST_F(LeaderFailureTest, LeaderThatReachesOnlyEtcdIsReplacedWithoutAStall) {
  Isolate(leader_name_, /*from_controllers=*/true, /*from_nodes=*/true);
  EXPECT_LT(MeasureLongestWrite(60s), 50ms);
  EXPECT_EQ(election_count_, 1);
  EXPECT_EQ(ListEpochs(), epochs_);
}

TEST_F(LeaderFailureTest, LeaderWhoseMessagesAreLostIsReplacedWithoutAStall) {
  Isolate(leader_name_, /*from_controllers=*/true, /*from_nodes=*/false);
  for (const TestNode& node : nodes_) simulation_.GetNetwork().Partition(leader_name_, node.name);
  EXPECT_LT(MeasureLongestWrite(60s), 50ms);
  EXPECT_EQ(election_count_, 1);
}

TEST_F(LeaderFailureTest, LeaderThatHearsNoNodeGivesWayToAStandbyThatHearsAMinority) {
  for (size_t index = 2; index < nodes_.size(); ++index) nodes_[index].machine->LosePower();
  Isolate(leader_name_, /*from_controllers=*/true, /*from_nodes=*/true);
  simulation_.RunFor(9s);
  EXPECT_EQ(GetClusterStatus().live_node_count(), 2);
}

// K920. A standby refuses each node during the election, and again while the node starts.
TEST_F(LeaderFailureTest, NodesThatRestartSoonAfterAnElectionCauseNoOther) {
  for (Duration delay = 4s; delay < 6s; delay += 250ms) {
    TestController& leader = GetLeader();
    const size_t previous_count = election_count_;
    leader.machine->LosePower();
    ASSERT_TRUE(WaitUntil([&] { return election_count_ > previous_count; }));
    StartController(&leader - controllers_.data());
    simulation_.RunFor(delay);
    for (TestNode& node : nodes_) {
      node.machine->LosePower();
      StartNode(node);
    }
    simulation_.RunFor(30s);
    EXPECT_EQ(election_count_, previous_count + 1) << delay / 1ms << " ms";
  }
}

TEST_F(LeaderFailureTest, LeaderStaysWhileAllNodesAreDown) {
  for (TestNode& node : nodes_) node.machine->LosePower();
  simulation_.RunFor(120s);
  for (TestNode& node : nodes_) StartNode(node);
  EXPECT_TRUE(WaitUntilHealthy());
  simulation_.RunFor(30s);
  EXPECT_EQ(election_count_, 0);
}

TEST_F(LeaderFailureTest, LeaderStaysIfNoStandbyHearsMoreNodes) {
  Isolate(leader_name_, /*from_controllers=*/true, /*from_nodes=*/false);
  for (size_t index = 0; index < nodes_.size(); ++index) {
    for (const TestController& controller : controllers_) {
      if ((&controller == leader_) == (index < 3))
        CutLink(nodes_[index].name, controller.machine->GetName());
    }
  }
  simulation_.RunFor(120s);
  EXPECT_EQ(election_count_, 0);
}

TEST_F(LeaderFailureTest, LeaderInACrashLoopIsReplaced) {
  for (int count = 0; count < 2; ++count) {
    leader_->machine->CrashProcesses();
    simulation_.RunFor(500ms);
    StartController(leader_ - controllers_.data());
    simulation_.RunFor(1s);
  }
  EXPECT_NE(&GetLeader(), leader_);
}

TEST_F(LeaderFailureTest, NodesThatAreCutOffFromTheLeaderUseAStandby) {
  const proto::ChunkInfo chunk = DescribeFirstChunk();
  for (const std::string& name : chunk.replicas()) CutLink(name, leader_name_);
  EXPECT_LT(MeasureLongestWrite(30s), 50ms);
  EXPECT_EQ(ListEpochs(), epochs_);
  EXPECT_THAT(GetStatusText(), HasSubstr("only through a standby"));
  GetPrimary().machine->LosePower();
  EXPECT_LT(MeasureWrite(), 800ms);
  simulation_.GetNetwork().HealAllPartitions();
  simulation_.RunFor(5s);
  EXPECT_THAT(GetStatusText(), testing::Not(HasSubstr("only through a standby")));
  EXPECT_EQ(election_count_, 0);
}

TEST_F(LeaderFailureTest, ClientThatIsCutOffFromTheLeaderFollowsFailoversAndOpens) {
  CutLink("client", leader_name_);
  GetPrimary().machine->LosePower();
  EXPECT_LT(MeasureWrite(), 2s);
  ASSERT_FALSE(HasFailure());
  OpenWriter();
  EXPECT_TRUE(EachChunkContains("new"));
}

TEST_F(LeaderFailureTest, RelayedRequestHasTheRightsOfItsSender) {
  ASSERT_TRUE(CreateVolume("other", 1).ok());
  proto::OpenVolumeRequest request;
  request.set_name("v");
  const VolumeId volume{Call(kOpenVolume, request)->volume_id()};
  TestCaller& reader = ConnectAs({.role = Role::kReader, .volume = volume, .credential_id = 9});
  CutLink("caller9", leader_name_);
  ASSERT_TRUE(Call(kOpenVolume, request, &reader).ok());
  EXPECT_EQ(Call(kListNodes, {}, &reader).status().code(), StatusCode::kPermissionDenied);
  request.set_name("other");
  EXPECT_EQ(Call(kOpenVolume, request, &reader).status().code(), StatusCode::kPermissionDenied);
  request.set_name("v");
  request.set_as_writer(true);
  EXPECT_EQ(Call(kOpenVolume, request, &reader).status().code(), StatusCode::kPermissionDenied);
  request.set_as_writer(false);
  proto::RevokeCredentialRequest revocation;
  revocation.set_credential_id(9);
  ASSERT_TRUE(Call(kRevokeCredential, revocation).ok());
  EXPECT_EQ(Call(kOpenVolume, request, &reader).status().code(), StatusCode::kPermissionDenied);
}

using FirstLeaderTest = ClusterTest;

TEST_F(FirstLeaderTest, IsReplacedIfNoNodeCanRegisterWithIt) {
  StartControllers();
  simulation_.RunFor(5s);
  for (const char* name : {"node0", "node1", "node2"}) AddNode(name, name);
  Isolate(GetLeader().machine->GetName(), /*from_controllers=*/true, /*from_nodes=*/true);
  for (TestNode& node : nodes_) StartNode(node);
  simulation_.RunFor(30s);
  EXPECT_EQ(GetClusterStatus().live_node_count(), 3);
}

// K1290. Each concurrent read takes a connection to etcd, and thousands cost the leader its
// session.
TEST_F(ClusterTest, ConcurrentSizeChecksShareTheirEtcdReads) {
  StartWithVolume(3, 3);
  proto::OpenVolumeRequest request;
  request.set_name("v");
  request.set_is_size_check(true);
  const uint64_t initial_read_count = etcds_.back().GetReadCount();
  std::deque<Task<Result<proto::VolumeRoutes>>> calls;
  while (calls.size() < 4000) {
    calls.push_back(administrator_->controllers.Call(kOpenVolume, request, 60s, 10s));
  }
  for (auto& call : calls) ASSERT_TRUE(simulation_.RunUntilDone(std::move(call)).ok());
  EXPECT_LT(etcds_.back().GetReadCount() - initial_read_count, 100);
}

}  // namespace
}  // namespace cleat
