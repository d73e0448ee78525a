// Primary changes on disks that are very slow, or that hang.

#include "chunkserver/peer_messages.h"
#include "simulation/harness/message_decoding.h"
#include "simulation/scenarios/scenario_test.h"

namespace cleat {
namespace {

class SlowRecoveryTest : public ScenarioTest {
 protected:
  void SetDiskLatencies(Duration latency) {
    for (Node* node : FindMembers()) {
      node->machine.GetDrive().GetOptions().latency.usual = {latency, latency};
    }
  }

  void CheckFailoverOnSlowDisks(Duration latency, Duration timeout) {
    StartCluster({}, 1);
    RecordedClient& writer = OpenClient(AccessMode::kWriter);
    Node& primary = FindPrimary();
    SetDiskLatencies(latency);
    primary.machine.CrashProcesses();
    EXPECT_TRUE(IsOk(cluster->RunTask(writer.Write({0, 1}, timeout))));
  }

  bool IsPrimary(const Node& node) {
    return cluster->GetMonitor().FindPrimaryMachine({volume->id, 0}) == node.GetName();
  }

  // K990. The primary's large messages stop reaching one backup, which later takes a floor, and
  // then the other.
  void CheckFailoverBesidePartialBackup(size_t lagging_index) {
    StartCluster({}, 2, kMiB);
    RecordedClient& writer = OpenClient(AccessMode::kWriter);
    const std::string primary_name = FindPrimary().GetName();
    std::string reachable_name = FindBackups()[1 - lagging_index]->GetName();
    for (Node* node : FindBackups())
      node->machine.GetDrive().GetOptions().latency.usual = {2ms, 2ms};
    cluster->SetMessageFilter(
        [&](const NetworkPort& from, const NetworkPort& to, const Message& message) {
          const bool is_dropped = from.machine == primary_name && to.machine != reachable_name &&
                                  message.payload.size() >= 64 * kKiB;
          return is_dropped ? FilterAction::kDrop : FilterAction::kDeliver;
        });
    ASSERT_TRUE(IsOk(cluster->RunTask(writer.Write({0, 1}))));
    reachable_name.clear();
    EXPECT_TRUE(IsOk(cluster->RunTask(writer.Write({1, 2}, 8s))));
    cluster->SetMessageFilter(nullptr);
    CheckContents();
  }

