#include "rpc/client_messages.h"
#include "rpc/routing_methods.h"
#include "simulation/harness/message_decoding.h"
#include "simulation/scenarios/scenario_test.h"

namespace cleat {
namespace {

constexpr size_t kChunkCount = 6;
constexpr size_t kDepth = 12;

// A writer and two readers, each of which keeps requests open on every chunk but the first.
class VolumeLimitsTest : public ScenarioTest {
 protected:
  void StartLoad() {
    for (const AccessMode mode : {AccessMode::kWriter, AccessMode::kReader, AccessMode::kReader}) {
      Client& client = *clients.emplace_back(
          std::make_unique<Client>(cluster->AddClientNode().machine.StartProcess().GetRuntime(),
                                   cluster->GetControllerAddresses()));
      auto opened = cluster->RunTask(client.OpenVolume("limited", mode));
      ASSERT_TRUE(IsOk(opened.status()));
      Volume& handle = *handles.emplace_back(*std::move(opened));
      for (size_t index = 0; index < kDepth; ++index) {
        const uint64_t offset = (1 + index % (kChunkCount - 1)) * kChunkBytes + index * kMiB;
        loops.push_back(RepeatRequest(handle, mode, offset));
      }
    }
  }

  void SetUp() override {
    StartCluster({.controller_count = 3}, /*cell_count=*/1);
    ASSERT_TRUE(
        IsOk(cluster->RunTask(GetAdministrator().CreateVolume("limited", kChunkCount * kChunkBytes))
                 .status()));
    SetLimits({.iops = 1000});
    StartLoad();
  }

  Task<> RepeatRequest(Volume& handle, AccessMode mode, uint64_t offset) {
    const Buffer data = Buffer::CopyFrom(std::string(4 * kKiB, 'x'));
    for (;; ++request_count) {
      const Status status =
          mode == AccessMode::kWriter
              ? co_await handle.Write(offset, data, kNoTimeout)
              : (co_await handle.Read({offset, data.size()}, kNoTimeout)).status();
      EXPECT_TRUE(IsOk(status));
    }
  }

  void SetLimits(const VolumeLimits& limits) {
    proto::LimitVolumeRequest request;
    request.set_name("limited");
    EncodeLimits(limits, request);
    ASSERT_TRUE(IsOk(cluster->RunTask(GetAdministrator().Call(kLimitVolume, request)).status()));
  }

  // Drops the charges to the first `chunk_count` chunks.
  void DropCharges(uint64_t chunk_count) {
    cluster->SetMessageFilter([=](const NetworkPort&, const NetworkPort&, const Message& message) {
      const auto fallback = MatchMessage(message, kChargeFallback);
      const bool is_dropped = fallback ? fallback->body.chunk_index < chunk_count
                                       : chunk_count > 0 && MatchMessage(message, kCharge);
      return is_dropped ? FilterAction::kDrop : FilterAction::kDeliver;
    });
  }

  double MeasureRequestsPerSecond() {
    simulation.RunFor(1500ms);
    request_count = 0;
    simulation.RunFor(2s);
    return request_count / 2;
  }

