#pragma once

#include <spdlog/common.h>

namespace cleat {

// Writes to stderr: directly, or through a thread between the two calls below.
spdlog::sink_ptr CreateLogSink();

// From now on, logging in this process never waits for stderr. Lines that exceed a bounded queue
// are dropped and counted. Call it at most once, and after the last fork.
void StartLogThread();
// Waits briefly for the queued lines. If they were written, later ones are written directly.
void DrainLog();

}  // namespace cleat
