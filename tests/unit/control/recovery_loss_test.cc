// What a forced recovery deletes and ends: snapshots (X9) and readers (F4).

#include <gmock/gmock.h>

#include "client/snapshot_requests.h"
#include "controller/metadata/metadata_keys.h"
#include "rpc/heartbeat_methods.h"
#include "rpc/snapshot_methods.h"
#include "simulation/harness/message_decoding.h"
#include "unit/control/restore_fixture.h"

namespace cleat {
namespace {

using testing::AnyOfArray;
using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

class RecoveryLossTest : public RestoreTest {
 protected:
  SnapshotId WriteAndCreateSnapshot(const std::string& text) {
    EXPECT_TRUE(WriteToEachChunk(text).ok());
    const auto snapshot = simulation_.RunUntilDone(CreateSnapshot(
        client_->GetControllers(), "v", text, simulation_.GetEventCount(), 0, /*timeout=*/30s));
    EXPECT_TRUE(snapshot.ok()) << snapshot.status().message();
    return snapshot.ok() ? snapshot->snapshot_id() : 0;
  }

  // Returns the first three bytes of each snapshot, once every chunk has reported its snapshots.
  std::vector<std::string> ReadSnapshots() {
    OpenWriter();
    const SnapshotId last_id = WriteAndCreateSnapshot("end");
    const auto list = simulation_.RunUntilDone(ListSnapshots(client_->GetControllers(), "v", 30s));
    std::vector<std::string> texts;
    for (const proto::Snapshot& snapshot : list->snapshots()) {
      if (snapshot.snapshot_id() == last_id) continue;
      const auto reader = OpenReader("v@" + snapshot.name());
      texts.emplace_back(simulation_.RunUntilDone(reader->Read({0, 3}))->view());
    }
    return texts;
  }

  std::unique_ptr<Volume> OpenReader(const std::string& name = "v") {
    return *simulation_.RunUntilDone(client_->OpenVolume(name, AccessMode::kReader));
  }

  StatusCode ReadAndCheckHistory(Volume& reader) {
    const Status status = simulation_.RunUntilDone(reader.Read({0, 1})).status();
    if (!status.ok()) return status.code();
    return simulation_.RunUntilDone(reader.CheckNoForcedRecovery(30s)).code();
  }

  // Leaves node0 with the only replicas.
  void LoseTwoDisks() {
    for (const size_t index : {1, 2}) {
      nodes_[index].machine->LosePower();
      nodes_[index].ReplaceDisk();
    }
    for (TestNode& node : nodes_) {
      if (!node.process->IsRunning()) StartNode(node);
    }
    simulation_.RunFor(15s);
  }

  // Leaves node0 and node1 waiting for the log of node2.
  void RestoreWithoutNode2(const proto::RestoreRequest& backup) {
    for (TestNode& node : nodes_) node.machine->LosePower();
    LoseEtcd();
    ASSERT_TRUE(Restore(backup).ok());
    RemoveNode("node2");
    for (const size_t index : {0, 1}) StartNode(nodes_[index]);
    ASSERT_TRUE(
        WaitUntil([&] { return GetStatusText().find("--merge-only") != std::string::npos; }));
  }

  proto::ForceRecoveryRequest MakeRequest() {
    proto::ForceRecoveryRequest request;
    request.set_name("v");
    request.set_volume_id(volume_->GetId().value);
    request.add_chunk_indexes(0);
    return request;
  }

  // Only the lost disks of node1 and node2 have the snapshot `name`. Returns a request that accepts
  // its loss, and those disks.
  std::pair<proto::ForceRecoveryRequest, std::vector<DriveSnapshot>> LoseDisksWithSnapshot(
      const std::string& name) {
    nodes_[0].machine->LosePower();
    WriteAndCreateSnapshot(name);
    std::vector<DriveSnapshot> disks;
    for (const size_t index : {1, 2}) {
      nodes_[index].machine->LosePower();
      disks.push_back(nodes_[index].machine->GetDrive().TakeSnapshot());
    }
    LoseTwoDisks();
    proto::ForceRecoveryRequest request;
    request.set_name("v");
    const proto::ForcedRecoveryPlan plan = *Call(kForceRecovery, request);
    EXPECT_THAT(plan.lost_snapshots(), ElementsAre(name));
    request = MakeRequest();
    *request.mutable_accepted_snapshot_ids() = plan.lost_snapshot_ids();
    return {request, disks};
  }

