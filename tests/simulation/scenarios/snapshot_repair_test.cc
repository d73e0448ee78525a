// Damage to a block that only a snapshot still has (Y5).

#include "simulation/harness/snapshot_workload.h"
#include "simulation/scenarios/scenario_test.h"
#include "support/forged_blocks.h"

namespace cleat {
namespace {

class SnapshotRepairTest : public ScenarioTest {
 protected:
  void StartWithSnapshots(Duration scrub_interval) {
    StartCluster({.shard = {.scrub_interval = scrub_interval}}, /*cell_count=*/2);
    snapshots_.emplace(*cluster, *volume);
    RecordedClient& writer = OpenClient(AccessMode::kWriter);
    for (int count = 0; count < 2; ++count) {
      ASSERT_TRUE(IsOk(cluster->RunTask(writer.Write({0, 2}))));
      ASSERT_TRUE(IsOk(cluster->RunTask(snapshots_->CreateSnapshot()).status()));
    }
    frozen_block_ = cluster->RunTask(writer.ReadAll())->back().substr(0, kBlockBytes);
    ASSERT_TRUE(IsOk(cluster->RunTask(writer.Write({0, 2}))));
    simulation.RunFor(2s);
  }

  // Returns whether the block was intact.
  bool CorruptFrozenBlock(Node& node) {
    return CorruptImageBlocks(node.machine.GetDrive(), frozen_block_) == 1;
  }

  void CheckSnapshots() { EXPECT_TRUE(IsOk(cluster->RunTask(snapshots_->CheckAllSnapshots()))); }

  std::optional<SnapshotWorkload> snapshots_;
  std::string frozen_block_;
};

TEST_F(SnapshotRepairTest, ScrubRepairsBackup) {
  StartWithSnapshots(/*scrub_interval=*/10s);
  Node& backup = *FindBackups()[0];
  ASSERT_TRUE(CorruptFrozenBlock(backup));
  simulation.RunFor(15s);
  EXPECT_TRUE(CorruptFrozenBlock(backup));
}

// K510.
TEST_F(SnapshotRepairTest, DISABLED_ScrubRepairsBackupThatDiffersWithValidChecksums) {
  StartWithSnapshots(/*scrub_interval=*/10s);
  Node& backup = *FindBackups()[0];
  backup.machine.LosePower();  // Empties the cache of table pages.
  const std::string other_block(kBlockBytes, 'x');
  ASSERT_EQ(ForgeImageBlocks(backup.machine.GetDrive(), frozen_block_, other_block), 1);
  cluster->StartNode(backup);
  simulation.RunFor(30s);
  EXPECT_TRUE(CorruptFrozenBlock(backup)) << "the snapshot's replicas still differ";
}

TEST_F(SnapshotRepairTest, ReadWaitsForRepairOfPrimary) {
  StartWithSnapshots(/*scrub_interval=*/1000h);
  Node& primary = FindPrimary();
  ASSERT_TRUE(CorruptFrozenBlock(primary));
  CheckSnapshots();
  EXPECT_TRUE(CorruptFrozenBlock(primary));
}

TEST_F(SnapshotRepairTest, RebuildFromDamagedPrimaryGetsIntactBlock) {
  StartWithSnapshots(/*scrub_interval=*/1000h);
  ASSERT_TRUE(CorruptFrozenBlock(FindPrimary()));
  Node& backup = *FindBackups()[0];
  backup.machine.LosePower();
  backup.ReplaceDisk();
  ASSERT_TRUE(IsOk(cluster->RunTask(GetAdministrator().ReplaceDisk(backup.GetName())).status()));
  cluster->StartNode(backup);
  simulation.RunFor(15s);
  WaitUntilHealthy();
  CheckSnapshots();
  for (Node* member : FindMembers()) EXPECT_TRUE(CorruptFrozenBlock(*member));
}

TEST_F(SnapshotRepairTest, BlockWithoutGoodCopyAffectsOnlyItsSnapshot) {
  StartWithSnapshots(/*scrub_interval=*/10s);
  for (Node* member : FindMembers()) ASSERT_TRUE(CorruptFrozenBlock(*member));
  simulation.RunFor(15s);
  RecordedClient& writer = OpenClient(AccessMode::kWriter);
  EXPECT_TRUE(IsOk(cluster->RunTask(writer.ReadAll()).status()));
  EXPECT_TRUE(IsOk(cluster->RunTask(writer.Write({0, 2}))));
}

}  // namespace
}  // namespace cleat
