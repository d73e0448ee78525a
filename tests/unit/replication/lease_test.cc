#include "replication/lease.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "replication/peer_support.h"

namespace cleat {
namespace {

constexpr Instant At(Duration time) { return Instant(time); }

TEST(ClockRateMonitorTest, DelaysAloneGiveNoVerdict) {
  ClockRateMonitor monitor;
  monitor.AddSample({At(0s), At(1400ms), At(100s)});
  monitor.AddSample({At(2s), At(3400ms), At(103400ms)});
  EXPECT_FALSE(monitor.IsRateWrong());
}

TEST(ClockRateMonitorTest, DetectsBothDirectionsAndRecovers) {
  for (const Duration elapsed : {Duration(3600ms), Duration(4400ms)}) {
    ClockRateMonitor monitor;
    monitor.AddSample({At(0s), At(1ms), At(100s)});
    monitor.AddSample({At(elapsed), At(elapsed + 1ms), At(104s)});
    EXPECT_TRUE(monitor.IsRateWrong());
    monitor.AddSample({At(elapsed + 4s), At(elapsed + 4001ms), At(108s)});
    EXPECT_FALSE(monitor.IsRateWrong());
  }
}

class PeerSupportTest : public testing::Test {
 protected:
  void ExchangePings(Instant now, uint64_t holder_version = 1) {
    for (int round = 0; round < 2; ++round) {
      supporter_.HandlePing(holder_.MakePing(now, holder_version), now);
      holder_.HandlePing(supporter_.MakePing(now, 1), now);
    }
  }

  PeerSupport holder_{At(0s), /*own_boot_count=*/1};
  PeerSupport supporter_{At(0s), /*own_boot_count=*/1};
};

TEST_F(PeerSupportTest, NewProcessNeitherSupportsNorWithdrawsAtOnce) {
  ExchangePings(At(0s));
  EXPECT_EQ(holder_.GetSupportExpiry(), Instant::min());
  EXPECT_FALSE(supporter_.DetectExpiry(At(499ms)));
  EXPECT_TRUE(supporter_.DetectExpiry(At(500ms)));
}

TEST_F(PeerSupportTest, FirstPingTimeoutEndsWithTheFirstPing) {
  supporter_ = PeerSupport(At(0s), /*own_boot_count=*/1, /*first_ping_timeout=*/2s);
  supporter_.SkipStall(100ms, At(200ms));
  EXPECT_FALSE(supporter_.DetectExpiry(At(1s)));
  ExchangePings(At(1s));
  EXPECT_FALSE(supporter_.DetectExpiry(At(1499ms)));
  EXPECT_TRUE(supporter_.DetectExpiry(At(1500ms)));
}

TEST_F(PeerSupportTest, WithdrawalBindsUntilTheHolderHasTheReleasedVersion) {
  ASSERT_TRUE(supporter_.DetectExpiry(At(1s)));
  ExchangePings(At(2s));
  supporter_.Release(7);
  ExchangePings(At(2s), 6);
  EXPECT_EQ(holder_.GetSupportExpiry(), Instant::min());
  ExchangePings(At(2s), 7);
  EXPECT_EQ(holder_.GetSupportExpiry(), At(2450ms));
}

TEST_F(PeerSupportTest, SupportForAnEarlierProcessIsIgnored) {
  supporter_.Release(0);
  ExchangePings(At(0s));
  PeerSupport restarted(At(0s), /*own_boot_count=*/2);
  restarted.HandlePing(supporter_.MakePing(At(0s), 1), At(1ms));
  EXPECT_EQ(restarted.GetSupportExpiry(), Instant::min());
}

// The holder's clock is 5% slow and the supporter's 5% fast, and pings are lost and reordered.
TEST_F(PeerSupportTest, NoSupportRemainsWhileThePeerIsReportedUnheard) {
  std::mt19937 random(1);
  std::array<std::deque<SupportPing>, 2> in_flight;
  int supported_count = 0;
  int unreachable_count = 0;
  for (Duration time{}; time < 600s; time += 1ms) {
    const std::array<Instant, 2> now = {At(time * 95 / 100), At(time * 105 / 100)};
    const std::array<PeerSupport*, 2> sides = {&holder_, &supporter_};
    for (size_t side = 0; side < 2; ++side) {
      std::deque<SupportPing>& inbound = in_flight[side];
      if (random() % 100 == 0) in_flight[1 - side].push_back(sides[side]->MakePing(now[side], 1));
      if (!inbound.empty() && random() % 50 == 0) {
        std::swap(inbound.front(), inbound[random() % inbound.size()]);
        if (random() % 3 != 0) sides[side]->HandlePing(inbound.front(), now[side]);
        inbound.pop_front();
      }
    }
    if (random() % 20 == 0) supporter_.Release(0);
    supporter_.DetectExpiry(now[1]);
    const bool is_supported = now[0] < holder_.GetSupportExpiry();
    ASSERT_FALSE(is_supported && !supporter_.IsReachable()) << time / 1ms;
    supported_count += is_supported ? 1 : 0;
    unreachable_count += supporter_.IsReachable() ? 0 : 1;
  }
  EXPECT_GT(supported_count, 10'000);
  EXPECT_GT(unreachable_count, 10'000);
}

}  // namespace
}  // namespace cleat
