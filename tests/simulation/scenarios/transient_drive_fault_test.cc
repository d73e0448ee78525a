// Drive faults that end, after which the node must serve without a restart.

#include "base/test_hooks.h"
#include "simulation/scenarios/scenario_test.h"
#include "store/store_files.h"

namespace cleat {
namespace {

class TransientDriveFaultTest : public ScenarioTest {
 protected:
  void SetUp() override {
    GetTestHooks().coverage_counts.clear();
    StartCluster({}, 2, 100);
    writer_ = &OpenClient(AccessMode::kWriter);
    ASSERT_TRUE(IsOk(cluster->RunTask(writer_->Write({0, 1}))));
    simulation.RunFor(2s);
    members_ = FindMembers();
  }

  void SetReadErrorProbability(double probability) {
    for (Node* node : members_) {
      node->machine.GetDrive().GetOptions().read_error_probability = probability;
    }
  }

  void FailReadsFor(Duration duration) {
    SetReadErrorProbability(1);
    simulation.RunFor(duration);
    SetReadErrorProbability(0);
  }

  static bool WasReached(std::string_view path) {
    return GetTestHooks().coverage_counts.contains(path);
  }

  RecordedClient* writer_ = nullptr;
  std::vector<Node*> members_;
};

TEST_F(TransientDriveFaultTest, BriefReadErrorsAreNotReported) {
  FailReadsFor(2s);
  CheckContents();
  EXPECT_FALSE(WasReached("disk_found_unreadable"));
}

// K296
TEST_F(TransientDriveFaultTest, BackupsWithFastClocksServeAfterBriefReadErrors) {
  const std::vector<Node*> backups = FindBackups();
  for (Node* node : backups) node->machine.GetClock().SetRate(5);
  FailReadsFor(1500ms);
  for (Node* node : backups) node->machine.GetClock().SetRate(1);
  EXPECT_TRUE(WasReached("disk_found_unreadable"));
  CheckContents();
}

TEST_F(TransientDriveFaultTest, LongReadErrorsOnAllDrivesLoseNoReplica) {
  // Its checkpoint must read the rest of the block.
  ASSERT_TRUE(IsOk(cluster->RunTask(writer_->Write({1, 2}))));
  FailReadsFor(60s);
  CheckContents();
  EXPECT_FALSE(WasReached("store_retired_damaged_replica"));
}

TEST_F(TransientDriveFaultTest, UnreadableDrivesAcknowledgeNoWrite) {
  // Without a controller, only the nodes can enforce it.
  for (Node* node : cluster->ListNodes(NodeKind::kController)) node->process->Pause();
  SetReadErrorProbability(1);
  simulation.RunFor(kDiskFailureTimeout + 100ms);
  Task<Status> write = writer_->Write({1, 2}, 120s);
  FailReadsFor(10s);
  EXPECT_FALSE(write.IsDone());
  for (Node* node : cluster->ListNodes(NodeKind::kController)) node->process->Resume();
  EXPECT_TRUE(IsOk(cluster->RunTask(std::move(write))));
  CheckContents();
}

class DamagedFormatTest : public TransientDriveFaultTest {
 protected:
  // Restarts a backup, whose next `open_count` opens find both superblocks damaged.
  Node& RestartWithDamagedSuperblocks(int open_count) {
    Node& node = *FindBackups()[0];
    node.machine.CrashProcesses();
    SimulatedDrive& drive = node.machine.GetDrive();
    drive.SetFilter([&drive, open_count](const DiskOperation& operation) mutable {
      if (operation.type == DiskOperationType::kGetSize &&
          operation.file_name == GetLogFileName(0) && open_count-- > 0) {
        drive.CorruptByte(operation.file_name, 0);
        drive.CorruptByte(operation.file_name, kBlockBytes);
      }
      return false;
    });
    cluster->StartNode(node);
    EXPECT_TRUE(cluster->RunUntil([&] { return node.is_ready || !node.IsRunning(); }, 60s));
    return node;
  }
};

// K295
TEST_F(DamagedFormatTest, LogThatIsDamagedAfterItsFormatIsFormattedAgain) {
  ASSERT_TRUE(IsOk(RestartWithDamagedSuperblocks(kMaxFailedAttempts).fatal_error));
  CheckContents();
}

TEST_F(DamagedFormatTest, DriveThatDamagesEveryLogIsRefused) {
  EXPECT_EQ(RestartWithDamagedSuperblocks(100).fatal_error.message(),
            "the log was damaged after each of 3 formats: replace the disk");
}

}  // namespace
}  // namespace cleat
