#pragma once

#include <sys/types.h>

#include <array>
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
  Status StartMemoryHolder(const UniqueFd& read_end);

  pid_t pid_;
  pid_t holder_pid_ = -1;
  std::array<int, 2> holder_pipe_ends_{};
  alignas(16) std::array<char, 64 * 1024> holder_stack_;
  UniqueFd write_end_;  // Of a pipe. It closes when the last thread releases the descriptor table.
};

}  // namespace cleat
