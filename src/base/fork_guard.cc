#include "base/fork_guard.h"

#include <pthread.h>

#include "base/check.h"

namespace cleat {
namespace {

// glibc prefers readers, so a waiting fork blocks no guard.
pthread_rwlock_t fork_lock = PTHREAD_RWLOCK_INITIALIZER;

// The child's thread has a new ID, and so cannot unlock.
const int kRegistrationError = pthread_atfork([] { pthread_rwlock_wrlock(&fork_lock); },
                                              [] { pthread_rwlock_unlock(&fork_lock); },
                                              [] { pthread_rwlock_init(&fork_lock, nullptr); });

}  // namespace

ForkGuard::ForkGuard() {
  CLEAT_CHECK(kRegistrationError == 0 && pthread_rwlock_rdlock(&fork_lock) == 0);
}

ForkGuard::~ForkGuard() { pthread_rwlock_unlock(&fork_lock); }

}  // namespace cleat
