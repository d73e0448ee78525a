// Revocations that a restored backup lacks.

#include <gmock/gmock.h>

#include "rpc/heartbeat_methods.h"
#include "rpc/revocation_exchange.h"
#include "rpc/routing_methods.h"
#include "unit/control/restore_fixture.h"

namespace cleat {
namespace {

// The backup lacks the revocation of `caller_`'s credential.
class RevocationRestoreTest : public RestoreTest {
 protected:
  static constexpr uint64_t kRevokedId = 77;

  void SetUp() override {
    StartWithVolume(3, 3);
    backup_ = BackUp();
    proto::RevokeCredentialRequest request;
    request.set_credential_id(kRevokedId);
    ASSERT_TRUE(Call(kRevokeCredential, request).ok());
    simulation_.RunFor(2s);
  }

  void StopNodes() {
    for (TestNode& node : nodes_) node.machine->LosePower();
  }

  void ExpectRevoked() {
    EXPECT_EQ(Call(kListVolumes, {}, &caller_).status().code(), StatusCode::kPermissionDenied);
    EXPECT_THAT(Call(kListRevokedCredentials, {})->credential_ids(),
                testing::ElementsAre(kRevokedId));
  }

  proto::RestoreRequest backup_;
  TestCaller& caller_ = ConnectAs({.role = Role::kAdministrator, .credential_id = kRevokedId});
};

TEST_F(RevocationRestoreTest, RunningChunkserversSupplyItBeforeTheRestore) {
  LoseEtcd();
  simulation_.RunFor(3s);
  EXPECT_EQ(Call(kListVolumes, {}, &caller_).status().code(), StatusCode::kPermissionDenied);
  StopNodes();
  ASSERT_TRUE(Restore(backup_).ok());
  ExpectRevoked();
}

TEST_F(RevocationRestoreTest, StandbySuppliesIt) {
  StopNodes();
  GetLeader().machine->CrashProcesses();
  etcds_.back().ReplaceContents({});
  simulation_.RunFor(10s);
  ASSERT_TRUE(Restore(backup_).ok());
  ExpectRevoked();
}

TEST_F(RevocationRestoreTest, OneDiskSuppliesItAfterEveryProcessRestarted) {
  StopNodes();
  LoseEtcd();
  ASSERT_TRUE(Restore(backup_).ok());
  StartNode(nodes_[0]);
  simulation_.RunFor(3s);
  StopNodes();
  for (TestController& controller : controllers_) controller.machine->CrashProcesses();
  StartControllers();
  ExpectRevoked();
}

TEST_F(RevocationRestoreTest, ConnectionOfARevokedCredentialEndsAfterTheRefusal) {
  bool is_disconnected = false;
  caller_.rpc.SetDisconnectHandler([&](Channel&) { is_disconnected = true; });
  ExpectRevoked();
  simulation_.RunFor(1s);
  EXPECT_TRUE(is_disconnected);
  caller_.rpc.SetDisconnectHandler([](Channel&) {});
}

TEST_F(RestoreTest, RevocationOnOnlyTheLastChunkserverToStartIsKept) {
  StartWithVolume(3, 3);
  const proto::RestoreRequest backup = BackUp();
  for (const size_t index : {0, 1}) nodes_[index].machine->LosePower();
  proto::RevokeCredentialRequest request;
  request.set_credential_id(77);
  ASSERT_TRUE(Call(kRevokeCredential, request).ok());
  simulation_.RunFor(3s);
  nodes_[2].machine->LosePower();
  LoseEtcd();
  ASSERT_TRUE(Restore(backup).ok());
  for (TestNode& node : nodes_) {
    StartNode(node);
    simulation_.RunFor(5s);
  }
  EXPECT_THAT(Call(kListRevokedCredentials, {})->credential_ids(), testing::ElementsAre(77));
}

// `etcdctl snapshot restore` loses a revocation, and every controller restarts.
class RevocationRollbackTest : public RestoreTest {
 protected:
  void RevokeAndRollBack() {
    const RevisionStore contents = etcds_.back().GetContents();
    proto::RevokeCredentialRequest request;
    request.set_credential_id(77);
    ASSERT_TRUE(Call(kRevokeCredential, request).ok());
    simulation_.RunFor(3s);
    for (TestController& controller : controllers_) controller.machine->CrashProcesses();
    for (TestNode& node : nodes_) node.machine->LosePower();
    etcds_.back().ReplaceContents(contents);
    StartControllers();
  }
};

TEST_F(RevocationRollbackTest, ChunkserversSupplyItAfterTheRestore) {
  StartWithVolume(3, 3);
  proto::RestoreRequest backup = BackUp();
  RevokeAndRollBack();
  for (TestNode& node : nodes_) StartNode(node);
  ASSERT_TRUE(
      WaitUntil([&] { return GetStatusText().find("metadata restore") != std::string::npos; }));
  backup.set_overwrite(true);
  ASSERT_TRUE(Restore(backup).ok());
  ASSERT_TRUE(WaitUntilHealthy());
  EXPECT_THAT(Call(kListRevokedCredentials, {})->credential_ids(), testing::ElementsAre(77));
}

// K36, which tests/simulation/open_bugs.txt runs as an expected failure.
TEST_F(RevocationRollbackTest, DISABLED_MinorityOfLateChunkserversSuppliesIt) {
  StartWithVolume(5, 5);
  for (const size_t index : {0, 1, 2}) nodes_[index].machine->LosePower();
  RevokeAndRollBack();
  for (TestNode& node : nodes_) {
    StartNode(node);
    simulation_.RunFor(10s);
  }
  EXPECT_THAT(Call(kListRevokedCredentials, {})->credential_ids(), testing::ElementsAre(77))
      << "the revocation was forgotten";
}

// Chunkserver credentials report a revocation that the metadata lacks.
class ReportedRevocationTest : public RestoreTest {
 protected:
  static constexpr uint64_t kReportedId = 77;

