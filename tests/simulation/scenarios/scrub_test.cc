// The schedule of scrubs.

#include "chunkserver/peer_messages.h"
#include "simulation/harness/message_decoding.h"
#include "simulation/scenarios/scenario_test.h"

namespace cleat {
namespace {

using ScrubTest = ScenarioTest;

// A scrub takes 4 s, and no process lives for that long.
TEST_F(ScrubTest, ScrubContinuesAcrossPrimaryChanges) {
  constexpr size_t kCellCount = 16;
  constexpr uint64_t kCellBytes = 256 * kKiB;
  StartCluster({.shard = {.scrub_interval = 20s, .scrub_bytes_per_second = kMiB}}, kCellCount,
               kCellBytes);
  RecordedClient& writer = OpenClient(AccessMode::kWriter);
  for (size_t cell = 0; cell < kCellCount; ++cell) {
    ASSERT_TRUE(IsOk(cluster->RunTask(writer.Write({cell, cell + 1}))));
  }
  const std::string contents = cluster->RunTask(writer.ReadAll())->back();
  const std::string last_block = contents.substr(contents.size() - kBlockBytes);
  simulation.RunFor(1s);
  SimulatedDrive& drive = FindBackups()[0]->machine.GetDrive();
  ASSERT_EQ(CorruptImageBlocks(drive, last_block), 1);
  for (int restart_count = 0; restart_count < 12; ++restart_count) {
    Node& primary = FindPrimary();
    primary.machine.CrashProcesses();
    cluster->StartNode(primary);
    simulation.RunFor(3s);
  }
  // It finds the block only if that has been repaired.
  EXPECT_EQ(CorruptImageBlocks(drive, last_block), 1);
}

class FailedScrubStepTest : public ScenarioTest, public testing::WithParamInterface<size_t> {};

INSTANTIATE_TEST_SUITE_P(, FailedScrubStepTest, testing::Values(0, 1));

// K973. The parameter selects the damaged backup, which gets no digest before the primary crashes.
TEST_P(FailedScrubStepTest, NextPrimaryRepeatsIt) {
  StartCluster({.shard = {.scrub_interval = 200s}}, /*cell_count=*/1, kBlockBytes);
  RecordedClient& writer = OpenClient(AccessMode::kWriter);
  ASSERT_TRUE(IsOk(cluster->RunTask(writer.Write({0, 1}))));
  const std::string block = cluster->RunTask(writer.ReadAll())->back();
  simulation.RunFor(1s);
  Node& backup = *FindBackups()[GetParam()];
  ASSERT_EQ(CorruptImageBlocks(backup.machine.GetDrive(), block), 1);
  bool has_dropped = false;
  cluster->SetMessageFilter([&](const NetworkPort&, const NetworkPort& to, const Message& message) {
    if (!MatchMessage(message, kDigest) || cluster->FindNode(to.machine) != &backup)
      return FilterAction::kDeliver;
    has_dropped = true;
    return FilterAction::kDrop;
  });
  ASSERT_TRUE(cluster->RunUntil([&] { return has_dropped; }, 250s));
  simulation.RunFor(100ms);
  Node& primary = FindPrimary();
  primary.machine.CrashProcesses();
  cluster->SetMessageFilter(nullptr);
  cluster->StartNode(primary);
  simulation.RunFor(30s);
  EXPECT_EQ(CorruptImageBlocks(backup.machine.GetDrive(), block), 1);
}

}  // namespace
}  // namespace cleat
