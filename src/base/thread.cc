#include "base/thread.h"

#include <absl/cleanup/cleanup.h>
#include <pthread.h>

#include <csignal>

#include "base/memory_reserve.h"

namespace cleat {

Result<std::thread> StartThread(Callback<> body) {
  sigset_t blocked;
  sigset_t previous;
  sigfillset(&blocked);
  for (const int signal : {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGABRT}) sigdelset(&blocked, signal);
  pthread_sigmask(SIG_SETMASK, &blocked, &previous);
  const absl::Cleanup restore_mask = [&] { pthread_sigmask(SIG_SETMASK, &previous, nullptr); };
  try {
    return std::thread([body = std::move(body)]() mutable {
      const MemoryReserve::Scope reserve;
      body();
    });
  } catch (const std::system_error& error) {
    return Status(
        StatusCode::kIoError,
        "cannot start a thread ({}); check RLIMIT_NPROC, the control group's pids.max and "
        "free memory",
        error.what());
  }
}

}  // namespace cleat
