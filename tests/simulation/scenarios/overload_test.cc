// Transfers that outlast the default timeouts, and floods of requests.

#include "chunkserver/peer_messages.h"
#include "chunkserver/shard/volume_table.h"
#include "rpc/client_messages.h"
#include "simulation/harness/message_decoding.h"
#include "simulation/scenarios/scenario_test.h"

namespace cleat {
namespace {

class OverloadTest : public ScenarioTest {
 protected:
  // Commits a record without the backup at `lagging_index`, kills the primary, and makes the
  // transfer of the record take 4 s.
  void CheckRecoveryWithSlowFetch(size_t lagging_index) {
    StartCluster({}, 1, 512 * kKiB);
    RecordedClient& writer = OpenClient(AccessMode::kWriter);
    Node& primary = FindPrimary();
    const Node& lagging = *FindBackups()[lagging_index];
    cluster->SetMessageFilter([&](const NetworkPort&, const NetworkPort& to,
                                  const Message& message) {
      const bool is_withheld = to.machine == lagging.GetName() && MatchMessage(message, kAppend);
      return is_withheld ? FilterAction::kDrop : FilterAction::kDeliver;
    });
    ASSERT_TRUE(IsOk(cluster->RunTask(writer.Write({0, 1}))));
    primary.machine.CrashProcesses();
    cluster->SetMessageFilter(nullptr);
    simulation.GetNetwork().GetOptions().transfer_time_per_kib = 8ms;
    EXPECT_TRUE(IsOk(cluster->RunTask(writer.Discard({0, 1}, 60s))));
  }
};

TEST_F(OverloadTest, NewPrimaryRecoversWithSlowFetch) { CheckRecoveryWithSlowFetch(0); }

TEST_F(OverloadTest, BackupRecoversWithSlowFetch) { CheckRecoveryWithSlowFetch(1); }

TEST_F(OverloadTest, BacklogOnASlowNetworkWaitsInTheClient) {
  constexpr size_t kWriteCount = 400;
  StartCluster({}, kWriteCount, 16 * kKiB);
  RecordedClient& writer = OpenClient(AccessMode::kWriter);
  RecordedClient& reader = OpenClient(AccessMode::kReader);
  const Epoch epoch = GetVolumeInfo().chunks(0).epoch();
  size_t sent_count = 0;
  size_t fetch_count = 0;
  cluster->SetMessageFilter([&](const NetworkPort&, const NetworkPort&, const Message& message) {
    sent_count += MatchMessage(message, kWrite) ? 1 : 0;
    fetch_count += MatchMessage(message, kFetch) ? 1 : 0;
    return FilterAction::kDeliver;
  });
  simulation.GetNetwork().GetOptions().transfer_time_per_kib = 1ms;
  std::vector<Task<Status>> writes;
  while (writes.size() < kWriteCount)
    writes.push_back(writer.Write({writes.size(), writes.size() + 1}));
  simulation.RunFor(3s);
  EXPECT_LE(sent_count - CountDone(writes), 16);
  EXPECT_TRUE(IsOk(cluster->RunTask(reader.Read({0, 1}))));
  simulation.RunFor(4500ms);  // The network needs 6.4 s.
  EXPECT_EQ(CountDone(writes), kWriteCount);
  EXPECT_EQ(sent_count, kWriteCount);
  EXPECT_EQ(fetch_count, 0);
  EXPECT_EQ(GetVolumeInfo().chunks(0).epoch(), epoch);
  cluster->SetMessageFilter(nullptr);
}

TEST_F(OverloadTest, SerialWriteIsReplicatedInTheForegroundBesideABurst) {
  constexpr size_t kPageCount = 64;
  StartCluster({}, kPageCount + 1, 16 * kKiB);
  RecordedClient& writer = OpenClient(AccessMode::kWriter);
  size_t foreground_count = 0;
  cluster->SetMessageFilter([&](const NetworkPort&, const NetworkPort&, const Message& message) {
    if (!MatchMessage(message, kAppend)) return FilterAction::kDeliver;
    if (GetEnvelope(message).work_class == WorkClass::kForeground) ++foreground_count;
    return FilterAction::kDrop;
  });
  std::vector<Task<Status>> writes;
  while (writes.size() < kPageCount)
    writes.push_back(writer.Write({writes.size(), writes.size() + 1}));
  writes.push_back(writer.Write({kPageCount, kPageCount + 1}, kNoTimeout, {.is_serial = true}));
  simulation.RunFor(10ms);
  EXPECT_EQ(foreground_count, 2 * (kPriorityBudgetCost / kPageCost + 1));  // To two backups.
  cluster->SetMessageFilter(nullptr);
  for (Task<Status>& write : writes) EXPECT_TRUE(IsOk(cluster->RunTask(std::move(write))));
}

TEST(ShardVolumeTest, BoundsTheForegroundRequestsOfAllClients) {
  ShardVolume volume;
  for (const auto& [is_read, expected_count] : {std::pair{true, 16}, {false, 32}}) {
    std::vector<PriorityBudget::Ticket> tickets(64);
    for (auto& ticket : tickets) ticket = volume.priority.AddRequest({16 * kKiB, is_read});
    EXPECT_EQ(std::ranges::count(tickets, true, &PriorityBudget::Ticket::is_foreground),
              expected_count);
  }
}

TEST_F(OverloadTest, DelayedBackupGetsNoMoreAppendsAndCatchesUp) {
  constexpr size_t kWriteCount = 60;
  StartCluster({}, kWriteCount);
  RecordedClient& writer = OpenClient(AccessMode::kWriter);
  const std::string backup = FindBackups()[0]->GetName();
  const std::string primary = FindPrimary().GetName();
  size_t append_count = 0;
  cluster->SetMessageFilter([&](const NetworkPort&, const NetworkPort& to, const Message& message) {
    append_count += to.machine == backup && MatchMessage(message, kAppend) ? 1 : 0;
    return FilterAction::kDeliver;
  });
  simulation.GetNetwork().Partition(primary, backup, PartitionMode::kDelay);
  for (size_t index = 0; index < kWriteCount; ++index) {
    ASSERT_TRUE(IsOk(cluster->RunTask(writer.Write({index, index + 1}))));
    simulation.RunFor(5ms);
  }
  EXPECT_LT(append_count, kWriteCount * 2 / 3);
  cluster->SetMessageFilter(nullptr);
  simulation.GetNetwork().HealAllPartitions();
  WaitUntilHealthy();
  CheckContents();
}

TEST_F(OverloadTest, DependentWritesDoNotTakeTheConnectionWindowOfTheirDependencies) {
  constexpr size_t kChunkCount = 34;
  StartCluster({.store = {.log_bytes = 512 * kMiB}}, 1, kBlockBytes, 3 * kChunkCount * kChunkBytes);
  const proto::VolumeInfo info = GetVolumeInfo();
  CellLayout layout;
  std::vector<size_t> first_cells;
  for (int index = 0; index < info.chunks_size() && first_cells.size() < kChunkCount; ++index) {
    if (info.chunks(index).primary() != info.chunks(0).primary()) continue;
    const std::vector<uint64_t> sizes =
        first_cells.size() < 32 ? std::vector{132 * kKiB, 128 * kKiB, 128 * kKiB, 1792 * kKiB}
                                : std::vector{4 * kKiB, 32 * kMiB - 4 * kKiB};
    first_cells.push_back(layout.AddRegion(index * kChunkBytes, sizes).begin);
  }
  ASSERT_EQ(first_cells.size(), kChunkCount);
  volume.emplace(cluster->GetVerdict(), std::string(volume->name), VolumeId(volume->id), layout);
  RecordedClient& writer = OpenClient(AccessMode::kWriter);
  std::vector<Task<Status>> writes;
  for (size_t index = 0; index < kChunkCount; ++index) {
    const auto write = [&](size_t begin, size_t end) {
      writes.push_back(writer.Write({first_cells[index] + begin, first_cells[index] + end}, 600s));
    };
    write(0, 1);
    if (index < 32) {
      write(1, 4);  // Waits in the chunk's bulk window.
      write(1, 2);
      write(2, 3);
    } else {
      write(0, 2);
    }
  }
  simulation.RunFor(120s);
  EXPECT_EQ(CountDone(writes), writes.size());
}

TEST_F(OverloadTest, FloodOfVerifyRequestsIsRefused) {
  constexpr size_t kRequestCount = 1500;
  StartCluster({}, 1);
  size_t refusal_count = 0;
  cluster->SetMessageFilter([&](const NetworkPort&, const NetworkPort&, const Message& message) {
    const Envelope envelope = GetEnvelope(message);
    refusal_count += envelope.method_id == kVerify.id && envelope.IsError() ? 1 : 0;
    return MatchMessage(message, kDigest) ? FilterAction::kHold : FilterAction::kDeliver;
  });
  const ChunkId chunk{volume->id, 0};
  std::vector<Task<Result<Packet<VerifyResponse>>>> calls;
  calls.reserve(kRequestCount);
  while (calls.size() < kRequestCount) {
    calls.push_back(GetAdministrator().CallPrimary(chunk, kVerify, {{chunk, 0}}));
  }
  simulation.RunFor(1s);
  EXPECT_GE(refusal_count, kRequestCount - 1024);

  cluster->SetMessageFilter(nullptr);
  simulation.GetNetwork().ReleaseHeldMessages();
  CheckContents();
}

}  // namespace
}  // namespace cleat
