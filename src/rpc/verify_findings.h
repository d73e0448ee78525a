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

// In `text`, an offset that follows the ID of `chunk` is in that chunk, as in all findings of
// release 0.3.0. Returns the text with those offsets in the volume.
std::string ConvertToVolumeOffsets(ChunkId chunk, std::string text);

}  // namespace cleat
