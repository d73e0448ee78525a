#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <string>

#include "base/task_group.h"
#include "io/clock.h"
#include "io/executor.h"

namespace cleat::cleatfs {

// Reads the first KiB of a file in /proc/THREAD_ID, or returns an empty string. The read blocks
// until the process's Linux AIO has completed if it exits or calls execve(2) meanwhile. So the loop
// may use this only for a thread that waits for a request which the mount has received.
std::string ReadThreadFile(pid_t thread_id, std::string_view name);

// Returns the number that names an entry of /proc, or 0.
int ParseEntryNumber(const std::filesystem::path& path);

// Runs ReadThreadFile on worker threads. Loop thread only.
class ProcReader {
 public:
  ProcReader(Executor& executor, Clock& clock) : executor_(executor), clock_(clock) {}

  // Returns the result of a read that starts no earlier than this call, or nothing if it blocks.
  Task<std::optional<std::string>> ReadFile(pid_t thread_id, std::string name);
  // As that, for a `check` that reads such files with read(2). It must own all that it uses.
  Task<std::optional<bool>> RunCheck(std::function<bool()> check);
  // Returns false if those two would have to wait for a thread, as at a resource limit.
  bool PrepareWorker();
  Clock& GetClock() const { return clock_; }

 private:
  class Worker;
  using FileKey = std::pair<pid_t, std::string>;
  using Read = std::function<std::string()>;

  Task<> ServeCallers(FileKey key);
  Task<std::optional<std::string>> ReadOnWorker(Read function);

  Executor& executor_;
  Clock& clock_;
  // Those that wait for the next read of a file. It has an entry while it is being read.
  std::map<FileKey, std::vector<Promise<std::optional<std::string>>>> callers_;
  std::vector<std::shared_ptr<Worker>> idle_workers_;
  TaskGroup reads_;
};

}  // namespace cleat::cleatfs
