#pragma once

#include <sys/types.h>

#include <memory>

#include "base/callback.h"
#include "base/status.h"
#include "io/unique_fd.h"

namespace cleat {

// A child process that runs a callback once the kernel has ended every thread of this process. A
// pause, however long, does not trigger it. Destroying the object ends the child instead.
class ExitWatcher {
 public:
  // Call while the process has one thread, and before it opens anything that a successor needs:
  // the child inherits its descriptors. The process must fork no other child without an exec.
  static Result<std::unique_ptr<ExitWatcher>> Start(Callback<> on_exit);

  ExitWatcher(pid_t pid, UniqueFd write_end) : pid_(pid), write_end_(std::move(write_end)) {}
  ExitWatcher(const ExitWatcher&) = delete;
  ~ExitWatcher();

 private:
  pid_t pid_;
  UniqueFd write_end_;  // Of a pipe. It closes when the last thread releases the descriptor table.
};

}  // namespace cleat
