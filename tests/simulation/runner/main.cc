#include <malloc.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <fstream>
#include <numeric>
#include <optional>
#include <thread>

#include "base/test_hooks.h"
#include "base/units.h"
#include "simulation/runner/seed_plan.h"
#include "simulation/runner/seed_pool.h"
#include "simulation/runner/seed_run.h"
#include "simulation/sweep/sweep_run.h"

namespace cleat {
namespace {

struct Arguments {
  uint64_t first_seed = 1;
  uint64_t seed_count = 1000;
  std::string seed_file;
  std::optional<uint64_t> replayed_seed;
  std::string log_level = "info";
  std::string mutation;
  std::vector<std::string> fault_names;  // See DrawSeedPlan.
  bool runs_sweep = false;
  bool prints_coverage = false;
  PoolOptions pool = {.job_count = std::max(1U, std::thread::hardware_concurrency())};
};

void DeclareOptions(CLI::App& app, Arguments& arguments) {
  app.option_defaults()->always_capture_default();
  app.add_option("--first-seed", arguments.first_seed, "First seed of the range");
  app.add_option("--seeds", arguments.seed_count, "Number of seeds")->check(CLI::PositiveNumber);
  app.add_option("--seed-file", arguments.seed_file, "Run the seed that begins each line instead")
      ->check(CLI::ExistingFile);
  app.add_option("--replay", arguments.replayed_seed, "Run one seed and print its log");
  app.add_option("--log-level", arguments.log_level, "For --replay; trace shows every message")
      ->check(CLI::IsMember({"info", "debug", "trace"}));
  app.add_option("--mutation", arguments.mutation, "Enable a CLEAT_MUTATION");
  std::vector<std::string> fault_names = {
      std::string(kSingleFaultsName),   std::string(kSlowestSurvivorName),
      std::string(kForcedRecoveryName), std::string(kUnlimitedDamageName),
      std::string(kSnapshotsName),      std::string(kClonesName)};
  for (const FaultType& type : ListFaultTypes()) fault_names.emplace_back(type.name);
  app.add_option("--faults", arguments.fault_names, "Use only these faults")
      ->delimiter(',')
      ->check(CLI::IsMember(fault_names));
  app.add_flag("--sweep", arguments.runs_sweep,
               "Check the scheduler on machines of finite capacity")
      ->excludes("--faults");
  app.add_option("--jobs", arguments.pool.job_count, "Parallel processes")
      ->check(CLI::PositiveNumber);
  app.add_option("--max-failures", arguments.pool.max_failures, "Stop after this many failures")
      ->check(CLI::PositiveNumber);
  app.add_option_function<std::string>(
      "--violation",
      [&arguments](const std::string& pattern) { arguments.pool.violation_pattern = pattern; },
      "Count the failures that match this regular expression, despite --tolerate");
  app.add_option_function<std::string>(
      "--tolerate",
      [&arguments](const std::string& pattern) { arguments.pool.tolerated_pattern = pattern; },
      "Do not count the failures that match this regular expression");
  app.add_flag("--coverage", arguments.prints_coverage, "Print the counts of rare paths");
}

std::vector<uint64_t> ListSeeds(const Arguments& arguments) {
  std::vector<uint64_t> seeds;
  if (arguments.seed_file.empty()) {
    seeds.resize(arguments.seed_count);
    std::iota(seeds.begin(), seeds.end(), arguments.first_seed);
  }
  std::ifstream file(arguments.seed_file);
  for (std::string line; std::getline(file, line);) {
    if (!line.empty() && !line.starts_with('#')) seeds.push_back(std::stoull(line));
  }
  return seeds;
}

int ReplaySeed(const Arguments& arguments) {
  spdlog::set_level(spdlog::level::from_str(arguments.log_level));
  const SeedResult result = arguments.pool.run_seed(*arguments.replayed_seed);
  if (arguments.prints_coverage) {
    for (const auto& [name, count] : GetTestHooks().coverage_counts)
      fmt::print("{:40} {:14}\n", name, count);
  }
  fmt::print("seed {}, trace hash {:016x}: {}\n", *arguments.replayed_seed, result.trace_hash,
             result.violation.empty() ? "passed" : result.violation);
  return result.violation.empty() ? 0 : 1;
}

int RunAllSeeds(const Arguments& arguments) {
  spdlog::set_level(spdlog::level::off);
  const PoolResult result = RunSeeds(ListSeeds(arguments), arguments.pool);
  if (arguments.prints_coverage) {
    fmt::print("{:40} {:>14} {:>8}\n", "path", "count", "seeds");
    for (const auto& [name, count] : result.coverage_counts) {
      fmt::print("{:40} {:14} {:8}\n", name, count, result.coverage_seed_counts.at(name));
    }
  }
  for (const auto& [seed, violation] : result.failures)
    fmt::print("seed {}: {}\n", seed, violation);
  fmt::print("{} of {} seeds failed\n", result.failures.size(), result.seed_count);
  return result.failures.empty() ? 0 : 1;
}

int RunProgram(int argument_count, char** argument_values) {
  CLI::App app("Runs a whole Cleat cluster under faults, deterministically from a seed.");
  Arguments arguments;
  DeclareOptions(app, arguments);
  CLI11_PARSE(app, argument_count, argument_values);
  GetTestHooks().mutation = arguments.mutation;
  arguments.pool.run_seed = [&arguments](uint64_t seed) {
    return arguments.runs_sweep ? RunSweepSeed(seed) : RunSeed(seed, arguments.fault_names);
  };
  // Each seed reuses the memory of the one before, without page faults.
  mallopt(M_MMAP_THRESHOLD, 32 * kMiB);
  mallopt(M_TRIM_THRESHOLD, 1 * kGiB);
  return arguments.replayed_seed ? ReplaySeed(arguments) : RunAllSeeds(arguments);
}

}  // namespace
}  // namespace cleat

int main(int argument_count, char** argument_values) {
  try {
    return cleat::RunProgram(argument_count, argument_values);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "cleat-simulator: %s\n", error.what());
    return 2;
  }
}
