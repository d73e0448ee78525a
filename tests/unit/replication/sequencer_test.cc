#include "replication/sequencer.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>
#include <vector>

#include "base/product_limits.h"

namespace cleat {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

class SequencerTest : public ::testing::Test, public Sequencer::Host {
 public:
  Status CheckAdmission(Record& /*record*/) override { return admission; }
  void Replicate(const Record& record) override {
    replicated.push_back(record.header.request_id);
    headers.push_back(record.header);
  }
  std::optional<RecordHeader> FindHeader(Epoch /*epoch*/, Seq seq) const override {
    return headers.at(seq - 1);
  }
  void Publish(Seq seq) override { published.push_back(seq); }

  void SubmitWrite(RequestId id, ByteRange range, const std::vector<RequestId>& depends_on = {},
                   RequestId completed_below = 1) {
    Submit({.range = range,
            .writer_epoch = 1,
            .request_id = id,
            .completed_below = completed_below,
            .type = RecordType::kDiscard},
           depends_on);
  }

  void SubmitFence(WriterEpoch epoch) {
    Submit({.writer_epoch = epoch, .type = RecordType::kFence});
  }

  void SubmitFenceWithToken(WriterEpoch epoch, uint64_t open_token) {
    sequencer.Submit({.record = {{.writer_epoch = epoch, .type = RecordType::kFence}},
                      .on_done =
                          [=, this](const Result<Acknowledgment>& result) {
                            fence_results[open_token].push_back(result.status().code());
                          },
                      .open_token = open_token});
  }

  void Submit(const RecordHeader& header, const std::vector<RequestId>& depends_on = {}) {
    sequencer.Submit({{header},
                      {depends_on.begin(), depends_on.end()},
                      [this, id = header.request_id](const Result<Acknowledgment>& result) {
                        results[id].push_back(result.status().code());
                        if (result.ok()) EXPECT_TRUE(acknowledged.AddAcknowledgment(*result));
                      }});
  }

  void CommitOnBackups(Seq seq) {
    sequencer.MarkDurable(1, seq, 0);
    sequencer.MarkDurable(2, seq, 0);
  }

