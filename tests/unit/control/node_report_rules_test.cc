// The guards of the rules M1 to M3 in the controller, against nodes whose messages a test chooses.

#include <gmock/gmock.h>

#include "rpc/chunk_record.h"
#include "rpc/heartbeat_methods.h"
#include "unit/control/test_cluster.h"

namespace cleat {
namespace {

constexpr uint64_t kRegisteredPosition = 100;

struct ScriptedNode {
  const std::string& GetName() const { return registration.identity().node_name(); }

  TestCaller& caller;
  proto::RegisterRequest registration;
  proto::HeartbeatRequest heartbeat;  // Sent periodically while `is_running`.
  proto::HeartbeatResponse response;
  uint64_t witnessed_position = 0;  // Applies to any other node.
  bool is_running = true;
  Task<> heartbeats;
};

// Four nodes on racks of their own. Three hold the only chunk, which is healthy.
class NodeReportRulesTest : public ClusterTest {
 protected:
  void SetUp() override {
    StartControllers();
    for (int count = 0; count < 3; ++count) AddScriptedNode();
    ASSERT_TRUE(CreateVolume("v", 1).ok());
    spare = &AddScriptedNode();
    primary = &GetMember(GetRecord().primary_index);
    backups = {&GetMember((GetRecord().primary_index + 1) % kReplicaCount),
               &GetMember((GetRecord().primary_index + 2) % kReplicaCount)};
    ReportServing({primary, backups[0], backups[1]});
    ASSERT_TRUE(WaitUntilHealthy());
  }

  // As last assigned to a member.
  ChunkRecord GetRecord() {
    const ScriptedNode& node = primary != nullptr ? *primary : scripted_nodes_.front();
    return DecodeChunkRecords(node.response.assigned())->at(0);
  }

  // The primary reports the present epoch. Returns after `duration`.
  void Report(proto::PrimaryReport::Phase phase, const std::vector<ScriptedNode*>& in_sync = {},
              Duration duration = 2s) {
    const ChunkRecord record = GetRecord();
    primary->heartbeat.clear_primaries();
    proto::PrimaryReport& report = *primary->heartbeat.add_primaries();
    report.set_volume_id(record.chunk.volume.value);
    report.set_epoch(record.epoch);
    report.set_phase(phase);
    for (const ScriptedNode* node : in_sync) {
      proto::InSyncReplica& replica = *report.add_in_sync();
      const NodeId id = ComputeNodeId(node->GetName());
      replica.set_replica_id(
          std::ranges::find(record.replicas, id, &ReplicaRecord::node)->id.value);
      replica.set_boot_count(node->heartbeat.boot_count());
    }
    simulation_.RunFor(duration);
  }
  void ReportServing(const std::vector<ScriptedNode*>& in_sync) {
    Report(proto::PrimaryReport::SERVING, in_sync);
  }

  // Stops the node's process, and returns the request of the next one on the same, intact disk.
  static proto::RegisterRequest StopNode(ScriptedNode& node) {
    node.is_running = false;
    proto::RegisterRequest request = node.registration;
    proto::DiskIdentity& identity = *request.mutable_identity();
    identity.set_registered_boot_count(identity.boot_count());
    identity.set_boot_count(identity.boot_count() + 1);
    identity.set_boot_token(identity.boot_token() + 1);
    request.set_process_token(request.process_token() + 1);
    request.set_is_new_disk(false);
    return request;
  }

  // Returns false if the controller does not admit the disk as it is.
  bool Register(ScriptedNode& node, const proto::RegisterRequest& request) {
    const Result<proto::RegisterResponse> response = Call(kRegister, request, &node.caller);
    CLEAT_CHECK(response.ok());
    if (response->reset_boot_count() != 0 || response->next_boot_count() != 0) return false;
    node.registration = request;
    node.heartbeat.set_boot_count(request.identity().boot_count());
    node.is_running = true;
    simulation_.RunFor(500ms);
    return true;
  }

  // The controller refuses the disk at one position below `position`, and admits it at `position`.
  void ExpectMinPosition(ScriptedNode& node, uint64_t position) {
    proto::RegisterRequest request = StopNode(node);
    request.set_positions(0, position - 1);
    ASSERT_FALSE(Register(node, request));
    request.set_positions(0, position);
    EXPECT_TRUE(Register(node, request));
  }

