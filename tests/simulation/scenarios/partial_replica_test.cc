// Failures beside a replica that is far behind (P1 to P6). Its copy is blocked, which stands for a
// lag of any size.

#include <gmock/gmock.h>

#include <functional>

#include "chunkserver/peer_messages.h"
#include "rpc/routing_methods.h"
#include "rpc/startup_relay.h"
#include "simulation/harness/message_decoding.h"
#include "simulation/scenarios/scenario_test.h"

namespace cleat {
namespace {

constexpr Duration kPartialStallBound = 3s;

class PartialReplicaTest : public ScenarioTest {
 protected:
  static constexpr size_t kCellCount = 1024;
  static constexpr uint64_t kCellBytes = 16 * kKiB;

  void StartMembers(ClusterOptions options = {}) {
    StartCluster(std::move(options), kCellCount, kCellBytes);
    writer = &OpenClient(AccessMode::kWriter);
    reader = &OpenClient(AccessMode::kReader);
    primary = &FindPrimary();
    current = FindBackups()[0];
    lagging = FindBackups()[1];
    cluster->SetMessageFilter(
        [this](const NetworkPort&, const NetworkPort& to, const Message& sent) {
          const auto status = MatchMessage(sent, kStatus);
          has_seen_floor |= status && status->body.is_partial != 0;
          const bool is_dropped = (is_copy_blocked && MatchMessage(sent, kReadImage)) ||
                                  (is_dropped_too && is_dropped_too(to, sent));
          return is_dropped ? FilterAction::kDrop : FilterAction::kDeliver;
        });
  }

  // Writes each cell once, which is twice the size of a log.
  void WriteAllCells() {
    for (size_t cell = 0; cell < kCellCount; ++cell) {
      ASSERT_TRUE(IsOk(cluster->RunTask(writer->Write({cell, cell + 1}), kPartialStallBound)));
    }
  }

  void MissWrites() {
    lagging->machine.LosePower();
    WriteAllCells();
    is_copy_blocked = true;
    cluster->StartNode(*lagging);
    simulation.RunFor(1s);
  }

  // Writes 1,000 cells each second and reads 10, with up to 256 writes open. Returns the longest
  // time that a read was open, or that writes were open and none completed.
  Duration RunLoad(Duration duration) {
    Duration longest{};
    Task<Status> read;
    Duration read_time{};
    Duration progress_time = simulation.GetTime();
    for (const Duration end = simulation.GetTime() + duration; simulation.GetTime() < end;) {
      const size_t cell = next_cell++ % kCellCount;
      if (writer->GetUnresolvedCount() < 256) writes.push_back(writer->Write({cell, cell + 1}));
      if (!read.IsRunning() && simulation.GetTime() >= read_time + 100ms) {
        read = reader->Read({cell, cell + 1});
        read_time = simulation.GetTime();
      }
      const uint64_t acknowledgment_count = volume->history.GetAcknowledgmentCount();
      simulation.RunFor(1ms);
      if (volume->history.GetAcknowledgmentCount() != acknowledgment_count) {
        progress_time = simulation.GetTime();
      }
      longest = std::max(longest, simulation.GetTime() - progress_time);
      if (read.IsRunning()) longest = std::max(longest, simulation.GetTime() - read_time);
    }
    EXPECT_TRUE(IsOk(cluster->RunTask(std::move(read))));
    return longest;
  }

  void ExpectBoundedStall(Node& victim) {
    victim.machine.LosePower();
    const Duration stall = RunLoad(2 * kPartialStallBound);
    RecordProperty("simulated_stall_ms", fmt::to_string(stall / 1ms));
    EXPECT_LT(stall / 1ms, kPartialStallBound / 1ms);
    EXPECT_TRUE(has_seen_floor);
  }

  void RepairAndCheck() {
    is_copy_blocked = false;
    lagging->machine.GetDrive().GetOptions().latency = DriveOptions().latency;
    for (Node* node : {primary, current, lagging}) cluster->StartNode(*node);
    ASSERT_TRUE(IsOk(cluster->RunTask(writer->ResolveWrites(60s))));
    CheckContents();
  }

  void TearDown() override {
    writes.clear();
    ScenarioTest::TearDown();
  }

  // Leaves `lagging` partial and `current` without the latest writes.
  void WriteWithoutCurrentBackup() {
    StartMembers();
    MissWrites();
    current->machine.LosePower();
    WriteAllCells();
  }

