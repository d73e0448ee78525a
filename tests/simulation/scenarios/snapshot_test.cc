// Snapshots (X1 to X12). SnapshotWorkload checks the contents of each one that it reads.

#include "client/snapshot_requests.h"
#include "rpc/routing_methods.h"
#include "rpc/snapshot_methods.h"
#include "simulation/checks/drive_audit.h"
#include "simulation/harness/message_decoding.h"
#include "simulation/harness/snapshot_workload.h"
#include "simulation/scenarios/scenario_test.h"

namespace cleat {
namespace {

class SnapshotTest : public ScenarioTest {
 protected:
  void SetUp() override {
    StartVolume();
    writer_ = &OpenClient(AccessMode::kWriter);
  }

  void StartVolume() {
    StartCluster({.controller_count = 2}, /*cell_count=*/4, 4 * kKiB, 2 * kChunkBytes);
    snapshots_.emplace(*cluster, *volume);
  }

  void WriteCells() { ASSERT_TRUE(IsOk(cluster->RunTask(writer_->Write({0, 2})))); }

  SnapshotId WriteAndCreateSnapshot() {
    WriteCells();
    const Result<SnapshotId> id = cluster->RunTask(snapshots_->CreateSnapshot());
    EXPECT_TRUE(IsOk(id.status()));
    return id.ok() ? *id : 0;
  }

  proto::SnapshotList FetchSnapshotList() {
    proto::ListSnapshotsRequest request;
    request.set_volume_name(volume->name);
    return *cluster->RunTask(GetAdministrator().Call(kListSnapshots, request));
  }

  std::vector<SnapshotId> ListSnapshotIds() {
    const proto::SnapshotList list = FetchSnapshotList();
    std::vector<SnapshotId> ids;
    for (const proto::Snapshot& snapshot : list.snapshots()) ids.push_back(snapshot.snapshot_id());
    return ids;
  }

  void AcceptSnapshotLoss(SnapshotId id, proto::ForceRecoveryRequest& request) {
    request.add_accepted_snapshot_ids(id);
    volume->accepted_snapshot_losses.insert(id);
  }

  void DropMarkers() {
    cluster->SetMessageFilter([](const NetworkPort&, const NetworkPort&, const Message& message) {
      return MatchMessage(message, kMarkSnapshots) ? FilterAction::kDrop : FilterAction::kDeliver;
    });
  }

  // Returns once the snapshot is pending. It stays so until the message filter is removed.
  Task<Result<SnapshotId>> StartPendingSnapshot() {
    DropMarkers();
    Task<Result<SnapshotId>> creation = snapshots_->CreateSnapshot();
    simulation.RunFor(500ms);
    EXPECT_FALSE(creation.IsDone());
    return creation;
  }

  Task<Result<proto::Snapshot>> StartImportGuard() {
    proto::CreateSnapshotRequest request;
    request.set_volume_name(volume->name);
    request.set_name(std::string(kImportSnapshotName));
    request.set_identity(1);
    request.mutable_import_claim()->set_guard_identity(1);
    request.mutable_import_claim()->set_writer_epoch(FetchSnapshotList().writer_epoch());
    return GetAdministrator().Call(kCreateSnapshot, request);
  }

  Status CreateImportGuard() { return cluster->RunTask(StartImportGuard()).status(); }

  Status OpenRoutes() {
    proto::OpenVolumeRequest request;
    request.set_name(volume->name);
    return cluster->RunTask(GetAdministrator().Call(kOpenVolume, request)).status();
  }

  void CheckSnapshots() { EXPECT_TRUE(IsOk(cluster->RunTask(snapshots_->CheckAllSnapshots()))); }

