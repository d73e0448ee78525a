// M5: a merge of two members, one of which may be rolled back.

#include "simulation/scenarios/scripted_shard_test.h"

namespace cleat {
namespace {

using testing::IsEmpty;

class WitnessRulesTest : public ScriptedShardTest {
 protected:
  // The shard has record 1, `first_peer` is unconfirmed, and `second_peer` does not answer.
  void SetUp() override {
    StartBackup(1);
    Follow(first_peer, 2);
    first_peer.status->contiguous_seq = 1;
    (*first_peer.seal_response)->payload = Buffer::CopyFrom(ViewBytes(LogTrust::kUnconfirmed));
    AssignPrimary(2, MakeGrant());
    simulation.RunFor(kThirdReplyTimeout);
  }

  std::optional<WitnessRequest> GetWitnessRequest() {
    return shard->BuildReport().primaries.at(0).witness_request;
  }

  void SendWitnessReport(Epoch epoch, WitnessReport report) {
    AssignmentUpdate update = MakeUpdate({});
    update.is_complete = false;
    update.witness_responses = {{kChunkId, epoch, std::move(report)}};
    Apply(std::move(update));
  }
};

TEST_F(WitnessRulesTest, ReportForAnotherEpochIsIgnored) {
  SendWitnessReport(1, {});
  EXPECT_EQ(GetWitnessRequest(), WitnessRequest{second_peer.GetId()});
  SendWitnessReport(2, {.acknowledged = {{1, 1, 1}}});
  EXPECT_EQ(GetPhase(), PrimaryPhase::kServing);
  EXPECT_EQ(GetWitnessRequest(), std::nullopt);
}

TEST_F(WitnessRulesTest, MergeThatLacksAnAcknowledgedRecordWaitsForTheThirdMember) {
  SendWitnessReport(2, {.acknowledged = {{1, 2, 1}}});
  EXPECT_THAT(first_peer.starts, IsEmpty());
  EXPECT_EQ(GetWitnessRequest(), (WitnessRequest{second_peer.GetId(), true}));
  second_peer.seal_response = MakeSealResponse(1, {{1, 2, 1}});
  EXPECT_TRUE(simulation.RunUntil([&] { return !GetWitnessRequest(); }, 400ms));
  RunUntilQuiet();
  EXPECT_GT(first_peer.fetches.size() + second_peer.fetches.size(), 0);
}

// K320. A follower of release 0.3.0 starts without the repeated write.
TEST_F(WitnessRulesTest, RepeatedWriteIsAnsweredOnlyOnceAFollowerHasIt) {
  const ByteRange range = MakeWriteRequest(2).body.range;
  SendWitnessReport(
      2, {.writer_epoch = 1, .unanswered_writes = {{2, range}}, .sends_unanswered_writes = true});
  EXPECT_THAT(first_peer.starts, IsEmpty());
  auto write = StartWrite(2);
  EXPECT_EQ(PollCode(write), StatusCode::kTimeout);
  EXPECT_THAT(first_peer.starts, testing::Not(IsEmpty()));
  first_peer.status->contiguous_seq = 3;  // A no-op precedes it.
  EXPECT_EQ(PollCode(write), StatusCode::kOk);
}

TEST_F(WitnessRulesTest, ReadsWaitUntilTheWriterHasRepeatedItsUnansweredWrite) {
  const ByteRange range = MakeWriteRequest(2).body.range;
  SendWitnessReport(2, {.writer_epoch = 1, .unanswered_writes = {{2, range}}});
  const ReadRequest read{kChunkId, range};
  EXPECT_EQ(PollCode(client.Call(kRead, {read})), StatusCode::kUnavailable);
  EXPECT_THAT(first_peer.confirmation_requests, IsEmpty());

  auto write = StartWrite(2);
  Acknowledge(first_peer, 3);  // A no-op precedes it.
  const WriteResponse response = simulation.RunUntilDone(std::move(write))->body;
  EXPECT_EQ(std::tuple(response.epoch, response.seq, response.prefix_seq), std::tuple(2U, 3U, 3U));
  std::ignore = PollCode(client.Call(kRead, {read}));
  EXPECT_THAT(first_peer.confirmation_requests, testing::Not(IsEmpty()));
}

}  // namespace
}  // namespace cleat