  // node0 saves the next summary, but the leader hears nothing of it afterwards.
  void DropHeartbeatsAfterSummary() {
    simulation_.GetNetwork().SetFilter([has_summary = false](const auto& from, const auto& to,
                                                             const Message& sent) mutable {
      const auto response = MatchResponse(sent, kHeartbeat);
      has_summary |= to.machine == "node0" && response && !response->body.cluster_summary().empty();
      const bool is_dropped =
          has_summary && from.machine == "node0" && MatchMessage(sent, kHeartbeat);
      return is_dropped ? FilterAction::kDrop : FilterAction::kDeliver;
    });
  }
};

// K680. The parameter is whether the backup lists the snapshots.
class MergedSnapshotTest : public RecoveryLossTest, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(, MergedSnapshotTest, testing::Bool());

TEST_P(MergedSnapshotTest, MergeKeepsTheSnapshotsThatOneSourceHas) {
  StartWithVolume(3, 3);
  proto::RestoreRequest backup = BackUp();
  nodes_[1].machine->LosePower();
  for (const std::string text : {"mon", "tue"}) WriteAndCreateSnapshot(text);
  if (GetParam()) backup = BackUp();
  RestoreWithoutNode2(backup);
  EXPECT_THAT(ForceRecovery().lost_snapshots(), IsEmpty());
  EXPECT_THAT(ReadSnapshots(), ElementsAre("mon", "tue"));
}

// K680. The survivor delays its checkpoint for the absent member, and misses the last epoch.
TEST_F(RecoveryLossTest, SurvivorOfAnEarlierEpochKeepsTheSnapshotsInItsLog) {
  StartWithVolume(3, 3);
  nodes_[1].machine->LosePower();
  WriteAndCreateSnapshot("mon");
  nodes_[0].machine->LosePower();
  nodes_[2].machine->LosePower();
  for (const size_t index : {1, 2}) StartNode(nodes_[index]);
  WriteAndCreateSnapshot("tue");
  LoseTwoDisks();
  EXPECT_THAT(ForceRecovery().lost_snapshots(), ElementsAre("tue"));
  EXPECT_THAT(ReadSnapshots(), ElementsAre("mon"));
}

// K1008. The leader dies as it deletes the snapshot.
TEST_F(RecoveryLossTest, SnapshotIsDeletedOnlyTogetherWithTheRecovery) {
  StartWithVolume(3, 3);
  const proto::ForceRecoveryRequest request = LoseDisksWithSnapshot("mon").first;
  bool is_stored = false;
  etcds_.back().SetCommitObserver([&](const Transaction& transaction) {
    is_stored |= std::ranges::any_of(
        transaction.puts, [](const Put& put) { return put.key.starts_with(kVolumeKeyPrefix); });
  });
  {
    const auto call = administrator_->controllers.CallOnce(kForceRecovery, request, 30s);
    ASSERT_TRUE(simulation_.RunUntil([&] { return is_stored; }, 30s));
  }
  etcds_.back().SetCommitObserver(nullptr);
  for (TestController& controller : controllers_) controller.machine->LosePower();
  for (size_t index = 0; index < controllers_.size(); ++index) StartController(index);
  ASSERT_TRUE(WaitUntilHealthy()) << "the snapshot was deleted, and the chunk was not recovered";
  EXPECT_THAT(ReadSnapshots(), IsEmpty());
}

// K1008.
TEST_F(RecoveryLossTest, RestoreKeepsSnapshotsOfRefusedRecovery) {
  StartWithVolume(3, 3);
  const auto [request, disks] = LoseDisksWithSnapshot("mon");
  DropHeartbeatsAfterSummary();
  ASSERT_FALSE(Call(kForceRecovery, request).ok());
  for (TestNode& node : nodes_) node.machine->LosePower();
  simulation_.GetNetwork().SetFilter(nullptr);
  for (const size_t index : {1, 2}) {
    nodes_[index].ReplaceDisk(disks[index - 1]);
    StartNode(nodes_[index]);
  }
  simulation_.RunFor(15s);
  proto::RestoreRequest backup = BackUp();
  backup.set_overwrite(true);
  ASSERT_TRUE(Restore(backup).ok());
  StartNode(nodes_[0]);
  ASSERT_TRUE(WaitUntilHealthy());
  EXPECT_THAT(ReadSnapshots(), ElementsAre("mon")) << "the restore deleted the snapshot";
}

// K1089. Only a node without a replica keeps the announcement.
TEST_F(RecoveryLossTest, RestoreIgnoresAnnouncementOnNodeWithoutReplica) {
  StartWithVolume(3, 3);
  const auto [request, disks] = LoseDisksWithSnapshot("mon");
  TestNode& other = AddNode("other", nodes_[0].rack);
  StartNode(other);
  simulation_.RunFor(5s);
  DropHeartbeatsAfterSummary();
  {
    auto call = administrator_->controllers.CallOnce(kForceRecovery, request, 30s);
    simulation_.RunFor(2500ms);
    other.machine->LosePower();
    ASSERT_FALSE(simulation_.RunUntilDone(call).ok());
  }
  simulation_.GetNetwork().SetFilter(nullptr);
  for (const size_t index : {1, 2}) {
    nodes_[index].machine->LosePower();
    nodes_[index].ReplaceDisk(disks[index - 1]);
    StartNode(nodes_[index]);
  }
  ASSERT_TRUE(WaitUntilHealthy());
  proto::RestoreRequest backup = BackUp();
  backup.set_overwrite(true);
  ASSERT_TRUE(Restore(backup).ok());
  StartNode(other);
  ASSERT_TRUE(WaitUntilHealthy());
  EXPECT_THAT(ReadSnapshots(), ElementsAre("mon"));
}

// K1089. A node without a replica keeps the announcement of a refused recovery until a restore. The
// parameter is whether that node reports before the others.
class WithdrawnAnnouncementTest : public RecoveryLossTest,
                                  public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    StartWithVolume(3, 3);
    const auto [request, disks] = LoseDisksWithSnapshot("mon");
    StartNode(AddNode("other", nodes_[0].rack));
    simulation_.RunFor(5s);
    DropHeartbeatsAfterSummary();
    auto call = administrator_->controllers.CallOnce(kForceRecovery, request, 30s);
    simulation_.RunFor(2500ms);
    GetNode("other").machine->LosePower();
    ASSERT_FALSE(simulation_.RunUntilDone(call).ok());
    simulation_.GetNetwork().SetFilter(nullptr);
    for (const size_t index : {1, 2}) {
      nodes_[index].machine->LosePower();
      nodes_[index].ReplaceDisk(disks[index - 1]);
      StartNode(nodes_[index]);
    }
    ASSERT_TRUE(WaitUntilHealthy());
  }

