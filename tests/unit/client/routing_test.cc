#include <gmock/gmock.h>

#include "base/crc32c.h"
#include "rpc/revocation_exchange.h"
#include "rpc/routing_methods.h"
#include "unit/client/fake_cluster.h"

namespace cleat {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// All durations are simulated time.
class RoutingTest : public FakeClusterTest {
 protected:
  void SetUp() override { OpenVolume(); }

  void AcceptWritesAtPrimary() {
    on_write = [this](const ReceivedWrite& write) {
      const bool is_primary = write.server_index == primary_index;
      write.Answer(is_primary ? Status() : Status(StatusCode::kNotPrimary));
    };
  }

  Duration MeasureUntilSuccess(Task<Status> task) {
    const Duration start_time = simulation.GetTime();
    EXPECT_TRUE(simulation.RunUntilDone(task).ok());
    return simulation.GetTime() - start_time;
  }
};

TEST_F(RoutingTest, WriterFencesEveryChunkBeforeOpenCompletes) {
  size_bytes = kMaxVolumeBytes;
  std::set<uint64_t> fenced_chunks;
  int refusal_count = 0;
  on_fence = [&](const FenceRequest& request) {
    EXPECT_EQ(request.writer_epoch, 2);
    if (request.chunk.index == 4095 && ++refusal_count < 4) return Status(StatusCode::kUnavailable);
    fenced_chunks.insert(request.chunk.index);
    return Status();
  };
  OpenVolume();
  EXPECT_EQ(fenced_chunks.size(), 4096);
}

TEST_F(RoutingTest, OpenFailsIfOneChunkCannotBeFenced) {
  on_fence = [](const FenceRequest& request) {
    return request.chunk.index == 1 ? Status(StatusCode::kUnavailable, "recovering") : Status();
  };
  const auto opened = simulation.RunUntilDone(client->OpenVolume("v", AccessMode::kWriter, 1s));
  EXPECT_EQ(opened.status().code(), StatusCode::kTimeout);
  EXPECT_THAT(std::string(opened.status().message()),
              HasSubstr("chunk 1: primary server0:1: recov"));
}

TEST_F(RoutingTest, FollowsPlannedHandoverAtOnce) {
  AcceptWritesAtPrimary();
  ChangePrimary(1);
  EXPECT_LT(MeasureUntilSuccess(Write({kChunkBytes, 10})), 2ms);
  ASSERT_EQ(route_requests.size(), 1);
  EXPECT_THAT(route_requests[0].chunk_indexes(), ElementsAre(1));
}

TEST_F(RoutingTest, ResendsInIssueOrderSoonAfterPausedPrimaryIsReplaced) {
  servers[0]->Pause();
  for (int count = 0; count < 3; ++count) std::ignore = Write({0, 10});
  simulation.RunFor(650ms);
  ChangePrimary(1);
  simulation.RunFor(25ms);
  EXPECT_THAT(TakeReceivedIds(), ElementsAre(1, 2, 3));
}

TEST_F(RoutingTest, PausedControllerDelaysFailoverBriefly) {
  AcceptWritesAtPrimary();
  controllers[0]->Pause();
  servers[0]->Crash();
  leader_index = 2;
  ChangePrimary(1);
  EXPECT_LT(MeasureUntilSuccess(Write({0, 10})), 70ms);
}

TEST_F(RoutingTest, FindsLeaderSoonAfterLongElection) {
  AcceptWritesAtPrimary();
  controllers[0]->Pause();
  ChangePrimary(1);
  Task<Status> write = Write({0, 10});
  simulation.RunFor(3s);
  leader_index = 1;
  EXPECT_LT(MeasureUntilSuccess(std::move(write)), 50ms);
}

TEST_F(RoutingTest, ServesWithoutControllers) {
  AcceptWritesAtPrimary();
  for (SimulatedProcess* controller : controllers) controller->Crash();
  const Task<Status> beyond_end = Write({size_bytes, 10});
  EXPECT_LT(MeasureUntilSuccess(Write({0, 10})), 1ms);
}

TEST_F(RoutingTest, RefusingPrimaryGetsOneProbeAtATime) {
  on_write = [](const ReceivedWrite& write) { write.Answer(Status(StatusCode::kUnavailable)); };
  for (uint64_t offset = 0; offset < 999; ++offset) std::ignore = Write({offset, 1});
  Task<Status> last = Write({999, 1});
  simulation.RunFor(1s);
  EXPECT_LT(writes.size(), 1000 + 100);
  AcceptWritesAtPrimary();
  EXPECT_LT(MeasureUntilSuccess(std::move(last)), 50ms);
}

TEST_F(RoutingTest, RequestsThatAreAlwaysRefusedDoNotStarveLaterOnes) {
  bool accepts_later_writes = false;
  on_write = [&](const ReceivedWrite& write) {
    const bool accepts = accepts_later_writes && write.request.request_id > 3;
    write.Answer(accepts ? Status() : Status(StatusCode::kUnavailable));
  };
  for (uint64_t offset = 0; offset < 999; ++offset) std::ignore = Write({offset, 1});
  Task<Status> last = Write({999, 1}, 1s);
  simulation.RunFor(30ms);
  accepts_later_writes = true;
  EXPECT_LT(MeasureUntilSuccess(std::move(last)), 500ms);
}

TEST_F(RoutingTest, BacksOffInLongOutage) {
  std::ignore = Write({0, 10});
  simulation.RunFor(60s);
  route_requests.clear();
  TakeReceivedIds();
  simulation.RunFor(20s);
  EXPECT_THAT(route_requests.size(), testing::AllOf(testing::Ge(30), testing::Le(41)));
  EXPECT_THAT(TakeReceivedIds(), testing::IsEmpty());
}

TEST_F(RoutingTest, IdleVolumeSchedulesOnlyTheRevocationPollAndTheReport) {
  AcceptWritesAtPrimary();
  // So that no timer of the write, such as its timeout, can coincide with a poll.
  simulation.RunFor(337ms);
  MeasureUntilSuccess(Write({0, 10}, 30s));
  simulation.RunFor(100ms);
  route_requests.clear();
  TakeReceivedIds();
  while (simulation.RunNextEvent() && simulation.GetTime() < 60s) {
    ASSERT_LT(std::min(simulation.GetTime() % kRevocationPollInterval,
                       simulation.GetTime() % kWriterReportInterval),
              20ms);
  }
  EXPECT_EQ(route_requests.size() + TakeReceivedIds().size(), 0);
}

TEST_F(RoutingTest, FencingFailsEverythingPermanently) {
  std::vector<Task<Status>> requests;
  requests.push_back(Write({0, 10}));
  requests.push_back(Write({kChunkBytes, 10}));
  requests.push_back(Write({0, 10}));
  Task<Result<Buffer>> read = volume->Read({0, 10});
  TakeReceivedIds();
  Answer(1, Status(StatusCode::kFenced));
  AcceptWritesAtPrimary();
  requests.push_back(Write({100, 10}));
  requests.push_back(volume->Discard({kChunkBytes, 10}));
  requests.push_back(volume->Retry(2));
  for (Task<Status>& request : requests) {
    EXPECT_EQ(simulation.RunUntilDone(request).code(), StatusCode::kFenced);
  }
  EXPECT_EQ(simulation.RunUntilDone(read).status().code(), StatusCode::kFenced);
  simulation.RunFor(10s);
  EXPECT_THAT(TakeReceivedIds(), testing::IsEmpty());
}

TEST_F(RoutingTest, DeletedVolumeIsNotFound) {
  AcceptWritesAtPrimary();
  is_deleted = true;
  ChangePrimary(1);
  EXPECT_EQ(simulation.RunUntilDone(Write({0, 10})).code(), StatusCode::kNotFound);
  EXPECT_EQ(simulation.RunUntilDone(volume->Read({0, 1})).status().code(), StatusCode::kNotFound);
}

TEST_F(RoutingTest, ReadJoinsPartsAndVerifiesChecksums) {
  int corrupt_response_count = 1;
  on_read = [&](const ReadRequest& request, const Responder& responder) {
    const std::string data(request.range.length, request.chunk.index == 0 ? 'a' : 'b');
    const uint32_t crc = ComputeCrc32c(data);
    const bool is_corrupt = corrupt_response_count-- > 0;
    responder.SendResponse(Packet<ReadResponse>{
        {crc}, Buffer::CopyFrom(is_corrupt ? std::string(data.size(), 'x') : data)});
  };
  EXPECT_EQ(simulation.RunUntilDone(volume->Read({kChunkBytes - 2, 5}))->view(), "aabbb");
  corrupt_response_count = 100;
  EXPECT_EQ(simulation.RunUntilDone(volume->Read({0, 5})).status().code(),
            StatusCode::kCorruptData);
}

TEST_F(RoutingTest, ReadDetectsLaterWriter) {
  const WriterEpoch later_epoch = volume->GetWriterEpoch() + 1;
  on_read = [&](const ReadRequest&, const Responder& responder) {
    responder.SendResponse(Packet<ReadResponse>{
        {.payload_crc = ComputeCrc32c("a"), .writer_epoch = later_epoch}, Buffer::CopyFrom("a")});
  };
  EXPECT_EQ(simulation.RunUntilDone(volume->Read({0, 1})).status().code(), StatusCode::kFenced);
  EXPECT_EQ(simulation.RunUntilDone(Write({0, 1})).code(), StatusCode::kFenced);
  OpenVolume(AccessMode::kReader);
  EXPECT_EQ(simulation.RunUntilDone(volume->Read({0, 1}))->view(), "a");
}

TEST_F(RoutingTest, ShortReadTimeoutsStillRefreshTheRoute) {
  ChangePrimary(1);
  for (int count = 0; count < 5; ++count) {
    EXPECT_EQ(simulation.RunUntilDone(volume->Read({0, 5}, 30ms)).status().code(),
              StatusCode::kTimeout);
  }
  std::ignore = Write({0, 1});
  DeliverMessages();
  EXPECT_EQ(GetLatestCopy(1).server_index, 1);
}

}  // namespace
}  // namespace cleat
