// Volumes, registration and access checks.

#include <gmock/gmock.h>

#include "rpc/chunk_record.h"
#include "rpc/heartbeat_methods.h"
#include "rpc/routing_methods.h"
#include "unit/control/test_cluster.h"

namespace cleat {
namespace {

using AdminTest = ClusterTest;
using testing::HasSubstr;

template <typename Request>
Request MakeNamedRequest(const std::string& name) {
  Request request;
  request.set_name(name);
  return request;
}

TEST_F(AdminTest, CreationWaitsOnlyForABriefRestart) {
  StartCluster(3, 3);
  simulation_.RunFor(20s);
  nodes_[0].machine->CrashProcesses();
  simulation_.RunFor(100ms);
  Timer restart_timer(nodes_[1].process->GetRuntime().clock);
  restart_timer.Start(1s, [this] { StartNode(nodes_[0]); });
  EXPECT_EQ(CreateVolume("first", 1).status().code(), StatusCode::kOk);
  nodes_[0].machine->CrashProcesses();
  simulation_.RunFor(100ms);
  EXPECT_EQ(CreateVolume("second", 1).status().code(), StatusCode::kConflict);
}

TEST_F(AdminTest, ConcurrentCreationsShareTransactionsAndKeepNamesUnique) {
  StartCluster(3, 3);
  const uint64_t transaction_count = GetClusterStatus().transaction_count();
  std::vector<Task<Result<proto::VolumeSummary>>> calls;
  for (uint64_t index = 0; index < 110; ++index) {
    auto request =
        MakeNamedRequest<proto::CreateVolumeRequest>(fmt::format("v{}", index * 10 / 11));
    request.set_size_bytes(kChunkBytes);
    request.set_request_token(index + 1);
    calls.push_back(administrator_->controllers.Call(kCreateVolume, request, 60s, 10s));
  }
  std::set<uint64_t> ids;
  for (auto& call : calls) {
    const Result<proto::VolumeSummary> volume = simulation_.RunUntilDone(std::move(call));
    if (volume.ok()) {
      EXPECT_TRUE(ids.insert(volume->volume_id()).second);
    } else {
      EXPECT_EQ(volume.status().code(), StatusCode::kAlreadyExists);
    }
  }
  EXPECT_EQ(ids.size(), 100);
  EXPECT_LT(GetClusterStatus().transaction_count() - transaction_count, 50);
  GetLeader().machine->CrashProcesses();
  EXPECT_EQ(Call(kListVolumes, {})->volumes_size(), 100);
  EXPECT_GT(CreateVolume("next", 1)->volume_id(), *ids.rbegin());
}

TEST_F(AdminTest, InvalidVolumesAreRefused) {
  StartCluster(4, 2);
  EXPECT_EQ(CreateVolume("v", 1).status().code(), StatusCode::kConflict);
  for (const std::string& name : {std::string(), std::string("a/b"), std::string("-a"),
                                  std::string("a\nb"), std::string(64, 'a')}) {
    EXPECT_EQ(CreateVolume(name, 1).status().code(), StatusCode::kInvalidArgument) << name;
  }
  EXPECT_EQ(CreateVolume("v", 0).status().code(), StatusCode::kInvalidArgument);
  EXPECT_EQ(CreateVolume("v", 4097).status().code(), StatusCode::kInvalidArgument);
  EXPECT_EQ(GetClusterStatus().volume_count(), 0);
}

TEST_F(AdminTest, RetriesAreAppliedOnceAndIdsAreNotReused) {
  StartCluster(3, 3);
  auto creation = MakeNamedRequest<proto::CreateVolumeRequest>("v");
  creation.set_size_bytes(kChunkBytes);
  creation.set_request_token(1);
  const uint64_t id = Call(kCreateVolume, creation)->volume_id();
  EXPECT_EQ(Call(kCreateVolume, creation)->volume_id(), id);
  EXPECT_EQ(CreateVolume("v", 1).status().code(), StatusCode::kAlreadyExists);

  auto deletion = MakeNamedRequest<proto::DeleteVolumeRequest>("v");
  deletion.set_request_token(2);
  EXPECT_TRUE(Call(kDeleteVolume, deletion).ok());
  GetLeader().machine->LosePower();
  EXPECT_GT(CreateVolume("v", 1)->volume_id(), id);
  EXPECT_TRUE(Call(kDeleteVolume, deletion).ok());
  EXPECT_EQ(GetClusterStatus().volume_count(), 1);
}

TEST_F(AdminTest, GrownChunksRefuseAFencedWriter) {
  StartWithVolume(3, 3);
  const std::unique_ptr<Volume> fenced = std::move(volume_);
  OpenWriter();
  auto resize = MakeNamedRequest<proto::ResizeVolumeRequest>("v");
  resize.set_size_bytes(2 * kChunkBytes);
  EXPECT_EQ(Call(kResizeVolume, resize)->chunk_count(), 2);
  EXPECT_EQ(simulation_.RunUntilDone(fenced->Write(kChunkBytes, Buffer::CopyFrom("x"))).code(),
            StatusCode::kFenced);
  EXPECT_TRUE(simulation_.RunUntilDone(volume_->Write(kChunkBytes, Buffer::CopyFrom("x"))).ok());
  resize.set_size_bytes(kChunkBytes);
  EXPECT_EQ(Call(kResizeVolume, resize).status().code(), StatusCode::kInvalidArgument);
}

TEST_F(AdminTest, CreationSurvivesUnknownOutcomesAndALeaderCrash) {
  StartCluster(3, 3);
  TestController& leader = GetLeader();
  etcds_.back().GetOptions().unknown_outcome_probability = 0.2;
  size_t transaction_count = 0;
  etcds_.back().SetCommitObserver([&](const Transaction&) {
    if (++transaction_count != 4) return;
    simulation_.Schedule(0s, [&] { leader.machine->CrashProcesses(); });
  });
  EXPECT_EQ(CreateVolume("v", 1024)->chunk_count(), 1024);
  etcds_.back().GetOptions().unknown_outcome_probability = 0;
  etcds_.back().SetCommitObserver([](const Transaction&) {});
  EXPECT_FALSE(leader.process->IsRunning());
  EXPECT_TRUE(WaitUntilHealthy());
  EXPECT_EQ(DescribeNode("node0").replica_count(), 1024);
}

TEST_F(AdminTest, VolumeCredentialOpensOnlyItsVolumeInItsRole) {
  StartWithVolume(3, 3);
  const uint64_t other_id = CreateVolume("other", 1)->volume_id();
  TestCaller& reader =
      ConnectAs({.role = Role::kReader, .volume = volume_->GetId(), .credential_id = 9});
  auto open = MakeNamedRequest<proto::OpenVolumeRequest>("v");
  EXPECT_TRUE(Call(kOpenVolume, open, &reader).ok());
  open.set_as_writer(true);
  EXPECT_EQ(Call(kOpenVolume, open, &reader).status().code(), StatusCode::kPermissionDenied);
  EXPECT_EQ(Call(kOpenVolume, MakeNamedRequest<proto::OpenVolumeRequest>("other"), &reader)
                .status()
                .code(),
            StatusCode::kPermissionDenied);
  proto::GetRoutesRequest routes;
  routes.set_volume_id(other_id);
  EXPECT_EQ(Call(kGetRoutes, routes, &reader).status().code(), StatusCode::kPermissionDenied);
  EXPECT_EQ(DescribeVolume().volume().writer_epoch(), 1);
}

TEST_F(AdminTest, RevocationReachesShardsAndOutlivesTheLeader) {
  StartWithVolume(3, 3);
  proto::RevokeCredentialRequest request;
  request.set_credential_id(2);  // The client's.
  ASSERT_TRUE(Call(kRevokeCredential, request).ok());
  simulation_.RunFor(50ms);
  EXPECT_EQ(WriteToEachChunk("new").code(), StatusCode::kPermissionDenied);
  GetLeader().machine->LosePower();
  EXPECT_TRUE(WaitUntilHealthy());
  EXPECT_EQ(simulation_.RunUntilDone(client_->OpenVolume("v", AccessMode::kReader)).status().code(),
            StatusCode::kPermissionDenied);
  request.set_credential_id(1);  // The caller's.
  EXPECT_EQ(Call(kRevokeCredential, request).status().code(), StatusCode::kInvalidArgument);
}

TEST_F(AdminTest, ChunkserverCredentialSpeaksOnlyForItsNode) {
  StartCluster(3, 3);
  proto::HeartbeatRequest request;
  request.set_node_id(ComputeNodeId("node0").value);
  TestCaller& other = ConnectAs({.role = Role::kChunkserver, .name = "node1", .credential_id = 9});
  EXPECT_EQ(Call(kHeartbeat, request, &other).status().code(), StatusCode::kPermissionDenied);
}

TEST_F(AdminTest, CopyOfARunningDirectoryIsRefused) {
  StartWithVolume(3, 3, 3);
  TestNode& copy = AddNode("copy", "rack0");
  copy.machine->GetDrive().RestoreSnapshot(nodes_[0].machine->GetDrive().TakeSnapshot());
  StartNode(copy);
  simulation_.RunFor(5s);
  EXPECT_THAT(copy.fatal_error.message(), HasSubstr("belongs to node node0"));
  copy.machine->CrashProcesses();
  copy.name = "node0";
  StartNode(copy);
  simulation_.RunFor(5s);
  EXPECT_THAT(copy.fatal_error.message(), HasSubstr("already running at node0:1"));
  EXPECT_THAT(ListEpochs(), testing::Each(1));
}

TEST_F(AdminTest, DirectoryMovedToAnotherMachineWaitsForTheOldLeases) {
  StartWithVolume(3, 3);
  TestNode& original = GetPrimary();
  Isolate(original.name, /*from_controllers=*/true, /*from_nodes=*/false);
  TestNode& moved = AddNode("moved", original.rack);
  moved.name = original.name;
  moved.machine->GetDrive().RestoreSnapshot(original.machine->GetDrive().TakeSnapshot());
  StartNode(moved);
  simulation_.RunFor(8s);
  EXPECT_EQ(DescribeFirstChunk().epoch(), 1);
  simulation_.RunFor(5s);
  EXPECT_EQ(DescribeNode(original.name).address(), "moved:1");
  simulation_.GetNetwork().HealAllPartitions();
  simulation_.RunFor(5s);
  EXPECT_EQ(original.fatal_error.code(), StatusCode::kFenced);
  EXPECT_TRUE(EachChunkContains("old"));
}

TEST_F(AdminTest, DirectoryOfAnotherClusterIsRefused) {
  StartCluster(3, 3);
  for (TestNode& node : nodes_) node.machine->LosePower();
  LoseEtcd();
  StartNode(AddNode("other", "rack0"));
  simulation_.RunFor(10s);
  StartNode(nodes_[0]);
  simulation_.RunFor(5s);
  EXPECT_THAT(nodes_[0].fatal_error.message(), HasSubstr("belongs to cluster"));
}

TEST_F(AdminTest, PollOfASecondRemovalDoesNotUndoACancellation) {
  StartWithVolume(4, 4);
  proto::RemoveNodeRequest removal;
  removal.set_name(GetBackup().name);
  for (TestNode& node : nodes_) node.machine->LosePower();  // So that the removal cannot finish.
  for (const uint64_t token : {1, 2}) {
    removal.set_request_token(token);
    ASSERT_TRUE(Call(kRemoveNode, removal).ok());
  }
  proto::DrainNodeRequest cancellation;
  cancellation.set_name(removal.name());
  cancellation.set_cancel(true);
  ASSERT_TRUE(Call(kDrainNode, cancellation).ok());
  removal.set_is_poll(true);
  EXPECT_EQ(Call(kRemoveNode, removal).status().code(), StatusCode::kCancelled);
}

}  // namespace
}  // namespace cleat
