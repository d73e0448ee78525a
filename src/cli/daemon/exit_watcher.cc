#include "cli/daemon/exit_watcher.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <csignal>

// glibc's other name for clone(2). Sanitizers intercept `clone`, and treat it as a fork.
// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" int __clone(int (*function)(void*), void* stack, int flags, void* argument, ...);

namespace cleat {
namespace {

// It shares the thread-local storage of the parent's main thread, so it makes only system calls.
[[clang::disable_sanitizer_instrumentation]] int HoldMemoryUntilExit(void* pipe_ends) {
  const int* ends = static_cast<const int*>(pipe_ends);
  syscall(SYS_close, ends[1]);
  syscall(SYS_prctl, PR_SET_NAME, "cleat-memory");
  char byte = 0;
  return static_cast<int>(syscall(SYS_read, ends[0], &byte, 1));
}

}  // namespace

Result<std::unique_ptr<ExitWatcher>> ExitWatcher::Start(Callback<> on_exit) {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) {
    return Status::FromErrno(errno, "cannot create the exit watcher's pipe");
  }
  const UniqueFd read_end(ends[0]);
  UniqueFd write_end(ends[1]);
  const pid_t pid = fork();
  if (pid < 0) return Status::FromErrno(errno, "cannot fork the exit watcher");
  if (pid > 0) {
    auto watcher = std::make_unique<ExitWatcher>(pid, std::move(write_end));
    CLEAT_RETURN_IF_ERROR(watcher->StartMemoryHolder(read_end));
    return watcher;
  }

  write_end = UniqueFd();
  prctl(PR_SET_NAME, "cleat-watcher");
  char byte = 0;
  // Only the end of the file proves the exit. An error does not.
  if (TEMP_FAILURE_RETRY(read(read_end.get(), &byte, 1)) == 0) on_exit();
  _exit(0);
}

// The kernel frees a killed process's memory before it closes the pipe, which takes tens of
// milliseconds. A second child that shares the address space does that work afterwards instead.
Status ExitWatcher::StartMemoryHolder(const UniqueFd& read_end) {
  holder_pipe_ends_ = {read_end.get(), write_end_.get()};
  holder_pid_ = __clone(HoldMemoryUntilExit, holder_stack_.data() + holder_stack_.size(),
                        CLONE_VM | SIGCHLD, holder_pipe_ends_.data());
  return holder_pid_ < 0 ? Status::FromErrno(errno, "cannot fork the exit watcher") : Status();
}

ExitWatcher::~ExitWatcher() {
  for (const pid_t pid : {pid_, holder_pid_}) {
    if (pid < 0) continue;
    kill(pid, SIGKILL);
    waitpid(pid, nullptr, 0);
  }
}

}  // namespace cleat
