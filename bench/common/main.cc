#include <cerrno>
#include <cstdio>
#include <cstdlib>

#include "common/program.h"

namespace {

int ReportFailure(std::string_view message) {
  std::fprintf(stderr, "%s: %.*s\n", program_invocation_short_name,
               static_cast<int>(message.size()), message.data());
  return EXIT_FAILURE;
}

}  // namespace

int main(int argc, char** argv) try {
  CLI::App app;
  try {
    const cleat::Status status = cleat::RunProgram(app, argc, argv);
    return status.ok() ? EXIT_SUCCESS : ReportFailure(fmt::format("{}", status));
  } catch (const CLI::ParseError& error) {
    return app.exit(error);
  }
} catch (const std::exception& error) {
  return ReportFailure(error.what());
}
