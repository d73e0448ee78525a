#include "scheduling/preemption_allowance.h"

#include <gtest/gtest.h>

namespace cleat {
namespace {

void RecordDelays(PreemptionAllowance& allowance, Duration delay) {
  for (int count = 0; count < 200; ++count) allowance.RecordDelay(delay);
}

TEST(PreemptionAllowanceTest, IgnoresWakeUpsAndOnePause) {
  PreemptionAllowance allowance;
  RecordDelays(allowance, 100us);
  allowance.RecordDelay(1s);
  EXPECT_EQ(allowance.GetCost(), 0);
}

TEST(PreemptionAllowanceTest, IsBoundedAndEndsWithTheShortage) {
  PreemptionAllowance allowance;
  RecordDelays(allowance, 4ms);
  EXPECT_EQ(allowance.GetCost(), 128 * kPageCost);
  RecordDelays(allowance, 100us);
  EXPECT_EQ(allowance.GetCost(), 0);
}

}  // namespace
}  // namespace cleat
