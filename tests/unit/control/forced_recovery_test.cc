// Chunks that have lost two of their three replicas.

#include <gmock/gmock.h>

#include "chunkserver/node/record_archive.h"
#include "controller/restore/replica_survey.h"
#include "rpc/snapshot_methods.h"
#include "unit/control/test_cluster.h"

namespace cleat {
namespace {

class ForcedRecoveryTest : public ClusterTest {
 protected:
  void WipeNode(TestNode& node) {
    node.machine->LosePower();
    node.ReplaceDisk();
  }

  // Wipes and restarts all nodes but node0.
  void LoseTwoDisks() {
    simulation_.RunFor(2s);
    for (const size_t index : {1, 2}) WipeNode(nodes_[index]);
    for (const size_t index : {1, 2}) StartNode(nodes_[index]);
    simulation_.RunFor(15s);
  }

  // Leaves "new" on node1 and node2 only, and all nodes stopped.
  void WriteWithoutNode0() {
    simulation_.RunFor(1s);
    nodes_[0].machine->LosePower();
    ASSERT_TRUE(WriteToEachChunk("new").ok());
    for (TestNode& node : nodes_) node.machine->LosePower();
  }

  // Leaves `node` stopped, with a disk that has all its data and fails the rollback checks.
  void RollBackOneBoot(TestNode& node) {
    const DriveSnapshot snapshot = node.machine->GetDrive().TakeSnapshot();
    StartNode(node);
    simulation_.RunFor(3s);
    node.machine->LosePower();
    node.ReplaceDisk(snapshot);
  }

  void StartAllNodes() {
    for (TestNode& node : nodes_) StartNode(node);
    simulation_.RunFor(15s);
  }

  void RemoveNode(const TestNode& node) {
    proto::RemoveNodeRequest removal;
    removal.set_name(node.name);
    ASSERT_TRUE(Call(kRemoveNode, removal).ok());
  }

  void ExpectRecoveryOf(std::string_view text) {
    ASSERT_TRUE(ForceChunks().ok());
    OpenWriter();
    EXPECT_TRUE(EachChunkContains(text));
  }

  proto::ForcedRecoveryPlan GetPlan() {
    proto::ForceRecoveryRequest request;
    request.set_name("v");
    return *Call(kForceRecovery, request);
  }

  Status ForceChunks(uint64_t chunk_count = 1, const std::string& discarded_node = {}) {
    proto::ForceRecoveryRequest request;
    if (!discarded_node.empty()) request.add_discarded_nodes(discarded_node);
    request.set_name("v");
    request.set_volume_id(GetPlan().volume_id());
    for (uint64_t index = 0; index < chunk_count; ++index) request.add_chunk_indexes(index);
    return Call(kForceRecovery, request).status();
  }

  // Returns the nodes that have both of the first two chunks.
  std::vector<std::string> ListSharedNodes() {
    const proto::VolumeInfo info = DescribeVolume();
    std::vector<std::string> names;
    for (const std::string& name : info.chunks(0).replicas()) {
      if (std::ranges::count(info.chunks(1).replicas(), name) > 0) names.push_back(name);
    }
    return names;
  }

