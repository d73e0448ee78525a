// M5 beside clients and chunkservers of release 0.2.0, which identify no acknowledged record.

#include <gmock/gmock.h>

#include "chunkserver/peer_messages.h"
#include "rpc/client_messages.h"
#include "rpc/heartbeat_methods.h"
#include "rpc/routing_methods.h"
#include "simulation/harness/message_decoding.h"
#include "unit/control/test_cluster.h"

namespace cleat {
namespace {

using testing::HasSubstr;

class WitnessUpgradeTest : public ClusterTest {
 protected:
  void SetUp() override {
    StartWithVolume(3, 3);
    primary_ = &GetPrimary();
    backup_ = &GetBackup(0);
    lagging_ = &GetBackup(1);
  }

  void TearDown() override { simulation_.GetNetwork().SetFilter(nullptr); }

  bool IsReadable() { return simulation_.RunUntilDone(volume_->Read({0, 3}, 30s)).ok(); }

  // Replaces the writer's close report with that of release 0.2.0.
  void CloseWithoutAcknowledgments() {
    simulation_.GetNetwork().SetFilter([this](const auto&, const auto&, const Message& message) {
      const auto report = MatchMessage(message, kReportUse);
      if (!report || report->body.witness_reports().empty()) return FilterAction::kDeliver;
      close_report_ = report->body;
      close_report_.clear_witness_reports();
      return FilterAction::kDrop;
    });
    volume_.reset();
    ASSERT_TRUE(simulation_.RunUntil([&] { return close_report_.is_closed(); }, 1s));
    ASSERT_TRUE(Call(kReportUse, close_report_).ok());
    volume_ = *simulation_.RunUntilDone(client_->OpenVolume("v", AccessMode::kReader));
  }

  // Leaves "new" on the primary and the backup only. Returns the backup's disk from before that.
  DriveSnapshot WriteAndCrash(bool closes_writer = true) {
    lagging_->machine->LosePower();
    simulation_.RunFor(2s);
    DriveSnapshot snapshot = backup_->machine->GetDrive().TakeSnapshot();
    EXPECT_TRUE(WriteToEachChunk("new").ok());
    for (TestNode& node : nodes_) node.machine->LosePower();
    if (closes_writer) CloseWithoutAcknowledgments();
    return snapshot;
  }

  void StartBackupOnCopy(const DriveSnapshot& disk) {
    backup_->machine->GetDrive().RestoreCopy(disk);
    StartNode(*backup_);
  }

  void ReopenAsReader() {
    volume_ = *simulation_.RunUntilDone(client_->OpenVolume("v", AccessMode::kReader));
    simulation_.RunFor(1s);
  }

  void OpenWriterWithUnidentifiedFence() {
    simulation_.GetNetwork().SetFilter([](const auto&, const auto&, const Message& message) {
      if (MatchResponse(message, kFence)) {
        constexpr size_t kAddedBytes = sizeof(WriteResponse) - offsetof(WriteResponse, epoch);
        std::string header(message.header.view());
        std::fill(header.end() - kAddedBytes, header.end(), '\0');
        const_cast<Message&>(message).header = Buffer::CopyFrom(header);
      }
      return FilterAction::kDeliver;
    });
    OpenWriter();
    simulation_.GetNetwork().SetFilter(nullptr);
  }

  // Gives the heartbeats of `nodes` the field that identifies release 0.2.0.
  void StartAsOldChunkservers(const std::vector<TestNode*>& nodes) {
    std::set<uint64_t> node_ids;
    for (const TestNode* node : nodes) node_ids.insert(ComputeNodeId(node->name).value);
    simulation_.GetNetwork().SetFilter([=, this](const auto&, const auto&, const Message& message) {
      if (MatchMessage(message, kSeal)) ++seal_count_;
      auto heartbeat = MatchMessage(message, kHeartbeat);
      if (heartbeat && node_ids.contains(heartbeat->body.node_id())) {
        heartbeat->body.mutable_stats()->set_stored_version(0);
        const_cast<Message&>(message).header = EncodeHeader(GetEnvelope(message), heartbeat->body);
      }
      return FilterAction::kDeliver;
    });
    for (TestNode* node : nodes) StartNode(*node);
  }

  void ExpectWaitUntilRemoval() {
    EXPECT_FALSE(IsReadable());
    EXPECT_THAT(GetStatusText(), HasSubstr("wait for node " + primary_->name));
    proto::RemoveNodeRequest removal;
    removal.set_name(primary_->name);
    ASSERT_TRUE(Call(kRemoveNode, removal).ok());
    EXPECT_TRUE(IsReadable());
    EXPECT_TRUE(EachChunkContains("new"));
  }

