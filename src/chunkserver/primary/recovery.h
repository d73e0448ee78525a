#pragma once

#include "base/synchronization.h"
#include "chunkserver/catch_up/log_sync.h"

namespace cleat {

// Connects a merge that needs a witness with the heartbeats (M5).
struct WitnessExchange {
  std::optional<WitnessRequest> request;  // Set while the merge waits.
  std::optional<WitnessReport> report;    // Kept after the wait if the merge has relied on it.
  Condition changed;                      // A report or a seal reply has arrived.
};

// The new primary's own part of a primary change: seals the members of `grant` (R1), merges their
// logs once (R2), and starts the epoch on the local replica through `sync` (R3). Retries until it
// is cancelled, unless a replica has sealed a higher epoch, the local disk fails or the sources are
// damaged or dead.
Task<Result<MergedLog>> RecoverLog(Replica& replica, Epoch epoch, Grant grant, LogSync& sync,
                                   WitnessExchange& witness);

}  // namespace cleat