  // node0 loses the files whose names contain `lost_file_name`, unless that is empty.
  void RestoreAndStartAllNodes(const std::string& lost_file_name = {}) {
    simulation_.RunFor(5s);
    const proto::RestoreRequest backup = BackUp();
    for (TestNode& node : nodes_) node.machine->LosePower();
    if (!lost_file_name.empty()) {
      DriveSnapshot files = nodes_[0].machine->GetDrive().TakeSnapshot();
      ASSERT_GT(std::erase_if(files,
                              [&](auto& file) {
                                return file.first.find(lost_file_name) != std::string::npos;
                              }),
                0);
      nodes_[0].machine->GetDrive().RestoreSnapshot(files);
    }
    LoseEtcd();
    ASSERT_TRUE(Restore(backup).ok());
    for (const size_t index : GetParam() ? std::array{3, 0, 1, 2} : std::array{0, 1, 2, 3}) {
      StartNode(nodes_[index]);
      simulation_.RunFor(12s);
    }
    ASSERT_TRUE(WaitUntilHealthy());
  }
};

INSTANTIATE_TEST_SUITE_P(, WithdrawnAnnouncementTest, testing::Bool());

TEST_P(WithdrawnAnnouncementTest, LaterRecoveryDoesNotConfirmIt) {
  simulation_.RunFor(5s);
  for (const size_t index : {1, 2}) {
    nodes_[index].machine->LosePower();
    nodes_[index].ReplaceDisk();
  }
  for (const size_t index : {1, 2}) StartNode(nodes_[index]);
  simulation_.RunFor(15s);
  ASSERT_THAT(ForceRecovery().lost_snapshots(), IsEmpty());
  ASSERT_TRUE(WaitUntilHealthy());
  RestoreAndStartAllNodes();
  EXPECT_THAT(ReadSnapshots(), ElementsAre("mon"));
}

