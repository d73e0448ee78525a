// The operator's list of nodes for a restore.

#include <gmock/gmock.h>

#include "controller/metadata/metadata_keys.h"
#include "unit/control/restore_fixture.h"

namespace cleat {
namespace {

using testing::HasSubstr;

class NodeListRestoreTest : public RestoreTest {
 protected:
  void SetUp() override {
    options_.balance_interval = 1h;
    StartWithVolume(3, 3);
    backup_ = BackUp();
  }

  Status RestoreWithNodes(const std::vector<std::string>& names) {
    backup_.mutable_node_names()->Assign(names.begin(), names.end());
    backup_.set_overwrite(true);
    return Restore(backup_);
  }

  void ExpectWaitFor(const std::string& name_pattern) {
    simulation_.RunFor(60s);
    EXPECT_EQ(DescribeFirstChunk().primary(), "");
    EXPECT_FALSE(simulation_.RunUntilDone(client_->OpenVolume("v", AccessMode::kReader)).ok());
    EXPECT_EQ(ForceRecovery().chunks_size(), 0);
    EXPECT_THAT(GetStatusText(),
                testing::ContainsRegex("`cleat node remove " + name_pattern + " --no-wait`"));
  }

  proto::RestoreRequest backup_;
};

// No running node or controller has seen the forced recovery, the resize or the new members.
TEST_F(NodeListRestoreTest, ThreeAgreeingMembersWaitForTheOtherNodes) {
  nodes_[2].machine->LosePower();
  StartNode(nodes_[2]);
  simulation_.RunFor(5s);
  const DriveSnapshot snapshot = nodes_[2].machine->GetDrive().TakeSnapshot();
  ForkHistory();
  proto::ResizeVolumeRequest resize;
  resize.set_name("v");
  resize.set_size_bytes(2 * kChunkBytes);
  ASSERT_TRUE(Call(kResizeVolume, resize).ok());
  OpenWriter();
  ASSERT_TRUE(WriteToEachChunk("new").ok());
  ASSERT_TRUE(WaitUntilHealthy());
  for (TestNode& node : nodes_) node.machine->LosePower();
  nodes_[2].ReplaceDisk(snapshot);
  LoseEtcd();
  ASSERT_TRUE(RestoreWithNodes({"node0", "node1", "node2", "node0-next", "node1-next"}).ok());
  for (const size_t index : {0, 1, 2}) StartNode(nodes_[index]);
  ExpectWaitFor("node.-next");

  for (const size_t index : {3, 4}) StartNode(nodes_[index]);
  OpenWriter();
  EXPECT_EQ(volume_->GetSizeBytes(), 2 * kChunkBytes);
  EXPECT_TRUE(EachChunkContains("new"));
}

TEST_F(NodeListRestoreTest, RemovalEndsTheWaitForAMistypedName) {
  ASSERT_TRUE(RestoreWithNodes({"node0", "node1", "node2", "mistyped"}).ok());
  ExpectWaitFor("mistyped");
  RemoveNode("mistyped");
  EXPECT_TRUE(EachChunkContains("old"));
}

TEST_F(NodeListRestoreTest, ListedNodeThatTheBackupHasAsRemovedIsAwaited) {
  TestNode& spare = AddNode("spare", "rack0");
  StartNode(spare);
  simulation_.RunFor(2s);
  RemoveNode("spare");
  ASSERT_TRUE(WaitUntil([&] { return DescribeNode("spare").name().empty(); }));
  spare.machine->LosePower();
  backup_ = BackUp();
  ASSERT_TRUE(RestoreWithNodes({"node0", "node1", "node2", "spare"}).ok());
  ExpectWaitFor("spare");
  StartNode(spare);
  EXPECT_TRUE(EachChunkContains("old"));
}

// K952
TEST_F(NodeListRestoreTest, LostDiskOfAListedChunkserverIsAwaited) {
  for (proto::MetadataEntry& entry : *backup_.mutable_entries()) {
    if (entry.key() != MakeNodeKey(ComputeNodeId("node0"))) continue;
    proto::NodeRecord disk;
    ASSERT_TRUE(disk.ParseFromString(entry.value()));
    disk.set_name("node0/1");
    disk.set_node_id(ComputeNodeId(disk.name()).value);
    disk.set_disk_id(disk.disk_id() + 2);
    disk.set_state(proto::NodeRecord::REMOVING);
    disk.set_is_declared_lost(true);
    proto::MetadataEntry& added = *backup_.add_entries();
    added.set_key(MakeNodeKey(ComputeNodeId(disk.name())));
    added.set_value(disk.SerializeAsString());
    break;
  }
  ASSERT_TRUE(RestoreWithNodes({"node0", "node1", "node2"}).ok());
  ExpectWaitFor("node0/1");
  RemoveNode("node0/1");
  EXPECT_TRUE(WaitUntilHealthy());
}

// K871
TEST_F(NodeListRestoreTest, ListedNodeThatTheBackupDeclaresLostIsAwaited) {
  TestNode& spare = AddNode("spare", "rack0");
  StartNode(spare);
  simulation_.RunFor(2s);
  spare.machine->LosePower();
  simulation_.RunFor(10s);
  RemoveNode("spare");
  ASSERT_TRUE(WaitUntil([&] { return DescribeNode("spare").name().empty(); }));
  backup_ = BackUp();
  ASSERT_TRUE(RestoreWithNodes({"node0", "node1", "node2", "spare"}).ok());
  ExpectWaitFor("spare");
  StartNode(spare);
  EXPECT_TRUE(EachChunkContains("old"));
}

TEST_F(NodeListRestoreTest, NodeThatMissedItsFirstRegistrationResponseIsAdmitted) {
  TestNode& node = AddNode("new", "rack0");
  etcds_.back().SetCommitObserver([&](const Transaction& commit) {
    for (const auto& put : commit.puts) {
      if (put.key != MakeNodeKey(ComputeNodeId(node.name))) continue;
      simulation_.Schedule(0s, [&] { node.machine->LosePower(); });
    }
  });
  StartNode(node);
  ASSERT_TRUE(WaitUntil([&] { return !node.process->IsRunning(); }));
  etcds_.back().SetCommitObserver(nullptr);
  ASSERT_TRUE(RestoreWithNodes({"node0", "node1", "node2", "new"}).ok());
  StartNode(node);
  EXPECT_TRUE(WaitUntilHealthy());
}

TEST_F(NodeListRestoreTest, InvalidListChangesNothing) {
  EXPECT_THAT(RestoreWithNodes({}).message(),
              testing::AllOf(HasSubstr("needs --nodes"), HasSubstr("CHANGELOG.md")));
  EXPECT_THAT(RestoreWithNodes({"node0"}).message(), HasSubstr("the backup has: node1, node2;"));
  EXPECT_THAT(RestoreWithNodes({"node0", "node1", "node1"}).message(), HasSubstr("node1 twice"));
  EXPECT_THAT(RestoreWithNodes({"node0", "node1", "node2", "a b"}).message(),
              HasSubstr("--nodes: invalid node name \"a b\""));
  EXPECT_TRUE(GetClusterStatus().healthy());
  EXPECT_EQ(DescribeFirstChunk().epoch(), 1);
}

}  // namespace
}  // namespace cleat
