// The guards of the rules M1 to M3 in a shard.

#include "chunkserver/node/record_archive.h"
#include "simulation/harness/message_decoding.h"
#include "simulation/scenarios/scenario_test.h"
#include "simulation/scenarios/scripted_shard_test.h"

namespace cleat {
namespace {

// In epoch 2, `learner` replaces `second_peer`.
class PromotionRulesTest : public ScriptedShardTest {
 protected:
  void SetUp() override {
    StartBackup(/*last_seq=*/1);
    Follow(second_peer, 2);
    stored_grant.members.back() = learner.MakeMember();
    promoting_grant.learners = {learner.MakeMember()};
    promoting_grant.next_members = stored_grant.members;
    AssignPrimary(2, promoting_grant);
  }

  Grant promoting_grant = MakeGrant();
  Grant stored_grant = MakeGrant();
};

TEST_F(PromotionRulesTest, MembersMayBeStoredOnlyAfterTwoNewOnesHaveStarted) {
  EXPECT_EQ(GetPhase(), PrimaryPhase::kRecovering);
  Follow(learner, 2);
  RunUntilQuiet();
  EXPECT_EQ(GetPhase(), PrimaryPhase::kAwaitingMembers);
}

TEST_F(PromotionRulesTest, PrimaryServesOnlyAfterItsVotersAreStoredAsMembers) {
  Follow(learner, 2);
  std::vector<Grant> other_grants = {promoting_grant, MakeGrant(), stored_grant, stored_grant};
  other_grants[2].members.front() = second_peer.MakeMember();
  other_grants[3].next_members = MakeGrant().members;
  for (const Grant& grant : other_grants) {
    AssignPrimary(2, grant);
    ASSERT_EQ(GetPhase(), PrimaryPhase::kAwaitingMembers);
  }
  EXPECT_EQ(ForceCheckpoint(2), 0);
  AssignPrimary(2, stored_grant);
  EXPECT_EQ(GetPhase(), PrimaryPhase::kServing);
}

using MembershipRulesTest = ScriptedShardTest;

TEST_F(MembershipRulesTest, PrimaryServesOnlyIfItCanVote) {
  Follow(first_peer, 1);
  ChunkAssignment assignment = MakeAssignment(1);
  assignment.grant = MakeGrant();
  assignment.can_vote = false;
  Apply(MakeUpdate({assignment}));
  EXPECT_EQ(GetPhase(), PrimaryPhase::kRecovering);
  AssignPrimary(1, MakeGrant());
  EXPECT_EQ(GetPhase(), PrimaryPhase::kServing);
}

TEST_F(MembershipRulesTest, PrimaryServesOnlyIfAnotherMemberCanVote) {
  Follow(first_peer, 1);
  first_peer.status->can_vote = 0;
  AssignPrimary(1, MakeGrant());
  EXPECT_EQ(GetPhase(), PrimaryPhase::kRecovering);
  first_peer.status->can_vote = 1;
  EXPECT_EQ(GetPhase(), PrimaryPhase::kServing);
}

TEST_F(MembershipRulesTest, AcknowledgmentOfMemberThatCannotVoteCommitsNothing) {
  StartPrimary();
  auto write = StartWrite(1);
  second_peer.status->can_vote = 0;
  Acknowledge(second_peer, 1);
  ASSERT_EQ(PollCode(write), StatusCode::kTimeout);
  Acknowledge(first_peer, 1);
  EXPECT_EQ(PollCode(write), StatusCode::kOk);
}

TEST_F(MembershipRulesTest, DelayedStatusOfEarlierProcessIsIgnored) {
  StartPrimary();
  const StatusMessage delayed_status = *first_peer.status;
  first_peer.status->boot_count = 2;
  first_peer.Send(kStatus, {*first_peer.status});
  RunUntilQuiet();
  first_peer.status.reset();
  first_peer.Send(kStatus, {delayed_status});
  RunUntilQuiet();
  EXPECT_THAT(shard->BuildReport().primaries.at(0).in_sync,
              testing::Contains(InSyncReplica{first_peer.GetId(), 2}));
}

using LearnerRulesTest = ScenarioTest;

TEST_F(LearnerRulesTest, LearnerThatHasNotSavedItsRecordReportsThatItCannotVote) {
  StartCluster({}, /*cell_count=*/1);
  Node& learner = cluster->AddChunkserver(/*rack_index=*/3);
  simulation.RunFor(1s);
  learner.machine.GetDrive().SetFilter([](const DiskOperation& operation) {
    return operation.file_name.starts_with(kRecordArchiveFileName);
  });
  std::vector<bool> can_vote_values;
  cluster->SetMessageFilter(
      [&](const NetworkPort& from, const NetworkPort&, const Message& message) {
        const auto status = MatchMessage(message, kStatus);
        if (status && from.machine == learner.GetName()) {
          can_vote_values.push_back(status->body.can_vote != 0);
        }
        return FilterAction::kDeliver;
      });
  const std::string member_name = FindBackups()[0]->GetName();
  EXPECT_TRUE(cluster->RunTask(GetAdministrator().SetDraining(member_name, true)).ok());
  simulation.RunFor(2s);
  cluster->SetMessageFilter(nullptr);
  EXPECT_THAT(can_vote_values, testing::AllOf(testing::Contains(false), testing::Each(false)));
}

class AssignmentRulesTest : public ScriptedShardTest {
 protected:
  // Returns nothing if the shard reports no replica.
  std::optional<ReplicaCondition> GetCondition() {
    const std::vector<ReplicaReport> replicas = shard->BuildReport().replicas;
    return replicas.empty() ? std::nullopt : std::optional(replicas.front().condition);
  }

