#include "controller/placement/placement.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

namespace cleat {
namespace {

class PlacementTest : public testing::Test {
 protected:
  void AddNodes(size_t node_count, size_t rack_count, uint64_t total_bytes = 8 * kTiB) {
    for (size_t index = 0; index < node_count; ++index) {
      proto::NodeRecord record;
      record.set_node_id(ComputeNodeId(std::to_string(state_.GetNodes().size())).value);
      record.set_rack(std::to_string(index % rack_count));
      NodeState& node = state_.ApplyNode(record, 1);
      node.is_up = true;
      node.session.stats.set_total_bytes(total_bytes);
    }
  }

  VolumeState& PlaceChunks(size_t chunk_count) {
    proto::VolumeRecord volume_record;
    volume_record.set_volume_id(state_.GetVolumesByName().size() + 1);
    volume_record.set_name(std::to_string(volume_record.volume_id()));
    volume_record.set_size_bytes(chunk_count * kChunkBytes);
    VolumeState& volume = state_.ApplyVolume(volume_record, 1);
    for (ChunkState& chunk : volume.chunks) {
      const Copyset copyset = *SelectCopyset(state_, chunk);
      ChunkRecord record = chunk.record;
      record.primary_index = SelectFirstPrimary(state_, chunk, copyset);
      std::set<uint32_t> racks;
      for (size_t index = 0; index < kReplicaCount; ++index) {
        record.replicas[index].node = copyset[index]->id;
        racks.insert(copyset[index]->rack_index);
      }
      EXPECT_EQ(racks.size(), kReplicaCount);
      state_.UpdatePlan(chunk, record);
    }
    return volume;
  }

  ClusterState state_;
};

TEST_F(PlacementTest, FleetIsEvenAndEachNodeHasAFewDozenPeers) {
  AddNodes(600, 30);
  PlaceChunks(20'000);
  for (const NodeState* node : state_.GetNodes()) {
    std::set<NodeId> peers;
    for (const auto& [pair, count] : node->usage.copysets) peers.insert({pair.first, pair.second});
    EXPECT_GE(peers.size(), 16);
    EXPECT_LE(peers.size(), 32);
    EXPECT_NEAR(node->usage.replica_count, 100, 3);
  }
}

TEST_F(PlacementTest, ChunksOfANodeAreSpreadOverItsPeers) {
  AddNodes(12, 4);
  PlaceChunks(192);
  for (const NodeState* node : state_.GetNodes()) {
    std::map<NodeId, int64_t> shared_counts;
    for (const auto& [pair, count] : node->usage.copysets) {
      shared_counts[pair.first] += *count;
      shared_counts[pair.second] += *count;
    }
    EXPECT_NEAR(node->usage.replica_count, 48, 1);
    EXPECT_EQ(shared_counts.size(), 9);
    for (const auto& [peer, count] : shared_counts) EXPECT_LE(count, 20);  // The mean is 10.7.
  }
}

TEST_F(PlacementTest, PrimariesAreSpreadOverNodes) {
  AddNodes(4, 4);
  PlaceChunks(160);
  for (const NodeState* node : state_.GetNodes()) {
    EXPECT_NEAR(node->usage.primary_count, 40, 1);
  }
}

// K314.
TEST_F(PlacementTest, EmptyNodeGetsOnlyAShareOfANewVolume) {
  AddNodes(30, 6);
  PlaceChunks(3000);
  AddNodes(1, 1);
  const VolumeState& volume = PlaceChunks(64);
  const NodeState& new_node = *state_.GetNodes().back();
  EXPECT_EQ(new_node.usage.replica_count, 16);
  EXPECT_GT(new_node.usage.primary_count, 0);
  for (const auto& [node_id, count] : volume.primary_counts) EXPECT_LE(count, 4);
}

TEST_F(PlacementTest, LargerDisksGetMoreReplicas) {
  AddNodes(6, 3, 4 * kTiB);
  AddNodes(6, 3, 8 * kTiB);
  PlaceChunks(1200);
  for (const NodeState* node : state_.GetNodes()) {
    EXPECT_NEAR(node->usage.replica_count,
                node->session.stats.total_bytes() == 4 * kTiB ? 200 : 400, 10);
  }
}

TEST_F(PlacementTest, NodesThatAreDownOrFullGetNothing) {
  AddNodes(4, 4);
  state_.GetNodes()[0]->is_up = false;
  const VolumeState& volume = PlaceChunks(10);
  EXPECT_EQ(state_.GetNodes()[0]->usage.replica_count, 0);
  state_.GetNodes()[1]->session.stats.set_is_low_on_space(true);
  EXPECT_FALSE(SelectCopyset(state_, volume.chunks[0]));
}

}  // namespace
}  // namespace cleat
