// The stalls of planned and unplanned primary changes under load (L4, L7, M1).

#include "chunkserver/peer_messages.h"
#include "replication/peer_support.h"
#include "rpc/client_messages.h"
#include "rpc/heartbeat_methods.h"
#include "rpc/routing_methods.h"
#include "simulation/harness/message_decoding.h"
#include "simulation/scenarios/scenario_test.h"

namespace cleat {
namespace {

constexpr Duration kMaxPlannedStall = 3ms;

class HandoverTest : public ScenarioTest {
 protected:
  void TearDown() override {
    load_ = {};
    heartbeat_delay_ = {};
    ScenarioTest::TearDown();
  }

  void StartLoad(ClusterOptions options = {}, bool has_reads = false) {
    StartCluster(std::move(options), 1);
    load_ = RunSerialLoad(OpenClient(AccessMode::kWriter), has_reads);
    simulation.RunFor(2s);
    longest_stall_ = {};
  }

  // No route is refreshed, and heartbeats are answered every 20 ms, so a stall shows each use of
  // the controller.
  void SlowDownController() {
    cluster->SetMessageFilter([](const NetworkPort&, const NetworkPort&, const Message& message) {
      if (MatchMessage(message, kGetRoutes)) return FilterAction::kDrop;
      return MatchResponse(message, kHeartbeat) ? FilterAction::kHold : FilterAction::kDeliver;
    });
    heartbeat_delay_ = ReleaseMessagesPeriodically(20ms);
  }

  void DropMessages(std::vector<uint8_t> method_ids) {
    cluster->SetMessageFilter([method_ids = std::move(method_ids)](
                                  const NetworkPort&, const NetworkPort&, const Message& message) {
      const bool is_dropped = std::ranges::count(method_ids, GetEnvelope(message).method_id) > 0;
      return is_dropped ? FilterAction::kDrop : FilterAction::kDeliver;
    });
  }

  ChunkRecord WaitForPredecessor() {
    const ChunkRecord record = simulation.RunUntilDone(cluster->WaitForChunkRecord());
    EXPECT_TRUE(record.HasPredecessor());
    return record;
  }

  void StopGracefully(Node& node) {
    cluster->StopNodeGracefully(node);
    ASSERT_TRUE(cluster->RunUntil([&] { return !node.IsRunning(); }, 5s));
  }

  // Ends the load, restarts the stopped chunkservers and checks the data.
  Duration FinishLoad() {
    simulation.RunFor(1s);
    is_load_stopped_ = true;
    EXPECT_TRUE(cluster->RunUntil([&] { return load_.IsDone(); }, 1s));
    cluster->SetMessageFilter(nullptr);
    for (Node* node : cluster->ListNodes(NodeKind::kChunkserver)) cluster->StartNode(*node);
    CheckContents();
    RecordProperty("longest_stall_us", fmt::to_string(longest_stall_ / 1us));
    return longest_stall_;
  }

  Epoch GetEpoch() { return GetVolumeInfo().chunks(0).epoch(); }

 private:
  Task<> RunSerialLoad(RecordedClient& writer, bool has_reads) {
    for (bool is_write = true; !is_load_stopped_; is_write = !is_write || !has_reads) {
      const Duration start_time = simulation.GetTime();
      if (is_write) {
        EXPECT_TRUE(IsOk(co_await writer.Write({0, 1})));
      } else {
        EXPECT_TRUE(IsOk((co_await writer.ReadAll()).status()));
      }
      longest_stall_ = std::max(longest_stall_, simulation.GetTime() - start_time);
    }
  }

  Task<> ReleaseMessagesPeriodically(Duration period) {
    while (true) {
      co_await simulation.Sleep(period);
      simulation.GetNetwork().ReleaseHeldMessages();
    }
  }