TEST_P(WithdrawnAnnouncementTest, LostRecordDoesNotConfirmIt) {
  RestoreAndStartAllNodes("chunk-records");
  EXPECT_THAT(ReadSnapshots(), ElementsAre("mon"));
}

// K1089. No node saves the withdrawal, and the source loses its record.
class UnsavedRefusalTest : public RecoveryLossTest {
 protected:
  // Ends with all nodes stopped.
  void RefuseRecovery() {
    StartWithVolume(3, 3);
    const auto [request, disks] = LoseDisksWithSnapshot("mon");
    lost_disks_ = disks;
    backup_ = BackUp();
    DropHeartbeatsAfterSummary();
    ASSERT_FALSE(Call(kForceRecovery, request).ok());
    for (TestNode& node : nodes_) node.machine->LosePower();
    simulation_.GetNetwork().SetFilter(nullptr);
  }

  void CheckRestoreKeepsSnapshot() {
    for (const char* name : {"chunk-records", "chunk-records.copy"})
      nodes_[0].machine->GetDrive().CorruptByte(name, 20);
    LoseEtcd();
    ASSERT_TRUE(Restore(backup_).ok());
    for (const size_t index : {1, 2}) nodes_[index].ReplaceDisk(lost_disks_[index - 1]);
    for (TestNode& node : nodes_) StartNode(node);
    ASSERT_TRUE(WaitUntilHealthy());
    EXPECT_THAT(ReadSnapshots(), ElementsAre("mon")) << "the restore deleted the snapshot";
  }

  proto::RestoreRequest backup_;
  std::vector<DriveSnapshot> lost_disks_;
};

TEST_F(UnsavedRefusalTest, LeadersStateDirectoryShowsTheRefusal) {
  has_controller_disks_ = true;
  RefuseRecovery();
  simulation_.RunFor(2s);  // The leader saves its summary once a second.
  CheckRestoreKeepsSnapshot();
}

TEST_F(UnsavedRefusalTest, NextLeadersSummaryInTheRequestShowsTheRefusal) {
  has_controller_disks_ = true;
  RefuseRecovery();
  GetLeader().machine->CrashProcesses();
  simulation_.RunFor(20s);
  GetClusterStatus();  // Connects to the next leader.
  const auto list = simulation_.RunUntilDone(administrator_->rpc.Call(
      administrator_->controllers.GetChannels()[&GetLeader() - controllers_.data()],
      kListKeptSummaries, {}, 5s));
  ASSERT_TRUE(list.ok());
  *backup_.mutable_recovery_summaries() = list->body.summaries();
  has_controller_disks_ = false;
  for (TestController& controller : controllers_) controller.summary_file.clear();
  CheckRestoreKeepsSnapshot();
}

// tests/simulation/open_bugs.txt runs this as an expected failure.
TEST_F(UnsavedRefusalTest, DISABLED_RestoreKeepsSnapshotsWithoutEvidenceOfTheRefusal) {
  RefuseRecovery();
  CheckRestoreKeepsSnapshot();
}

