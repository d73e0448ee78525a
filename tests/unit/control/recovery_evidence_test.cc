// Evidence of a forced recovery that a restore finds on no replica (K1230, K1233), and of the
// writers in a backup of release 0.3.0 (K1234).

#include <gmock/gmock.h>

#include "controller/metadata/metadata_keys.h"
#include "unit/control/restore_fixture.h"

namespace cleat {
namespace {

// After the backup, a forced recovery has replaced node0 and node1, and "new" was written.
class RecoveryEvidenceTest : public RestoreTest {
 protected:
  void ForkHistoryAfterBackup(bool follows_restore = false) {
    StartWithVolume(3, 3);
    backup_ = BackUp();
    for (const size_t index : {0, 1}) nodes_[index].machine->LosePower();
    for (const size_t index : {0, 1}) {
      StartNode(AddNode(nodes_[index].name + "-next", nodes_[index].rack));
      simulation_.RunFor(5s);
      RemoveNode(nodes_[index].name);
    }
    simulation_.RunFor(15s);
    survivor_disk_ = nodes_[2].machine->GetDrive().TakeSnapshot();
    if (follows_restore) {
      LoseEtcd();
      ASSERT_TRUE(Restore(backup_).ok());
      for (const size_t index : {0, 1}) RemoveNode(nodes_[index].name);
      simulation_.RunFor(30s);
    }
    proto::ForceRecoveryRequest request;
    request.set_name("v");
    request.set_volume_id(volume_->GetId().value);
    request.add_chunk_indexes(0);
    recovery_summary_ = Call(kForceRecovery, request)->cluster_summary();
    OpenWriter();
    ASSERT_TRUE(WriteToEachChunk("new").ok());
    ASSERT_TRUE(WaitUntilHealthy());
    volume_.reset();
    simulation_.RunFor(3s);
  }

  // The survivor is rolled back, and the new members are lost.
  void RestoreOldMembers() {
    for (const size_t index : {2, 3, 4}) nodes_[index].machine->LosePower();
    nodes_[2].ReplaceDisk(survivor_disk_);
    LoseEtcd();
    for (const size_t index : {3, 4}) backup_.add_node_names(nodes_[index].name);
    ASSERT_TRUE(Restore(backup_).ok());
    for (const size_t index : {0, 1, 2}) StartNode(nodes_[index]);
    for (const size_t index : {3, 4}) RemoveNode(nodes_[index].name);
    simulation_.RunFor(30s);
  }

  void ExpectEarlierHistoryNeedsConsent() {
    ASSERT_THAT(GetStatusText(), testing::HasSubstr("of which no reported replica knows"));
    ASSERT_EQ(DescribeFirstChunk().primary(), "");
    ASSERT_EQ(ForceRecovery().chunks_size(), 1);
    OpenWriter();
    EXPECT_TRUE(EachChunkContains("old"));
  }

  std::unique_ptr<Volume> OpenReader() {
    return *simulation_.RunUntilDone(client_->OpenVolume("v", AccessMode::kReader));
  }

