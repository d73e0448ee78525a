// Chunks that have lost two of their three replicas.

#include <gmock/gmock.h>

#include "unit/control/test_cluster.h"

namespace cleat {
namespace {

class ForcedRecoveryTest : public ClusterTest {
 protected:
  void WipeNode(TestNode& node) {
    node.machine->LosePower();
    node.machine->GetDrive().Wipe();
  }

  // Wipes and restarts all nodes but node0.
  void LoseTwoDisks() {
    simulation_.RunFor(2s);
    for (const size_t index : {1, 2}) WipeNode(nodes_[index]);
    for (const size_t index : {1, 2}) StartNode(nodes_[index]);
    simulation_.RunFor(15s);
  }

  proto::ForcedRecoveryPlan GetPlan() {
    proto::ForceRecoveryRequest request;
    request.set_name("v");
    return *Call(kForceRecovery, request);
  }

  Status ForceChunks(uint64_t chunk_count = 1) {
    proto::ForceRecoveryRequest request;
    request.set_name("v");
    request.set_volume_id(GetPlan().volume_id());
    for (uint64_t index = 0; index < chunk_count; ++index) request.add_chunk_indexes(index);
    return Call(kForceRecovery, request).status();
  }

  // Through a new reader, because a forced recovery fences `volume_`.
  bool IsReadable() {
    const auto reader =
        simulation_.RunUntilDone(client_->OpenVolume("v", AccessMode::kReader, 20s));
    return simulation_.RunUntilDone((*reader)->Read({0, 3}, 20s)).ok();
  }
};

TEST_F(ForcedRecoveryTest, ChunksAreRebuiltFromTheLastReplica) {
  StartWithVolume(3, 3, 6);
  LoseTwoDisks();
  ASSERT_EQ(GetPlan().chunks_size(), 6);
  EXPECT_EQ(GetPlan().chunks(0).source(), "node0");
  EXPECT_FALSE(IsReadable());

  ASSERT_TRUE(ForceChunks(6).ok());
  ASSERT_TRUE(WaitUntilHealthy());
  nodes_[0].machine->LosePower();
  EXPECT_EQ(WriteToEachChunk("new").code(), StatusCode::kFenced);
  OpenWriter();
  EXPECT_TRUE(EachChunkContains("old"));
}

TEST_F(ForcedRecoveryTest, LaggingReplicaLosesOnlyTheWritesThatItMissed) {
  StartWithVolume(3, 3);
  simulation_.RunFor(1s);
  nodes_[0].machine->LosePower();
  ASSERT_TRUE(WriteToEachChunk("new").ok());
  LoseTwoDisks();
  EXPECT_EQ(ForceChunks().code(), StatusCode::kConflict);  // node0 is down.

  StartNode(nodes_[0]);
  simulation_.RunFor(5s);
  ASSERT_TRUE(ForceChunks().ok());
  ASSERT_TRUE(WaitUntilHealthy());
  OpenWriter();
  EXPECT_TRUE(EachChunkContains("old"));
  ASSERT_TRUE(WriteToEachChunk("now").ok());
  EXPECT_TRUE(EachChunkContains("now"));
}

TEST_F(ForcedRecoveryTest, StoppedNodesCountAsLostOnlyAfterRemoval) {
  StartWithVolume(3, 3);
  for (const size_t index : {1, 2}) nodes_[index].machine->LosePower();
  simulation_.RunFor(15s);
  const std::vector<uint64_t> epochs = ListEpochs();
  EXPECT_EQ(GetPlan().chunks_size(), 0);
  ASSERT_TRUE(ForceChunks().ok());
  EXPECT_EQ(ListEpochs(), epochs);

  for (const size_t index : {1, 2})
    StartNode(AddNode("spare" + nodes_[index].name, nodes_[index].rack));
  simulation_.RunFor(5s);
  for (const size_t index : {1, 2}) {
    proto::RemoveNodeRequest removal;
    removal.set_name(nodes_[index].name);
    ASSERT_TRUE(Call(kRemoveNode, removal).ok());
  }
  ASSERT_TRUE(ForceChunks().ok());
  OpenWriter();
  EXPECT_TRUE(EachChunkContains("old"));
  EXPECT_THAT(ListReplicaNodes(), testing::ElementsAre("node0", "sparenode1", "sparenode2"));
}

TEST_F(ForcedRecoveryTest, NewReplicasNeverServeAnEmptyChunk) {
  StartWithVolume(3, 3);
  LoseTwoDisks();
  nodes_[0].machine->GetDrive().SetFilter([](const DiskOperation&) { return true; });
  ASSERT_TRUE(ForceChunks().ok());
  simulation_.RunFor(5s);
  WipeNode(nodes_[0]);
  nodes_[0].machine->GetDrive().SetFilter(nullptr);
  StartNode(nodes_[0]);
  EXPECT_FALSE(IsReadable());

  WipeNode(nodes_[1]);
  StartNode(nodes_[1]);
  simulation_.RunFor(5s);
  EXPECT_EQ(GetPlan().chunks_size(), 0);
}

}  // namespace
}  // namespace cleat
