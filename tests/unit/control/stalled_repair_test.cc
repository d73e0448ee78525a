// Rebuilds beside nodes that send heartbeats but do no work, and beside copies that cannot advance.

#include "unit/control/test_cluster.h"

namespace cleat {
namespace {

class StalledRepairTest : public ClusterTest {
 protected:
  StalledRepairTest() {
    options_.rebuild_delay = 20s;
    options_.balance_interval = 1h;
  }

  void AddSpareNode(const std::string& name) {
    StartNode(AddNode(name, name));
    simulation_.RunFor(1s);
  }

  static void HoldWrites(TestNode& node, std::string file_suffix) {
    node.machine->GetDrive().SetFilter([suffix = std::move(file_suffix)](
                                           const DiskOperation& operation) {
      return operation.type == DiskOperationType::kWrite && operation.file_name.ends_with(suffix);
    });
  }

  void DropLargePeerMessages(std::string name) {
    simulation_.GetNetwork().SetFilter([name = std::move(name)](const NetworkPort& from,
                                                                const NetworkPort& to,
                                                                const Message& message) {
      const bool is_dropped =
          to.machine == name && from.machine.starts_with("node") && message.payload.size() > 1000;
      return is_dropped ? FilterAction::kDrop : FilterAction::kDeliver;
    });
  }

  void WriteLargeRecord() { ASSERT_TRUE(WriteToEachChunk(std::string(64 * kKiB, 'x')).ok()); }

