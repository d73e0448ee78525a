// Several volumes that compete for a small log on slow disks.

#include <deque>

#include "simulation/scenarios/scenario_test.h"

namespace cleat {
namespace {

constexpr uint64_t kPageBytes = 16 * kKiB;

class SmallLogTest : public ScenarioTest {
 protected:
  struct Load {
    std::unique_ptr<Client> client;
    std::unique_ptr<Volume> handle;
    uint64_t write_count = 0;
    TaskGroup tasks;
  };

  Load& AddVolume(uint64_t chunk_count = 1) {
    const std::string name = fmt::format("load-{}", loads.size());
    EXPECT_TRUE(
        cluster->RunTask(GetAdministrator().CreateVolume(name, chunk_count * kChunkBytes)).ok());
    Load& load = loads.emplace_back();
    load.client =
        std::make_unique<Client>(cluster->AddClientNode().machine.StartProcess().GetRuntime(),
                                 cluster->GetControllerAddresses());
    load.handle = *cluster->RunTask(load.client->OpenVolume(name, AccessMode::kWriter));
    return load;
  }

  // Each write must meet the stall bound.
  Task<> WriteRandomRange(Load& load, ByteRange region, uint64_t length) {
    const uint64_t offset =
        region.offset + simulation.GetRandom().DrawIndex(region.length / length) * length;
    const Status status = co_await load.handle->Write(offset, data.Slice(0, length), 15s);
    if (failure.ok()) failure = status;
    ++load.write_count;
  }

  Task<> RunClosedLoop(Load& load, ByteRange region, uint64_t length, Duration pause) {
    for (;; co_await Sleep(*clock, pause)) co_await WriteRandomRange(load, region, length);
  }

  // Runs the simulation for `duration`, and starts a page write in each `interval`.
  void RunOpenLoop(Load& load, ByteRange region, Duration interval, Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += interval) {
      load.tasks.Add(WriteRandomRange(load, region, kPageBytes));
      simulation.RunFor(interval);
    }
  }

  void StartWithLog(uint64_t log_bytes) {
    StartCluster({.store = {.log_bytes = log_bytes}}, /*cell_count=*/1);
    clock = &cluster->AddClientNode().machine.StartProcess().GetRuntime().clock;
  }

  void StartBusyLoops(uint64_t region_bytes, Duration pause) {
    for (Load& load : loads) {
      for (int depth = 0; depth < 12 && &load != &loads.back(); ++depth) {
        load.tasks.Add(RunClosedLoop(load, {0, region_bytes}, kPageBytes, pause));
      }
    }
  }

  static void SetLatency(Node& node, Duration latency) {
    node.machine.GetDrive().GetOptions().latency.usual = {latency, latency};
  }

  const Buffer data = Buffer::CopyFrom(std::string(kMiB, 'x'));
  Clock* clock = nullptr;
  Status failure;
  std::deque<Load> loads;
};

TEST_F(SmallLogTest, LightVolumeKeepsItsShareBesideBusyOnes) {
  StartWithLog(8 * kMiB);
  while (loads.size() < 7) AddVolume();
  for (Node* node : FindMembers()) SetLatency(*node, 25ms);
  StartBusyLoops(32 * kMiB, 1ms);
  Load& light = loads.back();
  RunOpenLoop(light, {0, 8 * kMiB}, 16ms, 8s);
  light.write_count = 0;
  RunOpenLoop(light, {0, 8 * kMiB}, 16ms, 12s);
  EXPECT_GT(light.write_count / 12, 30);
}

TEST_F(SmallLogTest, LargestWritesCompleteBesideSlowSurvivor) {
  StartWithLog(4 * kMiB);
  while (loads.size() < 8) AddVolume();
  Load& probes = AddVolume(3);
  const std::vector<Node*> nodes = FindMembers();
  SetLatency(*nodes[0], 200ms);
  StartBusyLoops(8 * kMiB, 96ms);
  simulation.RunFor(8s);
  for (uint64_t offset = 0; offset < 3 * kChunkBytes; offset += kChunkBytes) {
    for (const uint64_t length : {4 * kKiB, kMiB}) {
      probes.tasks.Add(RunClosedLoop(probes, {offset + length, length}, length, 100ms));
    }
  }
  nodes[1]->machine.CrashProcesses();
  simulation.RunFor(60s);
  EXPECT_TRUE(IsOk(failure));
}

TEST_F(SmallLogTest, BackupWithSlowDiskCatchesUp) {
  StartWithLog(4 * kMiB);
  Node& backup = *FindBackups()[0];
  Load& load = AddVolume();
  backup.machine.CrashProcesses();
  RunOpenLoop(load, {0, 64 * kMiB}, 1ms, 3s);
  cluster->StartNode(backup);
  SetLatency(backup, 60ms);
  for (Duration elapsed{};
       !cluster->RunTask(GetAdministrator().Call(kGetClusterStatus, {}))->healthy();
       elapsed += 500ms) {
    ASSERT_LT(elapsed, 60s);
    RunOpenLoop(load, {0, 64 * kMiB}, 1ms, 500ms);
  }
  EXPECT_TRUE(IsOk(failure));
}

}  // namespace
}  // namespace cleat
