#include "base/fork_guard.h"

#include <pthread.h>

#include <atomic>
#include <thread>

#include "base/cancellation_guard.h"
#include "base/check.h"
#include "base/units.h"

namespace cleat {
namespace {

constexpr int kForking = -1;
constexpr Duration kForkPollInterval = 100us;

// Not a pthread lock, which the child could not unlock: its thread has a new ID.
constinit std::atomic<int> guard_count = 0;  // Or kForking.
constinit std::atomic<int> pending_fork_count = 0;
constinit std::atomic<bool> is_blocked_until_exit = false;

void PrepareFork() {
  const CancellationGuard cancellation_guard;
  ++pending_fork_count;
  for (int count = 0;
       !is_blocked_until_exit && !guard_count.compare_exchange_strong(count, kForking); count = 0) {
    std::this_thread::sleep_for(kForkPollInterval);
  }
}

void FinishForkInParent() {
  if (!is_blocked_until_exit) guard_count = 0;
  --pending_fork_count;
}

void FinishForkInChild() {
  guard_count = 0;
  pending_fork_count = 0;
}

const int kRegistrationError = pthread_atfork(PrepareFork, FinishForkInParent, FinishForkInChild);

}  // namespace

ForkGuard::ForkGuard() {
  CLEAT_CHECK(kRegistrationError == 0);
  for (int count = guard_count;;) {
    if (count == kForking) {
      std::this_thread::sleep_for(kForkPollInterval);
      count = guard_count;
    } else if (guard_count.compare_exchange_weak(count, count + 1)) {
      return;
    }
  }
}

ForkGuard::~ForkGuard() { --guard_count; }

void ForkGuard::BlockUntilExit() {
  PrepareFork();
  is_blocked_until_exit = true;
}

bool ForkGuard::IsBlockedUntilExit() { return is_blocked_until_exit; }

void ForkGuard::WaitForPendingFork() {
  while (pending_fork_count > 0) std::this_thread::sleep_for(kForkPollInterval);
}

}  // namespace cleat
