#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <regex>
#include <string>
#include <vector>

#include "simulation/runner/seed_run.h"

namespace cleat {

struct PoolOptions {
  std::function<SeedResult(uint64_t seed)> run_seed;
  size_t job_count = 1;
  size_t max_failures = 20;  // No further seed starts after this many.
  // A violation is a failure unless it matches only the second. Both match nothing by default.
  std::regex violation_pattern;
  std::regex tolerated_pattern;
  // Every seed that is a multiple of this runs twice, and must give the same trace hash.
  uint64_t determinism_interval = 32;
};

struct PoolResult {
  uint64_t seed_count = 0;
  std::map<uint64_t, std::string> failures;  // By seed.
  std::map<std::string, uint64_t> coverage_counts;
  std::map<std::string, uint64_t> coverage_seed_counts;  // How many seeds reached each path.
};

// Runs `seeds` in child processes, with the calling thread's mutation. A seed that aborts its
// process, or exceeds a limit of CPU time, is a failure.
PoolResult RunSeeds(const std::vector<uint64_t>& seeds, const PoolOptions& options);

}  // namespace cleat
