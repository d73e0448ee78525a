#pragma once

#include "cli/command.h"

namespace cleat {

// Adds `force-recover` to the command `volume`.
void DefineForceRecover(const Command& volume);

}  // namespace cleat
