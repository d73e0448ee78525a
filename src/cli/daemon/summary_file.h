#pragma once

#include "cli/daemon/daemon_config.h"

namespace cleat {

// Starts the thread that reads and writes the file in `config.state_directory`, until the process
// ends. Call it before any socket is opened: on a hung disk the thread outlives SIGKILL, with the
// descriptors that it has inherited. A failure is only logged.
SummaryStorage OpenSummaryFile(const ControllerConfig& config);

}  // namespace cleat
