#pragma once

#include <cstdint>
#include <mutex>

namespace cleat::file_service {

// Guards the library's state that a child uses. fork(2) waits for it, so hold it only briefly.
[[nodiscard]] std::unique_lock<std::mutex> LockProcessState();
// Not zero, and greater in a child than in its parent.
uint64_t GetForkGeneration();

// A Unix socket that a child closes at once, so that the daemon sees the exit of its parent.
class ProcessSocket {
 public:
  ProcessSocket();
  ProcessSocket(const ProcessSocket&) = delete;
  ~ProcessSocket();

  // Negative in a child, or if the constructor has failed and set `errno`.
  int GetFd() const { return fd_; }

 private:
  int fd_ = -1;
};

}  // namespace cleat::file_service
