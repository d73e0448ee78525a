#include <gmock/gmock.h>

#include "base/crc32c.h"
#include "unit/client/fake_cluster.h"

namespace cleat {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class WriteOrderTest : public FakeClusterTest {
 protected:
  void SetUp() override { OpenVolume(); }
  StatusCode WaitForCode(Task<Status> task) { return simulation.RunUntilDone(task).code(); }
};

TEST_F(WriteOrderTest, DependsOnlyOnLatestIncompleteWriteOfEachByte) {
  for (const ByteRange range : {ByteRange{0, 100}, {100, 100}, {0, 150}, {50, 150}, {200, 1}}) {
    std::ignore = Write(range);
  }
  EXPECT_THAT(TakeReceivedIds(), ElementsAre(1, 2, 3, 4, 5));
  EXPECT_THAT(GetLatestCopy(2).depends_on, IsEmpty());
  EXPECT_THAT(GetLatestCopy(3).depends_on, ElementsAre(1, 2));
  EXPECT_THAT(GetLatestCopy(4).depends_on, ElementsAre(2, 3));
  EXPECT_THAT(GetLatestCopy(5).depends_on, IsEmpty());
  EXPECT_THAT(route_requests, IsEmpty());
}

TEST_F(WriteOrderTest, CompletedBelowIsPerChunk) {
  std::ignore = Write({0, 10});
  std::ignore = Write({kChunkBytes, 10});
  std::ignore = Write({20, 10});
  DeliverMessages();
  EXPECT_EQ(GetLatestCopy(2).request.completed_below, 2);
  EXPECT_EQ(GetLatestCopy(3).request.completed_below, 1);
  Answer(1);
  std::ignore = Write({40, 10});
  DeliverMessages();
  EXPECT_EQ(GetLatestCopy(4).request.completed_below, 3);
}

TEST_F(WriteOrderTest, HoldsWriteWithTooManyDependenciesAndItsDependents) {
  for (uint64_t offset = 0; offset <= kMaxDependencies; ++offset) std::ignore = Write({offset, 1});
  EXPECT_EQ(TakeReceivedIds().size(), kMaxDependencies + 1);
  const RequestId held_id = volume->GetNextRequestId();
  std::ignore = Write({0, 100});
  std::ignore = Write({99, 1});
  std::ignore = Write({100, 1});
  EXPECT_THAT(TakeReceivedIds(), ElementsAre(held_id + 2));
  Answer(5);
  EXPECT_THAT(TakeReceivedIds(), ElementsAre(held_id, held_id + 1));
  EXPECT_EQ(GetLatestCopy(held_id).depends_on.size(), kMaxDependencies);
}

TEST_F(WriteOrderTest, HoldsWritesBeyondRequestSpan) {
  on_write = [](const ReceivedWrite& write) {
    if (write.request.request_id != 1) write.Answer({});
  };
  for (uint64_t offset = 0; offset < kMaxRequestSpan + 2; ++offset)
    std::ignore = Write({offset, 1});
  simulation.RunFor(90ms);
  EXPECT_EQ(TakeReceivedIds().size(), kMaxRequestSpan);
  Answer(1);
  EXPECT_THAT(TakeReceivedIds(), ElementsAre(kMaxRequestSpan + 1, kMaxRequestSpan + 2));
}

TEST_F(WriteOrderTest, TimedOutWriteIsRetriedAndKeepsItsPosition) {
  EXPECT_EQ(WaitForCode(Write({0, 10}, 50ms)), StatusCode::kTimeout);
  std::ignore = Write({5, 10});
  DeliverMessages();
  LoseWrites();
  simulation.RunFor(600ms);
  EXPECT_THAT(TakeReceivedIds(), ElementsAre(1, 2, 1, 2));
  EXPECT_THAT(GetLatestCopy(2).depends_on, ElementsAre(1));

  Task<Status> retry = volume->Retry(1);
  Answer(1);
  EXPECT_EQ(WaitForCode(std::move(retry)), StatusCode::kOk);
  EXPECT_EQ(WaitForCode(volume->Retry(1)), StatusCode::kOk);
  EXPECT_THAT(TakeReceivedIds(), IsEmpty());
  EXPECT_EQ(WaitForCode(volume->Retry(3)), StatusCode::kInvalidArgument);
}

TEST_F(WriteOrderTest, DependentsOfRefusedWriteCarryCompletedBelowAboveIt) {
  std::ignore = Write({100, 10});
  Task<Status> refused = Write({0, 10});
  Task<Status> dependent = Write({0, 10});
  EXPECT_THAT(TakeReceivedIds(), ElementsAre(1, 2, 3));
  Answer(2, Status(StatusCode::kTooLarge));
  std::ignore = Write({0, 10});
  EXPECT_THAT(TakeReceivedIds(), IsEmpty());

  Answer(1);
  EXPECT_THAT(TakeReceivedIds(), ElementsAre(3, 4));
  EXPECT_THAT(GetLatestCopy(3).depends_on, IsEmpty());
  EXPECT_EQ(GetLatestCopy(3).request.completed_below, 3);
  Answer(3);
  EXPECT_EQ(WaitForCode(std::move(dependent)), StatusCode::kOk);
  EXPECT_EQ(WaitForCode(std::move(refused)), StatusCode::kTooLarge);
  EXPECT_EQ(WaitForCode(volume->Retry(2)), StatusCode::kTooLarge);
}

TEST_F(WriteOrderTest, NoSpaceIsReportedWhileRetriesContinue) {
  bool is_full = true;
  on_write = [&](const ReceivedWrite& write) {
    if (!is_full || write.payload.empty()) return write.Answer({});
    if (write.depends_on.empty()) write.Answer(Status(StatusCode::kNoSpace));
  };
  Task<Status> first = Write({0, 10});
  Task<Status> dependent = Write({0, 10});
  EXPECT_EQ(WaitForCode(std::move(first)), StatusCode::kNoSpace);
  EXPECT_EQ(WaitForCode(std::move(dependent)), StatusCode::kNoSpace);
  EXPECT_EQ(WaitForCode(volume->Discard({100, 100})), StatusCode::kOk);
  TakeReceivedIds();
  is_full = false;
  EXPECT_EQ(WaitForCode(volume->Retry(2)), StatusCode::kOk);
  EXPECT_THAT(TakeReceivedIds(), ElementsAre(1, 2));
}

TEST_F(WriteOrderTest, WriteSucceedsIfSpaceReturnsWithinFiveSeconds) {
  const Duration release_time = simulation.GetTime() + 4900ms;
  on_write = [&](const ReceivedWrite& write) {
    const bool is_full = simulation.GetTime() < release_time;
    write.Answer(is_full ? Status(StatusCode::kNoSpace) : Status());
  };
  EXPECT_EQ(WaitForCode(Write({0, 10})), StatusCode::kOk);
}

class FullDiskTest : public WriteOrderTest {
 protected:
  FullDiskTest() {
    on_write = [this](const ReceivedWrite& write) {
      // It would wait at the primary, and expire.
      if (!write.depends_on.empty()) {
        writes.back().responder = {};
        return;
      }
      const bool fits = !is_full || write.payload.empty();
      write.Answer(fits ? Status() : Status(StatusCode::kNoSpace));
    };
  }

