#pragma once

#include <string>
#include <vector>

#include "io/io_thread.h"

namespace cleat::cleatfs {

// Makes system calls on this process's own mount. A thread could not be killed while it waits for
// the reply.
struct ChildProcess {
  pid_t process_id = 0;
  Task<> exit;
};

// Loop thread only. `words` starts with the program's path.
Result<ChildProcess> StartChildProcess(IoThread& thread, std::vector<std::string> words);

}  // namespace cleat::cleatfs
