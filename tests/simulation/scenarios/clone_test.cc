// Clones (X13, Y8). CloneWorkload compares each one that it reads with a model.

#include "rpc/routing_methods.h"
#include "rpc/snapshot_methods.h"
#include "simulation/harness/clone_workload.h"
#include "simulation/harness/message_decoding.h"
#include "simulation/scenarios/scenario_test.h"

namespace cleat {
namespace {

class CloneTest : public ScenarioTest {
 protected:
  using Clone = CloneWorkload::Clone;

  void CheckRestoreRetainsNoReplica(bool rebuilds_members);

  void SetUp() override {
    StartCluster({.controller_count = 2}, /*cell_count=*/2, 4 * kKiB, 2 * kChunkBytes);
    snapshots_.emplace(*cluster, *volume);
    clones_.emplace(*cluster, *volume, *snapshots_);
    RecordedClient& writer = OpenClient(AccessMode::kWriter);
    ASSERT_TRUE(IsOk(cluster->RunTask(writer.Write({0, 2}))));
    base_block_ = cluster->RunTask(writer.ReadAll())->back().substr(0, kBlockBytes);
    snapshot_id_ = *cluster->RunTask(snapshots_->CreateSnapshot());
    ASSERT_TRUE(IsOk(cluster->RunTask(snapshots_->CheckSnapshot(snapshot_id_))));
    ASSERT_TRUE(IsOk(cluster->RunTask(writer.Write({0, 2}))));
  }

  Clone& CreateClone() {
    const Result<Clone*> clone = cluster->RunTask(clones_->CloneSnapshot(snapshot_id_));
    EXPECT_TRUE(IsOk(clone.status()));
    return **clone;
  }

  // Returns once the volume is stored. Only the nodes `reached` create their replicas, until the
  // message filter is removed.
  Task<Result<Clone*>> StartUnfinishedClone(const std::vector<Node*>& reached = {}) {
    cluster->SetMessageFilter(
        [this, reached](const NetworkPort&, const NetworkPort& to, const Message& message) {
          const bool is_dropped = MatchMessage(message, kCloneReplicas) &&
                                  std::ranges::count(reached, cluster->FindNode(to.machine)) == 0;
          return is_dropped ? FilterAction::kDrop : FilterAction::kDeliver;
        });
    Task<Result<Clone*>> creation = clones_->CloneSnapshot(snapshot_id_);
    simulation.RunFor(1s);
    EXPECT_FALSE(creation.IsDone());
    EXPECT_EQ(CountVolumes(), 1);
    return creation;
  }

  int CountVolumes() {
    return cluster->RunTask(GetAdministrator().Call(kListVolumes, {}))->volumes_size();
  }

  size_t CountImageFiles() {
    size_t file_count = 0;
    for (Node* node : cluster->ListNodes(NodeKind::kChunkserver)) {
      file_count +=
          std::ranges::count_if(node->machine.GetDrive().ListFileNames(),
                                [](const auto& name) { return name.ends_with(".image"); });
    }
    return file_count;
  }

  void DeleteParent() {
    proto::DeleteVolumeRequest request;
    request.set_name(volume->name);
    request.set_force(true);
    ASSERT_TRUE(IsOk(cluster->RunTask(GetAdministrator().Call(kDeleteVolume, request)).status()));
  }

  void RestartNodes(NodeKind kind) {
    for (Node* node : cluster->ListNodes(kind)) {
      node->machine.LosePower();
      cluster->StartNode(*node);
    }
  }

  void RestoreMetadata(const proto::BackupPage& backup) {
    ASSERT_TRUE(IsOk(cluster->RunTask(GetAdministrator().RestoreMetadata(backup, 1))));
    simulation.RunFor(20s);
  }

  void ChangeClone(Clone& clone) {
    for (int count = 0; count < 4; ++count) {
      ASSERT_TRUE(IsOk(cluster->RunTask(clones_->ChangeClone(clone))));
    }
  }

  void CheckClones() {
    WaitUntilHealthy();
    EXPECT_TRUE(IsOk(cluster->RunTask(clones_->CheckAllClones())));
  }

