#include "base/cores.h"

#include <sched.h>

#include <algorithm>
#include <fstream>
#include <string>

#include "base/tuning.h"

namespace cleat {
namespace {

// Relative to the root of the hierarchy.
std::filesystem::path ReadControlGroup(const std::filesystem::path& root) {
  constexpr std::string_view kPrefix = "0::/";
  std::ifstream file(root / "proc/self/cgroup");
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with(kPrefix)) {
      return std::filesystem::path(line.substr(kPrefix.size())).relative_path();
    }
  }
  return {};
}

int CountAffinityCores() {
  cpu_set_t cores;
  // The call fails only on a machine with more than CPU_SETSIZE cores.
  return sched_getaffinity(0, sizeof(cores), &cores) == 0 ? CPU_COUNT(&cores) : CPU_SETSIZE;
}

}  // namespace

std::optional<double> ReadCpuQuota(const std::filesystem::path& root) {
  std::optional<double> lowest;
  for (std::filesystem::path group = ReadControlGroup(root);; group = group.parent_path()) {
    std::ifstream file(root / "sys/fs/cgroup" / group / "cpu.max");
    double quota_us = 0;  // "max" fails to parse.
    double period_us = 0;
    if (file >> quota_us >> period_us && period_us > 0) {
      lowest = std::min(quota_us / period_us, lowest.value_or(quota_us / period_us));
    }
    if (group.empty()) return lowest;
  }
}

uint32_t CountUsableCores() {
  const double count = CountAffinityCores();
  return static_cast<uint32_t>(std::clamp(ReadCpuQuota().value_or(count), 1.0, count));
}

bool HasCoresForSpinning(const std::filesystem::path& root) {
  const double count = CountAffinityCores();
  return count >= kCoresPerSpinningThread && ReadCpuQuota(root).value_or(count) >= count;
}

}  // namespace cleat
