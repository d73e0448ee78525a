// What the controller does beside a replica that has a damaged block.

#include <gmock/gmock.h>

#include "unit/control/test_cluster.h"

namespace cleat {
namespace {

class DamagedChunkTest : public ClusterTest {
 protected:
  // Writes a block of 'x', and then more than the log holds, so that the block is in the images.
  void WriteAndCheckpointBlock() {
    ASSERT_TRUE(WriteToEachChunk(block_).ok());
    for (int count = 0; count < 100; ++count) {
      const Buffer bytes = Buffer::CopyFrom(std::string(256 * kKiB, 'y'));
      ASSERT_TRUE(simulation_.RunUntilDone(volume_->Write(kMiB, bytes, 30s)).ok());
    }
    simulation_.RunFor(5s);
  }

  // Without its checksum, only a member that is in sync can repair the block (V7).
  void RestartWithDamagedBlock(TestNode& node, bool loses_checksum = false) {
    node.machine->LosePower();
    SimulatedDrive& drive = node.machine->GetDrive();
    for (const std::string& name : drive.ListFileNames()) {
      const FileContents& file = *drive.FindFile(name);
      for (const uint64_t index : file.ListNonzeroBlocks()) {
        if (file.GetBlock(index).data.view() != block_) continue;
        drive.CorruptByte(name, index * kBlockBytes);
        if (!loses_checksum || !name.ends_with(".image")) continue;
        // The version and the ID of the first table sector.
        for (const uint64_t offset : {4, 8}) drive.CorruptByte(name, offset);
      }
    }
    StartNode(node);
  }

  StatusCode ReadByte(uint64_t offset) {
    return simulation_.RunUntilDone(volume_->Read({offset, 1}, 20s)).status().code();
  }

  const std::string block_ = std::string(kBlockBytes, 'x');
};

TEST_F(DamagedChunkTest, LostNodeCanBeRemovedFromThreeRacks) {
  StartWithVolume(3, 3);
  nodes_[2].machine->LosePower();
  WriteAndCheckpointBlock();
  proto::RemoveNodeRequest removal;
  removal.set_name("node2");
  EXPECT_THAT(Call(kRemoveNode, removal).status().message(), testing::HasSubstr("add a node"));

  nodes_[1].machine->LosePower();
  RestartWithDamagedBlock(nodes_[0]);
  StartNode(nodes_[2]);
  ASSERT_EQ(ReadByte(0), StatusCode::kTimeout);
  removal.set_name("node1");
  ASSERT_TRUE(Call(kRemoveNode, removal).ok());
  EXPECT_EQ(ReadByte(kMiB), StatusCode::kOk);
  EXPECT_EQ(ReadByte(0), StatusCode::kCorruptData);
}

TEST_F(DamagedChunkTest, RebuildOfAMemberThatMayReturnKeepsItsProgress) {
  StartWithVolume(3, 3);
  WriteAndCheckpointBlock();
  nodes_[2].machine->LosePower();
  nodes_[2].ReplaceDisk();
  nodes_[2].machine->GetDrive().GetOptions().latency.usual = {15ms, 15ms};
  for (const size_t index : {0, 1}) RestartWithDamagedBlock(nodes_[index]);
  StartNode(nodes_[2]);
  ASSERT_TRUE(WaitUntil([&] { return GetClusterStatus().damaged_chunk_count() == 1; }));
  simulation_.RunFor(30s);
  EXPECT_EQ(DescribeFirstChunk().learners_size(), 1);
  ASSERT_TRUE(WriteToEachChunk(block_).ok());
  EXPECT_TRUE(WaitUntilHealthy());
}

TEST_F(DamagedChunkTest, FullMemberWithTheLastGoodCopyIsNotReplaced) {
  StartWithVolume(3, 3);
  WriteAndCheckpointBlock();
  SimulatedDrive& full_drive = nodes_[2].machine->GetDrive();
  full_drive.GetOptions().capacity_bytes = full_drive.GetUsedBytes();
  simulation_.RunFor(3s);
  for (uint64_t offset = 2 * kMiB; offset < 32 * kMiB; offset += 256 * kKiB) {
    const Buffer bytes = Buffer::CopyFrom(std::string(256 * kKiB, 'y'));
    ASSERT_TRUE(simulation_.RunUntilDone(volume_->Write(offset, bytes, 30s)).ok());
  }
  simulation_.RunFor(5s);
  for (const size_t index : {0, 1}) RestartWithDamagedBlock(nodes_[index], /*loses_checksum=*/true);
  ASSERT_EQ(ReadByte(0), StatusCode::kTimeout);
  StartNode(AddNode("spare", nodes_[2].rack));
  simulation_.RunFor(60s);
  full_drive.GetOptions().capacity_bytes = DriveOptions().capacity_bytes;
  EXPECT_EQ(ReadByte(0), StatusCode::kOk);
  EXPECT_TRUE(WaitUntilHealthy());
}

// K686.
TEST_F(DamagedChunkTest, UnreadableReplicaIsNoLossOfData) {
  StartWithVolume(3, 3);
  WriteAndCheckpointBlock();
  GetPrimary().machine->GetDrive().GetOptions().read_error_probability = 1;
  ASSERT_EQ(ReadByte(0), StatusCode::kOk);
  for (int second = 0; second < 40; ++second) {
    simulation_.RunFor(1s);
    ASSERT_EQ(GetClusterStatus().damaged_chunk_count(), 0) << GetStatusText();
  }
  EXPECT_EQ(GetClusterStatus().degraded_chunk_count(), 1);
}

// K684. The parameter is whether a read finds the damage before the rebuild does.
class AbsentGoodCopyTest : public DamagedChunkTest, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(, AbsentGoodCopyTest, testing::Bool());

TEST_P(AbsentGoodCopyTest, AbsentMemberIsNotReplaced) {
  options_.rebuild_delay = options_.rack_rebuild_delay = 40s;
  StartWithVolume(3, 3);
  WriteAndCheckpointBlock();
  nodes_[2].machine->LosePower();
  for (const size_t index : {0, 1}) RestartWithDamagedBlock(nodes_[index]);
  if (GetParam()) {
    ASSERT_EQ(ReadByte(0), StatusCode::kTimeout);
  }
  StartNode(AddNode("spare", nodes_[2].rack));
  simulation_.RunFor(90s);
  EXPECT_THAT(GetStatusText(), testing::HasSubstr("node node2 may have the last good copy"));
  StartNode(nodes_[2]);
  EXPECT_EQ(ReadByte(0), StatusCode::kOk);
  EXPECT_TRUE(WaitUntilHealthy());
}

}  // namespace
}  // namespace cleat
