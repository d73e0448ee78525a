#pragma once

// The parts of a finding of kVerify that the command interprets. Each finding is one line.

#include <fmt/format.h>

#include <string>
#include <string_view>

#include "base/ids.h"

namespace cleat {

// Ends a finding that needs no action.
inline constexpr std::string_view kRepairedFinding = "it has been repaired";

inline std::string MakeSnapshotFindingPrefix(SnapshotId id) {
  return fmt::format("snapshot {}: ", id);
}

}  // namespace cleat
