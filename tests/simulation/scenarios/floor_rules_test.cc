// The guards of the rules P2 to P5 in a shard.

#include "simulation/scenarios/scripted_shard_test.h"

namespace cleat {
namespace {

class FloorRulesTest : public ScriptedShardTest {
 protected:
  // In epoch 1.
  void OfferFloor(Seq floor_seq) {
    first_peer.Send(kProbe, {{.address = MakeAddress(1), .primary_id = first_peer.GetId()},
                             Buffer::CopyFrom(ViewBytes(FloorTerms{.offer = {floor_seq, 1}}))});
    RunUntilQuiet();
  }

  // Returns the shard's reply to a seal of epoch 2.
  SealResponse OfferFloorAndSeal(Seq floor_seq) {
    OfferFloor(floor_seq);
    return simulation.RunUntilDone(first_peer.Call(kSeal, {MakeAddress(2)}))->body;
  }

  void SendStartAboveFloor(Seq floor_seq, FloorTerms terms) {
    first_peer.Send(kStart, {{.address = MakeAddress(2),
                              .primary_id = first_peer.GetId(),
                              .merged_epoch = 1,
                              .checkpoint_seq = floor_seq,
                              .last_seq = floor_seq,
                              .stable_epoch = 1},
                             Buffer::CopyFrom(ViewBytes(terms))});
    RunUntilQuiet();
  }

  // The shard learns a complete prefix in epoch 1, and then starts epoch 3. Returns whether it has
  // kept that prefix, whose epoch a seal reply reports for a checkpoint within it.
  bool KeepsCompletePrefix(Epoch primary_complete_epoch) {
    StartBackup(/*last_seq=*/2);
    first_peer.Send(kProbe, {{.address = MakeAddress(1), .primary_id = first_peer.GetId()},
                             Buffer::CopyFrom(ViewBytes(FloorTerms{.complete_seq = 2}))});
    RunUntilQuiet();
    const FloorTerms terms{.complete_epoch = primary_complete_epoch};
    first_peer.Send(kStart,
                    {{MakeAddress(3), first_peer.GetId(), /*merged_epoch=*/2, 0, /*last_seq=*/2},
                     Buffer::CopyFrom(ViewBytes(terms)),
                     EncodeRuns({{1, 2, 1}})});
    RunUntilQuiet();
    SendProbe(3, {.stable_seq = 2});
    EXPECT_EQ(ForceCheckpoint(3), 2);
    const auto reply = simulation.RunUntilDone(first_peer.Call(kSeal, {MakeAddress(4)}));
    return reply->body.stable_epoch == 1;
  }
};

TEST_F(FloorRulesTest, StartKeepsCompletePrefixIfThePrimaryHasKeptItsOwn) {
  EXPECT_TRUE(KeepsCompletePrefix(/*primary_complete_epoch=*/1));
}

TEST_F(FloorRulesTest, StartForgetsCompletePrefixIfThePrimaryHasNone) {
  EXPECT_FALSE(KeepsCompletePrefix(/*primary_complete_epoch=*/0));
}

TEST_F(FloorRulesTest, StartForgetsCompletePrefixAfterAMissedEpoch) {
  EXPECT_FALSE(KeepsCompletePrefix(/*primary_complete_epoch=*/2));
}

TEST_F(FloorRulesTest, SealReplyReportsFloorAsCheckpoint) {
  StartBackup(/*last_seq=*/1);
  const SealResponse response = OfferFloorAndSeal(2);
  EXPECT_EQ(response.checkpoint_seq, 2);
  EXPECT_EQ(response.stable_epoch, 1);
}

TEST_F(FloorRulesTest, HolderOfTheOfferedPrefixTakesNoFloor) {
  StartBackup(/*last_seq=*/2);
  EXPECT_EQ(OfferFloorAndSeal(2).checkpoint_seq, 0);
}

TEST_F(FloorRulesTest, PrefixThatGrowsWhileTheFloorIsStoredIsNotReportedAsComplete) {
  StartBackup();
  // Holds the superblock's write, which precedes the floor.
  machine.GetDrive().SetFilter([](const DiskOperation& operation) {
    return operation.type == DiskOperationType::kWrite && operation.range.offset == 0;
  });
  OfferFloor(1);
  ASSERT_TRUE(IsAcknowledged(MakeAppend(1, 1)));
  ASSERT_TRUE(IsAcknowledged(MakeAppend(1, 2)));
  EXPECT_EQ(first_peer.statuses.back().contiguous_seq, 2);
  EXPECT_TRUE(first_peer.statuses.back().is_partial != 0);
}

TEST_F(FloorRulesTest, PartialReplicaStartsIfThePrimaryAllowsItsFloor) {
  StartBackup();
  OfferFloorAndSeal(5);
  SendStartAboveFloor(5, {.allows_floor = 1});
  EXPECT_TRUE(HasStarted(2));
}

// A primary of a release without floors sends no terms.
TEST_F(FloorRulesTest, PartialReplicaCopiesFirstUnlessThePrimaryAllowsItsFloor) {
  StartBackup();
  OfferFloorAndSeal(5);
  SendStartAboveFloor(5, {});
  EXPECT_FALSE(HasStarted(2));
  EXPECT_THAT(first_peer.image_requests, testing::Not(testing::IsEmpty()));
}

TEST_F(FloorRulesTest, GrantHolderWithFloorReleasesItsEpochOnce) {
  StartBackup();
  OfferFloorAndSeal(5);
  first_peer.seal_response = MakeSealResponse(1);
  AssignPrimary(3, MakeGrant());
  EXPECT_EQ(GetPhase(), PrimaryPhase::kReleased);
  AssignPrimary(4, MakeGrant());
  EXPECT_EQ(GetPhase(), PrimaryPhase::kRecovering);
  EXPECT_THAT(first_peer.starts, testing::IsEmpty());
}

TEST_F(FloorRulesTest, ForcedRecoveryAbandonsTheFloor) {
  StartBackup();
  OfferFloorAndSeal(5);
  first_peer.seal_response = MakeSealResponse(0);
  Grant grant = MakeGrant();
  grant.is_forced_recovery = true;
  grant.required_seals = {kShardReplicaId};
  AssignPrimary(3, grant);
  EXPECT_THAT(first_peer.starts, testing::Not(testing::IsEmpty()));
  EXPECT_EQ(ForceCheckpoint(3), 5);
}

}  // namespace
}  // namespace cleat