  uint64_t GetClusterId() {
    proto::OpenVolumeRequest request;
    request.set_name("v");
    return Call(kOpenVolume, request)->cluster_id();
  }

  void ReportRevocation(const std::string& name, uint64_t cluster_id) {
    TestCaller& caller = ConnectAs({.role = Role::kChunkserver, .name = name, .credential_id = 9});
    ServeRevocations(caller.rpc, kGetNodeRevocations);
    caller.rpc.AddRevocations(std::array{kReportedId});
    proto::HeartbeatRequest request;
    request.set_cluster_id(cluster_id);
    request.set_revocation_digest(caller.rpc.GetRevocations().GetDigest());
    std::ignore = Call(kHeartbeat, request, &caller);
    simulation_.RunFor(3s);
  }

  int CountRevocations() { return Call(kListRevokedCredentials, {})->credential_ids_size(); }
};

TEST_F(ReportedRevocationTest, IsIgnoredUnlessTheMetadataWasLost) {
  StartWithVolume(3, 3);
  const uint64_t cluster_id = GetClusterId();
  for (const char* name : {"foreign0", "foreign1"}) ReportRevocation(name, cluster_id + 2);
  for (const char* name : {"node0", "node0", "node1", "node2"}) ReportRevocation(name, cluster_id);
  EXPECT_EQ(CountRevocations(), 0);
}

TEST_F(ReportedRevocationTest, OneChunkserverDoesNotSufficeOnceARestoreIsComplete) {
  StartWithVolume(3, 3);
  const proto::RestoreRequest backup = BackUp();
  LoseEtcd();
  ASSERT_TRUE(Restore(backup).ok());
  ASSERT_TRUE(WaitUntilHealthy());
  const uint64_t cluster_id = GetClusterId();
  for (TestNode& node : nodes_) node.machine->LosePower();
  GetLeader().machine->CrashProcesses();
  ReportRevocation("node0", cluster_id);
  EXPECT_EQ(CountRevocations(), 0);
}

}  // namespace
}  // namespace cleat