  void DrainFirstBackup() {
    proto::DrainNodeRequest request;
    request.set_name(backups[0]->GetName());
    ASSERT_TRUE(Call(kDrainNode, request).ok());
    simulation_.RunFor(2s);
  }

  ScriptedNode* primary = nullptr;
  std::array<ScriptedNode*, 2> backups = {};
  ScriptedNode* spare = nullptr;

 private:
  ScriptedNode& GetMember(size_t index) {
    return *std::ranges::find(
        scripted_nodes_, GetRecord().replicas[index].node,
        [](const ScriptedNode& node) { return ComputeNodeId(node.GetName()); });
  }

  ScriptedNode& AddScriptedNode() {
    const uint64_t number = 10 + scripted_nodes_.size();
    const std::string name = fmt::format("node{}", number);
    ScriptedNode& node = scripted_nodes_.emplace_back(
        ConnectAs({.role = Role::kChunkserver, .name = name, .credential_id = number}));
    node.caller.rpc.Serve(kGetPeerPositions, [&node](const auto&, const Responder& responder) {
      proto::PeerPositions positions;
      positions.set_process_token(node.registration.process_token());
      positions.add_positions(node.witnessed_position);
      if (node.is_running) responder.SendResponse(Packet<proto::PeerPositions>{positions});
    });
    proto::RegisterRequest request;
    request.set_supports_snapshots(true);
    proto::DiskIdentity& identity = *request.mutable_identity();
    identity.set_node_name(name);
    identity.set_disk_id(number);
    identity.set_shard_count(1);
    identity.set_boot_count(1);
    request.set_rack(name);
    request.set_address(name + ":1");
    request.set_process_token(1);
    request.set_is_new_disk(true);
    request.add_positions(kRegisteredPosition);
    node.heartbeat.set_node_id(ComputeNodeId(name).value);
    node.heartbeat.set_report_kind(proto::HeartbeatRequest::COMPLETE);
    proto::NodeStats& stats = *node.heartbeat.mutable_stats();
    stats.set_total_bytes(kTiB);
    stats.set_available_bytes(kTiB);
    stats.set_saved_records_version(UINT64_MAX);
    node.is_running = false;
    node.heartbeats = SendHeartbeats(node);
    CLEAT_CHECK(Register(node, request));
    return node;
  }

  Task<> SendHeartbeats(ScriptedNode& node) {
    while (true) {
      co_await simulation_.Sleep(100ms);
      if (!node.is_running) continue;
      node.heartbeat.set_sequence(node.heartbeat.sequence() + 1);
      node.heartbeat.set_term(node.response.term());
      const auto response = co_await node.caller.controllers.Call(kHeartbeat, node.heartbeat, 1s);
      if (response.ok()) node.response = *response;
    }
  }

