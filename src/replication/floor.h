#pragma once

#include <algorithm>

#include "base/ids.h"

namespace cleat {

// Stands for the sealed epoch where the epoch in which a seq became stable is not known.
inline constexpr Epoch kUnknownEpoch = UINT64_MAX;

// A prefix of the log that two members hold without a floor (P1). The third may take it as its
// floor, and then lacks those records until it has copied their blocks (P2). Stored and sent as is.
struct Floor {
  Seq seq = 0;      // Zero for none.
  Epoch epoch = 0;  // Both holders have started this epoch, and `seq` was stable in it.

  bool operator==(const Floor&) const = default;
};

// For two stable prefixes of one history.
constexpr Floor UnitePrefixes(Floor left, Floor right) {
  return {std::max(left.seq, right.seq), std::max(left.epoch, right.epoch)};
}

}  // namespace cleat
