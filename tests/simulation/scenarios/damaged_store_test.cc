// A node that starts on a damaged store, beside an earlier registration or a restore.

#include "chunkserver/node/record_archive.h"
#include "rpc/heartbeat_methods.h"
#include "simulation/harness/message_decoding.h"
#include "simulation/scenarios/scenario_test.h"
#include "store/store_files.h"

namespace cleat {
namespace {

class DamagedStoreTest : public ScenarioTest {
 protected:
  void SetUp() override { StartCluster({}, /*cell_count=*/1); }

  void RestartOnDamagedStore(Node& node) {
    node.machine.LosePower();
    node.machine.GetDrive().FindFile(GetLogFileName(0))->Truncate(0);
    cluster->StartNode(node);
  }

  void RestartWithDamagedIdentity(Node& node) {
    node.machine.LosePower();
    node.machine.GetDrive().CorruptByte("identity", 20);
    cluster->StartNode(node);
  }

  // The former disk has a longer log than `replacement`, and no chunk records.
  void ExpectFormerDiskIsRefused(Node& node, const DriveSnapshot& replacement) {
    SimulatedDrive& drive = node.machine.GetDrive();
    RecordedClient& writer = OpenClient(AccessMode::kWriter);
    for (int count = 0; count < 100; ++count)
      ASSERT_TRUE(IsOk(cluster->RunTask(writer.Write({0, 1}))));
    simulation.RunFor(2s);  // The controller then knows the log's position.
    node.machine.LosePower();
    DriveSnapshot former_disk = drive.TakeSnapshot();
    std::erase_if(former_disk,
                  [](const auto& file) { return file.first.starts_with(kRecordArchiveFileName); });
    cluster->GetReplicaMonitor().ObserveRollback(ComputeNodeId(node.GetName()));
    node.ReplaceDisk(replacement);
    cluster->StartNode(node);
    ASSERT_TRUE(cluster->RunUntil([&] { return node.is_ready; }, 30s));
    WaitUntilHealthy();

    node.machine.LosePower();
    const DriveSnapshot current_disk = drive.TakeSnapshot();
    drive.RestoreSnapshot(former_disk);
    node.disk_change = DiskChange::kUnmounted;
    RestartWithDamagedIdentity(node);
    ASSERT_FALSE(cluster->RunUntil([&] { return node.is_ready; }, 20s));
    node.machine.LosePower();
    drive.RestoreSnapshot(current_disk);
    node.disk_change = DiskChange::kNone;
    cluster->StartNode(node);
    WaitUntilHealthy();
    CheckContents();
  }
};

// K361
TEST_F(DamagedStoreTest, RegistrationOfDeadProcessDoesNotExcludeItsSuccessor) {
  Node& node = *FindBackups()[0];
  cluster->KillChunkserver(node);
  simulation.RunFor(2s);
  // The leader holds the first registration until its queries have timed out.
  bool has_dropped_query = false;
  cluster->SetMessageFilter([&](const NetworkPort&, const NetworkPort&, const Message& sent) {
    if (!MatchMessage(sent, kGetPeerPositions)) return FilterAction::kDeliver;
    has_dropped_query = true;
    return FilterAction::kDrop;
  });
  cluster->StartNode(node);
  EXPECT_TRUE(cluster->RunUntil([&] { return has_dropped_query; }, 5s));

  bool is_reset = false;
  cluster->SetMessageFilter([&](const NetworkPort&, const NetworkPort&, const Message& sent) {
    const auto response = MatchResponse(sent, kRegister);
    is_reset |= response && response->body.reset_boot_count() != 0;
    return FilterAction::kDeliver;
  });
  RestartOnDamagedStore(node);
  EXPECT_TRUE(cluster->RunUntil([&] { return is_reset; }, 5s));
  cluster->SetMessageFilter(nullptr);
  node.process->Pause();
  simulation.RunFor(2s);
  node.process->Resume();
  ASSERT_TRUE(cluster->RunUntil([&] { return node.is_ready; }, 30s));
  WaitUntilHealthy();
  CheckContents();
}

// K361.
TEST_F(DamagedStoreTest, RegistrationThatArrivesAfterTheResetDoesNotExcludeTheNode) {
  Node& node = *FindBackups()[0];
  cluster->KillChunkserver(node);
  simulation.RunFor(2s);
  cluster->SetMessageFilter([](const NetworkPort&, const NetworkPort&, const Message& sent) {
    return MatchMessage(sent, kRegister) ? FilterAction::kHold : FilterAction::kDeliver;
  });
  cluster->StartNode(node);
  SimulatedNetwork& network = simulation.GetNetwork();
  EXPECT_TRUE(cluster->RunUntil([&] { return network.GetHeldMessageCount() > 0; }, 5s));

  bool is_reset = false;
  cluster->SetMessageFilter([&](const NetworkPort&, const NetworkPort&, const Message& sent) {
    const auto response = MatchResponse(sent, kRegister);
    is_reset |= response && response->body.reset_boot_count() != 0;
    return FilterAction::kDeliver;
  });
  RestartOnDamagedStore(node);
  EXPECT_TRUE(cluster->RunUntil([&] { return is_reset; }, 10s));
  cluster->SetMessageFilter(nullptr);
  node.process->Pause();
  simulation.RunFor(10ms);
  network.ReleaseHeldMessages();
  simulation.RunFor(5s);
  node.process->Resume();
  EXPECT_TRUE(cluster->RunUntil([&] { return node.is_ready; }, 30s)) << "the node was not admitted";
}

// K1007
TEST_F(DamagedStoreTest, LateRegistrationAtNewLeaderDoesNotExcludeDirectoryWithDamagedIdentity) {
  Node& node = *FindBackups()[0];
  cluster->KillChunkserver(node);
  simulation.RunFor(2s);
  std::optional<proto::RegisterRequest> late_request;
  cluster->SetMessageFilter([&](const NetworkPort&, const NetworkPort&, const Message& sent) {
    const auto request = MatchMessage(sent, kRegister);
    if (request) late_request = request->body;
    return request ? FilterAction::kDrop : FilterAction::kDeliver;
  });
  cluster->StartNode(node);
  ASSERT_TRUE(cluster->RunUntil([&] { return late_request.has_value(); }, 5s));

  bool is_reset = false;
  cluster->SetMessageFilter([&](const NetworkPort&, const NetworkPort&, const Message& sent) {
    const auto response = MatchResponse(sent, kRegister);
    is_reset |= response && response->body.reset_boot_count() != 0;
    return is_reset && MatchMessage(sent, kRegister) && node.IsRunning() ? FilterAction::kDrop
                                                                         : FilterAction::kDeliver;
  });
  RestartWithDamagedIdentity(node);
  ASSERT_TRUE(cluster->RunUntil([&] { return is_reset; }, 10s));
  simulation.RunFor(1s);
  node.machine.CrashProcesses();
  cluster->SetMessageFilter(nullptr);
  Node& controller = *cluster->ListNodes(NodeKind::kController)[0];
  controller.machine.CrashProcesses();
  cluster->StartNode(controller);

  Runtime& runtime =
      node.machine.StartProcess({.identity = {.role = Role::kChunkserver, .name = node.GetName()}})
          .GetRuntime();
  {
    Administrator sender(runtime, cluster->GetControllerAddresses());
    simulation.RunFor(15s);
    ASSERT_TRUE(IsOk(cluster->RunTask(sender.Call(kRegister, *late_request)).status()));
  }
  cluster->StartNode(node);
  EXPECT_TRUE(cluster->RunUntil([&] { return node.is_ready; }, 30s)) << "the node was not admitted";
}

// K923
TEST_F(DamagedStoreTest, DiskWithNewIdAndOutdatedChunkRecordsIsAdmitted) {
  Node& node = *FindBackups()[0];
  SimulatedDrive& drive = node.machine.GetDrive();
  const DriveSnapshot before_reset = drive.TakeSnapshot();
  RestartOnDamagedStore(node);
  ASSERT_TRUE(cluster->RunUntil([&] { return node.is_ready; }, 30s));
  WaitUntilHealthy();
  node.machine.LosePower();
  for (const auto& [name, contents] : before_reset) {
    if (name.starts_with(kRecordArchiveFileName)) drive.ReplaceFile(name, contents);
  }
  RestartWithDamagedIdentity(node);
  ASSERT_TRUE(cluster->RunUntil([&] { return node.is_ready; }, 30s));
  WaitUntilHealthy();
  CheckContents();
}

// K874
TEST_F(DamagedStoreTest, FormerDiskWithDamagedIdentityAndChunkRecordsIsRefused) {
  ExpectFormerDiskIsRefused(*FindBackups()[0], {});
}

// K874. A rollback in place keeps the ID of the log file.
TEST_F(DamagedStoreTest, OriginalOfRolledBackDiskWithDamagedIdentityIsRefused) {
  Node& node = *FindBackups()[0];
  const DriveSnapshot earlier_disk = node.machine.GetDrive().TakeSnapshot();
  ExpectFormerDiskIsRefused(node, earlier_disk);
}

// K923
TEST_F(DamagedStoreTest, OnlyTheFileIdOfTheCurrentLogAdmitsDamagedLogAndIdentity) {
  Node& node = *FindBackups()[0];
  SimulatedDrive& drive = node.machine.GetDrive();
  node.machine.LosePower();
  drive.FindFile(GetLogFileName(0))->Truncate(0);
  const DriveSnapshot disk = drive.TakeSnapshot();
  drive.RestoreCopy(disk);
  node.disk_change = DiskChange::kUnmounted;
  RestartWithDamagedIdentity(node);
  ASSERT_FALSE(cluster->RunUntil([&] { return node.is_ready; }, 20s));
  node.machine.LosePower();
  drive.RestoreSnapshot(disk);
  node.disk_change = DiskChange::kNone;
  RestartWithDamagedIdentity(node);
  EXPECT_TRUE(cluster->RunUntil([&] { return node.is_ready; }, 30s));
}

// K874. The node's disk is intact, and is not mounted.
TEST_F(DamagedStoreTest, DISABLED_BlockLevelCopyWithDamagedLogAndIdentityIsRefused) {
  Node& node = *FindBackups()[0];
  SimulatedDrive& drive = node.machine.GetDrive();
  const DriveSnapshot block_level_copy = drive.TakeSnapshot();
  ASSERT_TRUE(IsOk(cluster->RunTask(OpenClient(AccessMode::kWriter).Write({0, 1}))));
  simulation.RunFor(2s);
  node.machine.LosePower();
  drive.RestoreSnapshot(block_level_copy);
  drive.FindFile(GetLogFileName(0))->Truncate(0);
  node.disk_change = DiskChange::kUnmounted;
  RestartWithDamagedIdentity(node);
  EXPECT_FALSE(cluster->RunUntil([&] { return node.is_ready; }, 20s)) << "the copy was admitted";
}

TEST_F(DamagedStoreTest, CopyOfCurrentDiskWithDamagedIdentityIsAdmitted) {
  Node& node = *FindBackups()[0];
  node.machine.LosePower();
  node.machine.GetDrive().RestoreCopy(node.machine.GetDrive().TakeSnapshot());
  RestartWithDamagedIdentity(node);
  EXPECT_TRUE(cluster->RunUntil([&] { return node.is_ready; }, 30s));
}

TEST_F(DamagedStoreTest, DiskFromAfterRestoredBackupWithDamagedIdentityIsAdmitted) {
  Node& node = *FindBackups()[0];
  const auto backup = *cluster->RunTask(GetAdministrator().Call(kBackUpMetadata, {}));
  RestartOnDamagedStore(node);
  ASSERT_TRUE(cluster->RunUntil([&] { return node.is_ready; }, 30s));
  WaitUntilHealthy();
  node.machine.LosePower();
  ASSERT_TRUE(IsOk(cluster->RunTask(GetAdministrator().RestoreMetadata(backup, 1))));
  RestartWithDamagedIdentity(node);
  EXPECT_TRUE(cluster->RunUntil([&] { return node.is_ready; }, 60s));
}

// K362
TEST_F(DamagedStoreTest, ForcedRecoveryNamesNodeThatWasDamagedAfterItsReport) {
  const std::vector<Node*> members = FindMembers();
  ASSERT_TRUE(IsOk(cluster->RunTask(OpenClient(AccessMode::kWriter).Write({0, 1}))));
  const auto backup = *cluster->RunTask(GetAdministrator().Call(kBackUpMetadata, {}));
  for (Node* lost : {members[0], members[2]}) lost->machine.LosePower();
  ASSERT_TRUE(IsOk(cluster->RunTask(GetAdministrator().RestoreMetadata(backup, 1))));
  simulation.RunFor(5s);
  RestartOnDamagedStore(*members[1]);
  simulation.RunFor(5s);
  for (Node* lost : {members[0], members[2]}) {
    ASSERT_TRUE(cluster->RunTask(GetAdministrator().RemoveNode(lost->GetName())).ok());
  }
  simulation.RunFor(15s);

  proto::ForceRecoveryRequest request;
  request.set_name(volume->name);
  const auto plan = cluster->RunTask(GetAdministrator().Call(kForceRecovery, request));
  ASSERT_TRUE(IsOk(plan.status()));
  ASSERT_EQ(plan->chunks_size(), 1);
  EXPECT_EQ(plan->chunks(0).blocking_node(), members[1]->GetName());
}

}  // namespace
}  // namespace cleat
