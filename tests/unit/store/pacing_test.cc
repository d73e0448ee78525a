// The order and pace of a store's disk operations, in virtual time.

#include <algorithm>

#include "base/tuning.h"
#include "store/image/block_table.h"
#include "unit/store/test_store.h"

namespace cleat {
namespace {

class PacingTest : public StoreFixture {
 protected:
  static constexpr uint64_t kPageBytes = 16 * kKiB;
  static constexpr Duration kWriteInterval = 167us;

  PacingTest() : StoreFixture({.log_bytes = 512 * kMiB, .cache_bytes = 64 * kMiB}) {}

  void StartReplicas(uint64_t replica_count) {
    for (uint64_t index = 0; index < replica_count; ++index) {
      replicas_.push_back(store_.StartReplica({VolumeId{100 + index}, 0}));
      replicas_.back()->GetCheckpointer().SetStableSeq(UINT32_MAX);
    }
    last_seqs_.resize(replica_count);
  }

  void SetDiskLatency(Duration latency) {
    store_.GetDrive().GetOptions().latency = {.usual = {latency, latency}};
  }

  Task<Status> AppendPage(size_t replica_index, WorkClass work_class) {
    record_.header.seq = record_.header.request_id = ++last_seqs_[replica_index];
    record_.header.completed_below = record_.header.seq;
    record_.header.range.offset = simulation_.GetRandom().DrawIndex(1024) * kPageBytes;
    record_.work_class = work_class;
    return replicas_[replica_index]->GetRecordLog().Append(record_);
  }

  // The replicas take turns.
  void AppendPagesSteadily(uint64_t page_count, WorkClass work_class) {
    for (uint64_t index = 0; index < page_count; ++index) {
      std::ignore = AppendPage(index % replicas_.size(), work_class);
      simulation_.RunFor(kWriteInterval);
    }
  }

  void ExpectToKeepUpOnSlowDisk(WorkClass work_class) {
    StartReplicas(20);
    SetDiskLatency(50ms);
    AppendPagesSteadily(12000, work_class);
    for (int step = 0; step < 120; ++step) {
      AppendPagesSteadily(100, work_class);
      ASSERT_LT(store_->GetStats().queued_bytes, 250ms / kWriteInterval * kPageBytes);
      ASSERT_LT(store_->GetStats().log_used_bytes, 192 * kMiB);
    }
  }

  std::vector<std::shared_ptr<StoredReplica>> replicas_;
  std::vector<Seq> last_seqs_;
  Record record_ = MakeWrite(1, 0, std::string(kPageBytes, '\0'));
};

// Commits beside bulk writes to their chunk, on a disk that serves one operation at a time at 1
// GB/s.
class CommitLatencyTest : public PacingTest {
 protected:
  struct Measurement {
    std::vector<Duration> commit_latencies;  // Sorted.
    uint64_t bulk_mib = 0;
    uint64_t max_image_mib_per_period = 0;  // Of 100 ms.
    uint64_t max_log_used_bytes = 0;
  };

  CommitLatencyTest() {
    StartReplicas(1);
    store_.GetDrive().GetOptions() = {.latency = {.usual = {100us, 100us}},
                                      .transfer_time_per_kib = {},
                                      .service_time_per_operation = 20us,
                                      .service_time_per_kib = 1us};
  }

  // Runs for 4 s. One of four bulk writes of 1 MiB may start after each `commits_per_bulk_write`.
  Measurement MeasureCommits(size_t commits_per_bulk_write) {
    constexpr Duration kCommitInterval = 1ms;
    Measurement result;
    std::array<Task<Status>, 4> bulk_writes;
    uint64_t image_bytes = 0;
    for (size_t index = 0; index < 4000; ++index) {
      const auto bulk_write = std::ranges::find(bulk_writes, false, &Task<Status>::IsRunning);
      if (index % commits_per_bulk_write == 0 && index > 0 && bulk_write != bulk_writes.end()) {
        bulk_.header.seq = ++last_seqs_[0];
        bulk_.header.range.offset = kGiB + result.bulk_mib++ % 128 * kMiB;
        *bulk_write = replicas_[0]->GetRecordLog().Append(bulk_);
      }
      const Duration start_time = simulation_.GetTime();
      EXPECT_OK(Await(AppendPage(0, WorkClass::kForeground)));
      const Duration latency = simulation_.GetTime() - start_time;
      result.commit_latencies.push_back(latency);
      simulation_.RunFor(std::max(kCommitInterval - latency, 0ns));
      const StoreStats stats = store_->GetStats();
      result.max_log_used_bytes = std::max(result.max_log_used_bytes, stats.log_used_bytes);
      if (index % 100 != 0) continue;
      result.max_image_mib_per_period = std::max(result.max_image_mib_per_period,
                                                 (stats.image_bytes_written - image_bytes) / kMiB);
      image_bytes = stats.image_bytes_written;
    }
    std::ranges::sort(result.commit_latencies);
    return result;
  }

