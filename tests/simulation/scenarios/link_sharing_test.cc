// Commits beside background transfers, on links that have one queue for all connections.

#include "simulation/scenarios/scenario_test.h"

namespace cleat {
namespace {

constexpr Duration kLinkTimePerKib = 8us;  // 1 Gbit/s.
constexpr size_t kCellCount = 8192;
constexpr size_t kCellsPerBulkRequest = 128;
constexpr Duration kVolumeTransferTime = kLinkTimePerKib * 4 * int64_t{kCellCount};

class LinkSharingTest : public ScenarioTest {
 protected:
  void SetUp() override {
    simulation.LimitCapacity({}, kLinkTimePerKib);
    simulation.GetNetwork().GetOptions().has_shared_link_queues = true;
    StartCluster({.store = {.log_bytes = 256 * kMiB}}, kCellCount + 1);
    writer = &OpenClient(AccessMode::kWriter);
  }

  Task<> WriteAllCells() {
    for (size_t cell = 0; cell < kCellCount; cell += 2 * kCellsPerBulkRequest) {
      const size_t middle = cell + kCellsPerBulkRequest;
      const Task<Status> first_write = writer->Write({cell, middle});
      EXPECT_TRUE(IsOk(co_await writer->Write({middle, middle + kCellsPerBulkRequest})));
      EXPECT_TRUE(IsOk(co_await first_write));
    }
  }

  // Sends serial commits until `is_done`, which must be within `timeout`. Returns their p90.
  Duration MeasureCommits(absl::FunctionRef<bool()> is_done, Duration timeout) {
    const Duration begin_time = simulation.GetTime();
    std::vector<Duration> latencies;
    while (!is_done() && simulation.GetTime() - begin_time < timeout) {
      const Duration start_time = simulation.GetTime();
      EXPECT_TRUE(IsOk(cluster->RunTask(writer->Write({kCellCount, kCellCount + 1}))));
      latencies.push_back(simulation.GetTime() - start_time);
      simulation.RunFor(5ms);
    }
    EXPECT_TRUE(is_done());
    std::ranges::sort(latencies);
    const Duration p90 = latencies.at(latencies.size() * 9 / 10);
    RecordProperty("p90_us", fmt::to_string(p90 / 1us));
    RecordProperty("duration_ms", fmt::to_string((simulation.GetTime() - begin_time) / 1ms));
    return p90;
  }

  RecordedClient* writer = nullptr;
};

// The primary sends each byte twice, and must get half of its link.
TEST_F(LinkSharingTest, BulkWritesLeaveCommitsTheirLatency) {
  const Task<> writes = WriteAllCells();
  EXPECT_LT(MeasureCommits([&] { return writes.IsDone(); }, 4 * kVolumeTransferTime), 3ms);
}

TEST_F(LinkSharingTest, RebuildLeavesCommitsTheirLatency) {
  simulation.RunUntilDone(WriteAllCells());
  Node& node = *FindBackups()[0];
  node.machine.LosePower();
  node.ReplaceDisk();
  cluster->StartNode(node);
  ASSERT_TRUE(cluster->RunUntil([&] { return node.is_ready; }, 30s));
  const Task<Status> health = GetAdministrator().WaitUntilHealthy(60s);
  EXPECT_LT(MeasureCommits([&] { return health.IsDone(); }, 2 * kVolumeTransferTime + 500ms), 2ms);
  CheckContents();
}

}  // namespace
}  // namespace cleat