  AssignmentUpdate MakeDeletion(ReplicaId replica_id) {
    AssignmentUpdate update = MakeUpdate({});
    update.deletions = {{kChunkId, replica_id}};
    return update;
  }
};

TEST_F(AssignmentRulesTest, ReplicaAnswersOnlyToItsOwnId) {
  StartBackup();
  Packet<AppendMessage> append = MakeAppend(1, 1);
  append.body.address.replica_id = {9};
  EXPECT_FALSE(IsAcknowledged(append));
  EXPECT_FALSE(IsConfirmed(append.body.address));
  EXPECT_EQ(PollCode(first_peer.Call(kSeal, {append.body.address})), StatusCode::kUnavailable);
}

TEST_F(AssignmentRulesTest, ReplicaThatACompleteAssignmentOmitsStopsAnswering) {
  StartBackup();
  Apply(MakeUpdate({}));
  EXPECT_FALSE(IsConfirmed(MakeAddress(1)));
  EXPECT_EQ(GetCondition(), ReplicaCondition::kUnassigned);
}

TEST_F(AssignmentRulesTest, NewReplicaHasSealedTheEpochOfItsAssignment) {
  AssignBackup(3);
  EXPECT_EQ(Seal(2), StatusCode::kStaleEpoch);
  EXPECT_EQ(Seal(3), StatusCode::kOk);
}

// A restart creates a replica again unless its version is durable, so it must not have answered.
TEST_F(AssignmentRulesTest, NewReplicaAnswersOnlyAfterItsVersionIsDurable) {
  // More snapshots than one log batch holds, so that the version is in a later batch.
  std::vector assigned(700, MakeAssignment(1));
  for (uint64_t index = 0; index < assigned.size(); ++index) assigned[index].chunk.index = index;
  machine.GetDrive().SetFilter([write_count = 0](const DiskOperation& operation) mutable {
    return operation.type == DiskOperationType::kWrite && ++write_count > 1;
  });
  Apply(MakeUpdate(assigned));
  EXPECT_FALSE(IsConfirmed(MakeAddress(1)));
  ReleaseDiskOperations();
  EXPECT_TRUE(IsConfirmed(MakeAddress(1)));
}

TEST_F(AssignmentRulesTest, AbsentReplicaIsLostAndNotCreatedAgain) {
  StartBackup(/*last_seq=*/1);
  SendProbe(1, {.stable_seq = 1});
  ASSERT_EQ(ForceCheckpoint(1), 1);
  ASSERT_EQ(machine.GetDrive().DeleteFiles(".image"), 1);
  RestartAfterPowerLoss();
  AssignBackup(1);
  EXPECT_EQ(GetCondition(), ReplicaCondition::kLost);
  EXPECT_EQ(Seal(2), StatusCode::kUnavailable);
}

TEST_F(AssignmentRulesTest, StoredReplicaWithAnotherIdIsNotTheAssignedOne) {
  StartBackup();
  ChunkAssignment assignment = MakeAssignment(1);
  assignment.replica_id = {9};
  Apply(MakeUpdate({assignment}));
  EXPECT_EQ(GetCondition(), ReplicaCondition::kLost);
}

TEST_F(AssignmentRulesTest, OlderAssignmentDoesNotBringBackADeletedReplica) {
  const AssignmentUpdate creation = MakeUpdate({MakeAssignment(1)});
  Apply(creation);
  Apply(MakeDeletion(kShardReplicaId));
  ASSERT_EQ(GetCondition(), std::nullopt);
  RestartAfterPowerLoss();
  EXPECT_EQ(shard->ApplyAssignment(creation).code(), StatusCode::kConflict);
}

TEST_F(AssignmentRulesTest, DeletionSparesAssignedReplicaAndAnotherId) {
  StartBackup(/*last_seq=*/1);
  AssignmentUpdate update = MakeDeletion(kShardReplicaId);
  update.assigned = {MakeAssignment(1)};
  Apply(update);
  Apply(MakeDeletion({9}));
  AssignBackup(1);
  EXPECT_EQ(Fetch(1, {1, 1, 1}), StatusCode::kOk);
}

}  // namespace
}  // namespace cleat
