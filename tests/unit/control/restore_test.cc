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

TEST_F(RestoreTest, ResizeDoesNotReplaceAGrownChunkWhoseNodesAreStopped) {
  StartWithVolume(6, 3);
  proto::RestoreRequest backup = BackUp();
  backup.set_overwrite(true);
  const std::set<std::string> first_members = ListReplicaNodes();
  proto::ResizeVolumeRequest resize;
  resize.set_name("v");
  resize.set_size_bytes(2 * kChunkBytes);
  ASSERT_TRUE(Call(kResizeVolume, resize).ok());
  OpenWriter();
  ASSERT_TRUE(WriteToEachChunk("two").ok());
  simulation_.RunFor(2s);
  for (TestNode& node : nodes_) {
    if (!first_members.contains(node.name)) node.machine->LosePower();
  }
  ASSERT_TRUE(Restore(backup).ok());
  simulation_.RunFor(30s);
  ASSERT_EQ(ListEpochs().size(), 1);

  const Status refusal = Call(kResizeVolume, resize).status();
  EXPECT_EQ(refusal.code(), StatusCode::kConflict);
  EXPECT_THAT(refusal.message(), testing::HasSubstr("start that node"));
  for (TestNode& node : nodes_) {
    if (!first_members.contains(node.name)) StartNode(node);
  }
  ASSERT_TRUE(WaitUntilHealthy());
  OpenWriter();
  EXPECT_EQ(volume_->GetSizeBytes(), 2 * kChunkBytes);
  EXPECT_TRUE(EachChunkContains("two"));
  resize.set_size_bytes(3 * kChunkBytes);
  EXPECT_TRUE(Call(kResizeVolume, resize).ok());
}

TEST_F(RestoreTest, WriterThatOpensBeforeAGrownChunkReturnsFencesIt) {
  StartWithVolume(6, 3);
  const std::set<std::string> first_members = ListReplicaNodes();
  proto::RestoreRequest backup = BackUp();
  backup.set_overwrite(true);
  proto::ResizeVolumeRequest resize;
  resize.set_name("v");
  resize.set_size_bytes(2 * kChunkBytes);
  ASSERT_TRUE(Call(kResizeVolume, resize).ok());
  const auto write_second_chunk = [this](Volume& handle) {
    return simulation_.RunUntilDone(handle.Write(kChunkBytes, Buffer::CopyFrom("x"), 30s)).code();
  };
  ASSERT_EQ(write_second_chunk(*volume_), StatusCode::kOk);
  simulation_.RunFor(2s);
  // As after a resize by a release without summaries: otherwise the open would wait.
  for (TestNode& node : nodes_) {
    node.machine->LosePower();
    DriveSnapshot files = node.machine->GetDrive().TakeSnapshot();
    std::erase_if(files,
                  [](const auto& file) { return file.first.starts_with("chunk-records.summary"); });
    node.machine->GetDrive().RestoreSnapshot(files);
  }
  LoseEtcd();
  ASSERT_TRUE(Restore(backup).ok());
  for (const std::string& name : first_members) StartNode(GetNode(name));
  const std::unique_ptr<Volume> old_writer = std::move(volume_);
  OpenWriter();
  ASSERT_EQ(volume_->GetSizeBytes(), kChunkBytes);

  for (TestNode& node : nodes_) {
    if (!first_members.contains(node.name)) StartNode(node);
  }
  simulation_.RunFor(15s);
  EXPECT_EQ(write_second_chunk(*old_writer), StatusCode::kFenced);
  EXPECT_EQ(write_second_chunk(*volume_), StatusCode::kOk);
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