  std::optional<SnapshotWorkload> snapshots_;
  std::optional<CloneWorkload> clones_;
  SnapshotId snapshot_id_ = 0;
  std::string base_block_;
};

TEST_F(CloneTest, ClonesOutliveTheirSourcesAndTheLastOneFreesTheFiles) {
  simulation.RunFor(5s);
  const size_t file_count = CountImageFiles();
  Clone& first = CreateClone();
  CheckClones();
  EXPECT_EQ(CountImageFiles(), file_count);
  ChangeClone(first);
  Clone& second = **cluster->RunTask(clones_->CloneAgain(first));
  ChangeClone(first);
  ChangeClone(second);
  ASSERT_TRUE(IsOk(cluster->RunTask(snapshots_->DeleteSnapshot(snapshot_id_))));
  simulation.RunFor(15s);
  CheckContents();
  DeleteParent();
  RestartNodes(NodeKind::kChunkserver);
  CheckClones();
  ASSERT_TRUE(IsOk(cluster->RunTask(clones_->DeleteClone(first))));
  simulation.RunFor(30s);
  CheckClones();
  EXPECT_EQ(CountImageFiles(), kReplicaCount);
  ASSERT_TRUE(IsOk(cluster->RunTask(clones_->DeleteClone(second))));
  simulation.RunFor(5s);
  EXPECT_EQ(CountImageFiles(), 0);
}

TEST_F(CloneTest, MemberThatWasDownMakesAQuorumAfterAnotherDiskIsLost) {
  const std::vector<Node*> backups = FindBackups();
  backups[0]->machine.CrashProcesses();
  ChangeClone(CreateClone());
  DeleteParent();
  backups[1]->machine.LosePower();
  backups[1]->ReplaceDisk();
  for (Node* node : backups) cluster->StartNode(*node);
  simulation.RunFor(30s);
  CheckClones();
}

using CloneSpaceTest = ScenarioTest;

// K709. The absent node has space for the source and one copy. No heartbeat follows the writes.
TEST_F(CloneSpaceTest, AbsentMemberOfJustWrittenSourceKeepsFreeSpace) {
  constexpr size_t kCellCount = 64;
  StartCluster({.store = {.log_bytes = 2 * kMiB}}, kCellCount, 64 * kKiB);
  Node& backup = *FindBackups()[0];
  SimulatedDrive& drive = backup.machine.GetDrive();
  drive.GetOptions().capacity_bytes = drive.GetUsedBytes() + 12 * kMiB;
  simulation.RunFor(5s);
  RecordedClient& writer = OpenClient(AccessMode::kWriter);
  backup.machine.CrashProcesses();
  for (size_t cell = 0; cell < kCellCount; ++cell) {
    ASSERT_TRUE(IsOk(cluster->RunTask(writer.Write({cell, cell + 1}))));
  }
  SnapshotWorkload snapshots(*cluster, *volume);
  CloneWorkload clones(*cluster, *volume, snapshots);
  const SnapshotId id = *cluster->RunTask(snapshots.CreateSnapshot());
  ASSERT_TRUE(IsOk(cluster->RunTask(snapshots.CheckSnapshot(id))));
  for (int count = 0; count < 4; ++count) {
    ASSERT_TRUE(IsOk(cluster->RunTask(clones.CloneSnapshot(id)).status()));
  }
  cluster->StartNode(backup);
  simulation.RunFor(30s);
  EXPECT_GE(drive.GetOptions().capacity_bytes - drive.GetUsedBytes(), 2 * kMiB);
}

TEST_F(CloneTest, NewLeaderCompletesAClone) {
  Task<Result<Clone*>> creation = StartUnfinishedClone({&FindPrimary()});
  RestartNodes(NodeKind::kController);
  cluster->SetMessageFilter(nullptr);
  ASSERT_TRUE(IsOk(cluster->RunTask(std::move(creation)).status()));
  CheckClones();
}

TEST_F(CloneTest, CloneWithOneReplicaTimesOutAndLeavesNothing) {
  Task<Result<Clone*>> creation = StartUnfinishedClone({&FindPrimary()});
  EXPECT_EQ(cluster->RunTask(std::move(creation)).status().code(), StatusCode::kCancelled);
  WaitUntilHealthy();
  DeleteParent();
  simulation.RunFor(5s);
  EXPECT_EQ(CountImageFiles(), 0);
}

TEST_F(CloneTest, DeletionOfTheSnapshotCancelsAnUnfinishedClone) {
  Task<Result<Clone*>> creation = StartUnfinishedClone();
  ASSERT_TRUE(IsOk(cluster->RunTask(snapshots_->DeleteSnapshot(snapshot_id_))));
  EXPECT_TRUE(cluster->RunTask(std::move(creation)).status().message().ends_with("was deleted"));
  WaitUntilHealthy();
  EXPECT_EQ(CountVolumes(), 1);
}

TEST_F(CloneTest, MembersThatLoseTheirClonedReplicasServeNoZeros) {
  const std::vector<Node*> backups = FindBackups();
  simulation.RunFor(5s);
  std::vector<DriveSnapshot> drives;
  for (Node* node : backups) drives.push_back(node->machine.GetDrive().TakeDurableSnapshot());
  Clone& clone = CreateClone();
  for (Node* node : cluster->ListNodes(NodeKind::kChunkserver)) node->machine.LosePower();
  for (size_t index = 0; index < backups.size(); ++index) {
    backups[index]->ReplaceDisk(drives[index]);
    cluster->GetReplicaMonitor().ForgetReplicas(ComputeNodeId(backups[index]->GetName()));
    cluster->StartNode(*backups[index]);
  }
  EXPECT_EQ(cluster->RunTask(clones_->CheckClone(clone)).code(), StatusCode::kTimeout);
}

TEST_F(CloneTest, RestoreRecoversACloneFromAfterTheBackup) {
  const auto backup = cluster->RunTask(GetAdministrator().Call(kBackUpMetadata, {}));
  ChangeClone(CreateClone());
  RestoreMetadata(*backup);
  CheckClones();
}

TEST_F(CloneTest, RestoreKeepsACloneThatWasUnfinishedInTheBackup) {
  Task<Result<Clone*>> creation = StartUnfinishedClone();
  const auto backup = cluster->RunTask(GetAdministrator().Call(kBackUpMetadata, {}));
  cluster->SetMessageFilter(nullptr);
  ChangeClone(**cluster->RunTask(std::move(creation)));
  ASSERT_TRUE(IsOk(cluster->RunTask(snapshots_->DeleteSnapshot(snapshot_id_))));
  RestoreMetadata(*backup);
  CheckClones();
}

void CloneTest::CheckRestoreRetainsNoReplica(bool rebuilds_members) {
  Node& former_member = *FindBackups()[0];
  cluster->AddChunkserver(/*rack_index=*/kReplicaCount);
  Task<Result<Clone*>> creation = StartUnfinishedClone({&former_member});
  ASSERT_TRUE(IsOk(
      cluster->RunTask(GetAdministrator().SetDraining(former_member.GetName(), true)).status()));
  simulation.RunFor(5s);
  ASSERT_EQ(std::ranges::count(FindMembers(), &former_member), 0);
  former_member.machine.LosePower();
  cluster->SetMessageFilter(nullptr);
  ChangeClone(**cluster->RunTask(std::move(creation)));
  const auto count_images = [&] {
    return std::ranges::count_if(former_member.machine.GetDrive().ListFileNames(),
                                 [](const auto& name) { return name.ends_with(".image"); });
  };
  ASSERT_GT(count_images(), 0);
  for (Node* member : rebuilds_members ? FindMembers() : std::vector<Node*>()) {
    member->machine.LosePower();
    member->ReplaceDisk();
    ASSERT_TRUE(IsOk(cluster->RunTask(GetAdministrator().ReplaceDisk(member->GetName())).status()));
    cluster->StartNode(*member);
    simulation.RunFor(20s);
  }

  RestoreMetadata(*cluster->RunTask(GetAdministrator().Call(kBackUpMetadata, {})));
  cluster->StartNode(former_member);
  simulation.RunFor(20s);
  const auto status = cluster->RunTask(GetAdministrator().Call(kGetClusterStatus, {}));
  ASSERT_EQ(status->DebugString().find("too late"), std::string::npos) << status->DebugString();
  EXPECT_EQ(count_images(), 0);
  CheckClones();
}

// K1202. A node creates the clone's replicas, and leaves the source before the clone has members.
TEST_F(CloneTest, RestoreRetainsNoClonedReplicaThatWasNeverAssigned) {
  CheckRestoreRetainsNoReplica(/*rebuilds_members=*/false);
}

// K1262
TEST_F(CloneTest, RestoreRetainsNoUnassignedReplicaOfARebuiltClone) {
  CheckRestoreRetainsNoReplica(/*rebuilds_members=*/true);
}

TEST_F(CloneTest, RestoredCloneThatNeverFinishedServesNoZeros) {
  Task<Result<Clone*>> creation = StartUnfinishedClone();
  RestoreMetadata(*cluster->RunTask(GetAdministrator().Call(kBackUpMetadata, {})));
  const Result<Clone*> clone = cluster->RunTask(std::move(creation));
  EXPECT_FALSE(clone.ok());
  const auto status = cluster->RunTask(GetAdministrator().Call(kGetClusterStatus, {}));
  EXPECT_EQ(status->unavailable_chunk_count(), 2);
}

TEST_F(CloneTest, DamageInASharedLayerIsRepairedForEveryVolume) {
  CreateClone();
  WaitUntilHealthy();
  SimulatedDrive& drive = FindPrimary().machine.GetDrive();
  ASSERT_EQ(CorruptImageBlocks(drive, base_block_), 1);
  EXPECT_TRUE(IsOk(cluster->RunTask(snapshots_->CheckAllSnapshots())));
  RestartNodes(NodeKind::kChunkserver);
  CheckClones();
  EXPECT_EQ(CorruptImageBlocks(drive, base_block_), 1);
}

}  // namespace
}  // namespace cleat
