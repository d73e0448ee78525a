// Random operations, faults and crashes against a reference model. STORE_TEST_FIRST_SEED and
// STORE_TEST_SEED_COUNT select the seeds.

#include <deque>

#include "base/test_hooks.h"
#include "unit/store/replica_driver.h"

namespace cleat {
namespace {

class PropertyRun {
 public:
  explicit PropertyRun(uint64_t seed)
      : simulation_(seed),
        random_(simulation_.GetRandom()),
        store_(simulation_, {.log_bytes = random_.DrawChoice({kMiB, kMiB, 2 * kMiB}),
                             .cache_bytes = random_.DrawChoice({0 * kKiB, 64 * kKiB, 4 * kMiB})}),
        source_(simulation_, {.log_bytes = 2 * kMiB, .cache_bytes = kMiB}) {
    for (const ChunkId chunk : {kChunk, kOtherChunk}) {
      drivers_.emplace_back(simulation_, store_, source_, chunk);
    }
    GetFaults().latency.outlier_probability = random_.DrawChoice({0.0, 0.01, 0.1});
    GetFaults().latency.outlier = {500us, 20ms};
    WatchForFailure();
  }

  void Run() {
    const double crash_probability = random_.DrawChoice({0.001, 0.005, 0.03});
    const double fault_probability = random_.DrawChoice({0.0, 0.005});
    const uint64_t max_event_count = random_.DrawChoice({2, 8, 30});
    for (int step = 0; step < 2000 && !testing::Test::HasFailure(); ++step) {
      random_.DrawElement(drivers_).StartRandomOperation();
      if (random_.DrawBool(0.01)) tasks_.Add(RaiseAssignmentVersion());
      if (random_.DrawBool(fault_probability)) ChangeFaults();
      if (random_.DrawBool(0.002)) simulation_.RunFor(600ms);
      RunEvents(max_event_count);
      if (has_failed_ || random_.DrawBool(crash_probability)) Restart();
    }
    if (!testing::Test::HasFailure()) Finish();
  }

 private:
  DriveOptions& GetFaults() { return store_.GetDrive().GetOptions(); }

  void WatchForFailure() {
    has_failed_ = false;
    store_->SetFailureHandler([this](const Status& status) {
      EXPECT_GT(GetFaults().write_error_probability + GetFaults().sync_error_probability, 0)
          << status.message();
      has_failed_ = true;
    });
  }

  void RunEvents(uint64_t max_count) {
    RunReadyTasks();
    const Duration deadline = simulation_.GetTime() + 30ms;
    for (uint64_t count = random_.DrawInteger(0, max_count); count > 0; --count) {
      simulation_.RunNextEvent(deadline);
    }
  }

  void ChangeFaults() {
    DriveOptions& faults = GetFaults();
    if (faults.capacity_bytes != kTiB) {
      faults.capacity_bytes = kTiB;
    } else if (random_.DrawBool(0.7)) {
      faults.capacity_bytes = store_.GetDrive().GetUsedBytes() + random_.DrawIndex(64 * kKiB);
    } else {
      (random_.DrawBool() ? faults.write_error_probability : faults.sync_error_probability) = 0.02;
    }
  }

  Task<> RaiseAssignmentVersion() {
    const uint64_t version = ++last_version_;
    if (!(co_await store_->SetAssignmentVersion(version)).ok()) co_return;
    EXPECT_GE(store_->GetAssignmentVersion(), version);
  }

  void Restart() {
    const uint64_t position = store_->GetStats().position;
    const uint64_t version = store_->GetAssignmentVersion();
    tasks_.CancelAll();
    for (ReplicaDriver& driver : drivers_) driver.CancelOperations();
    GetFaults().write_error_probability = GetFaults().sync_error_probability = 0;
    do {
      store_.Crash(/*loses_power=*/random_.DrawBool(0.6));
      store_.BeginOpen();
      RunEvents(20);
    } while (random_.DrawBool(0.3));
    ASSERT_EQ(store_.FinishOpen().message(), "ok");
    WatchForFailure();
    EXPECT_GE(store_->GetStats().position, position);
    EXPECT_GE(store_->GetAssignmentVersion(), version);
    for (ReplicaDriver& driver : drivers_) driver.CheckRecovery();
  }

  void Finish() {
    GetFaults().capacity_bytes = kTiB;
    if (GetFaults().write_error_probability + GetFaults().sync_error_probability > 0) Restart();
    const Task<> first = drivers_.front().FinishLog();
    const Task<> second = drivers_.back().FinishLog();
    ASSERT_TRUE(simulation_.RunUntil([&] { return first.IsDone() && second.IsDone(); }, 60s));
    simulation_.RunFor(10s);
    EXPECT_FALSE(simulation_.RunNextEvent()) << "an idle store has a timer";
    EXPECT_LT(store_->GetStats().log_used_bytes, 8 * kKiB);
    EXPECT_EQ(store_->GetStats().queued_bytes, 0);
    for (ReplicaDriver& driver : drivers_) driver.CheckFinalState();
    Restart();
    if (testing::Test::HasFailure()) return;
    for (ReplicaDriver& driver : drivers_) driver.CheckFinalState();
    EXPECT_LE(store_.GetDrive().ListFileNames().size(), 1 + drivers_.size());
  }

  Simulation simulation_;
  Random& random_;
  TestStore store_;
  TestStore source_;
  std::deque<ReplicaDriver> drivers_;
  uint64_t last_version_ = 0;
  bool has_failed_ = false;
  TaskGroup tasks_;
};

TEST(StorePropertyTest, MatchesReferenceModelAcrossCrashes) {
  const uint64_t first_seed = GetEnvironmentInteger("STORE_TEST_FIRST_SEED", 1);
  const uint64_t seed_count = GetEnvironmentInteger("STORE_TEST_SEED_COUNT", 50);
  for (uint64_t seed = first_seed; seed < first_seed + seed_count && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "STORE_TEST_FIRST_SEED=" << seed);
    PropertyRun(seed).Run();
  }
#ifdef CLEAT_TEST_HOOKS
  if (seed_count < 50 || HasFailure()) return;
  for (const char* path :
       {"store_dropped_torn_batch", "store_filled_log_hole", "store_copied_entries_forward",
        "store_ignored_block_of_earlier_generation", "store_read_payload_from_log",
        "store_reused_block_checksums", "store_recovered_interrupted_checkpoint",
        "store_resumed_interrupted_image_update", "store_retried_checkpoint",
        "store_overrode_retention", "store_append_waited_for_log_space", "store_log_full",
        "store_failed"}) {
    EXPECT_GT(GetTestHooks().coverage_counts[path], 0) << path << " was not reached";
  }
#endif
}

}  // namespace
}  // namespace cleat
