#pragma once

#include <CLI/CLI.hpp>

#include "base/status.h"

namespace cleat {

// Each benchmark program defines this. It adds its options to `app`, calls `app.parse` and runs.
// main() reports an error or an exception, and then exits with a nonzero status.
Status RunProgram(CLI::App& app, int argc, char** argv);

}  // namespace cleat
