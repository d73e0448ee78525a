// Revocations that a restored backup lacks.

#include <gmock/gmock.h>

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

}  // namespace
}  // namespace cleat
