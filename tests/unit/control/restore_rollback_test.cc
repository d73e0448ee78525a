// Rolled-back disks that a restore hides.

#include <gmock/gmock.h>

#include "controller/metadata_keys.h"
#include "unit/control/restore_fixture.h"

namespace cleat {
namespace {

using testing::HasSubstr;

class RollbackRestoreTest : public RestoreTest {
 protected:
  // Leaves all nodes stopped: node0 rolled back, and node1 lagging.
  void SetUp() override {
    StartWithVolume(3, 3);
    const proto::RestoreRequest backup = BackUp();
    // A boot after the backup, so that the restored boot count does not expose the rollback.
    nodes_[0].machine->LosePower();
    StartNode(nodes_[0]);
    simulation_.RunFor(5s);
    ASSERT_TRUE(WaitUntilHealthy());
    const DriveSnapshot snapshot = nodes_[0].machine->GetDrive().TakeSnapshot();
    nodes_[1].machine->LosePower();
    ASSERT_TRUE(WriteToEachChunk("new").ok());
    for (TestNode& node : nodes_) node.machine->LosePower();
    nodes_[0].machine->GetDrive().RestoreSnapshot(snapshot);

    // Only node2 has "new". It reports its replica, and stops before any recovery can seal it.
    LoseEtcd();
    ASSERT_TRUE(Restore(backup).ok());
    etcds_.back().SetCommitObserver([this, has_stopped = false](const Transaction& commit) mutable {
      const bool verifies_chunk = std::ranges::any_of(
          commit.puts, [](const auto& put) { return put.key.starts_with(kChunkKeyPrefix); });
      if (!verifies_chunk || std::exchange(has_stopped, true)) return;
      simulation_.Schedule(0s, [this] { nodes_[2].machine->LosePower(); });
    });
  }
};

TEST_F(RollbackRestoreTest, RolledBackMemberAndLaggingMemberAreNoQuorum) {
  for (TestNode& node : nodes_) StartNode(node);
  simulation_.RunFor(60s);
  EXPECT_THAT(GetStatusText(), HasSubstr("start node node2"));
  StartNode(nodes_[2]);
  ASSERT_TRUE(WaitUntilHealthy());
  EXPECT_TRUE(EachChunkContains("new"));

  // From now on, two members suffice again.
  simulation_.RunFor(1s);
  GetNode(DescribeFirstChunk().primary()).machine->LosePower();
  EXPECT_TRUE(EachChunkContains("new"));
}

TEST_F(RollbackRestoreTest, RemovedMemberThatReturnsReplacesNoOther) {
  proto::RemoveNodeRequest removal;
  removal.set_name("node0");
  ASSERT_TRUE(Call(kRemoveNode, removal).ok());
  StartNode(nodes_[1]);
  StartNode(nodes_[2]);
  simulation_.RunFor(30s);
  StartNode(nodes_[0]);
  simulation_.RunFor(30s);
  StartNode(nodes_[2]);
  EXPECT_TRUE(EachChunkContains("new"));
}

TEST_F(RollbackRestoreTest, MemberThatStopsAfterVerificationCanBeRemoved) {
  for (TestNode& node : nodes_) StartNode(node);
  simulation_.RunFor(30s);
  proto::RemoveNodeRequest removal;
  removal.set_name("node2");
  ASSERT_TRUE(Call(kRemoveNode, removal).ok());
  EXPECT_TRUE(WaitUntil([&] { return GetClusterStatus().degraded_chunk_count() == 1; }));
}

}  // namespace
}  // namespace cleat
