// Guards of the rules W2 to W5 in the sequencer.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <vector>

#include "replication/sequencer.h"

namespace cleat {
namespace {

using testing::ElementsAre;

class SequencerRulesTest : public testing::Test, public Sequencer::Host {
 public:
  Status CheckAdmission(Record& /*record*/) override { return {}; }
  void Replicate(const Record& /*record*/) override {}
  void Publish(Seq /*seq*/) override {}
  std::optional<RecordHeader> FindHeader(Epoch /*epoch*/, Seq /*seq*/) const override { return {}; }

  void Submit(RequestId id, ByteRange range, WriterEpoch writer_epoch = 1, Buffer payload = {}) {
    const RecordType type = payload.empty() ? RecordType::kDiscard : RecordType::kWrite;
    sequencer.Submit({.record = {{.range = range,
                                  .writer_epoch = writer_epoch,
                                  .request_id = id,
                                  .completed_below = 1,
                                  .type = type},
                                 std::move(payload)},
                      .on_done = [this](const Result<Acknowledgment>& result) {
                        results.push_back(result.status().code());
                      }});
  }

  void CommitThrough(Seq seq) {
    sequencer.MarkDurable(1, 0, seq);
    sequencer.MarkDurable(2, 0, seq);
  }

  std::vector<StatusCode> results;
  ByteBudget budget{kMiB};
  Sequencer sequencer{*this, budget, 1, 0, RequestTable(1)};
};

TEST_F(SequencerRulesTest, WriterThatHasNotFencedTheChunkIsRefused) {
  Submit(1, {0, 1}, /*writer_epoch=*/2);
  EXPECT_THAT(results, ElementsAre(StatusCode::kUnavailable));
  EXPECT_EQ(sequencer.GetLastSeq(), 0);
}

TEST_F(SequencerRulesTest, AtMost8192RecordsFollowTheStableSeq) {
  for (RequestId id = 1; id <= 8193; ++id) Submit(id, {id, 1});
  EXPECT_EQ(sequencer.GetLastSeq(), 8192);
  CommitThrough(1);
  EXPECT_EQ(sequencer.GetLastSeq(), 8193);
}

TEST_F(SequencerRulesTest, AtMost128MiBFollowTheStableSeq) {
  const Buffer payload = Buffer::Allocate(kMiB / 2);
  for (RequestId id = 1; id <= 257; ++id) Submit(id, {id * kMiB, payload.size()}, 1, payload);
  EXPECT_EQ(sequencer.GetLastSeq(), 256);
  CommitThrough(1);
  EXPECT_EQ(sequencer.GetLastSeq(), 257);
}

TEST_F(SequencerRulesTest, PrefixBeyondTheLastSeqIsNoVoteForLaterRecords) {
  CommitThrough(5);
  EXPECT_EQ(sequencer.GetStableSeq(), 0);
  Submit(1, {0, 1});
  CommitThrough(1);
  EXPECT_THAT(results, ElementsAre(StatusCode::kOk));
}

// The copy would otherwise wait for the range, and could then be refused although it was applied.
TEST_F(SequencerRulesTest, CopyOfUncommittedRequestGetsItsResult) {
  Submit(1, {0, 1});
  Submit(1, {0, 1});
  sequencer.ExpireWaiting();
  sequencer.ExpireWaiting();
  CommitThrough(1);
  EXPECT_THAT(results, ElementsAre(StatusCode::kOk, StatusCode::kOk));
}

TEST_F(SequencerRulesTest, CopyOfWaitingRequestGetsItsResult) {
  Submit(1, {0, 1});
  Submit(2, {0, 1});
  Submit(2, {0, 1});
  CommitThrough(1);
  CommitThrough(2);
  EXPECT_THAT(results, ElementsAre(StatusCode::kOk, StatusCode::kOk, StatusCode::kOk));
  EXPECT_EQ(sequencer.GetLastSeq(), 2);
}

}  // namespace
}  // namespace cleat
