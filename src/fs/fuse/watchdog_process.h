#pragma once

#include <memory>

#include "fs/fuse/page_watchdog.h"
#include "io/unique_fd.h"

namespace cleat::cleatfs {

// The mount's handle to its page watchdog. Not thread-safe.
class WatchdogProcess {
 public:
  // Returns once the watchdog is ready. `device_fd` is the /dev/fuse descriptor of a mount.
  static Result<std::unique_ptr<WatchdogProcess>> Start(int device_fd);
  // Use Start.
  WatchdogProcess(pid_t process_id, UniqueFd socket)
      : process_id_(process_id), socket_(std::move(socket)) {}
  WatchdogProcess(const WatchdogProcess&) = delete;
  // Disconnects, and waits for the exit. That may need `device_fd` to have been closed.
  ~WatchdogProcess();

  // Returns false if the watchdog has ended. Blocks while it is far behind.
  bool Send(const WatchdogMessage& message) const;
  // Becomes readable when the watchdog ends.
  int GetSocket() const { return socket_.get(); }
  // Makes the watchdog drop all pages, fail the requests that arrive meanwhile, and exit.
  void Disconnect() { socket_ = {}; }

 private:
  const pid_t process_id_;
  UniqueFd socket_;
};

}  // namespace cleat::cleatfs
