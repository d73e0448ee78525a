// The speed of block copies, in simulated time.

#include <gmock/gmock.h>

#include "chunkserver/peer_messages.h"
#include "simulation/harness/message_decoding.h"
#include "simulation/scenarios/scenario_test.h"

namespace cleat {
namespace {

using testing::Contains;
using testing::ContainsRegex;
using testing::HasSubstr;

using CopyTest = ScenarioTest;

// A backup misses all of a working set of 32 MiB, and returns while writes continue.
class ConvergenceTest : public ScenarioTest {
 protected:
  static constexpr size_t kCellCount = 2048;

  void PrepareStaleBackup(ClusterOptions options) {
    StartCluster(std::move(options), kCellCount, 16 * kKiB);
    writer = &OpenClient(AccessMode::kWriter);
    backup = FindBackups()[0];
    backup->machine.CrashProcesses();
    for (size_t cell = 0; cell < kCellCount; cell += 16) {
      ASSERT_TRUE(IsOk(cluster->RunTask(writer->Write({cell, cell + 16}))));
    }
  }

  void RestartBackup(Duration disk_latency) {
    cluster->StartNode(*backup);
    ASSERT_TRUE(cluster->RunUntil([&] { return backup->is_ready; }, 10s));
    backup->machine.GetDrive().GetOptions().latency.usual = {disk_latency, disk_latency};
  }

  // Writes a random cell in each `interval`. Returns whether the status satisfied `predicate`.
  bool WriteUntil(absl::FunctionRef<bool(const proto::ClusterStatus&)> predicate, Duration interval,
                  Duration timeout) {
    const Duration deadline = simulation.GetTime() + timeout;
    while (simulation.GetTime() < deadline) {
      for (Duration elapsed{}; elapsed < 200ms; elapsed += interval) {
        const size_t cell = simulation.GetRandom().DrawIndex(kCellCount);
        writes.Add(WriteCell(cell));
        simulation.RunFor(interval);
      }
      if (predicate(*cluster->RunTask(GetAdministrator().Call(kGetClusterStatus, {})))) return true;
    }
    return false;
  }

  Task<> WriteCell(size_t cell) { EXPECT_TRUE(IsOk(co_await writer->Write({cell, cell + 1}))); }

  void TearDown() override {
    writes.CancelAll();
    ScenarioTest::TearDown();
  }

  RecordedClient* writer = nullptr;
  Node* backup = nullptr;
  TaskGroup writes;
};

TEST_F(ConvergenceTest, BackupWithSlowDiskCatchesUpUnderLoad) {
  PrepareStaleBackup({.store = {.log_bytes = 64 * kMiB, .cache_bytes = 8 * kMiB}});
  RestartBackup(50ms);
  EXPECT_TRUE(WriteUntil(&proto::ClusterStatus::healthy, 4ms, 15s));
  CheckContents();
}

// P7. The source keeps under 1 s of these writes, which is less than the shortest round.
TEST_F(ConvergenceTest, BackupCatchesUpWhenEveryRoundOutlastsTheLog) {
  PrepareStaleBackup({.store = {.log_bytes = 64 * kMiB, .cache_bytes = 8 * kMiB}});
  RestartBackup(40ms);
  EXPECT_TRUE(WriteUntil(&proto::ClusterStatus::healthy, 800us, 10s));
  CheckContents();
}

TEST_F(ConvergenceTest, RebuildEndsWhenEveryRoundOutlastsTheLog) {
  PrepareStaleBackup({.controller = {.rebuild_delay = 1s, .rack_rebuild_delay = 1s},
                      .store = {.log_bytes = 64 * kMiB, .cache_bytes = 8 * kMiB}});
  Node& learner = cluster->AddChunkserver(/*rack_index=*/3);
  learner.machine.GetDrive().GetOptions().latency.usual = {40ms, 40ms};
  EXPECT_TRUE(WriteUntil(&proto::ClusterStatus::healthy, 800us, 15s));
  CheckContents();
}

// The epoch's log is not empty, so the learner has to copy before it can start.
TEST_F(ConvergenceTest, RebuildEndsWhenEveryRoundOutlastsTheLogOfALaterEpoch) {
  PrepareStaleBackup({.controller = {.rebuild_delay = 1s, .rack_rebuild_delay = 1s},
                      .store = {.log_bytes = 64 * kMiB, .cache_bytes = 8 * kMiB}});
  Node& primary = FindPrimary();
  primary.machine.CrashProcesses();
  cluster->StartNode(primary);
  ASSERT_TRUE(IsOk(cluster->RunTask(writer->Write({0, 1}))));
  Node& learner = cluster->AddChunkserver(/*rack_index=*/3);
  learner.machine.GetDrive().GetOptions().latency.usual = {50ms, 50ms};
  const auto is_member = [&](const proto::ClusterStatus&) {
    return std::ranges::count(FindMembers(), &learner) > 0;
  };
  ASSERT_TRUE(WriteUntil(is_member, 800us, 15s));
  // It may fall behind again while it starts the epoch of its promotion.
  EXPECT_TRUE(WriteUntil(&proto::ClusterStatus::healthy, 800us, 15s));
  CheckContents();
}

// The learner is promoted, and its start of the next epoch needs records that the source has
// checkpointed. It copies again, and must get the floor before that start.
TEST_F(ConvergenceTest, VoterThatHasNotStartedGetsAFloorInItsThirdRound) {
  PrepareStaleBackup({.controller = {.rebuild_delay = 1s, .rack_rebuild_delay = 1s}});
  Node& learner = cluster->AddChunkserver(/*rack_index=*/3);
  learner.machine.GetDrive().GetOptions().latency.usual = {12ms, 12ms};
  EXPECT_TRUE(WriteUntil(&proto::ClusterStatus::healthy, 400us, 10s));
  CheckContents();
}

TEST_F(ConvergenceTest, CopyRateLimitsTheBacklogButNotLaterWrites) {
  PrepareStaleBackup({.shard = {.copy_bytes_per_second = 8 * kMiB}});
  RestartBackup(100us);
  EXPECT_FALSE(WriteUntil(&proto::ClusterStatus::healthy, 1ms, 3s));
  EXPECT_TRUE(WriteUntil(&proto::ClusterStatus::healthy, 1ms, 3s));
  CheckContents();
}

TEST_F(ConvergenceTest, StatusShowsACopyThatIsDiverging) {
  PrepareStaleBackup({.shard = {.max_rounds_without_floor = 1000}});  // A floor would end the copy.
  RestartBackup(100ms);
  const auto has_warning = [](const proto::ClusterStatus& status) {
    if (!testing::Value(status.warnings(), Contains(HasSubstr("losing ground")))) return false;
    EXPECT_THAT(status.operations(),
                Contains(ContainsRegex("chunk 0 of volume to node .*: round [0-9]+, .* received")));
    return true;
  };
  EXPECT_TRUE(WriteUntil(has_warning, 4ms, 60s));
  CheckContents();
  EXPECT_FALSE(has_warning(*cluster->RunTask(GetAdministrator().Call(kGetClusterStatus, {}))));
}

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
