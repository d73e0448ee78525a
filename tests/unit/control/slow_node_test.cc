// Nodes that are slow without failing (K312, K313).

#include <gmock/gmock.h>

#include "chunkserver/peer_messages.h"
#include "simulation/harness/message_decoding.h"
#include "unit/control/test_cluster.h"

namespace cleat {
namespace {

class SlowNodeTest : public ClusterTest {
 public:
  void DelayLink(const std::string& machine, LatencyModel latency) {
    simulation_.GetNetwork().GetOptions().added_latencies[machine] = latency;
  }
  void DelayDisk(const std::string& name, Duration latency) {
    GetNode(name).machine->GetDrive().GetOptions().latency.usual = {latency, latency + 100us};
  }
  void StartPauses(const std::string& name, Duration pause, Duration period) {
    tasks_.Add(PausePeriodically(*GetNode(name).process, pause, period));
  }

 protected:
  static constexpr uint64_t kChunkCount = 36;
  static constexpr LatencyModel kLinkDelay = {.usual = {2ms, 2ms}};

  // Each chunk gets writes and reads, 500 of each a second in all.
  void StartLoadedCluster(size_t node_count = 6) {
    StartWithVolume(node_count, 3, kChunkCount);
    tasks_.Add(SendRequests());
    simulation_.RunFor(3s);
  }

  Duration MeasureP99(Duration duration) {
    latencies_.clear();
    simulation_.RunFor(duration);
    std::ranges::sort(latencies_);
    return latencies_.at(latencies_.size() * 99 / 100);
  }

  std::vector<std::string> ListSlowNodes() {
    std::vector<std::string> names;
    const proto::NodeList list = *Call(kListNodes, {});
    for (const proto::NodeInfo& node : list.nodes()) {
      if (!node.slowness_cause().empty()) names.push_back(node.name());
    }
    return names;
  }

  uint64_t CountPrimaries(const std::string& name) { return DescribeNode(name).primary_count(); }

  Task<> PauseRandomly(SimulatedProcess& process) {
    Random& random = simulation_.GetRandom();
    for (;; process.Resume()) {
      co_await simulation_.Sleep(random.DrawLogUniformDuration({10ms, 5s}));
      process.Pause();
      co_await simulation_.Sleep(random.DrawLogUniformDuration({1ms, 100ms}));
    }
  }

  // Each process waits for a core for about a third of the time. The waits of `starved_node_` are
  // 30 times as long.
  void StartCpuShortage() {
    for (TestNode& node : nodes_) tasks_.Add(WaitForCoreRepeatedly(node));
    simulation_.RunFor(3s);
  }

  std::string starved_node_;
  TaskGroup tasks_;

 private:
  Task<> WaitForCoreRepeatedly(TestNode& node) {
    Random& random = simulation_.GetRandom();
    for (;; node.process->Resume()) {
      co_await simulation_.Sleep(random.DrawLogUniformDuration({1ms, 10ms}));
      node.process->Pause();
      co_await simulation_.Sleep(random.DrawLogUniformDuration({1ms, 3ms}) *
                                 (node.name == starved_node_ ? 30 : 1));
    }
  }

  Task<> PausePeriodically(SimulatedProcess& process, Duration pause, Duration period) {
    for (;; process.Resume()) {
      co_await simulation_.Sleep(period - pause);
      process.Pause();
      co_await simulation_.Sleep(pause);
    }
  }

  Task<> SendRequests() {
    TaskGroup requests;
    for (uint64_t index = 0;; ++index) {
      co_await simulation_.Sleep(2ms);
      const uint64_t offset = index % kChunkCount * kChunkBytes;
      requests.Add(RecordLatency(volume_->Write(offset, Buffer::CopyFrom("new"))));
      requests.Add(RecordLatency(volume_->Read({offset + kMiB, 3})));
    }
  }

  template <typename T>
  Task<> RecordLatency(Task<T> request) {
    const Duration start_time = simulation_.GetTime();
    const T result = co_await request;
    EXPECT_TRUE(result.ok());
    latencies_.push_back(simulation_.GetTime() - start_time);
  }