  // Replaces the primary by `current`, which cannot hold a grant, and reads everything.
  void FailOverToPartialReplica() {
    primary->machine.LosePower();
    cluster->StartNode(*current);
    ASSERT_TRUE(cluster->RunUntil([&] { return current->is_ready; }, 10s));
    simulation.RunFor(100ms);
    cluster->Isolate(*current, cluster->ListNodes(NodeKind::kController));
    is_copy_blocked = false;
    is_dropped_too = [](const NetworkPort&, const Message& sent) {
      return MatchMessage(sent, kRelaySealedMessage).has_value();
    };
    ASSERT_TRUE(IsOk(cluster->RunTask(reader->ReadAll(60s)).status()));
    EXPECT_EQ(&FindPrimary(), lagging);
    simulation.GetNetwork().HealAllPartitions();
  }

  RecordedClient* writer = nullptr;
  RecordedClient* reader = nullptr;
  Node* primary = nullptr;
  Node* current = nullptr;
  Node* lagging = nullptr;
  std::vector<Task<Status>> writes;
  std::function<bool(const NetworkPort& receiver, const Message&)> is_dropped_too;
  size_t next_cell = 0;
  bool is_copy_blocked = false;
  bool has_seen_floor = false;
};

// The parameter is whether the primary fails, or the backup that is in sync.
class PartialStallTest : public PartialReplicaTest, public testing::WithParamInterface<bool> {
 protected:
  Node& GetVictim() { return GetParam() ? *primary : *current; }
};

INSTANTIATE_TEST_SUITE_P(, PartialStallTest, testing::Bool(),
                         [](const auto& entry) { return entry.param ? "Primary" : "Backup"; });

TEST_P(PartialStallTest, IsBoundedAfterLongAbsence) {
  StartMembers();
  MissWrites();
  ExpectBoundedStall(GetVictim());
  RepairAndCheck();
}

TEST_P(PartialStallTest, IsBoundedWithSlowDisk) {
  StartMembers({.store = {.log_bytes = 64 * kMiB, .cache_bytes = 8 * kMiB}});
  lagging->machine.GetDrive().GetOptions().latency = {.usual = {200ms, 200ms}};
  is_copy_blocked = true;
  RunLoad(8s);
  ExpectBoundedStall(GetVictim());
  RepairAndCheck();
}

// Its recovery scans the whole log.
TEST_P(PartialStallTest, IsBoundedWhileSlowDiskRestarts) {
  StartMembers({.store = {.log_bytes = 128 * kMiB, .cache_bytes = kMiB}});
  lagging->machine.LosePower();
  for (int count = 0; count < 4; ++count) WriteAllCells();
  is_copy_blocked = true;
  lagging->machine.GetDrive().GetOptions().latency = {.usual = {50ms, 50ms}};
  cluster->StartNode(*lagging);
  ExpectBoundedStall(GetVictim());
  RepairAndCheck();
}

TEST_P(PartialStallTest, IsBoundedIfOnlyTheLaggingMemberReachesAController) {
  StartMembers({.controller_count = 3});
  MissWrites();
  GetVictim().machine.LosePower();
  cluster->Isolate(GetParam() ? *current : *primary, cluster->ListNodes(NodeKind::kController));
  const Duration stall = RunLoad(20s);
  RecordProperty("simulated_stall_ms", fmt::to_string(stall / 1ms));
  ASSERT_LT(stall / 1ms, (cluster->GetOptions().controller.lease_duration + 5s) / 1ms);
  simulation.RunFor(30s);
  WriteAllCells();
  simulation.GetNetwork().HealAllPartitions();
  RepairAndCheck();
}

TEST_F(PartialReplicaTest, RestartKeepsFloorAndRecords) {
  WriteWithoutCurrentBackup();
  lagging->machine.LosePower();
  cluster->StartNode(*lagging);
  WriteAllCells();
  RepairAndCheck();
}

TEST_F(PartialReplicaTest, OutdatedMemberRecoversWithPartialReplica) {
  WriteWithoutCurrentBackup();
  primary->machine.LosePower();
  cluster->StartNode(*current);
  ASSERT_TRUE(IsOk(cluster->RunTask(reader->ReadAll(15s)).status()));
  EXPECT_EQ(&FindPrimary(), current);
  WriteAllCells();
  RepairAndCheck();
}

// K20.
TEST_F(PartialReplicaTest, DISABLED_OutdatedAndPartialMembersServeDuringTheCopy) {
  ASSERT_NO_FATAL_FAILURE(WriteWithoutCurrentBackup());
  simulation.GetNetwork().GetOptions().transfer_time_per_kib = 2ms;  // 33 s for all cells.
  primary->machine.LosePower();
  cluster->StartNode(*current);
  is_copy_blocked = false;
  const Status status = cluster->RunTask(writer->Write({0, 1}, 15s));
  ASSERT_TRUE(IsOk(cluster->RunTask(writer->ResolveWrites(300s))));
  EXPECT_TRUE(IsOk(status)) << "the write waited for the copy";
}

TEST_F(PartialReplicaTest, PartialReplicaThatAloneReachesControllerCopiesAndServes) {
  WriteWithoutCurrentBackup();
  FailOverToPartialReplica();
  RepairAndCheck();
}

TEST_F(PartialReplicaTest, ResumedCopyDoesNotCheckpointVoidRecordsOfHolder) {
  StartMembers();
  is_dropped_too = [](const NetworkPort&, const Message& sent) {
    return MatchMessage(sent, kBeginCopy).has_value();
  };
  MissWrites();
  current->process->Pause();
  ASSERT_TRUE(IsOk(cluster->RunTask(writer->Write({0, 1}))));
  simulation.RunFor(1s);
  ASSERT_TRUE(has_seen_floor);
  current->process->Resume();
  simulation.RunFor(2s);

  // Only `current` logs this write, and its writer never repeats it.
  is_dropped_too = [&](const NetworkPort& receiver, const Message& sent) {
    // As in release 0.3.0, the close omits that write. The merge would otherwise wait for
    // `current`.
    if (auto report = MatchMessage(sent, kReportUse)) {
      report->body.clear_has_unidentified_acknowledgments();
      const_cast<Message&>(sent).header = EncodeHeader(GetEnvelope(sent), report->body);
    }
    return MatchMessage(sent, kBeginCopy) || receiver.machine == lagging->GetName();
  };
  SimulatedDrive& drive = primary->machine.GetDrive();
  drive.SetFilter([](const DiskOperation&) { return true; });
  std::ignore = writer->Write({1, 2});
  simulation.RunFor(4ms);
  writer->Close();
  simulation.RunFor(1ms);
  for (Node* node : cluster->ListNodes(NodeKind::kClient)) node->machine.CrashProcesses();
  for (Node* node : {primary, current}) node->machine.LosePower();
  drive.SetFilter(nullptr);

  // The next epoch reuses its seq, and `lagging` begins a copy with a higher target.
  is_dropped_too = [](const NetworkPort&, const Message& sent) {
    return MatchMessage(sent, kBeginCopy).has_value();
  };
  cluster->StartNode(*primary);
  is_copy_blocked = true;
  writer = &OpenClient(AccessMode::kWriter);
  reader = &OpenClient(AccessMode::kReader);
  ASSERT_TRUE(IsOk(cluster->RunTask(reader->ReadAll()).status()));
  is_dropped_too = [](const NetworkPort&, const Message& sent) {
    const auto request = MatchMessage(sent, kReadImage);
    return request && request->body.changed_after != UINT64_MAX;
  };
  is_copy_blocked = false;
  simulation.RunFor(10s);
  FailOverToPartialReplica();
  RepairAndCheck();
}

TEST_F(PartialReplicaTest, DamagedPrimaryIsRepairedFromOutdatedMemberAndPartialReplica) {
  WriteWithoutCurrentBackup();
  simulation.RunFor(1s);
  const auto contents = cluster->RunTask(reader->ReadAll());
  ASSERT_TRUE(IsOk(contents.status()));
  ASSERT_GT(
      CorruptImageBlocks(primary->machine.GetDrive(), contents->front().substr(0, kBlockBytes)), 0);
  volume->may_have_bit_rot = true;
  is_copy_blocked = false;
  cluster->StartNode(*current);
  WaitUntilHealthy();
  EXPECT_TRUE(IsOk(cluster->RunTask(reader->ReadAll()).status()));
}

using FullBackupTest = ScenarioTest;

TEST_F(FullBackupTest, WritesDuringTheFailureOfTheOtherBackupBlockNoDiscard) {
  constexpr size_t kCellCount = 140;
  StartCluster({.store = {.log_bytes = 16 * kMiB, .cache_bytes = kMiB}}, kCellCount, 256 * kKiB);
  volume->may_run_out_of_space = true;
  RecordedClient& writer = OpenClient(AccessMode::kWriter);
  const std::vector<Node*> backups = FindBackups();
  SimulatedDrive& drive = backups[0]->machine.GetDrive();
  drive.GetOptions().capacity_bytes = drive.GetUsedBytes() + 16 * kMiB;
  for (size_t cell = 0; cell < kCellCount; ++cell) {
    ASSERT_TRUE(IsOk(cluster->RunTask(writer.Write({cell, cell + 1}))));
    simulation.RunFor(30ms);
  }
  for (size_t cell = 100; cell < kCellCount; ++cell) std::ignore = writer.Write({cell, cell + 1});
  simulation.RunFor(2ms);
  backups[1]->machine.LosePower();
  simulation.RunFor(20s);
  EXPECT_TRUE(IsOk(cluster->RunTask(writer.Read({0, 1}, 15s))));
  EXPECT_TRUE(IsOk(cluster->RunTask(writer.Discard({0, 100}, 15s))));
}

// One backup's disk fills up as the other backup fails, with more writes in flight than its log
// holds.
class FillingBackupTest : public ScenarioTest {
 protected:
  virtual size_t GetEarlierWriteCount() const { return 40; }

