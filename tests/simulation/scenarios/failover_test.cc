#include <set>

#include "chunkserver/peer_messages.h"
#include "replication/peer_support.h"
#include "rpc/client_messages.h"
#include "simulation/harness/message_decoding.h"
#include "simulation/scenarios/scenario_test.h"

namespace cleat {
namespace {

const Duration kFailoverBound = ControllerOptions().lease_duration + 5s;

using FailoverTest = ScenarioTest;

TEST_F(FailoverTest, PrimaryDiesWithSixtyWritesScatteredOverTheBackups) {
  constexpr size_t kWriteCount = 60;
  StartCluster({}, kWriteCount + 1);
  RecordedClient& writer = OpenClient(AccessMode::kWriter);
  Node& primary = FindPrimary();
  const std::vector<Node*> backups = FindBackups();

  // One backup gets every second record and the other every third, so some reach both and some
  // neither. No acknowledgment reaches the writer, so it repeats even the committed writes.
  std::map<std::string, std::set<Seq>> received_seqs;
  cluster->SetMessageFilter(
      [&](const NetworkPort& from, const NetworkPort& to, const Message& message) {
        if (from.machine != primary.GetName()) return FilterAction::kDeliver;
        if (const auto append = MatchMessage(message, kAppend)) {
          const Seq seq = append->body.record.seq;
          if (seq % (to.machine == backups[0]->GetName() ? 2 : 3) != 0) return FilterAction::kDrop;
          received_seqs[to.machine].insert(seq);
        }
        const bool is_dropped = MatchResponse(message, kWrite) || MatchResponse(message, kFetch);
        return is_dropped ? FilterAction::kDrop : FilterAction::kDeliver;
      });
  std::vector<Task<Status>> writes;
  writes.reserve(kWriteCount);
  for (size_t cell = 0; cell < kWriteCount; ++cell) {
    writes.push_back(writer.Write({cell % 4 == 3 ? cell - 2 : cell, cell + 1}));
  }
  simulation.RunFor(5ms);
  ASSERT_EQ(CountDone(writes), 0);
  ASSERT_GE(received_seqs[backups[1]->GetName()].size(), 10);
  ASSERT_NE(received_seqs[backups[0]->GetName()], received_seqs[backups[1]->GetName()]);
  // From here on, what this read shows must never disappear.
  ASSERT_TRUE(IsOk(cluster->RunTask(OpenClient(AccessMode::kReader).ReadAll()).status()));

  primary.machine.LosePower();
  cluster->SetMessageFilter(nullptr);
  ASSERT_TRUE(cluster->RunUntil([&] { return CountDone(writes) == kWriteCount; }, kFailoverBound));
  for (Task<Status>& write : writes) EXPECT_TRUE(IsOk(write.TakeResult()));
  ASSERT_TRUE(IsOk(cluster->RunTask(writer.ReadAll()).status()));
  cluster->StartNode(primary);
  CheckContents();
}

TEST_F(FailoverTest, KilledPrimaryIsReplacedBeforeItsSupportExpires) {
  StartCluster({.controller_count = 3}, 1);
  RecordedClient& writer = OpenClient(AccessMode::kWriter);
  simulation.RunFor(2s);
  Node& primary = FindPrimary();
  cluster->KillChunkserver(primary);
  EXPECT_TRUE(IsOk(cluster->RunTask(writer.Write({0, 1}), kPingInterval)));
  cluster->StartNode(primary);
  CheckContents();
}

TEST_F(FailoverTest, ResetConnectionsDeposeNoPrimary) {
  StartCluster({}, 1);
  RecordedClient& writer = OpenClient(AccessMode::kWriter);
  const Epoch epoch = GetVolumeInfo().chunks(0).epoch();
  cluster->Isolate(FindPrimary(), cluster->ListAllNodes(), PartitionMode::kDisconnect);
  simulation.RunFor(2 * kPingInterval);
  simulation.GetNetwork().HealAllPartitions();
  ASSERT_TRUE(IsOk(cluster->RunTask(writer.Write({0, 1}))));
  simulation.RunFor(2s);
  EXPECT_EQ(GetVolumeInfo().chunks(0).epoch(), epoch);
}

TEST_F(FailoverTest, LateExitReportDoesNotDeposeTheNextProcess) {
  StartCluster({}, 1);
  for (Node* node : FindMembers()) {
    cluster->KillChunkserver(*node, /*report_delay=*/20s);
    cluster->StartNode(*node);
  }
  simulation.RunFor(10s);
  const Epoch epoch = GetVolumeInfo().chunks(0).epoch();
  simulation.RunFor(20s);
  EXPECT_EQ(GetVolumeInfo().chunks(0).epoch(), epoch);
  CheckContents();
}

TEST_F(FailoverTest, BackupRejectsRecordOfStaleEpoch) {
  StartCluster({}, 1);
  RecordedClient& writer = OpenClient(AccessMode::kWriter);
  Node& old_primary = FindPrimary();
  const Epoch old_epoch = GetVolumeInfo().chunks(0).epoch();
  std::vector<StatusMessage> answers;
  cluster->SetMessageFilter([&](const NetworkPort&, const NetworkPort&, const Message& message) {
    const auto status = MatchMessage(message, kStatus);
    if (status && status->body.address.epoch == old_epoch) answers.push_back(status->body);
    const auto append = MatchMessage(message, kAppend);
    const bool is_held = append && append->body.address.epoch == old_epoch;
    return is_held ? FilterAction::kHold : FilterAction::kDeliver;
  });
  Task<Status> old_write = writer.Write({0, 1});
  ASSERT_TRUE(
      cluster->RunUntil([&] { return simulation.GetNetwork().GetHeldMessageCount() == 2; }, 1s));
  old_primary.process->Pause();
  ASSERT_TRUE(IsOk(cluster->RunTask(std::move(old_write), kFailoverBound)));
  ASSERT_TRUE(IsOk(cluster->RunTask(writer.Write({0, 1}))));

  answers.clear();
  simulation.GetNetwork().ReleaseHeldMessages();
  simulation.RunFor(100ms);
  ASSERT_EQ(answers.size(), 2);
  for (const StatusMessage& answer : answers) {
    EXPECT_EQ(answer.durable_seq, 0);
    EXPECT_GT(answer.sealed_epoch, old_epoch);
  }
  cluster->SetMessageFilter(nullptr);
  old_primary.process->Resume();
  CheckContents();
}

// The only other survivor copies its blocks before the primary would offer it a floor (C5).
TEST_F(FailoverTest, StallIsBoundedWhenTheSurvivorWasAwayForAMinute) {
  constexpr size_t kCellCount = 4096;
  constexpr Duration kWriteInterval = 4ms;  // 17 times a chunk's mean rate in the fleet.
  StartCluster({}, kCellCount, 16 * kKiB);
  RecordedClient& writer = OpenClient(AccessMode::kWriter);
  Node& primary = FindPrimary();
  Node& absent = *FindBackups()[0];
  absent.machine.LosePower();
  for (const Duration end_time = simulation.GetTime() + 60s; simulation.GetTime() < end_time;) {
    const size_t cell = simulation.GetRandom().DrawIndex(kCellCount);
    const Task<Status> write = writer.Write({cell, cell + 1});
    simulation.RunFor(kWriteInterval);
    ASSERT_TRUE(cluster->RunUntil([&] { return write.IsDone(); }, kFailoverBound));
  }
  ASSERT_EQ(writer.GetUnresolvedCount(), 0);

  uint64_t copied_bytes = 0;
  cluster->SetMessageFilter([&](const NetworkPort&, const NetworkPort&, const Message& message) {
    if (MatchResponse(message, kReadImage)) copied_bytes += message.payload.size();
    return FilterAction::kDeliver;
  });
  primary.machine.LosePower();
  cluster->StartNode(absent);
  const Duration failure_time = simulation.GetTime();
  ASSERT_TRUE(IsOk(cluster->RunTask(writer.Write({0, 1}), kFailoverBound)));
  RecordProperty("simulated_stall_ms", fmt::to_string((simulation.GetTime() - failure_time) / 1ms));
  EXPECT_GT(copied_bytes, 32 * kMiB);
  cluster->SetMessageFilter(nullptr);
  cluster->StartNode(primary);
  CheckContents();
}

}  // namespace
}  // namespace cleat
