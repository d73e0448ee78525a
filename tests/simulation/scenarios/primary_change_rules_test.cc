// The guards of the rules R1 to R4 in a shard.

#include "simulation/scenarios/scripted_shard_test.h"

namespace cleat {
namespace {

using testing::IsEmpty;

using SealRulesTest = ScriptedShardTest;

TEST_F(SealRulesTest, ReplyWaitsUntilTheSealIsDurable) {
  StartBackup();
  HoldDiskOperations();
  auto seal = first_peer.Call(kSeal, {MakeAddress(2)});
  auto repeated_seal = first_peer.Call(kSeal, {MakeAddress(2)});
  ASSERT_EQ(PollCode(seal), StatusCode::kTimeout);
  ASSERT_EQ(PollCode(repeated_seal), StatusCode::kTimeout);
  ReleaseDiskOperations();
  EXPECT_EQ(PollCode(seal), StatusCode::kOk);
  EXPECT_EQ(PollCode(repeated_seal), StatusCode::kOk);
}

TEST_F(SealRulesTest, ReplyListsUnreadableRecordsWithoutWaitingForSlowReads) {
  StartBackup();
  const std::string padding(2 * kBlockBytes, 'p');
  ASSERT_TRUE(IsAcknowledged(MakeAppend(1, 1, padding)));
  ASSERT_TRUE(IsAcknowledged(MakeAppend(1, 2, padding + "marker")));
  CorruptStoredBytes("log", "marker");
  ASSERT_EQ(Fetch(1, {2, 2, 1}), StatusCode::kCorruptData);
  machine.GetDrive().SetFilter(
      [](const DiskOperation& operation) { return operation.type == DiskOperationType::kRead; });
  auto seal = first_peer.Call(kSeal, {MakeAddress(2)});
  simulation.RunFor(kStallTimeout);
  ASSERT_TRUE(seal.IsDone());
  const auto reply = seal.TakeResult();
  EXPECT_EQ(DecodeRuns(reply->payload.view().substr(sizeof(LogTrust) + sizeof(SealFlags))),
            (LogRuns{{2, 2, 1}}));
}

TEST_F(SealRulesTest, SealSurvivesPowerLoss) {
  StartBackup();
  ASSERT_EQ(Seal(2), StatusCode::kOk);
  RestartAfterPowerLoss();
  AssignBackup(1);
  EXPECT_FALSE(IsAcknowledged(MakeAppend(1, 1)));
  EXPECT_FALSE(IsConfirmed(MakeAddress(1)));
  EXPECT_TRUE(IsConfirmed(MakeAddress(2)));
}

TEST_F(SealRulesTest, ReplyListsThePendingAppends) {
  StartBackup();
  HoldDiskOperations();
  ASSERT_FALSE(IsAcknowledged(MakeAppend(1, 1)));
  machine.GetDrive().SetFilter(nullptr);
  auto seal = first_peer.Call(kSeal, {MakeAddress(2)});
  RunUntilQuiet();
  ReleaseDiskOperations();
  EXPECT_EQ(simulation.RunUntilDone(seal)->trailer.view(), EncodeRuns({{1, 1, 1}}).view());
}

TEST_F(SealRulesTest, ReplyWithAnOverflowingCheckpointIsNoVote) {
  Follow(first_peer, 1);
  first_peer.seal_response = Packet<SealResponse>{.body = {.checkpoint_seq = UINT64_MAX}};
  AssignPrimary(1, MakeGrant());
  EXPECT_EQ(GetPhase(), PrimaryPhase::kRecovering);
  EXPECT_GT(first_peer.seals.size(), 1U);
}

TEST_F(SealRulesTest, StartWhoseLogExceedsItsLastSeqIsIgnored) {
  StartBackup(/*last_seq=*/2);
  SendProbe(1, {.stable_seq = 2, .retained_seq = 2});
  ASSERT_EQ(ForceCheckpoint(1), 2U);
  first_peer.Send(kStart, {.body = {.address = MakeAddress(2),
                                    .primary_id = first_peer.GetId(),
                                    .merged_epoch = 1,
                                    .last_seq = 1},
                           .trailer = EncodeRuns({{1, 5, 1}})});
  RunUntilQuiet();
  EXPECT_FALSE(HasStarted(2));
  SendStart(2, {{1, 2, 1}});
  EXPECT_TRUE(HasStarted(2));
}

TEST_F(SealRulesTest, SealOfLowerEpochIsRefused) {
  StartBackup();
  ASSERT_EQ(Seal(3), StatusCode::kOk);
  EXPECT_EQ(Seal(2), StatusCode::kStaleEpoch);
}

TEST_F(SealRulesTest, SealThatAHigherOneOvertakesDoesNotSucceed) {
  StartBackup();
  HoldDiskOperations();
  auto lower_seal = first_peer.Call(kSeal, {MakeAddress(2)});
  RunUntilQuiet();
  auto higher_seal = second_peer.Call(kSeal, {MakeAddress(3)});
  RunUntilQuiet();
  ReleaseDiskOperations();
  EXPECT_NE(PollCode(lower_seal), StatusCode::kOk);
  EXPECT_EQ(PollCode(higher_seal), StatusCode::kOk);
}

// Otherwise the primary's log would be a vote for a record that its reply to the seal omits.
TEST_F(SealRulesTest, SealedPrimaryAdmitsNoWrite) {
  StartPrimary();
  ASSERT_EQ(Seal(2), StatusCode::kOk);
  EXPECT_EQ(PollCode(StartWrite(1)), StatusCode::kNotPrimary);
  EXPECT_THAT(second_peer.appends, IsEmpty());
}

TEST_F(SealRulesTest, PrimaryReleasesItsEpochWhenABackupReportsAHigherSeal) {
  StartPrimary();
  first_peer.status->sealed_epoch = 2;
  first_peer.Send(kStatus, {*first_peer.status});
  EXPECT_EQ(GetPhase(), PrimaryPhase::kReleased);
}

TEST_F(SealRulesTest, PrimarySealsNoMemberBeforeItsOwnSealIsDurable) {
  StartBackup();
  Follow(first_peer, 2);
  HoldDiskOperations();
  AssignPrimary(2, MakeGrant());
  EXPECT_THAT(first_peer.seals, IsEmpty());
  ReleaseDiskOperations();
  EXPECT_EQ(GetPhase(), PrimaryPhase::kServing);
}

TEST_F(SealRulesTest, RefusedSealEndsTheRecovery) {
  first_peer.seal_response = Status(StatusCode::kStaleEpoch);
  AssignPrimary(2, MakeGrant());
  EXPECT_EQ(GetPhase(), PrimaryPhase::kReleased);
}

class MergeRulesTest : public ScriptedShardTest {
 protected:
  // The shard has started epoch 1 with an empty log.
  void SetUp() override { StartBackup(); }

