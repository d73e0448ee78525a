// M5: a rollback removes a committed write whose acknowledgment has not reached the writer.

#include "rpc/client_messages.h"
#include "simulation/harness/message_decoding.h"
#include "simulation/scenarios/scenario_test.h"

namespace cleat {
namespace {

class UnansweredWriteTest : public ScenarioTest {
 protected:
  // A reader has seen the write. Only the primary, which is paused, still has it.
  void SetUp() override {
    StartCluster({}, /*cell_count=*/4, kBlockBytes);
    writer = &OpenClient(AccessMode::kWriter);
    reader = &OpenClient(AccessMode::kReader);
    primary = &FindPrimary();
    backups = FindBackups();
    backups[1]->machine.LosePower();
    simulation.RunFor(2s);
    const DriveSnapshot snapshot = backups[0]->machine.GetDrive().TakeSnapshot();
    cluster->SetMessageFilter(
        [this](const NetworkPort& from, const NetworkPort&, const Message& sent) {
          const bool is_held = from.machine == primary->GetName() && MatchResponse(sent, kWrite);
          return is_held ? FilterAction::kHold : FilterAction::kDeliver;
        });
    const std::vector<std::string> old_contents = *cluster->RunTask(reader->ReadAll());
    std::ignore = writer->Write({0, 1});
    simulation.RunFor(5ms);
    seen_contents = *cluster->RunTask(reader->ReadAll());
    ASSERT_TRUE(seen_contents != old_contents);
    primary->process->Pause();
    backups[0]->machine.LosePower();
    backups[0]->ReplaceDisk(snapshot);
    cluster->GetReplicaMonitor().ForgetReplicas(ComputeNodeId(backups[0]->GetName()));
    cluster->GetMonitor().ObserveRollback();
  }

  void ExpectSameContentsAfterFailover() {
    for (Node* backup : backups) cluster->StartNode(*backup);
    const auto contents = simulation.RunUntilDone(reader->ReadAll());
    ASSERT_TRUE(IsOk(contents.status()));
    EXPECT_TRUE(*contents == seen_contents) << "the write that was read has disappeared";
  }

  RecordedClient* writer = nullptr;
  RecordedClient* reader = nullptr;
  Node* primary = nullptr;
  std::vector<Node*> backups;
  std::vector<std::string> seen_contents;
};

TEST_F(UnansweredWriteTest, ReadWaitsForASlowRepetition) {
  const Duration end_time = simulation.GetTime() + 1500ms;
  cluster->SetMessageFilter([=, this](const NetworkPort&, const NetworkPort&, const Message& sent) {
    const bool is_dropped = simulation.GetTime() < end_time && MatchMessage(sent, kWrite);
    return is_dropped ? FilterAction::kDrop : FilterAction::kDeliver;
  });
  ExpectSameContentsAfterFailover();
  primary->process->Resume();
  CheckContents();
}

// K320
TEST_F(UnansweredWriteTest, SurvivesTheCloseOfItsWriter) {
  writer->Close();
  simulation.Schedule(15s, [this] { primary->process->Resume(); });
  ExpectSameContentsAfterFailover();
}

// What remains of K320.
TEST_F(UnansweredWriteTest, DISABLED_SurvivesWithoutARepetition) {
  cluster->SetMessageFilter([](const NetworkPort&, const NetworkPort&, const Message& sent) {
    return MatchMessage(sent, kWrite) ? FilterAction::kDrop : FilterAction::kDeliver;
  });
  simulation.Schedule(15s, [this] { primary->process->Resume(); });
  ExpectSameContentsAfterFailover();
}

}  // namespace
}  // namespace cleat