enum class ReportOrder : uint8_t { kRecordsFirst, kAnnouncementFirst, kElectionBetween };

class AnnouncedLossTest : public RecoveryLossTest,
                          public testing::WithParamInterface<ReportOrder> {};

INSTANTIATE_TEST_SUITE_P(, AnnouncedLossTest,
                         testing::Values(ReportOrder::kRecordsFirst,
                                         ReportOrder::kAnnouncementFirst,
                                         ReportOrder::kElectionBetween));

// K603, K1089. The recovery has followed. No chunk has logged the deletion, and the only summary is
// the announcement on a node without a replica.
TEST_P(AnnouncedLossTest, RestoreAdoptsAnnouncementOfCompletedRecovery) {
  StartWithVolume(3, 3);
  const proto::ForceRecoveryRequest request = LoseDisksWithSnapshot("mon").first;
  TestNode& other = AddNode("other", nodes_[0].rack);
  StartNode(other);
  simulation_.RunFor(5s);
  const proto::RestoreRequest backup = BackUp();
  DropHeartbeatsAfterSummary();
  {
    auto call = administrator_->controllers.CallOnce(kForceRecovery, request, 30s);
    simulation_.RunFor(2500ms);
    other.machine->LosePower();
    simulation_.GetNetwork().SetFilter([](const auto&, const auto&, const Message& sent) {
      return MatchMessage(sent, kMarkSnapshots) ? FilterAction::kDrop : FilterAction::kDeliver;
    });
    ASSERT_TRUE(simulation_.RunUntilDone(call).ok());
  }
  ASSERT_TRUE(WaitUntilHealthy());
  for (const size_t index : {0, 1, 2}) {
    SimulatedMachine& machine = *nodes_[index].machine;
    machine.LosePower();
    DriveSnapshot files = machine.GetDrive().TakeSnapshot();
    std::erase_if(files,
                  [](auto& file) { return file.first.find(".summary") != std::string::npos; });
    machine.GetDrive().RestoreSnapshot(files);
  }
  LoseEtcd();
  simulation_.GetNetwork().SetFilter(nullptr);
  ASSERT_TRUE(Restore(backup).ok());
  if (GetParam() != ReportOrder::kRecordsFirst) StartNode(other);
  simulation_.RunFor(10s);
  if (GetParam() == ReportOrder::kElectionBetween) {
    for (TestController& controller : controllers_) controller.machine->CrashProcesses();
    StartControllers();
  }
  for (const size_t index : {0, 1, 2}) StartNode(nodes_[index]);
  simulation_.RunFor(10s);
  if (GetParam() == ReportOrder::kRecordsFirst) StartNode(other);
  ASSERT_TRUE(WaitUntilHealthy());
  EXPECT_THAT(ReadSnapshots(), IsEmpty());
}

// K681.
// K954. The second time, the metadata is restored, so its leader reads the nodes' summaries.
TEST_F(RecoveryLossTest, RefusedRecoveryDeletesNoSnapshot) {
  StartWithVolume(3, 3);
  for (const std::string text : {"mon", "tue"}) {
    const auto [request, disks] = LoseDisksWithSnapshot(text);
    DropHeartbeatsAfterSummary();
    EXPECT_FALSE(Call(kForceRecovery, request).ok());
    simulation_.GetNetwork().SetFilter(nullptr);
    for (TestNode& node : nodes_) node.machine->LosePower();
    for (const size_t index : {1, 2}) nodes_[index].ReplaceDisk(disks[index - 1]);
    for (TestNode& node : nodes_) StartNode(node);
    ASSERT_TRUE(WaitUntilHealthy());
    const auto list = simulation_.RunUntilDone(ListSnapshots(client_->GetControllers(), "v", 30s));
    ASSERT_FALSE(list->snapshots().empty());
    EXPECT_EQ(list->snapshots().rbegin()->name(), text);
    proto::RestoreRequest backup = BackUp();
    backup.set_overwrite(true);
    ASSERT_TRUE(Restore(backup).ok());
    ASSERT_TRUE(WaitUntilHealthy());
    OpenWriter();
  }
}

