#include "io/polling_policy.h"

#include <gtest/gtest.h>

namespace cleat {
namespace {

constexpr Instant kPollingStart = Instant(1h);
constexpr Instant kNoTimer = Instant::max();

// Starts a wait at `now`, and returns whether it spins after `delay`.
bool SpinsAfter(PollingPolicy& policy, Instant now, Duration delay = {}) {
  policy.StartWait(now);
  return policy.ShouldSpin(now + delay, kNoTimer);
}

// Alternates between work and waits for 200 ms, and returns the time at the end.
Instant RunLoad(PollingPolicy& policy, Instant now, Duration work_time, Duration idle_time) {
  for (const Instant end = now + 200ms; now < end;) {
    policy.StartWait(now += work_time);
    policy.FinishWait(now += idle_time);
  }
  return now;
}

TEST(PollingPolicyTest, SpinsUnderLoadOrForANearTimer) {
  PollingPolicy policy(100ms);
  EXPECT_FALSE(SpinsAfter(policy, kPollingStart));
  EXPECT_TRUE(policy.ShouldSpin(kPollingStart, kPollingStart + 50us));
  Instant now = RunLoad(policy, kPollingStart, 10us, 500us);
  EXPECT_TRUE(SpinsAfter(policy, now, 500us));
  now = RunLoad(policy, now, 10us, 2ms);
  EXPECT_FALSE(SpinsAfter(policy, now));
}

TEST(PollingPolicyTest, SpinsForThePollTimeAfterADataTransfer) {
  PollingPolicy policy(100ms);
  policy.RecordDataTransfers(kPollingStart);
  EXPECT_TRUE(SpinsAfter(policy, kPollingStart + 30ms, 69ms));
  EXPECT_FALSE(SpinsAfter(policy, kPollingStart + 30ms, 70ms));
}

TEST(PollingPolicyTest, RarePreemptionDoesNotSuspendPolling) {
  PollingPolicy policy(1min);
  policy.RecordDataTransfers(kPollingStart);
  for (Instant now = kPollingStart; now < kPollingStart + 10s; now += 100ms) {
    policy.RecordPreemption(now, 4ms);
    ASSERT_TRUE(SpinsAfter(policy, now));
  }
}

TEST(PollingPolicyTest, LoopBesideCpuBoundThreadLosesLittleTimeAndRecovers) {
  PollingPolicy policy(1h);
  policy.RecordDataTransfers(kPollingStart);
  Duration lost_time{};
  Instant now = kPollingStart;
  for (; now < kPollingStart + 1min; now += 4ms) {
    if (!SpinsAfter(policy, now)) continue;
    policy.RecordPreemption(now + 4ms, 4ms);
    lost_time += 4ms;
  }
  EXPECT_LT(lost_time, 200ms);
  EXPECT_TRUE(SpinsAfter(policy, now + 3s));
}

class PollingGroupTest : public testing::Test {
 protected:
  std::shared_ptr<PollingGroup> group_ = std::make_shared<PollingGroup>();
  PollingPolicy first_{1min, group_};
  PollingPolicy second_{1min, group_};
};

TEST_F(PollingGroupTest, OnlyTheMemberThatHadWorkLastSpins) {
  const Instant now = RunLoad(first_, kPollingStart, 20us, 300us);
  RunLoad(second_, kPollingStart, 20us, 300us);
  EXPECT_TRUE(SpinsAfter(first_, now));
  EXPECT_TRUE(SpinsAfter(second_, now));
  EXPECT_FALSE(first_.ShouldSpin(now, kNoTimer));
  first_.FinishWait(now);
  EXPECT_FALSE(second_.ShouldSpin(now, kNoTimer));
}

TEST_F(PollingGroupTest, MemberWithoutDataTransfersEndsNoTurn) {
  const Instant now = RunLoad(first_, kPollingStart, 20us, 300us);
  EXPECT_FALSE(SpinsAfter(second_, RunLoad(second_, kPollingStart, 20us, 50ms)));
  EXPECT_TRUE(first_.ShouldSpin(now, kNoTimer));
}

TEST_F(PollingGroupTest, AllMembersSpinWhileTheirTotalRateIsHigh) {
  Instant now = kPollingStart;
  // Returns whether both spin after each had a data transfer in every `interval` for a second.
  const auto run_transfers = [&](Duration interval) {
    for (const Instant end = now + 1s; now < end; now += interval) {
      for (PollingPolicy* policy : {&first_, &second_}) {
        policy->RecordDataTransfers(now);
        policy->StartWait(now);
      }
    }
    return first_.ShouldSpin(now, kNoTimer) && second_.ShouldSpin(now, kNoTimer);
  };
  EXPECT_FALSE(run_transfers(400us));
  EXPECT_TRUE(run_transfers(200us));
  EXPECT_FALSE(run_transfers(400us));
}

}  // namespace
}  // namespace cleat
