// Each kind of stored structure is damaged on all members in turn, with one scrub between them.

#include "simulation/harness/clone_workload.h"
#include "simulation/scenarios/scenario_test.h"
#include "store/image/block_table.h"
#include "store/log/log_format.h"

namespace cleat {
namespace {

constexpr Duration kScrubInterval = 10s;

struct Structure {
  std::string_view name;
  std::string_view file_suffix;  // Empty for all files but the log and the images.
  ByteRange file_range;

  bool IsInFile(std::string_view file_name) const {
    if (!file_suffix.empty()) return file_name.ends_with(file_suffix);
    return !file_name.ends_with(".log") && !file_name.ends_with(".image");
  }
};

constexpr uint64_t kSlotOffset = GetFileOffset(0, BlockState::kPrimarySlot);
constexpr std::array kStructures = {
    Structure{"Superblocks", ".log", {0, kSuperblockBytes}},
    Structure{"LogBlocks", ".log", {kSuperblockBytes, kGiB}},
    Structure{"TablePages", ".image", {0, kSlotOffset}},
    Structure{"DataBlocks", ".image", {kSlotOffset, 2 * kChunkBytes}},
    Structure{"Summaries", ".image", {GetSummaryOffset(0), 2 * kSummarySlotBytes}},
    Structure{"NodeFiles", "", {0, kGiB}}};

class StructureDamageTest : public ScenarioTest, public testing::WithParamInterface<Structure> {
 protected:
  // Corrupts each sector of the structure's nonzero blocks, and returns the number of those.
  static size_t CorruptStructure(SimulatedDrive& drive) {
    size_t block_count = 0;
    for (const std::string& name : drive.ListFileNames()) {
      if (!GetParam().IsInFile(name)) continue;
      for (const uint64_t index : drive.FindFile(name)->ListNonzeroBlocks()) {
        if (!GetParam().file_range.Overlaps({index * kBlockBytes, kBlockBytes})) continue;
        for (uint64_t offset = 8; offset < kBlockBytes; offset += kSectorBytes) {
          drive.CorruptByte(name, index * kBlockBytes + offset);
        }
        ++block_count;
      }
    }
    return block_count;
  }
};

// The volume has live, deleted and shared layers, and a clone of a clone.
TEST_P(StructureDamageTest, ScrubsKeepEveryByteOfVolumeSnapshotsAndClones) {
  StartCluster({.shard = {.scrub_interval = kScrubInterval}}, /*cell_count=*/8);
  SnapshotWorkload snapshots(*cluster, *volume);
  CloneWorkload clones(*cluster, *volume, snapshots);
  RecordedClient& writer = OpenClient(AccessMode::kWriter);
  std::vector<SnapshotId> ids;
  for (size_t index = 0; index < 3; ++index) {
    ASSERT_TRUE(IsOk(cluster->RunTask(writer.Write({2 * index, 8}))));
    ids.push_back(*cluster->RunTask(snapshots.CreateSnapshot()));
    ASSERT_TRUE(IsOk(cluster->RunTask(snapshots.CheckSnapshot(ids.back()))));
  }
  CloneWorkload::Clone& clone = **cluster->RunTask(clones.CloneSnapshot(ids[1]));
  ASSERT_TRUE(IsOk(cluster->RunTask(clones.ChangeClone(clone))));
  ASSERT_TRUE(IsOk(cluster->RunTask(clones.CloneAgain(clone)).status()));
  ASSERT_TRUE(IsOk(cluster->RunTask(clones.ChangeClone(clone))));
  ASSERT_TRUE(IsOk(cluster->RunTask(snapshots.DeleteSnapshot(ids[0]))));
  ASSERT_TRUE(IsOk(cluster->RunTask(writer.Write({6, 8}))));
  simulation.RunFor(2 * kScrubInterval);

  const std::vector<Node*> members = FindMembers();
  for (Node* member : members) {
    ASSERT_GT(CorruptStructure(member->machine.GetDrive()), 0);
    simulation.RunFor(kScrubInterval + 2s);
  }
  for (Node* node : cluster->ListNodes(NodeKind::kChunkserver)) node->machine.LosePower();
  for (Node* node : cluster->ListNodes(NodeKind::kChunkserver)) cluster->StartNode(*node);
  WaitUntilHealthy();
  CheckContents();
  EXPECT_TRUE(IsOk(cluster->RunTask(snapshots.CheckAllSnapshots())));
  EXPECT_TRUE(IsOk(cluster->RunTask(clones.CheckAllClones())));
}

INSTANTIATE_TEST_SUITE_P(Each, StructureDamageTest, testing::ValuesIn(kStructures),
                         [](const auto& info) { return std::string(info.param.name); });

}  // namespace
}  // namespace cleat
