// Load that saturates equal disks is no fault (K755, K756).

#include <gmock/gmock.h>

#include "unit/control/test_cluster.h"

namespace cleat {
namespace {

class SaturatedDiskTest : public ClusterTest {
 protected:
  static constexpr uint64_t kPageBytes = 16 * kKiB;

  void SetServiceTime(TestNode& node, Duration per_operation, Duration per_kib = {}) {
    DriveOptions& options = node.machine->GetDrive().GetOptions();
    options.service_time_per_operation = per_operation;
    options.service_time_per_kib = per_kib;
  }

  // Keeps `depth` writes in progress, each to its own page of one of the first `chunk_count`
  // chunks.
  void StartPageWrites(uint64_t chunk_count, uint64_t depth) {
    for (uint64_t index = 0; index < depth; ++index) {
      tasks_.Add(WriteRepeatedly(
          index % chunk_count * kChunkBytes + (1 + index / chunk_count) * 2 * kPageBytes, page_));
    }
  }

  Task<> WriteRepeatedly(uint64_t offset, Buffer data, Duration interval = {}) {
    for (;;) {
      const Status status = co_await volume_->Write(offset, data, kNoTimeout);
      EXPECT_TRUE(status.ok());
      written_chunk_indexes_.insert(offset / kChunkBytes);
      if (interval > 0ns) co_await simulation_.Sleep(interval);
    }
  }

  // Each chunk keeps 16 writes in progress.
  void CheckBacklog(uint64_t chunk_count, Duration service_time_per_kib) {
    StartWithVolume(3, 3, chunk_count);
    for (TestNode& node : nodes_) SetServiceTime(node, 1ms, service_time_per_kib);
    StartPageWrites(chunk_count, 16 * chunk_count);
    simulation_.RunFor(25s);
    EXPECT_EQ(written_chunk_indexes_.size(), chunk_count);
    EXPECT_EQ(GetClusterStatus().failover_count(), 0);
  }

  Task<> ReadRepeatedly(uint64_t offset, Duration interval = 20ms) {
    for (;; co_await simulation_.Sleep(interval)) {
      const auto bytes = co_await volume_->Read({offset, kPageBytes});
      EXPECT_TRUE(bytes.ok());
    }
  }

  // Every node gets light writes.
  void StartClusterWithLightLoad() {
    log_bytes_ = 32 * kMiB;
    StartWithVolume(12, 3, 24);
    for (TestNode& node : nodes_) SetServiceTime(node, 1ms, 20us);
    for (uint64_t index = 1; index < 24; ++index) {
      tasks_.Add(WriteRepeatedly(index * kChunkBytes, Buffer::CopyFrom("new"), 100ms));
    }
    simulation_.RunFor(5s);
  }

  std::vector<std::string> ListSlowNodes() {
    std::vector<std::string> names;
    const proto::NodeList list = *Call(kListNodes, {});
    for (const proto::NodeInfo& node : list.nodes()) {
      if (!node.slowness_cause().empty()) names.push_back(node.name());
    }
    return names;
  }

  Buffer page_ = Buffer::CopyFrom(std::string(kPageBytes, 'p'));
  std::set<uint64_t> written_chunk_indexes_;
  TaskGroup tasks_;
};

TEST_F(SaturatedDiskTest, LongQueuesOfTheLogsCauseNoFailover) {
  log_bytes_ = 128 * kMiB;
  CheckBacklog(120, 250us);
  EXPECT_THAT(ListEpochs(), testing::Each(1));
}

// K755, K991.
TEST_F(SaturatedDiskTest, FullLogsCauseNoFailover) {
  log_bytes_ = 16 * kMiB;
  CheckBacklog(240, 20us);
  EXPECT_TRUE(ListSlowNodes().empty()) << "a healthy node was marked slow";
  EXPECT_THAT(ListEpochs(), testing::Each(1));
}

TEST_F(SaturatedDiskTest, SlowDiskIsFoundUnderABacklog) {
  log_bytes_ = 16 * kMiB;
  StartWithVolume(3, 3, 60);
  for (TestNode& node : nodes_) SetServiceTime(node, 1ms, 20us);
  StartPageWrites(60, 16 * 60);
  simulation_.RunFor(3s);
  SetServiceTime(nodes_[0], 30ms, 600us);
  simulation_.RunFor(8s);
  EXPECT_THAT(ListSlowNodes(), testing::ElementsAre(nodes_[0].name));
}

// K991, which tests/simulation/open_bugs.txt runs as an expected failure.
TEST_F(SaturatedDiskTest, DISABLED_ReadsMakeNoNodeSlow) {
  StartClusterWithLightLoad();
  const std::string data(256 * kPageBytes, 'd');
  ASSERT_TRUE(simulation_.RunUntilDone(volume_->Write(0, Buffer::CopyFrom(data))).ok());
  simulation_.RunFor(10s);
  for (uint64_t index = 0; index < 256; ++index)
    tasks_.Add(ReadRepeatedly(index * kPageBytes, 0ns));
  simulation_.RunFor(8s);
  EXPECT_TRUE(ListSlowNodes().empty()) << "a healthy node was marked slow";
}

// K756, which tests/simulation/open_bugs.txt runs as an expected failure.
TEST_F(SaturatedDiskTest, DISABLED_TwoSlowDisksUnderOneBusyChunkAreFound) {
  StartClusterWithLightLoad();
  for (TestNode& node : nodes_) SetServiceTime(node, 50us);
  tasks_.Add(WriteRepeatedly(0, page_, 2ms));
  StartPageWrites(1, 8);
  const std::array slow_nodes = {&GetBackup(0), &GetBackup(1)};
  for (TestNode* node : slow_nodes)
    node->machine->GetDrive().GetOptions().latency.usual = {20ms, 20ms};
  simulation_.RunFor(8s);
  EXPECT_EQ(ListSlowNodes().size(), slow_nodes.size()) << "the slow disks hid each other";
}

TEST_F(SaturatedDiskTest, BusyChunkMakesNoNodeSlow) {
  StartClusterWithLightLoad();
  StartPageWrites(1, 256);
  simulation_.RunFor(8s);
  EXPECT_THAT(ListSlowNodes(), testing::IsEmpty());
  EXPECT_THAT(ListEpochs(), testing::Each(1));
}

TEST_F(SaturatedDiskTest, SlowDiskUnderTheOnlyBusyPrimaryIsFound) {
  StartClusterWithLightLoad();
  for (TestNode& node : nodes_) SetServiceTime(node, 50us);
  TestNode& primary = GetPrimary();
  primary.machine->GetDrive().GetOptions().latency.usual = {20ms, 20ms};
  tasks_.Add(WriteRepeatedly(0, page_, 2ms));
  simulation_.RunFor(8s);
  EXPECT_THAT(ListSlowNodes(), testing::ElementsAre(primary.name));
}

// K1031.
TEST_F(SaturatedDiskTest, ReadsDoNotHideASlowDisk) {
  StartWithVolume(3, 3);
  tasks_.Add(WriteRepeatedly(0, Buffer::CopyFrom("new"), 20ms));
  simulation_.RunFor(5s);
  TestNode& primary = GetPrimary();
  primary.machine->GetDrive().GetOptions().latency.usual = {20ms, 20ms};
  for (uint64_t index = 1; index <= 16; ++index) tasks_.Add(ReadRepeatedly(index * kPageBytes));
  simulation_.RunFor(6s);
  EXPECT_THAT(ListSlowNodes(), testing::ElementsAre(primary.name));
}

}  // namespace
}  // namespace cleat