  void SetUp() override {
    constexpr size_t kCellCount = 140;
    StartCluster({.store = {.log_bytes = 16 * kMiB, .cache_bytes = kMiB}}, kCellCount, 256 * kKiB);
    volume->may_run_out_of_space = true;
    writer_ = &OpenClient(AccessMode::kWriter);
    const std::vector<Node*> backups = FindBackups();
    for (size_t cell = 0; cell < GetEarlierWriteCount(); ++cell) {
      ASSERT_TRUE(IsOk(cluster->RunTask(writer_->Write({cell, cell + 1}))));
    }
    for (size_t cell = 100; cell < kCellCount; ++cell)
      std::ignore = writer_->Write({cell, cell + 1});
    drive_ = &backups[0]->machine.GetDrive();
    drive_->GetOptions().capacity_bytes = drive_->GetUsedBytes();
    backups[1]->machine.LosePower();
    simulation.RunFor(20s);
  }

  void CheckReadNeedsNoSpace() {
    const Status status = cluster->RunTask(writer_->Read({0, 1}, 15s));
    drive_->GetOptions().capacity_bytes = DriveOptions().capacity_bytes;
    ASSERT_TRUE(IsOk(cluster->RunTask(writer_->Read({0, 1}, 60s))));
    EXPECT_TRUE(IsOk(cluster->RunTask(writer_->Write({0, 1}, 60s))));
    EXPECT_TRUE(IsOk(status)) << "the read waited for free space";
  }

