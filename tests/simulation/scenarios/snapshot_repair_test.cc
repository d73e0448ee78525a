// Damage to a block that only a snapshot still has (Y5).

#include "base/crc32c.h"
#include "rpc/client_messages.h"
#include "simulation/harness/snapshot_workload.h"
#include "simulation/scenarios/scenario_test.h"
#include "store/image/block_table.h"
#include "support/forged_blocks.h"

namespace cleat {
namespace {

std::vector<std::string> ListImageNames(const Node& node) {
  std::vector<std::string> names = node.machine.GetDrive().ListFileNames();
  std::erase_if(names, [](const std::string& name) { return !name.ends_with(".image"); });
  return names;
}

class SnapshotRepairTest : public ScenarioTest {
 protected:
  void StartWithSnapshots(Duration scrub_interval) {
    StartCluster({.shard = {.scrub_interval = scrub_interval}}, /*cell_count=*/2);
    snapshots_.emplace(*cluster, *volume);
    RecordedClient& writer = OpenClient(AccessMode::kWriter);
    for (int count = 0; count < 2; ++count) {
      ASSERT_TRUE(IsOk(cluster->RunTask(writer.Write({0, 2}))));
      const Result<SnapshotId> id = cluster->RunTask(snapshots_->CreateSnapshot());
      ASSERT_TRUE(IsOk(id.status()));
      snapshot_ids_.push_back(*id);
    }
    frozen_block_ = cluster->RunTask(writer.ReadAll())->back().substr(0, kBlockBytes);
    ASSERT_TRUE(IsOk(cluster->RunTask(writer.Write({0, 2}))));
    simulation.RunFor(2s);
  }

  // Returns whether the block was intact.
  bool CorruptFrozenBlock(Node& node) {
    return CorruptImageBlocks(node.machine.GetDrive(), frozen_block_) == 1;
  }

  void CheckReadFromFullMember(bool loses_checksum);
  void CheckSnapshots() { EXPECT_TRUE(IsOk(cluster->RunTask(snapshots_->CheckAllSnapshots()))); }

