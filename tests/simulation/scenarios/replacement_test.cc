#include "chunkserver/peer_messages.h"
#include "simulation/harness/message_decoding.h"
#include "simulation/harness/workload.h"
#include "simulation/scenarios/scenario_test.h"

namespace cleat {
namespace {

class ReplacementTest : public ScenarioTest {
 protected:
  // Applies `replace` to each original member in turn, under checked load.
  void ReplaceEveryMember(size_t chunkserver_count, absl::FunctionRef<void(Node&)> replace) {
    StartCluster({.chunkserver_count = chunkserver_count,
                  .rack_count = chunkserver_count,
                  .controller = {.rebuild_delay = 2s, .rack_rebuild_delay = 2s}},
                 /*cell_count=*/500, /*cell_bytes=*/3000);
    workload.emplace(*cluster, *volume,
                     WorkloadOptions{.reader_count = 5, .mean_write_interval = 5ms});
    for (Node* node : FindMembers()) {
      const uint64_t acknowledgment_count = volume->history.GetAcknowledgmentCount();
      simulation.RunFor(1s);
      ASSERT_GT(volume->history.GetAcknowledgmentCount(), acknowledgment_count + 100);
      workload->StartBurst();
      replace(*node);
      WaitUntilHealthy();
      original_members.push_back(node);
    }
    workload->Stop();
    ASSERT_TRUE(IsOk(cluster->RunTask(workload->FindWriter()->ResolveWrites(60s))));
    CheckContents();
  }

  bool IsMember(const Node& node) { return std::ranges::count(FindMembers(), &node) > 0; }

  void WaitUntilRemoved(const Node& node) {
    for (int count = 0; count < 600 && IsMember(node); ++count) simulation.RunFor(100ms);
    ASSERT_FALSE(IsMember(node));
  }

  std::optional<Workload> workload;
  std::vector<Node*> original_members;
};

// K1204. The learner copies a checkpoint in an epoch that no backup starts. The next merge relies
// on the writer, and has the same records above a lower checkpoint.
TEST_F(ReplacementTest, LearnerKeepsItsCopyFromAnEpochThatNeverServed) {
  StartCluster({.chunkserver_count = 4, .rack_count = 4}, /*cell_count=*/4);
  RecordedClient& writer = OpenClient(AccessMode::kWriter);
  const std::vector<Node*> members = FindMembers();
  const std::vector<Node*> restarted = {&FindPrimary(), FindBackups()[0]};
  Node& successor = *FindBackups()[1];
  bool is_copy_allowed = false;
  bool has_learner_started = false;
  cluster->SetMessageFilter(
      [&](const NetworkPort& from, const NetworkPort& to, const Message& message) {
        const auto is_member = [&](const NetworkPort& port) {
          return std::ranges::count(members, cluster->FindNode(port.machine)) > 0;
        };
        if (const auto status = MatchMessage(message, kStatus); status && !is_member(from)) {
          has_learner_started |= status->body.started_epoch != 0;
        }
        const bool is_dropped = MatchMessage(message, kStart) && is_member(to) == is_copy_allowed;
        return is_dropped ? FilterAction::kDrop : FilterAction::kDeliver;
      });
  ASSERT_TRUE(IsOk(cluster->RunTask(writer.Write({0, 4}))));
  simulation.RunFor(5s);
  ASSERT_TRUE(IsOk(cluster->RunTask(writer.Write({0, 1}))));
  Task<ChunkRecord> change = cluster->WaitForChunkRecord();
  ASSERT_TRUE(IsOk(
      cluster->RunTask(GetAdministrator().SetDraining(restarted[1]->GetName(), true)).status()));
  simulation.RunFor(200ms);
  ASSERT_TRUE(change.IsDone());
  const ChunkRecord record = change.TakeResult();
  ASSERT_TRUE(record.HasLearner());

  is_copy_allowed = true;
  for (Node* node : restarted) {
    node->machine.LosePower();
    cluster->StartNode(*node);
  }
  ASSERT_TRUE(cluster->RunUntil([&] { return has_learner_started; }, 10s));
  ASSERT_EQ(&FindPrimary(), &successor);
  successor.machine.LosePower();
  cluster->SetMessageFilter(nullptr);
  ChunkRecord latest = record;
  const Task<> observer = [](Cluster& observed, ChunkRecord& result) -> Task<> {
    while (true) result = co_await observed.WaitForChunkRecord();
  }(*cluster, latest);
  ASSERT_TRUE(IsOk(cluster->RunTask(writer.Write({1, 2}))));
  cluster->StartNode(successor);
  simulation.RunFor(30s);
  const ReplicaId learner_id = record.replicas[kLearnerIndex].id;
  EXPECT_EQ(std::ranges::count(latest.replicas, learner_id, &ReplicaRecord::id), 1)
      << "the learner was replaced";
}

TEST_F(ReplacementTest, WritesSurviveDrainOfEveryMember) {
  ReplaceEveryMember(6, [&](Node& node) {
    ASSERT_TRUE(
        IsOk(cluster->RunTask(GetAdministrator().SetDraining(node.GetName(), true)).status()));
    WaitUntilRemoved(node);
  });
  for (const Node* node : original_members) EXPECT_FALSE(IsMember(*node));
}

TEST_F(ReplacementTest, WritesSurviveLossOfEveryMember) {
  ReplaceEveryMember(6, [&](Node& node) {
    node.machine.LosePower();
    node.ReplaceDisk();
    WaitUntilRemoved(node);
  });
}

TEST_F(ReplacementTest, WritesSurviveWipeOfEveryDriveOfThreeMachines) {
  ReplaceEveryMember(3, [&](Node& node) {
    node.machine.LosePower();
    node.ReplaceDisk();
    cluster->StartNode(node);
    ASSERT_TRUE(cluster->RunUntil([&] { return node.is_ready; }, 60s));
  });
}

}  // namespace
}  // namespace cleat