  Record bulk_ = MakeWrite(1, 0, std::string(kMiB, '\0'));
};

TEST_F(CommitLatencyTest, CheckpointsOfSteadyBulkLoadHaveNoBursts) {
  const Measurement result = MeasureCommits(/*commits_per_bulk_write=*/25);
  EXPECT_EQ(result.bulk_mib, 159);
  EXPECT_LT(result.commit_latencies.back() / 1us, 750);
  EXPECT_LE(result.max_image_mib_per_period, 16);  // The log takes 5.6 MiB.
  EXPECT_LT(result.max_log_used_bytes, store_.GetOptions().cache_bytes);
}

TEST_F(CommitLatencyTest, UnlimitedBulkWriterIsSlowedBeforeCommits) {
  const Measurement result = MeasureCommits(/*commits_per_bulk_write=*/1);
  EXPECT_GT(result.bulk_mib, 900);
  EXPECT_LT(result.commit_latencies[result.commit_latencies.size() * 99 / 100] / 1us, 1000);
  EXPECT_LT(result.max_log_used_bytes, store_.GetOptions().cache_bytes);
}

TEST_F(PacingTest, ForegroundWritesKeepUpOnSlowDisk) {
  ExpectToKeepUpOnSlowDisk(WorkClass::kForeground);
}

TEST_F(PacingTest, BacklogKeepsUpOnSlowDisk) { ExpectToKeepUpOnSlowDisk(WorkClass::kReplication); }

// As after mkfs: the writes split one discard into many ranges.
TEST_F(PacingTest, CheckpointFreesManyRangesConcurrentlyOnSlowDisk) {
  constexpr uint64_t kRangeCount = 1000;
  const std::string bytes = MakeBytes(1, kBlockBytes);
  replica_->GetCheckpointer().SetRetainedSeq(0);
  Discard(kWholeChunk);
  for (uint64_t index = 0; index < kRangeCount; ++index) Write(2 * index * kBlockBytes, bytes);
  SetDiskLatency(50ms);
  const Duration start_time = simulation_.GetTime();
  RunCheckpoint();
  EXPECT_LT(simulation_.GetTime() - start_time, kRangeCount * 50ms / 5);
  EXPECT_EQ(Read({0, 2 * kBlockBytes}), bytes + std::string(kBlockBytes, '\0'));
}

TEST_F(PacingTest, CheckpointReadsDiscardedTablePagesConcurrentlyOnSlowDisk) {
  constexpr uint64_t kPageCount = 500;
  const std::string bytes = MakeBytes(1, kBlockBytes);
  for (uint64_t index = 0; index < kPageCount; ++index) Write(index * kTablePageSpanBytes, bytes);
  RunCheckpoint();
  Restart();  // Empties the cache of table pages.
  SetDiskLatency(50ms);
  const Duration start_time = simulation_.GetTime();
  Discard(kWholeChunk);
  RunCheckpoint();
  EXPECT_LT(simulation_.GetTime() - start_time, kPageCount * 50ms / 5);
  EXPECT_EQ(Read({kTablePageSpanBytes, kBlockBytes}), std::string(kBlockBytes, '\0'));
}

TEST_F(PacingTest, BacklogsOfVolumesTakeTurns) {
  StartReplicas(2);
  SetDiskLatency(1ms);
  for (int count = 0; count < 1000; ++count) std::ignore = AppendPage(0, WorkClass::kReplication);
  EXPECT_OK(Await(AppendPage(1, WorkClass::kReplication)));
  EXPECT_LT(replicas_[0]->GetState().contiguous_seq, 100);
}

TEST_F(PacingTest, CheckpointsAdvanceWithLog) {
  StartReplicas(20);
  SetDiskLatency(20us);
  for (int step = 0; step < 100; ++step) {
    const uint64_t start_bytes = store_->GetStats().image_bytes_written;
    AppendPagesSteadily(100, WorkClass::kForeground);
    ASSERT_LT(store_->GetStats().image_bytes_written - start_bytes, 300 * kPageBytes);
    ASSERT_LT(store_->GetStats().log_used_bytes, store_.GetOptions().cache_bytes);
  }
}

TEST_F(PacingTest, BacklogWaitsForGapBetweenForegroundWrites) {
  StartReplicas(2);
  for (const Duration latency : {kMaxForegroundLead / 5, 50 * kMaxForegroundLead}) {
    SetDiskLatency(latency);
    const Task<Status> commit = AppendPage(0, WorkClass::kForeground);
    const Task<Status> backlog = AppendPage(1, WorkClass::kReplication);
    const Duration delay = std::min(latency, kMaxForegroundLead);
    simulation_.RunFor(latency + delay / 2);
    EXPECT_TRUE(commit.IsDone());
    EXPECT_FALSE(backlog.IsDone());
    simulation_.RunFor(delay);
    EXPECT_TRUE(backlog.IsDone());
  }
}

TEST_F(PacingTest, AwaitedCheckpointIsNotPaced) {
  StartReplicas(1);
  SetDiskLatency(20us);
  while (store_->GetStats().image_bytes_written == 0) {
    AppendPagesSteadily(1, WorkClass::kForeground);
  }
  const Task<Result<Checkpoint>> checkpoint = replicas_[0]->GetCheckpointer().CheckpointNow();
  AppendPagesSteadily(300, WorkClass::kForeground);
  EXPECT_TRUE(checkpoint.IsDone());
}

TEST_F(PacingTest, OnlyForegroundReadPassesBacklogOfReads) {
  Write(0, std::string(kPageBytes, 'x'));
  RunCheckpoint();
  SetDiskLatency(1ms);
  uint64_t read_count = 0;
  store_.GetDrive().SetFilter([&](const DiskOperation& operation) {
    read_count += operation.type == DiskOperationType::kRead;
    return false;
  });
  for (int count = 0; count < 1000; ++count) {
    std::ignore = replica_->GetReader().Read({0, kPageBytes}, WorkClass::kBacklog);
  }
  EXPECT_EQ(Read({0, 1}), "x");
  EXPECT_LT(read_count, 100);
  RunUntilIdle();
  EXPECT_EQ(read_count, 1001);
}

}  // namespace
}  // namespace cleat