  std::deque<ScriptedNode> scripted_nodes_;
};

TEST_F(NodeReportRulesTest, DiskThatRepeatsABootCountIsRefused) {
  ScriptedNode& node = *backups[0];
  proto::RegisterRequest request = StopNode(node);
  ASSERT_TRUE(Register(node, request));
  request.set_process_token(StopNode(node).process_token());
  EXPECT_FALSE(Register(node, request));
}

TEST_F(NodeReportRulesTest, DiskFromBeforeTheLastRegistrationIsRefused) {
  ScriptedNode& node = *backups[0];
  ASSERT_TRUE(Register(node, StopNode(node)));
  proto::RegisterRequest request = StopNode(node);
  request.mutable_identity()->set_registered_boot_count(1);
  ASSERT_FALSE(Register(node, request));
  // The same token shows that the earlier process only failed to store its registration.
  request.mutable_identity()->set_boot_token(node.registration.identity().boot_token());
  EXPECT_TRUE(Register(node, request));
}

TEST_F(NodeReportRulesTest, DiskWithAnUnknownIdIsRefusedAndThenReset) {
  proto::RegisterRequest request = StopNode(*backups[0]);
  request.mutable_identity()->set_disk_id(99);
  request.mutable_identity()->set_cluster_id(
      Call(kRegister, request, &backups[0]->caller)->cluster_id());
  EXPECT_EQ(Call(kRegister, request, &backups[0]->caller).status().code(), StatusCode::kNotFound);
  ASSERT_TRUE(simulation_.RunUntilDone(StartReplaceDiskCall(backups[0]->GetName())).ok());
  EXPECT_FALSE(Register(*backups[0], request));
}

TEST_F(NodeReportRulesTest, DiskBelowThePositionOfItsLastHeartbeatIsRefused) {
  backups[0]->heartbeat.mutable_stats()->add_positions(kRegisteredPosition + 5);
  simulation_.RunFor(500ms);
  ExpectMinPosition(*backups[0], kRegisteredPosition + 5);
}

TEST_F(NodeReportRulesTest, DiskBelowThePositionThatAPeerWitnessedIsRefused) {
  primary->witnessed_position = kRegisteredPosition + 5;
  backups[0]->is_running = false;
  ASSERT_TRUE(WaitUntil([&] { return GetClusterStatus().live_node_count() == 3; }));
  ExpectMinPosition(*backups[0], kRegisteredPosition + 5);
}

TEST_F(NodeReportRulesTest, NewLeaderWaitsForWitnessesBeforeItAdmitsADisk) {
  primary->witnessed_position = kRegisteredPosition + 5;
  primary->is_running = false;
  const uint64_t cluster_id = Call(kRegister, spare->registration, &spare->caller)->cluster_id();
  proto::RegisterRequest request = StopNode(*backups[0]);
  request.mutable_identity()->set_cluster_id(cluster_id);
  const uint64_t term = spare->response.term();
  GetLeader().machine->CrashProcesses();
  ASSERT_TRUE(simulation_.RunUntil([&] { return spare->response.term() != term; }));
  auto registration = backups[0]->caller.controllers.Call(kRegister, request, 60s, 10s);
  simulation_.RunFor(200ms);
  primary->is_running = true;
  EXPECT_EQ(simulation_.RunUntilDone(registration).status().code(), StatusCode::kNotFound);
}

TEST_F(NodeReportRulesTest, HeartbeatOfAnEarlierProcessIsRefused) {
  ScriptedNode& node = *backups[0];
  proto::HeartbeatRequest heartbeat = node.heartbeat;
  ASSERT_TRUE(Register(node, StopNode(node)));
  heartbeat.set_sequence(UINT32_MAX);
  EXPECT_EQ(Call(kHeartbeat, heartbeat, &node.caller).status().code(), StatusCode::kFenced);
}

TEST_F(NodeReportRulesTest, RestartedBackupIsInSyncOnlyOnceThePrimaryReportsItsNewProcess) {
  ASSERT_TRUE(Register(*backups[0], StopNode(*backups[0])));
  EXPECT_THAT(DescribeFirstChunk().in_sync(), testing::SizeIs(2));
  ReportServing({primary, backups[0], backups[1]});
  EXPECT_THAT(DescribeFirstChunk().in_sync(), testing::SizeIs(3));
}

TEST_F(NodeReportRulesTest, ProcessThatDoesNotHoldTheGrantCannotReportOnIt) {
  // No member can then get the next epoch.
  for (ScriptedNode* node : {primary, backups[0], backups[1]}) {
    node->heartbeat.mutable_stats()->set_is_stopping(true);
  }
  simulation_.RunFor(500ms);
  const Epoch epoch = GetRecord().epoch;
  ASSERT_TRUE(Register(*primary, StopNode(*primary)));
  ReportServing({primary, backups[0], backups[1]});
  ASSERT_EQ(GetRecord().epoch, epoch);
  EXPECT_THAT(DescribeFirstChunk().in_sync(), testing::Not(testing::Contains(primary->GetName())));
}

TEST_F(NodeReportRulesTest, MemberIsReplacedOnlyWhileTheOtherTwoAreInSync) {
  ReportServing({primary, backups[0]});
  DrainFirstBackup();
  ASSERT_FALSE(GetRecord().HasLearner());
  ReportServing({primary, backups[0], backups[1]});
  EXPECT_TRUE(GetRecord().HasLearner());
}

TEST_F(NodeReportRulesTest, LearnerIsPromotedOnlyWhileTheNextMembersAreInSync) {
  DrainFirstBackup();
  ASSERT_EQ(GetRecord().learner_phase, LearnerPhase::kCopying);
  ReportServing({primary, backups[0], spare});
  ASSERT_EQ(GetRecord().learner_phase, LearnerPhase::kCopying);
  ReportServing({primary, backups[1], spare});
  EXPECT_EQ(GetRecord().learner_phase, LearnerPhase::kReady);
}

TEST_F(NodeReportRulesTest, ReportOfAnEarlierEpochStoresNoMembers) {
  DrainFirstBackup();
  ReportServing({primary, backups[1], spare});
  Report(proto::PrimaryReport::RELEASED);
  ASSERT_EQ(GetRecord().learner_phase, LearnerPhase::kPromoting);
  primary->heartbeat.mutable_primaries(0)->set_phase(proto::PrimaryReport::AWAITING_MEMBERS);
  simulation_.RunFor(2s);
  ASSERT_EQ(GetRecord().learner_phase, LearnerPhase::kPromoting);
  Report(proto::PrimaryReport::AWAITING_MEMBERS);
  EXPECT_THAT(DescribeFirstChunk().replicas(), testing::Contains(spare->GetName()));
}

TEST_F(NodeReportRulesTest, MemberThatLeavesIsNotThePrimaryOfThePromotion) {
  DrainFirstBackup();
  ReportServing({primary, backups[1], spare});
  ASSERT_EQ(GetRecord().learner_phase, LearnerPhase::kReady);
  for (ScriptedNode* node : {primary, backups[1]}) {
    node->heartbeat.mutable_stats()->set_is_stopping(true);
  }
  simulation_.RunFor(500ms);
  Report(proto::PrimaryReport::RELEASED);
  ASSERT_EQ(GetRecord().primary_index, GetRecord().replaced_index);
  EXPECT_EQ(GetRecord().learner_phase, LearnerPhase::kCopying);
}

TEST_F(NodeReportRulesTest, ReplicaOfAnUnknownVolumeIsNotDeleted) {
  const uint64_t known_id = GetRecord().chunk.volume.value;
  for (const uint64_t volume_id : {known_id, known_id + 1}) {
    proto::IrregularReplica& replica = *spare->heartbeat.mutable_irregular()->add_replicas();
    replica.set_volume_id(volume_id);
    replica.set_replica_id(volume_id);
  }
  simulation_.RunFor(500ms);
  ASSERT_EQ(spare->response.deletions_size(), 1);
  EXPECT_EQ(spare->response.deletions(0).volume_id(), known_id);
}

TEST_F(NodeReportRulesTest, StaleReportOfAMemberDeletesNoAssignedReplica) {
  proto::IrregularReplica& replica = *backups[0]->heartbeat.mutable_irregular()->add_replicas();
  replica.set_volume_id(GetRecord().chunk.volume.value);
  simulation_.RunFor(500ms);
  EXPECT_EQ(backups[0]->response.deletions_size(), 0);
}

TEST_F(NodeReportRulesTest, ReplicaIsNotDeletedWhileItsNodeIsBeingAddedAsLearner) {
  ReportServing({primary, backups[0]});
  DrainFirstBackup();
  etcds_.back().SetAvailable(false);
  Report(proto::PrimaryReport::SERVING, {primary, backups[0], backups[1]}, 300ms);
  proto::IrregularReplica& replica = *spare->heartbeat.mutable_irregular()->add_replicas();
  replica.set_volume_id(GetRecord().chunk.volume.value);
  simulation_.RunFor(300ms);
  EXPECT_EQ(spare->response.deletions_size(), 0);
}

using DataDirectoryRulesTest = ClusterTest;

TEST_F(DataDirectoryRulesTest, DirectoryThatLostOnlyItsIdentityIsNotFormatted) {
  StartWithVolume(3, 3);
  TestNode& node = GetBackup();
  simulation_.RunFor(10s);
  node.machine->CrashProcesses();
  SimulatedDrive& drive = node.machine->GetDrive();
  ASSERT_EQ(drive.DeleteFiles("identity"), 1);
  const std::vector<std::string> file_names = drive.ListFileNames();
  StartNode(node);
  simulation_.RunFor(5s);
  EXPECT_EQ(node.fatal_error.code(), StatusCode::kConflict);
  EXPECT_EQ(drive.ListFileNames(), file_names);
}

}  // namespace
}  // namespace cleat
