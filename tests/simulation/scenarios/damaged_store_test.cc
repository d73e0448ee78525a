// A node that starts on a damaged store, beside an earlier registration or a restore.

#include "rpc/heartbeat_methods.h"
#include "simulation/harness/message_decoding.h"
#include "simulation/scenarios/scenario_test.h"
#include "store/store_files.h"

namespace cleat {
namespace {

class DamagedStoreTest : public ScenarioTest {
 protected:
  void SetUp() override { StartCluster({}, /*cell_count=*/1); }

  void RestartOnDamagedStore(Node& node) {
    node.machine.LosePower();
    node.machine.GetDrive().FindFile(GetLogFileName(0))->Truncate(0);
    cluster->StartNode(node);
  }
};

// K361
TEST_F(DamagedStoreTest, RegistrationOfDeadProcessDoesNotExcludeItsSuccessor) {
  Node& node = *FindBackups()[0];
  cluster->KillChunkserver(node);
  simulation.RunFor(2s);
  // The leader holds the first registration until its queries have timed out.
  bool has_dropped_query = false;
  cluster->SetMessageFilter([&](const NetworkPort&, const NetworkPort&, const Message& sent) {
    if (!MatchMessage(sent, kGetPeerPositions)) return FilterAction::kDeliver;
    has_dropped_query = true;
    return FilterAction::kDrop;
  });
  cluster->StartNode(node);
  EXPECT_TRUE(cluster->RunUntil([&] { return has_dropped_query; }, 5s));

  bool is_reset = false;
  cluster->SetMessageFilter([&](const NetworkPort&, const NetworkPort&, const Message& sent) {
    const auto response = MatchResponse(sent, kRegister);
    is_reset |= response && response->body.reset_boot_count() != 0;
    return FilterAction::kDeliver;
  });
  RestartOnDamagedStore(node);
  EXPECT_TRUE(cluster->RunUntil([&] { return is_reset; }, 5s));
  cluster->SetMessageFilter(nullptr);
  node.process->Pause();
  simulation.RunFor(2s);
  node.process->Resume();
  ASSERT_TRUE(cluster->RunUntil([&] { return node.is_ready; }, 30s));
  WaitUntilHealthy();
  CheckContents();
}

// K361.
TEST_F(DamagedStoreTest, RegistrationThatArrivesAfterTheResetDoesNotExcludeTheNode) {
  Node& node = *FindBackups()[0];
  cluster->KillChunkserver(node);
  simulation.RunFor(2s);
  cluster->SetMessageFilter([](const NetworkPort&, const NetworkPort&, const Message& sent) {
    return MatchMessage(sent, kRegister) ? FilterAction::kHold : FilterAction::kDeliver;
  });
  cluster->StartNode(node);
  SimulatedNetwork& network = simulation.GetNetwork();
  EXPECT_TRUE(cluster->RunUntil([&] { return network.GetHeldMessageCount() > 0; }, 5s));

  bool is_reset = false;
  cluster->SetMessageFilter([&](const NetworkPort&, const NetworkPort&, const Message& sent) {
    const auto response = MatchResponse(sent, kRegister);
    is_reset |= response && response->body.reset_boot_count() != 0;
    return FilterAction::kDeliver;
  });
  RestartOnDamagedStore(node);
  EXPECT_TRUE(cluster->RunUntil([&] { return is_reset; }, 10s));
  cluster->SetMessageFilter(nullptr);
  node.process->Pause();
  simulation.RunFor(10ms);
  network.ReleaseHeldMessages();
  simulation.RunFor(5s);
  node.process->Resume();
  EXPECT_TRUE(cluster->RunUntil([&] { return node.is_ready; }, 30s)) << "the node was not admitted";
}

// K362
TEST_F(DamagedStoreTest, ForcedRecoveryNamesNodeThatWasDamagedAfterItsReport) {
  const std::vector<Node*> members = FindMembers();
  ASSERT_TRUE(IsOk(cluster->RunTask(OpenClient(AccessMode::kWriter).Write({0, 1}))));
  const auto backup = *cluster->RunTask(GetAdministrator().Call(kBackUpMetadata, {}));
  for (Node* lost : {members[0], members[2]}) lost->machine.LosePower();
  ASSERT_TRUE(IsOk(cluster->RunTask(GetAdministrator().RestoreMetadata(backup, 1))));
  simulation.RunFor(5s);
  RestartOnDamagedStore(*members[1]);
  simulation.RunFor(5s);
  for (Node* lost : {members[0], members[2]}) {
    ASSERT_TRUE(cluster->RunTask(GetAdministrator().RemoveNode(lost->GetName())).ok());
  }
  simulation.RunFor(15s);

  proto::ForceRecoveryRequest request;
  request.set_name(volume->name);
  const auto plan = cluster->RunTask(GetAdministrator().Call(kForceRecovery, request));
  ASSERT_TRUE(IsOk(plan.status()));
  ASSERT_EQ(plan->chunks_size(), 1);
  EXPECT_EQ(plan->chunks(0).blocking_node(), members[1]->GetName());
}

}  // namespace
}  // namespace cleat
