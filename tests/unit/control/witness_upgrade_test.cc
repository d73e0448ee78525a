// Programs of release 0.2.0 are refused. M5 after the close of such a writer, which identified no
// acknowledged record.

#include <gmock/gmock.h>

#include "chunkserver/peer_messages.h"
#include "controller/metadata/metadata_keys.h"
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
  DriveSnapshot WriteAndCrash() {
    lagging_->machine->LosePower();
    simulation_.RunFor(2s);
    DriveSnapshot snapshot = backup_->machine->GetDrive().TakeSnapshot();
    EXPECT_TRUE(WriteToEachChunk("new").ok());
    for (TestNode& node : nodes_) node.machine->LosePower();
    CloseWithoutAcknowledgments();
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

  // Gives each `method` request the form that it has in release 0.2.0.
  template <typename Request, typename Response>
  void DowngradeRequests(Method<Request, Response> method, void (*downgrade)(Request&)) {
    simulation_.GetNetwork().SetFilter([=](const auto&, const auto&, const Message& message) {
      if (auto request = MatchMessage(message, method)) {
        downgrade(request->body);
        const_cast<Message&>(message).header = EncodeHeader(GetEnvelope(message), request->body);
      }
      return FilterAction::kDeliver;
    });
  }

  uint32_t ReadFormatVersion() {
    proto::ClusterRecord cluster;
    const proto::BackupPage page = *Call(kBackUpMetadata, {});
    for (const proto::MetadataEntry& entry : page.entries()) {
      if (entry.key() == kClusterKey) cluster.ParseFromString(entry.value());
    }
    return cluster.format_version();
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

// A primary of release 0.3.0 waits for the third member only if a reply has this value.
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

TEST_F(WitnessUpgradeTest, OnlyAForcedRecoveryEndsTheWaitOfACopy) {
  WriteAndCrash();
  StartBackupOnCopy(backup_->machine->GetDrive().TakeSnapshot());
  StartNode(*lagging_);
  EXPECT_FALSE(IsReadable());
  proto::RemoveNodeRequest removal;
  removal.set_name(primary_->name);
  ASSERT_TRUE(Call(kRemoveNode, removal).ok());
  EXPECT_FALSE(IsReadable());
  proto::ForceRecoveryRequest recovery;
  recovery.set_name("v");
  recovery.set_volume_id(Call(kForceRecovery, recovery)->volume_id());
  recovery.add_chunk_indexes(0);
  ASSERT_TRUE(Call(kForceRecovery, recovery).ok());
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
  DowngradeRequests(
      kReportUse, +[](proto::ReportUseRequest& request) {
        request.set_has_unidentified_acknowledgments(true);
      });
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

TEST_F(WitnessUpgradeTest, OldChunkserverCannotRegister) {
  DowngradeRequests(
      kRegister, +[](proto::RegisterRequest& request) { request.clear_supports_snapshots(); });
  backup_->machine->LosePower();
  StartNode(*backup_);
  simulation_.RunFor(5s);
  EXPECT_THAT(backup_->fatal_error.message(), HasSubstr("upgrade it to 0.3.0 or later"));
}

TEST_F(WitnessUpgradeTest, RunningOldChunkserverIsStopped) {
  DowngradeRequests(
      kHeartbeat,
      +[](proto::HeartbeatRequest& request) { request.mutable_stats()->set_stored_version(0); });
  simulation_.RunFor(5s);
  EXPECT_THAT(primary_->fatal_error.message(), HasSubstr("upgrade it to 0.3.0 or later"));
}

TEST_F(WitnessUpgradeTest, OldClientCannotOpen) {
  DowngradeRequests(
      kOpenVolume, +[](proto::OpenVolumeRequest& request) {
        request.mutable_user()->clear_supports_snapshots();
      });
  for (const AccessMode mode : {AccessMode::kReader, AccessMode::kWriter}) {
    for (const std::string name : {"v", "v@snapshot"}) {
      EXPECT_THAT(simulation_.RunUntilDone(client_->OpenVolume(name, mode)).status().message(),
                  HasSubstr("upgrade it to 0.3.0 or later"));
    }
  }
  EXPECT_TRUE(WriteToEachChunk("new").ok());
}

TEST_F(WitnessUpgradeTest, StatusNamesAnOpenHandleOfAnOldClient) {
  EXPECT_EQ(GetStatusText().find("0.2.0"), std::string::npos);
  DowngradeRequests(
      kReportUse, +[](proto::ReportUseRequest& request) {
        request.mutable_user()->clear_supports_snapshots();
      });
  simulation_.RunFor(kUseReportInterval + 1s);
  EXPECT_THAT(GetStatusText(), HasSubstr("1 open handles run release 0.2.0"));
}

TEST_F(WitnessUpgradeTest, ClientRefusesTheAcknowledgmentOfAnOldPrimary) {
  simulation_.GetNetwork().SetFilter([](const auto&, const auto&, const Message& message) {
    if (MatchResponse(message, kFence)) {
      constexpr size_t kAddedBytes = sizeof(WriteResponse) - offsetof(WriteResponse, epoch);
      std::string header(message.header.view());
      std::fill(header.end() - kAddedBytes, header.end(), '\0');
      const_cast<Message&>(message).header = Buffer::CopyFrom(header);
    }
    return FilterAction::kDeliver;
  });
  EXPECT_EQ(simulation_.RunUntilDone(client_->OpenVolume("v", AccessMode::kWriter)).status().code(),
            StatusCode::kUnsupportedVersion);
}

TEST_F(WitnessUpgradeTest, RestoreOfAnOldBackupKeepsTheFormat) {
  EXPECT_EQ(ReadFormatVersion(), 3);
  proto::RestoreRequest request;
  *request.mutable_entries() = Call(kBackUpMetadata, {})->entries();
  for (proto::MetadataEntry& entry : *request.mutable_entries()) {
    // ClusterRecord.format_version is field 2, and the last value of a field counts.
    if (entry.key() == kClusterKey) entry.mutable_value()->append("\x10\x01");
  }
  for (const TestNode& node : nodes_) request.add_node_names(node.name);
  request.set_request_token(1);
  request.set_overwrite(true);
  request.set_is_last_page(true);
  request.set_unix_time_seconds(1'800'000'000);
  ASSERT_TRUE(Call(kRestoreMetadata, request).ok());
  ASSERT_TRUE(WaitUntilHealthy());
  EXPECT_EQ(ReadFormatVersion(), 3);
}

}  // namespace
}  // namespace cleat
