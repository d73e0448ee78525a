#pragma once

#include <cstdint>

namespace cleat {

// What a thread or a disk works for. Foreground work goes first, and the other classes share the
// remaining capacity by weight. See docs/internals/scheduling.md.
enum class WorkClass : uint8_t {
  kForeground,   // Requests within their volume's PriorityBudget, and control messages.
  kBacklog,      // Receiving and answering all other requests.
  kReplication,  // Sending and logging their records.
  kCheckpoint,
  kRepair,  // Catch-up, rebuild and scrub.
};

}  // namespace cleat
