#include <unistd.h>

#include <CLI/CLI.hpp>

#include "guard/guard.h"

// NOLINTNEXTLINE(bugprone-exception-escape): CLI11 throws only for an invalid definition.
int main(int argument_count, char** arguments) {
  using cleat::Status;
  CLI::App app("Refuses the calls on Cleat's mounts that Linux would answer from stale state",
               "cleat-guard");
  app.require_subcommand(1);
  Status status;
  const auto add_command = [&](const char* name, const char* description, auto run_command,
                               const char* result) {
    return app.add_subcommand(name, description)->callback([&status, run_command, result] {
      status = geteuid() == 0
                   ? run_command()
                   : Status(cleat::StatusCode::kPermissionDenied, "this command needs root");
      if (status.ok()) fmt::print("the guard is {}\n", result);
    });
  };
  add_command("start", "Guard all present and later mounts, until `stop` or a reboot",
              cleat::guard::StartGuard, "active");
  bool force = false;
  const auto stop_guard = [&force]() -> Status {
    if (!force) CLEAT_RETURN_IF_ERROR(cleat::guard::CheckNoMountExists());
    return cleat::guard::StopGuard();
  };
  add_command("stop", "Remove the guard, unless the host has a mount", stop_guard, "not active")
      ->add_flag("--force", force, "Remove it anyway, which stops the mounts that need it");
  add_command("status", "Exit with 0 if the guard is active", cleat::guard::CheckGuardIsActive,
              "active");
  CLI11_PARSE(app, argument_count, arguments);
  if (!status.ok()) fmt::print(stderr, "cleat-guard: {}\n", status.message());
  return status.ok() ? 0 : 1;
}
