// The speed of block copies, in simulated time.

#include "chunkserver/peer_messages.h"
#include "simulation/harness/message_decoding.h"
#include "simulation/scenarios/scenario_test.h"

namespace cleat {
namespace {

using CopyTest = ScenarioTest;

TEST_F(CopyTest, UrgentCopyOverlapsItsSteps) {
  constexpr size_t kCellCount = 64;
  StartCluster({}, kCellCount, 512 * kKiB);
  RecordedClient& writer = OpenClient(AccessMode::kWriter);
  Node& primary = FindPrimary();
  Node& backup = *FindBackups()[0];
  backup.machine.CrashProcesses();
  for (size_t cell = 0; cell < kCellCount; ++cell) {
    ASSERT_TRUE(IsOk(cluster->RunTask(writer.Write({cell, cell + 1}))));
  }
  int pending_count = 0;
  int max_pending_count = 0;
  cluster->SetMessageFilter([&](const NetworkPort&, const NetworkPort&, const Message& message) {
    if (MatchResponse(message, kReadImage)) --pending_count;
    if (MatchMessage(message, kReadImage)) ++pending_count;
    max_pending_count = std::max(max_pending_count, pending_count);
    return FilterAction::kDeliver;
  });
  primary.machine.CrashProcesses();
  cluster->StartNode(backup);
  ASSERT_TRUE(IsOk(cluster->RunTask(writer.Write({0, 1}, 15s))));
  EXPECT_GE(max_pending_count, 3);
  cluster->SetMessageFilter(nullptr);
  cluster->StartNode(primary);
  CheckContents();
}

TEST_F(CopyTest, FetchThatLateAppendsOvertakeStartsNoCopy) {
  StartCluster({}, /*cell_count=*/1);
  RecordedClient& writer = OpenClient(AccessMode::kWriter);
  simulation.RunFor(1s);
  const std::string backup_name = FindBackups()[0]->machine.GetName();
  SimulatedNetwork& network = simulation.GetNetwork();
  int fetch_count = 0;
  int copy_count = 0;
  cluster->SetMessageFilter([&](const NetworkPort&, const NetworkPort& to, const Message& message) {
    if (MatchMessage(message, kBeginCopy)) ++copy_count;
    const bool is_late_append = to.machine == backup_name && MatchMessage(message, kAppend);
    if (MatchMessage(message, kFetch) && ++fetch_count == 1) {
      network.ReleaseHeldMessages();
      return FilterAction::kHold;
    }
    return is_late_append ? FilterAction::kHold : FilterAction::kDeliver;
  });
  ASSERT_TRUE(IsOk(cluster->RunTask(writer.Write({0, 1}))));
  simulation.RunFor(1s);  // The primary checkpoints the record.
  network.ReleaseHeldMessages();
  simulation.RunFor(1s);
  EXPECT_GE(fetch_count, 1);
  EXPECT_EQ(copy_count, 0);
  cluster->SetMessageFilter(nullptr);
  CheckContents();
}

}  // namespace
}  // namespace cleat
