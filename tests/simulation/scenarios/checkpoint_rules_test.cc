// The guards of the rules C1 to C4 in a shard.

#include "replication/request_table.h"
#include "simulation/scenarios/scripted_shard_test.h"

namespace cleat {
namespace {

class CheckpointRulesTest : public ScriptedShardTest {
 protected:
  static constexpr ByteRange kFirstMiB = {0, kMiB};

  Task<Result<Packet<ImageHeader>>> ReadImage(Epoch epoch, Seq min_checkpoint_seq = 0,
                                              CopyReceiverState receiver = {}) {
    return second_peer.Call(kReadImage, {{.address = MakeAddress(epoch),
                                          .range = kFirstMiB,
                                          .min_checkpoint_seq = min_checkpoint_seq,
                                          .includes_unchanged = 1,
                                          .max_read_bytes = kMiB},
                                         Buffer(),
                                         Buffer::CopyFrom(ViewBytes(receiver))});
  }

  static Packet<DigestResponse> BuildDigestResponse(uint64_t digest) {
    const DigestDetails details{.digest = digest};
    return {.body = {.range = kFirstMiB}, .payload = Buffer::CopyFrom(ViewBytes(details))};
  }

  Task<Result<Packet<DigestResponse>>> ComputeDigest(Epoch epoch, Seq seq) {
    return second_peer.Call(
        kDigest,
        {{.address = MakeAddress(epoch), .range = kFirstMiB, .seq = seq, .max_read_bytes = kMiB}});
  }

  // Starts a backup whose image has record 1. Returns a repair that writes the same blocks.
  Packet<RepairRequest> StartBackupWithImage() {
    StartBackup(/*last_seq=*/1);
    const auto image = simulation.RunUntilDone(ReadImage(1, /*min_checkpoint_seq=*/1));
    CLEAT_CHECK(image.ok());
    return {.body = {MakeAddress(1), image->body}, .payload = image->payload};
  }