TEST_F(RecoveryLossTest, UnansweredSurveyDeletesNoSnapshot) {
  StartWithVolume(3, 3);
  WriteAndCreateSnapshot("mon");
  simulation_.RunFor(5s);
  RestoreWithoutNode2(BackUp());
  simulation_.GetNetwork().SetFilter([](const auto&, const auto&, const Message& message) {
    return MatchMessage(message, kGetReplicaLogs) ? FilterAction::kDrop : FilterAction::kDeliver;
  });
  EXPECT_THAT(Call(kForceMerge, MakeRequest()).status().message(),
              HasSubstr("has not listed its replica"));
  simulation_.GetNetwork().SetFilter(nullptr);
  ForceRecovery();
  EXPECT_THAT(ReadSnapshots(), ElementsAre("mon"));
}

// K681.
TEST_F(RecoveryLossTest, RequestMustAcceptEachLostSnapshot) {
  StartWithVolume(3, 3);
  nodes_[0].machine->LosePower();
  const SnapshotId id = WriteAndCreateSnapshot("mon");
  WriteAndCreateSnapshot("tue");
  LoseTwoDisks();
  proto::ForceRecoveryRequest request = MakeRequest();
  request.add_accepted_snapshot_ids(id);
  EXPECT_THAT(Call(kForceRecovery, request).status().message(), HasSubstr("delete snapshot v@tue"));
  EXPECT_THAT(ForceRecovery().lost_snapshots(), ElementsAre("mon", "tue"));
}

// K680. Only the first chunk knows of the snapshot.
TEST_F(RecoveryLossTest, PlanListsLostSnapshotsThatTheBackupLacks) {
  StartWithVolume(6, 3, /*chunk_count=*/2);
  const proto::RestoreRequest backup = BackUp();
  const auto members = DescribeVolume().chunks(1).replicas();
  ASSERT_THAT(DescribeFirstChunk().replicas(),
              Each(Not(AnyOfArray(members.begin(), members.end()))));
  GetNode(members[0]).machine->LosePower();
  const SnapshotId id = WriteAndCreateSnapshot("mon");
  for (const int index : {1, 2}) GetNode(members[index]).machine->LosePower();
  LoseEtcd();
  ASSERT_TRUE(Restore(backup).ok());
  StartNode(GetNode(members[0]));
  for (const int index : {1, 2}) RemoveNode(members[index]);
  simulation_.RunFor(30s);
  proto::ForceRecoveryRequest request;
  request.set_name("v");
  EXPECT_THAT(Call(kForceRecovery, request)->lost_snapshot_ids(), ElementsAre(id));
}

// K1203, K534. Only the controllers have a record of the snapshots after the backup.
class UnlistedSnapshotTest : public RecoveryLossTest {
 protected:
  // Restarts the controllers on an empty etcd.
  void LoseEtcdAndRestore(const proto::RestoreRequest& backup) {
    simulation_.RunFor(2s);
    LoseEtcd();
    ASSERT_TRUE(Restore(backup).ok());
    simulation_.RunFor(30s);
  }

  void CheckPlanListsLostSnapshot() {
    StartWithVolume(3, 3);
    const proto::RestoreRequest backup = BackUp();
    const auto ids = LoseDisksWithSnapshot("mon").first.accepted_snapshot_ids();
    LoseEtcdAndRestore(backup);
    EXPECT_THAT(ForceRecovery().lost_snapshot_ids(), testing::ElementsAreArray(ids))
        << "the plan omits the lost snapshot";
  }

  void CheckSnapshotKeepsItsIdentity() {
    StartWithVolume(3, 3);
    const proto::RestoreRequest backup = BackUp();
    const SnapshotId id = WriteAndCreateSnapshot("mon");
    const uint64_t identity = OpenReader("v@mon")->GetSnapshot()->identity;
    LoseEtcdAndRestore(backup);
    ASSERT_THAT(ReadSnapshots(), ElementsAre("mon"));
    EXPECT_EQ(OpenReader(fmt::format("v@recovered-{}", id))->GetSnapshot()->identity, identity)
        << "the snapshot has a new identity";
  }
};

