#pragma once

#include "base/synchronization.h"
#include "chunkserver/catch_up/log_sync.h"
#include "chunkserver/primary/held_writes.h"

namespace cleat {

// Connects a merge that needs a witness with the heartbeats (M5).
struct WitnessExchange {
  std::optional<WitnessRequest> request;  // Set while the merge waits.
  std::optional<WitnessReport> report;    // Kept after the wait if the merge has relied on it.
  Condition changed;                      // A report, a write or a seal reply has arrived.
  HeldWrites held_writes;
  std::vector<RepeatedWrite> repeated_writes;  // The unanswered writes of `report`, after the wait.
  uint64_t repeated_write_count = 0;           // The records of those that follow the merged log.
  bool lacks_records = false;  // Two members have lost a committed record, whatever a report says.
};

// The new primary's own part of a primary change: seals the members of `grant` (R1), merges their
// logs once (R2), and starts the epoch on the local replica through `sync` (R3). Retries until it
// is cancelled, unless a replica has sealed a higher epoch, the local disk fails or the sources are
// damaged or dead.
Task<Result<MergedLog>> RecoverLog(Replica& replica, Epoch epoch, Grant grant, LogSync& sync,
                                   WitnessExchange& witness);

}  // namespace cleat