  // The backup begins a copy towards `target_seq`, whose record is that of request `target_seq`.
  void BeginCopy(Seq target_seq) {
    RequestTable requests(1);
    requests.Apply(MakeAppend(1, target_seq).body.record);
    first_peer.fetch_response = Status(StatusCode::kNotFound);
    first_peer.begin_copy_response = Packet<BeginCopyResponse>{
        .body = {target_seq}, .payload = Buffer::CopyFrom(requests.Encode())};
    SendProbe(1, {}, target_seq);
    ASSERT_THAT(first_peer.image_requests, testing::Not(testing::IsEmpty()));
  }
};

TEST_F(CheckpointRulesTest, PrimaryCheckpointsOnlyWhatTwoMembersHold) {
  StartPrimary();
  const auto first_write = StartWrite(1);
  const auto second_write = StartWrite(2);
  Acknowledge(first_peer, 1);
  RunUntilQuiet();
  EXPECT_EQ(ForceCheckpoint(1), 1);
}

TEST_F(CheckpointRulesTest, RecoveredRecordIsNotStableBeforeThePrimaryServes) {
  StartBackup(/*last_seq=*/1);
  first_peer.seal_response = MakeSealResponse(1);
  AssignPrimary(2, MakeGrant());
  ASSERT_THAT(first_peer.starts, testing::Not(testing::IsEmpty()));
  EXPECT_EQ(ForceCheckpoint(2), 0);
}

TEST_F(CheckpointRulesTest, BackupTakesStableSeqOnlyInTheEpochThatItHasStarted) {
  StartBackup(/*last_seq=*/1);
  ASSERT_EQ(Seal(2), StatusCode::kOk);
  SendProbe(2, {.stable_seq = 1}, /*expected_seq=*/2);
  Packet<AppendMessage> append = MakeAppend(2, 2);
  append.body.limits.stable_seq = 1;
  EXPECT_FALSE(IsAcknowledged(append));
  EXPECT_EQ(ForceCheckpoint(2), 0);
  EXPECT_THAT(first_peer.fetches, testing::IsEmpty());
}

TEST_F(CheckpointRulesTest, PrimaryProbesNoFollowerThatHasNotStarted) {
  Follow(first_peer, 2);
  Follow(second_peer, 2);
  second_peer.status->started_epoch = 1;
  AssignPrimary(2, MakeGrant());
  ASSERT_EQ(GetPhase(), PrimaryPhase::kServing);
  EXPECT_THAT(second_peer.starts, testing::Not(testing::IsEmpty()));
  EXPECT_THAT(second_peer.probes, testing::IsEmpty());
}

TEST_F(CheckpointRulesTest, PrimaryRetainsRecordsForALaggingFollower) {
  StartPrimary();
  auto write = StartWrite(1);
  Acknowledge(first_peer, 1);
  ASSERT_EQ(PollCode(write), StatusCode::kOk);
  simulation.RunFor(60s);
  EXPECT_EQ(Fetch(1, {1, 1, 1}), StatusCode::kOk);
}

TEST_F(CheckpointRulesTest, PrefixOfAnEarlierEpochEndsNoRetention) {
  Follow(first_peer, 2);
  Follow(second_peer, 2);
  second_peer.status->started_epoch = 1;
  second_peer.status->contiguous_seq = 1;
  AssignPrimary(2, MakeGrant());
  auto write = StartWrite(1);
  Acknowledge(first_peer, 1);
  ASSERT_EQ(PollCode(write), StatusCode::kOk);
  simulation.RunFor(60s);
  EXPECT_EQ(Fetch(2, {1, 1, 2}), StatusCode::kOk);
}

TEST_F(CheckpointRulesTest, SealedReplicaRetainsTheRecordsThatItListed) {
  StartBackup(/*last_seq=*/1);
  first_peer.Send(kProbe, {{.address = MakeAddress(1),
                            .primary_id = first_peer.GetId(),
                            .limits = {.stable_seq = 1, .retained_seq = UINT64_MAX}}});
  ASSERT_EQ(Seal(2), StatusCode::kOk);
  simulation.RunFor(60s);
  EXPECT_EQ(Fetch(2, {1, 1, 1}), StatusCode::kOk);
}

TEST_F(CheckpointRulesTest, CopyOfAnEarlierEpochDoesNotKeepSourceFromCheckpointing) {
  StartBackup(/*last_seq=*/1);
  BeginCopy(/*target_seq=*/5);
  ASSERT_EQ(Seal(2), StatusCode::kOk);
  EXPECT_EQ(PollCode(ReadImage(2, /*min_checkpoint_seq=*/1)), StatusCode::kOk);
}

TEST_F(CheckpointRulesTest, SourceAnswersOnlyInItsSealedEpoch) {
  Packet<RepairRequest> repair = StartBackupWithImage();
  SendStart(2);
  ASSERT_TRUE(IsAcknowledged(MakeAppend(2, 2)));
  for (const Epoch epoch : {1, 3, 2}) {
    SCOPED_TRACE(epoch);
    const StatusCode expected_code = epoch == 2 ? StatusCode::kOk : StatusCode::kStaleEpoch;
    repair.body.address.epoch = epoch;
    EXPECT_EQ(Fetch(epoch, {2, 2, 2}), expected_code);
    EXPECT_EQ(PollCode(second_peer.Call(kBeginCopy, {{MakeAddress(epoch)}})), expected_code);
    EXPECT_EQ(PollCode(ReadImage(epoch)), expected_code);
    EXPECT_EQ(PollCode(ComputeDigest(epoch, 2)), expected_code);
    EXPECT_EQ(PollCode(second_peer.Call(kRepair, repair)), expected_code);
  }
}

TEST_F(CheckpointRulesTest, SealEndsTheRequestsOfLowerEpochs) {
  StartBackupWithImage();
  HoldDiskOperations();
  auto image = ReadImage(1);
  ASSERT_EQ(PollCode(image), StatusCode::kTimeout);
  machine.GetDrive().SetFilter(nullptr);
  ASSERT_EQ(Seal(2), StatusCode::kOk);
  ReleaseDiskOperations();
  EXPECT_NE(PollCode(image), StatusCode::kOk);
}

TEST_F(CheckpointRulesTest, SourceBelowTheTargetOfACopySendsNoBlock) {
  StartBackupWithImage();
  EXPECT_EQ(PollCode(ReadImage(1, /*min_checkpoint_seq=*/2)), StatusCode::kConflict);
}

TEST_F(CheckpointRulesTest, DamageOfAnOlderImageReplacesNoBlockOfTheRequester) {
  StartBackup();
  Packet<AppendMessage> append = MakeAppend(1, 1, "marker");
  append.body.limits.stable_seq = 1;
  ASSERT_TRUE(IsAcknowledged(append));
  ASSERT_EQ(ForceCheckpoint(1), 1);
  ASSERT_TRUE(IsAcknowledged(MakeAppend(1, 2)));
  CorruptStoredBytes("image", "marker");
  second_peer.seal_response = MakeSealResponse(1);
  AssignmentUpdate update = MakeUpdate({MakeAssignment(2)});
  update.assigned[0].grant = MakeGrant();
  update.lost_replicas = {first_peer.GetId()};
  Apply(std::move(update));

  // `second_peer` has copied blocks through seq 2 from the lost member.
  const auto read_seq_and_scope = [this](bool is_blocked) {
    const auto image = simulation.RunUntilDone(ReadImage(
        2, /*min_checkpoint_seq=*/1, {.image_valid_at = 2, .is_blocked_by_damage = is_blocked}));
    std::string_view trailer = image->trailer.view();
    return std::pair(image->body.valid_at, *ConsumeStruct<DamageScope>(trailer));
  };
  EXPECT_THAT(read_seq_and_scope(false), testing::Pair(1, DamageScope::kNone));
  EXPECT_THAT(read_seq_and_scope(true), testing::Pair(2, DamageScope::kOutdatedOrHole));
}

TEST_F(CheckpointRulesTest, BlocksThatFailTheirChecksumAreRefused) {
  Packet<RepairRequest> repair = StartBackupWithImage();
  repair.body.image.payload_crc ^= 1;
  EXPECT_EQ(PollCode(second_peer.Call(kRepair, repair)), StatusCode::kUnavailable);
}

TEST_F(CheckpointRulesTest, ReplicaThatHasNotStartedIsNeitherRepairedNorCompared) {
  Packet<RepairRequest> repair = StartBackupWithImage();
  ASSERT_EQ(Seal(2), StatusCode::kOk);
  repair.body.address.epoch = 2;
  EXPECT_EQ(PollCode(second_peer.Call(kRepair, repair)), StatusCode::kConflict);
  EXPECT_EQ(simulation.RunUntilDone(ComputeDigest(2, 1)).status().code(), StatusCode::kUnavailable);
}

TEST_F(CheckpointRulesTest, ReplicaIsNotRepairedDuringACopy) {
  Packet<RepairRequest> repair = StartBackupWithImage();
  BeginCopy(/*target_seq=*/5);
  repair.body.image.checkpoint_seq = repair.body.image.valid_at = 5;
  EXPECT_EQ(PollCode(second_peer.Call(kRepair, repair)), StatusCode::kConflict);
}

TEST_F(CheckpointRulesTest, CopyTowardsAnOverflowingCheckpointDoesNotBegin) {
  StartBackupWithImage();
  first_peer.fetch_response = Status(StatusCode::kNotFound);
  first_peer.begin_copy_response = Packet<BeginCopyResponse>{
      .body = {UINT64_MAX}, .payload = Buffer::CopyFrom(RequestTable(1).Encode())};
  SendProbe(1, {}, /*expected_seq=*/5);
  EXPECT_FALSE(first_peer.copy_requests.empty());
  EXPECT_TRUE(first_peer.image_requests.empty());
}

TEST_F(CheckpointRulesTest, StartEndsACopyOfAnEarlierEpoch) {
  StartBackupWithImage();
  BeginCopy(/*target_seq=*/5);
  SendStart(2);
  Packet<AppendMessage> append = MakeAppend(2, 2);
  append.body.limits.stable_seq = 2;
  ASSERT_TRUE(IsAcknowledged(append));
  EXPECT_EQ(ForceCheckpoint(2), 2);
}

TEST_F(CheckpointRulesTest, CopyInstallsTheRequestTableOfItsSource) {
  StartBackup();
  // The backup's own empty image serves as that of the source.
  auto image = simulation.RunUntilDone(second_peer.Call(
      kReadImage,
      {{.address = MakeAddress(1), .range = {0, kChunkBytes}, .max_read_bytes = kMiB}}));
  image->body.checkpoint_seq = image->body.valid_at = 5;
  first_peer.read_image_response = image;
  BeginCopy(/*target_seq=*/5);
  const auto checkpoint = simulation.RunUntilDone(second_peer.Call(kBeginCopy, {{MakeAddress(1)}}));
  EXPECT_EQ(checkpoint->body.checkpoint_seq, 5);
  EXPECT_TRUE(RequestTable::Decode(checkpoint->payload.view())->Contains(5));
  EXPECT_EQ(first_peer.image_requests.front().min_checkpoint_seq, 5);
}

TEST_F(CheckpointRulesTest, StartAccountsForBlocksThatStillWaitForTheImage) {
  Packet<RepairRequest> repair = StartBackupWithImage();
  Packet<AppendMessage> append = MakeAppend(1, 2);
  append.body.limits.stable_seq = 2;
  ASSERT_TRUE(IsAcknowledged(append));
  machine.GetDrive().SetFilter(
      [](const DiskOperation& operation) { return operation.file_name.ends_with(".image"); });
  ASSERT_EQ(PollCode(second_peer.Call(kBeginCopy, {{MakeAddress(1)}})), StatusCode::kTimeout);
  repair.body.image.checkpoint_seq = repair.body.image.valid_at = 3;
  ASSERT_EQ(PollCode(second_peer.Call(kRepair, repair)), StatusCode::kTimeout);
  SendStart(2, {{1, 2, 1}});
  ReleaseDiskOperations();
  EXPECT_FALSE(HasStarted(2));
  EXPECT_THAT(first_peer.fetches, testing::Not(testing::IsEmpty()));
}

TEST_F(CheckpointRulesTest, ReplicaAcknowledgesNoRecordUntilItsLogReachesItsImage) {
  Packet<RepairRequest> repair = StartBackupWithImage();
  repair.body.image.checkpoint_seq = repair.body.image.valid_at = 2;
  ASSERT_EQ(PollCode(second_peer.Call(kRepair, repair)), StatusCode::kOk);
  EXPECT_FALSE(IsAcknowledged(MakeAppend(1, 4)));
  EXPECT_TRUE(IsAcknowledged(MakeAppend(1, 2)));
  EXPECT_TRUE(IsAcknowledged(MakeAppend(1, 5)));
}

TEST_F(CheckpointRulesTest, VerificationAsksNoReplicaThatHasNotStarted) {
  Follow(first_peer, 2);
  Follow(second_peer, 2);
  second_peer.status->started_epoch = 1;
  AssignPrimary(2, MakeGrant());
  ASSERT_EQ(GetPhase(), PrimaryPhase::kServing);
  const auto verification = client.Call(kVerify, {{.chunk = kChunkId}});
  RunUntilQuiet();
  EXPECT_THAT(first_peer.digest_requests, testing::SizeIs(1));
  EXPECT_THAT(second_peer.digest_requests, testing::IsEmpty());
}

TEST_F(CheckpointRulesTest, VerificationHoldsCheckpointsAtItsSeq) {
  StartPrimary();
  const auto verification = client.Call(kVerify, {{.chunk = kChunkId}});
  RunUntilQuiet();
  ASSERT_THAT(first_peer.digest_requests, testing::SizeIs(1));
  auto write = StartWrite(1);
  Acknowledge(first_peer, 1);
  ASSERT_EQ(PollCode(write), StatusCode::kOk);
  EXPECT_EQ(ForceCheckpoint(1), 0);
}

// The source must reach any checkpoint of the target, and takes the seq that it is given as stable.
TEST_F(CheckpointRulesTest, RepairAsksItsSourceForExactlyTheStableSeq) {
  StartPrimary();
  const auto first_write = StartWrite(1);
  for (ScriptedPeer* peer : {&first_peer, &second_peer}) Acknowledge(*peer, 1);
  const auto second_write = StartWrite(2);
  Packet<DigestResponse> digest = BuildDigestResponse(0);
  second_peer.digest_response = digest;
  digest.trailer = Buffer::CopyFrom(ViewBytes(kFirstMiB));
  first_peer.digest_response = digest;
  const auto verification = client.Call(kVerify, {{.chunk = kChunkId}});
  RunUntilQuiet();
  ASSERT_THAT(second_peer.image_requests, testing::SizeIs(1));
  EXPECT_EQ(second_peer.image_requests.front().min_checkpoint_seq, 1);
}

TEST_F(CheckpointRulesTest, ThreeDifferentReplicasAreNotRepaired) {
  StartPrimary();
  first_peer.digest_response = BuildDigestResponse(1);
  second_peer.digest_response = BuildDigestResponse(2);
  EXPECT_EQ(PollCode(client.Call(kVerify, {{.chunk = kChunkId}})), StatusCode::kCorruptData);
  EXPECT_THAT(first_peer.image_requests, testing::IsEmpty());
  EXPECT_THAT(second_peer.image_requests, testing::IsEmpty());
}

}  // namespace
}  // namespace cleat
