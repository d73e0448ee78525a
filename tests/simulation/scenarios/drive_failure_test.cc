// Drives that lose files or fail reads under a running chunkserver.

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
    ASSERT_TRUE(cluster->RunUntil([&] { return !node.IsRunning(); }, 2s));
    EXPECT_NE(node.fatal_error.message().find("was deleted"), std::string::npos);
    cluster->StartNode(node);
    ASSERT_TRUE(cluster->RunUntil([&] { return node.is_ready; }, 60s));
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
  node.machine.GetDrive().RestoreSnapshot(contents);
  cluster->StartNode(node);
  ASSERT_TRUE(cluster->RunUntil([&] { return node.is_ready; }, 60s));
  CheckContents();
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

}  // namespace
}  // namespace cleat
