#include "fs/fuse/child_process.h"

#include <poll.h>
#include <spawn.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include "io/unique_fd.h"

namespace cleat::cleatfs {
namespace {

Task<> WaitForExit(IoThread& thread, pid_t process_id, UniqueFd process) {
  co_await thread.WaitForDescriptor(process.get(), POLLIN);
  waitpid(process_id, nullptr, 0);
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
  UniqueFd process(static_cast<int>(syscall(SYS_pidfd_open, child, 0)));
  if (!process) return Status::FromErrno(errno, "pidfd_open");
  return ChildProcess{child, WaitForExit(thread, child, std::move(process))};
}

}  // namespace cleat::cleatfs
