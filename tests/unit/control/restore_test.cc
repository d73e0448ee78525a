// Backup and restore of the metadata: IDs, epochs, later volumes and failed restores.

#include <gmock/gmock.h>

#include "rpc/routing_methods.h"
#include "unit/control/restore_fixture.h"

namespace cleat {
namespace {

using testing::HasSubstr;

TEST_F(RestoreTest, NoEpochOrIdIsReusedAndLaterVolumesAreRecovered) {
  StartWithVolume(3, 3, 2);
  const proto::RestoreRequest backup = BackUp();
  proto::ResizeVolumeRequest resize;
  resize.set_name("v");
  resize.set_size_bytes(4 * kChunkBytes);
  ASSERT_TRUE(Call(kResizeVolume, resize).ok());
  const uint64_t later_id = CreateVolume("later", 3)->volume_id();
  OpenWriter("later");
  ASSERT_TRUE(WriteToEachChunk("late").ok());
  OpenWriter();
  ASSERT_TRUE(WriteToEachChunk("new").ok());
  const WriterEpoch writer_epoch = volume_->GetWriterEpoch();
  simulation_.RunFor(2s);
  nodes_[0].machine->LosePower();
  simulation_.RunFor(2s);
  const uint64_t epoch = std::ranges::max(ListEpochs());

  LoseEtcd();
  ASSERT_TRUE(Restore(backup).ok());
  StartNode(nodes_[0]);
  simulation_.RunFor(5s);
  ASSERT_TRUE(WaitUntilHealthy());
  EXPECT_THAT(ListEpochs(), testing::AllOf(testing::SizeIs(4), testing::Each(testing::Gt(epoch))));
  EXPECT_GT(CreateVolume("latest", 1)->volume_id(), later_id);
  OpenWriter();
  EXPECT_GT(volume_->GetWriterEpoch(), writer_epoch);
  EXPECT_TRUE(EachChunkContains("new"));
  OpenWriter(fmt::format("recovered-{}", later_id));
  EXPECT_EQ(volume_->GetSizeBytes(), 3 * kChunkBytes);
  EXPECT_TRUE(EachChunkContains("late"));
}

// After the backup, the volume gets a second chunk on three other nodes, which then stop.
class GrownChunkRestoreTest : public RestoreTest {
 protected:
  void SetUp() override {
    StartWithVolume(6, 3);
    backup_ = BackUp();
    backup_.set_overwrite(true);
  }

  Status Resize(uint64_t chunk_count) {
    proto::ResizeVolumeRequest request;
    request.set_name("v");
    request.set_size_bytes(chunk_count * kChunkBytes);
    return Call(kResizeVolume, request).status();
  }

  void GrowVolumeAndStopNodes() {
    const std::set<std::string> first_members = ListReplicaNodes();
    ASSERT_TRUE(Resize(2).ok());
    OpenWriter();
    ASSERT_TRUE(WriteToEachChunk("two").ok());
    old_writer_ = std::move(volume_);
    simulation_.RunFor(2s);
    for (TestNode& node : nodes_) {
      if (!first_members.contains(node.name)) stopped_nodes_.push_back(&node);
    }
    for (TestNode* node : stopped_nodes_) node->machine->LosePower();
  }

  void StartStoppedNodes() {
    for (TestNode* node : stopped_nodes_) StartNode(*node);
  }

  void ExpectOnlyNewWriterToSucceed() {
    const auto write_second_chunk = [this](Volume& handle) {
      return simulation_.RunUntilDone(handle.Write(kChunkBytes, Buffer::CopyFrom("x"), 30s)).code();
    };
    EXPECT_EQ(write_second_chunk(*old_writer_), StatusCode::kFenced);
    EXPECT_EQ(write_second_chunk(*volume_), StatusCode::kOk);
  }