  bool is_full = true;
};

TEST_F(FullDiskTest, DiscardCancelsTheWritesThatHoldIt) {
  std::ignore = Write({1000, 10});
  for (int count = 0; count < 100; ++count) std::ignore = Write({0, 10});
  const RequestId discard_id = volume->GetNextRequestId();
  Task<Status> discard = volume->Discard({5, 100}, 7s);
  std::ignore = Write({0, 10});
  std::ignore = Write({kChunkBytes, 10});
  EXPECT_EQ(WaitForCode(std::move(discard)), StatusCode::kOk);
  // This excludes delayed copies of the cancelled writes.
  EXPECT_EQ(GetLatestCopy(discard_id).request.completed_below, discard_id);

  is_full = false;
  for (RequestId id = 1; id < volume->GetNextRequestId(); ++id) {
    EXPECT_EQ(WaitForCode(volume->Retry(id)),
              id < discard_id ? StatusCode::kCancelled : StatusCode::kOk)
        << id;
  }
}

TEST_F(FullDiskTest, DiscardWaitsIfCancellationIsDisabled) {
  volume->DisableWriteCancellation();
  std::ignore = Write({0, 10});
  EXPECT_EQ(WaitForCode(volume->Discard({5, 100})), StatusCode::kNoSpace);
  is_full = false;
  EXPECT_EQ(WaitForCode(volume->Retry(2)), StatusCode::kOk);
  EXPECT_EQ(WaitForCode(volume->Retry(1)), StatusCode::kOk);
}

// As an append to a file does: its data, and then its journal entry.
TEST_F(FullDiskTest, WritesToTwoChunksInTurnWaitOnceForTheReserve) {
  has_reserve = true;
  volume->DisableWriteCancellation();
  const Duration start_time = simulation.GetTime();
  for (const uint64_t offset : {kChunkBytes, uint64_t{0}}) {
    const RequestId id = volume->GetNextRequestId();
    EXPECT_EQ(WaitForCode(Write({offset, 10})), StatusCode::kNoSpace);
    EXPECT_EQ(WaitForCode(volume->Retry(id)), StatusCode::kOk);
  }
  EXPECT_GE(simulation.GetTime() - start_time, 5s);
  EXPECT_LT(simulation.GetTime() - start_time, 5100ms);
}

TEST_F(FullDiskTest, QueuedWriteIsKeptIfCancellationIsDisabled) {
  volume->DisableWriteCancellation();
  for (uint64_t index = 0; index <= kMaxOutstandingRequests; ++index)
    std::ignore = Write({index, 1});
  EXPECT_EQ(WaitForCode(volume->Retry(1)), StatusCode::kNoSpace);
  is_full = false;
  EXPECT_EQ(WaitForCode(volume->Retry(kMaxOutstandingRequests + 1)), StatusCode::kOk);
}

TEST_F(FullDiskTest, DiscardPassesTheLimitOnOutstandingWrites) {
  for (uint64_t index = 0; index < kMaxOutstandingRequests; ++index) std::ignore = Write({0, 1});
  EXPECT_EQ(WaitForCode(volume->Discard({100, 100}, 7s)), StatusCode::kOk);
}

TEST_F(WriteOrderTest, SplitsAtChunkBoundary) {
  const Buffer data = Buffer::CopyFrom("abcde");
  Task<Status> write = volume->Write(kChunkBytes - 2, data, kNoTimeout, {ComputeCrc32c("abcde")});
  ASSERT_THAT(TakeReceivedIds(), ElementsAre(1, 1));
  EXPECT_EQ(writes[0].request.range, (ByteRange{kChunkBytes - 2, 2}));
  EXPECT_EQ(writes[0].request.payload_crc, ComputeCrc32c("ab"));
  EXPECT_EQ(writes[1].request.chunk.index, 1);
  EXPECT_EQ(writes[1].request.range, (ByteRange{0, 3}));
  EXPECT_EQ(writes[1].payload.view(), "cde");
  Answer(1);
  EXPECT_FALSE(write.IsDone());
  writes[0].Answer({});
  EXPECT_EQ(WaitForCode(std::move(write)), StatusCode::kOk);
}

TEST_F(WriteOrderTest, WriteThatTimesOutAtTheLimitIsNeverSent) {
  for (uint64_t index = 0; index < kMaxOutstandingRequests; ++index) {
    std::ignore = Write({index % 2 * kChunkBytes + index, 1});
  }
  const RequestId dropped_id = volume->GetNextRequestId();
  Task<Status> dropped = Write({kMiB, 1}, 10ms);
  Task<Status> queued = Write({kMiB, 1});
  EXPECT_EQ(WaitForCode(std::move(dropped)), StatusCode::kUnavailable);
  LoseWrites();
  on_write = [](const ReceivedWrite& write) { write.Answer({}); };
  EXPECT_EQ(WaitForCode(std::move(queued)), StatusCode::kOk);
  EXPECT_THAT(TakeReceivedIds(), testing::Not(testing::Contains(dropped_id)));
  EXPECT_EQ(WaitForCode(volume->Retry(dropped_id)), StatusCode::kUnavailable);
}

TEST_F(WriteOrderTest, RetryThatTimesOutLeavesAQueuedWriteQueued) {
  for (uint64_t index = 0; index < kMaxOutstandingRequests; ++index) {
    std::ignore = Write({index % 2 * kChunkBytes + index, 1});
  }
  const RequestId queued_id = volume->GetNextRequestId();
  Task<Status> queued = Write({kMiB, 1});
  EXPECT_EQ(WaitForCode(volume->Retry(queued_id, 10ms)), StatusCode::kTimeout);
  LoseWrites();
  on_write = [](const ReceivedWrite& write) { write.Answer({}); };
  EXPECT_EQ(WaitForCode(std::move(queued)), StatusCode::kOk);
}

TEST_F(WriteOrderTest, OnlyOtherChunksPassAChunkAtTheLimit) {
  for (uint64_t index = 0; index <= kMaxOutstandingRequests; ++index)
    std::ignore = Write({index, 1});
  simulation.RunFor(90ms);
  TakeReceivedIds();
  const RequestId passing_id = volume->GetNextRequestId();
  std::ignore = Write({kChunkBytes, 1});
  std::ignore = Write({kChunkBytes - 1, 2});
  std::ignore = Write({kChunkBytes, 1});
  EXPECT_THAT(TakeReceivedIds(), ElementsAre(passing_id));
}

// The parameter is the index of the stalled chunk, which is at the limit on incomplete bytes.
class StalledChunkTest : public WriteOrderTest, public testing::WithParamInterface<uint64_t> {
 protected:
  void SetUp() override {
    OpenVolume();
    on_write = [this](const ReceivedWrite& write) {
      const WriteRequest& request = write.request;
      if (is_stalled && request.chunk.index == GetParam()) return;
      if (request.chunk.index != GetParam()) healthy_chunk_requests.push_back(request);
      write.Answer({});
    };
    for (uint64_t offset = 0; offset < kMaxOutstandingBytes; offset += payload.size()) {
      std::ignore = volume->Write(GetParam() * kChunkBytes + kGiB + offset, payload, kNoTimeout);
    }
  }

