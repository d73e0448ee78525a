#pragma once

#include "cli/command.h"

namespace cleat::backup {

// Each adds a subcommand to `cleat snapshot`.
void DefineExport(const Command& snapshot);
void DefineImport(const Command& snapshot);

}  // namespace cleat::backup
