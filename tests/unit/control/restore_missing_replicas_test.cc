// Restored chunks that have fewer than two replicas.

#include <gmock/gmock.h>

#include "chunkserver/node/record_archive.h"
#include "controller/metadata/metadata_keys.h"
#include "unit/control/restore_fixture.h"

namespace cleat {
namespace {

using testing::HasSubstr;

class MissingReplicasRestoreTest : public RestoreTest {
 protected:
  void SetUp() override {
    StartWithVolume(3, 3);
    simulation_.RunFor(2s);
    backup_ = BackUp();
  }

  Status Resize(uint64_t chunk_count) {
    proto::ResizeVolumeRequest request;
    request.set_name("v");
    request.set_size_bytes(chunk_count * kChunkBytes);
    return Call(kResizeVolume, request).status();
  }

  // The first `node_count` nodes stop before they learn of the new chunks.
  void GrowWithoutNodes(size_t node_count, uint64_t chunk_count) {
    etcds_.back().SetCommitObserver([this, node_count](const Transaction& commit) {
      if (std::ranges::none_of(
              commit.puts, [](const auto& put) { return put.key.starts_with(kChunkKeyPrefix); }))
        return;
      simulation_.Schedule(0s, [this, node_count] {
        for (size_t index = 0; index < node_count; ++index) nodes_[index].machine->LosePower();
      });
    });
    ASSERT_TRUE(Resize(chunk_count).ok());
    simulation_.RunFor(3s);
  }

  void RestartAfterRestore() {
    for (TestNode& node : nodes_) node.machine->LosePower();
    LoseEtcd();
    ASSERT_TRUE(Restore(backup_).ok());
    for (TestNode& node : nodes_) StartNode(node);
  }

  void ExpectAdviceToForceRecovery() {
    simulation_.RunFor(60s);
    EXPECT_THAT(GetStatusText(), HasSubstr("cleat volume force-recover v"));
  }

  void ExpectUsableVolume(uint64_t chunk_count) {
    ASSERT_TRUE(WaitUntilHealthy());
    OpenWriter();
    EXPECT_EQ(volume_->GetSizeBytes(), chunk_count * kChunkBytes);
    EXPECT_EQ(simulation_.RunUntilDone(volume_->Read({0, 3}))->view(), "old");
    EXPECT_TRUE(WriteToEachChunk("new").ok());
    EXPECT_TRUE(EachChunkContains("new"));
    EXPECT_TRUE(Resize(chunk_count + 1).ok());
  }