  std::vector<Duration> latencies_;
};

struct SlowFault {
  std::string name;
  std::string cause;
  void (*inject)(SlowNodeTest&);
  Duration detection_time = 5s;

  friend std::ostream& operator<<(std::ostream& stream, const SlowFault& fault) {
    return stream << fault.name;
  }
};

std::vector<SlowFault> ListSlowFaults() {
  return {
      {"Disk2ms", "disk", [](SlowNodeTest& test) { test.DelayDisk("node0", 2ms); }},
      {"Disk200ms", "disk", [](SlowNodeTest& test) { test.DelayDisk("node0", 200ms); }},
      {"Link1ms", "network", [](SlowNodeTest& test) { test.DelayLink("node0", {{1ms, 1ms}}); }},
      {"Link25ms", "network", [](SlowNodeTest& test) { test.DelayLink("node0", {{25ms, 25ms}}); }},
      // TCP repeats a lost segment after 200 ms, and the later messages wait for it.
      {"LossyLink", "network",
       [](SlowNodeTest& test) {
         test.DelayLink("node0", {.outlier_probability = 0.02, .outlier = {200ms, 210ms}});
       }},
      {"CpuQuota", "cpu", [](SlowNodeTest& test) { test.StartPauses("node0", 20ms, 100ms); }},
      {"SharedCore", "cpu", [](SlowNodeTest& test) { test.StartPauses("node0", 4ms, 20ms); }, 8s},
      {"ShortPauses", "cpu", [](SlowNodeTest& test) { test.StartPauses("node0", 3ms, 25ms); }},
      {"RarePauses", "cpu", [](SlowNodeTest& test) { test.StartPauses("node0", 150ms, 3s); }, 30s},
  };
}

class SlowFaultTest : public SlowNodeTest,
                      public testing::WithParamInterface<std::tuple<SlowFault, size_t>> {};

TEST_P(SlowFaultTest, NodeLosesItsPrimariesAndIsNamed) {
  const auto& [fault, node_count] = GetParam();
  StartLoadedCluster(node_count);
  ASSERT_GT(CountPrimaries("node0"), 0);
  fault.inject(*this);
  simulation_.RunFor(fault.detection_time);
  EXPECT_EQ(CountPrimaries("node0"), 0);

  // As a backup, it delays neither writes nor reads.
  EXPECT_LT(MeasureP99(5s) / 1us, 1000);
  EXPECT_THAT(ListSlowNodes(), testing::ElementsAre("node0"));
  EXPECT_EQ(DescribeNode("node0").slowness_cause(), fault.cause);
  EXPECT_EQ(DescribeNode("node0").disk_state(), fault.cause == "disk" ? "slow" : "ok");
  EXPECT_THAT(GetStatusText(), testing::ContainsRegex("node node0 .* gives up its primaries"));
  EXPECT_EQ(GetClusterStatus().failover_count(), 0);
}

INSTANTIATE_TEST_SUITE_P(
    , SlowFaultTest, testing::Combine(testing::ValuesIn(ListSlowFaults()), testing::Values(3, 9)),
    [](const auto& info) {
      return fmt::format("{}Among{}", std::get<0>(info.param).name, std::get<1>(info.param));
    });

TEST_F(SlowNodeTest, EachNodeOfASlowRackIsFound) {
  StartLoadedCluster(9);
  for (const char* name : {"node0", "node3", "node6"}) DelayLink(name, kLinkDelay);
  simulation_.RunFor(5s);
  EXPECT_THAT(ListSlowNodes(), testing::ElementsAre("node0", "node3", "node6"));
}

// K35.
TEST_F(SlowNodeTest, NodeWhoseProbesTimeOutWhileItsPingsArriveIsFound) {
  StartWithVolume(6, 3, kChunkCount);
  simulation_.GetNetwork().SetFilter(
      [](const NetworkPort& from, const NetworkPort& to, const Message& message) {
        const bool is_lost =
            (from.machine == "node0" || to.machine == "node0") && MatchMessage(message, kBarrier);
        return is_lost ? FilterAction::kDrop : FilterAction::kDeliver;
      });
  simulation_.RunFor(8s);
  EXPECT_THAT(ListSlowNodes(), testing::ElementsAre("node0"));
}

TEST_F(SlowNodeTest, VerySlowNodeHidesNoOther) {
  StartLoadedCluster(9);
  DelayLink("node0", {{50ms, 50ms}});
  DelayLink("node3", {{1ms, 1ms}});
  simulation_.RunFor(10s);
  EXPECT_THAT(ListSlowNodes(), testing::ElementsAre("node0", "node3"));
}

TEST_F(SlowNodeTest, NothingMovesIfAllNodesAreSlow) {
  StartLoadedCluster();
  for (const TestNode& node : nodes_) {
    DelayLink(node.name, kLinkDelay);
    DelayDisk(node.name, 30ms);
  }
  simulation_.RunFor(20s);
  EXPECT_THAT(ListSlowNodes(), testing::IsEmpty());
  EXPECT_THAT(ListEpochs(), testing::Each(1));
}

TEST_F(SlowNodeTest, NothingMovesForAClientsOwnLink) {
  StartLoadedCluster();
  DelayLink("client", {.usual = {20ms, 20ms}, .outlier_probability = 0.02});
  simulation_.RunFor(20s);
  EXPECT_THAT(ListEpochs(), testing::Each(1));
}

// K560, which tests/simulation/open_bugs.txt runs as an expected failure.
TEST_F(SlowNodeTest, DISABLED_NodeThatIsSlowOnlyForClientsLosesItsPrimaries) {
  StartLoadedCluster();
  SimulatedNetwork& network = simulation_.GetNetwork();
  network.SetFilter([](const NetworkPort& from, const NetworkPort& to, const Message&) {
    return from.machine == "node0" && to.machine == "client" ? FilterAction::kHold
                                                             : FilterAction::kDeliver;
  });
  for (int round = 0; round < 250; ++round) {
    simulation_.RunFor(20ms);
    network.ReleaseHeldMessages();
  }
  EXPECT_EQ(CountPrimaries("node0"), 0) << "the slow node kept its primaries";
  network.SetFilter(nullptr);
}

// K410, which tests/simulation/open_bugs.txt runs as an expected failure.
TEST_F(SlowNodeTest, DISABLED_NodeWithShortPausesLosesItsPrimariesIn5Seconds) {
  StartLoadedCluster();
  StartPauses("node0", 2ms, 50ms);
  simulation_.RunFor(5s);
  EXPECT_EQ(CountPrimaries("node0"), 0) << "the slow node kept its primaries";
}

TEST_F(SlowNodeTest, NothingMovesOnABusyHost) {
  StartLoadedCluster();
  for (TestNode& node : nodes_) tasks_.Add(PauseRandomly(*node.process));
  simulation_.RunFor(40s);
  EXPECT_THAT(ListEpochs(), testing::Each(1));
}

// K491.
TEST_F(SlowNodeTest, NothingMovesIfAllNodesAreShortOfCpu) {
  StartLoadedCluster();
  StartCpuShortage();
  for (const TestNode& node : nodes_) {
    starved_node_ = node.name;
    simulation_.RunFor(5s);
  }
  EXPECT_THAT(ListEpochs(), testing::Each(1));
}

// K491. The kernel's network stack waits for a core too, which no timer of the shard shows.
TEST_F(SlowNodeTest, OnlyOneLinkIsFoundIfAllNodesAreShortOfCpu) {
  StartLoadedCluster();
  StartCpuShortage();
  for (const TestNode& node : nodes_) {
    DelayLink(node.name, {{25ms, 25ms}});
    simulation_.RunFor(5s);
    DelayLink(node.name, {});
  }
  EXPECT_THAT(ListSlowNodes(), testing::ElementsAre("node0"));
}

TEST_F(SlowNodeTest, LossyLinkIsFoundIfAllNodesAreShortOfCpu) {
  StartLoadedCluster();
  StartCpuShortage();
  DelayLink("node0", {.outlier_probability = 0.01, .outlier = {200ms, 210ms}});
  simulation_.RunFor(10s);
  EXPECT_THAT(ListSlowNodes(), testing::ElementsAre("node0"));
}

TEST_F(SlowNodeTest, IdleNodeThatRestartsWithADelayGetsNoPrimaries) {
  StartWithVolume(6, 3, kChunkCount);
  nodes_[0].machine->CrashProcesses();
  ASSERT_TRUE(WaitUntil([&] { return CountPrimaries("node0") == 0; }));
  DelayLink("node0", {{25ms, 25ms}});
  StartNode(nodes_[0]);
  EXPECT_FALSE(WaitUntil([&] { return CountPrimaries("node0") > 0; }));
}

TEST_F(SlowNodeTest, PrimariesReturnGraduallyAndLaterAfterARelapse) {
  StartWithVolume(3, 3, kChunkCount);
  const auto measure_hold_time = [&] {
    DelayLink("node0", kLinkDelay);
    EXPECT_TRUE(WaitUntil([&] { return CountPrimaries("node0") == 0; }));
    DelayLink("node0", {});
    const Duration start_time = simulation_.GetTime();
    EXPECT_TRUE(WaitUntil([&] { return ListSlowNodes().empty(); }, 5min));
    return (simulation_.GetTime() - start_time) / 1s;
  };
  EXPECT_NEAR(measure_hold_time(), 30, 3);
  simulation_.RunFor(20s);
  EXPECT_THAT(CountPrimaries("node0"), testing::AllOf(testing::Ge(1), testing::Le(5)));
  simulation_.RunFor(60s);
  EXPECT_NEAR(CountPrimaries("node0"), 12, 1);
  EXPECT_LE(GetClusterStatus().handover_count(), 26);  // 12 in each direction are necessary.
  EXPECT_NEAR(measure_hold_time(), 60, 3);
}

// K481.
TEST_F(SlowNodeTest, BalancerReturnsNoChunkToThePrimaryThatReleasedIt) {
  StartWithVolume(3, 3, 3);
  const std::string name = GetPrimary().name;
  ASSERT_TRUE(simulation_.RunUntilDone(volume_->Write(0, Buffer::CopyFrom("old"))).ok());
  simulation_.GetNetwork().SetFilter(
      [&](const NetworkPort& from, const NetworkPort&, const Message& message) {
        const bool is_lost = from.machine == name && MatchMessage(message, kConfirm);
        return is_lost ? FilterAction::kDrop : FilterAction::kDeliver;
      });
  ASSERT_TRUE(simulation_.RunUntilDone(volume_->Read({0, 3})).ok());
  simulation_.GetNetwork().SetFilter(nullptr);
  ASSERT_EQ(GetClusterStatus().failover_count(), 1);
  simulation_.RunFor(1min);
  EXPECT_EQ(CountPrimaries(name), 0);
  simulation_.RunFor(kUnusableMemberDuration);
  EXPECT_EQ(CountPrimaries(name), 1);
}

TEST_F(SlowNodeTest, NodeThatStaysSlowLosesItsReplicas) {
  options_.rebuild_delay = 2min;
  StartWithVolume(6, 3, kChunkCount);
  const uint64_t replica_count = DescribeNode("node0").replica_count();
  DelayLink("node0", kLinkDelay);
  simulation_.RunFor(2min);
  EXPECT_EQ(DescribeNode("node0").replica_count(), replica_count);
  EXPECT_TRUE(WaitUntil([&] { return DescribeNode("node0").replica_count() == 0; }));
  simulation_.RunFor(2min);
  EXPECT_EQ(DescribeNode("node0").replica_count(), 0);
  EXPECT_TRUE(EachChunkContains("old"));

  DelayLink("node0", {});
  nodes_[0].machine->CrashProcesses();
  StartNode(nodes_[0]);
  EXPECT_TRUE(WaitUntil([&] { return DescribeNode("node0").replica_count() > 0; }));
}

}  // namespace
}  // namespace cleat
