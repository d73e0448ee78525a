#include <gmock/gmock.h>

#include "unit/client/fake_cluster.h"

namespace cleat {
namespace {

class ProgressTest : public FakeClusterTest {
 protected:
  void SetUp() override { OpenVolume(); }

  bool IsPrimaryReported() const {
    return std::ranges::any_of(route_requests, [](const proto::GetRoutesRequest& request) {
      return !request.unanswered_chunks().empty();
    });
  }
};

TEST_F(ProgressTest, HeldWriteIsSentOnceAndReportedLate) {
  Task<Status> write = Write({0, 10});
  simulation.RunFor(kHeldWriteTimeout);
  EXPECT_FALSE(IsPrimaryReported());
  simulation.RunFor(1s);
  EXPECT_TRUE(IsPrimaryReported());
  ASSERT_EQ(writes.size(), 1);
  Answer(1);
  EXPECT_TRUE(write.TakeResult().ok());
}

TEST_F(ProgressTest, WriteThatIsAlwaysLostIsRepeatedAndReported) {
  on_write = [this](const ReceivedWrite&) { LoseWrites(); };
  const Task<Status> write = Write({0, 10});
  simulation.RunFor(kUnusableServerTimeout + 200ms);
  EXPECT_GE(writes.size(), 4);
  EXPECT_LE(writes.size(), 12);
  EXPECT_TRUE(IsPrimaryReported());
}

TEST_F(ProgressTest, OnlyRefusalsWithoutOverloadAreReported) {
  StatusCode code = StatusCode::kOverloaded;
  on_write = [&](const ReceivedWrite& write) { write.Answer(Status(code)); };
  const Task<Status> write = Write({0, 10});
  simulation.RunFor(20s);
  EXPECT_FALSE(IsPrimaryReported());
  code = StatusCode::kUnavailable;
  simulation.RunFor(kUnusableServerTimeout + 500ms);
  EXPECT_TRUE(IsPrimaryReported());
}

TEST_F(ProgressTest, WritesOnASlowLinkAreSentOnce) {
  simulation.GetNetwork().GetOptions().transfer_time_per_kib = 10ms;
  on_write = [](const ReceivedWrite& write) { write.Answer({}); };
  for (uint64_t index = 0; index < 3; ++index) std::ignore = Write({index * kMiB, 128 * kKiB});
  EXPECT_TRUE(simulation.RunUntilDone(Write({kChunkBytes, 128 * kKiB})).ok());
  EXPECT_GT(simulation.GetTime(), 2 * kUnusableServerTimeout);
  simulation.RunFor(10s);
  EXPECT_EQ(writes.size(), 4);
  EXPECT_FALSE(IsPrimaryReported());
}

TEST_F(ProgressTest, WriteThatBarelyAdvancesIsReportedAndContinues) {
  simulation.GetNetwork().GetOptions().transfer_time_per_kib = 40ms;
  on_write = [](const ReceivedWrite& write) { write.Answer({}); };
  for (uint64_t index = 0; index < 10; ++index) std::ignore = Write({index * kMiB, 32 * kKiB});
  Task<Status> write = Write({kChunkBytes, 32 * kKiB});
  simulation.RunFor(3s);
  EXPECT_FALSE(IsPrimaryReported());
  simulation.RunFor(2s);
  EXPECT_TRUE(IsPrimaryReported());
  EXPECT_TRUE(simulation.RunUntilDone(write).ok());
}

TEST_F(ProgressTest, CongestedPathIsReportedAsSuchAndOnlyAfterRepeatedFailures) {
  on_write = [](const ReceivedWrite& write) {
    constexpr Notification<Empty> kReceiveDelayed{18, kChunkservers};
    SendNotification(*write.responder.GetChannel(), kReceiveDelayed, {});
  };
  const Task<Status> write = Write({0, 4 * kMiB});
  for (int attempt_count = 1; attempt_count <= kMaxFailedAttempts; ++attempt_count) {
    simulation.RunFor(5s);
    EXPECT_FALSE(IsPrimaryReported());
    ASSERT_EQ(writes.size(), attempt_count);
    Answer(1, Status(StatusCode::kUnavailable));
  }
  simulation.RunFor(kResendDelay);
  EXPECT_TRUE(IsPrimaryReported());
  EXPECT_THAT(route_requests.back().congested_chunk_indexes(), testing::ElementsAre(0));
}

TEST_F(ProgressTest, ServerLearnsThatAReadHasTimedOut) {
  std::vector<Responder> responders;
  on_read = [&](const ReadRequest&, const Responder& responder) {
    responders.push_back(responder);
  };
  const Task<Result<Buffer>> abandoned = volume->Read({0, 10}, 100ms);
  const Task<Result<Buffer>> awaited = volume->Read({0, 10});
  simulation.RunFor(20s);
  ASSERT_EQ(responders.size(), 2);
  EXPECT_TRUE(responders[0].IsAbandoned());
  EXPECT_FALSE(responders[1].IsAbandoned());
  EXPECT_FALSE(IsPrimaryReported());
}

}  // namespace
}  // namespace cleat
