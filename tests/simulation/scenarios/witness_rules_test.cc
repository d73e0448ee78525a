// M5: a merge of two members, one of which may be rolled back.

#include "replication/history_fork.h"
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

// K1251. The merged log has a fork for the shard, which has missed its merge.
TEST_F(WitnessRulesTest, PrimaryRemovesItsOwnForks) {
  second_peer.seal_response = MakeSealResponse(2, {{1, 1, 1}});
  std::string payload(ViewBytes(LogTrust::kConfirmed));
  payload += ViewBytes(SealFlags());
  payload += ViewArrayBytes<LogRun>(EncodeForkRuns({{kShardReplicaId, 2, 1, 0, 1}}));
  (*second_peer.seal_response)->payload = Buffer::CopyFrom(payload);
  first_peer.seal_response = std::nullopt;
  AssignPrimary(3, MakeGrant());
  ASSERT_THAT(second_peer.starts, testing::Not(IsEmpty()));
  const auto reply = simulation.RunUntilDone(first_peer.Call(kSeal, {MakeAddress(4)}));
  ASSERT_EQ(reply->body.started_epoch, 3);
  std::string_view forks = reply->payload.view().substr(sizeof(LogTrust) + sizeof(SealFlags));
  EXPECT_THAT(ConsumeForkRuns(forks), IsEmpty());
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

// K1060
TEST_F(WitnessRulesTest, RepeatedWriteIsHeldBeyondTheBudgetOfWaitingRequests) {
  std::vector<Task<Result<Packet<ReadResponse>>>> reads;
  for (uint64_t length = kMaxRequestBytes; length > 0; length /= 2) {
    for (int count = 0; count < 4; ++count) {
      reads.push_back(client.Call(kRead, {ReadRequest{kChunkId, {0, length}}}));
    }
  }
  RunUntilQuiet();
  EXPECT_EQ(PollCode(StartWrite(2)), StatusCode::kNotPrimary);
  const ByteRange range = MakeWriteRequest(2).body.range;
  SendWitnessReport(
      2, {.writer_epoch = 1, .unanswered_writes = {{2, range}}, .sends_unanswered_writes = true});
  EXPECT_EQ(PollCode(StartWrite(3)), StatusCode::kNotPrimary);
  auto write = StartWrite(2);
  EXPECT_EQ(PollCode(write), StatusCode::kTimeout);
  EXPECT_THAT(first_peer.starts, testing::Not(IsEmpty()));
}

// K1100. They exceed the limit of one overflow file.
TEST_F(WitnessRulesTest, RepeatedWritesAreStagedInSeveralFiles) {
  const Buffer payload = Buffer::CopyFrom(std::string(kMaxRequestBytes, 1));
  WitnessReport report{.writer_epoch = 1, .sends_unanswered_writes = true};
  std::vector<Task<Result<Packet<WriteResponse>>>> writes;
  for (RequestId id = 2; id <= 4; ++id) {
    Packet<WriteRequest> request = MakeWriteRequest(id);
    request.body.range = {id * payload.size(), payload.size()};
    request.body.payload_crc = ComputeCrc32c(payload.view());
    request.payload = payload;
    report.unanswered_writes.push_back({id, request.body.range});
    writes.push_back(client.Call(kWrite, std::move(request)));
  }
  SendWitnessReport(2, std::move(report));
  ASSERT_TRUE(simulation.RunUntil([&] { return !first_peer.starts.empty(); }, 2s));
  EXPECT_EQ(first_peer.starts.front().repeated_write_count, 3);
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
