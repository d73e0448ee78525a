#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "io/io_thread.h"

namespace cleat::cleatfs {

// Makes system calls on this process's own mount. A thread could not be killed while it waits for
// the reply.
struct ChildProcess {
  pid_t process_id = 0;
  Task<std::optional<int>> exit;  // Has the exit status, unless a signal has ended the process.
};

// Loop thread only. `words` starts with the program's path.
Result<ChildProcess> StartChildProcess(IoThread& thread, std::vector<std::string> words);
// Loop thread only. `run` must be async-signal-safe, and returns the exit status. That is 1 if it
// was not called.
Result<ChildProcess> ForkChildProcess(IoThread& thread, const std::function<int()>& run);
// Completes once the process has ended.
Task<> KillChildProcess(ChildProcess child);

}  // namespace cleat::cleatfs
