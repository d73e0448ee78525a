#include "chunkserver/shard/volume_window.h"

#include <gtest/gtest.h>

#include "support/simulation.h"

namespace cleat {
namespace {

constexpr uint64_t kPageBytes = 16 * kKiB;
constexpr Duration kServiceTime = 1ms;

class VolumeWindowTest : public testing::Test {
 protected:
  Task<> RepeatWindowRequest(uint64_t payload_bytes) {
    for (;;) {
      window.ReportClientBacklog(client_backlog_bytes, clock.Now());
      VolumeWindow::Permit permit = window.TryAcquire({payload_bytes}, clock.Now());
      if (!permit) permit = co_await window.Acquire({payload_bytes});
      co_await Sleep(clock, kServiceTime);
      window.ReportContention(contention, clock.Now());
      ++completed_count;
    }
  }

  void StartLoad(size_t depth, uint64_t payload_bytes) {
    while (loops.size() < depth) loops.push_back(RepeatWindowRequest(payload_bytes));
  }

  // Returns the mean number of requests in flight, once the window has had time to adjust.
  double MeasureConcurrency() {
    simulation.RunFor(2s);
    completed_count = 0;
    simulation.RunFor(200 * kServiceTime);
    return completed_count / 200;
  }

  Simulation simulation;
  Clock& clock = simulation.AddMachine("node").StartProcess().GetRuntime().clock;
  ContentionMonitor neighbors;
  VolumeWindow window{clock, neighbors};
  Contention contention = Contention::kNone;
  uint64_t client_backlog_bytes = 0;
  double completed_count = 0;
  std::vector<Task<>> loops;
};

TEST_F(VolumeWindowTest, FloodIsSlowedOnlyDuringContention) {
  StartLoad(32, kPageBytes);
  EXPECT_NEAR(MeasureConcurrency(), 32, 2);
  contention = Contention::kNeighbor;
  EXPECT_NEAR(MeasureConcurrency(), 8, 0.5);
  contention = Contention::kBusyNeighbor;
  EXPECT_NEAR(MeasureConcurrency(), 1, 0.1);
  contention = Contention::kLogSpace;
  EXPECT_NEAR(MeasureConcurrency(), 0.1, 0.01);
  contention = Contention::kNone;
  EXPECT_NEAR(MeasureConcurrency(), 32, 2);
}

TEST_F(VolumeWindowTest, FloodGetsTheRateOfItsBusiestNeighbor) {
  contention = Contention::kBusyNeighbor;
  for (int index = 0; index < 400; ++index) neighbors.RecordRequest({2}, kPageBytes, clock.Now());
  neighbors.DetectNeighbors({1}, clock.Now() + 100ms);
  StartLoad(32, kPageBytes);
  EXPECT_NEAR(MeasureConcurrency(), 4, 0.4);
}

TEST_F(VolumeWindowTest, RepeatedReportsDoNotProlongAPause) {
  StartLoad(32, kPageBytes);
  for (int report = 0; report < 1000; ++report) {
    if (report == 500) completed_count = 0;
    window.ReportContention(Contention::kLogSpace, clock.Now());
    simulation.RunFor(1ms);
  }
  EXPECT_NEAR(completed_count, 50, 5);
}

TEST_F(VolumeWindowTest, ShallowQueueIsNeverSlowed) {
  StartLoad(3, kPageBytes);
  for (const Contention report : {Contention::kBusyNeighbor, Contention::kLogSpace}) {
    contention = report;
    EXPECT_NEAR(MeasureConcurrency(), 3, 0.3);
  }
}

TEST_F(VolumeWindowTest, BacklogInTheClientMakesAFlood) {
  contention = Contention::kBusyNeighbor;
  client_backlog_bytes = kMiB;
  StartLoad(3, kPageBytes);
  EXPECT_NEAR(MeasureConcurrency(), 1, 0.1);
}

TEST_F(VolumeWindowTest, BurstIsNotSlowedAndAFloodGetsAnotherAfterItsLifetime) {
  contention = Contention::kBusyNeighbor;
  StartLoad(32, kPageBytes);
  simulation.RunFor(30 * kServiceTime);
  EXPECT_NEAR(completed_count / 30, 32, 2);
  simulation.RunFor(29500ms);
  completed_count = 0;
  simulation.RunFor(1s);
  EXPECT_NEAR(completed_count, 2000, 100);
}

TEST_F(VolumeWindowTest, LargeRequestsArePacedByTheirSize) {
  contention = Contention::kBusyNeighbor;
  StartLoad(4, 8 * kMiB);
  simulation.RunFor(1s);
  completed_count = 0;
  simulation.RunFor(10s);
  EXPECT_NEAR(completed_count, 40, 2);
}

TEST_F(VolumeWindowTest, OtherQueuesPassWaitingBulkWrites) {
  const VolumeWindow::Permit first = window.TryAcquire({32 * kMiB}, clock.Now());
  const Task<VolumeWindow::Permit> second = window.Acquire({kMiB});
  EXPECT_TRUE(first && !second.IsDone());
  EXPECT_TRUE(window.TryAcquire({kPageBytes}, clock.Now()));
  EXPECT_TRUE(window.TryAcquire({.payload_bytes = kMiB, .is_read = true}, clock.Now()));
}

TEST_F(VolumeWindowTest, StalledAndCancelledRequestsBlockNoLaterOne) {
  VolumeWindow::Permit stalled = window.TryAcquire({32 * kMiB}, clock.Now());
  std::ignore = window.Acquire({32 * kMiB});
  const Task<VolumeWindow::Permit> last = window.Acquire({32 * kMiB});
  simulation.RunFor(90ms);
  EXPECT_FALSE(last.IsDone());
  simulation.RunFor(20ms);
  EXPECT_TRUE(last.IsDone());
  stalled.reset();
  EXPECT_FALSE(window.TryAcquire({kMiB}, clock.Now()));
}

}  // namespace
}  // namespace cleat