  std::optional<SnapshotWorkload> snapshots_;
  RecordedClient* writer_ = nullptr;
};

TEST_F(SnapshotTest, LimitIsEnforcedUntilASnapshotIsDeleted) {
  for (int count = 0; count < kMaxSnapshotsPerVolume; ++count) WriteAndCreateSnapshot();
  EXPECT_EQ(cluster->RunTask(snapshots_->CreateSnapshot()).status().code(), StatusCode::kTooLarge);
  ASSERT_TRUE(IsOk(cluster->RunTask(snapshots_->DeleteSnapshot(ListSnapshotIds().at(100)))));
  WriteAndCreateSnapshot();
  CheckSnapshots();
}

TEST_F(SnapshotTest, NewLeaderCompletesAPendingSnapshot) {
  WriteAndCreateSnapshot();
  std::ignore = StartPendingSnapshot();
  for (Node* node : cluster->ListNodes(NodeKind::kController)) {
    node->machine.CrashProcesses();
    cluster->StartNode(*node);
  }
  cluster->SetMessageFilter(nullptr);
  simulation.RunFor(15s);
  EXPECT_EQ(ListSnapshotIds().size(), 2);
}

TEST_F(SnapshotTest, PendingSnapshotIncludesAResize) {
  WriteAndCreateSnapshot();
  Task<Result<SnapshotId>> creation = StartPendingSnapshot();
  proto::ResizeVolumeRequest resize;
  resize.set_name(volume->name);
  resize.set_size_bytes(3 * kChunkBytes);
  ASSERT_TRUE(IsOk(cluster->RunTask(GetAdministrator().Call(kResizeVolume, resize)).status()));
  cluster->SetMessageFilter(nullptr);
  ASSERT_TRUE(IsOk(cluster->RunTask(std::move(creation)).status()));
  proto::ListSnapshotsRequest request;
  request.set_volume_name(volume->name);
  const auto list = cluster->RunTask(GetAdministrator().Call(kListSnapshots, request));
  EXPECT_EQ(list->snapshots(0).size_bytes(), 2 * kChunkBytes);
  EXPECT_EQ(list->snapshots(1).size_bytes(), 3 * kChunkBytes);
  CheckSnapshots();
}

TEST_F(SnapshotTest, SnapshotTimesOutAfterAWriterHasMadeItsCut) {
  const SnapshotId first_id = WriteAndCreateSnapshot();
  Task<Result<SnapshotId>> creation = StartPendingSnapshot();
  writer_ = &OpenClient(AccessMode::kWriter);
  WriteCells();
  EXPECT_EQ(cluster->RunTask(std::move(creation)).status().code(), StatusCode::kCancelled);
  cluster->SetMessageFilter(nullptr);
  const SnapshotId last_id = WriteAndCreateSnapshot();
  EXPECT_EQ(ListSnapshotIds(), (std::vector{first_id, last_id}));
  CheckSnapshots();
}

// K1120
TEST_F(SnapshotTest, CreationSurvivesTheTimeoutOfASnapshotThatItHasBarelyWaitedFor) {
  WriteAndCreateSnapshot();
  Task<Result<SnapshotId>> first = StartPendingSnapshot();
  simulation.RunFor(kSnapshotTimeout - 2s);
  Task<Result<SnapshotId>> second = snapshots_->CreateSnapshot();
  EXPECT_EQ(cluster->RunTask(std::move(first)).status().code(), StatusCode::kCancelled);
  cluster->SetMessageFilter(nullptr);
  EXPECT_TRUE(IsOk(cluster->RunTask(std::move(second)).status()));
}

TEST_F(SnapshotTest, RestoredMetadataGetsTheSnapshotsOfTheChunks) {
  const SnapshotId deleted_id = WriteAndCreateSnapshot();
  const SnapshotId kept_id = WriteAndCreateSnapshot();
  const auto backup = cluster->RunTask(GetAdministrator().Call(kBackUpMetadata, {}));
  ASSERT_TRUE(IsOk(cluster->RunTask(snapshots_->DeleteSnapshot(deleted_id))));
  const SnapshotId later_id = WriteAndCreateSnapshot();
  ASSERT_TRUE(IsOk(cluster->RunTask(GetAdministrator().RestoreMetadata(*backup, 1))));
  WaitUntilHealthy();
  writer_ = &OpenClient(AccessMode::kWriter);
  EXPECT_EQ(ListSnapshotIds(), (std::vector{kept_id, later_id}));
  EXPECT_GT(WriteAndCreateSnapshot(), later_id);
  CheckSnapshots();
}

TEST_F(SnapshotTest, SnapshotFromAfterTheBackupPreventsTheDeletionOfItsVolume) {
  const auto backup = cluster->RunTask(GetAdministrator().Call(kBackUpMetadata, {}));
  WriteAndCreateSnapshot();
  ASSERT_TRUE(IsOk(cluster->RunTask(GetAdministrator().RestoreMetadata(*backup, 1))));
  WaitUntilHealthy();
  proto::DeleteVolumeRequest request;
  request.set_name(volume->name);
  const auto result = cluster->RunTask(GetAdministrator().Call(kDeleteVolume, request));
  EXPECT_NE(result.status().message().find("has 1 snapshots"), std::string_view::npos);
}

TEST_F(SnapshotTest, RecoveredSnapshotKeepsItsSize) {
  const auto backup = cluster->RunTask(GetAdministrator().Call(kBackUpMetadata, {}));
  const SnapshotId id = WriteAndCreateSnapshot();
  proto::ResizeVolumeRequest resize;
  resize.set_name(volume->name);
  resize.set_size_bytes(3 * kChunkBytes);
  ASSERT_TRUE(IsOk(cluster->RunTask(GetAdministrator().Call(kResizeVolume, resize)).status()));
  ASSERT_TRUE(IsOk(cluster->RunTask(GetAdministrator().RestoreMetadata(*backup, 1))));
  simulation.RunFor(30s);
  const auto handle = cluster->RunTask(snapshots_->OpenSnapshot(id));
  ASSERT_TRUE(IsOk(handle.status()));
  EXPECT_EQ((*handle)->GetSizeBytes(), 2 * kChunkBytes) << "the snapshot has a later size";
}

TEST_F(SnapshotTest, RecoveredSnapshotKeepsItsIdentity) {
  const auto backup = cluster->RunTask(GetAdministrator().Call(kBackUpMetadata, {}));
  const SnapshotId id = WriteAndCreateSnapshot();
  const auto get_identity = [&] {
    return (*cluster->RunTask(snapshots_->OpenSnapshot(id)))->GetSnapshot()->identity;
  };
  const uint64_t identity = get_identity();
  ASSERT_TRUE(IsOk(cluster->RunTask(GetAdministrator().RestoreMetadata(*backup, 1))));
  simulation.RunFor(30s);
  EXPECT_EQ(get_identity(), identity) << "the snapshot has a new identity";
}

TEST_F(SnapshotTest, DeletedSnapshotIsNoBaseEvenIfItSharesALayer) {
  const SnapshotId base_id = WriteAndCreateSnapshot();
  const SnapshotId id = *cluster->RunTask(snapshots_->CreateSnapshot());
  const auto handle = cluster->RunTask(snapshots_->OpenSnapshot(id));
  ASSERT_TRUE(IsOk(cluster->RunTask(snapshots_->DeleteSnapshot(base_id))));
  simulation.RunFor(1s);
  EXPECT_EQ(cluster->RunTask((*handle)->ListChanges(base_id, 2 * kChunkBytes, 0)).status().code(),
            StatusCode::kNotFound);
}

TEST_F(SnapshotTest, ForcedRecoveryDeletesTheSnapshotsThatTheSurvivorLacks) {
  volume->may_lose_writes = true;
  AuditForcedRecoveries(*cluster, *volume);
  const SnapshotId kept_id = WriteAndCreateSnapshot();
  simulation.RunFor(5s);
  const std::vector<Node*> lost_nodes = {&FindPrimary(), FindBackups()[0]};
  FindBackups()[1]->machine.CrashProcesses();
  const auto lost = cluster->RunTask(snapshots_->OpenSnapshot(WriteAndCreateSnapshot()));
  for (Node* node : lost_nodes) {
    node->machine.LosePower();
    node->ReplaceDisk();
  }
  for (Node* node : cluster->ListNodes(NodeKind::kChunkserver)) cluster->StartNode(*node);
  simulation.RunFor(12s);
  proto::ForceRecoveryRequest request;
  request.set_name(volume->name);
  const auto plan = cluster->RunTask(GetAdministrator().Call(kForceRecovery, request));
  ASSERT_EQ(plan->lost_snapshots_size(), 1);
  AcceptSnapshotLoss(plan->lost_snapshot_ids(0), request);
  DropMarkers();
  request.set_volume_id(volume->id.value);
  for (const uint64_t index : {0, 1}) request.add_chunk_indexes(index);
  ASSERT_TRUE(IsOk(cluster->RunTask(GetAdministrator().Call(kForceRecovery, request)).status()));
  writer_ = &OpenClient(AccessMode::kWriter);
  EXPECT_EQ(cluster->RunTask((*lost)->Read({0, 1})).status().code(), StatusCode::kNotFound);
  cluster->SetMessageFilter(nullptr);
  const SnapshotId last_id = WriteAndCreateSnapshot();
  EXPECT_EQ(ListSnapshotIds(), (std::vector{kept_id, last_id}));
  CheckSnapshots();
}

// K1203. Neither the restored metadata nor the survivor has a record of the snapshot.
TEST_F(SnapshotTest, ForcedRecoveryListsALostSnapshotFromAfterTheBackup) {
  const auto backup = cluster->RunTask(GetAdministrator().Call(kBackUpMetadata, {}));
  WriteCells();
  const std::vector<Node*> lost_nodes = {&FindPrimary(), FindBackups()[0]};
  FindBackups()[1]->machine.CrashProcesses();
  const SnapshotId lost_id = WriteAndCreateSnapshot();
  for (Node* node : lost_nodes) {
    node->machine.LosePower();
    node->ReplaceDisk();
  }
  for (Node* node : cluster->ListNodes(NodeKind::kChunkserver)) cluster->StartNode(*node);
  simulation.RunFor(12s);
  ASSERT_TRUE(IsOk(cluster->RunTask(GetAdministrator().RestoreMetadata(*backup, 1))));
  simulation.RunFor(30s);
  proto::ForceRecoveryRequest request;
  request.set_name(volume->name);
  const auto plan = cluster->RunTask(GetAdministrator().Call(kForceRecovery, request));
  ASSERT_TRUE(IsOk(plan.status()));
  ASSERT_EQ(plan->chunks_size(), 2);
  EXPECT_EQ(std::ranges::count(plan->lost_snapshot_ids(), lost_id), 1)
      << "the plan omits the lost snapshot";
}

// The parameter is whether the backup lists the snapshot.
class LostSnapshotTest : public SnapshotTest, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(, LostSnapshotTest, testing::Bool());

// K603. The restore undoes the deletion of the snapshot before any chunk has logged it.
TEST_P(LostSnapshotTest, RestoreRevivesNoSnapshotThatAForcedRecoveryHasLost) {
  volume->may_lose_writes = true;
  AuditForcedRecoveries(*cluster, *volume);
  const SnapshotId kept_id = WriteAndCreateSnapshot();
  simulation.RunFor(5s);
  auto backup = cluster->RunTask(GetAdministrator().Call(kBackUpMetadata, {}));
  const std::vector<Node*> lost_nodes = {&FindPrimary(), FindBackups()[0]};
  FindBackups()[1]->machine.CrashProcesses();
  const SnapshotId lost_id = WriteAndCreateSnapshot();
  ASSERT_TRUE(IsOk(cluster->RunTask(snapshots_->CheckSnapshot(lost_id))));
  if (GetParam()) backup = cluster->RunTask(GetAdministrator().Call(kBackUpMetadata, {}));
  for (Node* node : lost_nodes) {
    node->machine.LosePower();
    node->ReplaceDisk();
  }
  for (Node* node : cluster->ListNodes(NodeKind::kChunkserver)) cluster->StartNode(*node);
  simulation.RunFor(12s);
  DropMarkers();
  proto::ForceRecoveryRequest request;
  AcceptSnapshotLoss(lost_id, request);
  request.set_name(volume->name);
  request.set_volume_id(volume->id.value);
  for (const uint64_t index : {0, 1}) request.add_chunk_indexes(index);
  ASSERT_TRUE(IsOk(cluster->RunTask(GetAdministrator().Call(kForceRecovery, request)).status()));
  WaitUntilHealthy();
  OpenClient(AccessMode::kWriter);  // Its fence makes the cut.
  ASSERT_TRUE(IsOk(cluster->RunTask(GetAdministrator().RestoreMetadata(*backup, 1))));
  cluster->SetMessageFilter(nullptr);
  simulation.RunFor(30s);
  writer_ = &OpenClient(AccessMode::kWriter);
  const SnapshotId last_id = WriteAndCreateSnapshot();
  EXPECT_EQ(ListSnapshotIds(), (std::vector{kept_id, last_id}));
  CheckSnapshots();
}

// K602. The chunk that the resize adds has no marker of the snapshot.
TEST_F(SnapshotTest, ForcedRecoveryKeepsTheSnapshotsThatEndBeforeTheChunk) {
  volume->may_lose_writes = true;
  AuditForcedRecoveries(*cluster, *volume);
  const SnapshotId id = WriteAndCreateSnapshot();
  DropMarkers();
  proto::ResizeVolumeRequest resize;
  resize.set_name(volume->name);
  resize.set_size_bytes(3 * kChunkBytes);
  ASSERT_TRUE(IsOk(cluster->RunTask(GetAdministrator().Call(kResizeVolume, resize)).status()));
  simulation.RunFor(5s);
  for (Node* node : FindBackups()) {
    node->machine.LosePower();
    node->ReplaceDisk();
    cluster->StartNode(*node);
  }
  simulation.RunFor(12s);
  proto::ForceRecoveryRequest request;
  request.set_name(volume->name);
  request.set_volume_id(volume->id.value);
  for (const uint64_t index : {0, 1, 2}) request.add_chunk_indexes(index);
  const auto plan = cluster->RunTask(GetAdministrator().Call(kForceRecovery, request));
  ASSERT_TRUE(IsOk(plan.status()));
  ASSERT_EQ(plan->chunks_size(), 3);
  cluster->SetMessageFilter(nullptr);
  writer_ = &OpenClient(AccessMode::kWriter);
  const SnapshotId last_id = WriteAndCreateSnapshot();
  EXPECT_EQ(ListSnapshotIds(), (std::vector{id, last_id}));
  CheckSnapshots();
}

class ImportGuardTest : public SnapshotTest {
 protected:
  void SetUp() override { StartVolume(); }
};

TEST_F(ImportGuardTest, ListWaitsForAPendingGuard) {
  WaitUntilHealthy();
  ASSERT_TRUE(IsOk(cluster->RunTask(snapshots_->CreateSnapshot()).status()));
  DropMarkers();
  const auto creation = StartImportGuard();
  simulation.RunFor(3s);
  ASSERT_FALSE(creation.IsDone());
  auto list = ListSnapshots(GetAdministrator().GetControllers(), volume->name, 30s);
  simulation.RunFor(3s);
  ASSERT_FALSE(list.IsDone());
  cluster->SetMessageFilter(nullptr);
  EXPECT_EQ(cluster->RunTask(std::move(list))->snapshots_size(), 2);
}

TEST_F(ImportGuardTest, GuardSurvivesAMetadataRestore) {
  const auto backup = cluster->RunTask(GetAdministrator().Call(kBackUpMetadata, {}));
  ASSERT_TRUE(IsOk(CreateImportGuard()));
  ASSERT_TRUE(IsOk(cluster->RunTask(GetAdministrator().RestoreMetadata(*backup, 1))));
  WaitUntilHealthy();
  DropMarkers();
  const auto read = OpenClient(AccessMode::kReader).Read({0, 1});
  simulation.RunFor(3s);
  EXPECT_FALSE(read.IsDone());
  cluster->SetMessageFilter(nullptr);
  simulation.RunFor(10s);
  EXPECT_EQ(OpenRoutes().code(), StatusCode::kConflict);
}

// K1083
TEST_F(ImportGuardTest, TargetWhoseGuardHasTimedOutStaysLockedAfterARestore) {
  Administrator& administrator = GetAdministrator();
  proto::CreateVolumeRequest creation;
  creation.set_name("target");
  creation.set_size_bytes(kChunkBytes);
  creation.set_request_token(1);
  creation.set_is_import_target(true);
  ASSERT_TRUE(IsOk(cluster->RunTask(administrator.Call(kCreateVolume, creation)).status()));
  proto::CreateSnapshotRequest guard;
  guard.set_volume_name("target");
  guard.set_name(std::string(kImportSnapshotName));
  guard.set_identity(1);
  // Its refusal follows the survey of the chunks.
  ASSERT_FALSE(cluster->RunTask(administrator.Call(kCreateSnapshot, guard)).ok());
  simulation.RunFor(2s);
  DropMarkers();
  guard.mutable_import_claim()->set_guard_identity(1);
  ASSERT_EQ(cluster->RunTask(administrator.Call(kCreateSnapshot, guard)).status().code(),
            StatusCode::kCancelled);
  cluster->SetMessageFilter(nullptr);
  const auto backup = cluster->RunTask(administrator.Call(kBackUpMetadata, {}));
  ASSERT_TRUE(IsOk(cluster->RunTask(administrator.RestoreMetadata(*backup, 1))));
  simulation.RunFor(30s);
  proto::OpenVolumeRequest open;
  open.set_name("target");
  EXPECT_EQ(cluster->RunTask(administrator.Call(kOpenVolume, open)).status().code(),
            StatusCode::kConflict);
}

TEST_F(ImportGuardTest, GuardSurvivesAForcedRecovery) {
  volume->may_lose_writes = true;
  AuditForcedRecoveries(*cluster, *volume);
  WaitUntilHealthy();
  const std::vector<Node*> lost_nodes = {&FindPrimary(), FindBackups()[0]};
  FindBackups()[1]->machine.CrashProcesses();
  ASSERT_TRUE(IsOk(CreateImportGuard()));
  for (Node* node : lost_nodes) {
    node->machine.LosePower();
    node->ReplaceDisk();
  }
  for (Node* node : cluster->ListNodes(NodeKind::kChunkserver)) cluster->StartNode(*node);
  simulation.RunFor(12s);
  proto::ForceRecoveryRequest request;
  request.set_name(volume->name);
  request.set_volume_id(volume->id.value);
  for (const uint64_t index : {0, 1}) request.add_chunk_indexes(index);
  ASSERT_TRUE(IsOk(cluster->RunTask(GetAdministrator().Call(kForceRecovery, request)).status()));
  WaitUntilHealthy();
  EXPECT_EQ(OpenRoutes().code(), StatusCode::kConflict);
}

// K1062. The parameter selects whether the primary's disk is full too.
class DiscardFloodTest : public ScenarioTest, public testing::WithParamInterface<bool> {
 protected:
  static constexpr size_t kCellCount = 1024;
  static constexpr size_t kSnapshotCellCount = 512;