  std::optional<SnapshotWorkload> snapshots_;
  std::vector<SnapshotId> snapshot_ids_;
  std::string frozen_block_;
};

TEST_F(SnapshotRepairTest, ScrubRepairsBackup) {
  StartWithSnapshots(/*scrub_interval=*/10s);
  Node& backup = *FindBackups()[0];
  ASSERT_TRUE(CorruptFrozenBlock(backup));
  simulation.RunFor(15s);
  EXPECT_TRUE(CorruptFrozenBlock(backup));
}

TEST_F(SnapshotRepairTest, ScrubRepairsBackupThatDiffersWithValidChecksums) {
  StartWithSnapshots(/*scrub_interval=*/10s);
  Node& backup = *FindBackups()[0];
  backup.machine.LosePower();  // Empties the cache of table pages.
  const std::string other_block(kBlockBytes, 'x');
  ASSERT_EQ(ForgeImageBlocks(backup.machine.GetDrive(), frozen_block_, other_block), 1);
  cluster->StartNode(backup);
  simulation.RunFor(30s);
  EXPECT_TRUE(CorruptFrozenBlock(backup)) << "the snapshot's replicas still differ";
}

// K510. The last cell of the block is lost on all members, and the first only on the primary.
TEST_F(SnapshotRepairTest, RepairCombinesFragments) {
  StartCluster({.shard = {.scrub_interval = 10s}}, /*cell_count=*/4, kKiB);
  snapshots_.emplace(*cluster, *volume);
  volume->may_have_bit_rot = true;
  RecordedClient& writer = OpenClient(AccessMode::kWriter);
  ASSERT_TRUE(IsOk(cluster->RunTask(writer.Write({0, 4}))));
  frozen_block_ = cluster->RunTask(writer.ReadAll())->back();
  simulation.RunFor(2s);
  for (Node* member : FindMembers()) ASSERT_TRUE(CorruptFrozenBlock(*member));
  ASSERT_TRUE(IsOk(cluster->RunTask(writer.Write({0, 3}))));
  const SnapshotId id = *cluster->RunTask(snapshots_->CreateSnapshot());
  ASSERT_TRUE(IsOk(cluster->RunTask(writer.Write({0, 4}))));
  simulation.RunFor(2s);
  const auto handle = *cluster->RunTask(snapshots_->OpenSnapshot(id));
  const auto read_cells = [&] { return cluster->RunTask(handle->Read({0, 3 * kKiB}, 10s)); };
  const Result<Buffer> expected = read_cells();
  ASSERT_TRUE(IsOk(expected.status()));
  for (const std::string& name : ListImageNames(FindPrimary())) {
    if (name.ends_with(".1.image")) continue;  // The head.
    FindPrimary().machine.GetDrive().CorruptByte(name,
                                                 GetFileOffset(100, BlockState::kPrimarySlot));
  }
  simulation.RunFor(30s);
  const Result<Buffer> repaired = read_cells();
  ASSERT_TRUE(IsOk(repaired.status()));
  EXPECT_EQ(repaired->view(), expected->view());
}

void SnapshotRepairTest::CheckReadFromFullMember(bool loses_checksum) {
  constexpr size_t kCellCount = 512;
  StartCluster({.store = {.log_bytes = kMiB}}, kCellCount, 16 * kKiB);
  snapshots_.emplace(*cluster, *volume);
  RecordedClient& writer = OpenClient(AccessMode::kWriter);
  ASSERT_TRUE(IsOk(cluster->RunTask(writer.Write({0, 1}))));
  const auto handle =
      *cluster->RunTask(snapshots_->OpenSnapshot(*cluster->RunTask(snapshots_->CreateSnapshot())));
  const auto read_block = [&](Duration timeout) {
    return cluster->RunTask(handle->Read({0, kBlockBytes}, timeout));
  };
  frozen_block_ = read_block(15s)->view();
  simulation.RunFor(2s);
  const std::vector<Node*> backups = FindBackups();
  SimulatedDrive& drive = backups[1]->machine.GetDrive();
  drive.GetOptions().capacity_bytes = drive.GetUsedBytes();
  for (size_t cell = 1; cell < kCellCount; ++cell) {
    ASSERT_TRUE(IsOk(cluster->RunTask(writer.Write({cell, cell + 1}))));
  }
  for (Node* node : {&FindPrimary(), backups[0]}) {
    ASSERT_TRUE(CorruptFrozenBlock(*node));
    for (const std::string& name : ListImageNames(*node)) {
      if (!loses_checksum || name.ends_with(".1.image")) continue;  // The head.
      for (uint64_t offset = 0; offset < kSectorBytes; ++offset) {
        node->machine.GetDrive().CorruptByte(name, offset);
      }
    }
  }
  const Status status = read_block(15s).status();
  drive.GetOptions().capacity_bytes = DriveOptions().capacity_bytes;
  ASSERT_TRUE(IsOk(read_block(60s).status()));
  EXPECT_TRUE(IsOk(status)) << "the snapshot's read waited for free space";
}

// K1014.
TEST_F(SnapshotRepairTest, FullMemberWithTheLastGoodCopyServesASnapshot) {
  CheckReadFromFullMember(/*loses_checksum=*/false);
}

TEST_F(SnapshotRepairTest, DISABLED_FullMemberWithTheLastChecksumServesASnapshot) {
  CheckReadFromFullMember(/*loses_checksum=*/true);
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

TEST_F(SnapshotRepairTest, SnapshotWithAnUnreadableSectorIsFreed) {
  StartWithSnapshots(/*scrub_interval=*/10s);
  Node& backup = *FindBackups()[0];
  const std::string layer_name = ListImageNames(backup).front();
  ASSERT_TRUE(layer_name.ends_with(".1.image"));
  backup.machine.GetDrive().MakeBlockUnreadable(layer_name,
                                                GetFileOffset(0, BlockState::kPrimarySlot));
  for (const SnapshotId id : {snapshot_ids_[1], snapshot_ids_[0]}) {
    ASSERT_TRUE(IsOk(cluster->RunTask(snapshots_->DeleteSnapshot(id))));
  }
  simulation.RunFor(60s);
  EXPECT_EQ(ListImageNames(backup).size(), 1) << "the deleted layers were not freed";
}

TEST_F(SnapshotRepairTest, WriterCannotInventSnapshots) {
  StartWithSnapshots(/*scrub_interval=*/1000h);
  const ChunkId chunk{volume->id, 0};
  const Buffer payload = Buffer::CopyFrom("x");
  for (uint64_t count = 1; count <= 2 * kMaxSnapshotsPerVolume; ++count) {
    const WriteRequest request{.chunk = chunk,
                               .range = {kGiB, payload.size()},
                               .writer_epoch = 1,
                               .request_id = 1000 + count,
                               .completed_below = 1000 + count,
                               .payload_crc = ComputeCrc32c(payload.view()),
                               .has_snapshot_id = 1};
    const SnapshotId id = snapshot_ids_.back() + 2 * count;
    std::ignore = cluster->RunTask(GetAdministrator().CallPrimary(
        chunk, kWrite, {request, payload, Buffer::CopyFrom(ViewBytes(id))}));
  }
  simulation.RunFor(60s);
  EXPECT_LE(ListImageNames(FindPrimary()).size(), kMaxSnapshotsPerVolume + 1)
      << "the chunk keeps too many layers";
}

}  // namespace
}  // namespace cleat
