// Processes of another cluster, and metadata of another history.

#include <gmock/gmock.h>

#include "controller/metadata/metadata_keys.h"
#include "rpc/client_messages.h"
#include "rpc/heartbeat_methods.h"
#include "rpc/routing_methods.h"
#include "unit/control/restore_fixture.h"

namespace cleat {
namespace {

using testing::HasSubstr;

class ClusterIdentityTest : public RestoreTest {
 protected:
  proto::VolumeRoutes OpenReaderRoutes() {
    proto::OpenVolumeRequest request;
    request.set_name("v");
    return *Call(kOpenVolume, request);
  }

  // Each call stores one transaction.
  void ChangeLimit(const std::string& name, int change_count) {
    for (int index = 0; index < change_count; ++index) {
      proto::LimitVolumeRequest request;
      request.set_name(name);
      request.set_iops_limit(100'000 + index);
      ASSERT_TRUE(Call(kLimitVolume, request).ok());
    }
  }

  // The controller at `index` then leads a cluster of its own.
  void MoveControllerToEmptyEtcd(size_t index) {
    controllers_[index].machine->CrashProcesses();
    etcds_.emplace_back(simulation_);
    StartController(index);
    simulation_.RunFor(10s);
  }

  // The first controller then leads another cluster, which also has a volume "v".
  void StartOtherCluster() {
    MoveControllerToEmptyEtcd(0);
    const auto all_addresses = std::exchange(controller_addresses_, {controller_addresses_[0]});
    for (int index = 0; index < 3; ++index) {
      StartNode(AddNode(fmt::format("other{}", index), fmt::format("rack{}", index)));
    }
    simulation_.RunFor(5s);
    proto::CreateVolumeRequest request;
    request.set_name("v");
    request.set_size_bytes(kChunkBytes);
    ASSERT_TRUE(
        Call(kCreateVolume, request, &ConnectAs({.role = Role::kAdministrator, .credential_id = 8}))
            .ok());
    controller_addresses_ = all_addresses;
  }

  Client& StartNewClient(uint64_t cluster_id = 0) {
    SimulatedProcess& process =
        simulation_.AddMachine("new-client")
            .StartProcess({.identity = {.role = Role::kAdministrator, .credential_id = 9}});
    return process.Emplace<Client>(process.GetRuntime(), controller_addresses_, "new-client",
                                   cluster_id);
  }

  Status TryOpenWriter(Client& client, const std::string& name = "v") {
    return simulation_.RunUntilDone(client.OpenVolume(name, AccessMode::kWriter, 10s)).status();
  }

  void RestartNodes() {
    for (TestNode& node : nodes_) {
      node.machine->LosePower();
      StartNode(node);
    }
  }
};

TEST_F(ClusterIdentityTest, CredentialOfAnEarlierInstallationOpensNoVolume) {
  StartWithVolume(3, 3);
  TestCaller& stale = ConnectAs({.role = Role::kWriter, .volume = volume_->GetId()});
  volume_.reset();
  for (TestNode& node : nodes_) node.machine->LosePower();
  LoseEtcd();
  for (int index = 0; index < 3; ++index) {
    StartNode(AddNode(fmt::format("next{}", index), fmt::format("rack{}", index)));
  }
  simulation_.RunFor(5s);
  ASSERT_TRUE(CreateVolume("v", 1).ok());
  proto::OpenVolumeRequest request;
  request.set_name("v");
  request.set_as_writer(true);
  EXPECT_EQ(Call(kOpenVolume, request, &stale).status().code(), StatusCode::kPermissionDenied);
}

// Two clusters of an earlier release have equal volume IDs.
TEST_F(ClusterIdentityTest, RequestsForAnotherClusterAreRefused) {
  StartWithVolume(3, 3);
  const proto::VolumeRoutes routes = OpenReaderRoutes();
  ASSERT_NE(routes.cluster_id(), 0);
  SimulatedProcess& process = simulation_.AddMachine("other").StartProcess(
      {.identity = {.role = Role::kAdministrator, .credential_id = 9}});
  Rpc& rpc = process.Emplace<Rpc>(process.GetRuntime());
  const auto read_first_byte = [&](uint64_t cluster_id) {
    const Endpoint primary{routes.servers(0).address(), GetShardThreadIndex(0), cluster_id};
    const auto channel = process.GetRuntime().network.Connect(primary, Role::kChunkserver);
    const ReadRequest request{{volume_->GetId(), 0}, {0, 1}};
    return simulation_.RunUntilDone(rpc.Call(channel, kRead, {request}, 5s)).status();
  };
  EXPECT_TRUE(read_first_byte(routes.cluster_id()).ok());
  EXPECT_THAT(read_first_byte(routes.cluster_id() + 2).message(), HasSubstr("belongs to cluster"));

  proto::GetRoutesRequest request;
  request.set_volume_id(routes.volume_id());
  request.set_cluster_id(routes.cluster_id() + 2);
  EXPECT_THAT(Call(kGetRoutes, request).status().message(), HasSubstr("belongs to cluster"));
  proto::OpenVolumeRequest open;
  open.set_name("v");
  open.set_cluster_id(routes.cluster_id() + 2);
  EXPECT_THAT(Call(kOpenVolume, open).status().message(), HasSubstr("belongs to cluster"));
}

TEST_F(ClusterIdentityTest, ReusedWriterEpochLosesNoWrite) {
  StartWithVolume(3, 3);
  const proto::RestoreRequest backup = BackUp();
  OpenWriter();
  ASSERT_TRUE(WriteToEachChunk("one").ok());
  const std::unique_ptr<Volume> first_writer = std::move(volume_);

  // Only the volume's record goes back, so no version shows the rollback.
  const auto record = std::ranges::find(backup.entries(), MakeVolumeKey(first_writer->GetId()),
                                        &proto::MetadataEntry::key);
  MetadataStore& store = etcds_.back().Connect(simulation_.AddMachine("etcdctl").StartProcess());
  ASSERT_TRUE(CreateVolume("other", 1).ok());
  for (TestController& controller : controllers_) controller.machine->CrashProcesses();
  ASSERT_TRUE(
      simulation_.RunUntilDone(store.Commit({.puts = {{record->key(), record->value()}}})).ok());
  StartControllers();

  OpenWriter();
  ASSERT_TRUE(WriteToEachChunk("two").ok());
  EXPECT_TRUE(EachChunkContains("two"));
  EXPECT_EQ(
      simulation_.RunUntilDone(first_writer->Write(0, Buffer::CopyFrom("bad"), 30s, {})).code(),
      StatusCode::kFenced);
}

// The parameter is the number of lost transactions.
class EtcdRollbackTest : public ClusterIdentityTest, public testing::WithParamInterface<int> {
 protected:
  // Returns the contents of etcd from before changes that every node has seen.
  RevisionStore TakeOutdatedSnapshot() {
    StartWithVolume(3, 3);
    EXPECT_TRUE(CreateVolume("other", 1).ok());
    simulation_.RunFor(5s);
    RevisionStore snapshot = etcds_.back().GetContents();
    ChangeLimit("v", GetParam());
    simulation_.RunFor(3s);
    return snapshot;
  }

