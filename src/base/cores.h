#pragma once

// The CPU that this process may use. These functions block on small file reads.

#include <cstdint>
#include <filesystem>
#include <optional>

namespace cleat {

// Returns the lowest `cpu.max` of the process's version 2 control group and its ancestors, in
// cores, or nothing if there is no quota. `root` contains proc/ and sys/.
std::optional<double> ReadCpuQuota(const std::filesystem::path& root = "/");

// Returns the number of cores in the affinity mask, or the whole cores of the quota if that is
// lower. At least 1.
uint32_t CountUsableCores();

// Whether any thread may spin: the affinity mask has kCoresPerSpinningThread cores, and no quota is
// below it.
bool HasCoresForSpinning(const std::filesystem::path& root = "/");

}  // namespace cleat
