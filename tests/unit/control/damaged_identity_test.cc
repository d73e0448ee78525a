// The admission of a node's own disk whose identity file is damaged (K1113, K1206).

#include <gmock/gmock.h>

#include "unit/control/restore_fixture.h"

namespace cleat {
namespace {

class DamagedIdentityTest : public RestoreTest {
 protected:
  // Starts node0 on `contents`, which gets a new disk ID.
  void ReplaceDiskOfNode0(const DriveSnapshot& contents) {
    nodes_[0].machine->LosePower();
    nodes_[0].ReplaceDisk(contents);
    StartNode(nodes_[0]);
    simulation_.RunFor(15s);
    nodes_[0].has_replaced_disk = false;
  }

  // node0 must be stopped.
  void StartNode0WithDamagedIdentity(bool has_summary) {
    SimulatedDrive& drive = nodes_[0].machine->GetDrive();
    drive.CorruptByte("identity", 20);
    if (!has_summary) {
      for (const char* name : {"chunk-records.summary", "chunk-records.summary.copy"})
        drive.CorruptByte(name, 20);
    }
    StartNode(nodes_[0]);
  }

  void CheckRolledBackDiskOfNewChunkIsAdmitted(bool has_summary) {
    StartCluster(3, 3);
    nodes_[0].machine->LosePower();
    const DriveSnapshot earlier_disk = nodes_[0].machine->GetDrive().TakeSnapshot();
    StartNode(nodes_[0]);
    simulation_.RunFor(5s);
    ReplaceDiskOfNode0(earlier_disk);
    nodes_[0].machine->LosePower();  // It counts as up for a moment, and so gets a replica.
    ASSERT_TRUE(CreateVolume("v", 1).ok());
    StartNode0WithDamagedIdentity(has_summary);
    EXPECT_TRUE(WaitUntilHealthy()) << "the node's own disk was refused";
  }
};

TEST_F(DamagedIdentityTest, RolledBackDiskOfANewChunkIsAdmitted) {
  CheckRolledBackDiskOfNewChunkIsAdmitted(/*has_summary=*/true);
}

// K1113, which tests/simulation/open_bugs.txt runs as an expected failure.
TEST_F(DamagedIdentityTest, DISABLED_RolledBackDiskWithoutSummaryIsAdmitted) {
  CheckRolledBackDiskOfNewChunkIsAdmitted(/*has_summary=*/false);
}

TEST_F(DamagedIdentityTest, DiskFromAfterTheBackupIsAdmittedWithoutItsSummary) {
  StartWithVolume(3, 3);
  const proto::RestoreRequest backup = BackUp();
  ReplaceDiskOfNode0({});
  ASSERT_TRUE(WaitUntilHealthy());
  nodes_[0].machine->LosePower();
  LoseEtcd();
  ASSERT_TRUE(Restore(backup).ok());
  StartNode0WithDamagedIdentity(/*has_summary=*/false);
  EXPECT_TRUE(WaitUntilHealthy());
}

}  // namespace
}  // namespace cleat
