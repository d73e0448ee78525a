#include "io/net/offload_policy.h"

#include <gtest/gtest.h>

#include "base/tuning.h"

namespace cleat {
namespace {

constexpr int kSettlingPeriodCount = 5 * kReturnPeriodCount;

// Returns the last connection that the policy selected to move.
std::optional<size_t> AddSamples(ThreadBalancer& policy, const ThreadBalancer::Sample& sample,
                                 int period_count = kSettlingPeriodCount) {
  std::optional<size_t> moved_index;
  for (int period = 0; period < period_count; ++period) {
    if (const std::optional<size_t> index = policy.AddSample(sample)) moved_index = index;
  }
  return moved_index;
}

void AddSamples(SaturationDetector& detector, const SaturationDetector::Sample& sample,
                int period_count = kSettlingPeriodCount) {
  for (int period = 0; period < period_count; ++period) detector.AddSample(sample);
}

TEST(OffloadPolicyTest, ModerateLoadWithShortBurstsIsNotSaturation) {
  SaturationDetector detector;
  for (int burst = 0; burst < 10; ++burst) {
    AddSamples(detector, {.home_utilization = 0.5}, 10);
    AddSamples(detector, {.home_utilization = 1}, 3);
    EXPECT_FALSE(detector.IsSaturated());
  }
  AddSamples(detector, {.home_utilization = 1}, 10);
  EXPECT_TRUE(detector.IsSaturated());
}

TEST(OffloadPolicyTest, OnlyALoopThatStaysBusyWithoutItsConnectionsIsOverloaded) {
  SaturationDetector detector;
  AddSamples(detector, {.home_utilization = 0.55});
  EXPECT_FALSE(detector.IsOverloaded());
  AddSamples(detector, {.home_utilization = 1});
  AddSamples(detector, {.home_utilization = 0.55, .offloaded_utilization = 0.6});
  EXPECT_TRUE(detector.IsOverloaded());
  AddSamples(detector, {.home_utilization = 0.3, .offloaded_utilization = 0.6});
  EXPECT_FALSE(detector.IsOverloaded());
}

TEST(OffloadPolicyTest, SaturationLastsUntilTheHomeLoopCouldServeTheSmallFrames) {
  SaturationDetector detector;
  AddSamples(detector, {.home_utilization = 1});
  AddSamples(detector, {.home_utilization = 0.4, .offloaded_utilization = 0.6});
  EXPECT_TRUE(detector.IsSaturated());
  AddSamples(detector, {.home_utilization = 0.4, .offloaded_utilization = 0.1});
  EXPECT_FALSE(detector.IsSaturated());
}

TEST(OffloadPolicyTest, CheapHandOffLowersTheThresholds) {
  SaturationDetector detector;
  AddSamples(detector, {0.7, 0, /*is_hand_off_cheap=*/false});
  EXPECT_FALSE(detector.IsSaturated());
  AddSamples(detector, {0.7, 0, true});
  AddSamples(detector, {0.3, 0.3, true});
  EXPECT_TRUE(detector.IsSaturated());
  AddSamples(detector, {0.2, 0.1, true});
  EXPECT_FALSE(detector.IsSaturated());
}

TEST(OffloadPolicyTest, ThreadCountFollowsTheLoad) {
  ThreadBalancer policy(3);
  for (const auto& [utilization, expected_count] :
       {std::pair(0.3, 1), {1.0, 2}, {3.0, 3}, {1.2, 3}, {0.7, 2}, {0.0, 1}}) {
    AddSamples(policy, {.network_utilization = utilization});
    EXPECT_EQ(policy.GetActiveThreadCount(), expected_count) << utilization;
  }
  EXPECT_EQ(AddSamples(policy, {0, {{0, 5}, {2, 0}, {2, 5}}}, 1), 2);
}

TEST(OffloadPolicyTest, NewConnectionsAreSpreadOverTheActiveThreads) {
  ThreadBalancer policy(3);
  AddSamples(policy, {1, {{.thread_index = 0, .cost = 10}}});
  EXPECT_EQ(policy.AssignThread(), 1);
  EXPECT_EQ(policy.AssignThread(), 0);
}

TEST(OffloadPolicyTest, OnlyAMoveThatRelievesTheBusiestThreadIsMade) {
  ThreadBalancer policy(2);
  AddSamples(policy, {.network_utilization = 2});
  EXPECT_EQ(AddSamples(policy, {2, {{0, 100}, {1, 10}}}), std::nullopt);
  EXPECT_EQ(AddSamples(policy, {2, {{0, 50}, {0, 50}, {1, 90}}}), std::nullopt);
  EXPECT_EQ(AddSamples(policy, {2, {{0, 5}, {0, 40}, {0, 70}, {1, 30}}}), 1);
}

}  // namespace
}  // namespace cleat
