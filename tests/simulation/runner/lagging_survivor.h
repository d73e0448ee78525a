#pragma once

#include "simulation/faults/fault_context.h"

namespace cleat {

// Lets one node of a healthy cluster fall behind, through an absence or a slow drive, and keeps it
// from copying blocks. Then kills another node, and fails unless writes resume within 3 s.
Status CheckStallBesideLaggingNode(FaultContext& context, Duration disk_latency);

}  // namespace cleat