  int seal_count_ = 0;
  TestNode* primary_ = nullptr;
  TestNode* backup_ = nullptr;
  TestNode* lagging_ = nullptr;
  proto::ReportUseRequest close_report_;
};

TEST_F(WitnessUpgradeTest, CopyWaitsForTheThirdMemberAcrossRestarts) {
  StartBackupOnCopy(WriteAndCrash());
  StartNode(*lagging_);
  EXPECT_FALSE(IsReadable());
  EXPECT_THAT(GetStatusText(), HasSubstr("wait for node " + primary_->name));
  backup_->machine->LosePower();
  StartNode(*backup_);
  EXPECT_FALSE(IsReadable());
  StartNode(*primary_);
  EXPECT_TRUE(EachChunkContains("new"));
}

// A primary of release 0.2.0 waits for the third member only if a reply has this value.
TEST_F(WitnessUpgradeTest, SealReplyOfACopyHasTrustValue2) {
  WriteAndCrash();
  std::set<int> trust_values;
  simulation_.GetNetwork().SetFilter([&](const auto&, const auto&, const Message& message) {
    if (const auto reply = MatchResponse(message, kSeal)) {
      trust_values.insert(reply->payload.view().at(0));
    }
    return FilterAction::kDeliver;
  });
  for (TestNode* node : {backup_, lagging_}) {
    node->machine->GetDrive().RestoreCopy(node->machine->GetDrive().TakeSnapshot());
    StartNode(*node);
  }
  EXPECT_FALSE(IsReadable());
  EXPECT_THAT(trust_values, testing::ElementsAre(2));
}

TEST_F(WitnessUpgradeTest, CopyVotesOnceItHasCaughtUp) {
  backup_->machine->LosePower();
  ASSERT_TRUE(WriteToEachChunk("new").ok());
  StartBackupOnCopy(backup_->machine->GetDrive().TakeSnapshot());
  simulation_.RunFor(5s);
  for (TestNode* node : {primary_, backup_}) node->machine->LosePower();
  StartNode(*backup_);
  EXPECT_TRUE(EachChunkContains("new"));
}

TEST_F(WitnessUpgradeTest, RemovalEndsTheWaitOfACopy) {
  WriteAndCrash();
  StartBackupOnCopy(backup_->machine->GetDrive().TakeSnapshot());
  StartNode(*lagging_);
  EXPECT_FALSE(IsReadable());
  proto::RemoveNodeRequest removal;
  removal.set_name(primary_->name);
  ASSERT_TRUE(Call(kRemoveNode, removal).ok());
  EXPECT_TRUE(EachChunkContains("new"));
}

TEST_F(WitnessUpgradeTest, RollbackInPlaceKeepsTheWriteOfAClosedWriter) {
  backup_->machine->GetDrive().RestoreSnapshot(WriteAndCrash());
  for (TestNode* node : {backup_, lagging_}) StartNode(*node);
  simulation_.RunFor(10s);
  StartNode(*primary_);
  ASSERT_TRUE(IsReadable());
  EXPECT_TRUE(EachChunkContains("new")) << "the acknowledged write is lost";
}

TEST_F(WitnessUpgradeTest, RemovalEndsTheWaitForAClosedWriter) {
  WriteAndCrash();
  for (TestNode* node : {backup_, lagging_}) StartNode(*node);
  ExpectWaitUntilRemoval();
}

TEST_F(WitnessUpgradeTest, CloseWithUnidentifiedAcknowledgmentsIsNoWitness) {
  ASSERT_TRUE(WriteToEachChunk("new").ok());
  OpenWriterWithUnidentifiedFence();
  ReopenAsReader();
  for (TestNode* node : {primary_, backup_}) node->machine->LosePower();
  StartNode(*backup_);
  ExpectWaitUntilRemoval();
}

TEST_F(WitnessUpgradeTest, UpgradedWriterIsAWitnessForItsPredecessor) {
  ASSERT_TRUE(WriteToEachChunk("new").ok());
  CloseWithoutAcknowledgments();
  simulation_.GetNetwork().SetFilter(nullptr);
  OpenWriter();
  ReopenAsReader();
  for (TestNode* node : {primary_, backup_}) node->machine->LosePower();
  StartNode(*backup_);
  EXPECT_TRUE(EachChunkContains("new"));
}

TEST_F(WitnessUpgradeTest, OldChunkserverGetsNoGrantWithoutTheThirdMember) {
  backup_->machine->GetDrive().RestoreSnapshot(WriteAndCrash(/*closes_writer=*/false));
  StartAsOldChunkservers({backup_, lagging_});
  EXPECT_FALSE(IsReadable());
  EXPECT_EQ(seal_count_, 0);
  StartNode(*primary_);
  EXPECT_TRUE(EachChunkContains("new"));
}

TEST_F(WitnessUpgradeTest, RemovalEndsTheWaitOfOldChunkservers) {
  WriteAndCrash(/*closes_writer=*/false);
  StartAsOldChunkservers({backup_, lagging_});
  ExpectWaitUntilRemoval();
}

TEST_F(WitnessUpgradeTest, UpgradedChunkserverServesBesideAnOldOne) {
  WriteAndCrash(/*closes_writer=*/false);
  StartAsOldChunkservers({backup_});
  StartNode(*lagging_);
  EXPECT_TRUE(EachChunkContains("new"));
}

// K322, which tests/simulation/open_bugs.txt runs as an expected failure.
TEST_F(WitnessUpgradeTest, DISABLED_WriterThatOpenedBeforeTheUpgradeIsAWitness) {
  OpenWriterWithUnidentifiedFence();
  for (TestNode& node : nodes_) {
    node.machine->LosePower();
    StartNode(node);
    simulation_.RunFor(15s);
  }
  TestNode& restarted = GetBackup();
  for (TestNode* node : {&GetPrimary(), &restarted}) node->machine->LosePower();
  StartNode(restarted);
  EXPECT_TRUE(IsReadable()) << "the merge waited for the third member";
}

}  // namespace
}  // namespace cleat
