#pragma once

#include <pthread.h>

#include <functional>
#include <mutex>
#include <string>

#include "base/status.h"
#include "io/io_thread.h"

namespace cleat {

// The process-wide state of a daemon. Create it on the main thread before any other thread starts:
// it blocks the termination signals, makes new files private and raises the descriptor limit.
class DaemonProcess {
 public:
  DaemonProcess();
  // Drains the log.
  ~DaemonProcess();

  // Thread-safe. The first two notify $NOTIFY_SOCKET, for systemd and `cleat dev`.
  void ReportReady();
  void ReportWaiting(std::string_view reason);  // For an operator.
  void ReportFatalError(const Status& status);

  // Main thread only. Returns success on SIGTERM or SIGINT, or the first fatal error.
  // Calls `reload_injection`, unless it is null, on each SIGUSR2.
  Status WaitForTermination(const std::function<void()>& reload_injection = nullptr);

 private:
  const pthread_t main_thread_ = pthread_self();
  std::mutex mutex_;
  std::string pending_notification_;
  Status fatal_error_;
};

// Fails unless the daemon's certificate has `role`, and for a chunkserver also `name`.
Status CheckOwnCredential(const IoOptions& io, Role role, const std::string& name);

}  // namespace cleat
