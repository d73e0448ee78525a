// Bugs that the simulator found.

#include "chunkserver/peer_messages.h"
#include "simulation/harness/message_decoding.h"
#include "simulation/scenarios/scenario_test.h"

namespace cleat {
namespace {

using RegressionTest = ScenarioTest;

TEST_F(RegressionTest, WipedNodeIsRebuiltAfterItsPeersHaveWithdrawnSupport) {
  StartCluster({}, 1);
  ASSERT_TRUE(IsOk(cluster->RunTask(OpenClient(AccessMode::kWriter).Write({0, 1}))));
  Node& node = *FindBackups()[0];
  node.machine.LosePower();
  node.ReplaceDisk();
  simulation.RunFor(2s);
  cluster->StartNode(node);
  ASSERT_TRUE(cluster->RunUntil([&] { return node.is_ready; }, 60s));
  CheckContents();
}

TEST_F(RegressionTest, ReadsSurviveHungDriveOfIdlePrimary) {
  StartCluster({}, 1);
  RecordedClient& writer = OpenClient(AccessMode::kWriter);
  ASSERT_TRUE(IsOk(cluster->RunTask(writer.Write({0, 1}))));
  simulation.RunFor(2s);  // A checkpoint takes the write out of memory.
  SimulatedDrive& drive = FindPrimary().machine.GetDrive();
  drive.SetFilter([](const DiskOperation&) { return true; });
  EXPECT_TRUE(IsOk(cluster->RunTask(writer.Read({0, 1}, 15s))));
  EXPECT_GT(drive.GetHeldOperationCount(), 0);
}

TEST_F(RegressionTest, WritesSurvivePrimaryWhoseCheckpointsHang) {
  constexpr size_t kCellCount = 256;
  StartCluster({}, kCellCount);
  RecordedClient& writer = OpenClient(AccessMode::kWriter);
  FindPrimary().machine.GetDrive().SetFilter(
      [](const DiskOperation& operation) { return operation.file_name.ends_with(".image"); });
  for (int count = 0; count < 12; ++count) {  // More than the log holds.
    ASSERT_TRUE(IsOk(cluster->RunTask(writer.Write({0, kCellCount}, 15s))));
  }
}

// Reads report the nearly full log, which pauses the writes. At one write per pause, this backlog
// would take 13 s to fill the log and be refused. The primary must release its epoch after 3 s.
TEST_F(RegressionTest, PausedWritesSurvivePrimaryWhoseCheckpointsHang) {
  constexpr size_t kWriteCount = 2000;
  StartCluster({.store = {.log_bytes = 128 * kMiB}}, kWriteCount + 1);
  RecordedClient& writer = OpenClient(AccessMode::kWriter);
  RecordedClient& reader = OpenClient(AccessMode::kReader);
  Node& primary = FindPrimary();
  primary.machine.GetDrive().SetFilter(
      [](const DiskOperation& operation) { return operation.file_name.ends_with(".image"); });
  std::vector<Task<Status>> reads;
  while (&FindPrimary() == &primary) {
    std::vector<Task<Status>> writes;
    writes.reserve(kWriteCount);
    for (size_t cell = 0; cell < kWriteCount; ++cell) {
      writes.push_back(writer.Write({cell, cell + 1}, 6s));
    }
    while (CountDone(writes) < kWriteCount) {
      reads.push_back(reader.Read({kWriteCount, kWriteCount + 1}));  // Needs no image block.
      simulation.RunFor(500us);
    }
    for (Task<Status>& write : writes) ASSERT_TRUE(IsOk(write.TakeResult()));
  }
}

TEST_F(RegressionTest, ConcurrentDrainsLeaveThreeRacks) {
  StartCluster({.chunkserver_count = 4, .rack_count = 4}, 1);
  const std::vector<Node*> members = FindMembers();
  auto first = GetAdministrator().SetDraining(members[0]->GetName(), true);
  auto second = GetAdministrator().SetDraining(members[1]->GetName(), true);
  EXPECT_TRUE(IsOk(simulation.RunUntilDone(first).status()));
  EXPECT_EQ(simulation.RunUntilDone(second).status().code(), StatusCode::kConflict);
}

TEST_F(RegressionTest, CopyPassesDamagedBlockThatARetainedRecordReplaces) {
  constexpr size_t kCellCount = 256;
  StartCluster({}, kCellCount);
  RecordedClient& writer = OpenClient(AccessMode::kWriter);
  Node& primary = FindPrimary();
  Node& backup = *FindBackups()[0];
  backup.machine.CrashProcesses();
  for (int count = 0; count < 16; ++count) {  // Twice the log's size.
    ASSERT_TRUE(IsOk(cluster->RunTask(writer.Write({0, kCellCount}))));
  }
  bool is_copying = false;
  cluster->SetMessageFilter([&](const NetworkPort&, const NetworkPort&, const Message& message) {
    if (!MatchMessage(message, kReadImage)) return FilterAction::kDeliver;
    is_copying = true;
    return FilterAction::kDrop;
  });
  cluster->StartNode(backup);
  ASSERT_TRUE(cluster->RunUntil([&] { return is_copying; }, 10s));

  const std::string first_cell = cluster->RunTask(writer.ReadAll())->front().substr(0, kBlockBytes);
  ASSERT_EQ(CorruptImageBlocks(primary.machine.GetDrive(), first_cell), 1);
  ASSERT_TRUE(IsOk(cluster->RunTask(writer.Write({0, 1}))));
  cluster->SetMessageFilter(nullptr);
  CheckContents();
}

TEST_F(RegressionTest, RecoveryAvoidsDamagedReplicaThatStartedAnEpochAlone) {
  StartCluster({}, 1);
  RecordedClient& writer = OpenClient(AccessMode::kWriter);
  Node& damaged = FindPrimary();
  const std::vector<Node*> backups = FindBackups();
  for (Node* backup : backups) {
    backup->machine.GetDrive().SetFilter(
        [](const DiskOperation& operation) { return operation.file_name.ends_with(".image"); });
  }
  ASSERT_TRUE(IsOk(cluster->RunTask(writer.Write({0, 1}))));
  const std::string cell = cluster->RunTask(writer.ReadAll())->front();
  simulation.RunFor(3s);  // Only the primary checkpoints the write.

  cluster->SetMessageFilter(
      [&](const NetworkPort& from, const NetworkPort&, const Message& message) {
        const bool is_dropped = MatchMessage(message, kStart) ||
                                (MatchMessage(message, kSeal) && from.machine != damaged.GetName());
        return is_dropped ? FilterAction::kDrop : FilterAction::kDeliver;
      });
  for (Node* node : FindMembers()) {
    node->machine.CrashProcesses();
    if (node == &damaged) cluster->StartNode(damaged);
  }
  cluster->StartNode(*backups[0]);
  simulation.RunFor(4s);
  ASSERT_EQ(CorruptImageBlocks(damaged.machine.GetDrive(), cell), 1);

  // The damaged replica is the first to answer each seal.
  cluster->SetMessageFilter(
      [&](const NetworkPort& from, const NetworkPort&, const Message& message) {
        const bool is_delayed = MatchResponse(message, kSeal) && from.machine != damaged.GetName();
        if (!is_delayed) return FilterAction::kDeliver;
        simulation.Schedule(20ms, [this] { simulation.GetNetwork().ReleaseHeldMessages(); });
        return FilterAction::kHold;
      });
  for (Node* backup : backups) {
    backup->machine.CrashProcesses();
    backup->machine.GetDrive().SetFilter(nullptr);
    cluster->StartNode(*backup);
  }
  EXPECT_TRUE(IsOk(cluster->RunTask(writer.Read({0, 1}, 15s))));
  cluster->SetMessageFilter(nullptr);
}

TEST_F(RegressionTest, InterruptedCopyEndsAfterLateAppendsCloseTheGap) {
  constexpr size_t kCellCount = 256;
  StartCluster({}, kCellCount);
  RecordedClient& writer = OpenClient(AccessMode::kWriter);
  const Node& backup = *FindBackups()[0];
  bool holds_appends = true;
  bool drops_fetches = true;
  bool is_copying = false;
  cluster->SetMessageFilter([&](const NetworkPort&, const NetworkPort& to, const Message& message) {
    if (holds_appends && to.machine == backup.GetName() && MatchMessage(message, kAppend)) {
      return FilterAction::kHold;
    }
    const bool reads_image = MatchMessage(message, kReadImage).has_value();
    is_copying = is_copying || reads_image;
    const bool is_dropped = reads_image || (drops_fetches && MatchMessage(message, kFetch));
    return is_dropped ? FilterAction::kDrop : FilterAction::kDeliver;
  });
  for (int count = 0; count < 3; ++count) {  // More than the primary retains.
    ASSERT_TRUE(IsOk(cluster->RunTask(writer.Write({0, kCellCount}))));
  }
  drops_fetches = false;
  ASSERT_TRUE(cluster->RunUntil([&] { return is_copying; }, 10s));
  holds_appends = false;
  simulation.GetNetwork().ReleaseHeldMessages();
  CheckContents();
}

}  // namespace
}  // namespace cleat