TEST_F(UnlistedSnapshotTest, PlanListsItFromAStateDirectory) {
  has_controller_disks_ = true;
  CheckPlanListsLostSnapshot();
}

TEST_F(UnlistedSnapshotTest, ItKeepsItsIdentityFromAStateDirectory) {
  has_controller_disks_ = true;
  CheckSnapshotKeepsItsIdentity();
}

// tests/simulation/open_bugs.txt runs these two as expected failures.
TEST_F(UnlistedSnapshotTest, DISABLED_PlanListsItWithoutStateDirectories) {
  CheckPlanListsLostSnapshot();
}

TEST_F(UnlistedSnapshotTest, DISABLED_ItKeepsItsIdentityWithoutStateDirectories) {
  CheckSnapshotKeepsItsIdentity();
}

// K682.
TEST_F(RecoveryLossTest, BackupFromDuringARecoveryKeepsLaterSnapshots) {
  StartWithVolume(3, 3);
  WriteAndCreateSnapshot("mon");
  simulation_.RunFor(5s);
  LoseTwoDisks();
  ForceRecovery();
  const proto::RestoreRequest backup = BackUp();
  ASSERT_TRUE(WaitUntilHealthy());
  OpenWriter();
  WriteAndCreateSnapshot("tue");
  LoseEtcd();
  ASSERT_TRUE(Restore(backup).ok());
  ASSERT_TRUE(WaitUntilHealthy());
  EXPECT_THAT(ReadSnapshots(), ElementsAre("mon", "tue"));
}

// K688.
TEST_F(RecoveryLossTest, StatusIsUnhealthyUntilEveryNodeHasReported) {
  StartCluster(3, 3);
  const proto::RestoreRequest backup = BackUp();
  ASSERT_TRUE(CreateVolume("v", 1).ok());
  simulation_.RunFor(5s);
  for (TestNode& node : nodes_) node.machine->LosePower();
  LoseEtcd();
  ASSERT_TRUE(Restore(backup).ok());
  simulation_.RunFor(30s);
  EXPECT_FALSE(GetClusterStatus().healthy());
  for (TestNode& node : nodes_) StartNode(node);
  ASSERT_TRUE(WaitUntilHealthy());
  EXPECT_EQ(GetClusterStatus().volume_count(), 1);
}

// K683.
TEST_F(RecoveryLossTest, RecoveryEndsOnlyEarlierReaders) {
  StartWithVolume(3, 3);
  const auto earlier_reader = OpenReader();
  OpenWriter();
  EXPECT_EQ(ReadAndCheckHistory(*earlier_reader), StatusCode::kOk);
  LoseTwoDisks();
  ForceRecovery();
  const auto later_reader = OpenReader();
  EXPECT_EQ(ReadAndCheckHistory(*earlier_reader), StatusCode::kFenced);
  OpenWriter();
  EXPECT_EQ(ReadAndCheckHistory(*later_reader), StatusCode::kOk);
}

// K683. The restored record of the volume is from before the recovery.
TEST_F(RecoveryLossTest, RestoreHidesNoRecoveryFromAnIdleReader) {
  StartWithVolume(3, 3);
  const proto::RestoreRequest backup = BackUp();
  const auto earlier_reader = OpenReader();
  LoseTwoDisks();
  ForceRecovery();
  ASSERT_TRUE(WaitUntilHealthy());
  const auto later_reader = OpenReader();
  LoseEtcd();
  ASSERT_TRUE(Restore(backup).ok());
  ASSERT_TRUE(WaitUntilHealthy());
  OpenWriter();
  EXPECT_EQ(ReadAndCheckHistory(*earlier_reader), StatusCode::kFenced);
  EXPECT_EQ(ReadAndCheckHistory(*later_reader), StatusCode::kOk);
}

}  // namespace
}  // namespace cleat
