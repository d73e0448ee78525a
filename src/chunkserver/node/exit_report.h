#pragma once

#include <string>
#include <vector>

#include "base/task.h"
#include "io/runtime.h"

namespace cleat {

struct ExitedProcess {
  uint64_t exit_token = 0;  // As in the ChunkserverOptions of its nodes.
  std::vector<std::string> node_names;
  std::vector<std::string> controller_addresses;
};

// Tells the controller leader that `process` has exited, so that its primaries are replaced at once
// (L6). No thread of it may ever run again. Best effort: it ends when the backups would withdraw
// their support.
Task<> ReportExit(Runtime& runtime, ExitedProcess process);

}  // namespace cleat