  void ExpectFrozenMetadata() {
    simulation_.RunFor(15s);
    EXPECT_THAT(GetStatusText(), HasSubstr("the metadata is older"));
  }
};

TEST_P(EtcdRollbackTest, IsDetectedAfterALongOutage) {
  const RevisionStore snapshot = TakeOutdatedSnapshot();
  etcds_.back().SetAvailable(false);
  simulation_.RunFor(15s);
  etcds_.back().ReplaceContents(snapshot);
  etcds_.back().SetAvailable(true);
  ExpectFrozenMetadata();
}

TEST_P(EtcdRollbackTest, IsDetectedAfterEveryProcessHasRestarted) {
  const RevisionStore snapshot = TakeOutdatedSnapshot();
  for (TestController& controller : controllers_) controller.machine->CrashProcesses();
  etcds_.back().ReplaceContents(snapshot);
  RestartNodes();
  StartControllers();
  ExpectFrozenMetadata();
}

TEST_P(EtcdRollbackTest, IsNotHiddenByTheNextTransaction) {
  const RevisionStore snapshot = TakeOutdatedSnapshot();
  etcds_.back().ReplaceContents(snapshot);
  proto::LimitVolumeRequest request;
  request.set_name("other");
  request.set_iops_limit(5000);
  std::ignore = Call(kLimitVolume, request);
  ExpectFrozenMetadata();
}

INSTANTIATE_TEST_SUITE_P(LostTransactions, EtcdRollbackTest, testing::Values(1, 2, 20));

TEST_F(ClusterIdentityTest, DiskFromACopyOfTheClusterIsRefusedAndFreezesNothing) {
  StartWithVolume(3, 3);
  proto::RegisterRequest request;
  request.set_supports_snapshots(true);
  request.set_rack("rack0");
  request.set_address("copy:1");
  request.add_positions(0);
  proto::DiskIdentity& identity = *request.mutable_identity();
  identity.set_cluster_id(OpenReaderRoutes().cluster_id());
  identity.set_disk_id(77);
  identity.set_boot_count(1);
  identity.set_shard_count(1);
  for (const char* name : {"node0", "added"}) {
    identity.set_node_name(name);
    TestCaller& caller = ConnectAs({.role = Role::kChunkserver, .name = name});
    request.set_known_version(uint64_t{1} << 50);
    EXPECT_THAT(Call(kRegister, request, &caller).status().message(), HasSubstr("from a copy"));
    request.set_known_version(UINT64_MAX);
    EXPECT_THAT(Call(kRegister, request, &caller).status().message(), HasSubstr("out of range"));
  }
  EXPECT_TRUE(CreateVolume("other", 1).ok());
}

TEST_F(ClusterIdentityTest, OneMalformedHeartbeatFreezesNothing) {
  StartWithVolume(3, 3);
  TestCaller& caller = ConnectAs({.role = Role::kChunkserver, .name = "node0"});
  proto::HeartbeatRequest request;
  request.set_node_id(ComputeNodeId("node0").value);
  request.set_known_version(uint64_t{1} << 50);
  EXPECT_EQ(Call(kHeartbeat, request, &caller).status().code(), StatusCode::kInvalidArgument);
  request.set_cluster_id(OpenReaderRoutes().cluster_id());
  EXPECT_EQ(Call(kHeartbeat, request, &caller).status().code(), StatusCode::kConflict);
  EXPECT_TRUE(CreateVolume("other", 1).ok());
}

TEST_F(ClusterIdentityTest, RollbackToBeforeTheNodesJoinedIsDetected) {
  StartControllers();
  simulation_.RunFor(5s);
  const RevisionStore snapshot = etcds_.back().GetContents();
  StartNode(AddNode("node0", "rack0"));
  simulation_.RunFor(5s);
  etcds_.back().ReplaceContents(snapshot);
  simulation_.RunFor(30s);
  EXPECT_THAT(GetStatusText(), HasSubstr("the metadata is older"));
}

TEST_F(ClusterIdentityTest, RestoreUnderAWrongClockIsRefused) {
  options_.get_wall_time = [] { return std::chrono::system_clock::time_point(1'700'000'000s); };
  StartWithVolume(3, 3);
  const proto::RestoreRequest backup = BackUp();
  LoseEtcd();
  EXPECT_THAT(Restore(backup).message(), HasSubstr("correct the wrong clock"));
}

TEST_F(ClusterIdentityTest, ControllerOfAnotherClusterIsPassedOver) {
  StartWithVolume(3, 3);
  MoveControllerToEmptyEtcd(0);
  RestartNodes();
  simulation_.RunFor(30s);
  for (const TestNode& node : nodes_) EXPECT_TRUE(node.fatal_error.ok()) << node.name;
  SimulatedProcess& process =
      simulation_.AddMachine("new-client")
          .StartProcess({.identity = {.role = Role::kAdministrator, .credential_id = 9}});
  volume_.reset();
  client_ = &process.Emplace<Client>(process.GetRuntime(), controller_addresses_);
  OpenWriter();
  ASSERT_NE(volume_, nullptr);
  EXPECT_TRUE(EachChunkContains("old"));
}

TEST_F(ClusterIdentityTest, TieBetweenClustersWithVolumesOpensNeither) {
  StartWithVolume(3, 3);
  controllers_[2].machine->CrashProcesses();
  StartOtherCluster();
  EXPECT_THAT(TryOpenWriter(StartNewClient()).message(),
              HasSubstr("but another controller serves cluster"));
}

TEST_F(ClusterIdentityTest, ClientKeepsTheClusterOfTheMajorityWhileOnlyAnotherAnswers) {
  StartWithVolume(3, 3);
  StartOtherCluster();
  Client& client = StartNewClient();
  ASSERT_EQ(TryOpenWriter(client, "missing").code(), StatusCode::kNotFound);
  for (const size_t index : {1, 2}) controllers_[index].process->Pause();
  simulation_.RunFor(15s);
  EXPECT_THAT(TryOpenWriter(client).message(), HasSubstr("it serves cluster"));
  for (const size_t index : {1, 2}) controllers_[index].process->Resume();
  simulation_.RunFor(30s);
  EXPECT_TRUE(TryOpenWriter(client).ok());
}

TEST_F(ClusterIdentityTest, PinnedClientNeedsOneControllerAndKeepsItsCluster) {
  StartWithVolume(3, 3);
  const uint64_t cluster_id = OpenReaderRoutes().cluster_id();
  for (const size_t index : {1, 2}) controllers_[index].machine->CrashProcesses();
  simulation_.RunFor(30s);
  Client& client = StartNewClient(cluster_id);
  ASSERT_TRUE(TryOpenWriter(client).ok());
  StartOtherCluster();
  EXPECT_THAT(TryOpenWriter(client).message(), HasSubstr("it serves cluster"));
}

TEST_F(ClusterIdentityTest, NewPinnedClientRefusesTheOnlyAnsweringCluster) {
  StartWithVolume(3, 3);
  const uint64_t cluster_id = OpenReaderRoutes().cluster_id();
  StartOtherCluster();
  controller_addresses_.resize(1);
  EXPECT_THAT(TryOpenWriter(StartNewClient(cluster_id)).message(),
              HasSubstr("but this process uses cluster"));
}

TEST_F(ClusterIdentityTest, NewUnpinnedClientRefusesTheClusterOfAMinority) {
  StartWithVolume(3, 3);
  StartOtherCluster();
  for (const size_t index : {1, 2}) controllers_[index].machine->CrashProcesses();
  EXPECT_THAT(TryOpenWriter(StartNewClient()).message(), HasSubstr("only 1 of 3 controllers"));
}

TEST_F(ClusterIdentityTest, CopyOfARunningNodeIsRefusedBeforeAnyWrite) {
  StartWithVolume(3, 3);
  TestNode& copy = AddNode("copy", nodes_[0].rack);
  copy.name = nodes_[0].name;
  SimulatedDrive& drive = copy.machine->GetDrive();
  drive.RestoreCopy(nodes_[0].machine->GetDrive().TakeSnapshot());
  int write_count = 0;
  drive.SetFilter([&](const DiskOperation& operation) {
    write_count += operation.type == DiskOperationType::kWrite ? 1 : 0;
    return false;
  });
  StartNode(copy);
  simulation_.RunFor(10s);
  drive.SetFilter(nullptr);
  EXPECT_THAT(copy.fatal_error.message(), HasSubstr("already running"));
  EXPECT_EQ(write_count, 0);
}

TEST_F(ClusterIdentityTest, NewDiskDoesNotJoinAControllerOfAnotherCluster) {
  StartWithVolume(3, 3);
  MoveControllerToEmptyEtcd(0);
  StartNode(AddNode("added", "rack0"));
  simulation_.RunFor(10s);
  controllers_[0].machine->CrashProcesses();
  EXPECT_EQ(GetClusterStatus().live_node_count(), 4);
}

TEST_F(ClusterIdentityTest, RunningNodesLeaveAControllerOfAnotherCluster) {
  StartWithVolume(3, 3);
  // The nodes try the controller after the leader first.
  const auto leader_index = static_cast<size_t>(&GetLeader() - controllers_.data());
  MoveControllerToEmptyEtcd((leader_index + 1) % controllers_.size());
  controllers_[leader_index].machine->CrashProcesses();
  simulation_.RunFor(30s);
  EXPECT_TRUE(WriteToEachChunk("new").ok());
}

TEST_F(ClusterIdentityTest, NewDiskThatJoinedAnEmptyEtcdRejoinsAfterTheRestore) {
  StartWithVolume(3, 3);
  const proto::RestoreRequest backup = BackUp();
  TestNode& node = nodes_[0];
  node.machine->LosePower();
  node.machine = &simulation_.AddMachine("replacement");
  LoseEtcd();
  StartNode(node);
  simulation_.RunFor(5s);
  EXPECT_FALSE(GetClusterStatus().healthy());
  ASSERT_TRUE(Restore(backup).ok());
  ASSERT_TRUE(WaitUntil([&] { return !node.fatal_error.ok(); }));
  node.machine->CrashProcesses();
  StartNode(node);
  ASSERT_TRUE(WaitUntil([&] { return GetStatusText().find("replace-disk") != std::string::npos; }));
  ASSERT_TRUE(simulation_.RunUntilDone(StartReplaceDiskCall(node.name)).ok());
  EXPECT_TRUE(WaitUntilHealthy());
  OpenWriter();
  EXPECT_TRUE(EachChunkContains("old"));
}

TEST_F(ClusterIdentityTest, MalformedHeartbeatOfANodeThatIsDownFreezesNothing) {
  StartWithVolume(4, 4);
  nodes_[0].machine->LosePower();
  simulation_.RunFor(20s);
  TestCaller& caller = ConnectAs({.role = Role::kChunkserver, .name = "node0"});
  proto::HeartbeatRequest request;
  request.set_node_id(ComputeNodeId("node0").value);
  request.set_known_version(uint64_t{1} << 50);
  request.set_cluster_id(OpenReaderRoutes().cluster_id());
  EXPECT_EQ(Call(kHeartbeat, request, &caller).status().code(), StatusCode::kNotFound);
  EXPECT_TRUE(CreateVolume("other", 1).ok());
}

class ClonedDiskTest : public ClusterIdentityTest {
 protected:
  // Starts node0 on a disk that has seen `version` in a copy of the cluster.
  void ExpectCloneIsRefused(uint64_t version) {
    proto::NodeRecord record;
    const proto::RestoreRequest backup = BackUp();
    ASSERT_TRUE(record.ParseFromString(std::ranges::find(backup.entries(),
                                                         MakeNodeKey(ComputeNodeId("node0")),
                                                         &proto::MetadataEntry::key)
                                           ->value()));
    proto::RegisterRequest request;
    request.set_supports_snapshots(true);
    request.set_rack(record.rack());
    request.set_address(record.address());
    request.add_positions(0);
    request.set_known_version(version);
    proto::DiskIdentity& identity = *request.mutable_identity();
    identity.set_node_name("node0");
    identity.set_cluster_id(OpenReaderRoutes().cluster_id());
    identity.set_disk_id(record.disk_id());
    identity.set_boot_count(record.boot_count() + 2);
    identity.set_shard_count(1);
    TestCaller& caller = ConnectAs({.role = Role::kChunkserver, .name = "node0"});
    EXPECT_THAT(Call(kRegister, request, &caller).status().message(), HasSubstr("from a copy"));
    EXPECT_TRUE(WriteToEachChunk("new").ok());
  }
};

TEST_F(ClonedDiskTest, IsRefusedByTheLeaderThatHasHeardTheOriginal) {
  StartWithVolume(3, 3);
  nodes_[0].machine->LosePower();
  simulation_.RunFor(20s);
  ExpectCloneIsRefused(uint64_t{1} << 20);
}

TEST_F(ClonedDiskTest, IsRefusedByAnyLeaderAfterARehearsedRestore) {
  StartWithVolume(3, 3);
  nodes_[0].machine->LosePower();
  GetLeader().machine->CrashProcesses();
  simulation_.RunFor(20s);
  ExpectCloneIsRefused(uint64_t{1} << 50);
}

TEST_F(ClusterIdentityTest, NodeWaitsForTheRestoreAfterANewDiskHasJoinedTheEmptyEtcd) {
  has_controller_disks_ = true;
  StartWithVolume(3, 3);
  const proto::RestoreRequest backup = BackUp();
  simulation_.RunFor(2s);
  for (TestNode& node : nodes_) node.machine->LosePower();
  LoseEtcd();
  StartNode(AddNode("other", "rack0"));
  simulation_.RunFor(10s);
  for (const size_t index : {0, 1, 2}) StartNode(nodes_[index]);
  simulation_.RunFor(20s);
  ASSERT_TRUE(nodes_[0].fatal_error.ok());
  ASSERT_TRUE(Restore(backup).ok());
  OpenWriter();
  EXPECT_TRUE(EachChunkContains("old"));
}

}  // namespace
}  // namespace cleat