  proto::RestoreRequest backup_;
  std::vector<TestNode*> stopped_nodes_;
  std::unique_ptr<Volume> old_writer_;
};

TEST_F(GrownChunkRestoreTest, ResizeDoesNotReplaceTheChunk) {
  GrowVolumeAndStopNodes();
  ASSERT_TRUE(Restore(backup_).ok());
  simulation_.RunFor(30s);
  ASSERT_EQ(ListEpochs().size(), 1);

  const Status refusal = Resize(2);
  EXPECT_EQ(refusal.code(), StatusCode::kConflict);
  EXPECT_THAT(refusal.message(), HasSubstr("start that node"));
  StartStoppedNodes();
  ASSERT_TRUE(WaitUntilHealthy());
  OpenWriter();
  EXPECT_EQ(volume_->GetSizeBytes(), 2 * kChunkBytes);
  EXPECT_TRUE(EachChunkContains("two"));
  EXPECT_TRUE(Resize(3).ok());
}

TEST_F(GrownChunkRestoreTest, WriterThatOpensBeforeTheChunkReturnsWaitsAndFencesIt) {
  GrowVolumeAndStopNodes();
  ASSERT_TRUE(Restore(backup_).ok());
  auto opening = client_->OpenVolume("v", AccessMode::kWriter);
  simulation_.RunFor(15s);
  ASSERT_FALSE(opening.IsDone());

  StartStoppedNodes();
  volume_ = *simulation_.RunUntilDone(std::move(opening));
  EXPECT_EQ(volume_->GetSizeBytes(), 2 * kChunkBytes);
  ExpectOnlyNewWriterToSucceed();
}

// The open cannot know of the chunk: its nodes are removed, and the others are rolled back.
TEST_F(GrownChunkRestoreTest, WriterThatHasOpenedFencesTheChunkWhenItReturns) {
  simulation_.RunFor(2s);
  std::map<std::string, DriveSnapshot> snapshots;
  for (const std::string& name : ListReplicaNodes()) {
    snapshots[name] = GetNode(name).machine->GetDrive().TakeSnapshot();
  }
  GrowVolumeAndStopNodes();
  for (const auto& [name, snapshot] : snapshots) {
    GetNode(name).machine->LosePower();
    GetNode(name).ReplaceDisk(snapshot);
  }
  LoseEtcd();
  ASSERT_TRUE(Restore(backup_).ok());
  for (const auto& [name, snapshot] : snapshots) StartNode(GetNode(name));
  for (const TestNode* node : stopped_nodes_) RemoveNode(node->name);
  OpenWriter();
  ASSERT_EQ(volume_->GetSizeBytes(), kChunkBytes);

  StartStoppedNodes();
  simulation_.RunFor(15s);
  ExpectOnlyNewWriterToSucceed();
}

TEST_F(RestoreTest, InvalidBackupChangesNothing) {
  StartWithVolume(3, 3);
  proto::RestoreRequest backup = BackUp();
  EXPECT_EQ(Restore(backup).code(), StatusCode::kAlreadyExists);
  backup.set_overwrite(true);
  backup.mutable_entries()->rbegin()->mutable_value()->pop_back();
  EXPECT_EQ(Restore(backup).code(), StatusCode::kCorruptData);
  backup.clear_entries();
  EXPECT_EQ(Restore(backup).code(), StatusCode::kCorruptData);
  EXPECT_TRUE(GetClusterStatus().healthy());
  EXPECT_EQ(DescribeFirstChunk().epoch(), 1);
}

TEST_F(RestoreTest, InterruptedRestoreCanBeRepeated) {
  StartWithVolume(3, 3, 4);
  proto::RestoreRequest backup = BackUp();
  backup.set_overwrite(true);
  TestController& leader = GetLeader();
  etcds_.back().SetCommitObserver([this, &leader](const Transaction&) {
    simulation_.Schedule(0s, [&leader] { leader.machine->CrashProcesses(); });
  });
  ASSERT_TRUE(Restore(backup).ok());
  EXPECT_FALSE(leader.process->IsRunning());
  EXPECT_TRUE(WaitUntilHealthy());
  EXPECT_TRUE(EachChunkContains("old"));
}

TEST_F(RestoreTest, UnfinishedRestoreDoesNotReportVolumeAsAbsent) {
  StartWithVolume(3, 3);
  proto::RestoreRequest backup = BackUp();
  backup.set_overwrite(true);
  backup.set_request_token(1);
  TestController& leader = GetLeader();
  etcds_.back().SetCommitObserver([this, &leader](const Transaction&) {
    simulation_.Schedule(0s, [&leader] { leader.machine->CrashProcesses(); });
  });
  TestCaller& caller = ConnectAs({.role = Role::kAdministrator});
  const auto restore = caller.controllers.Call(kRestoreMetadata, backup, 200ms, 200ms);
  simulation_.RunFor(10s);
  ASSERT_FALSE(leader.process->IsRunning());
  proto::OpenVolumeRequest open;
  open.set_name("v");
  EXPECT_THAT(Call(kOpenVolume, open).status().message(), HasSubstr("restore"));
}

}  // namespace
}  // namespace cleat