  // The first backup lacks a record, and its fetches are lost until its timeouts have grown.
  void CheckRecoveryAfterDiskHangs(size_t hung_backup_index) {
    StartCluster({.store = {.log_bytes = 8 * kMiB, .cache_bytes = 0}}, 1);
    RecordedClient& writer = OpenClient(AccessMode::kWriter);
    Node& old_primary = FindPrimary();
    const std::vector<Node*> backups = FindBackups();
    cluster->SetMessageFilter(
        [&](const NetworkPort&, const NetworkPort& to, const Message& message) {
          const bool is_dropped =
              MatchMessage(message, kFetch) ||
              (to.machine == backups[0]->GetName() && MatchMessage(message, kAppend));
          return is_dropped ? FilterAction::kDrop : FilterAction::kDeliver;
        });
    ASSERT_TRUE(IsOk(cluster->RunTask(writer.Write({0, 1}))));
    old_primary.machine.CrashProcesses();
    simulation.RunFor(60s);
    ASSERT_TRUE(cluster->RunUntil([&] { return !IsPrimary(*backups[0]); }, 60s));
    ASSERT_TRUE(cluster->RunUntil([&] { return IsPrimary(*backups[0]); }, 60s));
    simulation.RunFor(10ms);

    backups[hung_backup_index]->machine.GetDrive().SetFilter(
        [](const DiskOperation&) { return true; });
    cluster->SetMessageFilter(nullptr);
    cluster->StartNode(old_primary);
    EXPECT_TRUE(IsOk(cluster->RunTask(writer.Write({0, 1}, 10s))));
  }
};

TEST_F(SlowRecoveryTest, SealsOutlastTheFirstTimeout) { CheckFailoverOnSlowDisks(1200ms, 30s); }

TEST_F(SlowRecoveryTest, WritesOutlastTheStallTimeout) {
  StartCluster({}, 1);
  RecordedClient& writer = OpenClient(AccessMode::kWriter);
  SetDiskLatencies(3500ms);
  FindBackups()[0]->machine.LosePower();
  ASSERT_TRUE(IsOk(cluster->RunTask(writer.Write({0, 1}, 300s))));
  for (int count = 0; count < 3; ++count) {
    ASSERT_TRUE(IsOk(cluster->RunTask(writer.Write({0, 1}, 15s))));
  }
}

TEST_F(SlowRecoveryTest, BlockIsRepairedDuringWritesToSlowDisks) {
  StartCluster({}, 2);
  RecordedClient& writer = OpenClient(AccessMode::kWriter);
  ASSERT_TRUE(IsOk(cluster->RunTask(writer.Write({0, 1}))));
  const std::string block = cluster->RunTask(writer.ReadAll())->front().substr(0, 4 * kKiB);
  simulation.RunFor(1s);
  SetDiskLatencies(1200ms);
  SimulatedDrive& drive = FindPrimary().machine.GetDrive();
  ASSERT_EQ(CorruptImageBlocks(drive, block), 1);
  const Task<Status> verification = GetAdministrator().VerifyChunk({volume->id, 0});
  for (int count = 0; count < 100; ++count) {
    ASSERT_TRUE(IsOk(cluster->RunTask(writer.Write({1, 2}))));
  }
  EXPECT_EQ(CorruptImageBlocks(drive, block), 1) << "the image lacks the repaired block";
}

TEST_F(SlowRecoveryTest, BackupsServeWithoutRecordsThatTheLastPrimaryCannotSend) {
  StartCluster({}, 1, kMiB);
  RecordedClient& writer = OpenClient(AccessMode::kWriter);
  for (Node* node : FindBackups()) node->machine.GetDrive().GetOptions().latency.usual = {2ms, 2ms};
  cluster->SetMessageFilter([name = FindPrimary().GetName()](const NetworkPort& from,
                                                             const NetworkPort&,
                                                             const Message& message) {
    const bool is_dropped = from.machine == name && message.payload.size() >= kMiB;
    return is_dropped ? FilterAction::kDrop : FilterAction::kDeliver;
  });
  EXPECT_TRUE(IsOk(cluster->RunTask(writer.Write({0, 1}, 15s))));
}

TEST_F(SlowRecoveryTest, FirstBackupIsPartialBesideRecordsThatTheLastPrimaryCannotSend) {
  CheckFailoverBesidePartialBackup(0);
}

TEST_F(SlowRecoveryTest, SecondBackupIsPartialBesideRecordsThatTheLastPrimaryCannotSend) {
  CheckFailoverBesidePartialBackup(1);
}

TEST_F(SlowRecoveryTest, CopyFromThePrimaryDoesNotHideItsHungWrites) {
  constexpr size_t kCellCount = 2048;
  StartCluster({}, kCellCount, 64 * kKiB);
  RecordedClient& writer = OpenClient(AccessMode::kWriter);
  Node& primary = FindPrimary();
  const std::vector<Node*> backups = FindBackups();
  backups[0]->machine.LosePower();
  for (size_t cell = 0; cell < kCellCount; cell += 8) {
    ASSERT_TRUE(IsOk(cluster->RunTask(writer.Write({cell, cell + 8}))));
  }
  simulation.GetNetwork().GetOptions().transfer_time_per_kib = 500us;
  cluster->StartNode(*backups[0]);
  simulation.RunFor(2s);
  backups[1]->machine.LosePower();
  for (int count = 0; count < 20; ++count)
    ASSERT_TRUE(IsOk(cluster->RunTask(writer.Write({0, 1}))));
  cluster->StartNode(*backups[1]);
  primary.machine.GetDrive().SetFilter(
      [](const DiskOperation& operation) { return operation.type == DiskOperationType::kWrite; });
  EXPECT_TRUE(IsOk(cluster->RunTask(writer.Write({0, 1}, 15s))));
}

TEST_F(SlowRecoveryTest, EpochEndsWhenThePrimarysDiskHangs) { CheckRecoveryAfterDiskHangs(0); }

TEST_F(SlowRecoveryTest, EpochEndsWhenTheSourcesDiskHangs) { CheckRecoveryAfterDiskHangs(1); }

}  // namespace
}  // namespace cleat
