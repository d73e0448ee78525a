#include "file_service/client/fork_safety.h"

#include <pthread.h>
#include <sys/socket.h>
#include <unistd.h>

#include <set>
#include <utility>

#include "base/cancellation_guard.h"
#include "base/check.h"
#include "base/spin_lock.h"

namespace cleat::file_service {
namespace {

constinit std::mutex process_mutex;
constinit uint64_t fork_generation = 1;

// Never destroyed, because exit handlers may call the library.
std::set<int*>& GetProcessSocketFds() {
  static auto* const kFds = new std::set<int*>;
  return *kFds;
}

void CloseSocketsInChild() {
  const CancellationGuard cancellation_guard;
  ++fork_generation;
  for (int* fd : GetProcessSocketFds()) {
    if (*fd >= 0) close(std::exchange(*fd, -1));
  }
  process_mutex.unlock();
}

const int kAtForkError = pthread_atfork([] { process_mutex.lock(); },
                                        [] { process_mutex.unlock(); }, CloseSocketsInChild);

}  // namespace

std::unique_lock<std::mutex> LockProcessState() { return LockWithSpinning(process_mutex); }

uint64_t GetForkGeneration() { return fork_generation; }

ProcessSocket::ProcessSocket() {
  CLEAT_CHECK(kAtForkError == 0);
  const auto lock = LockProcessState();
  GetProcessSocketFds().insert(&fd_);
  fd_ = socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0);
}

ProcessSocket::~ProcessSocket() {
  const auto lock = LockProcessState();
  GetProcessSocketFds().erase(&fd_);
  if (fd_ >= 0) close(fd_);
}

}  // namespace cleat::file_service
