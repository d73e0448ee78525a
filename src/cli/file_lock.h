#pragma once

#include <filesystem>

#include "base/status.h"
#include "base/units.h"
#include "io/unique_fd.h"

namespace cleat {

enum class LockMode : uint8_t {
  kExclusive,
  kShared,  // Creates nothing, and needs only permission to read.
};

// Creates `path` if it is absent, and locks it until the descriptor closes. Fails with kConflict if
// another process holds the lock for the whole of `timeout`.
Result<UniqueFd> LockFile(const std::filesystem::path& path, Duration timeout,
                          LockMode mode = LockMode::kExclusive);

}  // namespace cleat