  // Returns the range of the healthy chunk that is `distance` bytes from the boundary.
  static ByteRange GetHealthyRange(uint64_t distance, uint64_t length) {
    return {GetParam() == 0 ? kChunkBytes + distance : kChunkBytes - distance - length, length};
  }

  void ResumeChunk() {
    is_stalled = false;
    LoseWrites();
  }

  const Buffer payload = Buffer::CopyFrom(std::string(kMaxRequestBytes, 'x'));
  bool is_stalled = true;
  std::vector<WriteRequest> healthy_chunk_requests;
};

TEST_P(StalledChunkTest, CrossingWriteBlocksOnlyTheWritesThatDependOnIt) {
  std::ignore = Write({GetParam() * kChunkBytes + kMiB, 1});
  std::ignore = Write({kChunkBytes - 10, 20});
  std::ignore = Write(GetHealthyRange(5, 11));
  Task<Status> indirect_dependent = Write(GetHealthyRange(15, 12));
  EXPECT_EQ(WaitForCode(Write(GetHealthyRange(100, 13), 5s)), StatusCode::kOk);
  ResumeChunk();
  EXPECT_EQ(WaitForCode(std::move(indirect_dependent)), StatusCode::kOk);
  std::vector<uint64_t> lengths;
  RequestId previous_id = 0;
  for (const WriteRequest& request : healthy_chunk_requests) {
    lengths.push_back(request.range.length);
    // A primary would acknowledge a lower ID as a duplicate, without applying it.
    EXPECT_GT(request.request_id, std::exchange(previous_id, request.request_id));
  }
  EXPECT_THAT(lengths, ElementsAre(13, 10, 11, 12));
}

TEST_P(StalledChunkTest, CrossingWritesThatTimeOutLeaveRoomAndReleaseTheirDependents) {
  for (int count = 0; count < 10; ++count) {
    std::ignore = volume->Write(kChunkBytes - payload.size() / 2, payload, 1s);
  }
  EXPECT_EQ(WaitForCode(Write(GetHealthyRange(0, 1), 5s)), StatusCode::kOk);
}

INSTANTIATE_TEST_SUITE_P(BothSides, StalledChunkTest, testing::Values(0, 1));

TEST_F(WriteOrderTest, PicksUpGrowthInIssueOrder) {
  const ByteRange crossing_end{size_bytes - 5, 10};
  EXPECT_EQ(WaitForCode(Write(crossing_end)), StatusCode::kOutOfRange);
  EXPECT_THAT(TakeReceivedIds(), IsEmpty());

  size_bytes += kChunkBytes;
  std::ignore = Write(crossing_end);
  std::ignore = Write({crossing_end.offset, 1});
  std::ignore = Write({0, 1});
  simulation.RunFor(30ms);
  EXPECT_THAT(TakeReceivedIds(), ElementsAre(4, 2, 3, 2));
  EXPECT_THAT(GetLatestCopy(3).depends_on, ElementsAre(2));
  EXPECT_EQ(volume->GetSizeBytes(), size_bytes);
}

TEST_F(WriteOrderTest, RejectsInvalidRequestsLocally) {
  EXPECT_EQ(WaitForCode(Write({0, kMaxRequestBytes + 1})), StatusCode::kTooLarge);
  EXPECT_EQ(WaitForCode(Write({UINT64_MAX, 2})), StatusCode::kOutOfRange);
  EXPECT_EQ(WaitForCode(volume->Discard({2, UINT64_MAX})), StatusCode::kOutOfRange);
  EXPECT_EQ(WaitForCode(Write({0, 0})), StatusCode::kOk);
  OpenVolume(AccessMode::kReader);
  EXPECT_EQ(WaitForCode(Write({0, 1})), StatusCode::kReadOnly);
  EXPECT_THAT(TakeReceivedIds(), IsEmpty());
}

}  // namespace
}  // namespace cleat