  Duration longest_stall_{};
  bool is_load_stopped_ = false;
  Task<> load_;
  Task<> heartbeat_delay_;
};

TEST_F(HandoverTest, StallOfGracefulStopExcludesTheController) {
  StartLoad();
  Node& primary = FindPrimary();
  SlowDownController();
  StopGracefully(primary);
  EXPECT_LT(FinishLoad(), kMaxPlannedStall);
}

class PromotionTest : public HandoverTest, public testing::WithParamInterface<bool> {};

TEST_P(PromotionTest, StallOfMembershipChangeExcludesTheController) {
  StartLoad({.chunkserver_count = 4, .rack_count = 4}, /*has_reads=*/true);
  Node& node = GetParam() ? FindPrimary() : *FindBackups()[0];
  SlowDownController();
  ASSERT_TRUE(
      IsOk(cluster->RunTask(GetAdministrator().SetDraining(node.GetName(), true)).status()));
  simulation.RunFor(3s);
  EXPECT_EQ(std::ranges::count(FindMembers(), &node), 0);
  EXPECT_LT(FinishLoad(), kMaxPlannedStall);
}

INSTANTIATE_TEST_SUITE_P(DrainsPrimary, PromotionTest, testing::Bool());

TEST_F(HandoverTest, ControllerReplacesLostMessages) {
  StartLoad();
  const Epoch epoch = GetEpoch();
  DropMessages({kPrepareSuccessor.id, kPredecessorReleased.id, kPrepareRoute.id, kChangeRoute.id});
  StopGracefully(FindPrimary());
  EXPECT_LT(FinishLoad(), 50ms);
  EXPECT_EQ(GetEpoch(), epoch + 1);
}

TEST_F(HandoverTest, SuccessorOutlastsTheLossOfItsPredecessor) {
  StartLoad();
  Node& primary = FindPrimary();
  cluster->StopNodeGracefully(primary);
  WaitForPredecessor();
  primary.machine.LosePower();
  EXPECT_LT(FinishLoad(), kSupportDuration);
}

TEST_F(HandoverTest, ChunkOutlastsTheLossOfTheSuccessor) {
  StartLoad({.chunkserver_count = 4, .rack_count = 4});
  const auto drain = GetAdministrator().SetDraining(FindPrimary().GetName(), true);
  const ChunkRecord record = WaitForPredecessor();
  cluster->FindNode(record.replicas[record.primary_index].node)->machine.LosePower();
  EXPECT_LT(FinishLoad(), kSupportDuration);
}

// The protocol monitor reports a successor that begins while its predecessor admits writes.
TEST_F(HandoverTest, PredecessorServesUntilItLearnsOfTheGrant) {
  StartLoad();
  Node& primary = FindPrimary();
  cluster->StopNodeGracefully(primary);
  WaitForPredecessor();
  cluster->Isolate(primary, cluster->ListNodes(NodeKind::kController), PartitionMode::kDelay);
  simulation.RunFor(1400ms);
  simulation.GetNetwork().HealAllPartitions();
  EXPECT_LT(FinishLoad(), kMaxPlannedStall);
  EXPECT_NE(&FindPrimary(), &primary);
}

TEST_F(HandoverTest, GracefulStopWaitsForTheMemberThatCatchesUp) {
  StartLoad();
  Node& first = *FindBackups()[0];
  Node& second = FindPrimary();
  StopGracefully(first);
  simulation.RunFor(300ms);
  cluster->SetMessageFilter([&](const NetworkPort& from, const NetworkPort&,
                                const Message& message) {
    const bool is_dropped = from.machine == first.GetName() &&
                            (MatchMessage(message, kFetch) || MatchMessage(message, kBeginCopy));
    return is_dropped ? FilterAction::kDrop : FilterAction::kDeliver;
  });
  cluster->StartNode(first);
  ASSERT_TRUE(cluster->RunUntil([&] { return first.is_ready; }, 5s));
  cluster->StopNodeGracefully(second);
  simulation.RunFor(4s);
  EXPECT_TRUE(second.IsRunning());
  EXPECT_NE(&FindPrimary(), &second);
  cluster->SetMessageFilter(nullptr);
  ASSERT_TRUE(cluster->RunUntil([&] { return !second.IsRunning(); }, 20s));
  EXPECT_LT(FinishLoad(), 10ms);
}

using LoadedFailoverTest = HandoverTest;

TEST_F(LoadedFailoverTest, KillStallsForUnder30Milliseconds) {
  StartLoad();
  cluster->KillChunkserver(FindPrimary());
  EXPECT_LT(FinishLoad(), 30ms);
}

TEST_F(LoadedFailoverTest, EachPauseStallsForUnderAQuarterSecond) {
  StartLoad();
  for (int round = 0; round < 2; ++round) {
    SimulatedProcess& process = *FindPrimary().process;
    process.Pause();
    simulation.RunFor(1s);
    process.Resume();
    simulation.RunFor(2s);
  }
  EXPECT_LT(FinishLoad(), 250ms);
}

TEST_F(LoadedFailoverTest, JitteryNetworkDeposesNoPrimary) {
  StartLoad();
  // With its latency probes, these delays may mark the node slow, which hands its primary over.
  DropMessages({kBarrier.id});
  const Epoch epoch = GetEpoch();
  const Node& primary = FindPrimary();
  for (const Duration delay : {60ms, 150ms, 350ms, 20ms, 350ms}) {
    cluster->Isolate(primary, cluster->ListAllNodes(), PartitionMode::kDelay);
    simulation.RunFor(delay);
    simulation.GetNetwork().HealAllPartitions();
    simulation.RunFor(1500ms);
  }
  EXPECT_EQ(GetEpoch(), epoch);
  FinishLoad();
}

}  // namespace
}  // namespace cleat
