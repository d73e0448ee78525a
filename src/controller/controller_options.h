#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <string>

#include "base/units.h"

namespace cleat {

// The file in which a controller keeps its summaries of the metadata across restarts.
struct SummaryStorage {
  std::string store_name;  // Contents that were saved under another name are ignored.
  std::string initial_contents;
  // Replaces the contents atomically, without blocking. If null, nothing is saved.
  std::function<void(std::string)> save_contents;
};

// All controllers of a cluster should have the same options, except `name`.
struct ControllerOptions {
  std::string name;  // Reported as `controller_leader`.
  Duration lease_duration = 10s;
  // How long a chunkserver may be absent before its replicas are rebuilt on others.
  Duration rebuild_delay = 10min;
  // The same for a chunkserver whose whole rack is absent, which is rarely a loss of disks.
  Duration rack_rebuild_delay = 60min;
  // Most replicas that one chunkserver receives at a time, and most that it sends.
  uint32_t max_copies_per_node = 4;
  // How often one round of balancing moves replicas by space and primaries by load.
  Duration balance_interval = 10s;
  // The wall clock, against which a restore checks the command's. The simulator has none.
  std::chrono::system_clock::time_point (*get_wall_time)() = nullptr;
};

}  // namespace cleat
