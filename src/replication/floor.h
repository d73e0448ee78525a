#pragma once

#include "base/ids.h"

namespace cleat {

// A prefix of the log that two members hold without a floor (P1). The third may take it as its
// floor, and then lacks those records until it has copied their blocks (P2). Stored and sent as is.
struct Floor {
  Seq seq = 0;      // Zero for none.
  Epoch epoch = 0;  // Both holders have started this epoch, and `seq` was stable in it.

  bool operator==(const Floor&) const = default;
};

}  // namespace cleat