  RecordedClient* writer_ = nullptr;
  SimulatedDrive* drive_ = nullptr;
};

TEST_F(FillingBackupTest, PrimaryKeepsServingReads) { CheckReadNeedsNoSpace(); }

// Whether K228 shows depends on how far the checkpoints have got when the disk fills up.
class FillingBackupPhaseTest : public FillingBackupTest,
                               public testing::WithParamInterface<size_t> {
 protected:
  size_t GetEarlierWriteCount() const override { return GetParam(); }
};

INSTANTIATE_TEST_SUITE_P(EarlierWrites, FillingBackupPhaseTest, testing::Range<size_t>(20, 60, 4),
                         [](const auto& info) {
                           return fmt::format("After{}WritesRestartedPrimaryServesReads",
                                              info.param);
                         });

// K228, which ../open_bugs.txt runs as an expected failure.
TEST_P(FillingBackupPhaseTest, DISABLED_ReadNeedsNoSpace) {
  Node& primary = FindPrimary();
  primary.machine.CrashProcesses();
  cluster->StartNode(primary);
  CheckReadNeedsNoSpace();
}

TEST_F(PartialReplicaTest, RestartedPrimaryOffersAFloor) {
  StartMembers();
  MissWrites();
  primary->machine.LosePower();
  cluster->StartNode(*primary);
  ExpectBoundedStall(*current);
  RepairAndCheck();
}

TEST_F(PartialReplicaTest, RestartedPrimaryOffersAFloorAboveItsRetainedRecords) {
  StartMembers({.store = {.log_bytes = 128 * kMiB}});
  lagging->machine.LosePower();
  WriteAllCells();
  is_dropped_too = [this](const NetworkPort&, const Message& sent) {
    return !has_seen_floor && MatchMessage(sent, kFetch);
  };
  primary->machine.LosePower();
  for (Node* node : {primary, lagging}) cluster->StartNode(*node);
  ExpectBoundedStall(*current);
  RepairAndCheck();
}

}  // namespace
}  // namespace cleat