  // As a source's answer to kFetch.
  static Packet<Empty> MakeFetchResponse(const Packet<AppendMessage>& append) {
    std::string header;
    AppendRecordHeader(append.body.record, header);
    return {.payload = append.payload, .trailer = Buffer::CopyFrom(header)};
  }

  // `first_peer` alone has record 1, and reports a damaged image.
  void AnswerSealWithDamagedImage() {
    Packet<SealResponse> response = MakeSealResponse(1, {{1, 1, 1}});
    response.body.has_damaged_image = 1;
    first_peer.seal_response = response;
    first_peer.fetch_response = MakeFetchResponse(MakeAppend(1, 1));
  }

  void ExpectMergeThrough(Seq last_seq) {
    ASSERT_TRUE(simulation.RunUntil([&] { return !second_peer.starts.empty(); }, 1s));
    EXPECT_EQ(second_peer.starts.front().last_seq, last_seq);
  }
};

TEST_F(MergeRulesTest, MergeWaitsForASecondReply) {
  AssignPrimary(2, MakeGrant());
  EXPECT_THAT(second_peer.starts, IsEmpty());
  first_peer.seal_response = MakeSealResponse(1);
  ExpectMergeThrough(0);
}

TEST_F(MergeRulesTest, MergeWaitsForARequiredSeal) {
  Grant grant = MakeGrant();
  grant.required_seals = {first_peer.GetId()};
  second_peer.seal_response = MakeSealResponse(1);
  AssignPrimary(2, grant);
  EXPECT_THAT(second_peer.starts, IsEmpty());
  first_peer.seal_response = MakeSealResponse(1);
  ExpectMergeThrough(0);
}

TEST_F(MergeRulesTest, MergeIncludesDamagedReplicaOfAQuorumOfTwo) {
  AnswerSealWithDamagedImage();
  AssignPrimary(2, MakeGrant());
  ExpectMergeThrough(1);
}

TEST_F(MergeRulesTest, MergeIncludesDamagedReplicaWhoseSealIsRequired) {
  second_peer.seal_response = MakeSealResponse(1);
  second_peer.fetch_response = Status(StatusCode::kNotFound);
  Grant grant = MakeGrant();
  grant.required_seals = {first_peer.GetId()};
  AssignPrimary(2, grant);
  AnswerSealWithDamagedImage();
  ExpectMergeThrough(1);
}

TEST_F(MergeRulesTest, MergeExcludesDamagedReplicaThatIsUnconfirmed) {
  AnswerSealWithDamagedImage();
  (*first_peer.seal_response)->payload = Buffer::CopyFrom(ViewBytes(LogTrust::kUnconfirmed));
  second_peer.seal_response = MakeSealResponse(1);
  AssignPrimary(2, MakeGrant());
  ExpectMergeThrough(0);
}

TEST_F(MergeRulesTest, MergeIncludesDamagedReplicaBesideAnUnconfirmedOne) {
  second_peer.fetch_response = Status(StatusCode::kNotFound);  // Either may be asked first.
  AnswerSealWithDamagedImage();
  second_peer.seal_response = MakeSealResponse(1);
  (*second_peer.seal_response)->payload = Buffer::CopyFrom(ViewBytes(LogTrust::kUnconfirmed));
  AssignPrimary(2, MakeGrant());
  ExpectMergeThrough(1);
}

TEST_F(MergeRulesTest, EpochThatAMemberHasStartedIsNotMergedAgain) {
  first_peer.seal_response = MakeSealResponse(/*started_epoch=*/2);
  AssignPrimary(2, MakeGrant());
  EXPECT_EQ(GetPhase(), PrimaryPhase::kReleased);
  EXPECT_THAT(first_peer.starts, IsEmpty());
}

TEST_F(MergeRulesTest, RevokedGrantEndsServiceAndIsNotTakenAgain) {
  StartPrimary(2);
  AssignBackup(2);
  EXPECT_EQ(PollCode(StartWrite(1)), StatusCode::kNotPrimary);
  first_peer.seals.clear();
  AssignPrimary(2, MakeGrant());
  EXPECT_EQ(GetPhase(), PrimaryPhase::kReleased);
  EXPECT_THAT(first_peer.seals, IsEmpty());
}

// A source takes the seq that it is asked for as stable, which is wrong for an older log.
TEST_F(MergeRulesTest, ReplicaOfAnOlderEpochIsNoSource) {
  first_peer.seal_response = MakeSealResponse(2, {{1, 1, 2}});
  first_peer.fetch_response = Status(StatusCode::kUnavailable);
  second_peer.seal_response = MakeSealResponse(1, {{1, 1, 1}});
  Grant grant = MakeGrant();
  grant.required_seals = {first_peer.GetId(), second_peer.GetId()};
  AssignPrimary(3, grant);
  EXPECT_THAT(first_peer.fetches, testing::Not(IsEmpty()));
  EXPECT_THAT(second_peer.fetches, IsEmpty());
}

TEST_F(MergeRulesTest, FollowerLogsOnlyTheRecordThatItFetched) {
  std::vector records(3, MakeAppend(1, 1, "wrong"));
  records[0].body.record.seq = 2;
  records[1].body.record.chunk.index = 1;
  records[2].body.record.payload_crc ^= 1;
  for (const Packet<AppendMessage>& record : records) {
    first_peer.fetch_response = MakeFetchResponse(record);
    SendProbe(1, {}, /*expected_seq=*/1);
    EXPECT_EQ(Fetch(1, {1, 1, 1}), StatusCode::kNotFound);
    EXPECT_EQ(Fetch(1, {2, 2, 1}), StatusCode::kNotFound);
  }
  first_peer.fetch_response = MakeFetchResponse(MakeAppend(1, 1));
  SendProbe(1, {}, /*expected_seq=*/1);
  EXPECT_EQ(Fetch(1, {1, 1, 1}), StatusCode::kOk);
}

TEST_F(MergeRulesTest, FollowerStartsOnlyWhenItsFetchedRecordsAreDurable) {
  ASSERT_EQ(Seal(2), StatusCode::kOk);
  first_peer.fetch_response = MakeFetchResponse(MakeAppend(1, 1));
  // Only the first write, which is that of the record.
  machine.GetDrive().SetFilter([this](const DiskOperation& operation) {
    return operation.type == DiskOperationType::kWrite &&
           machine.GetDrive().GetHeldOperationCount() == 0;
  });
  SendStart(2, {{1, 1, 1}});
  SendStart(2, {{1, 1, 1}});
  EXPECT_FALSE(HasStarted(2));
  ReleaseDiskOperations();
  SendStart(2, {{1, 1, 1}});
  EXPECT_TRUE(HasStarted(2));
}

TEST_F(MergeRulesTest, FollowerStartsOnlyWhenItsPendingAppendsAreDurable) {
  HoldDiskOperations();
  ASSERT_FALSE(IsAcknowledged(MakeAppend(1, 1)));
  machine.GetDrive().SetFilter(nullptr);
  SendStart(2, {{1, 1, 1}});
  EXPECT_FALSE(HasStarted(2));
  ReleaseDiskOperations();
  SendStart(2, {{1, 1, 1}});
  EXPECT_TRUE(HasStarted(2));
}

TEST_F(MergeRulesTest, SourceServesRecordsByIdentity) {
  ASSERT_TRUE(IsAcknowledged(MakeAppend(1, 1)));
  EXPECT_EQ(Fetch(1, {1, 1, 2}), StatusCode::kNotFound);
}

TEST_F(MergeRulesTest, PrimaryServesOnlyAfterAnotherMemberHasStarted) {
  Follow(first_peer, 2);
  first_peer.status->started_epoch = 1;
  AssignPrimary(2, MakeGrant());
  EXPECT_EQ(GetPhase(), PrimaryPhase::kRecovering);
  Follow(first_peer, 2);
  EXPECT_EQ(GetPhase(), PrimaryPhase::kServing);
}

TEST_F(SealRulesTest, GrantIsReleasedIfTheDiskHangsDuringTheReplicasCreation) {
  HoldDiskOperations();
  Follow(first_peer, 1);
  AssignPrimary(1, MakeGrant());
  simulation.RunFor(kCheckpointStallTimeout);
  ASSERT_THAT(shard->BuildReport().primaries, testing::SizeIs(1));
  EXPECT_EQ(GetPhase(), PrimaryPhase::kReleased);
  ReleaseDiskOperations();
  EXPECT_EQ(GetPhase(), PrimaryPhase::kReleased);
  EXPECT_THAT(first_peer.starts, testing::IsEmpty());
}

}  // namespace
}  // namespace cleat
