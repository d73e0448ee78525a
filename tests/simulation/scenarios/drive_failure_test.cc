// Drives that lose files or fail reads under a running chunkserver.

#include "chunkserver/node/disk_monitor.h"
#include "simulation/scenarios/scenario_test.h"

namespace cleat {
namespace {

class DriveFailureTest : public ScenarioTest {
 protected:
  // Returns the writer of one cell that is no longer in any cache.
  RecordedClient& StartWithCheckpointedWrite(ClusterOptions options = {}) {
    StartCluster(std::move(options), 1);
    RecordedClient& writer = OpenClient(AccessMode::kWriter);
    EXPECT_TRUE(IsOk(cluster->RunTask(writer.Write({0, 1}))));
    simulation.RunFor(2s);
    return writer;
  }

  // Empties the caches of open files and table pages.
  void RestartChunkservers() {
    for (Node* node : cluster->ListNodes(NodeKind::kChunkserver)) {
      node->machine.CrashProcesses();
      cluster->StartNode(*node);
    }
    simulation.RunFor(2s);
    WaitUntilHealthy();
  }

  void CheckRebuildAfterDeletion(std::string_view name_suffix) {
    Node& node = *FindBackups()[0];
    ASSERT_GT(node.machine.GetDrive().DeleteFiles(name_suffix), 0);
    if (name_suffix.empty()) node.disk_change = DiskChange::kReplaced;
    CheckRebuildAfterExit(node, "was deleted");
  }

  void CheckRebuildAfterExit(Node& node, std::string_view expected_error) {
    ASSERT_TRUE(cluster->RunUntil([&] { return !node.IsRunning(); }, 2s));
    EXPECT_NE(node.fatal_error.message().find(expected_error), std::string::npos);
    cluster->StartNode(node);
    ASSERT_TRUE(cluster->RunUntil([&] { return node.is_ready; }, 60s));
    CheckContents();
  }

  static std::string FindFileName(Node& node, std::string_view name_suffix) {
    for (const std::string& name : node.machine.GetDrive().ListFileNames()) {
      if (name.ends_with(name_suffix)) return name;
    }
    return {};
  }

  static void TruncateFile(Node& node, std::string_view name_suffix, uint64_t size_bytes) {
    node.machine.GetDrive().FindFile(FindFileName(node, name_suffix))->Truncate(size_bytes);
  }

  static void ReplaceFileWithCopy(Node& node, std::string_view name_suffix) {
    SimulatedDrive& drive = node.machine.GetDrive();
    const std::string name = FindFileName(node, name_suffix);
    drive.ReplaceFile(name, *drive.FindFile(name));
  }

  // One backup is down, so a write needs the log of the other, which `damage_log` gets.
  void CheckWriteNeedsIntactLog(void (*damage_log)(Node&)) {
    RecordedClient& writer = StartWithCheckpointedWrite();
    const std::vector<Node*> backups = FindBackups();
    backups[0]->machine.CrashProcesses();
    simulation.RunFor(2s);
    damage_log(*backups[1]);
    const Task<Status> write = writer.Write({0, 1});
    ASSERT_TRUE(cluster->RunUntil([&] { return !backups[1]->IsRunning(); }, 2s));
    EXPECT_FALSE(write.IsDone());
  }

