#pragma once

#include <string>
#include <vector>

#include "simulation/faults/faults.h"

namespace cleat {

// In place of a list of faults, selects SeedPlan::checks_failover_bound.
inline constexpr std::string_view kSingleFaultsName = "single_faults";
// As kSingleFaultsName, with the slowest lagging survivor and a small log, which other seeds omit.
inline constexpr std::string_view kSlowestSurvivorName = "slowest_survivor";
// In a list of faults, selects SeedPlan::forces_recovery.
inline constexpr std::string_view kForcedRecoveryName = "forced_recovery";
// In a list of faults, selects SeedPlan::has_unlimited_damage.
inline constexpr std::string_view kUnlimitedDamageName = "unlimited_damage";
// In a list of faults, selects SeedPlan::takes_snapshots. Alone, it keeps the seed's own faults.
inline constexpr std::string_view kSnapshotsName = "snapshots";
// The same, and also selects SeedPlan::makes_clones.
inline constexpr std::string_view kClonesName = "clones";

struct WeightedFault {
  const FaultType* type = nullptr;
  double weight = 0;
};

// The configuration of one seed. Each seed enables only some faults, and draws its own sizes and
// rates, which reaches states that a uniform mix would make rare (swarm testing).
struct SeedPlan {
  ClusterOptions cluster;
  uint64_t chunk_count = 1;
  uint64_t initial_chunk_count = 1;  // If it is less, the volume grows during the faults.
  CellLayout layout;
  WorkloadOptions workload;
  NetworkOptions network;
  // Without `faults`: one chunkserver at a time is disabled, and the failover bound is checked.
  bool checks_failover_bound = false;
  bool has_lagging_survivor = false;  // In that one failover.
  Duration survivor_disk_latency{};   // Zero if it lags because of an absence.
  // Two nodes are lost before `faults` begin, none of which then loses data.
  bool forces_recovery = false;
  // Any number of drives lose data. Answers must be right, but chunks may stay unavailable.
  bool has_unlimited_damage = false;
  bool takes_snapshots = false;
  bool makes_clones = false;  // Unless the seed forces a recovery, which covers only one volume.
  std::vector<WeightedFault> faults;
  Duration fault_phase{};
  Duration mean_fault_interval{};
  Duration max_fault_duration{};

  bool HasFault(Task<> (*run)(FaultContext&)) const;
};

// `fault_names`, if not empty, replaces the seed's own choice of faults.
SeedPlan DrawSeedPlan(Random& random, std::vector<std::string> fault_names);
std::string DescribePlan(const SeedPlan& plan);

}  // namespace cleat
