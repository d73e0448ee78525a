// Leases and failover (L1 to L4). Durations are in simulated time.

#include <gmock/gmock.h>

#include "rpc/heartbeat_methods.h"
#include "simulation/harness/message_decoding.h"
#include "unit/control/test_cluster.h"

namespace cleat {
namespace {

using testing::HasSubstr;

using LeaseTest = ClusterTest;

TEST_F(LeaseTest, RenewalWritesNothingAndSendsOneHeartbeatPerNodeAndSecond) {
  StartWithVolume(6, 3, 48);
  simulation_.RunFor(2s);
  const proto::ClusterStatus before = GetClusterStatus();
  size_t transaction_count = 0;
  etcds_.back().SetCommitObserver([&](const Transaction&) { ++transaction_count; });
  simulation_.RunFor(60s);
  EXPECT_EQ(transaction_count, 0);
  EXPECT_NEAR(GetClusterStatus().heartbeat_count() - before.heartbeat_count(), 6 * 60, 12);
  etcds_.back().SetCommitObserver([](const Transaction&) {});
}

TEST_F(LeaseTest, NodesThatStartedAtDifferentTimesPingTogether) {
  StartWithVolume(3, 3, 3);
  for (TestNode& node : nodes_) {
    node.machine->CrashProcesses();
    simulation_.RunFor(1033ms);
    StartNode(node);
    ASSERT_TRUE(WaitUntilHealthy());
  }
  simulation_.RunFor(5s);
  std::vector<Duration> ping_times;
  simulation_.GetNetwork().SetFilter(
      [&](const NetworkPort& from, const NetworkPort& to, const Message&) {
        if (from.identity.role == Role::kChunkserver && to.identity.role == Role::kChunkserver &&
            to.endpoint.thread_index == 0 && from.endpoint.thread_index == 0) {
          ping_times.push_back(simulation_.GetTime());
        }
        return FilterAction::kDeliver;
      });
  simulation_.RunFor(1s);
  simulation_.GetNetwork().SetFilter(nullptr);
  EXPECT_NEAR(ping_times.size(), 60, 6);
  const auto duplicates = std::ranges::unique(
      ping_times, [](Duration first, Duration second) { return second - first < 10ms; });
  EXPECT_LE(ping_times.size() - duplicates.size(), 11);
}

TEST_F(LeaseTest, SlowFirstConnectionsDeposeNoNewPrimary) {
  StartCluster(3, 3);
  simulation_.RunFor(2s);
  Isolate("node0", /*from_controllers=*/false, /*from_nodes=*/true);
  ASSERT_TRUE(CreateVolume("v", 3).ok());
  simulation_.RunFor(700ms);
  simulation_.GetNetwork().HealAllPartitions();
  EXPECT_TRUE(WaitUntilHealthy());
  EXPECT_THAT(ListEpochs(), testing::ElementsAre(1, 1, 1));
}

TEST_F(LeaseTest, KilledPrimaryIsReplacedBeforeItsLeaseExpires) {
  StartWithVolume(3, 3);
  GetPrimary().machine->LosePower();
  EXPECT_LT(MeasureWrite(), 800ms);
  EXPECT_EQ(DescribeFirstChunk().epoch(), 2);
  EXPECT_FALSE(GetClusterStatus().healthy());
}

TEST_F(LeaseTest, PausedPrimaryIsReplacedAndDeposesNobodyOnWaking) {
  StartWithVolume(3, 3, 3);
  TestNode& primary = GetPrimary();
  primary.process->Pause();
  EXPECT_LT(MeasureWrite(), 800ms);
  const std::vector<uint64_t> epochs = ListEpochs();
  EXPECT_THAT(epochs, testing::UnorderedElementsAre(2, 1, 1));
  primary.process->Resume();
  EXPECT_TRUE(WaitUntilHealthy(3s));
  EXPECT_EQ(ListEpochs(), epochs);
}

TEST_F(LeaseTest, BriefPausesChangeNoEpoch) {
  StartWithVolume(3, 3, 3);
  for (TestNode& node : nodes_) {
    node.process->Pause();
    simulation_.RunFor(350ms);
    node.process->Resume();
    simulation_.RunFor(330ms);
  }
  // As when the machine that hosts all of them is frozen.
  for (TestNode& node : nodes_) node.process->Pause();
  simulation_.RunFor(2s);
  for (TestNode& node : nodes_) node.process->Resume();
  EXPECT_LT(MeasureWrite(), 200ms);
  simulation_.RunFor(2s);
  EXPECT_THAT(ListEpochs(), testing::Each(1));
}

TEST_F(LeaseTest, OneBackupCannotDeposeThePrimary) {
  StartWithVolume(3, 3);
  Isolate(GetBackup().name, /*from_controllers=*/false, /*from_nodes=*/true);
  EXPECT_LT(MeasureLongestWrite(15s), 50ms);
  EXPECT_EQ(DescribeFirstChunk().epoch(), 1);
  EXPECT_THAT(GetStatusText(), HasSubstr("cannot reach"));
}

TEST_F(LeaseTest, PrimaryThatHearsNoBackupIsReplaced) {
  StartWithVolume(3, 3);
  const std::string primary = GetPrimary().name;
  for (const TestNode& node : nodes_) simulation_.GetNetwork().Partition(node.name, primary);
  simulation_.RunFor(1500ms);
  EXPECT_NE(GetPrimary().name, primary);
}

TEST_F(LeaseTest, PrimaryCutOffFromControllersKeepsItsLeaseUntilItExpires) {
  StartWithVolume(3, 3);
  Isolate(GetPrimary().name, /*from_controllers=*/true, /*from_nodes=*/false);
  EXPECT_LT(MeasureLongestWrite(8s), 50ms);
  EXPECT_EQ(DescribeFirstChunk().epoch(), 1);
  EXPECT_LT(MeasureLongestWrite(5s), 2s);
  EXPECT_EQ(DescribeFirstChunk().epoch(), 2);
}

TEST_F(LeaseTest, BackupCutOffFromControllersIsReleasedThroughThePrimary) {
  StartWithVolume(3, 3);
  TestNode &backup = GetBackup(0), &other = GetBackup(1);
  Isolate(backup.name, /*from_controllers=*/false, /*from_nodes=*/true);
  simulation_.RunFor(2s);
  simulation_.GetNetwork().HealAllPartitions();
  Isolate(backup.name, /*from_controllers=*/true, /*from_nodes=*/false);
  other.machine->LosePower();
  simulation_.RunFor(600ms);
  EXPECT_LT(MeasureWrite(), 5s);
}

TEST_F(LeaseTest, NoEpochIsGrantedWithoutAQuorum) {
  StartWithVolume(3, 3);
  TestNode& backup = GetBackup();
  GetPrimary().machine->LosePower();
  backup.machine->LosePower();
  simulation_.RunFor(30s);
  EXPECT_LE(DescribeFirstChunk().epoch(), 2);
  EXPECT_EQ(GetClusterStatus().unavailable_chunk_count(), 1);
  StartNode(backup);
  EXPECT_LT(MeasureWrite(), 2s);
}

TEST_F(LeaseTest, LeaderFailureChangesNoEpochAndStallsNoWrite) {
  StartWithVolume(6, 3, 12);
  const std::vector<uint64_t> epochs = ListEpochs();
  GetLeader().machine->LosePower();
  EXPECT_LT(MeasureLongestWrite(15s), 50ms);
  TestController& paused = GetLeader();
  paused.process->Pause();
  EXPECT_LT(MeasureLongestWrite(15s), 50ms);
  paused.process->Resume();
  EXPECT_LT(MeasureLongestWrite(5s), 50ms);
  etcds_.back().SetReachable(GetLeader().machine->GetName(), false);
  EXPECT_LT(MeasureLongestWrite(15s), 50ms);
  EXPECT_TRUE(WaitUntilHealthy());
  EXPECT_EQ(ListEpochs(), epochs);
}

TEST_F(LeaseTest, ExpiredLeasesResumeInTheSameEpochs) {
  StartWithVolume(6, 3, 12);
  const std::vector<uint64_t> epochs = ListEpochs();
  etcds_.back().SetAvailable(false);
  simulation_.RunFor(30s);
  EXPECT_EQ(WriteToEachChunk("new", 1s).code(), StatusCode::kTimeout);
  etcds_.back().SetAvailable(true);
  EXPECT_LT(MeasureWrite(), 5s);

  for (TestController& controller : controllers_) controller.machine->LosePower();
  simulation_.RunFor(30s);
  StartControllers();
  EXPECT_LT(MeasureWrite(), 5s);
  EXPECT_TRUE(WaitUntilHealthy());
  EXPECT_EQ(ListEpochs(), epochs);
}

TEST_F(LeaseTest, ResignationElectsAStandbyAtOnce) {
  StartCluster(3, 3);
  TestController& leader = GetLeader();
  const Duration start = simulation_.GetTime();
  simulation_.RunUntilDone(leader.controller->Resign());
  EXPECT_NE(&GetLeader(), &leader);
  EXPECT_LT(simulation_.GetTime() - start, 200ms);
}

TEST_F(LeaseTest, GracefulStopHandsPrimariesOver) {
  StartWithVolume(3, 3, 9);
  const Duration start = simulation_.GetTime();
  simulation_.RunUntilDone(nodes_[0].server->Stop(5s));
  nodes_[0].machine->CrashProcesses();
  MeasureWrite();
  EXPECT_LT(simulation_.GetTime() - start, 200ms);
  EXPECT_EQ(DescribeNode("node0").primary_count(), 0);
}

TEST_F(LeaseTest, GracefulStopKeepsMostPrimariesServingAtEachMoment) {
  StartWithVolume(3, 3, 600);
  const uint64_t primary_count = DescribeNode("node0").primary_count();
  const proto::ClusterStatus before = GetClusterStatus();
  // The status does not count a planned handover as an outage, so this follows the nodes' reports.
  std::set<uint64_t> released_indexes;
  std::set<uint64_t> resumed_indexes;
  uint64_t max_unavailable_count = 0;
  simulation_.GetNetwork().SetFilter([&](const auto&, const auto&, const Message& message) {
    if (const auto heartbeat = MatchMessage(message, kHeartbeat)) {
      for (const proto::PrimaryReport& report : heartbeat->body.primaries()) {
        if (report.phase() == proto::PrimaryReport::RELEASED)
          released_indexes.insert(report.chunk_index());
        if (report.phase() == proto::PrimaryReport::SERVING && report.epoch() > 1)
          resumed_indexes.insert(report.chunk_index());
      }
      std::erase_if(released_indexes,
                    [&](uint64_t index) { return resumed_indexes.contains(index); });
      max_unavailable_count = std::max(max_unavailable_count, released_indexes.size());
    }
    return FilterAction::kDeliver;
  });
  const Task<> stop = nodes_[0].server->Stop(8s);
  while (!stop.IsDone()) EXPECT_EQ(GetClusterStatus().unavailable_chunk_count(), 0);
  simulation_.GetNetwork().SetFilter(nullptr);
  const proto::ClusterStatus after = GetClusterStatus();
  EXPECT_EQ(after.handover_count() - before.handover_count(), primary_count);
  EXPECT_EQ(after.failover_count(), before.failover_count());
  EXPECT_GT(max_unavailable_count, 0);
  EXPECT_LT(max_unavailable_count, primary_count / 3);
}

TEST_F(LeaseTest, NodeWithAWrongClockRateLosesItsPrimaries) {
  StartWithVolume(3, 3);
  TestNode& primary = GetPrimary();
  primary.machine->GetClock().SetRate(0.85);
  simulation_.RunFor(8s);
  EXPECT_NE(&GetPrimary(), &primary);
  EXPECT_THAT(GetStatusText(), HasSubstr(primary.name + " gets no lease"));
}

TEST_F(LeaseTest, LeaderWithAWrongClockRateResigns) {
  StartWithVolume(3, 3);
  simulation_.RunFor(10s);
  TestController& leader = GetLeader();
  leader.machine->GetClock().SetRate(1.2);
  EXPECT_LT(MeasureLongestWrite(20s), 50ms);
  EXPECT_NE(&GetLeader(), &leader);
}

}  // namespace
}  // namespace cleat
