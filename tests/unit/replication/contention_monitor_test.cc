#include "replication/contention_monitor.h"

#include <gtest/gtest.h>

#include <vector>

namespace cleat {
namespace {

class ContentionMonitorTest : public testing::Test {
 protected:
  // Each millisecond, volume N + 1 appends `request_counts[N]` records that take `latency`.
  void RunAppends(const std::vector<int>& request_counts, Duration latency,
                  Duration duration = 300ms, uint64_t payload_bytes = 4 * kKiB) {
    for (const Instant end = now + duration; now < end; now += 1ms) {
      for (size_t index = 0; index < request_counts.size(); ++index) {
        for (int count = 0; count < request_counts[index]; ++count) {
          monitor.RecordRequest({index + 1}, payload_bytes, index < backlog_count, now);
          monitor.RecordAppend(payload_bytes, latency, now);
        }
      }
    }
  }

  size_t backlog_count = 1;  // The first volumes have a backlog.
  Instant now;
  ContentionMonitor monitor;
};

TEST_F(ContentionMonitorTest, BlamesOnlyTheDominantVolumeAndOnlyDuringDelays) {
  RunAppends({20, 1}, 60us);
  EXPECT_FALSE(monitor.IsDelayingOthers({1}));
  RunAppends({20, 1}, 500us);
  EXPECT_TRUE(monitor.IsDelayingOthers({1}));
  EXPECT_FALSE(monitor.IsDelayingOthers({2}));
  RunAppends({20, 1}, 60us);
  EXPECT_FALSE(monitor.IsDelayingOthers({1}));
}

TEST_F(ContentionMonitorTest, BlamesNoVolumeThatIsAloneOrAmongEquals) {
  RunAppends({20}, 60us);
  RunAppends({20}, 500us);
  EXPECT_FALSE(monitor.IsDelayingOthers({1}));
  RunAppends({20, 10, 15}, 500us);
  EXPECT_FALSE(monitor.IsDelayingOthers({1}));
  backlog_count = 2;
  RunAppends({20, 1}, 500us);
  EXPECT_FALSE(monitor.IsDelayingOthers({1}));
}

TEST_F(ContentionMonitorTest, BlamesNoOrdinaryLoadAndNoLesserVolume) {
  RunAppends({5, 1}, 60us);
  RunAppends({5, 1}, 500us);
  EXPECT_FALSE(monitor.IsDelayingOthers({1}));
  EXPECT_FALSE(monitor.IsHeavy({1}));
  RunAppends({50, 20, 1, 1, 1, 1}, 500us);
  EXPECT_TRUE(monitor.IsHeavy({2}));
  EXPECT_TRUE(monitor.IsDelayingOthers({1}));
  EXPECT_FALSE(monitor.IsDelayingOthers({2}));
}

TEST_F(ContentionMonitorTest, ConstantlySlowDiskIsNoDelay) {
  RunAppends({20, 1}, 60us);
  RunAppends({20, 1}, 5ms, 21s);
  EXPECT_FALSE(monitor.IsDelayingOthers({1}));
}

TEST_F(ContentionMonitorTest, LatencyOfLargeAppendsIsNoDelay) {
  RunAppends({20, 1}, 60us);
  RunAppends({20, 1}, 5ms, 300ms, kMiB);
  EXPECT_FALSE(monitor.IsDelayingOthers({1}));
}

}  // namespace
}  // namespace cleat
