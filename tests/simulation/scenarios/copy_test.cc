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

}  // namespace
}  // namespace cleat
