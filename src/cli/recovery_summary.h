#pragma once

// The cluster's summary as of an administrator's last forced recovery. It is kept beside the
// configuration file, because a restore may find no node or controller that saw the recovery.
// A failure only prints a warning: it must not prevent a last resort.

#include <string>

#include "cli/command.h"

namespace cleat {

void SaveRecoverySummary(const GlobalOptions& global, const std::string& summary);
// Returns an empty string if there is none.
std::string LoadRecoverySummary(const GlobalOptions& global);

}  // namespace cleat
