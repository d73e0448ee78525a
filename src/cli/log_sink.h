#pragma once

#include <spdlog/common.h>

#include <string_view>

namespace cleat {

// Writes to stderr: directly, or through a thread after StartLogThread.
spdlog::sink_ptr CreateLogSink();

// From now on, logging in this process never waits for stderr. Lines that exceed a bounded queue
// are dropped and counted. Call it at most once, and after the last fork.
void StartLogThread();
// Writes `text` as the sink does, without a time or a level.
void WriteLogText(std::string_view text);
// Waits briefly for the queued lines. Call it before the process exits.
void DrainLog();

}  // namespace cleat