  // Writes once a second, and calls `step` as often.
  void ExpectRebuildAfterDelay(absl::FunctionRef<void()> step) {
    const Duration start_time = simulation_.GetTime();
    EXPECT_TRUE(WaitUntil(
        [&] {
          step();
          EXPECT_TRUE(WriteToEachChunk("new").ok());
          simulation_.RunFor(1s);
          return ListReplicaNodes().contains("spare");
        },
        40s));
    EXPECT_GE(simulation_.GetTime() - start_time, options_.rebuild_delay);
    EXPECT_TRUE(EachChunkContains("new"));
  }
};

TEST_F(StalledRepairTest, MemberThatReachesOnlyControllersIsRebuilt) {
  StartWithVolume(3, 3);
  AddSpareNode("spare");
  Isolate(GetBackup().name, /*from_controllers=*/false, /*from_nodes=*/true);
  ExpectRebuildAfterDelay([] {});
}

TEST_F(StalledRepairTest, MemberInCrashLoopIsRebuilt) {
  StartWithVolume(3, 3);
  AddSpareNode("spare");
  TestNode& node = GetBackup();
  Isolate(node.name, /*from_controllers=*/false, /*from_nodes=*/true);
  node.machine->CrashProcesses();
  ExpectRebuildAfterDelay([&] {
    StartNode(node);
    simulation_.RunFor(500ms);
    node.machine->CrashProcesses();
  });
}

TEST_F(StalledRepairTest, MemberWhoseWritesHangIsRebuilt) {
  StartWithVolume(3, 3);
  AddSpareNode("spare");
  HoldWrites(GetBackup(), "");
  ExpectRebuildAfterDelay([] {});
}

TEST_F(StalledRepairTest, MemberThatCatchesUpBetweenRestartsIsKept) {
  StartWithVolume(3, 3);
  AddSpareNode("spare");
  TestNode& node = GetBackup();
  for (int restart_count = 0; restart_count < 4; ++restart_count) {
    node.machine->CrashProcesses();
    simulation_.RunFor(15s);
    StartNode(node);
    ASSERT_TRUE(WaitUntilHealthy());
  }
  EXPECT_FALSE(ListReplicaNodes().contains("spare"));
}

TEST_F(StalledRepairTest, TargetWhoseImageWritesHangIsReplaced) {
  StartWithVolume(3, 3);
  AddSpareNode("hung");
  HoldWrites(GetNode("hung"), ".image");
  GetBackup().machine->LosePower();
  ASSERT_TRUE(WaitUntil([&] { return DescribeFirstChunk().learners_size() > 0; }));
  AddSpareNode("spare");
  EXPECT_TRUE(WaitUntil([&] { return DescribeFirstChunk().in_sync_size() == 3; }, 45s));
  EXPECT_TRUE(ListReplicaNodes().contains("spare"));
}

TEST_F(StalledRepairTest, UnavailableChunksGiveUpTheirCopySlots) {
  constexpr uint64_t kChunkCount = 12;
  options_.max_copies_per_node = 1;
  options_.rack_rebuild_delay = options_.rebuild_delay;
  StartWithVolume(5, 3, kChunkCount);  // Only node2 is on the third rack.
  for (uint64_t offset = 0; offset < 5 * kMiB; offset += kMiB) {
    for (uint64_t index = 0; index < kChunkCount; ++index) {
      const Buffer bytes = Buffer::CopyFrom(std::string(kMiB, 'x'));
      ASSERT_TRUE(
          simulation_.RunUntilDone(volume_->Write(index * kChunkBytes + offset, bytes, 30s)).ok());
    }
  }
  simulation_.RunFor(10s);
  AddSpareNode("spare");
  GetNode("spare").machine->GetDrive().GetOptions().latency.usual = {100ms, 100ms};
  nodes_[2].machine->LosePower();
  std::string second_name;
  ASSERT_TRUE(WaitUntil([&] {
    for (const proto::VolumeInfo info = DescribeVolume(); const auto& chunk : info.chunks()) {
      if (chunk.learners_size() > 0) second_name = chunk.primary();
    }
    return !second_name.empty();
  }));
  GetNode(second_name).machine->LosePower();
  int independent_count = 0;
  EXPECT_TRUE(WaitUntil([&] {
    independent_count = 0;
    const proto::VolumeInfo info = DescribeVolume();
    return std::ranges::all_of(info.chunks(), [&](const proto::ChunkInfo& chunk) {
      if (std::ranges::count(chunk.replicas(), second_name) > 0) return true;
      ++independent_count;
      return chunk.in_sync_size() == 3;
    });
  }));
  EXPECT_GT(independent_count, 0);
}

TEST_F(StalledRepairTest, TargetThatGetsOnlySmallMessagesIsReplacedOnceAnotherExists) {
  StartWithVolume(3, 3);
  WriteLargeRecord();
  AddSpareNode("stalled");
  DropLargePeerMessages("stalled");
  GetBackup().machine->LosePower();
  ASSERT_TRUE(WaitUntil([&] { return DescribeFirstChunk().learners_size() > 0; }));
  simulation_.RunFor(10s);
  const uint64_t transaction_count = GetClusterStatus().transaction_count();
  simulation_.RunFor(150s);
  EXPECT_EQ(GetClusterStatus().transaction_count(), transaction_count);
  AddSpareNode("spare");
  EXPECT_TRUE(WaitUntil([&] { return ListReplicaNodes().contains("spare"); }, 10s));
}

TEST_F(StalledRepairTest, RateLimitedCopyKeepsItsTarget) {
  shard_options_.copy_bytes_per_second = 16 * kKiB;
  StartWithVolume(3, 3);
  for (uint64_t offset = 0; offset < 5 * kMiB; offset += kMiB) {
    const Buffer bytes = Buffer::CopyFrom(std::string(kMiB, 'x'));
    ASSERT_TRUE(simulation_.RunUntilDone(volume_->Write(offset, bytes, 30s)).ok());
  }
  simulation_.RunFor(10s);
  AddSpareNode("target");
  GetBackup().machine->LosePower();
  ASSERT_TRUE(WaitUntil([&] { return DescribeFirstChunk().learners_size() > 0; }));
  AddSpareNode("spare");
  const Duration start_time = simulation_.GetTime();
  ASSERT_TRUE(WaitUntil(
      [&] { return std::ranges::count(DescribeFirstChunk().learners(), "target") == 0; }, 400s));
  EXPECT_GT(simulation_.GetTime() - start_time, 120s);
  EXPECT_TRUE(ListReplicaNodes().contains("target"));
}

TEST_F(StalledRepairTest, TargetThatCannotSaveItsRecordsIsReplaced) {
  StartWithVolume(3, 3);
  AddSpareNode("stalled");
  HoldWrites(GetNode("stalled"), "chunk-records.copy");
  GetBackup().machine->LosePower();
  ASSERT_TRUE(WaitUntil([&] { return DescribeFirstChunk().learners_size() > 0; }));
  AddSpareNode("spare");
  EXPECT_TRUE(WaitUntil([&] { return ListReplicaNodes().contains("spare"); }, 70s));
}

TEST_F(StalledRepairTest, MemberThatGetsOnlySmallMessagesIsRebuilt) {
  StartWithVolume(3, 3);
  AddSpareNode("spare");
  DropLargePeerMessages(GetBackup().name);
  WriteLargeRecord();
  EXPECT_FALSE(WaitUntil([&] { return ListReplicaNodes().contains("spare"); }, 55s));
  EXPECT_TRUE(WaitUntil([&] { return ListReplicaNodes().contains("spare"); }, 45s));
}

}  // namespace
}  // namespace cleat
