#include "fuse/child_process.h"

#include <poll.h>
#include <spawn.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>

#include "io/unique_fd.h"

namespace cleat::cleatfs {
namespace {

Task<std::optional<int>> WaitForExit(IoThread& thread, pid_t process_id, UniqueFd process) {
  co_await thread.WaitForDescriptor(process.get(), POLLIN);
  int status = 0;
  if (waitpid(process_id, &status, 0) < 0 || !WIFEXITED(status)) co_return std::nullopt;
  co_return WEXITSTATUS(status);
}

Result<ChildProcess> WatchChildProcess(IoThread& thread, pid_t child) {
  UniqueFd process(static_cast<int>(syscall(SYS_pidfd_open, child, 0)));
  if (!process) return Status::FromErrno(errno, "pidfd_open");
  return ChildProcess{child, WaitForExit(thread, child, std::move(process))};
}

}  // namespace

Result<ChildProcess> StartChildProcess(IoThread& thread, std::vector<std::string> words) {
  std::vector<char*> arguments(words.size() + 1);
  std::ranges::transform(words, arguments.begin(), [](std::string& word) { return word.data(); });
  pid_t child = 0;
  if (const int error =
          posix_spawn(&child, arguments[0], nullptr, nullptr, arguments.data(), environ)) {
    return Status::FromErrno(error, "cannot run " + words[0]);
  }
  return WatchChildProcess(thread, child);
}

Result<ChildProcess> ForkChildProcess(IoThread& thread, const std::function<int()>& run) {
  const pid_t child = fork();
  if (child < 0) return Status::FromErrno(errno, "fork");
  // A copy of /dev/fuse would keep the child's requests waiting after a kill of the mount.
  if (child == 0) _exit(close_range(0, UINT_MAX, 0) == 0 ? run() : 1);
  return WatchChildProcess(thread, child);
}

Task<> KillChildProcess(ChildProcess child) {
  if (child.exit.IsRunning()) kill(child.process_id, SIGKILL);
  co_await child.exit;
}

}  // namespace cleat::cleatfs
