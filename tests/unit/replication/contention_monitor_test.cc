#include "replication/contention_monitor.h"

#include <gtest/gtest.h>

namespace cleat {
namespace {

constexpr VolumeId kFlood{1};
constexpr VolumeId kNeighbor{2};

class ContentionMonitorTest : public testing::Test {
 protected:
  void SendRequests(VolumeId volume, Duration interval, Duration duration) {
    for (const Instant end = now + duration; now < end; now += interval) {
      monitor.RecordRequest(volume, 16 * kKiB, now);
    }
  }

  Instant now;
  ContentionMonitor monitor;
};

TEST_F(ContentionMonitorTest, VolumeIsNotItsOwnNeighbor) {
  SendRequests(kFlood, 1ms, 300ms);
  EXPECT_EQ(monitor.DetectNeighbors(kFlood, now), Contention::kNone);
}

TEST_F(ContentionMonitorTest, NeighborCountsFromItsFirstRequestUntilItIsIdle) {
  monitor.RecordRequest(kNeighbor, 0, now);
  EXPECT_EQ(monitor.DetectNeighbors(kFlood, now), Contention::kNeighbor);
  SendRequests(kNeighbor, 20ms, 300ms);
  EXPECT_EQ(monitor.DetectNeighbors(kFlood, now), Contention::kNeighbor);
  SendRequests(kNeighbor, 1ms, 300ms);
  EXPECT_EQ(monitor.DetectNeighbors(kFlood, now), Contention::kBusyNeighbor);
  EXPECT_EQ(monitor.GetMaxNeighborRate(), 1000 * GetRequestCost(16 * kKiB));
  EXPECT_EQ(monitor.DetectNeighbors(kFlood, now + 200ms), Contention::kNone);
}

}  // namespace
}  // namespace cleat