  double request_count = 0;
  std::vector<std::unique_ptr<Client>> clients;
  std::vector<std::unique_ptr<Volume>> handles;
  std::vector<Task<>> loops;
};

TEST_F(VolumeLimitsTest, HandlesShareTheLowerLimit) {
  EXPECT_NEAR(MeasureRequestsPerSecond(), 1000, 30);
  SetLimits({.iops = 1000, .bytes_per_second = 2 * kMiB});
  EXPECT_NEAR(MeasureRequestsPerSecond(), 512, 20);
  SetLimits({.iops = 2000});
  EXPECT_NEAR(MeasureRequestsPerSecond(), 2000, 60);
}

TEST_F(VolumeLimitsTest, RaisingOrRemovingALimitEndsAWaitInProgress) {
  loops.clear();
  Volume& reader = *handles.back();
  for (const VolumeLimits& limits : {VolumeLimits{.bytes_per_second = kGiB}, VolumeLimits()}) {
    SetLimits({.bytes_per_second = kMiB});
    simulation.RunFor(1500ms);
    ASSERT_TRUE(IsOk(cluster->RunTask(reader.Read({0, 1}, kNoTimeout)).status()));
    simulation.RunFor(10ms);  // The handle learns of the limit.
    ASSERT_TRUE(IsOk(cluster->RunTask(reader.Read({0, 8 * kMiB}, kNoTimeout)).status()));
    const Task<Result<Buffer>> read = reader.Read({0, kMiB}, kNoTimeout);
    simulation.RunFor(1500ms);
    EXPECT_FALSE(read.IsDone());
    SetLimits(limits);
    simulation.RunFor(1200ms);
    EXPECT_TRUE(read.IsDone());
  }
}

TEST_F(VolumeLimitsTest, CostUnderAnEarlierLimitIsNotCharged) {
  SetLimits({.bytes_per_second = kMiB});
  simulation.RunFor(2s);
  loops.clear();
  simulation.RunFor(1s);
  SetLimits({.bytes_per_second = kGiB});
  simulation.RunFor(100ms);
  for (int index = 0; index < 2; ++index) {
    EXPECT_TRUE(IsOk(cluster->RunTask(handles.back()->Read({0, 8 * kMiB}, 1s)).status()));
  }
}

TEST_F(VolumeLimitsTest, NodesThatMissedAChangeLearnItFromTheNextLeader) {
  const std::vector<Node*> controllers = cluster->ListNodes(NodeKind::kController);
  cluster->SetMessageFilter([](const NetworkPort& from, const NetworkPort& to, const Message&) {
    const bool is_assignment =
        from.identity.role == Role::kController && to.identity.role == Role::kChunkserver;
    return is_assignment ? FilterAction::kDrop : FilterAction::kDeliver;
  });
  SetLimits({.iops = 300});
  for (Node* controller : controllers) controller->machine.CrashProcesses();
  cluster->SetMessageFilter(nullptr);
  for (Node* controller : controllers) cluster->StartNode(*controller);
  WaitUntilHealthy();
  EXPECT_NEAR(MeasureRequestsPerSecond(), 300, 15);
}

TEST_F(VolumeLimitsTest, HandlesWithoutAShareDivideTheLimitWhileTheFirstChunksDoNotAnswer) {
  for (const uint64_t chunk_count : {1, 4, 0}) {
    DropCharges(chunk_count);
    simulation.RunFor(1s);
    EXPECT_NEAR(MeasureRequestsPerSecond(), 1000, 50) << chunk_count;
  }
}

TEST_F(VolumeLimitsTest, HandleWithoutAShareKeepsTheLimitWhileChargesAreLost) {
  DropCharges(kChunkCount);
  const double rate = MeasureRequestsPerSecond();
  EXPECT_GT(rate, 950);
  EXPECT_LT(rate, 3 * 1030);
}

TEST_F(VolumeLimitsTest, EachHandleKeepsItsShareWhileChargesAreLost) {
  simulation.RunFor(2s);
  DropCharges(kChunkCount);
  EXPECT_NEAR(MeasureRequestsPerSecond(), 1000, 50);
  cluster->SetMessageFilter(nullptr);
  simulation.RunFor(4s);
  EXPECT_NEAR(MeasureRequestsPerSecond(), 1000, 30);
}

TEST_F(VolumeLimitsTest, SerialWritePassesABurstUnlessItOverlaps) {
  loops.clear();
  size_t report_count = 0;
  cluster->SetMessageFilter([&](const NetworkPort&, const NetworkPort&, const Message& message) {
    if (const auto request = MatchMessage(message, kGetRoutes)) {
      report_count += request->body.unanswered_chunks_size();
    }
    return FilterAction::kDeliver;
  });
  Volume& writer = *handles.front();
  const Buffer data = Buffer::CopyFrom("x");
  for (uint64_t offset = 0; offset <= 9000; ++offset) std::ignore = writer.Write(offset, data);
  EXPECT_TRUE(IsOk(cluster->RunTask(writer.Write(kMiB, data, 200ms, {.is_serial = true}))));
  EXPECT_TRUE(IsOk(cluster->RunTask(writer.Write(9000, data, 15s, {.is_serial = true}))));
  cluster->SetMessageFilter(nullptr);
  EXPECT_EQ(report_count, 0);
}

// K1292.
TEST_F(VolumeLimitsTest, OverlappingWritesPrecedeLaterWrites) {
  loops.clear();
  Volume& writer = *handles.front();
  const Buffer small_data = Buffer::CopyFrom("x");
  const Buffer bulk_data = Buffer::CopyFrom(std::string(256 * kKiB, 'x'));
  Task<Status> last_write;
  for (int index = 0; index < 100; ++index) {
    last_write = writer.Write(0, index % 2 == 0 ? bulk_data : small_data, 1s);
  }
  for (uint64_t index = 0; index < 4000; ++index) {
    std::ignore = writer.Write(kMiB + 2 * index, small_data);
  }
  EXPECT_TRUE(IsOk(cluster->RunTask(std::move(last_write))));
}

// K1292.
TEST_F(VolumeLimitsTest, OnlyTheLargestRequestsWaitForTheDebtOfOne) {
  SetLimits({.bytes_per_second = kMiB});
  simulation.RunFor(2s);
  loops.clear();
  simulation.RunFor(1s);
  Volume& reader = *handles.back();
  ASSERT_TRUE(IsOk(cluster->RunTask(reader.Read({0, 16 * kMiB}, kNoTimeout)).status()));
  const Task<Result<Buffer>> read = reader.Read({kChunkBytes, 16 * kMiB}, kNoTimeout);
  EXPECT_TRUE(IsOk(cluster->RunTask(reader.Read({0, 256 * kKiB}, 1s)).status()));
  simulation.RunFor(14s);
  EXPECT_FALSE(read.IsDone());
  simulation.RunFor(4s);
  EXPECT_TRUE(read.IsDone());
}

// K1430. The small writes are admitted while the second large one waits for the first one's debt.
TEST_F(VolumeLimitsTest, DISABLED_ReleaseOfHeldWritesDelaysNoReader) {
  loops.clear();
  SetLimits({.iops = 200, .bytes_per_second = kMiB});
  simulation.RunFor(2s);
  Volume& writer = *handles.front();
  ASSERT_TRUE(IsOk(cluster->RunTask(writer.Write(0, Buffer::CopyFrom("x")))));
  simulation.RunFor(1s);  // The handle learns of the limits.
  const Buffer large_data = Buffer::CopyFrom(std::string(9 * kMiB, 'x'));
  const Buffer small_data = Buffer::CopyFrom(std::string(4 * kKiB, 'x'));
  for (const uint64_t offset : {32 * kMiB, 16 * kMiB, 0 * kMiB}) {
    std::ignore = writer.Write(offset, large_data, kNoTimeout);
  }
  Task<Status> last_write;
  for (uint64_t index = 0; index < 8000; ++index) {
    last_write = writer.Write(index % 2000 * small_data.size(), small_data, kNoTimeout);
  }
  const Duration deadline = simulation.GetTime() + 150s;
  while (!last_write.IsDone()) {
    ASSERT_LT(simulation.GetTime(), deadline);
    const Status status = cluster->RunTask(handles.back()->Read({kGiB, 256 * kKiB}, 3s)).status();
    ASSERT_NE(status.code(), StatusCode::kTimeout) << "the read waited for the held writes";
    ASSERT_TRUE(IsOk(status));
    simulation.RunFor(1s);
  }
  EXPECT_TRUE(IsOk(cluster->RunTask(std::move(last_write))));
}

// K1431. The writes are admitted while the primary receives none of them.
TEST_F(VolumeLimitsTest, DISABLED_WritesFromAnOutageDelayNoReader) {
  loops.clear();
  SetLimits({.iops = 100, .bytes_per_second = kMiB});
  simulation.RunFor(2s);
  Volume& writer = *handles.front();
  const Buffer data = Buffer::CopyFrom(std::string(4 * kKiB, 'x'));
  ASSERT_TRUE(IsOk(cluster->RunTask(writer.Write(0, data))));
  simulation.RunFor(1s);  // The handle learns of the limits.
  cluster->SetMessageFilter([](const NetworkPort&, const NetworkPort&, const Message& message) {
    return MatchMessage(message, kWrite) ? FilterAction::kDrop : FilterAction::kDeliver;
  });
  for (uint64_t index = 0; index < 8000; ++index) {
    std::ignore = writer.Write(2 * index * data.size(), data, kNoTimeout);
  }
  simulation.RunFor(30s);
  cluster->SetMessageFilter(nullptr);
  Duration max_latency{};
  for (int index = 0; index < 20; ++index) {
    const Duration start_time = simulation.GetTime();
    ASSERT_TRUE(IsOk(cluster->RunTask(handles.back()->Read({kGiB, 256 * kKiB}, 200s)).status()));
    max_latency = std::max(max_latency, simulation.GetTime() - start_time);
    simulation.RunFor(1s);
  }
  EXPECT_LT(max_latency / 1ms, 15'000) << "the read waited for the writer's backlog";
}

// K1292. The idle writer does not know of the new limit, so its writes are not charged.
TEST_F(VolumeLimitsTest, RefusedWriteCompletesBesideReadersAtTheLimit) {
  loops.clear();
  SetLimits({.iops = 1000, .bytes_per_second = kMiB});
  for (size_t index = 0; index < kDepth; ++index) {
    loops.push_back(RepeatRequest(*handles[1 + index % 2], AccessMode::kReader, 0));
  }
  simulation.RunFor(3s);
  const Buffer data = Buffer::CopyFrom(std::string(3 * kMiB / 2, 'x'));
  std::ignore = handles.front()->Write(kMiB, data);
  EXPECT_TRUE(IsOk(cluster->RunTask(handles.front()->Write(4 * kMiB, data, 5s))));
  EXPECT_NEAR(MeasureRequestsPerSecond(), 256, 10);
}

TEST_F(VolumeLimitsTest, PrimaryRefusesAClientThatIgnoresTheLimit) {
  loops.clear();
  SetLimits({.iops = 10});
  simulation.RunFor(1s);
  const ChunkId chunk{handles.front()->GetId(), 1};
  size_t accepted_count = 0;
  for (int attempt = 0; attempt < 30; ++attempt) {
    const Status status =
        cluster->RunTask(GetAdministrator().CallPrimary(chunk, kRead, {{chunk, {0, 1}}})).status();
    accepted_count += status.ok() ? 1 : 0;
    EXPECT_TRUE(status.ok() || status.code() == StatusCode::kOverloaded);
  }
  EXPECT_NEAR(static_cast<double>(accepted_count), 12, 2);
}

}  // namespace
}  // namespace cleat
