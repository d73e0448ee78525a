#include "simulation/runner/seed_plan.h"

#include <numeric>

namespace cleat {
namespace {

// The largest request that the smallest log takes.
constexpr uint64_t kMaxRegionBytes = 256 * kKiB;

ClusterOptions DrawClusterOptions(Random& random) {
  ClusterOptions options;
  options.chunkserver_count = random.DrawChoice({3, 3, 4, 4, 5, 6});
  options.rack_count = random.DrawInteger(3, options.chunkserver_count);
  options.controller_count = random.DrawChoice({1, 2, 3});
  options.shard_count = random.DrawChoice({1, 1, 2});
  options.has_controller_disks = options.rack_count % 2 == 0;
  options.has_several_disks = options.chunkserver_count % 2 == 0;
  options.controller.lease_duration = random.DrawChoice<Duration>({2s, 3s, 10s});
  options.controller.rebuild_delay = random.DrawChoice<Duration>({1s, 2s, 10min});
  options.controller.rack_rebuild_delay = options.controller.rebuild_delay;
  options.controller.max_copies_per_node = random.DrawChoice({1, 4});
  options.controller.balance_interval = random.DrawChoice<Duration>({1s, 10s});
  options.store.log_bytes = random.DrawChoice({1, 1, 1, 2}) * kMiB;
  options.store.cache_bytes = random.DrawChoice({16 * kKiB, 64 * kKiB, 256 * kKiB, 4 * kMiB});
  options.shard.copy_bytes_per_second = random.DrawChoice({1 * kMiB, 8 * kMiB, 128 * kMiB});
  options.shard.copy_step_bytes =
      random.DrawChoice<uint32_t>({16 * kKiB, 64 * kKiB, kCopyStepBytes});
  options.shard.scrub_interval = random.DrawChoice<Duration>({4s, 24h, 24h});
  options.shard.floor_delay = random.DrawChoice<Duration>({0ms, 20ms, kFloorDelay});
  options.shard.max_rounds_without_floor = random.DrawChoice({0, 1, kMaxRoundsWithoutFloor});
  return options;
}

std::vector<uint64_t> DrawCellSizes(Random& random, uint64_t typical_bytes, uint64_t count) {
  const bool is_aligned = random.DrawBool(0.3);
  std::vector<uint64_t> sizes;
  for (uint64_t total_bytes = 0; sizes.size() < count;) {
    const uint64_t size = random.DrawBool(0.1) ? random.DrawLogUniform(1, 512)
                                               : random.DrawInteger(1, 2 * typical_bytes);
    total_bytes += sizes.emplace_back(is_aligned ? AlignUp(size, kBlockBytes) : size);
    if (total_bytes + AlignUp(2 * typical_bytes, kBlockBytes) > kMaxRegionBytes) break;
  }
  return sizes;
}

// Each chunk has a region at a random offset, and half of the boundaries have one across them.
CellLayout DrawLayout(Random& random, uint64_t chunk_count) {
  const uint64_t typical_bytes = random.DrawChoice({256, 1024, 4096, 4096, 16384});
  const uint64_t cell_count = random.DrawLogUniform(4, 128);
  CellLayout layout;
  for (uint64_t index = 0; index < chunk_count; ++index) {
    const uint64_t chunk_offset = index * kChunkBytes;
    uint64_t offset = chunk_offset;
    for (uint64_t remaining = random.DrawInteger(1, 2); remaining > 0; --remaining) {
      offset += random.DrawLogUniform(kMiB, 4 * kGiB);
      if (random.DrawBool(0.7)) offset = AlignUp(offset, kBlockBytes);
      layout.AddRegion(offset, DrawCellSizes(random, typical_bytes, cell_count));
    }
    const bool is_last = index + 1 == chunk_count;
    if (!random.DrawBool(is_last ? 0.1 : 0.5)) continue;
    std::vector<uint64_t> sizes = DrawCellSizes(random, typical_bytes, cell_count / 2);
    offset = chunk_offset + kChunkBytes - std::reduce(sizes.begin(), sizes.end());
    if (!is_last) {
      for (const uint64_t size : DrawCellSizes(random, typical_bytes, cell_count / 2)) {
        sizes.push_back(size);
      }
    }
    layout.AddRegion(offset, sizes);
  }
  return layout;
}

WorkloadOptions DrawWorkloadOptions(Random& random) {
  return {.reader_count = random.DrawChoice<size_t>({1, 2, 2, 5}),
          .mean_write_interval = random.DrawLogUniformDuration({10ms, 200ms}),
          .mean_read_interval = random.DrawLogUniformDuration({30ms, 300ms}),
          .max_unresolved_writes = random.DrawChoice<size_t>({2, 16, 64, 128}),
          .max_burst_size = random.DrawChoice<size_t>({8, 30, 100}),
          .max_span_cells = random.DrawChoice<size_t>({1, 4, 8}),
          .discard_probability = random.DrawChoice({0.0, 0.03, 0.2}),
          .bulk_probability = random.DrawChoice({0.0, 0.01, 0.05}),
          .overlap_probability = random.DrawChoice({0.1, 0.4, 0.8}),
          .short_timeout_probability = random.DrawChoice({0.0, 0.05, 0.5}),
          .retry_probability = random.DrawChoice({0.0, 0.7})};
}

bool IsRestore(const WeightedFault& fault) {
  return fault.type->run == RestoreStaleMetadata || fault.type->run == RollBackBeforeRestore;
}

void RemoveFault(SeedPlan& plan, Task<> (*run)(FaultContext&)) {
  std::erase_if(plan.faults, [run](const WeightedFault& fault) { return fault.type->run == run; });
}

}  // namespace

bool SeedPlan::HasFault(Task<> (*run)(FaultContext&)) const {
  return std::ranges::any_of(faults,
                             [run](const WeightedFault& fault) { return fault.type->run == run; });
}

SeedPlan DrawSeedPlan(Random& random, std::vector<std::string> fault_names) {
  SeedPlan plan = {.cluster = DrawClusterOptions(random),
                   .chunk_count = random.DrawChoice<uint64_t>({1, 1, 2, 2, 3, 4})};
  plan.initial_chunk_count = plan.chunk_count;
  plan.makes_clones = std::erase(fault_names, kClonesName) > 0;
  plan.takes_snapshots = std::erase(fault_names, kSnapshotsName) > 0 || plan.makes_clones;
  plan.layout = DrawLayout(random, plan.chunk_count);
  plan.workload = DrawWorkloadOptions(random);
  plan.network.latency.usual.max = random.DrawChoice<Duration>({100us, 100us, 1500us});
  const bool has_slowest_survivor =
      !fault_names.empty() && fault_names.front() == kSlowestSurvivorName;
  plan.checks_failover_bound =
      fault_names.empty() ? random.DrawBool(0.13)
                          : has_slowest_survivor || fault_names.front() == kSingleFaultsName;
  plan.fault_phase = random.DrawDuration({4s, 16s});
  plan.mean_fault_interval = random.DrawLogUniformDuration({180ms, 1350ms});
  plan.max_fault_duration = random.DrawChoice<Duration>({1s, 2s, 2s, 5s, 12s});
  if (plan.checks_failover_bound) {
    plan.workload.short_timeout_probability = 0;
    plan.has_lagging_survivor = has_slowest_survivor || random.DrawBool(0.37);
    if (plan.has_lagging_survivor) {
      // The bound excludes a membership change that is in progress.
      plan.cluster.controller.rebuild_delay = plan.cluster.controller.rack_rebuild_delay = 10min;
      if (random.DrawBool())
        plan.survivor_disk_latency = random.DrawChoice<Duration>({20ms, 50ms, 200ms});
      // The bound is only 15 of its round trips, too few to reclaim a full log as well.
      if (plan.survivor_disk_latency == 200ms) plan.cluster.store.log_bytes = 32 * kMiB;
      if (has_slowest_survivor) plan.survivor_disk_latency = 200ms;
    }
    return plan;
  }
  plan.forces_recovery = fault_names.empty() ? random.DrawBool(0.08)
                                             : std::erase(fault_names, kForcedRecoveryName) > 0;
  plan.has_unlimited_damage = fault_names.empty()
                                  ? !plan.forces_recovery && random.DrawBool(0.05)
                                  : std::erase(fault_names, kUnlimitedDamageName) > 0;
  if (!plan.forces_recovery && random.DrawBool(0.15)) plan.initial_chunk_count = 1;
  while (plan.faults.empty()) {
    for (const FaultType& type : ListFaultTypes()) {
      const bool is_enabled = fault_names.empty() ? random.DrawBool(type.enable_probability)
                                                  : std::ranges::count(fault_names, type.name) > 0;
      if (!is_enabled) continue;
      plan.faults.push_back({&type, type.weight * random.DrawChoice({0.3, 1.0, 3.0})});
    }
  }
  // A restore hides rollbacks, of which it tolerates one.
  if (plan.forces_recovery || plan.has_unlimited_damage) std::erase_if(plan.faults, IsRestore);
  if (plan.has_unlimited_damage) {
    for (const FaultType& type : ListFaultTypes()) {
      const auto runs = {WipeDrive, TruncateFile, RollBackDrive, CorruptDrive};
      if (std::ranges::count(runs, type.run) > 0) plan.faults.push_back({&type, type.weight});
    }
  }
  if (plan.forces_recovery) {
    RemoveFault(plan, RemoveNode);  // It could give up the survivor.
    // Otherwise the first node is rebuilt before the second is lost.
    plan.cluster.controller.rebuild_delay = plan.cluster.controller.rack_rebuild_delay = 5s;
  }
  if (std::ranges::any_of(plan.faults, IsRestore) && random.DrawBool(0.3))
    plan.initial_chunk_count = 1;
  // The operator forces the recovery of the checked volume only.
  if (plan.forces_recovery) RemoveFault(plan, CreateAndDeleteVolume);
  if (plan.faults.empty()) plan.faults.push_back({&ListFaultTypes().front(), 1});
  return plan;
}

std::string DescribePlan(const SeedPlan& plan) {
  const ClusterOptions& cluster = plan.cluster;
  std::string text = fmt::format(
      "{} chunkservers on {} racks, {} shards, {} controllers, lease {} s, rebuild delay {} s, log "
      "{} KiB, cache {} KiB, {} chunks, {} cells, {} ms of faults:",
      cluster.chunkserver_count, cluster.rack_count, cluster.shard_count, cluster.controller_count,
      cluster.controller.lease_duration / 1s, cluster.controller.rebuild_delay / 1s,
      cluster.store.log_bytes / kKiB, cluster.store.cache_bytes / kKiB, plan.chunk_count,
      plan.layout.GetCellCount(), plan.fault_phase / 1ms);
  for (const WeightedFault& fault : plan.faults) text += fmt::format(" {}", fault.type->name);
  if (plan.takes_snapshots) text += fmt::format(" {}", kSnapshotsName);
  if (plan.makes_clones) text += fmt::format(" {}", kClonesName);
  if (plan.forces_recovery) text += fmt::format(" {}", kForcedRecoveryName);
  if (plan.has_unlimited_damage) text += fmt::format(" {}", kUnlimitedDamageName);
  return plan.checks_failover_bound ? fmt::format("{} {}", text, kSingleFaultsName) : text;
}

}  // namespace cleat
