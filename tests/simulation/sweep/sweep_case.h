#pragma once

#include <string>
#include <vector>

#include "simulation/sweep/machine_model.h"
#include "simulation/sweep/volume_load.h"

namespace cleat {

// A saturated cluster must reach this share of the model's capacity.
inline constexpr double kMinEfficiency = 0.7;

enum class Disturbance : uint8_t {
  kFailover,
  kPause,
  kBurst,
  kOverload,
  kRebuild,
  kSlowBackupDisk,    // High latency.
  kNarrowBackupDisk,  // Low bandwidth.
  kNarrowBackupLink,
  kSlowDisks,
  kSlowNetwork,
};

// The closed loops beside the two open ones.
enum class Neighbors : uint8_t {
  kNone,
  kBulkWriter,
  kOwnBulkWrites,  // On the light volume.
  kPageFlood,
  kReaders,  // Two volumes, with one handle and with eight.
  kCrowd,    // Volumes that saturate the cluster with foreground work, and a bulk writer.
};

// Consecutive seeds cover each pair of Disturbance and Neighbors in 60 seeds, and each pair with
// each bottleneck in 180. The other values are drawn from the seed.
struct SweepCase {
  explicit SweepCase(uint64_t seed);

  std::string Describe() const;
  const LoadSpec& GetLightLoad() const { return loads[0]; }
  const LoadSpec& GetSteadyLoad() const { return loads[1]; }
  bool HasClosedLoop() const { return loads.size() > 2; }
  // The share of the bottleneck that each volume other than the light one can claim.
  double GetFairShare() const;

  Disturbance disturbance;
  Neighbors neighbors;
  MachineModel machine;
  // Commits at a low rate, pages at a rate below the fair share, and then the neighbors.
  std::vector<LoadSpec> loads;
  // Otherwise all loads begin with one primary.
  bool uses_all_primaries = false;
  Duration outage_time{};   // Of a failover or a pause.
  Duration slow_latency{};  // Of a slow disk, or the round trip of a slow network.
};

}  // namespace cleat