  proto::RestoreRequest backup_;
  DriveSnapshot survivor_disk_;
  std::string recovery_summary_;
};

TEST_F(RecoveryEvidenceTest, RecordOfTheAdministratorStopsTheEarlierHistory) {
  ForkHistoryAfterBackup();
  backup_.add_recovery_summaries(recovery_summary_);
  RestoreOldMembers();
  ExpectEarlierHistoryNeedsConsent();
}

// K1360, which tests/simulation/open_bugs.txt runs as an expected failure. No remaining disk has
// seen the first restore, so the record could be a rehearsal's.
TEST_F(RecoveryEvidenceTest, DISABLED_RecordFromAfterAnEarlierRestoreStopsTheEarlierHistory) {
  ASSERT_NO_FATAL_FAILURE(ForkHistoryAfterBackup(/*follows_restore=*/true));
  backup_.add_recovery_summaries(recovery_summary_);
  RestoreOldMembers();
  ASSERT_EQ(DescribeFirstChunk().primary(), "") << "the earlier history is served";
  ExpectEarlierHistoryNeedsConsent();
}

TEST_F(RecoveryEvidenceTest, SummaryOfAControllerStopsTheEarlierHistory) {
  has_controller_disks_ = true;
  ForkHistoryAfterBackup();
  RestoreOldMembers();
  ExpectEarlierHistoryNeedsConsent();
}

TEST_F(RecoveryEvidenceTest, ReaderStopsTheEarlierHistoryAlsoAfterItsEnd) {
  ForkHistoryAfterBackup();
  auto reader = OpenReader();
  ASSERT_EQ(simulation_.RunUntilDone(reader->Read({0, 3}))->view(), "new");
  RestoreOldMembers();
  reader.reset();
  GetLeader().machine->LosePower();
  simulation_.RunFor(30s);
  ExpectEarlierHistoryNeedsConsent();
}

TEST_F(RecoveryEvidenceTest, ReaderWithoutAReadStopsNothing) {
  ForkHistoryAfterBackup();
  const auto reader = OpenReader();
  RestoreOldMembers();
  EXPECT_NE(DescribeFirstChunk().primary(), "") << GetStatusText();
}

// K1310. The second chunk is on three other nodes, which keep the recovery's writer epoch.
TEST_F(RecoveryEvidenceTest, ChunkOnOtherNodesHidesNoEarlierHistory) {
  StartWithVolume(6, 3, /*chunk_count=*/2);
  backup_ = BackUp();
  const auto old_names = DescribeFirstChunk().replicas();
  const std::vector<std::string> lost_names = {old_names[1], old_names[2]};
  for (const std::string& name : lost_names) GetNode(name).machine->LosePower();
  for (const std::string& name : lost_names) {
    StartNode(AddNode(name + "-next", GetNode(name).rack));
    backup_.add_node_names(name + "-next");
    simulation_.RunFor(5s);
    RemoveNode(name);
  }
  simulation_.RunFor(15s);
  TestNode& survivor = GetNode(old_names[0]);
  survivor_disk_ = survivor.machine->GetDrive().TakeSnapshot();
  ASSERT_EQ(ForceRecovery().chunks_size(), 1);
  OpenWriter();
  ASSERT_TRUE(WriteToEachChunk("new").ok());
  ASSERT_TRUE(WaitUntilHealthy());
  const auto new_names = DescribeFirstChunk().replicas();
  ASSERT_THAT(new_names, testing::UnorderedElementsAre(survivor.name, lost_names[0] + "-next",
                                                       lost_names[1] + "-next"));
  for (const std::string& name : new_names) GetNode(name).machine->LosePower();
  survivor.ReplaceDisk(survivor_disk_);
  LoseEtcd();
  ASSERT_TRUE(Restore(backup_).ok());
  for (const std::string& name : old_names) StartNode(GetNode(name));
  for (const std::string& name : lost_names) RemoveNode(name + "-next");
  simulation_.RunFor(30s);
  EXPECT_EQ(DescribeFirstChunk().primary(), "") << "the earlier history is served";
  EXPECT_THAT(GetStatusText(), testing::HasSubstr("of which no reported replica knows"));
  // Only that chunk needs the operator's consent.
  ASSERT_EQ(ForceRecovery().chunks_size(), 1);
  EXPECT_TRUE(WaitUntilHealthy());
}

TEST_F(RestoreTest, WriterThatClosedUnderAnEarlierReleaseBlocksNoDeletion) {
  StartWithVolume(3, 3);
  volume_.reset();
  simulation_.RunFor(1s);
  proto::RestoreRequest backup = BackUp();
  for (proto::MetadataEntry& entry : *backup.mutable_entries()) {
    if (!entry.key().starts_with(kVolumeKeyPrefix)) continue;
    proto::VolumeRecord record;
    ASSERT_TRUE(record.ParseFromString(entry.value()));
    record.clear_closed_writer_epoch();
    entry.set_value(record.SerializeAsString());
  }
  LoseEtcd();
  ASSERT_TRUE(Restore(backup).ok());
  ASSERT_TRUE(WaitUntilHealthy());
  simulation_.RunFor(30s);
  proto::DeleteVolumeRequest deletion;
  deletion.set_name("v");
  deletion.set_request_token(1);
  const Status status = Call(kDeleteVolume, deletion).status();
  EXPECT_TRUE(status.ok()) << status.message();
}

}  // namespace
}  // namespace cleat
