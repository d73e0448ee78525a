// The guards of the rules W1 to W7 in a shard.

#include "simulation/scenarios/scripted_shard_test.h"

namespace cleat {
namespace {

using WriteRulesTest = ScriptedShardTest;

TEST_F(WriteRulesTest, PrimaryRefusesInconsistentRequestIds) {
  StartPrimary();
  std::vector requests(4, MakeWriteRequest(2));
  requests[0].body.writer_epoch = 0;
  requests[1].body.request_id = requests[1].body.completed_below = 0;
  requests[2].body.completed_below = 3;
  requests[3].trailer = Buffer::CopyFrom(ViewBytes(requests[3].body.request_id));
  for (const Packet<WriteRequest>& request : requests) {
    EXPECT_EQ(PollCode(client.Call(kWrite, request)), StatusCode::kInvalidArgument);
  }
  EXPECT_THAT(first_peer.appends, testing::IsEmpty());
}

TEST_F(WriteRulesTest, PrimaryRefusesPayloadThatFailsItsChecksum) {
  StartPrimary();
  Packet<WriteRequest> request = MakeWriteRequest(1);
  request.body.payload_crc ^= 1;
  EXPECT_EQ(PollCode(client.Call(kWrite, request)), StatusCode::kCorruptData);
  EXPECT_THAT(first_peer.appends, testing::IsEmpty());
}

TEST_F(WriteRulesTest, PrimaryAdmitsNoWriteAfterItsLeaseHasExpired) {
  StartPrimary();
  AssignmentUpdate update = MakeUpdate({});
  update.is_complete = false;
  update.lease_expiry = Instant::min();
  Apply(update);
  const auto write = StartWrite(1);
  EXPECT_THAT(first_peer.appends, testing::IsEmpty());
  update.lease_expiry = Instant::max();
  Apply(update);
  EXPECT_THAT(first_peer.appends, testing::SizeIs(1));
}

TEST_F(WriteRulesTest, PrimaryAdmitsNoWriteWithoutSupportOfAVoter) {
  StartPrimary();
  first_peer.WithdrawSupport();
  const auto supported_write = StartWrite(1);
  second_peer.WithdrawSupport();
  const auto unsupported_write = StartWrite(2);
  EXPECT_THAT(first_peer.appends, testing::SizeIs(1));
}

TEST_F(WriteRulesTest, BackupLogsRecordOnlyIfItHasSealedAndStartedItsEpoch) {
  StartBackup();
  EXPECT_FALSE(IsAcknowledged(MakeAppend(2, 1)));
  ASSERT_EQ(Seal(2), StatusCode::kOk);
  EXPECT_FALSE(IsAcknowledged(MakeAppend(1, 1)));
  EXPECT_FALSE(IsAcknowledged(MakeAppend(2, 1)));
  SendStart(2);
  EXPECT_TRUE(IsAcknowledged(MakeAppend(2, 1)));
}

TEST_F(WriteRulesTest, BackupLogsNoRecordThatContradictsItsMessage) {
  StartBackup();
  std::vector appends = {MakeAppend(1, 1), MakeAppend(1, 2), MakeAppend(1, 3), MakeAppend(1, 4)};
  appends[0].body.record.epoch = 2;
  appends[1].body.record.chunk.index = 1;
  appends[2].body.record.range.offset = kChunkBytes;
  appends[3].body.record.payload_crc ^= 1;
  for (const Packet<AppendMessage>& append : appends) {
    EXPECT_FALSE(IsAcknowledged(append)) << "seq " << append.body.record.seq;
  }
  EXPECT_TRUE(IsAcknowledged(MakeAppend(1, 5)));
}

TEST_F(WriteRulesTest, BackupLogsAtMost8192RecordsPastItsPrefix) {
  StartBackup();
  EXPECT_FALSE(IsAcknowledged(MakeAppend(1, 8193)));
  EXPECT_TRUE(IsAcknowledged(MakeAppend(1, 8192)));
}

class LargeLogWriteRulesTest : public ScriptedShardTest {
 protected:
  LargeLogWriteRulesTest() : ScriptedShardTest(/*log_bytes=*/288 * kMiB) {}
};

TEST_F(LargeLogWriteRulesTest, BackupLogsAtMost128MiBPastItsPrefix) {
  StartBackup();
  Packet<AppendMessage> append = MakeAppend(1, 2, std::string(8 * kMiB, 'x'));
  for (int count = 0; count < 16; ++count, ++append.body.record.seq) {
    ASSERT_TRUE(IsAcknowledged(append));
  }
  EXPECT_FALSE(IsAcknowledged(MakeAppend(1, append.body.record.seq)));
  EXPECT_TRUE(IsAcknowledged(MakeAppend(1, 1)));
}

TEST_F(WriteRulesTest, BackupAcknowledgesNeitherCopyOfARecordBeforeItIsDurable) {
  StartBackup();
  HoldDiskOperations();
  EXPECT_FALSE(IsAcknowledged(MakeAppend(1, 1)));
  EXPECT_FALSE(IsAcknowledged(MakeAppend(1, 1)));
  ReleaseDiskOperations();
  ASSERT_THAT(first_peer.statuses, testing::Not(testing::IsEmpty()));
  EXPECT_EQ(first_peer.statuses.back().contiguous_seq, 1);
}

TEST_F(WriteRulesTest, BackupAcknowledgesNoRecordThatItFailedToWrite) {
  StartBackup();
  machine.GetDrive().GetOptions().write_error_probability = 1;
  EXPECT_FALSE(IsAcknowledged(MakeAppend(1, 1)));
}

TEST_F(WriteRulesTest, FailedLocalWriteIsNoVote) {
  StartPrimary();
  HoldDiskOperations();
  auto write = StartWrite(1);
  Acknowledge(first_peer, 1);
  ASSERT_EQ(PollCode(write), StatusCode::kTimeout);
  machine.GetDrive().GetOptions().write_error_probability = 1;
  ReleaseDiskOperations();
  EXPECT_EQ(PollCode(write), StatusCode::kNotPrimary);
}

TEST_F(WriteRulesTest, AcknowledgmentOfLearnerIsNoVote) {
  StartPrimary();
  auto write = StartWrite(1);
  learner.status->durable_seq = 1;
  Acknowledge(learner, 1);
  ASSERT_EQ(PollCode(write), StatusCode::kTimeout);
  Acknowledge(first_peer, 1);
  EXPECT_EQ(PollCode(write), StatusCode::kOk);
}

TEST_F(WriteRulesTest, PrefixOfAnEarlierEpochIsNoVote) {
  StartPrimary(2);
  auto write = StartWrite(1);
  second_peer.status->started_epoch = 1;
  Acknowledge(second_peer, 1);
  ASSERT_EQ(PollCode(write), StatusCode::kTimeout);
  Acknowledge(first_peer, 1);
  EXPECT_EQ(PollCode(write), StatusCode::kOk);
}

TEST_F(WriteRulesTest, ReadAndBlockStatusCarryTheEpochOfTheLastFence) {
  StartPrimary();
  auto fence = client.Call(kFence, {{.chunk = kChunkId, .writer_epoch = 7}});
  RunUntilQuiet();
  Acknowledge(first_peer, 1);
  ASSERT_EQ(PollCode(fence), StatusCode::kOk);
  auto read = client.Call(kRead, {{.chunk = kChunkId, .range = {0, 1}}});
  auto run = client.Call(kFindLeadingRun, {{.chunk = kChunkId, .range = {0, 1}}});
  RunUntilQuiet();
  first_peer.Send(kConfirmed, {first_peer.confirmation_requests.back()});
  EXPECT_EQ(simulation.RunUntilDone(read)->body.writer_epoch, 7);
  EXPECT_EQ(simulation.RunUntilDone(run)->body.writer_epoch, 7);
}

}  // namespace
}  // namespace cleat