  proto::RestoreRequest backup_;
};

TEST_F(MissingReplicasRestoreTest, ChunksThatOneNodeCreatedServeWithoutAnOperator) {
  GrowWithoutNodes(2, 4);
  RestartAfterRestore();
  ExpectUsableVolume(4);
}

TEST_F(MissingReplicasRestoreTest, ChunksThatOnlyTheBackupHasServeWithoutAnOperator) {
  GrowWithoutNodes(3, 4);
  backup_ = BackUp();
  RestartAfterRestore();
  ExpectUsableVolume(4);
}

TEST_F(MissingReplicasRestoreTest, ChunkThatNoNodeCreatedIsCreatedWithANewEpoch) {
  GrowWithoutNodes(3, 2);
  const Epoch granted_epoch = ListEpochs().at(1);
  RestartAfterRestore();
  ASSERT_TRUE(WaitUntilHealthy());
  simulation_.RunFor(1s);
  EXPECT_GT(ListEpochs().at(1), granted_epoch);
  ExpectUsableVolume(2);
}

TEST_F(MissingReplicasRestoreTest, RollbackToBeforeTheCreationLosesNoWrite) {
  nodes_[1].machine->LosePower();
  StartNode(nodes_[1]);
  simulation_.RunFor(5s);
  const DriveSnapshot snapshot = nodes_[1].machine->GetDrive().TakeSnapshot();
  GrowWithoutNodes(1, 2);
  ASSERT_TRUE(WriteToEachChunk("old").ok());
  ASSERT_TRUE(
      simulation_.RunUntilDone(volume_->Write(kChunkBytes, Buffer::CopyFrom("old"), 30s)).ok());
  nodes_[1].machine->LosePower();
  nodes_[1].ReplaceDisk(snapshot);
  RestartAfterRestore();
  ASSERT_TRUE(WaitUntilHealthy());
  OpenWriter();
  EXPECT_EQ(volume_->GetSizeBytes(), 2 * kChunkBytes);
  EXPECT_TRUE(EachChunkContains("old"));
}

TEST_F(MissingReplicasRestoreTest, DeletedVolumeDoesNotReturnEmpty) {
  proto::DeleteVolumeRequest deletion;
  deletion.set_name("v");
  deletion.set_force(true);
  ASSERT_TRUE(Call(kDeleteVolume, deletion).ok());
  simulation_.RunFor(5s);
  RestartAfterRestore();
  simulation_.RunFor(60s);
  EXPECT_EQ(DescribeFirstChunk().primary(), "");
  EXPECT_THAT(GetStatusText(), HasSubstr("delete it again"));
  ASSERT_TRUE(Call(kDeleteVolume, deletion).ok());
  EXPECT_TRUE(WaitUntilHealthy());
}

TEST_F(MissingReplicasRestoreTest, ChunkWithoutAnyRecordIsCreatedByAForcedRecovery) {
  GrowWithoutNodes(3, 2);
  backup_ = BackUp();
  // As a backup from between the resize and the placement of its chunk.
  auto& entries = *backup_.mutable_entries();
  entries.erase(
      std::ranges::find(entries, MakeChunkKey({volume_->GetId(), 1}), &proto::MetadataEntry::key));
  RestartAfterRestore();
  ExpectAdviceToForceRecovery();
  const proto::ForcedRecoveryPlan plan = ForceRecovery();
  ASSERT_EQ(plan.chunks_size(), 1);
  EXPECT_EQ(plan.chunks(0).source(), "");
  ExpectUsableVolume(2);
}

TEST_F(MissingReplicasRestoreTest, LastReplicaIsTheSourceOfAForcedRecovery) {
  for (const size_t index : {0, 1}) {
    nodes_[index].machine->LosePower();
    nodes_[index].ReplaceDisk();
  }
  RestartAfterRestore();
  ExpectAdviceToForceRecovery();
  const proto::ForcedRecoveryPlan plan = ForceRecovery();
  ASSERT_EQ(plan.chunks_size(), 1);
  EXPECT_EQ(plan.chunks(0).source(), "node2");
  ExpectUsableVolume(1);
}

TEST_F(MissingReplicasRestoreTest, ForcedRecoveryWaitsForAStoppedMember) {
  nodes_[0].machine->LosePower();
  nodes_[0].ReplaceDisk();
  RestartAfterRestore();
  nodes_[1].machine->LosePower();
  simulation_.RunFor(60s);
  EXPECT_EQ(ForceRecovery().chunks_size(), 0);
}

TEST_F(MissingReplicasRestoreTest, ForcedRecoveryWaitsForAHolderThatStopsAfterItsReport) {
  StartNode(AddNode("spare", nodes_[2].rack));
  simulation_.RunFor(2s);
  for (const size_t index : {0, 1}) {
    nodes_[index].machine->LosePower();
    nodes_[index].ReplaceDisk();
  }
  RestartAfterRestore();
  ExpectAdviceToForceRecovery();
  nodes_[2].machine->LosePower();
  simulation_.RunFor(10s);
  proto::ForceRecoveryRequest request;
  request.set_name("v");
  EXPECT_THAT(Call(kForceRecovery, request).status().message(), HasSubstr("node2 has a replica"));

  StartNode(nodes_[2]);
  simulation_.RunFor(10s);
  ASSERT_EQ(ForceRecovery().chunks_size(), 1);
  OpenWriter();
  EXPECT_TRUE(EachChunkContains("old"));
}

TEST_F(MissingReplicasRestoreTest, WriteToAChunkWhoseRecordNoNodeSavedIsRecovered) {
  for (TestNode& node : nodes_) {
    node.machine->GetDrive().SetFilter([](const DiskOperation& operation) {
      return operation.file_name.starts_with(kRecordArchiveFileName) &&
             operation.file_name.find(".summary") == std::string::npos;
    });
  }
  ASSERT_TRUE(Resize(2).ok());
  OpenWriter();
  ASSERT_TRUE(WriteToEachChunk("two").ok());
  simulation_.RunFor(100ms);
  for (TestNode& node : nodes_) {
    node.machine->LosePower();
    node.machine->GetDrive().SetFilter(nullptr);
  }
  RestartAfterRestore();
  ExpectAdviceToForceRecovery();
  ASSERT_EQ(ForceRecovery().chunks_size(), 1);
  OpenWriter();
  EXPECT_EQ(volume_->GetSizeBytes(), 2 * kChunkBytes);
  EXPECT_TRUE(EachChunkContains("two"));
}

// The new volume raises the version that shows that a node has never created its replica.
TEST_F(RestoreTest, UncreatedReplicasAreKnownAfterANewVolumeAndARestart) {
  StartWithVolume(3, 3);
  for (const size_t index : {0, 1}) nodes_[index].process->Pause();
  ASSERT_TRUE(CreateVolume("uncreated", 1).ok());
  for (const size_t index : {0, 1}) nodes_[index].machine->LosePower();
  proto::RestoreRequest backup = BackUp();
  backup.set_overwrite(true);
  ASSERT_TRUE(Restore(backup).ok());
  for (const size_t index : {0, 1}) StartNode(nodes_[index]);
  ASSERT_TRUE(WaitUntil([&] { return CreateVolume("later", 1).ok(); }));
  simulation_.RunFor(1s);
  for (TestController& controller : controllers_) controller.machine->CrashProcesses();
  StartControllers();
  EXPECT_TRUE(WaitUntilHealthy());
}

}  // namespace
}  // namespace cleat
