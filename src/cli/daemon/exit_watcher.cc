#include "cli/daemon/exit_watcher.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <csignal>

namespace cleat {

Result<std::unique_ptr<ExitWatcher>> ExitWatcher::Start(Callback<> on_exit) {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) {
    return Status::FromErrno(errno, "cannot create the exit watcher's pipe");
  }
  const UniqueFd read_end(ends[0]);
  UniqueFd write_end(ends[1]);
  const pid_t pid = fork();
  if (pid < 0) return Status::FromErrno(errno, "cannot fork the exit watcher");
  if (pid > 0) return std::make_unique<ExitWatcher>(pid, std::move(write_end));

  write_end = UniqueFd();
  prctl(PR_SET_NAME, "cleat-watcher");
  char byte = 0;
  // Only the end of the file proves the exit. An error does not.
  if (TEMP_FAILURE_RETRY(read(read_end.get(), &byte, 1)) == 0) on_exit();
  _exit(0);
}

ExitWatcher::~ExitWatcher() {
  kill(pid_, SIGKILL);
  waitpid(pid_, nullptr, 0);
}

}  // namespace cleat
