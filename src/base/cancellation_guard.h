#pragma once

#include <pthread.h>

namespace cleat {

// Defers pthread_cancel of the calling thread while it exists. Each entry point of a library has
// one: a call that is unwound would leave requests that refer to its stack.
class CancellationGuard {
 public:
  CancellationGuard() { pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &previous_state_); }
  CancellationGuard(const CancellationGuard&) = delete;
  ~CancellationGuard() { pthread_setcancelstate(previous_state_, nullptr); }

 private:
  int previous_state_ = PTHREAD_CANCEL_ENABLE;
};

}  // namespace cleat