  // Through a new reader, because a forced recovery fences `volume_`.
  bool IsReadable() {
    const auto reader =
        simulation_.RunUntilDone(client_->OpenVolume("v", AccessMode::kReader, 20s));
    return simulation_.RunUntilDone((*reader)->Read({0, 3}, 20s)).ok();
  }
};

TEST(CoversLogTest, LogsOfOneEpochAreComparedByTheirRecords) {
  const LogSummary with_gap{3, 10, {{11, 12, 3}, {14, 15, 3}}, 3};
  const LogSummary prefix{3, 5, {{6, 13, 3}}, 3};
  EXPECT_FALSE(CoversLog(with_gap, prefix));
  EXPECT_FALSE(CoversLog(prefix, with_gap));
  EXPECT_TRUE(CoversLog(with_gap, with_gap));
  EXPECT_TRUE(CoversLog({3, 15, {}, 3}, with_gap));
  EXPECT_FALSE(CoversLog(prefix, {3, 15, {}, 3}));
}

TEST(CoversLogTest, LaterEpochCoversAllButALaterCopiedCheckpoint) {
  const LogSummary member{4, 10, {{11, 12, 4}}, 3};
  const LogSummary earlier{3, 20, {{21, 30, 3}}, 3};
  EXPECT_TRUE(CoversLog(member, earlier));
  EXPECT_FALSE(CoversLog(earlier, member));
  const LogSummary copied{0, 20, {}, 5};
  EXPECT_FALSE(CoversLog(member, copied));
  EXPECT_TRUE(CoversLog(copied, member));
  const LogSummary copied_earlier{0, 11, {}, 4};
  EXPECT_TRUE(CoversLog(member, copied_earlier));
  EXPECT_FALSE(CoversLog(copied_earlier, member));
}

TEST(CoversLogTest, PartialLogCoversNoWriteBetweenItsCheckpointAndItsFloor) {
  const LogSummary partial{4, 10, {{51, 52, 4}}, 3};
  constexpr Seq kFloorSeq = 50;
  EXPECT_FALSE(CoversLog(partial, {3, 40, {}, 3}, kFloorSeq));
  EXPECT_FALSE(CoversLog(partial, {3, 5, {{6, 11, 3}}, 3}, kFloorSeq));
  EXPECT_TRUE(CoversLog(partial, {3, 5, {{6, 10, 3}}, 3}, kFloorSeq));
  EXPECT_TRUE(CoversLog(partial, partial, kFloorSeq));
}

// K1004. Both chunks wait for a damaged member as their witness, since the writer has died.
TEST_F(ForcedRecoveryTest, StoppedSourceDefersOnlyItsOwnMerge) {
  StartWithVolume(4, 4, 2);
  volume_.reset();
  SimulatedMachine& writer_machine = simulation_.AddMachine("writer");
  SimulatedProcess& process = writer_machine.StartProcess();
  auto& client = process.Emplace<Client>(process.GetRuntime(), controller_addresses_);
  process.Emplace<std::unique_ptr<Volume>>(
      *simulation_.RunUntilDone(client.OpenVolume("v", AccessMode::kWriter)));
  proto::CreateSnapshotRequest snapshot;
  snapshot.set_volume_name("v");
  snapshot.set_name("s");
  snapshot.set_identity(1);
  ASSERT_TRUE(Call(kCreateSnapshot, snapshot).ok());
  const std::vector<std::string> shared_names = ListSharedNodes();
  ASSERT_EQ(shared_names.size(), 2);
  const proto::ChunkInfo second_chunk = DescribeVolume().chunks(1);
  TestNode& source = GetNode(*std::ranges::find_if(second_chunk.replicas(), [&](const auto& name) {
    return std::ranges::count(shared_names, name) == 0;
  }));
  writer_machine.LosePower();
  for (TestNode& node : nodes_) node.machine->LosePower();
  GetNode(shared_names[0]).machine->GetDrive().CorruptByte("identity", 20);
  StartAllNodes();
  ASSERT_TRUE(WaitUntil([&] { return GetPlan().chunks_size() == 2; }));
  source.machine->LosePower();
  simulation_.RunFor(15s);
  proto::ForceRecoveryRequest request;
  request.set_name("v");
  const auto plan = Call(kForceRecovery, request);
  ASSERT_TRUE(plan.ok()) << plan.status().message();
  EXPECT_EQ(plan->chunks_size(), 1);
  EXPECT_THAT(plan->deferrals(), testing::ElementsAre(testing::HasSubstr(source.name)));
  ASSERT_TRUE(ForceChunks(1).ok());
  StartNode(source);
  simulation_.RunFor(15s);
  ASSERT_TRUE(ForceChunks(2).ok());
  OpenWriter();
  EXPECT_TRUE(EachChunkContains("old"));
}

TEST_F(ForcedRecoveryTest, RefusalOfALaterChunkChangesNoEarlierOne) {
  StartWithVolume(4, 4, 2);
  const std::vector<std::string> shared_names = ListSharedNodes();
  ASSERT_EQ(shared_names.size(), 2);
  for (const std::string& name : shared_names) WipeNode(GetNode(name));
  for (const std::string& name : shared_names) StartNode(GetNode(name));
  simulation_.RunFor(15s);
  GetNode(GetPlan().chunks(1).source()).machine->LosePower();
  simulation_.RunFor(15s);
  EXPECT_THAT(ForceChunks(2).message(), testing::HasSubstr("last replica of chunk 1"));
  EXPECT_EQ(GetPlan().chunks_size(), 2);
  simulation_.RunFor(15s);
  EXPECT_FALSE(IsReadable());
}

TEST_F(ForcedRecoveryTest, WriterIsFencedOnTheChunksThatLostNothing) {
  StartWithVolume(6, 3, 2);
  ASSERT_TRUE(ListSharedNodes().empty());
  const proto::ChunkInfo first = DescribeFirstChunk();
  for (const int index : {1, 2}) WipeNode(GetNode(first.replicas(index)));
  for (const int index : {1, 2}) StartNode(GetNode(first.replicas(index)));
  simulation_.RunFor(15s);
  const auto write_to_intact_chunk = [this] {
    return simulation_.RunUntilDone(volume_->Write(kChunkBytes, Buffer::CopyFrom("old"))).code();
  };
  ASSERT_EQ(write_to_intact_chunk(), StatusCode::kOk);
  ASSERT_TRUE(ForceChunks().ok());
  simulation_.RunFor(1s);
  EXPECT_EQ(write_to_intact_chunk(), StatusCode::kFenced);
  OpenWriter();
  EXPECT_TRUE(EachChunkContains("old"));
}

TEST_F(ForcedRecoveryTest, WriterIsFencedOnTheChunksOfALaterResize) {
  StartWithVolume(3, 3);
  LoseTwoDisks();
  ASSERT_TRUE(ForceChunks().ok());
  ASSERT_TRUE(WaitUntilHealthy());
  proto::ResizeVolumeRequest resize;
  resize.set_name("v");
  resize.set_size_bytes(2 * kChunkBytes);
  ASSERT_TRUE(Call(kResizeVolume, resize).ok());
  EXPECT_EQ(simulation_.RunUntilDone(volume_->Write(kChunkBytes, Buffer::CopyFrom("new"))).code(),
            StatusCode::kFenced);
}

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

TEST_F(ForcedRecoveryTest, DiskThatFailedTheRollbackChecksIsTheSourceIfItIsAhead) {
  StartWithVolume(3, 3);
  WriteWithoutNode0();
  RollBackOneBoot(nodes_[1]);
  WipeNode(nodes_[2]);
  StartAllNodes();
  simulation_.RunFor(1h);  // Nothing deletes the replica meanwhile.
  ASSERT_EQ(GetPlan().chunks_size(), 1);
  EXPECT_EQ(GetPlan().chunks(0).source(), "node1");
  ExpectRecoveryOf("new");
  ASSERT_TRUE(WaitUntilHealthy());
  nodes_[1].machine->LosePower();
  EXPECT_TRUE(EachChunkContains("new"));
}

TEST_F(ForcedRecoveryTest, DiskThatFailedTheRollbackChecksIsNotTheSourceIfItIsBehind) {
  StartWithVolume(3, 3);
  WriteWithoutNode0();
  RollBackOneBoot(nodes_[0]);
  WipeNode(nodes_[2]);
  StartAllNodes();
  ExpectRecoveryOf("new");
}

TEST_F(ForcedRecoveryTest, LearnerIsTheSourceIfItIsAhead) {
  StartWithVolume(3, 3);
  StartNode(AddNode("learner", nodes_[1].rack));
  simulation_.RunFor(2s);
  // The promotion waits for node0.
  nodes_[0].machine->GetDrive().SetFilter([](const DiskOperation& operation) {
    return operation.file_name.starts_with(kRecordArchiveFileName);
  });
  proto::DrainNodeRequest drain;
  drain.set_name("node1");
  ASSERT_TRUE(Call(kDrainNode, drain).ok());
  simulation_.RunFor(5s);
  nodes_[0].machine->LosePower();
  nodes_[0].machine->GetDrive().SetFilter(nullptr);
  ASSERT_TRUE(WriteToEachChunk("new").ok());
  simulation_.RunFor(1s);
  for (TestNode& node : nodes_) node.machine->LosePower();
  for (const size_t index : {1, 2}) WipeNode(nodes_[index]);
  StartAllNodes();
  ASSERT_EQ(GetPlan().chunks_size(), 1);
  EXPECT_EQ(GetPlan().chunks(0).source(), "learner");
  ExpectRecoveryOf("new");
  EXPECT_TRUE(WaitUntilHealthy());
}

TEST_F(ForcedRecoveryTest, RemovedNodeWithADamagedStoreMustBeDiscardedByName) {
  StartWithVolume(3, 3);
  WriteWithoutNode0();
  nodes_[1].machine->GetDrive().CorruptByte("identity", 20);
  WipeNode(nodes_[2]);
  AddNode("spare", nodes_[1].rack);
  StartAllNodes();
  RemoveNode(nodes_[1]);
  const Status refusal = ForceChunks();
  EXPECT_EQ(refusal.code(), StatusCode::kConflict);
  EXPECT_THAT(std::string(refusal.message()), testing::HasSubstr("--discard-replicas-on node1"));
  EXPECT_FALSE(IsReadable());

  ASSERT_TRUE(ForceChunks(1, "node1").ok());
  OpenWriter();
  EXPECT_TRUE(EachChunkContains("old"));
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

// The survivor's disk is lost after the chunk has served, and before the controller knows that.
TEST_F(ForcedRecoveryTest, RecoveryThatLostItsSurvivorIsFinishedWithoutLoss) {
  StartWithVolume(3, 3);
  LoseTwoDisks();
  for (const size_t index : {1, 2})
    nodes_[index].machine->GetDrive().SetFilter(
        [](const DiskOperation& operation) { return operation.type == DiskOperationType::kWrite; });
  ASSERT_TRUE(ForceChunks().ok());
  simulation_.RunFor(300ms);
  Isolate("node0", /*from_controllers=*/true, /*from_nodes=*/false);
  for (const size_t index : {1, 2}) {
    nodes_[index].machine->GetDrive().SetFilter(nullptr);
    nodes_[index].machine->GetDrive().ReleaseHeldOperations();
  }
  OpenWriter();
  ASSERT_TRUE(WriteToEachChunk("new").ok());
  WipeNode(nodes_[0]);
  simulation_.GetNetwork().HealAllPartitions();
  StartNode(nodes_[0]);
  simulation_.RunFor(15s);
  EXPECT_THAT(GetStatusText(), testing::HasSubstr("force-recover"));
  ASSERT_EQ(GetPlan().chunks_size(), 1);
  ExpectRecoveryOf("new");
  EXPECT_TRUE(WaitUntilHealthy());
}

TEST_F(ForcedRecoveryTest, RecoveryWhoseSurvivorIsRolledBackBeforeTheCopyIsRepeated) {
  StartWithVolume(3, 3);
  LoseTwoDisks();
  Isolate("node0", /*from_controllers=*/false, /*from_nodes=*/true);
  ASSERT_TRUE(ForceChunks().ok());
  simulation_.RunFor(1s);
  nodes_[0].machine->LosePower();
  RollBackOneBoot(nodes_[0]);
  const DriveSnapshot disk = nodes_[0].machine->GetDrive().TakeSnapshot();
  WipeNode(nodes_[0]);
  simulation_.GetNetwork().HealAllPartitions();
  StartNode(nodes_[0]);
  simulation_.RunFor(15s);
  EXPECT_EQ(GetPlan().chunks_size(), 0);  // No replica has data.

  nodes_[0].machine->LosePower();
  nodes_[0].ReplaceDisk(disk);
  StartNode(nodes_[0]);
  simulation_.RunFor(15s);
  ASSERT_EQ(GetPlan().chunks_size(), 1);
  ExpectRecoveryOf("old");
}

TEST_F(ForcedRecoveryTest, StatusAdvisesToKeepHungDisksOfAnUnavailableChunk) {
  StartWithVolume(3, 3);
  const auto hang_disk = [&](TestNode& node) {
    node.machine->GetDrive().SetFilter([](const DiskOperation&) { return true; });
    std::ignore = WriteToEachChunk("new");
    simulation_.RunFor(30s);
  };
  hang_disk(nodes_[0]);
  EXPECT_THAT(GetStatusText(), testing::HasSubstr("replace the disk"));
  hang_disk(nodes_[1]);
  EXPECT_THAT(GetStatusText(), testing::Not(testing::HasSubstr("replace the disk")));
  EXPECT_THAT(GetStatusText(), testing::HasSubstr("keep the disk"));
}

}  // namespace
}  // namespace cleat
