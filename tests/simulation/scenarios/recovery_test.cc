// Primary changes that meet full logs, damaged images and dying sources.

#include "chunkserver/peer_messages.h"
#include "simulation/harness/message_decoding.h"
#include "simulation/scenarios/scenario_test.h"

namespace cleat {
namespace {

class RecoveryTest : public ScenarioTest {
 protected:
  // `predicate` has the signature bool(const NetworkPort& from, const NetworkPort& to, Message).
  template <typename Predicate>
  void DropMessages(Predicate predicate) {
    cluster->SetMessageFilter(
        [predicate](const NetworkPort& from, const NetworkPort& to, const Message& message) {
          return predicate(from, to, message) ? FilterAction::kDrop : FilterAction::kDeliver;
        });
  }

  void RestartMembers() {
    for (Node* node : FindMembers()) {
      node->machine.CrashProcesses();
      cluster->StartNode(*node);
    }
  }

  bool IsPrimary(const Node& node) {
    return cluster->GetMonitor().FindPrimaryMachine({volume->id, 0}) == node.GetName();
  }

  // The fetches of a new primary are lost for `stall`, and then its only source loses power.
  void CheckRecoveryAfterSourceDies(Duration stall) {
    StartCluster({}, 1);
    RecordedClient& writer = OpenClient(AccessMode::kWriter);
    Node& old_primary = FindPrimary();
    const std::vector<Node*> backups = FindBackups();
    Node& successor = *backups[0];
    DropMessages([&](const NetworkPort&, const NetworkPort& to, const Message& message) {
      return (to.machine == successor.GetName() && MatchMessage(message, kAppend)) ||
             MatchMessage(message, kFetch);
    });
    ASSERT_TRUE(IsOk(cluster->RunTask(writer.Write({0, 1}))));
    old_primary.machine.CrashProcesses();
    simulation.RunFor(stall);
    ASSERT_TRUE(cluster->RunUntil([&] { return !IsPrimary(successor); }, 60s));
    ASSERT_TRUE(cluster->RunUntil([&] { return IsPrimary(successor); }, 60s));
    simulation.RunFor(10ms);

    backups[1]->machine.LosePower();
    cluster->StartNode(old_primary);
    cluster->SetMessageFilter(nullptr);
    EXPECT_TRUE(IsOk(cluster->RunTask(writer.Write({0, 1}, 5s))));
  }

