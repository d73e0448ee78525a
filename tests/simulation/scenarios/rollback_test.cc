// M5: a rollback removes a committed write whose acknowledgment has not reached the writer.

#include "base/test_hooks.h"
#include "chunkserver/catch_up/peer_service.h"
#include "chunkserver/peer_messages.h"
#include "rpc/client_messages.h"
#include "rpc/heartbeat_methods.h"
#include "rpc/routing_methods.h"
#include "rpc/snapshot_methods.h"
#include "simulation/harness/clone_workload.h"
#include "simulation/harness/message_decoding.h"
#include "simulation/harness/snapshot_workload.h"
#include "simulation/scenarios/scenario_test.h"
#include "store/image/block_table.h"

namespace cleat {
namespace {

class UnansweredWriteTest : public ScenarioTest {
 protected:
  // A reader has seen the write. Only the primary, which is paused, still has it.
  void SetUp() override { RollBackWrite({}, kBlockBytes, /*commit_time=*/5ms); }

  void RollBackWrite(const ClusterOptions& options, uint64_t write_bytes, Duration commit_time) {
    StartCluster(options, /*cell_count=*/4, write_bytes);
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
    simulation.RunFor(commit_time);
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

// K320
TEST_F(UnansweredWriteTest, SurvivesWithoutARepetition) {
  cluster->SetMessageFilter([](const NetworkPort&, const NetworkPort&, const Message& sent) {
    return MatchMessage(sent, kWrite) ? FilterAction::kDrop : FilterAction::kDeliver;
  });
  simulation.Schedule(15s, [this] { primary->process->Resume(); });
  ExpectSameContentsAfterFailover();
}

// K320, which tests/simulation/open_bugs.txt runs as an expected failure.
TEST_F(UnansweredWriteTest, DISABLED_SurvivesAnOldWriterThatIsCutOff) {
  cluster->SetMessageFilter([](const NetworkPort&, const NetworkPort&, const Message& sent) {
    if (auto request = MatchMessage(sent, kReportUse)) {
      for (proto::WitnessReport& report : *request->body.mutable_witness_reports()) {
        report.clear_sends_unanswered_writes();  // As in release 0.3.0.
      }
      const_cast<Message&>(sent).header = EncodeHeader(GetEnvelope(sent), request->body);
    }
    return MatchMessage(sent, kWrite) ? FilterAction::kDrop : FilterAction::kDeliver;
  });
  simulation.Schedule(15s, [this] { primary->process->Resume(); });
  ExpectSameContentsAfterFailover();
}

// K320. The new primary crashes when it has just started, and the writer sends nothing more.
TEST_F(UnansweredWriteTest, SurvivesACrashOfTheNewPrimary) {
  bool has_started = false;
  cluster->SetMessageFilter([&](const NetworkPort&, const NetworkPort&, const Message& sent) {
    has_started |= MatchMessage(sent, kStart).has_value();
    const bool is_dropped =
        has_started && (MatchMessage(sent, kWrite) || MatchMessage(sent, kStart));
    return is_dropped ? FilterAction::kDrop : FilterAction::kDeliver;
  });
  for (Node* backup : backups) cluster->StartNode(*backup);
  ASSERT_TRUE(cluster->RunUntil([&] { return has_started; }, 30s));
  for (Node* backup : backups) backup->machine.LosePower();
  writer->Close();
  simulation.RunFor(1s);
  cluster->SetMessageFilter(nullptr);
  primary->process->Resume();
  ExpectSameContentsAfterFailover();
}

// The writer cannot reach the member that gets the first grant.
class UnreachablePrimaryTest : public UnansweredWriteTest,
                               public testing::WithParamInterface<size_t> {};

TEST_P(UnreachablePrimaryTest, OtherMemberTakesTheWrites) {
  const std::string name = backups[GetParam()]->GetName();
  cluster->SetMessageFilter([&](const NetworkPort&, const NetworkPort& to, const Message& sent) {
    const bool is_dropped = to.machine == name && MatchMessage(sent, kWrite);
    return is_dropped ? FilterAction::kDrop : FilterAction::kDeliver;
  });
  const Duration start_time = simulation.GetTime();
  ExpectSameContentsAfterFailover();
  EXPECT_LT(simulation.GetTime() - start_time, 15s);
  cluster->SetMessageFilter(nullptr);
}

INSTANTIATE_TEST_SUITE_P(EachBackup, UnreachablePrimaryTest, testing::Values(0, 1));

// K1041. Each epoch restarts the transfer of the write.
class SlowWriterTest : public UnansweredWriteTest {
 protected:
  void SetUp() override {}

  // Drops writes until the latest epoch is `transfer_time` old.
  void DelayWrites(Duration transfer_time) {
    cluster->SetMessageFilter(
        [=, this](const NetworkPort&, const NetworkPort&, const Message& sent) {
          const auto seal = MatchMessage(sent, kSeal);
          if (seal && seal->body.epoch > last_epoch) {
            last_epoch = seal->body.epoch;
            arrival_time = simulation.GetTime() + transfer_time;
          }
          const bool is_dropped = simulation.GetTime() < arrival_time && MatchMessage(sent, kWrite);
          return is_dropped ? FilterAction::kDrop : FilterAction::kDeliver;
        });
  }

  Epoch last_epoch = 0;
  Duration arrival_time = Duration::max();
};

TEST_F(SlowWriterTest, TimeoutGrowsUntilTheWriteArrives) {
  RollBackWrite({}, kBlockBytes, /*commit_time=*/5ms);
  DelayWrites(5500ms);
  ExpectSameContentsAfterFailover();
  cluster->SetMessageFilter(nullptr);
}

TEST_F(SlowWriterTest, FirstTimeoutAllowsForALargeWrite) {
  RollBackWrite({.store = {.log_bytes = 32 * kMiB}}, 4 * kMiB, /*commit_time=*/30ms);
  DelayWrites(4s);
  const Duration start_time = simulation.GetTime();
  ExpectSameContentsAfterFailover();
  EXPECT_GT(simulation.GetTime(), arrival_time);
  EXPECT_LT(simulation.GetTime() - start_time, 12s);
  cluster->SetMessageFilter(nullptr);
}

// K1040. The merge cannot tell whether a larger log has committed the write.
TEST_F(SlowWriterTest, MergeAppliesAWriteThatExceedsTheLimitOfTheLogs) {
  StartCluster({}, /*cell_count=*/1, 4 * kMiB);
  writer = &OpenClient(AccessMode::kWriter);
  const std::vector<Node*> members = FindMembers();
  for (Node* member : members) member->machine.LosePower();
  auto write = writer->Write({0, 1});
  simulation.RunFor(1s);
  cluster->StartNode(*members[0]);
  cluster->StartNode(*members[1]);
  EXPECT_TRUE(IsOk(cluster->RunTask(std::move(write))));
  cluster->StartNode(*members[2]);
  CheckContents();
}

// K1005. The first attempt of a write arrives after the write was cancelled, and is read.
class CancelledWriteTest : public UnansweredWriteTest {
 protected:
  void SetUp() override {
    StartCluster({}, /*cell_count=*/2, kBlockBytes);
    volume->may_run_out_of_space = true;
    writer = &OpenClient(AccessMode::kWriter);
    reader = &OpenClient(AccessMode::kReader);
    primary = &FindPrimary();
    backups = FindBackups();
    backups[1]->machine.LosePower();
    SimulatedDrive& drive = backups[0]->machine.GetDrive();
    drive.GetOptions().capacity_bytes = drive.GetUsedBytes();
    simulation.RunFor(3s);
    cluster->SetMessageFilter([this](const NetworkPort&, const NetworkPort&, const Message& sent) {
      if (MatchMessage(sent, kDiscard)) return FilterAction::kDrop;
      const bool is_first = MatchMessage(sent, kWrite) && write_count++ == 0;
      return is_first ? FilterAction::kHold : FilterAction::kDeliver;
    });
    const RequestId id = writer->GetNextRequestId();
    ASSERT_EQ(cluster->RunTask(writer->Write({0, 2})).code(), StatusCode::kNoSpace);
    std::ignore = writer->Discard({0, 1});
    simulation.RunFor(1100ms);
    ASSERT_EQ(cluster->RunTask(writer->Retry(id)).code(), StatusCode::kCancelled);
    drive.GetOptions().capacity_bytes = DriveOptions().capacity_bytes;
    simulation.RunFor(1s);
    const DriveSnapshot snapshot = drive.TakeSnapshot();
    const std::vector<std::string> old_contents = *cluster->RunTask(reader->ReadAll());
    simulation.GetNetwork().ReleaseHeldMessages();
    simulation.RunFor(5ms);
    ASSERT_TRUE(*cluster->RunTask(reader->ReadAll()) != old_contents);
    primary->process->Pause();
    backups[0]->machine.LosePower();
    backups[0]->ReplaceDisk(snapshot);
    cluster->GetReplicaMonitor().ForgetReplicas(ComputeNodeId(backups[0]->GetName()));
    cluster->GetMonitor().ObserveRollback();
    cluster->SetMessageFilter(nullptr);
  }

  size_t write_count = 0;
};

TEST_F(CancelledWriteTest, StaysOnceItHasBeenRead) {
  simulation.Schedule(15s, [this] { primary->process->Resume(); });
  for (Node* backup : backups) cluster->StartNode(*backup);
  // The history checker knows that the discard covers only the first cell.
  ASSERT_TRUE(IsOk(cluster->RunTask(reader->ReadAll()).status()))
      << cluster->GetVerdict().GetViolation();
  CheckContents();
}

// K1250
TEST_F(CancelledWriteTest, IsRepeatedWithoutTheOldPrimary) {
  for (Node* backup : backups) cluster->StartNode(*backup);
  EXPECT_TRUE(IsOk(cluster->RunTask(reader->ReadAll(15s)).status()));
  primary->process->Resume();
  CheckContents();
}

// K1005. Only the old primary has three writes, in its image. Their writer has closed without an
// answer, and an operator has ended the wait for that member. A new writer reuses their seq values.
class ReturningMemberTest : public ScenarioTest {
 protected:
  void SetUp() override {
    StartCluster({}, /*cell_count=*/4, kBlockBytes);
    RecordedClient& first_writer = OpenClient(AccessMode::kWriter);
    primary = &FindPrimary();
    backups = FindBackups();
    simulation.RunFor(2s);
    for (Node* backup : backups) disks.push_back(backup->machine.GetDrive().TakeSnapshot());
    cluster->SetMessageFilter([](const NetworkPort&, const NetworkPort&, const Message& sent) {
      return MatchResponse(sent, kWrite) ? FilterAction::kDrop : FilterAction::kDeliver;
    });
    for (size_t cell = 0; cell < 3; ++cell) std::ignore = first_writer.Write({cell, cell + 1});
    simulation.RunFor(5ms);
    for (Node* backup : backups) backup->machine.LosePower();
    simulation.RunFor(10s);
    primary->machine.LosePower();
    first_writer.Close();
    cluster->SetMessageFilter(nullptr);
  }

  void RollBackBackups() {
    for (size_t index = 0; index < backups.size(); ++index) {
      backups[index]->ReplaceDisk(disks[index]);
      cluster->GetReplicaMonitor().ForgetReplicas(ComputeNodeId(backups[index]->GetName()));
    }
    cluster->GetMonitor().ObserveRollback();
  }

  void WriteWithoutOldPrimary() {
    for (Node* backup : backups) cluster->StartNode(*backup);
    simulation.RunFor(5s);
    ASSERT_TRUE(IsOk(cluster->RunTask(GetAdministrator().RemoveNode(primary->GetName())).status()));
    simulation.RunFor(15s);
    writer = &OpenClient(AccessMode::kWriter);
    ASSERT_TRUE(IsOk(cluster->RunTask(writer->Write({3, 4}))));
  }

  // Each restart ends an epoch, and takes the member's forks from its disk.
  void RestartBackups(size_t round_count) {
    for (size_t round = 0; round < round_count; ++round) {
      for (Node* backup : backups) backup->machine.LosePower();
      simulation.RunFor(1s);
      for (Node* backup : backups) cluster->StartNode(*backup);
      ASSERT_TRUE(IsOk(cluster->RunTask(writer->Write({2, 3}))));
    }
  }

  // Returns whether it is still the same replica.
  bool RejoinOldPrimary() {
    const std::string name = primary->GetName();
    const Task<ChunkRecord> change = WaitForLearner();
    cluster->StartNode(*primary);
    EXPECT_TRUE(IsOk(cluster->RunTask(GetAdministrator().SetDraining(name, false)).status()));
    CheckContents();
    return !change.IsDone();
  }

  Task<ChunkRecord> WaitForLearner() {
    while (true) {
      const ChunkRecord record = co_await cluster->WaitForChunkRecord();
      if (record.HasLearner()) co_return record;
    }
  }

  RecordedClient* writer = nullptr;
  Node* primary = nullptr;
  std::vector<Node*> backups;
  std::vector<DriveSnapshot> disks;
};

TEST_F(ReturningMemberTest, SkipsNoAcknowledgedWrite) {
  RollBackBackups();
  WriteWithoutOldPrimary();
  EXPECT_FALSE(RejoinOldPrimary());
}

TEST_F(ReturningMemberTest, SkipsNoAcknowledgedWriteAfterFurtherMerges) {
  RollBackBackups();
  WriteWithoutOldPrimary();
  RestartBackups(6);
  EXPECT_FALSE(RejoinOldPrimary());
}

TEST_F(ReturningMemberTest, KeepsItsReplicaWithoutARollback) {
  WriteWithoutOldPrimary();
  RestartBackups(6);
  EXPECT_TRUE(RejoinOldPrimary());
}

// K1091. The member returns as a follower, and so takes part in no merge.
TEST_F(ReturningMemberTest, KeepsItsReplicaThroughSeveralOutages) {
  cluster->StartNode(*primary);
  for (Node* backup : backups) cluster->StartNode(*backup);
  writer = &OpenClient(AccessMode::kWriter);
  WaitUntilHealthy();
  const Task<ChunkRecord> change = WaitForLearner();
  Node* const absent = FindBackups()[0];
  backups = FindMembers();
  std::erase(backups, absent);
  for (size_t round = 0; round < 2 * kMaxForksPerReplica; ++round) {
    absent->machine.LosePower();
    RestartBackups(1);
    cluster->StartNode(*absent);
    WaitUntilHealthy();
    ASSERT_TRUE(IsOk(cluster->RunTask(writer->Write({0, 1}))));
    simulation.RunFor(1s);
  }
  EXPECT_FALSE(change.IsDone());
}

// K1000. The writer repeats an earlier write first, which the old primary has never received.
class CheckpointedWriteTest : public ScenarioTest {};

TEST_F(CheckpointedWriteTest, OldPrimarySkipsNoLaterRecord) {
  StartCluster({}, /*cell_count=*/4, kBlockBytes);
  RecordedClient& writer = OpenClient(AccessMode::kWriter);
  Node& primary = FindPrimary();
  const std::vector<Node*> backups = FindBackups();
  simulation.RunFor(2s);
  std::vector<DriveSnapshot> disks;
  disks.reserve(backups.size());
  for (Node* backup : backups) disks.push_back(backup->machine.GetDrive().TakeSnapshot());
  cluster->SetMessageFilter([&](const NetworkPort&, const NetworkPort&, const Message& sent) {
    const auto write = MatchMessage(sent, kWrite);
    const bool is_dropped = (write && write->body.request_id == 1) || MatchResponse(sent, kWrite);
    return is_dropped ? FilterAction::kDrop : FilterAction::kDeliver;
  });
  std::ignore = writer.Write({0, 1});
  std::ignore = writer.Write({1, 2});
  simulation.RunFor(5ms);
  for (size_t index = 0; index < backups.size(); ++index) {
    backups[index]->machine.LosePower();
    backups[index]->ReplaceDisk(disks[index]);
    cluster->GetReplicaMonitor().ForgetReplicas(ComputeNodeId(backups[index]->GetName()));
  }
  cluster->GetMonitor().ObserveRollback();
  simulation.RunFor(10s);
  primary.machine.LosePower();
  cluster->SetMessageFilter(nullptr);
  for (Node* backup : backups) cluster->StartNode(*backup);
  ASSERT_TRUE(IsOk(cluster->RunTask(writer.ResolveWrites(30s))));
  cluster->StartNode(primary);
  CheckContents();
}

// K1006. Only the old primary keeps a cut that the leader has not heard of.
class EarlierCutTest : public ScenarioTest {
 protected:
  void SetUp() override {
    StartCluster({}, /*cell_count=*/4, kBlockBytes);
    RecordedClient& writer = OpenClient(AccessMode::kWriter);
    snapshots.emplace(*cluster, *volume);
    ASSERT_TRUE(IsOk(cluster->RunTask(snapshots->CreateSnapshot()).status()));
    ASSERT_TRUE(IsOk(cluster->RunTask(writer.Write({0, 1}))));
    primary = &FindPrimary();
    const std::vector<Node*> backups = FindBackups();
    simulation.RunFor(2s);
    std::vector<DriveSnapshot> disks;
    disks.reserve(backups.size());
    for (Node* backup : backups) disks.push_back(backup->machine.GetDrive().TakeSnapshot());
    cluster->SetMessageFilter([](const NetworkPort&, const NetworkPort&, const Message& sent) {
      return MatchResponse(sent, kMarkSnapshots) ? FilterAction::kDrop : FilterAction::kDeliver;
    });
    auto creation = snapshots->CreateSnapshot();
    simulation.RunFor(10ms);
    for (size_t index = 0; index < backups.size(); ++index) {
      backups[index]->machine.LosePower();
      backups[index]->ReplaceDisk(disks[index]);
      cluster->GetReplicaMonitor().ForgetReplicas(ComputeNodeId(backups[index]->GetName()));
    }
    cluster->GetMonitor().ObserveRollback();
    simulation.RunFor(10s);
    primary->machine.LosePower();
    cluster->SetMessageFilter([](const NetworkPort&, const NetworkPort&, const Message& sent) {
      return MatchMessage(sent, kMarkSnapshots) ? FilterAction::kDrop : FilterAction::kDeliver;
    });
    for (Node* backup : backups) cluster->StartNode(*backup);
    ASSERT_TRUE(IsOk(cluster->RunTask(writer.Write({0, 1}))));
    cluster->SetMessageFilter(nullptr);
    const Result<SnapshotId> id = cluster->RunTask(std::move(creation));
    ASSERT_TRUE(IsOk(id.status()));
    snapshot_id = *id;
    ASSERT_TRUE(IsOk(cluster->RunTask(snapshots->CheckSnapshot(snapshot_id))));
  }

  std::optional<SnapshotWorkload> snapshots;
  SnapshotId snapshot_id = 0;
  Node* primary = nullptr;
};

TEST_F(EarlierCutTest, OldPrimaryKeepsNoEarlierCut) {
  cluster->StartNode(*primary);
  WaitUntilHealthy();
  while (&FindPrimary() != primary) {
    Node& other = FindPrimary();
    other.machine.LosePower();
    simulation.RunFor(3s);
    cluster->StartNode(other);
    simulation.RunFor(3s);
    ASSERT_LT(simulation.GetTime(), 120s);
  }
  // A violation ends the simulation before the check has returned.
  EXPECT_TRUE(IsOk(cluster->RunTask(snapshots->CheckSnapshot(snapshot_id))))
      << cluster->GetVerdict().GetViolation();
}

// The old primary has not been asked to start the new epoch.
TEST_F(EarlierCutTest, OldPrimaryClonesNoEarlierCut) {
  int replica_count = 0;
  cluster->SetMessageFilter([&](const NetworkPort& from, const NetworkPort&, const Message& sent) {
    const auto response = MatchResponse(sent, kCloneReplicas);
    if (response && from.machine == primary->GetName()) {
      replica_count += response->body.replicas_size();
    }
    return MatchMessage(sent, kStart) ? FilterAction::kDrop : FilterAction::kDeliver;
  });
  cluster->StartNode(*primary);
  simulation.RunFor(1s);
  CloneWorkload clones(*cluster, *volume, *snapshots);
  auto clone = clones.CloneSnapshot(snapshot_id);
  simulation.RunFor(1s);
  cluster->SetMessageFilter(nullptr);
  EXPECT_EQ(replica_count, 0);
  EXPECT_TRUE(IsOk(cluster->RunTask(std::move(clone)).status()));
  WaitUntilHealthy();
}

// A reader sees a write without an answer, and a snapshot is requested. The writer learns its ID
// from the refusal of a later write. A rollback then removes the first write from a backup.
class WriteBeforeCutTest : public ScenarioTest {
 protected:
  // The other backup receives the records after the first write if `leaves_gap`, and else none.
  void CheckSnapshotAfterRollback(bool leaves_gap, bool pauses_primary = false) {
    StartCluster({}, /*cell_count=*/4, kBlockBytes);
    RecordedClient& writer = OpenClient(AccessMode::kWriter);
    RecordedClient& reader = OpenClient(AccessMode::kReader);
    SnapshotWorkload snapshots(*cluster, *volume);
    ASSERT_TRUE(IsOk(cluster->RunTask(snapshots.CreateSnapshot()).status()));
    ASSERT_TRUE(IsOk(cluster->RunTask(writer.Write({2, 3}))));
    Node& primary = FindPrimary();
    const std::vector<Node*> backups = FindBackups();
    simulation.RunFor(2s);
    const DriveSnapshot disk = backups[0]->machine.GetDrive().TakeSnapshot();
    const RequestId first_id = writer.GetNextRequestId();
    cluster->SetMessageFilter([&](const NetworkPort&, const NetworkPort& to, const Message& sent) {
      const auto append = MatchMessage(sent, kAppend);
      const bool is_withheld = append && to.machine == backups[1]->GetName() &&
                               (!leaves_gap || append->body.record.request_id == first_id);
      const bool is_dropped = is_withheld || MatchMessage(sent, kFetch) ||
                              MatchResponse(sent, kWrite) || MatchResponse(sent, kMarkSnapshots) ||
                              GetEnvelope(sent).method_id == kPingMethodId;
      return is_dropped ? FilterAction::kDrop : FilterAction::kDeliver;
    });
    std::ignore = writer.Write({0, 1});
    simulation.RunFor(5ms);
    ASSERT_TRUE(IsOk(cluster->RunTask(reader.Read({0, 1}))));
    auto creation = snapshots.CreateSnapshot();
    simulation.RunFor(10ms);
    std::ignore = writer.Write({1, 2});
    simulation.RunFor(5ms);
    if (pauses_primary) {
      primary.process->Pause();
    } else {
      primary.machine.LosePower();
    }
    backups[0]->machine.LosePower();
    backups[0]->ReplaceDisk(disk);
    cluster->GetReplicaMonitor().ForgetReplicas(ComputeNodeId(backups[0]->GetName()));
    cluster->GetMonitor().ObserveRollback();
    cluster->SetMessageFilter(nullptr);
    cluster->StartNode(*backups[0]);
    EXPECT_EQ(cluster->RunTask(writer.ResolveWrites(10s)).ok(), !leaves_gap);
    if (pauses_primary) {
      // The first record of the epoch then follows the start at once.
      std::ignore = writer.Write({3, 4});
      simulation.RunFor(100ms);
      primary.process->Resume();
    }
    cluster->StartNode(primary);
    const Result<SnapshotId> id = cluster->RunTask(std::move(creation));
    ASSERT_TRUE(IsOk(id.status()));
    EXPECT_TRUE(IsOk(cluster->RunTask(snapshots.CheckSnapshot(*id))));
  }
};

// K1211
TEST_F(WriteBeforeCutTest, RepeatedWritePrecedesTheCut) { CheckSnapshotAfterRollback(false); }

// K1211
TEST_F(WriteBeforeCutTest, GapBeforeTheCutNeedsTheThirdMember) { CheckSnapshotAfterRollback(true); }

// K1254. The third member answers in the epoch whose first merge has staged no-ops.
TEST_F(WriteBeforeCutTest, SecondMergeOfAnEpochReusesNoSeq) {
  CheckSnapshotAfterRollback(/*leaves_gap=*/true, /*pauses_primary=*/true);
}

// K1093. A lagging member copies a cut that the leader has not heard of, and its source stops.
class CopiedCutTest : public ScenarioTest {
 protected:
  static constexpr size_t kCellCount = 64;  // Twice the size of a log.

  enum class CopyStage : uint8_t { kWithinPass, kWithinFreeze, kAfterPass };

  void SetUp() override {
    StartCluster({}, kCellCount, 256 * kKiB);
    writer = &OpenClient(AccessMode::kWriter);
    snapshots.emplace(*cluster, *volume);
    ASSERT_TRUE(IsOk(cluster->RunTask(snapshots->CreateSnapshot()).status()));
    primary = &FindPrimary();
    current = FindBackups()[0];
    lagging = FindBackups()[1];
    simulation.RunFor(2s);
    InterruptLaggingMember();
    WriteAllCells();
  }

  virtual void InterruptLaggingMember() { lagging->machine.LosePower(); }

  // `lagging` then copies before its start, and so is told no complete prefix (P1).
  void StartEpochWithoutLaggingMember() {
    for (Node* node : {primary, current}) node->machine.LosePower();
    for (Node* node : {primary, current}) cluster->StartNode(*node);
    WriteAllCells();
    if (&FindPrimary() != primary) std::swap(primary, current);
  }

  void WriteAllCells() {
    for (size_t cell = 0; cell < kCellCount; ++cell) {
      ASSERT_TRUE(IsOk(cluster->RunTask(writer->Write({cell, cell + 1}))));
    }
  }

  // M3. These messages would let the controller detect a rollback, or report the marker.
  bool RevealsLogPosition(const NetworkPort& from, const NetworkPort& to,
                          const Message& sent) const {
    if (to.machine == lagging->GetName()) return GetEnvelope(sent).method_id == kPingMethodId;
    return to.machine.starts_with("controller") &&
           (from.machine == primary->GetName() || from.machine == current->GetName());
  }

  // Holds the first step of freezing the image of `lagging`.
  void HoldLayerSummary() {
    lagging->machine.GetDrive().SetFilter([this](const DiskOperation& operation) {
      const bool is_held = operation.type == DiskOperationType::kWrite &&
                           operation.range.offset == GetSummaryOffset(0);
      is_copy_blocked |= is_held;
      return is_held;
    });
  }

  // Starts `lagging`, and blocks its copy at `stage`.
  void CopyUntil(CopyStage stage) {
    cluster->SetMessageFilter(
        [this, stage, first_id = std::optional<SnapshotId>()](
            const NetworkPort& from, const NetworkPort& to, const Message& sent) mutable {
          bool is_dropped = RevealsLogPosition(from, to, sent);
          if (const auto request = MatchMessage(sent, kReadImage)) {
            if (!first_id) first_id = DecodeFrozenId(*request);
            is_dropped = stage == CopyStage::kWithinPass ? request->body.range.offset > 0
                                                         : DecodeFrozenId(*request) > *first_id;
            is_copy_blocked |= is_dropped;
          }
          return is_dropped ? FilterAction::kDrop : FilterAction::kDeliver;
        });
    if (stage == CopyStage::kWithinFreeze) HoldLayerSummary();
    cluster->StartNode(*lagging);
    ASSERT_TRUE(cluster->RunUntil([this] { return is_copy_blocked; }, 5s));
    simulation.RunFor(100ms);
  }

  void InterruptCopyOfCut(CopyStage stage) {
    simulation.RunFor(2s);
    for (Node* node : {primary, current}) {
      disks.emplace(node, node->machine.GetDrive().TakeSnapshot());
    }
    cluster->SetMessageFilter([](const NetworkPort&, const NetworkPort&, const Message& sent) {
      return MatchResponse(sent, kMarkSnapshots) ? FilterAction::kDrop : FilterAction::kDeliver;
    });
    creation = snapshots->CreateSnapshot();
    simulation.RunFor(10ms);
    CopyUntil(stage);
    for (Node* node : {primary, current}) node->machine.LosePower();
    cluster->SetMessageFilter([](const NetworkPort&, const NetworkPort&, const Message& sent) {
      return MatchMessage(sent, kMarkSnapshots) ? FilterAction::kDrop : FilterAction::kDeliver;
    });
  }

  void RestartRolledBack(Node& node) {
    node.ReplaceDisk(disks.at(&node));
    cluster->GetReplicaMonitor().ForgetReplicas(ComputeNodeId(node.GetName()));
    cluster->GetMonitor().ObserveRollback();
    cluster->StartNode(node);
  }

  void CheckSnapshotOnAllReplicas() {
    const Result<SnapshotId> id = cluster->RunTask(std::move(creation));
    ASSERT_TRUE(IsOk(id.status()));
    for (Node* node : {primary, lagging}) cluster->StartNode(*node);
    simulation.RunFor(3s);
    WaitUntilHealthy();
    EXPECT_TRUE(IsOk(cluster->RunTask(snapshots->CheckSnapshot(*id))))
        << cluster->GetVerdict().GetViolation();
    CheckContents();
  }

  RecordedClient* writer = nullptr;
  std::optional<SnapshotWorkload> snapshots;
  Task<Result<SnapshotId>> creation;
  Node* primary = nullptr;
  Node* current = nullptr;
  Node* lagging = nullptr;
  std::map<Node*, DriveSnapshot> disks;
  bool is_copy_blocked = false;
};

TEST_F(CopiedCutTest, MemberOfTheMergeAbortsItsCopy) {
  InterruptCopyOfCut(CopyStage::kWithinPass);
  RestartRolledBack(*current);
  ASSERT_TRUE(IsOk(cluster->RunTask(writer->Write({0, 1}))));
  cluster->SetMessageFilter(nullptr);
  CheckSnapshotOnAllReplicas();
}

// K1252. It stops before its start, and returns when the log has no fork any more.
TEST_F(CopiedCutTest, MemberOfTheMergeAbortsItsCopyAfterLaterMerges) {
  InterruptCopyOfCut(CopyStage::kWithinPass);
  bool has_started = false;
  cluster->SetMessageFilter(
      [&](const NetworkPort& from, const NetworkPort& to, const Message& sent) {
        has_started |= MatchMessage(sent, kStart).has_value();
        const bool is_dropped = MatchMessage(sent, kMarkSnapshots) ||
                                (from.machine == lagging->GetName() && MatchMessage(sent, kSeal)) ||
                                (to.machine == lagging->GetName() && MatchMessage(sent, kStart));
        return is_dropped ? FilterAction::kDrop : FilterAction::kDeliver;
      });
  RestartRolledBack(*current);
  auto write = writer->Write({0, 1});
  ASSERT_TRUE(cluster->RunUntil([&] { return has_started; }, 10s));
  lagging->machine.LosePower();
  RestartRolledBack(*primary);
  ASSERT_TRUE(IsOk(cluster->RunTask(std::move(write))));
  current->machine.LosePower();
  cluster->StartNode(*current);
  ASSERT_TRUE(IsOk(cluster->RunTask(writer->Write({0, 1}))));
  cluster->SetMessageFilter(nullptr);
  CheckSnapshotOnAllReplicas();
}

TEST_F(CopiedCutTest, MergeWaitsForTheSourceOfAFrozenCut) {
  InterruptCopyOfCut(CopyStage::kAfterPass);
  RestartRolledBack(*current);
  auto write = writer->Write({0, 1});
  simulation.RunFor(5s);
  cluster->StartNode(*primary);
  ASSERT_TRUE(IsOk(cluster->RunTask(std::move(write))));
  cluster->SetMessageFilter(nullptr);
  CheckSnapshotOnAllReplicas();
}

// The seal reply precedes the end of the freeze.
TEST_F(CopiedCutTest, MergeWaitsForTheSourceOfAnUnfinishedFreeze) {
  InterruptCopyOfCut(CopyStage::kWithinFreeze);
  bool has_replied = false;
  cluster->SetMessageFilter([&](const NetworkPort&, const NetworkPort&, const Message& sent) {
    has_replied |= MatchResponse(sent, kSeal).has_value();
    return MatchMessage(sent, kMarkSnapshots) ? FilterAction::kDrop : FilterAction::kDeliver;
  });
  RestartRolledBack(*current);
  auto write = writer->Write({0, 1});
  ASSERT_TRUE(cluster->RunUntil([&] { return has_replied; }, 3s));
  simulation.RunFor(10ms);
  lagging->machine.GetDrive().SetFilter(nullptr);
  lagging->machine.GetDrive().ReleaseHeldOperations();
  simulation.RunFor(5s);
  cluster->StartNode(*primary);
  ASSERT_TRUE(IsOk(cluster->RunTask(std::move(write))));
  cluster->SetMessageFilter(nullptr);
  CheckSnapshotOnAllReplicas();
}

TEST_F(CopiedCutTest, FrozenCutDelaysNoMergeWithoutARollback) {
  InterruptCopyOfCut(CopyStage::kAfterPass);
  cluster->StartNode(*current);
  ASSERT_TRUE(IsOk(cluster->RunTask(writer->Write({0, 1}))));
  cluster->SetMessageFilter(nullptr);
  CheckSnapshotOnAllReplicas();
}

TEST_F(CopiedCutTest, MemberOutsideTheMergeKeepsNoFrozenCut) {
  StartEpochWithoutLaggingMember();
  InterruptCopyOfCut(CopyStage::kAfterPass);
  lagging->machine.LosePower();
  for (Node* node : {primary, current}) RestartRolledBack(*node);
  ASSERT_TRUE(IsOk(cluster->RunTask(writer->Write({0, 1}))));
  cluster->SetMessageFilter(nullptr);
  CheckSnapshotOnAllReplicas();
}

// Its blocks pass the fork, but they are from the merged log.
TEST_F(CopiedCutTest, CopyAfterTheForkResumesAfterARestart) {
  StartEpochWithoutLaggingMember();
  CopyUntil(CopyStage::kWithinPass);
  lagging->machine.LosePower();
  int begin_count = 0;
  cluster->SetMessageFilter([&](const NetworkPort&, const NetworkPort&, const Message& sent) {
    begin_count += MatchMessage(sent, kBeginCopy).has_value();
    return FilterAction::kDeliver;
  });
  cluster->StartNode(*lagging);
  CheckContents();
  cluster->SetMessageFilter(nullptr);
  EXPECT_EQ(begin_count, 0);
}

// K1213. The fork of the last merge exceeds kMaxForksPerReplica, unless the copy ends the others.
class CopyAfterSeveralForksTest : public CopiedCutTest {
 protected:
  Epoch GetEpoch() { return GetVolumeInfo().chunks(0).epoch(); }

  // The epochs of these forks are at least `min_epoch_gap` apart. A further one that is closer to
  // the last is combined with it.
  void AddMaxForks(Epoch min_epoch_gap) {
    StartEpochWithoutLaggingMember();
    for (size_t count = 1; count < kMaxForksPerReplica; ++count) {
      for (const Epoch fork_epoch = GetEpoch(); GetEpoch() + 1 < fork_epoch + min_epoch_gap;) {
        Node& node = FindPrimary();
        cluster->StopNodeGracefully(node);
        simulation.RunFor(15s);
        cluster->StartNode(node);
        ASSERT_NO_FATAL_FAILURE(WriteAllCells());
      }
      StartEpochWithoutLaggingMember();
    }
  }

  void AddForkAfterCopy() {
    lagging->machine.LosePower();
    cluster->SetMessageFilter(nullptr);
    StartEpochWithoutLaggingMember();
  }

  Status WriteThroughLaggingMember() {
    current->machine.LosePower();
    cluster->StartNode(*lagging);
    return cluster->RunTask(writer->Write({0, 1}, 15s));
  }
};

TEST_F(CopyAfterSeveralForksTest, CopyAfterSeveralForksIsKeptThroughAnother) {
  AddMaxForks(/*min_epoch_gap=*/2);
  CopyUntil(CopyStage::kWithinPass);
  AddForkAfterCopy();
  EXPECT_TRUE(IsOk(WriteThroughLaggingMember()));
}

// A primary that never serves removes no forks.
TEST_F(CopyAfterSeveralForksTest, DISABLED_CopyOfAnUnservedEpochIsKept) {
  constexpr Epoch kMinEpochGap = 16;  // Far above the epochs that the two failovers below take.
  ASSERT_NO_FATAL_FAILURE(AddMaxForks(kMinEpochGap));
  const Epoch fork_epoch = GetEpoch();
  cluster->StopNodeGracefully(*current);
  simulation.RunFor(200ms);
  primary->machine.LosePower();
  cluster->SetMessageFilter([=, this](const NetworkPort&, const NetworkPort&, const Message& sent) {
    const auto request = MatchMessage(sent, kReadImage);
    const bool continues_copy = request && request->body.range.offset > 0;
    is_copy_blocked |= continues_copy;
    const auto status = MatchMessage(sent, kStatus);
    const bool reports_start = status && status->body.started_epoch > fork_epoch;
    return continues_copy || reports_start ? FilterAction::kDrop : FilterAction::kDeliver;
  });
  for (Node* node : {primary, lagging}) cluster->StartNode(*node);
  ASSERT_TRUE(cluster->RunUntil([this] { return is_copy_blocked; }, 60s));
  simulation.RunFor(100ms);
  AddForkAfterCopy();
  ASSERT_LT(GetEpoch(), fork_epoch + kMinEpochGap);
  uint64_t& refusal_count =
      GetTestHooks().coverage_counts["replica_of_other_history_refused_start"];
  refusal_count = 0;
  const Status status = WriteThroughLaggingMember();
  ASSERT_TRUE(status.ok() || (status.code() == StatusCode::kTimeout && refusal_count > 0))
      << "the write failed for another cause: " << status.message();
  EXPECT_TRUE(IsOk(status)) << "the intact member was taken for diverged";
}

// K1093. The copied cut has the seq of a write that its epoch has voided. A rollback to before the
// start of that epoch restores the write.
class CopiedCutOfLaterEpochTest : public CopiedCutTest {
 protected:
  // Its process keeps running, so the next merge needs no witness.
  void InterruptLaggingMember() override {
    cluster->SetMessageFilter(
        [this](const NetworkPort& from, const NetworkPort& to, const Message& sent) {
          return IsDropped(from, to, sent) ? FilterAction::kDrop : FilterAction::kDeliver;
        });
  }

  bool IsDropped(const NetworkPort& from, const NetworkPort& to, const Message& sent) {
    if (const auto request = MatchMessage(sent, kReadImage)) {
      if (!first_frozen_id) first_frozen_id = DecodeFrozenId(*request);
      is_copy_blocked |= copy_stage == CopyStage::kWithinPass
                             ? request->body.range.offset > 0
                             : DecodeFrozenId(*request) > *first_frozen_id;
      return is_copy_blocked;
    }
    if (is_lagging && to.machine == lagging->GetName() &&
        (MatchMessage(sent, kAppend) || MatchMessage(sent, kProbe) || MatchMessage(sent, kStart))) {
      return true;
    }
    if (!is_old_primary_hidden) return false;
    // M3. Nobody learns its log position, and it takes no part in the merge.
    if (from.machine == current->GetName()) {
      return GetEnvelope(sent).method_id == kPingMethodId || to.machine.starts_with("controller") ||
             MatchMessage(sent, kAppend) || MatchResponse(sent, kSeal) ||
             MatchResponse(sent, kFetch) || MatchMessage(sent, kProbe);
    }
    return (to.machine != current->GetName() && MatchMessage(sent, kWrite)) ||
           MatchResponse(sent, kMarkSnapshots);
  }

  void CopyCutAndRollBackSource(CopyStage stage) {
    copy_stage = stage;
    simulation.RunFor(2s);
    std::swap(primary, current);
    is_old_primary_hidden = true;
    auto write = writer->Write({0, 1});
    simulation.RunFor(10ms);
    disks.emplace(current, current->machine.GetDrive().TakeSnapshot());
    simulation.RunFor(3s);
    ASSERT_EQ(&FindPrimary(), primary);
    creation = snapshots->CreateSnapshot();
    simulation.RunFor(100ms);
    is_lagging = false;
    ASSERT_TRUE(cluster->RunUntil([this] { return is_copy_blocked; }, 5s));
    simulation.RunFor(100ms);
    for (Node* node : {primary, current}) node->machine.LosePower();
    cluster->SetMessageFilter([](const NetworkPort&, const NetworkPort&, const Message& sent) {
      return MatchMessage(sent, kMarkSnapshots) ? FilterAction::kDrop : FilterAction::kDeliver;
    });
    RestartRolledBack(*current);
    simulation.RunFor(5s);
    cluster->StartNode(*primary);
    ASSERT_TRUE(IsOk(cluster->RunTask(std::move(write))));
    cluster->SetMessageFilter(nullptr);
  }

  CopyStage copy_stage = CopyStage::kAfterPass;
  std::optional<SnapshotId> first_frozen_id;
  bool is_lagging = true;
  bool is_old_primary_hidden = false;
};

TEST_F(CopiedCutOfLaterEpochTest, MemberKeepsNoOpenCopy) {
  CopyCutAndRollBackSource(CopyStage::kWithinPass);
  CheckSnapshotOnAllReplicas();
}

TEST_F(CopiedCutOfLaterEpochTest, MemberKeepsNoFrozenCut) {
  CopyCutAndRollBackSource(CopyStage::kAfterPass);
  CheckSnapshotOnAllReplicas();
}

}  // namespace
}  // namespace cleat