  Status admission;
  std::vector<RequestId> replicated;
  std::vector<RecordHeader> headers;
  std::vector<Seq> published;
  AcknowledgedRecords acknowledged;
  std::map<RequestId, std::vector<StatusCode>> results;
  std::map<uint64_t, std::vector<StatusCode>> fence_results;  // By token.
  ByteBudget budget{4 * kKiB};
  Sequencer sequencer{*this, budget, 1, 0, RequestTable(1)};
};

// K1005. The acknowledgment of write 2 would not cover a later record of write 1.
TEST_F(SequencerTest, DelayedCopyDoesNotFollowARecordThatExcludesIt) {
  SubmitWrite(2, {10, 10}, {}, /*completed_below=*/2);
  SubmitWrite(1, {0, 10});
  CommitOnBackups(1);
  EXPECT_THAT(replicated, ElementsAre(2));
  EXPECT_EQ(results[1].size(), 1);
}

// K500.
TEST_F(SequencerTest, WriterMakesOneCutAheadOfTheController) {
  for (const SnapshotId id : {SnapshotId{100}, SnapshotId{200}}) {
    Submit({.range = {id, 1},
            .writer_epoch = 1,
            .request_id = id,
            .completed_below = 1,
            .type = RecordType::kDiscard,
            .snapshot_id = id});
  }
  EXPECT_THAT(replicated, ElementsAre(100));
  SnapshotTable target;
  target.Apply(MakeSnapshotMarker({}, 100, {1, 100}));
  sequencer.MarkSnapshots({}, target);
  sequencer.RetryWaiting();
  EXPECT_EQ(replicated.back(), 200);
}

TEST_F(SequencerTest, CommitRetriesBothEndsOfALongQueue) {
  constexpr RequestId kRequestCount = 2000;
  ByteBudget large_budget{kGiB};
  Sequencer queue{*this, large_budget, 1, 0, RequestTable(1)};
  for (RequestId id = 1; id <= kRequestCount; ++id) {
    queue.Submit({.record = {{.range = {id, 1},
                              .writer_epoch = 1,
                              .request_id = id,
                              .completed_below = 1,
                              .type = RecordType::kDiscard}},
                  .on_done = [](const Result<Acknowledgment>&) {}});
    admission = Status(StatusCode::kUnavailable);
  }
  admission = {};
  queue.MarkDurable(1, 1, 0);
  queue.MarkDurable(2, 1, 0);
  EXPECT_THAT(replicated, testing::IsSupersetOf({RequestId{2}, kRequestCount}));
  EXPECT_LT(replicated.size(), 300);
  queue.RetryWaiting();
  EXPECT_EQ(replicated.size(), kRequestCount);
}

TEST_F(SequencerTest, DisjointWriteCommitsBeforeEarlierOne) {
  SubmitWrite(1, {0, 100});
  SubmitWrite(2, {100, 100});
  CommitOnBackups(2);
  EXPECT_THAT(published, ElementsAre(2));
  EXPECT_THAT(results[2], ElementsAre(StatusCode::kOk));
  EXPECT_THAT(results[1], IsEmpty());
  EXPECT_EQ(sequencer.GetStableSeq(), 0U);
}

TEST_F(SequencerTest, OneMemberTwiceIsNoQuorum) {
  SubmitWrite(1, {0, 100});
  sequencer.MarkDurable(1, 1, 0);
  sequencer.MarkDurable(1, 1, 1);
  EXPECT_THAT(published, IsEmpty());
}

TEST_F(SequencerTest, StableSeqNeedsTwoGapFreeLogs) {
  for (RequestId id = 1; id <= 3; ++id) SubmitWrite(id, {id, 1});
  sequencer.MarkDurable(0, 0, 3);
  sequencer.MarkDurable(1, 3, 1);
  sequencer.MarkDurable(2, 2, 0);
  EXPECT_THAT(published, ElementsAre(1, 3, 2));
  EXPECT_EQ(sequencer.GetStableSeq(), 1U);
}

TEST_F(SequencerTest, OverlappingWriteWaitsWithoutDelayingOthers) {
  SubmitWrite(1, {0, 100});
  SubmitWrite(2, {99, 2});
  SubmitWrite(3, {200, 1});
  EXPECT_THAT(replicated, ElementsAre(1, 3));
  CommitOnBackups(1);
  EXPECT_THAT(replicated, ElementsAre(1, 3, 2));
}

TEST_F(SequencerTest, WriteThatOvertakesItsDependencyWaitsForIt) {
  SubmitWrite(2, {0, 100}, {1});
  SubmitWrite(1, {0, 100});
  CommitOnBackups(1);
  EXPECT_THAT(replicated, ElementsAre(1, 2));
}

TEST_F(SequencerTest, RetryIsAppliedOnce) {
  SubmitWrite(1, {0, 100});
  SubmitWrite(1, {0, 100});
  CommitOnBackups(1);
  SubmitWrite(2, {0, 100}, {}, /*completed_below=*/2);
  CommitOnBackups(2);
  SubmitWrite(1, {0, 100});
  EXPECT_THAT(replicated, ElementsAre(1, 2));
  EXPECT_THAT(results[1], ElementsAre(StatusCode::kOk, StatusCode::kOk, StatusCode::kOk));
}

TEST_F(SequencerTest, AcknowledgmentOfARetryNamesNoUncommittedRecord) {
  for (const RequestId id : {1, 2, 3}) SubmitWrite(id, {id * 100, 100});
  CommitOnBackups(1);
  CommitOnBackups(3);
  acknowledged = {};
  SubmitWrite(3, {300, 100});
  EXPECT_EQ(acknowledged.GetRuns(), (LogRuns{{1, 1, 1}, {3, 3, 1}}));
}

TEST_F(SequencerTest, FenceWaitsForUncommittedWritesAndRefusesLaterOnes) {
  SubmitWrite(1, {0, 100});
  SubmitFence(2);
  SubmitWrite(2, {500, 100});
  EXPECT_THAT(replicated, ElementsAre(1));
  EXPECT_THAT(results[2], ElementsAre(StatusCode::kFenced));
  CommitOnBackups(1);
  CommitOnBackups(2);
  SubmitFence(1);
  EXPECT_THAT(results[0], ElementsAre(StatusCode::kOk, StatusCode::kFenced));
}

// K1001
TEST_F(SequencerTest, AcknowledgmentOfAFenceCoversTheWritesAfterAMarker) {
  SnapshotTable target;
  target.Apply(MakeSnapshotMarker({}, 1));
  sequencer.MarkSnapshots({}, target);
  Submit({.range = {0, 100},
          .writer_epoch = 1,
          .request_id = 1,
          .type = RecordType::kDiscard,
          .snapshot_id = 1});
  CommitOnBackups(2);
  acknowledged = {};
  Submit({.writer_epoch = 2, .type = RecordType::kFence, .snapshot_id = 1});
  for (const Seq seq : {3, 1, 3}) CommitOnBackups(seq);
  EXPECT_EQ(acknowledged.GetRuns(), (LogRuns{{1, 3, 1}}));
}

TEST_F(SequencerTest, OnlyOneOpenGetsAWriterEpoch) {
  for (int round = 0; round < 2; ++round) {  // Before and after the fence commits.
    for (const uint64_t token : {7, 8, 0}) SubmitFenceWithToken(2, token);
    CommitOnBackups(1);
  }
  EXPECT_THAT(fence_results[7], ElementsAre(StatusCode::kOk, StatusCode::kOk));
  EXPECT_THAT(fence_results[8],
              ElementsAre(StatusCode::kAlreadyExists, StatusCode::kAlreadyExists));
  EXPECT_THAT(fence_results[0], ElementsAre(StatusCode::kFenced, StatusCode::kFenced));
}

TEST_F(SequencerTest, WriterEpochFromAnEarlierPrimaryHasAnUnknownOwner) {
  SubmitFenceWithToken(1, 7);
  EXPECT_THAT(fence_results[7], ElementsAre(StatusCode::kAlreadyExists));
  // A fence without a token is a retry unless the epoch has writes.
  SubmitFenceWithToken(1, 0);
  SubmitWrite(1, {0, 100});
  SubmitFenceWithToken(1, 0);
  CommitOnBackups(1);
  SubmitFenceWithToken(1, 0);
  EXPECT_THAT(fence_results[0],
              ElementsAre(StatusCode::kOk, StatusCode::kFenced, StatusCode::kFenced));
}

TEST_F(SequencerTest, WaitingRequestsAreBoundedAndExpire) {
  admission = Status(StatusCode::kUnavailable);
  for (RequestId id = 1; id <= 5; ++id) SubmitWrite(id, {id, 1});
  EXPECT_THAT(results[5], ElementsAre(StatusCode::kOverloaded));
  sequencer.ExpireWaiting();
  EXPECT_THAT(results[1], IsEmpty());
  sequencer.ExpireWaiting();
  EXPECT_THAT(results[1], ElementsAre(StatusCode::kUnavailable));
  EXPECT_THAT(replicated, IsEmpty());
}

TEST_F(SequencerTest, RequestTableIsBoundedWhenCompletedBelowAdvancesSlowly) {
  constexpr size_t kRequestsPerRound = 1000;
  RequestId next_id = 1;
  for (RequestId completed_below = 1; completed_below <= 40; ++completed_below) {
    for (size_t count = 0; count < kRequestsPerRound; ++count, ++next_id) {
      SubmitWrite(next_id, {next_id, 1}, {}, completed_below);
    }
    sequencer.MarkDurable(1, 0, sequencer.GetLastSeq());
    sequencer.MarkDurable(2, 0, sequencer.GetLastSeq());
  }
  EXPECT_LE(published.size(), 2 * kMaxRequestSpan + kRequestsPerRound);

  SubmitWrite(next_id, {0, 1}, {}, next_id);
  EXPECT_EQ(replicated.back(), next_id);
}

TEST(RequestTableTest, OrderOfRecordsDoesNotMatter) {
  std::vector<RecordHeader> records = {
      {.seq = 1, .writer_epoch = 1, .request_id = 9, .type = RecordType::kWrite},
      {.seq = 2, .writer_epoch = 2, .type = RecordType::kFence},
      {.seq = 3, .writer_epoch = 2, .request_id = 2, .type = RecordType::kWrite},
      {.seq = 4,
       .writer_epoch = 2,
       .request_id = 5,
       .completed_below = 3,
       .type = RecordType::kWrite}};
  do {
    RequestTable table;
    for (const RecordHeader& record : records) table.Apply(record);
    EXPECT_TRUE(table.Contains(1) && table.Contains(5));
    EXPECT_FALSE(table.Contains(4) || table.Contains(9));
    EXPECT_EQ(RequestTable::Decode(table.Encode()), table);
  } while (std::ranges::next_permutation(records, {}, &RecordHeader::seq).found);
}

}  // namespace
}  // namespace cleat
