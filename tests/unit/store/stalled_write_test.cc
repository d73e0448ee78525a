#include <vector>

#include "base/tuning.h"
#include "unit/store/test_store.h"

namespace cleat {
namespace {

// Holds all bulk work until Resume, as a network thread that runs no slices does.
class StalledExecutor final : public Executor {
 public:
  explicit StalledExecutor(Executor& executor) : executor_(executor) {}

  void Post(Callback<> callback) override { executor_.Post(std::move(callback)); }
  Task<> Yield() override { return executor_.Yield(); }
  Task<> WaitForSlice(WorkClass work_class) override { return executor_.WaitForSlice(work_class); }
  Task<> RunBulkWork(uint64_t /*byte_count*/, Callback<> work) override {
    co_await promises_.emplace_back().GetTask();
    work();
  }

  void Resume() {
    executor_.Post([this] {
      for (const Promise<>& promise : std::exchange(promises_, {})) promise.Set();
    });
  }

 private:
  Executor& executor_;
  std::vector<Promise<>> promises_;
};

TEST(StalledWriteTest, WriteThatHasNotReachedTheDiskCountsAsLatency) {
  Simulation simulation;
  SimulatedProcess& process = simulation.AddMachine("node").StartProcess();
  StalledExecutor executor(process.GetRuntime().executor);
  Runtime runtime{.clock = process.GetRuntime().clock,
                  .executor = executor,
                  .network = process.GetRuntime().network,
                  .random = process.GetRuntime().random};
  const StoreOptions options{.log_bytes = 4 * kMiB, .cache_bytes = kMiB};
  EXPECT_OK(simulation.RunUntilDone(Store::Format(process.GetDisk(), options)));
  const std::unique_ptr<Store> store =
      *simulation.RunUntilDone(Store::Open(runtime, process.GetDisk(), options));
  EXPECT_OK(simulation.RunUntilDone(store->CreateReplica(kChunk, ReplicaId{1}, 1, 1)));
  const std::shared_ptr<StoredReplica> replica = store->FindReplica(kChunk);
  EXPECT_OK(simulation.RunUntilDone(replica->GetRecordLog().Start(1, {}, 0)));

  Task<Status> append = replica->GetRecordLog().Append(MakeWrite(1, 0, MakeBytes(1, 512 * kKiB)));
  simulation.RunFor(kStallTimeout / 2);
  EXPECT_LT(store->GetStats().log_write_latency, kStallTimeout / 4);
  simulation.RunFor(kCheckpointStallTimeout);
  ASSERT_FALSE(append.IsDone());
  EXPECT_GE(store->GetStats().log_write_latency, kCheckpointStallTimeout);

  executor.Resume();
  EXPECT_OK(simulation.RunUntilDone(append));
  EXPECT_LT(store->GetStats().log_write_latency, kStallTimeout / 4);
}

}  // namespace
}  // namespace cleat
