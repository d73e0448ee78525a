// The client with servers whose certificates are revoked or rejected.

#include <gmock/gmock.h>

#include "rpc/revocation_exchange.h"
#include "unit/client/fake_cluster.h"

namespace cleat {
namespace {

class ServerCredentialTest : public FakeClusterTest {
 protected:
  ServerCredentialTest() {
    on_write = [](const ReceivedWrite& write) { write.Answer({}); };
  }

  // Controller 0, which answers as the leader, does not list the ID.
  void RevokeAtStandbys(uint64_t credential_id) {
    for (const size_t index : {1, 2})
      controller_rpcs[index]->AddRevocations(std::array{credential_id});
  }

  // Replaces a server by one whose handshake the client rejects.
  void ReplaceByRejectedServer(SimulatedProcess& server, const std::string& name) {
    server.Crash();
    simulation.AddMachine(name + "-rejected")
        .StartProcess(
            {.address = name + ":1", .thread_count = 2, .identity = {.role = Role::kReader}});
  }

  void RejectAllControllers() {
    for (size_t index = 0; index < controllers.size(); ++index) {
      ReplaceByRejectedServer(*controllers[index], fmt::format("controller{}", index));
    }
  }

  Status TryToOpen() {
    return simulation.RunUntilDone(client->OpenVolume("volume", AccessMode::kReader, 3s)).status();
  }
};

TEST_F(ServerCredentialTest, OpenDoesNotTrustRevokedLeader) {
  RevokeAtStandbys(kFirstControllerCredentialId);
  EXPECT_THAT(std::string(TryToOpen().message()),
              testing::HasSubstr("000000000000000a is revoked"));
}

TEST_F(ServerCredentialTest, IdleVolumeLearnsThatItsPrimaryIsRevoked) {
  OpenVolume();
  RevokeAtStandbys(kFirstServerCredentialId);
  simulation.RunFor(kRevocationPollInterval + 100ms);
  Task<Status> write = Write({0, 10});
  simulation.RunFor(3s);
  EXPECT_FALSE(write.IsDone());
  ChangePrimary(1);
  EXPECT_TRUE(simulation.RunUntilDone(write).ok());
}

TEST_F(ServerCredentialTest, RejectedControllerDoesNotHideTheLeader) {
  ReplaceByRejectedServer(*controllers[0], "controller0");
  leader_index = 2;
  EXPECT_TRUE(TryToOpen().ok());
}

TEST_F(ServerCredentialTest, OpenFailsAtOnceIfEveryControllerIsRejected) {
  RejectAllControllers();
  const Status status = TryToOpen();
  EXPECT_EQ(status.code(), StatusCode::kPermissionDenied);
  EXPECT_THAT(std::string(status.message()),
              testing::HasSubstr("controller2:1: the server has another role"));
  EXPECT_LT(simulation.GetTime(), 1s);
}

TEST_F(ServerCredentialTest, OpenVolumeWaitsWhileEveryServerIsRejected) {
  OpenVolume();
  RejectAllControllers();
  ReplaceByRejectedServer(*servers[0], "server0");
  for (const uint64_t offset : {uint64_t{0}, size_bytes}) {  // The second needs a controller.
    const Status status = simulation.RunUntilDone(volume->Read({offset, 10}, 20s)).status();
    EXPECT_EQ(status.code(), StatusCode::kTimeout);
    EXPECT_THAT(std::string(status.message()), testing::HasSubstr("the server has another role"));
  }
}

}  // namespace
}  // namespace cleat