  void SetUp() override {
    StartCluster({.store = {.log_bytes = kMiB}}, kCellCount, 16 * kKiB);
    volume->may_run_out_of_space = true;
    snapshots.emplace(*cluster, *volume);
    writer = &OpenClient(AccessMode::kWriter);
    for (size_t cell = 0; cell < kSnapshotCellCount; cell += 8) {
      ASSERT_TRUE(IsOk(cluster->RunTask(writer->Write({cell, cell + 8}))));
    }
    id = *cluster->RunTask(snapshots->CreateSnapshot());
    simulation.RunFor(5s);
    full_nodes = GetParam() ? FindMembers() : FindBackups();
    for (Node* node : full_nodes) {
      SimulatedDrive& drive = node->machine.GetDrive();
      drive.GetOptions().capacity_bytes = drive.GetUsedBytes();
    }
    Status status;
    for (size_t count = 0; status.ok(); ++count) {
      ASSERT_LT(count, 20'000);
      const size_t cell = count % kSnapshotCellCount;
      status = cluster->RunTask(writer->Discard({cell, cell + 1}));
    }
    EXPECT_EQ(status.code(), StatusCode::kNoSpace);
  }

  std::optional<SnapshotWorkload> snapshots;
  SnapshotId id = 0;
  RecordedClient* writer = nullptr;
  std::vector<Node*> full_nodes;
};

TEST_P(DiscardFloodTest, LeavesLogSpaceForALargeDiscardAnOpenAndADeletion) {
  RecordedClient& next_writer = OpenClient(AccessMode::kWriter);
  EXPECT_TRUE(IsOk(cluster->RunTask(next_writer.Discard({0, kSnapshotCellCount}))));
  ASSERT_TRUE(IsOk(cluster->RunTask(snapshots->DeleteSnapshot(id))));
  simulation.RunFor(30s);
  for (Node* node : full_nodes) {
    SimulatedDrive& drive = node->machine.GetDrive();
    EXPECT_GT(drive.GetOptions().capacity_bytes - drive.GetUsedBytes(), 7 * kMiB);
  }
  EXPECT_TRUE(IsOk(cluster->RunTask(next_writer.Write({0, 1}))));
}

// ../open_bugs.txt runs it as an expected failure.
TEST_P(DiscardFloodTest, DISABLED_LargeDiscardPassesTheRefusedOnesOfItsHandle) {
  EXPECT_TRUE(IsOk(cluster->RunTask(writer->Discard({0, kSnapshotCellCount}))))
      << "the large discard needs a new open";
}

INSTANTIATE_TEST_SUITE_P(FullPrimary, DiscardFloodTest, testing::Bool());

}  // namespace
}  // namespace cleat
