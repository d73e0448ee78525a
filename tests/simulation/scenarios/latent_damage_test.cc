// K700, K701, K703. One structure is damaged on one node after another, with a scrub between. All
// nodes then lose power, and the volume, its snapshot and its clone must be whole.

#include "chunkserver/node/checked_file.h"
#include "simulation/harness/clone_workload.h"
#include "simulation/scenarios/scenario_test.h"
#include "store/image/block_table.h"
#include "store/log/log_format.h"
#include "store/store_files.h"

namespace cleat {
namespace {

constexpr Duration kLatentScrubInterval = 10s;

// Blocks of the files whose names contain `name_part`.
struct StoredStructure {
  std::string name;
  std::string name_part;
  std::vector<uint64_t> (*list_offsets)(const FileContents&);
};

std::vector<uint64_t> ListWrittenOffsets(const FileContents& file, ByteRange range) {
  std::vector<uint64_t> offsets;
  for (const uint64_t index : file.ListNonzeroBlocks()) {
    if (range.Overlaps({index * kBlockBytes, 1})) offsets.push_back(index * kBlockBytes);
  }
  return offsets;
}

template <uint64_t kBegin, uint64_t kEnd>
std::vector<uint64_t> ListOffsetsBetween(const FileContents& file) {
  return ListWrittenOffsets(file, ByteRange::FromBounds(kBegin, kEnd));
}

std::vector<uint64_t> ListOffsetsAfterHead(const FileContents& log) {
  const uint64_t end_offset = log.ListNonzeroBlocks().back() * kBlockBytes;
  return {end_offset + 64 * kBlockBytes, end_offset + 256 * kBlockBytes};
}

constexpr uint64_t kFirstSlotOffset = GetFileOffset(0, BlockState::kPrimarySlot);

class LatentDamageTest : public ScenarioTest,
                         public testing::WithParamInterface<std::tuple<StoredStructure, bool>> {
 protected:
  // The clone's base is a deleted snapshot, and the volume has a live one.
  void SetUp() override {
    StartCluster({.shard = {.scrub_interval = kLatentScrubInterval}}, /*cell_count=*/2);
    snapshots_.emplace(*cluster, *volume);
    clones_.emplace(*cluster, *volume, *snapshots_);
    RecordedClient& writer = OpenClient(AccessMode::kWriter);
    for (const bool is_cloned : {true, false}) {
      ASSERT_TRUE(IsOk(cluster->RunTask(writer.Write({0, 2}))));
      const SnapshotId id = *cluster->RunTask(snapshots_->CreateSnapshot());
      ASSERT_TRUE(IsOk(cluster->RunTask(snapshots_->CheckSnapshot(id))));
      if (!is_cloned) continue;
      ASSERT_TRUE(IsOk(cluster->RunTask(clones_->CloneSnapshot(id)).status()));
      ASSERT_TRUE(IsOk(cluster->RunTask(snapshots_->DeleteSnapshot(id))));
    }
    ASSERT_TRUE(IsOk(cluster->RunTask(writer.Write({0, 1}))));
    simulation.RunFor(2 * kLatentScrubInterval);
  }

  static void DamageStructure(SimulatedDrive& drive) {
    const auto& [structure, is_unreadable] = GetParam();
    size_t block_count = 0;
    for (const std::string& name : drive.ListFileNames()) {
      if (name.find(structure.name_part) == std::string::npos) continue;
      for (const uint64_t offset : structure.list_offsets(*drive.FindFile(name))) {
        is_unreadable ? drive.MakeBlockUnreadable(name, offset)
                      : drive.CorruptByte(name, offset + 8);
        ++block_count;
      }
    }
    EXPECT_GT(block_count, 0);
  }

  void ExpectSmallFilesIntact(Node& node) {
    Disk& disk = node.machine.StartProcess({}).GetDisk();
    for (const std::string& name : node.machine.GetDrive().ListFileNames()) {
      if (name.starts_with(kStoreFilePrefix)) continue;
      EXPECT_TRUE(IsOk(cluster->RunTask(ReadCheckedFile(disk, name)).status())) << name;
    }
  }

  std::optional<SnapshotWorkload> snapshots_;
  std::optional<CloneWorkload> clones_;
};

TEST_P(LatentDamageTest, ScrubsRepairItBeforeARestart) {
  const std::vector<Node*> members = FindMembers();
  for (Node* member : members) {
    DamageStructure(member->machine.GetDrive());
    simulation.RunFor(3 * kLatentScrubInterval);
  }
  for (Node* member : members) member->machine.LosePower();
  for (Node* member : members) {
    ExpectSmallFilesIntact(*member);
    member->machine.CrashProcesses();
    cluster->StartNode(*member);
  }
  ASSERT_NO_FATAL_FAILURE(WaitUntilHealthy());
  EXPECT_TRUE(IsOk(cluster->RunTask(OpenClient(AccessMode::kReader).ReadAll()).status()));
  EXPECT_TRUE(IsOk(cluster->RunTask(snapshots_->CheckAllSnapshots())));
  EXPECT_TRUE(IsOk(cluster->RunTask(clones_->CheckAllClones())));
}

INSTANTIATE_TEST_SUITE_P(
    , LatentDamageTest,
    testing::Combine(
        testing::ValuesIn(std::vector<StoredStructure>{
            {"Superblocks", ".log", ListOffsetsBetween<0, kSuperblockBytes>},
            {"LogBatches", ".log", ListOffsetsBetween<kSuperblockBytes, kGiB>},
            {"UnusedLogBlocks", ".log", ListOffsetsAfterHead},
            {"Tables", ".image", ListOffsetsBetween<0, kFirstSlotOffset>},
            {"Blocks", ".image", ListOffsetsBetween<kFirstSlotOffset, kImageFileBytes>},
            {"Summaries", ".image", ListOffsetsBetween<kImageFileBytes, GetSummaryOffset(2)>},
            {"Identity", "identity", ListOffsetsBetween<0, kMiB>},
            {"ChunkRecords", "chunk-records", ListOffsetsBetween<0, kMiB>},
            {"MetadataVersion", "metadata-version", ListOffsetsBetween<0, kMiB>}}),
        testing::Bool()),
    [](const auto& info) {
      return (std::get<1>(info.param) ? "Unreadable" : "Corrupt") + std::get<0>(info.param).name;
    });

}  // namespace
}  // namespace cleat
