#include <gtest/gtest.h>

#include <map>
#include <vector>

#include "scheduling/congestion_window.h"
#include "scheduling/priority_budget.h"

namespace cleat {
namespace {

constexpr uint64_t kPageBytes = 16 * kKiB;

TEST(PriorityBudgetTest, HoldsSixteenPagesOfEachDirection) {
  PriorityBudget budget;
  std::vector<PriorityBudget::Ticket> tickets;
  for (const bool is_read : {false, true}) {
    for (int count = 0; count < 16; ++count) {
      EXPECT_TRUE(tickets.emplace_back(budget.AddRequest({kPageBytes, is_read})).is_foreground);
    }
    EXPECT_FALSE(budget.AddRequest({1, is_read}).is_foreground);
  }
  tickets.front() = {};
  EXPECT_TRUE(budget.AddRequest({kPageBytes}).is_foreground);
  EXPECT_FALSE(budget.AddRequest({kPageBytes, /*is_read=*/true}).is_foreground);
}

TEST(PriorityBudgetTest, BacklogCountsUntilItHasDrained) {
  PriorityBudget budget;
  std::vector<PriorityBudget::Ticket> tickets;
  while (tickets.size() < 100) tickets.push_back(budget.AddRequest({kPageBytes}));
  tickets.erase(tickets.begin(), tickets.end() - 16);
  EXPECT_FALSE(budget.AddRequest({kPageBytes}).is_foreground);
  tickets.pop_back();
  EXPECT_TRUE(budget.AddRequest({kPageBytes}).is_foreground);
}

TEST(PriorityBudgetTest, BulkRequestIsNeverForegroundWorkAndDoesNotCount) {
  PriorityBudget budget;
  const PriorityBudget::Ticket bulk = budget.AddRequest({kMaxRequestBytes});
  EXPECT_FALSE(bulk.is_foreground);
  EXPECT_TRUE(budget.AddRequest({kMaxSmallPayloadBytes}).is_foreground);
}

// Flows with unlimited backlogs of pages, through one queue and then a fixed delay.
class BottleneckTest : public testing::Test {
 protected:
  struct Measurement {
    std::vector<double> rates;  // In pages per second.
    Duration max_latency{};
  };

  Measurement RunFor(Duration duration) {
    Measurement measurement{std::vector<double>(windows.size())};
    for (const Instant end_time = now + duration; now < end_time;) {
      for (size_t index = 0; index < windows.size(); ++index) {
        for (; windows[index].HasRoom(); windows[index].AddRequest(GetCost(kPageBytes))) {
          idle_time = std::max(idle_time, now) + service_time;
          answers.emplace(idle_time + delay, std::pair(index, now));
        }
      }
      const auto answer = answers.extract(answers.begin());
      const auto [index, send_time] = answer.mapped();
      now = answer.key();
      windows[index].RecordAnswer(GetCost(kPageBytes), now - send_time, target_latency);
      windows[index].RemoveRequest(GetCost(kPageBytes));
      measurement.rates[index] += 1s / std::chrono::duration<double>(duration);
      measurement.max_latency = std::max(measurement.max_latency, now - send_time);
    }
    return measurement;
  }

  Duration service_time = 250us;
  Duration delay = 1ms;
  Duration target_latency = 50ms;
  std::vector<CongestionWindow> windows{1};
  Instant now;
  Instant idle_time;
  std::multimap<Instant, std::pair<size_t, Instant>> answers;  // Each flow's index and send time.
};

TEST_F(BottleneckTest, WindowFillsThePathAndKeepsTheQueueNearItsTarget) {
  RunFor(1s);
  const Measurement measurement = RunFor(5s);
  EXPECT_NEAR(measurement.rates[0], 4000, 10);
  EXPECT_LT(measurement.max_latency, 60ms);
}

TEST_F(BottleneckTest, SlowerDiskCostsLatencyAndNotThroughput) {
  RunFor(1s);
  delay = 200ms;
  target_latency += 2 * delay;
  RunFor(1s);
  EXPECT_NEAR(RunFor(5s).rates[0], 4000, 40);
}

TEST_F(BottleneckTest, StallHasNoLastingEffect) {
  delay = 20ms;
  RunFor(1s);
  idle_time += 3s;
  RunFor(3200ms);
  EXPECT_NEAR(RunFor(1s).rates[0], 4000, 40);
}

TEST_F(BottleneckTest, LateFlowConvergesOnAnEqualRate) {
  RunFor(1s);
  windows.resize(2);
  RunFor(10s);
  const Measurement measurement = RunFor(2s);
  EXPECT_NEAR(measurement.rates[1] / measurement.rates[0], 1, 0.2);
}

}  // namespace
}  // namespace cleat
