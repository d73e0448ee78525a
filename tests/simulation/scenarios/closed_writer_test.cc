// M5: the acknowledgments that a writer's close has stored are the witness of a later merge.

#include "chunkserver/peer_messages.h"
#include "simulation/harness/message_decoding.h"
#include "simulation/scenarios/scenario_test.h"

namespace cleat {
namespace {

using ClosedWriterTest = ScenarioTest;

// K360
TEST_F(ClosedWriterTest, UncommittedWriteDoesNotCountAsLost) {
  StartCluster({}, /*cell_count=*/2, kBlockBytes);
  RecordedClient& writer = OpenClient(AccessMode::kWriter);
  RecordedClient& reader = OpenClient(AccessMode::kReader);
  Node& primary = FindPrimary();
  const std::vector<Node*> backups = FindBackups();
  bool drops_appends = true;
  cluster->SetMessageFilter([&](const NetworkPort&, const NetworkPort&, const Message& sent) {
    const bool is_dropped =
        MatchMessage(sent, kFetch) || (drops_appends && MatchMessage(sent, kAppend));
    return is_dropped ? FilterAction::kDrop : FilterAction::kDeliver;
  });
  std::ignore = writer.Write({0, 1});
  simulation.RunFor(1ms);
  drops_appends = false;
  EXPECT_TRUE(IsOk(cluster->RunTask(writer.Write({1, 2}))));
  primary.machine.LosePower();
  for (Node* backup : backups) backup->machine.LosePower();
  cluster->SetMessageFilter(nullptr);
  writer.Close();
  simulation.RunFor(1s);

  for (Node* backup : backups) cluster->StartNode(*backup);
  // K320. The write may have been read. A removal ends that wait, unless a record counts as lost.
  simulation.RunFor(5s);
  ASSERT_TRUE(IsOk(cluster->RunTask(GetAdministrator().RemoveNode(primary.GetName())).status()));
  ASSERT_TRUE(IsOk(cluster->RunTask(reader.ReadAll()).status()));
  cluster->StartNode(primary);
  ASSERT_TRUE(
      IsOk(cluster->RunTask(GetAdministrator().SetDraining(primary.GetName(), false)).status()));
  CheckContents();
}

}  // namespace
}  // namespace cleat