  // The primary checkpoints a write that the backups hold only in their logs. It then starts an
  // epoch alone, and its block is corrupted.
  void CheckRecoveryWithDamagedImage(bool restores_metadata) {
    StartCluster({}, 1);
    const auto backup = cluster->RunTask(GetAdministrator().Call(kBackUpMetadata, {}));
    ASSERT_TRUE(IsOk(backup.status()));
    RecordedClient& writer = OpenClient(AccessMode::kWriter);
    Node& damaged = FindPrimary();
    DropMessages([&](const NetworkPort& from, const NetworkPort&, const Message& message) {
      return MatchMessage(message, kProbe) || MatchMessage(message, kStart) ||
             (MatchMessage(message, kSeal) && from.machine != damaged.GetName());
    });
    ASSERT_TRUE(IsOk(cluster->RunTask(writer.Write({0, 1}))));
    const std::string cell = cluster->RunTask(writer.ReadAll())->front();
    simulation.RunFor(1s);

    RestartMembers();
    if (restores_metadata) {
      ASSERT_TRUE(IsOk(cluster->RunTask(GetAdministrator().RestoreMetadata(*backup, 1))));
    }
    simulation.RunFor(20s);
    ASSERT_EQ(CorruptImageBlocks(damaged.machine.GetDrive(), cell), 1);
    cluster->SetMessageFilter(nullptr);
    EXPECT_TRUE(IsOk(cluster->RunTask(OpenClient(AccessMode::kReader).Read({0, 1}, 30s))));
  }
};

TEST_F(RecoveryTest, EpochEndsWhenItsOnlySourceDies) { CheckRecoveryAfterSourceDies(0s); }

TEST_F(RecoveryTest, EpochEndsWhenItsOnlySourceDiesAfterTimeoutsHaveGrown) {
  CheckRecoveryAfterSourceDies(60s);
}

TEST_F(RecoveryTest, NeedsNoDamagedImageOfReplicaThatStartedAlone) {
  CheckRecoveryWithDamagedImage(/*restores_metadata=*/false);
}

// Every member must then take part in the merge.
TEST_F(RecoveryTest, NeedsNoDamagedImageAfterRestore) {
  CheckRecoveryWithDamagedImage(/*restores_metadata=*/true);
}

// The successor starts from its own record, which the merged log has only as a checkpoint.
TEST_F(RecoveryTest, FollowerFetchesRecordThatOnlyThePrimaryLists) {
  constexpr size_t kCellCount = 48;
  StartCluster({.store = {.log_bytes = kMiB}}, kCellCount);
  RecordedClient& writer = OpenClient(AccessMode::kWriter);
  const std::string checkpointed = FindPrimary().GetName();
  const std::string successor = FindBackups()[0]->GetName();
  const std::string lagging = FindBackups()[1]->GetName();
  DropMessages([&](const NetworkPort& from, const NetworkPort& to, const Message& message) {
    return MatchMessage(message, kProbe) || MatchMessage(message, kStart) ||
           (MatchMessage(message, kAppend) && to.machine == lagging) ||
           (MatchMessage(message, kSeal) &&
            (from.machine != checkpointed || to.machine == lagging));
  });
  // More than the primary retains for the lagging backup.
  ASSERT_TRUE(IsOk(cluster->RunTask(writer.Write({0, kCellCount}))));
  simulation.RunFor(1s);
  RestartMembers();
  simulation.RunFor(20s);

  DropMessages([&](const NetworkPort& from, const NetworkPort& to, const Message& message) {
    return (MatchMessage(message, kStart) &&
            (from.machine != successor || to.machine != lagging)) ||
           (MatchMessage(message, kSeal) && (from.machine != successor || to.machine == lagging));
  });
  EXPECT_TRUE(IsOk(cluster->RunTask(writer.Read({0, 1}, 60s))));
  cluster->SetMessageFilter(nullptr);
}

// Each log is full of records that only it has, and that the other must log before they are stable.
TEST_F(RecoveryTest, TwoFullLogsExchangeTheirRecords) {
  constexpr size_t kChunkCount = 6;
  StartCluster({.store = {.log_bytes = kMiB}}, 1, kBlockBytes, kChunkCount * kChunkBytes);
  CellLayout layout;
  for (size_t index = 0; index < kChunkCount; ++index) {
    layout.AddRegion(index * kChunkBytes, std::vector{220 * kKiB});
  }
  volume.emplace(cluster->GetVerdict(), std::string(volume->name), VolumeId(volume->id), layout);
  RecordedClient& writer = OpenClient(AccessMode::kWriter);
  DropMessages([](const NetworkPort&, const NetworkPort&, const Message& message) {
    return MatchMessage(message, kAppend) || MatchMessage(message, kFetch);
  });
  for (size_t cell = 0; cell < kChunkCount; ++cell) std::ignore = writer.Write({cell, cell + 1});
  simulation.RunFor(300ms);

  const std::vector<Node*> members = FindMembers();
  for (Node* node : members) node->machine.LosePower();
  cluster->SetMessageFilter(nullptr);
  cluster->StartNode(*members[0]);
  cluster->StartNode(*members[1]);
  EXPECT_TRUE(IsOk(cluster->RunTask(writer.ResolveWrites(30s))));
  cluster->StartNode(*members[2]);
  CheckContents();
}

}  // namespace
}  // namespace cleat