  // The process must keep running, and no read or verification may be needed.
  void CheckImageIsReplaced(Node& node) {
    const std::string name = FindFileName(node, ".image");
    SimulatedDrive& drive = node.machine.GetDrive();
    ASSERT_TRUE(cluster->RunUntil([&] { return drive.FindFile(name) == nullptr; }, 15s));
    drive.GetOptions() = {};
    EXPECT_TRUE(node.IsRunning());
    CheckContents();
  }
};

TEST_F(DriveFailureTest, ReadFailsOverFromPrimaryWhoseReadsFail) {
  RecordedClient& writer = StartWithCheckpointedWrite();
  FindPrimary().machine.GetDrive().GetOptions().read_error_probability = 1;
  EXPECT_TRUE(IsOk(cluster->RunTask(writer.Read({0, 1}, 1500ms))));
}

TEST_F(DriveFailureTest, ReadFailsOverFromPrimaryThatCannotOpenItsImage) {
  RecordedClient& writer = StartWithCheckpointedWrite();
  RestartChunkservers();
  FindPrimary().machine.GetDrive().GetOptions().open_error_probability = 1;
  EXPECT_TRUE(IsOk(cluster->RunTask(writer.Read({0, 1}, 1500ms))));
}

TEST_F(DriveFailureTest, IdleReplicaOnUnreadableDriveIsRebuiltElsewhere) {
  StartWithCheckpointedWrite({.chunkserver_count = 4, .rack_count = 4});
  Node* node = FindBackups()[0];
  node->machine.GetDrive().GetOptions().read_error_probability = 1;
  simulation.RunFor(15s);
  EXPECT_EQ(std::ranges::count(FindMembers(), node), 0);
}

TEST_F(DriveFailureTest, IdleNodeDetectsDeletionOfAllFiles) {
  StartWithCheckpointedWrite();
  CheckRebuildAfterDeletion("");
}

TEST_F(DriveFailureTest, NodeRestartsAfterSavingChunkRecordsInWipedDirectory) {
  StartWithCheckpointedWrite();
  Node& node = *FindBackups()[0];
  node.machine.CrashProcesses();
  DriveSnapshot contents = node.machine.GetDrive().TakeSnapshot();
  std::erase_if(contents, [](const auto& file) { return file.first != "chunk-records"; });
  ASSERT_EQ(contents.size(), 1);
  node.ReplaceDisk(contents);
  cluster->StartNode(node);
  ASSERT_TRUE(cluster->RunUntil([&] { return node.is_ready; }, 60s));
  CheckContents();
}

TEST_F(DriveFailureTest, NodeRestartsAfterWipeDuringCreationOfImage) {
  StartCluster({}, 1);
  Node& node = *FindBackups()[0];
  SimulatedDrive& drive = node.machine.GetDrive();
  drive.SetFilter([](const DiskOperation& operation) {
    return operation.type == DiskOperationType::kDirectory &&
           operation.file_name.ends_with(".image");
  });
  ASSERT_TRUE(IsOk(cluster->RunTask(OpenClient(AccessMode::kWriter).Write({0, 1}))));
  ASSERT_TRUE(cluster->RunUntil([&] { return drive.GetHeldOperationCount() > 0; }, 2s));
  drive.DeleteFiles("");
  node.disk_change = DiskChange::kReplaced;
  drive.SetFilter(nullptr);
  drive.ReleaseHeldOperations();
  CheckRebuildAfterExit(node, "was deleted");
}

TEST_F(DriveFailureTest, IdleNodeDetectsDeletionOfItsLog) {
  StartWithCheckpointedWrite();
  CheckRebuildAfterDeletion(".log");
}

TEST_F(DriveFailureTest, IdleNodeDetectsDeletionOfImageThatItHasNotOpened) {
  StartWithCheckpointedWrite();
  RestartChunkservers();
  CheckRebuildAfterDeletion(".image");
}

TEST_F(DriveFailureTest, IdleNodeRebuildsTruncatedImage) {
  StartWithCheckpointedWrite();
  Node& node = *FindBackups()[0];
  TruncateFile(node, ".image", kMiB);
  CheckImageIsReplaced(node);
}

TEST_F(DriveFailureTest, ReadFailsOverFromPrimaryWithTruncatedImage) {
  RecordedClient& writer = StartWithCheckpointedWrite();
  RestartChunkservers();
  Node& node = FindPrimary();
  TruncateFile(node, ".image", 0);
  EXPECT_TRUE(IsOk(cluster->RunTask(writer.Read({0, 1}, 1500ms))));
  CheckImageIsReplaced(node);
}

TEST_F(DriveFailureTest, IdleNodeRebuildsImageThatCannotBeOpened) {
  StartWithCheckpointedWrite();
  RestartChunkservers();
  Node& node = *FindBackups()[0];
  node.machine.GetDrive().GetOptions().open_error_probability = 1;
  CheckImageIsReplaced(node);
}

TEST_F(DriveFailureTest, BriefOpenFailuresLoseNoReplica) {
  StartWithCheckpointedWrite();
  RestartChunkservers();
  for (const double probability : {1.0, 0.0, 1.0, 0.0}) {
    for (Node* node : FindMembers()) {
      node->machine.GetDrive().GetOptions().open_error_probability = probability;
    }
    simulation.RunFor(2500ms);
  }
  CheckContents();
}

TEST_F(DriveFailureTest, NodeWithUnreadableLogBlocksStartsAsNewMember) {
  StartWithCheckpointedWrite();
  Node& node = *FindBackups()[0];
  node.machine.CrashProcesses();
  for (uint64_t offset = 2 * kBlockBytes; offset < kMiB; offset += kBlockBytes) {
    node.machine.GetDrive().MakeBlockUnreadable(FindFileName(node, ".log"), offset);
  }
  cluster->StartNode(node);
  ASSERT_TRUE(cluster->RunUntil([&] { return node.is_ready; }, 60s));
  CheckContents();
}

TEST_F(DriveFailureTest, ReplicaLeavesPrimaryWithoutInodes) {
  StartCluster({.chunkserver_count = 4, .rack_count = 4}, 1);
  Node* node = &FindPrimary();
  node->machine.GetDrive().GetOptions().max_file_count = 0;
  EXPECT_TRUE(IsOk(cluster->RunTask(OpenClient(AccessMode::kWriter).Write({0, 1}))));
  simulation.RunFor(20s);
  EXPECT_EQ(std::ranges::count(FindMembers(), node), 0);
}

TEST_F(DriveFailureTest, IdleNodeDetectsTruncationOfItsLog) {
  StartWithCheckpointedWrite();
  Node& node = *FindBackups()[0];
  TruncateFile(node, ".log", 10000);
  CheckRebuildAfterExit(node, "the log has 10000 bytes");
}

TEST_F(DriveFailureTest, NoWriteIsAcknowledgedIntoDeletedLog) {
  CheckWriteNeedsIntactLog([](Node& node) { node.machine.GetDrive().DeleteFiles(".log"); });
}

TEST_F(DriveFailureTest, NoWriteIsAcknowledgedIntoTruncatedLog) {
  CheckWriteNeedsIntactLog([](Node& node) { TruncateFile(node, ".log", 10000); });
}

TEST_F(DriveFailureTest, NoWriteIsAcknowledgedIntoReplacedLog) {
  CheckWriteNeedsIntactLog([](Node& node) { ReplaceFileWithCopy(node, ".log"); });
}

TEST_F(DriveFailureTest, NoCheckpointEndsInReplacedImage) {
  RecordedClient& writer = StartWithCheckpointedWrite();
  Node& node = *FindBackups()[0];
  ReplaceFileWithCopy(node, ".image");
  ASSERT_TRUE(IsOk(cluster->RunTask(writer.Write({0, 1}))));
  CheckRebuildAfterExit(node, "was replaced");
}

TEST_F(DriveFailureTest, IdleReplicaOnFileSystemThatHasShutDownIsRebuiltElsewhere) {
  StartWithCheckpointedWrite({.chunkserver_count = 4, .rack_count = 4});
  Node* node = FindBackups()[0];
  DriveOptions& options = node->machine.GetDrive().GetOptions();
  options.open_error_probability = options.read_error_probability = 1;
  simulation.RunFor(15s);
  EXPECT_EQ(std::ranges::count(FindMembers(), node), 0);
}

TEST_F(DriveFailureTest, IdleReplicasOnHungDrivesAreRebuiltElsewhere) {
  StartWithCheckpointedWrite({.chunkserver_count = 5, .rack_count = 5});
  for (const bool is_primary : {false, true}) {
    Node* node = is_primary ? &FindPrimary() : FindBackups()[0];
    node->machine.GetDrive().SetFilter([](const DiskOperation&) { return true; });
    simulation.RunFor(kDiskHangTimeout + 10s);
    EXPECT_EQ(std::ranges::count(FindMembers(), node), 0) << "is_primary " << is_primary;
  }
}

TEST_F(DriveFailureTest, HungDrivesReturnToServiceWithoutRestart) {
  StartWithCheckpointedWrite();
  const std::vector<Node*> members = FindMembers();
  for (Node* node : members) {
    node->machine.GetDrive().SetFilter([](const DiskOperation&) { return true; });
  }
  simulation.RunFor(kDiskHangTimeout + 5s);
  EXPECT_FALSE(cluster->RunTask(GetAdministrator().WaitUntilHealthy(1s)).ok());
  for (Node* node : members) {
    node->machine.GetDrive().SetFilter(nullptr);
    node->machine.GetDrive().ReleaseHeldOperations();
  }
  CheckContents();
}

TEST_F(DriveFailureTest, IdleNodeDetectsTruncationOfItsIdentity) {
  StartWithCheckpointedWrite();
  Node& node = *FindBackups()[0];
  TruncateFile(node, "identity", 0);
  CheckRebuildAfterExit(node, "was truncated");
}

}  // namespace
}  // namespace cleat
