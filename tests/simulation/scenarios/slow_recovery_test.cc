// Primary changes on disks that are very slow, or that hang.

#include "chunkserver/peer_messages.h"
#include "simulation/harness/message_decoding.h"
#include "simulation/scenarios/scenario_test.h"

namespace cleat {
namespace {

class SlowRecoveryTest : public ScenarioTest {
 protected:
  void CheckFailoverOnSlowDisks(Duration latency, Duration timeout) {
    StartCluster({}, 1);
    RecordedClient& writer = OpenClient(AccessMode::kWriter);
    Node& primary = FindPrimary();
    for (Node* node : FindMembers()) {
      node->machine.GetDrive().GetOptions().latency.usual = {latency, latency};
    }
    primary.machine.CrashProcesses();
    EXPECT_TRUE(IsOk(cluster->RunTask(writer.Write({0, 1}, timeout))));
  }

  bool IsPrimary(const Node& node) {
    return cluster->GetMonitor().FindPrimaryMachine({volume->id, 0}) == node.GetName();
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

TEST_F(SlowRecoveryTest, EpochEndsWhenThePrimarysDiskHangs) { CheckRecoveryAfterDiskHangs(0); }

TEST_F(SlowRecoveryTest, EpochEndsWhenTheSourcesDiskHangs) { CheckRecoveryAfterDiskHangs(1); }

}  // namespace
}  // namespace cleat
