#include "chunkserver/shard/volume_limiter.h"

#include <gtest/gtest.h>

namespace cleat {
namespace {

// K751. A modified reader shares a volume of 1,000 IOPS with its writer.
class VolumeLimiterTest : public testing::Test {
 protected:
  static constexpr uint64_t kWriterId = 1;
  static constexpr uint64_t kReaderId = 2;
  static constexpr VolumeLimits kLimits{.iops = 1000, .bytes_per_second = kMiB};

  VolumeLimiterTest() { limiter.SetLimits(kLimits); }

  Duration Charge(uint64_t credential_id, Duration cost) {
    return limiter.ChargeSharedBuckets(credential_id, 0, {{}, {cost, cost}, kLimits}, now).delay;
  }

  VolumeLimiter limiter;
  Instant now{1h};
};

TEST_F(VolumeLimiterTest, ChargesOfOneCredentialLeaveAnotherItsShare) {
  const Instant start_time = now;
  for (int round = 0; round < 100; ++round) {
    for (const Duration cost : {Duration::max(), Duration::min(), Duration(1s), Duration(10ms)}) {
      for (int count = 0; count < 100; ++count) Charge(kReaderId, cost);
    }
    now += Charge(kWriterId, 10ms);
  }
  EXPECT_LE(now - start_time, FairLimitBuckets::kMinShareDivisor * 1s);
  now += 10s;
  EXPECT_EQ(Charge(kWriterId, 50ms), 0ns) << "the debt outlasts the reader";
}

TEST_F(VolumeLimiterTest, RequestsOfOneCredentialLeaveAnotherItsShare) {
  int write_count = 0;
  for (int step = 0; step < 10'000; ++step, now += 1ms) {
    std::ignore = limiter.AdmitRequest(kReaderId, kMaxRequestBytes, now);
    while (limiter.AdmitRequest(kReaderId, 1, now).ok()) {
    }
    write_count += limiter.AdmitRequest(kWriterId, 4 * kKiB, now).ok() ? 1 : 0;
  }
  EXPECT_GE(write_count, 10 * 256 / FairLimitBuckets::kMinShareDivisor);
}

TEST_F(VolumeLimiterTest, MinimumSharesDoNotExceedTheLimit) {
  int request_count = 0;
  for (int step = 0; step < 10'000; ++step, now += 1ms) {
    for (uint64_t credential_id = 1; credential_id <= 50; ++credential_id) {
      request_count += limiter.AdmitRequest(credential_id, 1, now).ok() ? 1 : 0;
    }
  }
  EXPECT_NEAR(request_count, 11'000, 500);
}

}  // namespace
}  // namespace cleat
